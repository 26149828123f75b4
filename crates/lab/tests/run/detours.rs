//! Flows from `a` to `d` overload the tunnel from `b` to `d`, beside a longer way by `c`.
//!
//! If too many flows have left, one comes back after some seconds. Unless the network is still settling then, it is
//! pinned to a detour that copies the direct way. So these tests tell paths apart by their nodes.

use neap_api::control::{Explanation, Route, Status, TracedPath};
use serde_json::{Value, json};

use crate::world::*;

const TUNNELS: [(&str, f64); 4] = [("bd", 2.0), ("ab", 2.0), ("bc", 20.0), ("cd", 20.0)];
const DIRECT: [u16; 2] = [2, 4];
const DETOUR: [u16; 3] = [2, 3, 4];

fn world(seconds: u32, flows: Value, events: Value) -> World {
    let world = World::new(seconds, &TUNNELS, flows, events).with(0, json!({"rate_mbit": 5}));
    world.copy_neap("neap");
    world
}

/// A script with `until_true COMMAND`, `shows METRIC VALUE` for this node's metrics, and `all_back FILE`, which
/// saves the route to `d` and says whether all its paths are the direct way, and have all the flows.
fn script(lines: &str) -> String {
    format!(
        r#"set -e; PATH=.:$PATH; until_true() {{ until "$@"; do sleep 0.2; done; }}
        shows() {{ neap metrics | grep -qx "neap_$1 $2"; }}
        all_back() {{ neap why d --local --json >$1 && jq -e '
            all(.detours[]; .ids == {DIRECT:?}) and ([.paths[].flows] | add >= 12)' $1 >/dev/null; }}
        {lines}"#
    )
}

fn read<T: serde::de::DeserializeOwned>(world: &World, file: &str) -> T {
    serde_json::from_str(&world.read(file)).unwrap()
}

/// The flows on the direct way, which is the vector's, and on the longer one.
fn flows_by_way(why: &Explanation) -> [usize; 2] {
    [&DIRECT[..], &DETOUR].map(|way| {
        let is_on_it = |path: &&TracedPath| path.detour.map_or(&DIRECT[..], |at| &why.detours[at].ids) == way;
        why.paths.iter().filter(is_on_it).map(|path| path.traffic.flows).sum()
    })
}

#[test]
fn an_overloaded_tunnel_sheds_full_size_packets_onto_a_detour_until_that_is_drained() {
    // Twelve flows of 50 packets a second, of the overlay's whole MTU: 6.6 Mbit/s on a tunnel.
    let [server, served] = iperf3_server(5201);
    let send = format!("sleep 1; {served}; iperf3 -6 -c d -u -P 12 -b 508800 -l 1272 -t 60 >/dev/null 2>&1");
    let ingress = script(
        "until_true shows detoured_flows '[1-9][0-9]*'; sleep 3
        neap routes --json >routes; neap why d --json >why; neap routes >routes-text; neap why d >why-text; touch shed
        until_true test -e drained; until_true all_back after",
    );
    let relay = script(
        "until_true test -e shed; neap status --json >relay; grep Ip6FragCreates /proc/net/snmp6 >fragments
        neap drain --force; touch drained",
    );
    let egress = script("until_true test -e shed; neap peers --json >egress");
    let world = world(25, json!([]), json!([]));
    let commands = [("a", &*ingress), ("c", &relay), ("d", &egress), ("a", &send), ("d", &server)];
    let report = world.play("neap", &commands);
    assert!(
        (0..3).all(|command| report["run"]["commands"][command]["exit_code"] == 0),
        "{}",
        report["run"]["commands"]
    );

    let shed = read::<Vec<Route>>(&world, "routes").into_iter().find(|route| route.name == "d").unwrap();
    let longer = shed.detours.iter().map(|detour| &detour.ids).filter(|&ids| *ids != DIRECT);
    assert!(longer.eq([&DETOUR]), "{shed:?}");
    let (stayed, left) = (shed.next_hops[0].traffic, shed.detours[0].traffic);
    assert!((1..=9).contains(&stayed.flows) && left.flows >= 3 && left.rate_mbit > 0.0, "{shed:?}");
    let why: Explanation = read(&world, "why");
    let paths = why.paths.iter().map(|path| (path.detour, path.hops.iter().map(|hop| hop.id).collect()));
    let paths = paths.filter(|(detour, ids): &(_, Vec<_>)| detour.is_none() || *ids != DIRECT);
    assert!(paths.eq([(None, DIRECT.to_vec()), (Some(0), DETOUR.to_vec())]), "{why:?}");
    assert!(
        why.changes.iter().any(|change| change.left == [["b", "d"]] && change.joined == [["b", "c", "d"]])
    );
    for file in ["routes-text", "why-text"] {
        assert!(world.read(file).contains("b > c > d"), "{}", world.read(file));
    }

    let relay = read::<Status>(&world, "relay").counters;
    assert!(relay.flows.detoured > 200 && relay.flows.detour_fallbacks == 0, "{relay:?}");
    assert_eq!(world.read("fragments").split_whitespace().nth(1), Some("0"));
    let peers: Vec<neap_api::control::Peer> = read(&world, "egress");
    let from_relay = peers.iter().find(|peer| peer.neighbour_id == Some(3)).unwrap();
    assert!(
        from_relay.received_packets > 200 && from_relay.received_bytes / from_relay.received_packets > 1320
    );

    let after: Explanation = read(&world, "after");
    assert!(matches!(flows_by_way(&after), [12 | 13, 0]), "{after:?}");
    assert!(after.detours.iter().all(|detour| detour.ids == DIRECT), "{after:?}");
}

#[test]
fn cutting_an_encrypted_detour_brings_its_flows_back_and_breaks_no_promise() {
    let flows = vec![json!({"from": "a", "to": "d", "rate_mbit": 0.5}); 12];
    let world = world(22, flows.into(), json!([{"at_s": 14, "do": "cut", "a": "c", "b": "d"}]));
    let ingress = script("until_true shows detoured_flows '[1-9][0-9]*'; until_true all_back why");
    let before_the_cut = script("sleep 12; neap why d --local --json >before");
    let report = world.play("neap --encrypted", &[("a", &ingress), ("a", &before_the_cut)]);
    assert_eq!(report["run"]["commands"][0]["exit_code"], 0);
    let why: Explanation = read(&world, "why");
    assert!(why.changes[0].left == [["b", "c", "d"]] && flows_by_way(&why) == [12, 0], "{why:?}");

    let before: Explanation = read(&world, "before");
    let [stayed, left] = flows_by_way(&before);
    assert!(stayed + left == 12 && (2..=11).contains(&left), "{before:?}");
    // Those that stayed are hit too if the overflow's first drops come before the lab has seen its queue.
    assert_within(&report, "/outage_s/faults/0/count", left as f64, 12.0);
    assert_within(&report, "/outage_s/faults/0/max", 0.01, 7.0);
    assert_within(&report, "/last_minute/moves", 2.0, 10.0);
    assert_eq!(report["outage_s"]["dark_at_end"], 0);
    for promise in ["revisits", "early_transit", "flaps", "wire_flaps"] {
        assert_eq!(report[promise], 0, "{promise}");
    }
}
