//! Reloading and draining.

use std::fs;

use neap_api::control::PeerState;
use nix::sys::signal::Signal;

use crate::{Load, SQUARE, World, alone, together};

#[test]
fn a_hundred_reloads_lose_nothing_on_the_peers_that_stay() {
    let _alone = alone();
    let world = World::running(4, &[(1, 2), (2, 3), (2, 4)]);
    let whole = world.read(2, "toml");
    let without_4 = whole.replace("[[peer]]\ninterface = 'to4'\n", "");
    let loads = [Load::start(&world, 1, "10.9.0.3"), Load::start(&world, 3, "fd00:9::2")];
    for round in 0..20 {
        let more =
            format!("announce = ['10.50.{round}.0/24']\n{}", without_4.replace("['10.", "['10.8.0.1', '10."));
        assert!(world.reload(2, &more).unwrap().contains("removed peer to4"));
        assert_eq!(world.peers(2).len(), 2);
        for (bad, named) in [
            (whole.replace("addresses", "adresses"), "adresses"),
            (format!("mtu = 1400\n{whole}"), "mtu cannot change"),
            (whole[..whole.len() - 3].into(), "interface"),
        ] {
            let refusal = world.reload(2, &bad).unwrap_err();
            assert!(refusal.contains("stays") && refusal.contains(named), "{refusal}");
            assert_eq!(world.peers(2).len(), 2);
        }
        world.until("the new prefix arrives", || world.routes_to(1, &format!("10.50.{round}.0/24")));
        assert!(world.reload(2, &whole).unwrap().contains("added peer to4"));
        world.until("the peer is back", || world.peers(2).iter().all(|peer| peer.state == PeerState::Up));
    }
    loads.iter().for_each(Load::assert_nothing_lost);
    world.until("what was withdrawn is gone", || !world.routes_to(1, "10.8.0.1"));
    world.converge();
    world.ping(1, 4);
}

#[test]
fn sighup_changes_addresses_and_what_is_accepted() {
    let _together = together();
    let world = World::chain(2);
    let hang_up = |config: String| {
        fs::write(world.path(1, "toml"), config).unwrap();
        world.signal(1, Signal::SIGHUP);
    };
    let first = world.read(1, "toml");
    hang_up(first.replace("10.9.0.1", "10.9.0.77").replace("fd00:9::1", "fd00:9::1/64"));
    world.until("the new address answers", || world.attempt(2, "ping -c1 -W1 10.9.0.77").is_ok());
    world.until("the old one is withdrawn", || !world.routes_to(2, "10.9.0.1"));
    let addresses = world.run(1, "ip -brief address show neap0");
    assert!(addresses.contains("fd00:9::1/64") && !addresses.contains("10.9.0.1/"), "{addresses}");
    world.ping(1, 2);

    hang_up("name = ".into());
    world.until("the refusal shows", || world.neap(1, "status").contains("The last reload was refused"));
    assert!(world.neap(1, "metrics").contains("\nneap_last_reload_successful 0\n"));
    world.ping(1, 2);

    hang_up(format!("accept = ['fd00::/8']\n{first}"));
    world.until("the prefix is refused", || !world.routes_to(1, "10.9.0.2"));
    assert!(world.try_neap(1, "why 10.9.0.2").unwrap_err().contains("outside `accept`"));
    assert_eq!(world.status(1).unwrap().reload_error, None);
}

#[test]
fn a_drain_moves_traffic_and_loses_none() {
    let _alone = alone();
    let world = World::running(4, &SQUARE);
    let load = Load::start(&world, 1, "10.9.0.3");
    let relayed = |node| world.counters(node).relayed;
    for (drained, other) in [(2, 4), (4, 2)] {
        world.neap(drained, "drain");
        let before = [relayed(drained), relayed(other)];
        world.until("the other way carries it", || relayed(other) > before[1] + 100);
        assert_eq!(relayed(drained), before[0]);
        world.ping(1, drained);
        world.neap(drained, "undrain");
    }
    // By the neighbour's name, and at the far end of the tunnel from the sender.
    world.neap(2, "drain node1");
    assert!(world.neap(1, "peers").contains("up, drained"));
    assert!(world.neap(1, "why node3").contains("a last resort"));
    let before = relayed(2);
    load.assert_nothing_lost();
    assert_eq!(relayed(2), before);
}

#[test]
fn a_drain_fails_while_traffic_has_no_other_way() {
    let _alone = alone();
    let world = World::chain(3);
    let load = Load::start(&world, 1, "10.9.0.3");
    assert!(world.try_neap(2, "drain").unwrap_err().contains("from node1 to node3 has no other way"));
    assert!(!world.status(2).unwrap().drained);
    assert!(world.try_neap(2, "drain --force --wait 1").unwrap_err().contains("still passes"));
    assert!(world.try_neap(2, "drain to9").unwrap_err().contains("no peer `to9`"));
    load.assert_nothing_lost();
}

#[test]
fn drains_outlast_a_crash_and_so_does_their_end() {
    let _together = together();
    let mut world = World::chain(3);
    assert!(
        world.neap(2, "drain --force --wait 0").contains("will not outlast a restart: state_dir /dev/null")
    );
    world.keep_state(2);
    world.crash_and_start(2);
    let drains = |world: &World| {
        let peers = world.peers(2).into_iter().filter(|peer| peer.drained_here);
        (world.status(2).unwrap().drained, peers.map(|peer| peer.interface).collect::<Vec<_>>())
    };
    assert_eq!(drains(&world), (false, vec![]));
    assert!(
        !(world.neap(2, "drain --force --wait 0") + &world.neap(2, "drain --force --wait 0 node3"))
            .contains("restart")
    );
    world.crash_and_start(2);
    assert_eq!(drains(&world), (true, vec!["to3".into()]));
    world.until("the others know", || world.neap(1, "routes").contains("as a last resort"));
    assert!(world.try_neap(3, "undrain to2").unwrap_err().contains("at its far end"));
    assert_eq!(world.neap(2, "undrain"), "undrained; still drained: to3\n");
    world.neap(2, "undrain to3");
    world.crash_and_start(2);
    assert_eq!(drains(&world), (false, vec![]));
}

#[test]
fn a_reload_applies_a_bandwidth_without_disturbing_the_peer() {
    let _together = together();
    let world = World::chain(2);
    let first = world.read(1, "toml");
    for mbit in [Some(500.0), Some(20.0), None] {
        let line = mbit.map(|mbit| format!("bandwidth = '{mbit} Mbit/s'")).unwrap_or_default();
        assert!(world.reload(1, &format!("{first}{line}")).unwrap().contains("changed peer to2"));
        assert_eq!(world.peers(1)[0].capacity_mbit, mbit);
    }
    assert!(!world.read(1, "log").contains("is down"));
}

#[test]
fn a_new_length_replaces_the_old_one_of_an_address_that_shares_its_network() {
    let _together = together();
    let world = World::running(2, &[(1, 2)]);
    let config = world.read(1, "toml");
    for [first, second] in [[16, 16], [32, 32], [16, 16], [16, 32], [16, 16], [24, 16]] {
        let wanted = [format!("10.9.0.1/{first}"), format!("10.9.0.77/{second}")];
        world.reload(1, &config.replace("'10.9.0.1'", &format!("'{}'", wanted.join("', '")))).unwrap();
        let listed = world.run(1, "ip -4 -brief address show neap0");
        let mut found: Vec<_> = listed.split_whitespace().skip(2).collect();
        found.sort_unstable();
        assert_eq!(found, wanted);
    }
}
