//! Who holds a tunnel and from where, and whether its data then gets through.

use std::net::SocketAddrV6;
use std::sync::atomic::Ordering::Relaxed;

use neap_config::keys::PrivateKey;
use neap_core::Span;
use neap_packet::path::Path;
use rand::RngExt;

use super::REPAIR;
use super::hosts::{Hosts, Tunnel, ip};

pub fn for_many_seeds(seeds: u64, test: impl Fn(&mut Hosts)) {
    for seed in 0..seeds {
        println!("seed {seed}");
        test(&mut Hosts::new(seed));
    }
}

/// Runs a test on two busy hosts, with AES at both and then at one only. It is told whether they can agree on AES.
fn for_each_cipher(seeds: u64, test: impl Fn(&mut Hosts, bool)) {
    for with_aes in [true, false] {
        for_many_seeds(seeds, |hosts| {
            hosts.join();
            let other = hosts.rng.random_range(0..2);
            (hosts.hosts[other].guard.has_aes, hosts.hosts[1 - other].guard.has_aes) = (with_aes, true);
            hosts.is_busy = true;
            hosts.run(REPAIR);
            hosts.assert_cipher(with_aes);
            test(hosts, with_aes);
        });
    }
}

impl Hosts {
    fn assert_cipher(&self, with_aes: bool) {
        for session in [0, 1].map(|host| &self.first(host).dialer.session) {
            assert_eq!(
                (session.aes_key().is_some(), session.lanes()),
                (with_aes, if with_aes { 0 } else { 8 })
            );
            assert!(session.bundles());
        }
    }

    /// Hosts 0 and 1, which call each other at the addresses 10 and 20.
    fn join(&mut self) {
        self.add(1, &[10]);
        self.add(2, &[20, 21]);
        self.list(0, 1, Some(20), None);
        self.list(1, 0, Some(10), None);
        self.run(REPAIR);
        assert!(self.first(0).up && self.first(1).up);
    }

    fn first(&self, host: usize) -> &Tunnel {
        &self.hosts[host].tunnels[0]
    }

    /// Runs for so long, in which the first tunnels of hosts 0 and 1 must stay up and keep their paths.
    fn stays(&mut self, span: Span) {
        let state = |hosts: &Self| {
            [0, 1].map(|host| hosts.first(host)).map(|it| (it.up, it.downs, it.dialer.locator.path()))
        };
        let (before, until) = (state(self), self.now + span);
        assert!(before.iter().all(|it| it.0), "{before:?}");
        while self.now < until {
            self.run(Span::millis(100));
            assert_eq!(state(self), before);
        }
    }
}

#[test]
fn busy_ends_that_both_change_their_keys_lose_no_data_whichever_handshake_message_is_lost() {
    for_each_cipher(60, |hosts, with_aes| {
        let start = hosts.now;
        let (old, new) = ([0, 1].map(|it| hosts.key(it)), [3, 4].map(|it| PrivateKey::new([it; 32]).public));
        (0..2).for_each(|host| hosts.reload(host, None, &[old[1 - host], new[1 - host]]));
        hosts.hosts[hosts.rng.random_range(0..2)].loses_handshake = Some(hosts.rng.random_range(0..3));
        for own in [Some(3), None] {
            for host in 0..2 {
                let accepted = [new[1 - host], old[1 - host]];
                hosts.reload(
                    host,
                    own.map(|it| it + host as u8),
                    &accepted[..1 + usize::from(own.is_some())],
                );
                hosts.run_up_to(Span::secs(1));
            }
        }
        hosts.stays(Span::secs(15));
        assert!(hosts.lost_at < start, "loss after {:?}", hosts.lost_at - start);
        hosts.assert_cipher(with_aes);
    });
}

#[test]
fn the_data_keys_of_a_withdrawn_key_end_with_its_session() {
    for_each_cipher(5, |hosts, _| {
        hosts.reload(0, None, &[PrivateKey::new([4; 32]).public]);
        hosts.run(Span::millis(10_200));
        assert!(hosts.first(0).dialer.session.inbound.load().is_empty());
        assert!(hosts.first(0).dialer.session.aes.accepted.load().is_empty());
    });
}

#[test]
fn data_keys_that_the_far_end_has_lost_are_soon_replaced() {
    for_each_cipher(10, |hosts, with_aes| {
        hosts.run_up_to(REPAIR);
        let start = hosts.now;
        hosts.first(1).dialer.session.inbound.store(Default::default());
        hosts.first(1).dialer.session.aes.accepted.store(Default::default());
        hosts.stays(REPAIR * 2);
        assert!(hosts.lost_at - start < REPAIR, "loss after {:?}", hosts.lost_at - start);
        hosts.assert_cipher(with_aes);
    });
}

#[test]
fn a_clone_is_named_and_gets_no_tunnel_that_is_up_even_at_rest_and_whatever_its_clock_says() {
    for_many_seeds(24, |hosts| {
        hosts.rests = hosts.rng.random_ratio(3, 4);
        hosts.join();
        hosts.run(Span::secs(70));
        hosts.add(2, &[30]);
        hosts.hosts[2].clock = Span::secs(1_799_996_400 + 3600 * hosts.rng.random_range(0..3));
        hosts.list(2, 0, Some(10), None);
        hosts.stays(Span::secs(150));
        assert_eq!(hosts.first(0).dialer.duplicate(hosts.now).map(|at| *at.ip()), Some(ip(30)));
        hosts.hosts[1].is_cut = true;
        hosts.run(REPAIR);
        assert!(hosts.first(2).up);
    });
}

#[test]
fn neither_replayed_calls_nor_a_peer_that_is_back_elsewhere_are_named_as_a_clone() {
    for_many_seeds(10, |hosts| {
        hosts.rests = true;
        hosts.join();
        hosts.run(Span::secs(300));
        for (from, to, call) in hosts.initiations.clone() {
            hosts.receive(SocketAddrV6::new(ip(30), from.port(), 0, 0), to, &call);
            hosts.stays(Span::secs(1));
            assert!((0..2).all(|host| hosts.first(host).dialer.duplicate(hosts.now).is_none()));
        }
        hosts.hosts[1].is_cut = true;
        hosts.add(2, &[30]);
        hosts.list(2, 0, Some(10), None);
        for _ in 0..100 {
            hosts.run(Span::millis(100));
            assert_eq!(hosts.first(0).dialer.duplicate(hosts.now), None);
        }
        assert!(hosts.first(2).up);
    });
}

#[test]
fn a_second_tunnel_that_only_one_end_lists_leaves_the_first_alone() {
    for_many_seeds(30, |hosts| {
        hosts.rests = hosts.rng.random();
        hosts.join();
        let steps = [(0, 1, Some(21), None), (1, 0, Some(10), Some(21))];
        let (host, peer, endpoint, bind) = steps[hosts.rng.random_range(0..2)];
        hosts.list(host, peer, endpoint, bind);
        hosts.stays(Span::secs(150));
        assert!(!hosts.hosts[host].tunnels[1].up);
    });
}

#[test]
fn of_two_tunnels_that_start_together_one_gets_a_far_end_that_lists_one() {
    for_many_seeds(60, |hosts| {
        hosts.add(1, &[10]);
        hosts.add(2, &[20, 21]);
        [20, 21].into_iter().for_each(|address| hosts.list(0, 1, Some(address), None));
        let endpoint = hosts.rng.random_bool(0.5).then_some(10);
        hosts.list(1, 0, endpoint, None);
        hosts.run(REPAIR);
        if !hosts.first(0).up {
            let downs = hosts.first(1).downs;
            hosts.run(Span::secs(150));
            assert!(hosts.hosts[0].tunnels[1].up && hosts.first(1).downs == downs);
        } else {
            hosts.stays(Span::secs(150));
        }
    });
}

#[test]
fn a_host_with_one_address_calls_a_second_provider_that_missed_the_start() {
    for_many_seeds(20, |hosts| {
        hosts.add(1, &[10]);
        hosts.add(2, &[20, 21]);
        [20, 21].into_iter().for_each(|address| hosts.list(0, 1, Some(address), None));
        hosts.list(1, 0, None, Some(20));
        hosts.run(REPAIR);
        hosts.run_up_to(Span::secs(30));
        hosts.list(1, 0, None, Some(21));
        hosts.stays(REPAIR);
        assert!(hosts.hosts[0].tunnels[1].up);
    });
}

#[test]
fn the_spare_port_is_found_in_time_and_kept_through_changes_of_keys() {
    for_many_seeds(20, |hosts| {
        let keys = if hosts.rng.random() { [1, 2] } else { [2, 1] };
        hosts.add(keys[0], &[10]);
        hosts.add(keys[1], &[20]);
        hosts.list(0, 1, Some(20), None);
        hosts.list(1, 0, None, None);
        hosts.run_up_to(REPAIR);
        hosts.hosts[0].is_port_broken = true;
        hosts.run(REPAIR);
        let start = hosts.now;
        hosts.stays(Span::secs(200));
        assert!(hosts.lost_at < start);
    });
}

#[test]
fn a_tunnel_that_comes_back_after_any_outage_stays_up() {
    for_many_seeds(100, |hosts| {
        hosts.join();
        hosts.run_up_to(Span::secs(60));
        hosts.hosts[0].is_cut = true;
        hosts.run(Span::secs(76));
        hosts.run_up_to(Span::secs(18));
        hosts.hosts[0].is_cut = false;
        hosts.run(REPAIR * 2);
        assert_eq!([0, 1].map(|host| (hosts.first(host).up, hosts.first(host).downs)), [(true, 1); 2]);
    });
}

#[test]
#[should_panic(expected = "known issue: tunnels without bind cross providers")]
fn tunnels_without_bind_each_keep_to_one_provider() {
    // One provider gave out the even addresses and the other the odd ones, and each is most like one of the other's.
    let (mut hosts, addresses) = (Hosts::new(0), [[16, 33], [32, 17]]);
    (0..2).for_each(|host| hosts.add(host as u8 + 1, &addresses[host]));
    for host in 0..2 {
        addresses[1 - host].into_iter().for_each(|far| hosts.list(host, 1 - host, Some(far), None));
    }
    hosts.run(REPAIR);
    for tunnel in &hosts.hosts[0].tunnels {
        assert!(tunnel.up);
        let path = tunnel.dialer.locator.path().unwrap();
        let providers = [path.local.unwrap(), *path.remote.ip()].map(|it| it.to_bits() % 2);
        assert!(providers[0] == providers[1], "known issue: tunnels without bind cross providers");
    }
}

#[test]
fn a_tunnel_whose_provider_fails_waits_for_it_and_takes_no_other_tunnels_source() {
    for_many_seeds(10, |hosts| {
        hosts.add(1, &[16, 32]);
        hosts.add(2, &[17, 33]);
        for address in [17, 33] {
            hosts.list(0, 1, Some(address), None);
            hosts.list(1, 0, None, Some(address));
        }
        if hosts.rng.random() {
            hosts.run(REPAIR);
        }
        hosts.failed = vec![ip(32)];
        hosts.run(REPAIR * 3);
        assert!(!hosts.hosts[0].tunnels[1].up);
        hosts.failed.clear();
        hosts.stays(REPAIR);
        let second = &hosts.hosts[0].tunnels[1];
        assert!(second.up && second.dialer.locator.path().unwrap().local == Some(ip(32)));
    });
}

#[test]
fn a_tunnel_on_the_spare_port_follows_its_peer_to_a_new_address() {
    for_many_seeds(10, |hosts| {
        hosts.add(1, &[10]);
        hosts.add(2, &[20]);
        hosts.list(0, 1, Some(20), None);
        hosts.list(1, 0, None, None);
        hosts.hosts[0].is_port_broken = true;
        hosts.run(REPAIR);
        // Its answers come from the new address from now on.
        let Tunnel { dialer, .. } = &mut hosts.hosts[1].tunnels[0];
        let path = Path { local: Some(ip(21)), ..dialer.locator.path().unwrap() };
        dialer.locator.follow(hosts.now, &path, Some(dialer.session.opened_with.load(Relaxed)));
        hosts.hosts[1].addresses = vec![ip(21)];
        hosts.run(Span::secs(1));
        assert_eq!(
            (*hosts.first(0).dialer.locator.path().unwrap().remote.ip(), hosts.first(0).downs),
            (ip(21), 0)
        );
        hosts.stays(Span::secs(200));
    });
}

#[test]
fn a_clone_of_a_peer_with_two_tunnels_is_named_and_the_peers_own_calls_are_not() {
    for_many_seeds(10, |hosts| {
        hosts.add(1, &[16, 32]);
        hosts.add(2, &[17, 33]);
        let lists_them = hosts.rng.random();
        for (near, far) in [(16, 17), (32, 33)] {
            hosts.list(1, 0, Some(near), Some(far));
            hosts.list(0, 1, Some(far).filter(|_| lists_them), Some(near).filter(|_| !lists_them));
        }
        hosts.run(REPAIR);
        hosts.failed = vec![ip(33)];
        hosts.stays(REPAIR * 3);
        assert_eq!(hosts.first(0).dialer.duplicate(hosts.now), None);
        hosts.failed.clear();
        hosts.run(REPAIR);
        hosts.add(2, &[30]);
        hosts.list(2, 0, Some(16), None);
        hosts.stays(REPAIR * 2);
        assert_eq!(hosts.first(0).dialer.duplicate(hosts.now).map(|at| *at.ip()), Some(ip(30)));
    });
}

#[test]
fn the_spare_port_is_found_in_time_however_many_addresses_the_peer_has() {
    for_many_seeds(20, |hosts| {
        let addresses = Vec::from_iter(20..hosts.rng.random_range(22..32));
        hosts.add(1, &[10]);
        hosts.add(2, &addresses);
        hosts.list(0, 1, Some(20), None);
        hosts.list(1, 0, None, None);
        let configured = &mut hosts.hosts[0].tunnels[0].dialer.locator.configured;
        *configured =
            addresses.iter().map(|&it| SocketAddrV6::new(ip(it), configured[0].port(), 0, 0)).collect();
        hosts.run(REPAIR);
        hosts.hosts[0].is_port_broken = true;
        hosts.run(Span::secs(8));
        hosts.stays(REPAIR);
    });
}

#[test]
fn steps_of_either_wall_clock_cost_a_tunnel_neither_data_nor_its_changes_of_keys() {
    for_many_seeds(12, |hosts| {
        hosts.is_busy = true;
        hosts.join();
        let start = hosts.now;
        for _ in 0..2 {
            let clock = Span::secs(1_799_992_800 + 3600 * hosts.rng.random_range(0..5));
            hosts.hosts[hosts.rng.random_range(0..2)].clock = clock;
            hosts.stays(Span::secs(200));
        }
        assert!(hosts.lost_at < start, "loss after {:?}", hosts.lost_at - start);
    });
}

#[test]
fn a_third_tunnel_that_only_the_peer_lists_is_no_duplicate() {
    let hosts = &mut Hosts::new(0);
    hosts.add(1, &[16, 32, 48]);
    hosts.add(2, &[17, 33, 49]);
    for (near, far) in [(16, 17), (32, 33)] {
        hosts.list(1, 0, Some(near), Some(far));
        hosts.list(0, 1, Some(far), None);
    }
    hosts.run(REPAIR);
    hosts.list(1, 0, Some(48), Some(49));
    hosts.stays(REPAIR * 2);
    assert_eq!(hosts.first(0).dialer.duplicate(hosts.now), None);
}

#[test]
fn a_clone_is_named_even_if_it_has_the_peers_tag_or_numbers_its_links_otherwise() {
    for has_the_tag in [true, false] {
        let hosts = &mut Hosts::new(0);
        hosts.join();
        hosts.add(2, &[30]);
        hosts.add(3, &[40]);
        let tag = hosts.hosts[1].guard.tag;
        hosts.hosts[2].guard.tag = if has_the_tag { tag } else { !tag };
        if !has_the_tag {
            hosts.list(2, 3, None, None);
        }
        hosts.list(2, 0, Some(10), None);
        hosts.run(REPAIR * 2);
        assert_eq!(hosts.first(0).dialer.duplicate(hosts.now).map(|at| *at.ip()), Some(ip(30)));
    }
}
