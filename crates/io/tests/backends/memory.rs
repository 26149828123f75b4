use std::net::SocketAddrV6;
use std::sync::Arc;

use neap_config::PORT;
use neap_core::{Span, Time};
use neap_io::memory::{Datagram, Memory, RECEIVE_QUEUE};
use neap_packet::path::{PLAIN, Path};
use neap_plane::Backend;

use crate::rig::{HEADERS, Node, Rig};

pub struct InMemory {
    io: Arc<Memory>,
    node: Node,
    has_started: bool,
    sent: Vec<Datagram>,
}

impl Rig for InMemory {
    fn new() -> Self {
        let (io, now) = (Memory::new(), Time(0) + Span::secs(100));
        io.set_time(now);
        let far_end = |index| Path::to(SocketAddrV6::new("fe80::2".parse().unwrap(), PORT, 0, index), PLAIN);
        Self {
            node: Node::new(now, io.clone(), [1, 2].map(far_end)),
            io,
            has_started: false,
            sent: Vec::new(),
        }
    }

    fn start(&mut self) {
        self.has_started = true;
    }

    fn node(&self) -> &Node {
        &self.node
    }

    fn backend(&self) -> impl Backend {
        self.io.output()
    }

    fn wait(&mut self, span: Span) {
        self.io.set_time(self.now() + span);
        if self.has_started {
            self.io.step(&self.node.plane);
        }
    }

    fn arrive(&mut self, link: usize, datagram: &[u8]) {
        self.io.arrive(Datagram { path: self.node.far_ends[link], tos: 0, bytes: datagram.into() });
    }

    fn take_sent(&mut self, link: usize) -> Vec<Vec<u8>> {
        self.sent.extend(self.io.take_sent());
        self.sent.extract_if(.., |it| it.path == self.node.far_ends[link]).map(|it| it.bytes).collect()
    }

    fn send_from_host(&mut self, to: u8, payload: &[u8]) {
        self.io.send_from_host(crate::rig::packet(1, to, payload));
    }

    fn take_delivered(&mut self) -> Vec<Vec<u8>> {
        self.io.take_delivered().iter().map(|packet| packet[HEADERS..].into()).collect()
    }

    fn left_in_device(&mut self) -> usize {
        let io = self.io.restart();
        io.step(&Node::new(self.now(), io.clone(), self.node.far_ends).plane);
        io.take_sent().len()
    }

    fn backlog_that_overruns(&self) -> usize {
        RECEIVE_QUEUE
    }
}
