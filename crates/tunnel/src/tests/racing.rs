//! A peer whose name has both IP versions.

use neap_core::Span;
use neap_packet::path::LISTENING;
use rand::RngExt;

use super::holding::for_many_seeds;
use super::hosts::{Hosts, at, ip};

const ADDRESSES: [[u8; 2]; 2] = [[10, 150], [20, 160]];

impl Hosts {
    /// Host 0 has a name for host 1, and half of the time host 1 has one for it too.
    fn join_by_names(&mut self) {
        let keys = if self.rng.random() { [1, 2] } else { [2, 1] };
        [0, 1].into_iter().for_each(|host| self.add(keys[host], &ADDRESSES[host]));
        for (host, has_name) in [(0, true), (1, self.rng.random())] {
            let theirs = ADDRESSES[1 - host];
            self.list(host, 1 - host, has_name.then_some(theirs[0]), None);
            let found = theirs.into_iter().filter(|_| has_name).map(|it| at(ip(it), LISTENING));
            self.hosts[host].tunnels[0].dialer.locator.configured = found.collect();
        }
    }

    /// For each end that is up, whether it sends over IPv4.
    fn versions(&self) -> [Option<bool>; 2] {
        [0, 1]
            .map(|host| &self.hosts[host].tunnels[0])
            .map(|it| Some(it.dialer.locator.path().filter(|_| it.up)?.is_v4()))
    }
}

#[test]
fn a_version_that_fails_one_way_is_left_within_four_seconds() {
    for_many_seeds(100, |hosts| {
        hosts.join_by_names();
        for _ in 0..3 {
            hosts.run_up_to(Span::secs(100));
            hosts.run(Span::secs(10));
            let is_v4 = hosts.versions()[0].unwrap();
            hosts.unreachable = Some(ip(ADDRESSES[hosts.rng.random_range(0..2)][usize::from(is_v4)]));
            hosts.run(Span::secs(4));
            let downs = hosts.downs();
            assert_eq!(hosts.versions(), [Some(!is_v4); 2]);
            hosts.run(Span::secs(30));
            hosts.unreachable = None;
            hosts.run(Span::secs(60));
            assert_eq!(
                (hosts.versions(), hosts.downs()),
                ([Some(!is_v4); 2], downs),
                "an equal path is no gain"
            );
        }
    });
}

#[test]
fn the_faster_version_is_taken_without_an_outage_and_again_after_it_has_failed() {
    for_many_seeds(100, |hosts| {
        hosts.one_way = hosts.one_way + Span::millis(5);
        hosts.slow = Some(ip(ADDRESSES[hosts.rng.random_range(0..2)][0]));
        hosts.join_by_names();
        hosts.run(Span::secs(10));
        assert_eq!((hosts.versions(), hosts.downs()), ([Some(true); 2], 0));
        hosts.failed = vec![ip(ADDRESSES[0][1])];
        hosts.run(Span::secs(8));
        assert_eq!(hosts.versions(), [Some(false); 2]);
        let downs = hosts.downs();
        hosts.failed.clear();
        hosts.run(Span::secs(45));
        for _ in 0..300 {
            hosts.run(Span::secs(1));
            assert_eq!((hosts.versions(), hosts.downs()), ([Some(true); 2], downs));
        }
    });
}

#[test]
fn a_faster_version_that_loses_packets_is_taken_only_once_that_has_ended() {
    for_many_seeds(30, |hosts| {
        hosts.one_way = hosts.one_way + Span::millis(5);
        hosts.slow = Some(ip(ADDRESSES[hosts.rng.random_range(0..2)][0]));
        hosts.failed = vec![ip(ADDRESSES[0][1])];
        hosts.join_by_names();
        hosts.run(Span::secs(10));
        hosts.failed.clear();
        hosts.lossy = Some((ip(ADDRESSES[hosts.rng.random_range(0..2)][1]), 0.05));
        for _ in 0..200 {
            hosts.run(Span::secs(1));
            assert_eq!((hosts.versions(), hosts.downs()), ([Some(false); 2], 0));
        }
        hosts.lossy = None;
        hosts.run(Span::secs(400));
        assert_eq!((hosts.versions(), hosts.downs()), ([Some(true); 2], 0));
    });
}
