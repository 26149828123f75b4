//! Encrypted tunnels with a delay, which a thread of the test adds.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use nix::sys::socket::{setsockopt, sockopt};

use crate::World;

impl World {
    /// Makes a tunnel on which `a` calls `b`, and configures it at both as `far<m>`. Each way takes so many
    /// milliseconds, which the result can change. Datagrams pass until that is dropped.
    pub fn plug_delayed(&self, a: usize, b: usize, delay_ms: u64) -> Arc<AtomicU64> {
        self.plug(a, b);
        let address = |node| format!("192.168.{a}{b}.{node}");
        for (near, far, endpoint) in
            [(a, b, format!("endpoint = '{}:7000'", address(a))), (b, a, String::new())]
        {
            self.run(
                near,
                &format!("ip link set to{far} mtu 1500; ip address add {}/24 dev to{far}", address(near)),
            );
            let peer =
                format!("[[peer]]\nname = 'far{far}'\npublic_key = '{}'\n{endpoint}\n", self.public_key(far));
            fs::write(self.path(near, "toml"), self.read(near, "toml") + &peer).unwrap();
        }
        let socket = self.within(a, || UdpSocket::bind((address(a), 7000)).unwrap());
        delay_line(socket, [a, b].map(|node| format!("{}:6328", address(node)).parse().unwrap()), delay_ms)
    }

    /// Gives the node a key, unless it has one.
    pub fn public_key(&self, node: usize) -> String {
        if !self.path(node, "key").exists() {
            let public = neap_config::keys::keygen(&self.path(node, "key")).unwrap();
            fs::write(self.path(node, "public"), public.to_string()).unwrap();
            self.configure(node, &format!("private_key_file = '{node}.key'"));
        }
        self.read(node, "public")
    }
}

/// Passes each end's datagrams to the other.
fn delay_line(socket: UdpSocket, ends: [SocketAddr; 2], delay_ms: u64) -> Arc<AtomicU64> {
    let delay_ms = Arc::new(AtomicU64::new(delay_ms));
    let (alive, out) = (Arc::downgrade(&delay_ms), socket.try_clone().unwrap());
    let (line, waiting) = mpsc::channel::<(Instant, Vec<u8>, SocketAddr)>();
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    enlarge(&socket);
    thread::spawn(move || {
        let mut buffer = [0; 2000];
        while let (received, Some(delay_ms)) = (socket.recv_from(&mut buffer), alive.upgrade()) {
            let Ok((size, from)) = received else { continue };
            let due = Instant::now() + Duration::from_millis(delay_ms.load(Relaxed));
            line.send((due, buffer[..size].into(), ends[usize::from(from.ip() == ends[0].ip())])).unwrap();
        }
    });
    thread::spawn(move || {
        for (due, datagram, to) in waiting {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let _ = out.send_to(&datagram, to);
        }
    });
    delay_ms
}

/// What has waited for a restart arrives all at once. In a user namespace the host's limit cannot be overridden.
pub fn enlarge(socket: &UdpSocket) {
    setsockopt(socket, sockopt::RcvBufForce, &(8 << 20))
        .or_else(|_| setsockopt(socket, sockopt::RcvBuf, &(8 << 20)))
        .unwrap();
}

#[test]
fn a_node_that_starts_waits_for_a_far_neighbour_that_has_answered_its_handshake() {
    let _together = crate::together();
    let mut world = World::new(3, &[(1, 3)]);
    world.plug(1, 3);
    // The neighbour's first greeting comes after two round trips, when a silent one would have been given up.
    let _line = world.plug_delayed(1, 2, 850);
    for node in [2, 3, 1] {
        world.start(node);
        world.until("it runs", || world.status(node).is_some());
    }
    world.until("it relays", || world.status(1).unwrap().transit);
    let status = world.status(1).unwrap();
    assert!(status.reachable == 2 || status.uptime_s > 5.5, "it relays after {} s", status.uptime_s);
}
