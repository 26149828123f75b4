//! A NAT between two encrypted peers, which can also misbehave. It is on node 2, in front of node 3: node 1 sends to
//! its port 7000, and it passes that on from port 7001.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, OnceLock, Weak};
use std::thread;
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};
use parking_lot::Mutex;

use crate::world::World;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Mode {
    #[default]
    Plain,
    /// Sends each datagram altered, and then twice as it was.
    Meddle,
    /// Drops large datagrams.
    Narrow,
    /// Marks node 1's larger datagrams.
    Congest,
}

#[derive(Default)]
struct State {
    mode: Mutex<Mode>,
    last_large: Mutex<Vec<u8>>,
    client: OnceLock<SocketAddr>,
}

/// Its threads end soon after it is dropped.
pub struct Middlebox(Arc<State>);

impl Middlebox {
    pub fn start(world: &World) -> Self {
        let bind = |port| Arc::new(UdpSocket::bind(("0.0.0.0", port)).unwrap());
        let [inside, outside] = world.within(2, || [7000, 7001].map(bind));
        let state = Arc::default();
        for (from, to, outward) in [(inside.clone(), outside.clone(), true), (outside, inside, false)] {
            let state = Arc::downgrade(&state);
            thread::spawn(move || pass(&state, &from, &to, outward));
        }
        Self(state)
    }

    pub fn set(&self, mode: Mode) {
        *self.0.mode.lock() = mode;
    }

    pub fn last_large_datagram(&self) -> Vec<u8> {
        self.0.last_large.lock().clone()
    }
}

fn pass(state: &Weak<State>, from: &UdpSocket, to: &UdpSocket, outward: bool) {
    let (server, mut buffer): (SocketAddr, _) = ("192.168.23.3:6328".parse().unwrap(), [0; 2000]);
    from.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    while let (received, Some(state)) = (from.recv_from(&mut buffer), state.upgrade()) {
        let Ok((size, source)) = received else { continue };
        let (datagram, mode) = (&mut buffer[..size], *state.mode.lock());
        if outward {
            state.client.get_or_init(|| source);
        }
        let target = if outward { Some(server) } else { state.client.get().copied() };
        let Some(target) = target.filter(|_| mode != Mode::Narrow || size <= 1000) else { continue };
        if size > 1000 {
            *state.last_large.lock() = datagram.to_vec();
        }
        // "Congestion experienced", and a DSCP that is not to reach the packet inside.
        let tos = if mode == Mode::Congest && size > 500 && outward { 0x23 } else { 0 };
        setsockopt(to, sockopt::Ipv4Tos, &tos).unwrap();
        if mode == Mode::Meddle {
            datagram[size / 2] ^= 1;
            to.send_to(datagram, target).unwrap();
            datagram[size / 2] ^= 1;
            to.send_to(datagram, target).unwrap();
        }
        to.send_to(datagram, target).unwrap();
    }
}
