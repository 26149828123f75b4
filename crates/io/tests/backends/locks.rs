//! Two forwarding threads that meet at the worst moment must both go on.

use std::sync::{Arc, Barrier, Once, mpsc};
use std::thread;
use std::time::Duration;

use neap_config::Endpoint;
use neap_config::keys::PrivateKey;
use neap_core::{LinkId, NodeId, Table, Time};
use neap_io::memory::Memory;
use neap_packet::path::{LISTENING, Path};
use neap_plane::{
    Awaited, Backend, Batch, Dropped, Forwarder, Received, Snapshot, Transmit, Tunnel, Tunnels,
};
use neap_tunnel::{Dialer, Handshake, HandshakeGuard, Locator, Session, frame};

use crate::rig::{Node, datagram, packet, tunnel};

const NOW: Time = Time(100_000_000);

/// The two ends of a tunnel. The second can seal once it has opened a message.
fn sessions(path: Path) -> [Arc<Session>; 2] {
    let keys = [1, 2].map(|it| PrivateKey::new([it; 32]));
    let publics = keys.each_ref().map(|key| key.public);
    let guards = keys.map(HandshakeGuard::new);
    let mut ends = [0, 1].map(|end| {
        let locator = Locator::new(Some(Endpoint { host: path.remote.ip().to_string(), port: 6328 }), None);
        Dialer::new(NOW, &guards[end], LinkId(0), &[publics[1 - end]], locator)
    });
    let mut sent = Vec::new();
    for end in [0, 1, 0] {
        let received =
            Handshake::parse(path, &sent).map(|it| (it, guards[end].identity().identify(&it).unwrap()));
        let mut step = ends[end].begin(NOW, &mut |_, _| {}, received);
        step.run();
        ends[end].finish(NOW, &mut |message, _| sent = message.into(), step).unwrap();
    }
    ends.map(|end| end.session)
}

/// The first look at its clock lets another thread start, and gives it time to get as far as it can.
struct Stalling<B>(B, Arc<Barrier>, Once);

impl<B: Backend> Backend for Stalling<B> {
    fn now(&self) -> Time {
        self.2.call_once(|| {
            self.1.wait();
            thread::sleep(Duration::from_millis(200));
        });
        self.0.now()
    }

    fn send(&mut self, transmit: Transmit<'_>) -> Dropped {
        self.0.send(transmit)
    }

    fn deliver(&mut self, frame: &[u8]) -> std::io::Result<()> {
        self.0.deliver(frame)
    }
}

#[test]
fn waiting_packets_leave_by_a_tunnel_whose_arrivals_another_thread_is_routing() {
    let (io, path) = (Memory::new(), Path::to("[2001:db8::2]:6328".parse().unwrap(), LISTENING));
    io.set_time(NOW);
    let ([theirs, ours], plane) = (sessions(path), Node::new(NOW, io.clone(), [path; 2]).plane);
    let sealed = Tunnel { session: Some(ours), ..tunnel(0, path, Arc::default()) };
    let tunnels = Tunnels::new([Some(sealed)].into(), [].into(), None).into();
    let routed = Snapshot { tunnels, ..(*plane.snapshot.load_full()).clone() };
    let awaited = Awaited { own: true, any_until: Time::NEVER, ..Awaited::default() }.into();
    let receive = {
        let (io, plane) = (io.clone(), plane.clone());
        move |datagram: &[u8]| {
            let (mut bytes, mut batch) = (Vec::new(), Batch::default());
            frame(&mut bytes, |out| out.extend(datagram));
            let stride = bytes.len();
            assert!(theirs.main().seal(&mut bytes, stride));
            let message = Received { path, tos: 0, at: NOW, stride, bytes: &mut bytes };
            batch.begin(&plane);
            Forwarder::new(&plane, io.output()).take_datagrams(&plane, &mut batch, NOW, [message].into_iter())
        }
    };
    plane.snapshot.store(Arc::new(Snapshot { table: Table::new(NodeId(1)), awaited, ..routed.clone() }));
    receive(&[1; 20]);
    io.send_from_host(packet(1, 2, b"waits"));
    io.step(&plane);
    plane.snapshot.store(routed.into());
    plane.vouch(NOW);

    let (barrier, data) = (Arc::new(Barrier::new(2)), datagram(2, 1, b"arrives"));
    let ((served, handled), start) = (mpsc::channel(), barrier.clone());
    let received = served.clone();
    thread::spawn(move || {
        let mut forwarder = Forwarder::new(&plane, Stalling(io.output(), barrier, Once::new()));
        served.send(forwarder.serve_waiting(&plane, NOW).unwrap())
    });
    thread::spawn(move || {
        start.wait();
        received.send(receive(&data))
    });
    for _ in 0..2 {
        assert_eq!(handled.recv_timeout(Duration::from_secs(20)), Ok(1));
    }
}
