//! Classes, from the configuration at the ingress to the queue of a relay.

use neap_api::control::flows::{Flows, Query};
use neap_api::control::{Answer, Request, metrics};
use neap_core::{Priority, Span};

use crate::network::{Network, Shaper, StreamId};
use crate::restarts::narrow;

const EF: u8 = 46 << 2;
const CS1: u8 = 8 << 2;

/// The share of each stream that arrives in the next seconds, once the pace is known, and its median delay.
fn fares<const N: usize>(network: &mut Network, streams: [StreamId; N]) -> [(f64, Span); N] {
    network.run_for(Span::secs(12));
    let first = streams.map(|it| (it, network[it].sent.len()));
    network.run_for(Span::secs(2));
    let numbers = first.map(|(it, first)| (it, first..network[it].sent.len()));
    network.run_for(Span::millis(500));
    numbers.map(|(it, numbers)| {
        let mut delays: Vec<_> = network[it].arrived.range(numbers.clone()).map(|it| it.1.delay).collect();
        delays.sort();
        (delays.len() as f64 / numbers.len() as f64, delays[delays.len() / 2])
    })
}

pub fn flows(network: &mut Network, node: usize, class: Option<&str>) -> Flows {
    let query = Query { class: class.map(Into::into), ..Query::default() };
    let Answer::Flows(flows) = network.ask(node, Request::Flows(query)) else { panic!("refused") };
    flows
}

/// From node 1 to node 2 it is 5 ms at 10 Mbit/s, or 50 ms by node 3. Node 4 lies before node 1.
#[test]
fn a_stream_of_short_low_flows_pushes_no_game_off_a_full_tunnel() {
    for (ingress, call_length) in [(1, 10), (4, 1)] {
        let tunnels = [(1, 2, 5), (1, 3, 25), (3, 2, 25), (4, 1, 1)];
        let mut network = Network::new(4, &tunnels.map(|(a, b, _)| (a, b)));
        for (a, b, delay_ms) in tunnels {
            (network.wire(a, b).delay, network.wire(b, a).delay) =
                (Span::millis(delay_ms), Span::millis(delay_ms));
        }
        narrow(&mut network, 1, 2, 10.0, 100);
        network[ingress].config +=
            "[[class]]\nname = 'games'\nmatch = [{ dscp = ['EF'] }]\npriority = 'high'\n";
        network.start_all();
        let games = [(); 8].map(|()| network.stream(ingress, 2, 100));
        games.iter().for_each(|&it| (network[it].every, network[it].tos) = (Span::millis(20), EF));
        network.run_for(Span::secs(15));
        let calls = [(); 8].map(|()| network.stream(1, 2, 1100));
        for call in calls {
            (network[call].every, network[call].tos, network[call].call_length) =
                (Span::millis(5), CS1, call_length);
        }
        network.run_for(Span::secs(10));
        let lost_early = network.lost(&calls);
        network.run_for(Span::secs(5));

        let arrivals = games.iter().flat_map(|&it| network[it].arrived.values());
        let detoured = arrivals.filter(|it| usize::from(it.relays) > usize::from(ingress == 4)).count();
        assert_eq!((detoured, network.lost(&calls)), (0, lost_early), "games from node {ingress}");
    }
}

/// Each stream takes 4 Mbit/s, and the relay's tunnel carries 10.
#[test]
pub fn a_relay_honours_the_ingresss_classes_and_a_reload_changes_them_for_running_flows() {
    for is_encrypted in [false, true] {
        let mut network = Network::new(3, if is_encrypted { &[] } else { &[(1, 2), (2, 3)] });
        network.plug_delayed(if is_encrypted { &[(1, 2, 1), (2, 3, 1)] } else { &[] });
        narrow(&mut network, 2, 3, 10.0, 100);
        network[1].config += "[[class]]\nname = 'games'\nmatch = [{ ports = [5000] }]\npriority = 'high'\n";
        network.start_all();
        let streams = [(); 5].map(|()| network.stream(1, 3, 900));
        network[streams[4]].tos = CS1;

        let [game, normal, _, _, low] = fares(&mut network, streams);
        assert!(game.0 == 1.0 && game.1 < Span::millis(5), "{game:?}");
        assert!((0.35..0.5).contains(&normal.0) && (0.13..0.17).contains(&low.0), "{normal:?} {low:?}");
        let relayed = flows(&mut network, 2, None).relayed.listed;
        assert!(relayed.len() == 3 && relayed[0].priority == Priority::Normal, "{relayed:?}");
        let drops = network.peer(2, "to3").priority_drops;
        assert!(drops.normal > drops.low && drops.low > 1000 + drops.high, "{drops:?}");
        let sent = network[streams[0]].sent.len();
        let line = format!("neap_class_packets_total{{class=\"games\",priority=\"high\"}} {sent}\n");
        assert!(metrics::render(&network.status(1), &[], &[]).contains(&line));

        network[1].config = network[1].config.replace("[5000]", "[5001]");
        network.reload(1);
        let [former, game, ..] = fares(&mut network, streams);
        assert!(former.0 < 0.5 && game.0 == 1.0, "{former:?} {game:?}");
        let games = flows(&mut network, 1, Some("games")).own.listed;
        assert!(games.iter().map(|it| (it.destination_port, it.priority)).eq([(Some(5001), Priority::High)]));
    }
}

#[test]
pub fn a_marked_flood_takes_half_of_a_tunnel_and_delays_no_light_flow() {
    let mut network = Network::new(2, &[(1, 2)]);
    narrow(&mut network, 1, 2, 5.0, 100);
    network.start_all();
    let streams = [(1100, EF), (1100, 0), (100, EF), (100, 0)].map(|(size, tos)| {
        let stream = network.stream(1, 2, size);
        (network[stream].tos, network[stream].every) = (tos, Span::millis(if size > 100 { 1 } else { 20 }));
        stream
    });
    let [marked, plain, call, game] = fares(&mut network, streams);
    assert!((marked.0 / plain.0 - 1.0).abs() < 0.03, "{marked:?} {plain:?}");
    assert!([call, game].iter().all(|it| it.0 == 1.0 && it.1 < Span::millis(5)), "{call:?} {game:?}");
}

#[test]
fn low_priority_takes_the_detour_round_a_relays_full_tunnel() {
    let mut network = Network::new(4, &[(1, 2), (2, 3), (4, 3)]);
    network.plug_delayed(&[(2, 4, 5)]);
    narrow(&mut network, 2, 3, 11.0, 100);
    network.start_all();
    let streams = [(1000, EF), (1000, 0), (400, CS1), (400, CS1)].map(|(size, tos)| {
        let stream = network.stream(1, 3, size);
        network[stream].tos = tos;
        stream
    });
    network.until_nothing_is_lost(&streams);
    network.run_for(Span::secs(3));
    assert_eq!(streams.map(|it| network[it].arrived_since(0).last().unwrap().relays), [1, 1, 2, 2]);
}

/// The shaper's bucket lets some trains pass faster than its rate.
#[test]
fn high_priority_loses_nothing_while_an_overloaded_tunnel_is_measured_again_and_again() {
    let mut network = Network::new(2, &[(1, 2)]);
    narrow(&mut network, 1, 2, 10.0, 100);
    network.start_all();
    let [call, ..] = [(); 5].map(|()| network.stream(1, 2, 900));
    network[call].tos = EF;
    network.run_for(Span::secs(2));
    let before = network.lost(&[call]);
    network.run_for(Span::secs(40));
    assert_eq!(network.lost(&[call]), before);
}

#[test]
fn a_protected_class_with_a_built_in_name_has_each_series_once() {
    let mut network = Network::new(2, &[(1, 2)]);
    network[1].config +=
        "[[class]]\nname = 'voice'\nmatch = [{ protocol = 'udp' }]\npriority = 'high'\nprotect = true\n";
    network.start_all();
    let call = network.stream(1, 2, 100);
    network.run_for(Span::secs(5));
    let page =
        neap_api::control::metrics::render(&network.status(1), &network.peers(1), &network[1].sla.series());
    let mut seen = std::collections::BTreeSet::new();
    for line in page.lines().filter(|it| !it.starts_with('#')) {
        assert!(seen.insert(line.rsplit_once(' ').unwrap().0), "{line} comes twice");
    }
    let sent = network[call].sent.len();
    assert!(
        page.contains(&format!("neap_class_packets_total{{class=\"voice\",priority=\"high\"}} {sent}\n"))
    );
}

#[test]
fn an_exported_scenario_keeps_the_priority_and_protection_of_a_far_nodes_flows() {
    let mut network = Network::new(3, &[(1, 2), (2, 3)]);
    network[1].config += "[[class]]\nname = 'games'\npriority = 'high'\nprotect = true\n\
                          match = [{ protocol = 'udp', ports = ['5000'] }]\n";
    network.start_all();
    (0..2).for_each(|_| _ = network.stream(1, 3, 100));
    network.run_for(neap_core::Span::secs(5));
    let request = serde_json::from_str(r#"{"command": "map", "flows": true}"#).unwrap();
    let map = serde_json::from_value(serde_json::json!(network.ask(3, request))).unwrap();
    let flows = neap_cli::map::export(&map).scenario.flows;
    let mut classes =
        Vec::from_iter(flows.iter().map(|it| serde_json::json!([it.priority, it.protect]).to_string()));
    classes.sort();
    assert_eq!(classes, [r#"["high",true]"#, "[null,null]"]);
}

/// The streams fill two thirds of the line, so no limit is ever met. But their packets come together now and then.
#[test]
fn a_game_passes_the_bursts_of_steady_streams_on_a_slow_line() {
    let mut network = Network::new(2, &[]);
    network.plug_delayed(&[(1, 2, 5)]);
    network.wire(1, 2).shaper = Shaper::new(2.0, 1500, Span::millis(100));
    network[1].config += "[[class]]\nname = 'games'\nmatch = [{ ports = [5000] }]\npriority = 'high'\n";
    network.start_all();
    let game = network.stream(1, 2, 60);
    network[game].every = Span::millis(7);
    let streams = network.load(1, 2, "10.9.0.2", 12, 0.1);
    let next = network[streams[0]].next;
    streams.iter().for_each(|&stream| network[stream].next = next);
    network.run_for(Span::secs(20));
    let (lost, first) = (network.lost(&streams), network[game].sent.len());
    network.run_for(Span::secs(20));
    let late = network[game].arrived_since(first).filter(|it| it.delay > Span::millis(20)).count();
    assert!(late < 28 && network.lost(&streams) == lost, "{late} of 2,800");
}
