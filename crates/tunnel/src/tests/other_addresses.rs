//! A peer that calls from an address which the configuration does not give for it.

use std::net::Ipv6Addr;

use neap_core::Span;
use rand::RngExt;

use super::REPAIR;
use super::holding::for_many_seeds;
use super::hosts::{Hosts, ip};

impl Hosts {
    /// Host 0 expects host 1 at the addresses 17 and 33, and host 1 calls from these.
    fn call_from(&mut self, addresses: [u8; 2]) {
        self.add(1, &[10]);
        self.add(2, &addresses);
        for (listed, real) in [17, 33].into_iter().zip(addresses) {
            self.list(0, 1, Some(listed), None);
            self.list(1, 0, Some(10), Some(real));
        }
    }

    /// The address at which each of host 0's tunnels is up.
    fn far_ends(&self) -> Vec<Option<Ipv6Addr>> {
        let tunnels = self.hosts[0].tunnels.iter();
        tunnels.map(|it| it.dialer.locator.path().filter(|_| it.up).map(|it| *it.remote.ip())).collect()
    }
}

#[test]
fn two_tunnels_come_up_whichever_of_their_endpoints_are_outdated() {
    for addresses in [[17, 34], [18, 33], [18, 34]] {
        for_many_seeds(30, |hosts| {
            hosts.call_from(addresses);
            hosts.run(REPAIR);
            assert!(hosts.far_ends().iter().any(Option::is_some));
            hosts.run(REPAIR);
            let far_ends = hosts.far_ends();
            assert!(addresses.iter().all(|&it| far_ends.contains(&Some(ip(it)))), "{far_ends:?}");
        });
    }
}

#[test]
fn a_provider_that_was_down_while_the_other_moved_gets_a_tunnel_too() {
    for_many_seeds(30, |hosts| {
        hosts.call_from([17, 34]);
        for (failed, working) in [(&[17][..], &[34][..]), (&[], &[17, 34]), (&[34], &[17]), (&[], &[17, 34])]
        {
            hosts.failed = failed.iter().copied().map(ip).collect();
            hosts.run(REPAIR);
            let far_ends = hosts.far_ends();
            assert!(working.iter().all(|&it| far_ends.contains(&Some(ip(it)))), "{working:?}: {far_ends:?}");
        }
        assert_eq!(hosts.far_ends(), [17, 34].map(ip).map(Some));
    });
}

#[test]
fn a_clone_does_not_get_the_tunnel_of_a_provider_that_has_failed() {
    for_many_seeds(10, |hosts| {
        hosts.call_from([17, 33]);
        hosts.failed = vec![ip(33)];
        hosts.run(REPAIR);
        hosts.add(2, &[50, 51]);
        hosts.hosts[2].guard.tag = !hosts.hosts[1].guard.tag;
        [50, 51].into_iter().for_each(|it| hosts.list(2, 0, Some(10), Some(it)));
        hosts.run(REPAIR * 2);
        assert_eq!(hosts.far_ends(), [Some(ip(17)), None]);
        assert!(hosts.hosts[0].tunnels[0].dialer.duplicate(hosts.now).is_some());
    });
}

#[test]
fn a_clone_with_the_peers_tag_does_not_get_a_tunnel_that_is_down() {
    let hosts = &mut Hosts::new(0);
    hosts.call_from([17, 33]);
    hosts.failed = vec![ip(33)];
    hosts.run(REPAIR);
    hosts.add(2, &[50]);
    hosts.hosts[2].guard.tag = hosts.hosts[1].guard.tag;
    hosts.list(2, 0, Some(10), None);
    hosts.run(REPAIR);
    assert_eq!(hosts.far_ends(), [Some(ip(17)), None]);
    assert!(hosts.hosts[0].tunnels[0].dialer.duplicate(hosts.now).is_some());
}

#[test]
fn a_third_tunnel_that_only_the_peer_lists_takes_no_place_of_the_other_two() {
    for_many_seeds(30, |hosts| {
        hosts.add(1, &[10]);
        hosts.add(2, &[49, 17, 33]);
        [17, 33].into_iter().for_each(|it| hosts.list(0, 1, Some(it), None));
        [49, 17, 33].into_iter().for_each(|it| hosts.list(1, 0, Some(10), Some(it)));
        hosts.run(REPAIR);
        assert_eq!(hosts.far_ends(), [17, 33].map(ip).map(Some));
    });
}

#[test]
fn ends_whose_calls_crossed_on_two_paths_go_on_changing_their_keys() {
    for_many_seeds(40, |hosts| {
        hosts.rests = hosts.rng.random();
        let keys = if hosts.rng.random() { [1, 2] } else { [2, 1] };
        hosts.add(keys[0], &[10, 11]);
        hosts.add(keys[1], &[20]);
        hosts.list(0, 1, Some(20), None);
        hosts.list(1, 0, Some(11), None);
        // The second time, they cross at the end of an outage.
        for _ in 0..2 {
            hosts.run(REPAIR);
            for _ in 0..2000 {
                hosts.run(Span::millis(100));
                for tunnel in hosts.hosts.iter().flat_map(|it| &it.tunnels) {
                    let age = hosts.now - tunnel.dialer.renewed_at().unwrap();
                    assert!(tunnel.up && age < Span::secs(120), "up: {}, with keys of {age:?}", tunnel.up);
                }
            }
            hosts.hosts[0].is_cut = true;
            hosts.run_up_to(Span::secs(200));
            hosts.hosts[0].is_cut = false;
        }
    });
}
