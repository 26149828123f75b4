//! A NAT between two encrypted peers, which can also misbehave. It is this test program, run again in a
//! namespace: node 1 sends to its port 7000, and it passes that on from port 7001.

use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::OnceLock;
use std::{env, fs, thread};

use nix::sys::socket::{setsockopt, sockopt};

use crate::world::{Process, World};

/// Starts it on node 2, in front of node 3. Write `meddle`, `narrow` or `congest` to node 2's file `mode` to have it do
/// that. It keeps the large datagrams that it has seen in `seen`.
pub fn start(world: &World) -> Process {
    let program = env::current_exe().unwrap();
    let mut command = world.shell(2, &format!("exec {program:?} --ignored --exact middlebox::serve"));
    Process(command.env("MIDDLEBOX", world.path(2, "mode")).stdout(Stdio::null()).spawn().unwrap())
}

#[test]
#[ignore = "a part of other tests"]
fn serve() {
    let Some(file) = env::var_os("MIDDLEBOX").map(PathBuf::from) else { return };
    let [inside, outside] = [7000, 7001].map(|port| UdpSocket::bind(("0.0.0.0", port)).unwrap());
    let (client, server) = (OnceLock::new(), "192.168.23.3:6328".parse().unwrap());
    let pass = |from: &UdpSocket, to: &UdpSocket, target: &dyn Fn(SocketAddr) -> Option<SocketAddr>| {
        let mut buffer = [0; 2000];
        loop {
            let (size, source) = from.recv_from(&mut buffer).unwrap();
            let (datagram, mode) = (&mut buffer[..size], fs::read_to_string(&file).unwrap_or_default());
            let Some(target) = target(source).filter(|_| mode != "narrow" || size <= 1000) else { continue };
            if size > 1000 {
                fs::write(file.with_extension("seen"), &datagram).unwrap();
            }
            // "Congestion experienced", and a DSCP that is not to reach the packet inside.
            let class = if mode == "congest" && size > 500 && source != server { 0x23 } else { 0 };
            setsockopt(to, sockopt::Ipv4Tos, &class).unwrap();
            if mode == "meddle" {
                datagram[size / 2] ^= 1;
                to.send_to(datagram, target).unwrap();
                datagram[size / 2] ^= 1;
                to.send_to(datagram, target).unwrap();
            }
            to.send_to(datagram, target).unwrap();
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            pass(&inside, &outside, &|source| {
                client.get_or_init(|| source);
                Some(server)
            })
        });
        pass(&outside, &inside, &|_| client.get().copied());
    });
}
