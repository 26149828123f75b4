//! The rig of the sockets, with both links on the fast path. Only root may load an XDP program, so for other users
//! this tests that the node runs on sockets instead.

use std::thread;

use neap_config::Xdp;
use neap_core::Span;
use neap_io::socket::Supervisor;
use neap_packet::sizing;
use neap_plane::{Backend, Echo};
use neap_sys::xdp::RECEIVE_FRAMES;

use crate::rig::{Node, Rig};
use crate::socket::OnSockets;

pub struct OnXdp {
    rig: OnSockets,
    has_rings: bool,
    /// Forwarding begins with the first wait after the start, so a full ring is sure to overflow.
    is_starting: bool,
    sent: [Vec<Vec<u8>>; 2],
}

impl OnXdp {
    /// Answers the probes, as the neighbours and the control thread would.
    fn play_neighbours(&mut self) {
        for link in [0, 1] {
            for datagram in self.rig.take_sent(link) {
                match sizing::answer(&datagram) {
                    Some(answer) => self.node().meters[link].echoes.note(&answer),
                    None if datagram == Echo::SILENT => {}
                    None => self.sent[link].push(datagram),
                }
            }
        }
    }

    fn is_on_fast_path(&self) -> bool {
        self.node().plane.xdp().is_some_and(|it| (it.sending, it.receiving) == (2, 2))
    }
}

impl Rig for OnXdp {
    fn new() -> Self {
        let (rig, has_rings) = (OnSockets::with(Xdp::Both), neap_sandbox::is_real_root());
        let supervisor = Supervisor::new(rig.node().plane.clone(), rig.sockets.clone()).unwrap().unwrap();
        rig.node().meters.iter().for_each(|meter| meter.sent.add(1, 100));
        thread::spawn(|| supervisor.run());
        let mut rig = Self { rig, has_rings, is_starting: false, sent: Default::default() };
        let says_why = |rig: &Self| rig.node().plane.xdp().is_some_and(|it| !it.problems.is_empty());
        rig.until(|rig| if has_rings { rig.is_on_fast_path() } else { says_why(rig) });
        rig
    }

    fn start(&mut self) {
        if self.has_rings { self.is_starting = true } else { self.rig.start() }
    }

    fn node(&self) -> &Node {
        self.rig.node()
    }

    fn backend(&self) -> impl Backend {
        self.rig.backend()
    }

    fn wait(&mut self, span: Span) {
        if std::mem::take(&mut self.is_starting) {
            self.rig.start();
        }
        self.rig.wait(span);
        self.play_neighbours();
    }

    fn arrive(&mut self, link: usize, datagram: &[u8]) {
        self.rig.arrive(link, datagram);
    }

    fn take_sent(&mut self, link: usize) -> Vec<Vec<u8>> {
        self.play_neighbours();
        std::mem::take(&mut self.sent[link])
    }

    fn send_from_host(&mut self, to: u8, payload: &[u8]) {
        self.rig.send_from_host(to, payload);
    }

    fn take_delivered(&mut self) -> Vec<Vec<u8>> {
        self.rig.take_delivered()
    }

    fn left_in_device(&mut self) -> usize {
        self.rig.left_in_device()
    }

    fn backlog_that_overruns(&self) -> usize {
        if self.has_rings { RECEIVE_FRAMES as usize } else { self.rig.backlog_that_overruns() }
    }
}
