//! What a back end must do, by the contract in [`neap_plane::backend`].

use std::sync::Arc;

use neap_core::{LinkId, Meter, NodeId, Span, Table, Time};
use neap_packet::DataPacket;
use neap_packet::path::Run;
use neap_plane::{Awaited, Backend, Dropped, Snapshot, Transmit};

use crate::rig::{HEADERS, Rig, datagram};

/// The plane takes a datagram whose first bit is clear for a control packet.
const HELLO: [u8; 20] = [1; 20];

/// Numbered payloads, in runs of one size.
fn payloads(count: u16) -> Vec<Vec<u8>> {
    (0..count).map(|number| number.to_be_bytes().repeat(1 + usize::from(number / 5) * 97 % 600)).collect()
}

fn payloads_in(datagrams: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    datagrams.into_iter().map(|mut it| DataPacket::parse(&mut it).unwrap().inner[HEADERS..].into()).collect()
}

pub fn packets_cross_whole_and_in_order_between_the_tunnels_and_the_host<R: Rig>() {
    let (mut rig, payloads) = (R::new(), payloads(150));
    // The first round is read in full batches, and the second as it comes.
    for round in 0..2 {
        for payload in &payloads {
            rig.arrive(0, &datagram(2, 3, payload));
            rig.arrive(1, &datagram(3, 1, payload));
            rig.send_from_host(2, payload);
        }
        if round == 0 {
            rig.start();
        }
        assert!(payloads_in(rig.gather(150, |rig| rig.take_sent(1))) == payloads, "relayed");
        assert!(payloads_in(rig.gather(150, |rig| rig.take_sent(0))) == payloads, "from the host");
        assert!(rig.gather(150, R::take_delivered) == payloads, "to the host");
    }
}

/// Such a backlog calls for several threads, where there are any. A host with small buffers loses part of it.
pub fn each_flow_keeps_its_order_while_a_long_backlog_is_worked_off<R: Rig>() {
    const EACH: u16 = 4000;
    let mut rig = R::new();
    for ([high, low], link) in (0..EACH).flat_map(|it| [0, 1].map(|link| (it.to_be_bytes(), link))) {
        rig.arrive(link.into(), &datagram(2 + link, 3 - link, &[0, high, low]));
        rig.send_from_host(2 + link, &[1, high, low]);
    }
    rig.wait(Span::millis(1));
    let time = rig.now();
    rig.start();
    rig.until(|rig| {
        rig.node().plane.has_read(time) && rig.node().plane.totals.read().originated == 2 * u64::from(EACH)
    });
    rig.node().plane.await_batches();
    for link in [0, 1] {
        let (relayed, own): (Vec<_>, _) =
            payloads_in(rig.gather(100, |rig| rig.take_sent(link))).into_iter().partition(|it| it[0] == 0);
        assert!(relayed.is_sorted_by(|a, b| a < b), "relayed");
        assert!(own.is_sorted_by(|a, b| a < b), "from the host");
    }
}

pub fn an_arrival_is_dated_by_when_it_came_and_counts_the_data_before_it<R: Rig>() {
    let (mut rig, data) = (R::new(), datagram(2, 3, b"data"));
    // The kernel begins to stamp arrivals a moment after the first socket has asked it to.
    rig.wait(Span::millis(100));
    let before = rig.now();
    for datagram in [&data[..], &data, &HELLO, &data] {
        rig.arrive(0, datagram);
    }
    rig.wait(Span::millis(100));
    let unread_until = rig.now();
    rig.start();
    rig.gather(3, |rig| rig.take_sent(1));
    let [(envelope, hello)] = &rig.node().mail.take_packets()[..] else { panic!("there was one hello") };
    assert_eq!((envelope.link, envelope.arrival.data.packets, &hello[..]), (LinkId(0), 2, &HELLO[..]));
    assert!((before..unread_until).contains(&envelope.arrival.at));
}

pub fn it_has_read_only_what_is_in_the_mailbox<R: Rig>() {
    let mut rig = R::new();
    assert!(rig.node().plane.has_read(rig.now()), "nothing has come");
    rig.arrive(1, &HELLO);
    rig.wait(Span::millis(20));
    let time = rig.now();
    assert!(!rig.node().plane.has_read(time));
    rig.start();
    rig.until(|rig| rig.node().plane.has_read(time));
    assert_eq!(rig.node().mail.take_packets().len(), 1);
}

pub fn an_overrun_spares_control_packets_and_is_owned_up_to_on_its_link_alone<R: Rig>() {
    let (mut rig, data, mut hellos) = (R::new(), datagram(2, 3, &[0; 1200]), 0);
    (0..rig.backlog_that_overruns()).for_each(|_| rig.arrive(0, &data));
    rig.start();
    let began = rig.now();
    while rig.node().plane.socket_drops() == 0 {
        assert!(hellos < 10_000, "nothing is dropped");
        (0..100).for_each(|_| rig.arrive(0, &data));
        rig.arrive(0, &HELLO);
        hellos += 1;
    }
    assert!(hellos > 0, "the backlog alone was too much");
    rig.gather(hellos, |rig| rig.node().mail.take_packets().into_iter().map(|it| it.1).collect());
    let meters = rig.node().plane.meters(began, &rig.node().meters);
    assert!(meters.waited().overruns > 0);
    assert_eq!([0, 1].map(|link| meters.may_have_shed(LinkId(link))), [true, false]);
}

pub fn no_data_leaves_after_its_time<R: Rig>() {
    let mut rig = R::new();
    let (path, runs) = (rig.node().far_ends[0], &[Run { tos: 0, hop_limit: None, stride: 2, bytes: 0..4 }]);
    let send = |bytes, good_until| {
        let (mut backend, packets) = (rig.backend(), &[0, 1, 2]);
        backend.send(Transmit { link: LinkId(0), path: &path, runs, bytes, packets, good_until })
    };
    assert_eq!(send(b"late", Time(rig.now().0 - 1)), Dropped { late: 3, ..Dropped::default() });
    assert_eq!(send(b"good", Time::NEVER), Dropped::default());
    assert_eq!(rig.gather(2, |rig| rig.take_sent(0)), [b"go", b"od"]);
}

pub fn packets_that_wait_leave_with_a_new_route_though_nothing_arrives<R: Rig>() {
    let (mut rig, payloads) = (R::new(), payloads(20));
    let (plane, awaited) =
        (rig.node().plane.clone(), Awaited { own: true, any_until: Time::NEVER, ..Awaited::default() });
    let routed = plane.snapshot.load_full();
    plane.snapshot.store(Arc::new(Snapshot {
        table: Table::new(NodeId(1)),
        awaited: awaited.into(),
        ..(*routed).clone()
    }));
    payloads.iter().for_each(|payload| rig.send_from_host(2, payload));
    rig.start();
    rig.wait(Span::millis(200));
    assert!(rig.take_sent(0).is_empty());
    plane.snapshot.store(routed);
    assert_eq!(payloads_in(rig.gather(20, |rig| rig.take_sent(0))), payloads);
}

pub fn the_hosts_packets_stay_in_the_device_once_the_plane_has_left_it<R: Rig>() {
    let mut rig = R::new();
    rig.start();
    rig.send_from_host(2, b"before");
    rig.gather(1, |rig| rig.take_sent(0));
    rig.node().plane.leave_host();
    rig.send_from_host(2, b"after");
    for _ in 0..2 {
        rig.arrive(1, &datagram(3, 2, b"relayed"));
        assert_eq!(payloads_in(rig.gather(1, |rig| rig.take_sent(0))), [b"relayed"]);
    }
    assert_eq!(rig.left_in_device(), 1);
}
