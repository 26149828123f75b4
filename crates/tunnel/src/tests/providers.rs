//! Two tunnels without `bind` each get an address of their own, whenever the host has two that work.

use std::net::Ipv6Addr;

use neap_core::Span;
use rand::RngExt;

use super::REPAIR;
use super::holding::for_many_seeds;
use super::hosts::{Hosts, Tunnel, ip};

impl Hosts {
    /// Host 0 calls the two addresses of host 1, which lists no endpoints.
    fn call_two_providers(&mut self, own: &[u8]) {
        self.rests = self.rng.random();
        self.add(1, own);
        self.add(2, &[17, 33]);
        for address in [17, 33] {
            self.list(0, 1, Some(address), None);
            self.list(1, 0, None, Some(address));
        }
    }

    /// The address from which each of host 0's tunnels is up.
    fn sources(&self) -> Vec<Option<Ipv6Addr>> {
        let tunnels = self.hosts[0].tunnels.iter();
        tunnels.map(|it| it.dialer.locator.path().filter(|_| it.up)?.local).collect()
    }

    pub fn downs(&self) -> usize {
        self.hosts.iter().flat_map(|host| &host.tunnels).map(|it| it.downs).sum()
    }
}

#[test]
fn a_tunnel_goes_back_to_its_own_address_without_failing_when_that_returns() {
    for_many_seeds(30, |hosts| {
        hosts.call_two_providers(&[16, 32]);
        if hosts.rng.random() {
            hosts.run(REPAIR);
        }
        hosts.hosts[0].addresses.pop();
        hosts.run(REPAIR * 2);
        assert_eq!(hosts.sources(), [Some(ip(16)); 2]);
        // The address may be back before its provider works.
        let downs = hosts.downs();
        hosts.hosts[0].addresses.push(ip(32));
        hosts.failed = vec![ip(32)];
        hosts.run_up_to(Span::secs(60));
        hosts.failed.clear();
        hosts.run(REPAIR);
        for _ in 0..100 {
            assert_eq!((hosts.sources(), hosts.downs()), (vec![Some(ip(16)), Some(ip(32))], downs));
            assert_eq!(*hosts.hosts[1].tunnels[1].dialer.locator.path().unwrap().remote.ip(), ip(32));
            hosts.run(Span::millis(300));
        }
    });
}

#[test]
fn a_host_with_only_private_addresses_shares_one_until_another_works() {
    for_many_seeds(20, |hosts| {
        hosts.call_two_providers(&[208, 224]);
        hosts.unreachable = Some(ip(224));
        hosts.run(REPAIR * 2);
        let downs = hosts.downs();
        for _ in 0..200 {
            assert_eq!((hosts.sources(), hosts.downs()), (vec![Some(ip(208)); 2], downs));
            hosts.run(Span::millis(300));
        }
        hosts.unreachable = None;
        hosts.run(REPAIR);
        assert_eq!((hosts.sources(), hosts.downs()), (vec![Some(ip(208)), Some(ip(224))], downs));
    });
}

#[test]
fn tunnels_that_cross_both_providers_are_repaired_when_one_fails_and_cross_no_more() {
    for_many_seeds(30, |hosts| {
        // One provider gave out the even addresses and the other the odd ones.
        let addresses = [[16, 33], [32, 17]];
        (0..2).for_each(|host| hosts.add(host as u8 + 1, &addresses[host]));
        for host in 0..2 {
            addresses[1 - host].into_iter().for_each(|far| hosts.list(host, 1 - host, Some(far), None));
        }
        hosts.run(REPAIR);
        hosts.failed = vec![ip(33), ip(17)];
        hosts.run(REPAIR);
        assert_eq!(hosts.sources(), [Some(ip(16)), None]);
        hosts.failed.clear();
        hosts.run(REPAIR * 2);
        assert_eq!(hosts.sources(), [Some(ip(16)), Some(ip(33))]);
    });
}

#[test]
fn the_peer_does_not_follow_a_slow_scout_whose_answer_cannot_get_back() {
    for_many_seeds(10, |hosts| {
        hosts.call_two_providers(&[16]);
        hosts.run(REPAIR * 2);
        hosts.hosts[0].addresses.push(ip(32));
        (hosts.unreachable, hosts.slow) = (Some(ip(32)), Some(ip(32)));
        for _ in 0..2_000 {
            hosts.run(Span::millis(10));
            for tunnel in &hosts.hosts[1].tunnels {
                assert_eq!(*tunnel.dialer.locator.path().unwrap().remote.ip(), ip(16));
            }
        }
    });
}

#[test]
fn a_tunnel_shares_again_when_the_private_address_that_a_scout_found_stops_working() {
    for_many_seeds(20, |hosts| {
        hosts.call_two_providers(&[16]);
        hosts.run(REPAIR * 2);
        hosts.hosts[0].addresses.push(ip(224));
        hosts.run(REPAIR);
        assert!(hosts.sources().contains(&Some(ip(224))));
        hosts.failed = vec![ip(224)];
        hosts.run(REPAIR * 2);
        assert_eq!(hosts.sources(), [Some(ip(16)); 2]);
    });
}

#[test]
fn a_tunnel_does_not_move_to_an_address_that_is_masqueraded_as_its_present_one() {
    for_many_seeds(10, |hosts| {
        hosts.call_two_providers(&[16]);
        hosts.run(REPAIR * 2);
        hosts.hosts[0].addresses.push(ip(224));
        hosts.masquerade = Some([ip(224), ip(16)]);
        hosts.run(REPAIR * 2);
        assert_eq!(hosts.sources(), [Some(ip(16)); 2]);
    });
}

#[test]
fn a_tunnel_goes_back_to_an_address_that_it_has_had() {
    for_many_seeds(10, |hosts| {
        hosts.call_two_providers(&[16, 32]);
        hosts.run(REPAIR);
        hosts.hosts[0].addresses.pop();
        hosts.run(REPAIR * 2);
        assert_eq!(hosts.sources(), [Some(ip(16)); 2]);
        hosts.hosts[0].addresses.push(ip(32));
        hosts.run(REPAIR * 2);
        assert_eq!(hosts.sources(), [Some(ip(16)), Some(ip(32))]);
    });
}

#[test]
fn a_call_from_an_unlisted_address_gets_a_tunnel_that_is_metered_if_the_callers_is() {
    for_many_seeds(30, |hosts| {
        let (metered, first_up) = (hosts.rng.random_range(0..2), hosts.rng.random_range(0..2));
        hosts.add(1, &[16, 32]);
        hosts.add(2, &[17]);
        for (link, own) in [16, 32].into_iter().enumerate() {
            hosts.list(0, 1, Some(17), Some(own));
            hosts.list(1, 0, Some(own + 100), None);
            for host in &mut hosts.hosts {
                host.tunnels[link].dialer.is_the_metered_one = Some(link == metered);
            }
        }
        hosts.failed = vec![ip([32, 16][first_up])];
        hosts.run(REPAIR);
        hosts.failed.clear();
        hosts.run(REPAIR);
        let far_end = |it: &Tunnel| Some(*it.dialer.locator.path().filter(|_| it.up)?.remote.ip());
        assert!(hosts.hosts[1].tunnels.iter().map(far_end).eq([Some(ip(16)), Some(ip(32))]));
    });
}
