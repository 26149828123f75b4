//! For how long each kind of connection is remembered.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::Time;
use neap_packet::{SavedAnycast, Traffic};

use super::{ACK, FIN, Ingress, RST, SYN};
use crate::sources::packet;

#[test]
fn a_connection_is_remembered_as_open_until_both_ends_have_closed_it() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.wait(60);
    ingress.announce(2, true);
    (1..=6).for_each(|port| assert_eq!(ingress.open(port), [3, 3]));
    ingress.announce(2, false);
    [2, 3].into_iter().for_each(|port| assert!(ingress.answer(3, port, FIN)));
    [1, 3, 4, 5].into_iter().for_each(|port| _ = ingress.tcp(port, FIN));
    assert!(ingress.answer(3, 4, FIN) && ingress.answer(3, 5, RST));
    ingress.tcp(6, RST);

    let mut saved = ingress.traffic.connections.save(ingress.directory.table(), true);
    let stopped = Ingress::restored(&saved);
    SavedAnycast::complete(&mut saved, &ingress.mirror.lock().unwrap(), |_| None);
    for mut ingress in [ingress, stopped, Ingress::restored(&saved)] {
        [2, 3].into_iter().for_each(|node| ingress.announce(node, false));
        ingress.wait(3600);
        assert_eq!([1, 2, 3, 4, 5, 6].map(|port| ingress.tcp(port, ACK)), [3, 3, 2, 2, 2, 2]);
    }
}

#[test]
fn connections_whose_servers_close_by_another_gateway_drive_out_no_open_one() {
    let mut ingress = Ingress::new(&[2, 3]);
    ingress.wait(60);
    ingress.announce(2, true);
    ingress.open(1);
    ingress.announce(2, false);
    for port in 100..2000 {
        ingress.tcp(port, ACK);
        ingress.tcp(port, FIN);
        ingress.wait(if port < 1000 { 1 } else { 10 });
        assert_eq!(ingress.udp(1), 3);
    }
    assert_eq!(ingress.tcp(1, ACK), 3);
}

#[test]
fn a_busy_resolver_that_uses_its_ports_again_leaves_a_drained_node_while_sessions_stay() {
    let mut ingress = Ingress::with_limit(Traffic::LIMIT, &[2, 3]);
    ingress.wait(60);
    let session = |from: &str, to: &str| packet(from, to, 17, &[0, 1, 1, 187, 0, 8, 0, 0]);
    assert_eq!(ingress.both(session), 2);
    assert!((1..2000).all(|port| ingress.udp(port) == 2));
    ingress.announce(2, true);
    for _ in 0..3 {
        ingress.wait(1);
        assert_eq!(ingress.udp(1), 2, "a steady stream stays, whatever its port");
    }
    assert!((2..2000).all(|port| ingress.udp(port) == 3));
    assert_eq!(ingress.both(session), 2);
}

#[test]
fn a_new_daemon_takes_up_each_connection_once_and_mirrors_all_in_one_write() {
    let mut old = Ingress::new(&[2, 3]);
    (0..50).for_each(|port| _ = old.udp(port));
    let mut saved = old.traffic.connections.save(old.directory.table(), true);
    SavedAnycast::complete(&mut saved, &old.mirror.lock().unwrap(), |_| None);
    let (new, counts) = (Traffic::default(), Arc::<[AtomicUsize; 2]>::default());
    let counted = counts.clone();
    new.connections.mirror_to(move |_, bytes| {
        counted[0].fetch_add(1, Relaxed);
        counted[1].fetch_add(bytes.len(), Relaxed);
    });
    new.connections.restore(Time(0), &saved);
    assert_eq!(counts.each_ref().map(|it| it.load(Relaxed)), [1, old.mirror.lock().unwrap().len()]);
}

#[test]
fn queries_to_another_port_than_dns_leave_a_drained_node() {
    let mut ingress = Ingress::with_limit(Traffic::LIMIT, &[2, 3]);
    for node in [2, 3] {
        ingress.wait(60);
        for [high, low] in (1..2000).map(u16::to_be_bytes) {
            let found = ingress.both(|from, to| packet(from, to, 17, &[high, low, 0, 123, 0, 8, 0, 0]));
            assert_eq!(found, node);
        }
        ingress.announce(2, true);
    }
}

#[test]
fn a_busy_resolver_shortens_no_other_clients_flow_nor_a_session_of_its_own() {
    let mut ingress = Ingress::with_limit(Traffic::LIMIT, &[2, 3]);
    ingress.wait(60);
    let other = || packet("10.0.0.7", "10.53.0.1", 17, &[0, 1, 0, 53, 0, 8, 0, 0]);
    assert_eq!(ingress.send(other()), 2);
    assert!([1; 20].into_iter().chain(2..2000).all(|port| ingress.udp(port) == 2));
    ingress.announce(2, true);
    ingress.wait(290);
    assert_eq!([ingress.send(other()), ingress.udp(1), ingress.udp(2)], [2, 2, 3]);
}

impl Ingress {
    /// Sends a datagram to a service that may have sessions.
    fn stun(&mut self, port: u16) -> u16 {
        let [high, low] = port.to_be_bytes();
        self.send(packet("10.0.0.1", "10.53.0.1", 17, &[high, low, 13, 150, 0, 8, 0, 0]))
    }
}

#[test]
fn thousands_of_sessions_of_single_packets_from_one_client_keep_their_node() {
    for sessions in [1000, 1100, 5000, 14_000] {
        // They begin all at once, or spread over the 25 s between their packets.
        for (spread, drained_at) in [(1, 1), (1, 60), (25, 32), (25, 60)] {
            let mut ingress = Ingress::with_limit(Traffic::LIMIT, &[2, 3]);
            ingress.wait(60);
            for second in 0..drained_at + 60 {
                ingress.announce(2, second >= drained_at);
                let mut due = (0..sessions).filter(|port| port % spread == second % 25);
                assert!(due.all(|port| ingress.stun(port) == 2), "{sessions} over {spread} s, at {second} s");
                ingress.wait(1);
            }
        }
    }
}

#[test]
#[should_panic(expected = "known issue: sessions on all of a host's ports pass for queries")]
fn so_do_as_many_as_a_host_has_ports() {
    let mut ingress = Ingress::with_limit(Traffic::LIMIT, &[2, 3]);
    ingress.wait(60);
    for second in 0..40 {
        ingress.announce(2, second >= 35);
        let mut due = (0..16_384).filter(|port| port % 25 == second % 25);
        assert!(
            due.all(|it| ingress.stun(it) == 2),
            "known issue: sessions on all of a host's ports pass for queries"
        );
        ingress.wait(1);
    }
}

#[test]
fn queries_from_random_ports_leave_a_drained_node_whatever_their_service() {
    for (each_second, warm) in [(20, 120), (200, 20), (1000, 20), (1000, 120)] {
        for ports in [16_384, 28_232, 64_512] {
            let mut ingress = Ingress::with_limit(Traffic::LIMIT, &[2, 3]);
            let mut draws = (0_u32..)
                .map(|nth| (BuildHasherDefault::<DefaultHasher>::new().hash_one(nth) % ports) as u16);
            let mut stayed = 0;
            ingress.wait(60);
            for second in 0..warm + 23 {
                ingress.announce(2, second >= warm);
                let count = draws.by_ref().take(each_second).filter(|&port| ingress.stun(port) == 2).count();
                stayed += if second >= warm + 13 { count } else { 0 };
                ingress.wait(1);
            }
            assert_eq!(stayed, 0, "{each_second} a second from {ports} ports");
        }
    }
}

#[test]
#[ignore = "measures real time"]
#[should_panic(expected = "known issue: connections are taken up before the first packet")]
fn a_start_takes_hardly_longer_with_many_connections() {
    let [few, many] = [500, 60_000].map(|ports| {
        let mut old = Ingress::with_limit(Traffic::LIMIT, &[2, 3]);
        (0..ports).for_each(|port| _ = old.tcp(port, SYN));
        let saved = old.traffic.connections.save(old.directory.table(), true);
        let start = |_| {
            let (new, began) = (Traffic::default(), std::time::Instant::now());
            new.connections.restore(Time(0), &saved);
            began.elapsed()
        };
        (0..5).map(start).min().unwrap()
    });
    assert!(
        many < few * 10,
        "known issue: connections are taken up before the first packet: {many:?}, {few:?}"
    );
}

#[test]
#[should_panic(expected = "known issue: queries from few ports pass for sessions")]
fn queries_from_a_small_block_of_ports_leave_a_drained_node() {
    let mut ingress = Ingress::with_limit(Traffic::LIMIT, &[2, 3]);
    for node in [2, 3] {
        ingress.wait(60);
        assert!(
            (0..1000).all(|port| ingress.stun(port) == node),
            "known issue: queries from few ports pass for sessions"
        );
        ingress.announce(2, true);
    }
}

#[test]
fn each_dns_query_goes_to_the_best_node_even_from_one_port() {
    let mut ingress = Ingress::new(&[2, 3]);
    let query = [0, 1, 0, 53, 0, 25, 0, 0, 7, 7, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 2, 0, 1];
    for node in [2, 3] {
        ingress.wait(1);
        assert_eq!(ingress.both(|from, to| packet(from, to, 17, &query)), node);
        assert_eq!(ingress.udp(2), 2, "something else on that port may be a session");
        ingress.announce(2, true);
    }
}
