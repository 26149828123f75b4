//! The daemon's end of the control socket, and the metrics' listener. Slow clients and JSON cost the control thread nothing.

mod clients;
mod daemon;
mod socket;
mod supervisor;

use std::io::{self, BufWriter, Write};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use neap_api::control::{Answer, Request, metrics};
use neap_plane::Plane;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{getsockopt, sockopt};
use nix::unistd::Uid;
use socket2::Socket;

use self::clients::{Clients, Protocol};
pub use self::daemon::Daemon;
pub use self::socket::{Claim, Listener, bind};
use self::supervisor::Supervisor;

/// How often the socket's file is looked for.
const CHECK_EVERY: Duration = Duration::from_secs(1);
const MAX_REQUEST: usize = 8192;
/// A command may also hold the largest policy, in Base64. Only root and the daemon's user can send one.
const MAX_COMMAND: usize = MAX_REQUEST + neap_config::policy::MAX_PACKED.div_ceil(3) * 4;

/// The host may get the address later. Routing must not wait for that, or fail for it.
pub fn listen_for_scrapers(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(socket2::Domain::for_address(address), socket2::Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    match socket.bind(&address.into()) {
        Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {
            tracing::warn!(
                "metrics: this host does not have {}, so none are served until it does",
                address.ip()
            );
            socket.set_freebind_v4(true)?;
            socket.bind(&address.into())?;
        }
        outcome => outcome?,
    }
    socket.listen(libc::SOMAXCONN)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Serves the control socket, the metrics and the service manager. Returns only if it cannot wait for them.
pub fn serve(
    mut socket: Option<Listener>,
    metrics: Option<Socket>,
    daemon: &Daemon,
    plane: &Plane,
) -> io::Result<()> {
    // Each listener has its own clients, so that scrapers cannot shut the operator out.
    let mut clients = [
        Protocol {
            is_whole: |request| request.contains(&b'\n'),
            most_bytes: MAX_COMMAND,
            answer: serve_command,
        },
        Protocol {
            is_whole: |head| head.ends_with(b"\r\n\r\n") || head.ends_with(b"\n\n"),
            most_bytes: MAX_REQUEST,
            answer: scrape,
        },
    ]
    .map(Clients::new);
    let mut supervisor = Supervisor::greet();
    loop {
        socket.iter_mut().for_each(Listener::restore);
        let next_report = supervisor.as_mut().map(|supervisor| supervisor.report(daemon, plane));
        let sleep = next_report.unwrap_or(CHECK_EVERY).min(CHECK_EVERY);
        let listeners = [socket.as_ref().map(|it| &it.socket), metrics.as_ref()];
        let sockets = listeners.into_iter().flatten().chain(clients.iter().flat_map(Clients::sockets));
        let mut fds: Vec<_> = sockets.map(|socket| PollFd::new(socket.as_fd(), PollFlags::POLLIN)).collect();
        match poll(&mut fds, sleep.as_millis() as u16 + 1) {
            Err(Errno::EINTR) => continue,
            result => result?,
        };
        for (listener, clients) in listeners.into_iter().zip(&mut clients) {
            listener.into_iter().for_each(|listener| clients.serve(listener, daemon));
        }
    }
}

fn serve_command(stream: &Socket, request: &[u8], daemon: &Daemon) -> io::Result<()> {
    let line = request.split(|&byte| byte == b'\n').next().unwrap_or_default();
    let client = Uid::from_raw(getsockopt(stream, sockopt::PeerCredentials)?.uid());
    let mut out = BufWriter::new(stream);
    serde_json::to_writer(&mut out, &daemon.answer(client, line, || clients::is_closed(stream)))?;
    out.write_all(b"\n")?;
    out.flush()
}

/// Answers one HTTP request.
fn scrape(mut stream: &Socket, head: &[u8], daemon: &Daemon) -> io::Result<()> {
    let wanted = head.starts_with(b"GET /metrics ") || head.starts_with(b"GET /metrics?");
    let (code, body) = match wanted.then(|| (daemon.ask(Request::Status), daemon.ask(Request::Peers))) {
        Some((Answer::Status(status), Answer::Peers(peers))) => {
            ("200 OK", metrics::render(&status, &peers, &daemon.history.sla.series()))
        }
        Some(_) => ("503 Service Unavailable", "The daemon is exiting.\n".into()),
        None => ("404 Not Found", "Try GET /metrics.\n".into()),
    };
    let headers = "Content-Type: text/plain; version=0.0.4; charset=utf-8\r\nConnection: close";
    stream.write_all(
        format!("HTTP/1.1 {code}\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).as_bytes(),
    )
}
