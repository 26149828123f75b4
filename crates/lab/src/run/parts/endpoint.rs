//! A part's socket, and the header of each datagram that it sends to another part.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU64};

use neap_scenario::Nanos;
use serde::{Deserialize, Serialize};
use socket2::SockRef;

use super::{FIRST, PartIx};

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    pub(super) run: u64,
    pub(super) from: PartIx,
    pub(super) to: PartIx,
    pub(super) subject: Subject,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Subject {
    /// Packets follow. Each shaper numbers its own datagrams to each part.
    Packets {
        shaper: usize,
        number: u64,
        begun: Nanos,
    },
    Question {
        asked: Nanos,
    },
    Answer {
        asked: Nanos,
        time: Nanos,
    },
}

pub struct Transport {
    pub(super) run: u64,
    pub(super) me: PartIx,
    pub(super) addresses: Vec<SocketAddr>,
    pub(super) socket: Option<UdpSocket>,
    pub(super) keeps_time: AtomicBool,
    /// When the last datagram of packets that came from each part was begun.
    pub(super) heard: Vec<AtomicU64>,
}

impl Transport {
    pub fn new(run: u64, me: PartIx, addresses: Vec<SocketAddr>, socket: Option<UdpSocket>) -> Self {
        let heard = addresses.iter().map(|_| AtomicU64::new(0)).collect();
        Self { run, me, addresses, socket, keeps_time: AtomicBool::new(me == FIRST), heard }
    }

    pub(super) fn others(&self) -> impl Iterator<Item = PartIx> {
        (0..self.addresses.len()).filter(|&part| part != self.me)
    }

    pub(super) fn begin(&self, to: PartIx, subject: Subject, datagram: &mut Vec<u8>) {
        append(&Header { run: self.run, from: self.me, to, subject }, datagram);
    }

    pub(super) fn send(&self, datagram: &[u8], to: SocketAddr) {
        if let Some(socket) = &self.socket {
            // What cannot be sent now is missed by the far part, like any other loss.
            _ = SockRef::from(socket).send_to_with_flags(datagram, &to.into(), libc::MSG_DONTWAIT);
        }
    }

    pub(super) fn say(&self, to: PartIx, address: SocketAddr, subject: Subject) {
        let mut datagram = Vec::new();
        self.begin(to, subject, &mut datagram);
        self.send(&datagram, address);
    }
}

pub(super) fn append(value: &impl Serialize, datagram: &mut Vec<u8>) {
    postcard::to_io(value, datagram).expect("a vector takes anything");
}
