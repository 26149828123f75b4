//! The connections to one listener. There is always room for a new one, as the oldest gives way.
//!
//! A client gets a thread only once its request is whole, so idle ones never displace one that is being answered.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use neap_api::control::DEFAULT_TIMEOUT;
use nix::poll::{PollFd, PollFlags, poll};
use socket2::Socket;

use super::daemon::Daemon;

/// The most that wait to send their request, and the most that are being answered.
pub const MAX_CLIENTS: usize = 64;
const WAIT_FOR_DESCRIPTORS: Duration = Duration::from_millis(10);
/// How long the clients that were shut down may take to end.
const WAIT_FOR_ROOM: Duration = Duration::from_millis(500);

/// Whether the connection has been shut down both ways, by us or by the client.
pub fn is_closed(socket: &Socket) -> bool {
    let mut fds = [PollFd::new(socket.as_fd(), PollFlags::empty())];
    poll(&mut fds, 0u8).is_ok_and(|ready| ready > 0)
}

pub struct Protocol {
    pub is_whole: fn(&[u8]) -> bool,
    /// The longest request.
    pub most_bytes: usize,
    pub answer: fn(&Socket, &[u8], &Daemon) -> io::Result<()>,
}

struct Waiting {
    socket: Socket,
    request: Vec<u8>,
    since: Instant,
}

pub struct Clients {
    protocol: Protocol,
    waiting: VecDeque<Waiting>,
    answering: VecDeque<Weak<Socket>>,
    /// The last wait for room was in vain, so the next client does not wait.
    is_stuck: bool,
}

impl Clients {
    pub fn new(protocol: Protocol) -> Self {
        Self { protocol, waiting: VecDeque::new(), answering: VecDeque::new(), is_stuck: false }
    }

    /// Those whose requests are still to come.
    pub fn sockets(&self) -> impl Iterator<Item = &Socket> {
        self.waiting.iter().map(|client| &client.socket)
    }

    /// Reads what has come and takes in new clients, without waiting. Each is read once before it can be displaced.
    pub fn serve(&mut self, listener: &Socket, daemon: &Daemon) {
        for client in std::mem::take(&mut self.waiting) {
            self.read(client, daemon);
        }
        for _ in 0..MAX_CLIENTS / 2 {
            match listener.accept4(libc::SOCK_CLOEXEC | libc::SOCK_NONBLOCK) {
                Ok((socket, _)) => {
                    self.read(Waiting { socket, request: Vec::new(), since: Instant::now() }, daemon)
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                // It would fail again at once.
                Err(_) => return thread::sleep(WAIT_FOR_DESCRIPTORS),
            }
        }
        self.waiting.drain(..self.waiting.len().saturating_sub(MAX_CLIENTS));
    }

    fn read(&mut self, mut client: Waiting, daemon: &Daemon) {
        let room = (self.protocol.most_bytes - client.request.len()) as u64;
        // This ends well when the client has closed its end, or has sent all that a request may be.
        let ended = match (&client.socket).take(room).read_to_end(&mut client.request) {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return,
            result => result.is_ok(),
        };
        if (self.protocol.is_whole)(&client.request) || ended && !client.request.is_empty() {
            self.answer(client, daemon);
        } else if !ended && client.since.elapsed() < DEFAULT_TIMEOUT {
            self.waiting.push_back(client);
        }
    }

    fn answer(&mut self, Waiting { socket, request, .. }: Waiting, daemon: &Daemon) {
        let began = Instant::now();
        loop {
            self.answering.retain(|client| client.strong_count() > 0);
            // One that is shut down soon stops waiting for its answer. Until then it counts.
            let excess = (self.answering.len() + 1).saturating_sub(MAX_CLIENTS);
            for oldest in self.answering.iter().take(excess).filter_map(Weak::upgrade) {
                let _ = oldest.shutdown(Shutdown::Both);
            }
            if excess <= MAX_CLIENTS {
                break;
            } else if self.is_stuck || began.elapsed() > WAIT_FOR_ROOM {
                self.is_stuck = true;
                return;
            }
            thread::sleep(Duration::from_millis(1));
        }
        self.is_stuck = false;
        let (socket, answer, daemon) = (Arc::new(socket), self.protocol.answer, daemon.clone());
        self.answering.push_back(Arc::downgrade(&socket));
        // A client that goes away, or cannot have a thread, harms only itself.
        let _ = thread::Builder::new().spawn(move || {
            socket.set_nonblocking(false)?;
            socket.set_write_timeout(Some(DEFAULT_TIMEOUT))?;
            answer(&socket, &request, &daemon)
        });
    }
}
