//! An exit's client stays sealed until its own operator says otherwise.

use neap_api::control::{Answer, Request};
use neap_core::Span;

use super::Fleet;

const EXIT: &str = "config.announce = ['0.0.0.0/0', '::/0']";

/// Node 1 is a client of node 2.
fn with_an_exit() -> Fleet {
    let mut fleet = Fleet::new(4, &[(1, 2), (1, 3), (1, 4)], false);
    fleet.network.configure(1, "accept = ['0.0.0.0/0', '::/0']");
    fleet.set(2, EXIT);
    fleet.network.start_all();
    fleet.applied("");
    assert!(is_sealed_for(&mut fleet, 1));
    fleet
}

/// Whether the client has both guards at every moment of so many seconds.
fn is_sealed_for(fleet: &mut Fleet, seconds: u64) -> bool {
    (0..seconds * 200).all(|_| {
        fleet.network.run_for(Span::millis(5));
        fleet.network[1].guards("0.0.0.0/0") && fleet.network[1].guards("::/0")
    })
}

#[test]
fn a_client_stays_sealed_until_the_exits_successor_announces() {
    for is_dead in [false, true] {
        for successor in [EXIT, "config.announce = ['0.0.0.0/1', '128.0.0.0/1']"] {
            let mut fleet = with_an_exit();
            fleet.network.crash(3);
            if is_dead {
                fleet.network.crash(2);
            }
            assert!(is_sealed_for(&mut fleet, 15));
            fleet.unset(EXIT);
            fleet.set(3, successor);
            fleet.hand_over(4, &fleet.write()).unwrap();
            assert!(is_sealed_for(&mut fleet, 15), "a leak after the policy");
            fleet.network.restart(1);
            assert!(is_sealed_for(&mut fleet, 30), "a leak after a restart");
            fleet.network.start(3);
            assert!(is_sealed_for(&mut fleet, 10));
            assert_eq!(fleet.network.server_of(1, "20.0.0.1"), 3);
        }
    }
}

#[test]
fn a_client_stays_sealed_when_its_exit_returns_without_the_policy() {
    let mut fleet = with_an_exit();
    fleet.trust(2, None);
    fleet.network.restart(2);
    assert!(is_sealed_for(&mut fleet, 15));
}

#[test]
fn the_operator_can_still_give_a_client_its_default_route_back() {
    let ways: [fn(&mut Fleet); 4] = [
        |fleet| {
            fleet.network.crash(2);
            fleet.network.run_for(Span::secs(15));
            fleet.network.ask(1, Request::Forget { node: "node2".into() });
        },
        |fleet| {
            fleet.trust(2, None);
            fleet.network.restart(2);
            fleet.network.run_for(Span::secs(5));
            let answer = fleet.network.ask(1, Request::Forget { node: "0.0.0.0/0".into() });
            assert!(matches!(answer, Answer::Forgotten(it) if it.prefixes.len() == 1));
        },
        |fleet| {
            fleet.network[1].config = fleet.network[1].config.replace("0.0.0.0/0", "10.0.0.0/8");
            fleet.network.reload(1);
        },
        |fleet| {
            fleet.unset(EXIT);
            assert!(fleet.refused("").contains("it lists no exit"));
            fleet.applied("--force");
            assert!(is_sealed_for(fleet, 5));
            fleet.network.ask(1, Request::Forget { node: "node2".into() });
        },
    ];
    for (number, way) in ways.into_iter().enumerate() {
        let mut fleet = with_an_exit();
        way(&mut fleet);
        fleet.network.run_for(Span::secs(1));
        assert!(!fleet.network[1].guards("0.0.0.0/0"), "way {number}");
        fleet.network.restart(1);
        fleet.network.run_for(Span::secs(5));
        assert!(!fleet.network[1].guards("0.0.0.0/0"), "way {number}, after a restart");
    }
}
