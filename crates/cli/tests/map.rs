//! The page, the tables and the scenario that are made of a map.

use std::collections::BTreeSet;
use std::time::Duration;

use neap_cli::map::fit::{Demand, Drain, Fit, fit};
use neap_cli::map::{self, Advice, Findings, FleetMap, Flows, Node, NodeState, Tunnel};
use neap_core::wire::{NodeFacts, TunnelFacts, TunnelState};
use neap_core::{LinkId, NodeId, Record, Router, Time};
use neap_scenario::file::{FlowKind, MAX_FLOWS};
use nix::time::{ClockId, clock_gettime};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Each node is a name and a site. Ids count from 1.
fn fleet(nodes: &[(&str, &str)], tunnels: impl IntoIterator<Item = (u16, u16, Tunnel)>) -> FleetMap {
    let node = |(&(name, site), id): (&(&str, &str), u16)| Node {
        tags: Vec::new(),
        rules: Some(0),
        duplicate_id: false,
        wayless: Vec::new(),
        version: None,
        config_version: None,
        key_start: None,
        policy: None,
        id,
        name: name.into(),
        site: site.into(),
        state: NodeState::Up,
        drained: false,
        never_transit: false,
        tenants: None,
        tenants_differ: false,
        host_delay_ms: 0.0,
        metric_ms: Some(1.0),
    };
    let name = |id: u16| nodes[usize::from(id) - 1].0.to_owned();
    let tunnel =
        |(from_id, to, it)| Tunnel { from_id, from: name(from_id), to_id: Some(to), to: name(to), ..it };
    FleetMap {
        seen_from: name(1),
        nodes: nodes.iter().zip(1..).map(node).collect(),
        tunnels: tunnels.into_iter().map(tunnel).collect(),
        ..FleetMap::default()
    }
}

fn carrying(load: f64, capacity: f64, measured: bool) -> Tunnel {
    Tunnel {
        delay_ms: Some(5.0),
        load_mbit: Some(load),
        capacity_mbit: Some(capacity),
        measured,
        ..Tunnel::default()
    }
}

const FOUR: [(&str, &str); 4] = [("a", "x"), ("b", "y"), ("c", "z"), ("d", "z")];

#[test]
fn a_place_keeps_the_tunnels_that_never_came_up_unless_their_names_put_them_elsewhere() {
    let mut fleet = fleet(&[("fra-01", "fra"), ("ams-01", "nl"), ("lon-01", "lon")], []);
    let never_up = |to: &str| Tunnel { from_id: 1, to: to.into(), down: true, ..Tunnel::default() };
    fleet.tunnels = ["ams-02", "ams-01-two", "lon-02", "lon-01-two", "192.0.2.7"].map(never_up).into();
    for (place, kept) in
        [("nl", &["ams-02", "ams-01-two", "192.0.2.7"][..]), ("ams-01", &["ams-01-two", "192.0.2.7"])]
    {
        let mut fleet = fleet.clone();
        fleet.keep_place(place).unwrap();
        assert_eq!(Vec::from_iter(fleet.tunnels.iter().map(|it| it.to.as_str())), kept);
    }
}

#[test]
fn a_node_that_does_not_tell_its_version_is_given_only_a_bound() {
    let mut fleet = fleet(&FOUR, []);
    fleet.nodes.iter_mut().for_each(|it| it.config_version = Some("1".into()));
    fleet.nodes[0].version = Some("0.5.0".into());
    fleet.nodes[2].rules = None;
    let tables = map::tables(&fleet);
    for (name, version) in [("a ", "0.5.0"), ("b ", "after 0.4.1"), ("c ", "up to 0.4.1")] {
        assert!(tables.lines().any(|it| it.trim().starts_with(name) && it.contains(version)), "{tables}");
    }
}

#[test]
fn hostile_names_stay_text_and_make_a_valid_scenario() {
    let (markup, escapes) = ("</title></style><script>\"'&", "\x1b[2J\n\u{202e}".repeat(7));
    let nodes = [(markup, markup), (markup, markup), (&escapes, &escapes), ("", "")];
    let full = || Tunnel { full: true, ..carrying(9.0, 0.0, true) };
    let fleet = fleet(&nodes, [(1, 2, full()), (2, 3, full()), (3, 4, full()), (4, 4, full())]);
    let (page, tables) = (map::page(&fleet, None), map::tables(&fleet));
    assert!(page.contains("&lt;/title&gt;&lt;/style&gt;&lt;script&gt;&quot;") && !page.contains("<script"));
    assert!(
        [&page, &tables].iter().all(|it| !it.contains(['\x1b', '\u{202e}']) && it.contains(r"\u{1b}[2J\n"))
    );
    let scenario = map::export(&fleet).scenario.resolve().unwrap();
    assert_eq!((scenario.nodes.len(), scenario.tunnels.len()), (4, 3));
}

#[test]
fn tunnels_to_a_dead_node_do_not_hide_other_trouble_on_the_page() {
    let down = || Tunnel { down: true, ..Tunnel::default() };
    let mut fleet = fleet(&FOUR, [(1, 4, down()), (2, 4, down()), (3, 1, down())]);
    fleet.nodes[3].state = NodeState::Unreachable;
    let page = map::page(&fleet, None);
    let count = |text| page.matches(text).count();
    assert_eq!(
        [r#"<rect class="gone""#, r#"<rect class="down""#, r#"<path class="down"#].map(count),
        [1, 1, 1]
    );
    assert_eq!(count("<td>down</td>"), 1 + 3, "one at the top, and all under their sites");
}

#[test]
fn a_capacity_that_was_never_measured_is_guessed_from_its_like_and_marked() {
    let fleet = fleet(
        &FOUR,
        [
            (1, 2, carrying(80.0, 100.0, true)),
            (2, 1, carrying(1.0, 500.0, true)),
            (2, 3, carrying(0.0, 3.0, false)),
            (1, 3, carrying(400.0, 400.0, false)),
            (3, 4, carrying(0.0, 9000.0, true)),
            (1, 4, Tunnel { down: true, ..Tunnel::default() }),
        ],
    );
    let exported = map::export(&fleet);
    let rates =
        exported.scenario.tunnels.iter().map(|it| (it.a.clone() + &it.b, it.rate_mbit, it.guessed.is_some()));
    let expected = [("ab", 100.0, false), ("ac", 500.0, true), ("bc", 100.0, true), ("cd", 9000.0, true)];
    assert_eq!(rates.collect::<Vec<_>>(), expected.map(|it| (it.0.to_owned(), it.1, it.2)));
    let seen = exported.scenario.tunnels.iter().map(|it| it.seen_mbit);
    let idle = Some(0.0);
    assert!(seen.eq([None, Some([Some(400.0), idle]), Some([Some(3.0), idle]), Some([None, idle])]));
    assert_eq!(
        exported.notes,
        ["Tunnels whose capacity is a guess: 3.", "Tunnel directions that are down, left out: 1."]
    );
}

#[test]
fn a_shared_uplink_stays_one_queue() {
    let shared = Tunnel { uplink: Some(0), ..carrying(20.0, 50.0, true) };
    let fleet = fleet(&FOUR, [(2, 1, shared.clone()), (2, 3, shared), (1, 2, carrying(30.0, 90.0, true))]);
    let scenario = map::export(&fleet).scenario.resolve().unwrap();
    let params =
        |from, to| scenario.dir(from, to).map(|dir| scenario.tunnels[dir / 2].params[dir % 2]).unwrap();
    assert_eq!([params(1, 0), params(1, 2), params(0, 1)].map(|it| it.uplink), [Some(0), Some(0), None]);
}

#[test]
fn each_direction_keeps_its_delay_rate_and_loss() {
    let way = |out_ms, mbit, loss| Tunnel {
        out_ms: Some(out_ms),
        loss: Some(loss),
        lossy: true,
        ..carrying(1.0, mbit, true)
    };
    let fleet = fleet(&FOUR, [(1, 2, way(8.0, 100.0, 0.02)), (2, 1, way(2.0, 20.0, 0.1))]);
    let scenario = map::export(&fleet).scenario.resolve().unwrap();
    let figures = |from, to| {
        let dir = scenario.dir(from, to).unwrap();
        let params = scenario.tunnels[dir / 2].params[dir % 2];
        (params.delay, params.rate_bps, (params.loss_of_data(500) * 1e3).round())
    };
    assert_eq!([figures(0, 1), figures(1, 0)], [(8_000_000, 100e6, 20.0), (2_000_000, 20e6, 100.0)]);
}

#[test]
fn several_tunnels_between_two_nodes_stay_apart_with_their_own_ways_back() {
    let way = |peer: &str, key, mbit| Tunnel {
        peer: Some(peer.into()),
        key: Some(key),
        ..carrying(1.0, mbit, true)
    };
    let ways = [(1, 2, way("dsl", 7, 10.0)), (1, 2, way("fibre", 9, 900.0))];
    let fleet = fleet(&FOUR, ways.into_iter().chain([(2, 1, way("x", 9, 800.0)), (2, 1, way("y", 7, 50.0))]));
    assert!(map::tables(&fleet).contains("b (fibre)"));
    let scenario = map::export(&fleet).scenario.resolve().unwrap();
    let tunnels =
        scenario.tunnels.iter().map(|it| (it.name.as_deref(), it.params.map(|way| way.rate_bps / 1e6)));
    assert_eq!(Vec::from_iter(tunnels), [(Some("dsl"), [10.0, 50.0]), (Some("fibre"), [900.0, 800.0])]);
}

#[test]
fn flows_keep_their_total_and_only_heavy_elastic_ones_are_bulk() {
    let mut fleet = fleet(&FOUR, [(1, 2, carrying(0.0, 1.0, true))]);
    let group = |to_id, count, rate_mbit, elastic| Flows {
        from_id: 1,
        to_id,
        count,
        rate_mbit,
        elastic,
        ..Flows::default()
    };
    fleet.flows = vec![
        group(2, 2, 1.0, true),
        group(2, 1, 40.0, true),
        group(3, 1, 40.0, false),
        group(9, 1, 1.0, false),
    ];
    let flows = map::export(&fleet).scenario.flows;
    let seen: Vec<_> = flows.iter().map(|it| (it.rate_mbit, it.kind)).collect();
    assert_eq!(seen, [(0.5, None), (0.5, None), (40.0, Some(FlowKind::Bulk)), (40.0, None)]);

    fleet.flows = vec![group(2, 60_000, 600.0, false); 10];
    let flows = map::export(&fleet).scenario.flows;
    assert!(
        flows.len() <= MAX_FLOWS && (flows.iter().map(|it| it.rate_mbit).sum::<f64>() - 6000.0).abs() < 1.0
    );
}

#[test]
fn the_page_tells_a_drained_node_from_a_sound_one_even_if_it_has_trouble() {
    let mut fleet = fleet(&FOUR, [(4, 1, Tunnel { full: true, ..carrying(9.0, 9.0, true) })]);
    [2, 3].into_iter().for_each(|node| fleet.nodes[node].drained = true);
    let page = map::page(&fleet, None);
    let marks = page.split("<rect class=\"").skip(1).filter(|it| !it.starts_with("box"));
    let marks =
        marks.map(|it| (it.split('"').next().unwrap(), it.split('>').next().unwrap().contains("rx=")));
    assert_eq!(Vec::from_iter(marks), [("fine", false), ("fine", false), ("drained", true), ("full", true)]);
    assert!(page.contains("Nodes: 2, 2 drained.") && page.contains("<title>d, drained</title>"));
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).unwrap().into()
}

/// Either half would take over ten seconds if each tunnel were compared with every other, or with every node.
#[test]
fn large_answers_take_time_in_proportion() {
    let (began, count) = (processor_time(), 200_000);
    let router = Router::new(NodeId(1), Record::default(), 0, Time(0));
    let tunnel = TunnelFacts { link: LinkId(0), to: Some(NodeId(2)), state: TunnelState::Down("x".into()) };
    let facts = NodeFacts { tunnels: vec![tunnel; count], ..NodeFacts::default() };
    let answered =
        Findings::new(&router, &BTreeSet::new(), true, [(NodeId(1), facts)].into(), |_| Vec::new()).map();
    assert_eq!(answered.tunnels.len(), count);

    let down = (1, 2, Tunnel { down: true, ..Tunnel::default() });
    let page = map::page(&fleet(&vec![("node", "site"); 60_000], vec![down; count]), None);
    assert_eq!(page.matches(r#"<rect class="down""#).count(), 1);
    assert!(processor_time() - began < Duration::from_secs(5), "{:?}", processor_time() - began);
}

/// Node 2 relays 10 Mbit/s from 1 to 4, in so many flows. The ways round are by 3 and by 5, each given by its first tunnel.
fn round_node_2(flows: u16, ways: [Tunnel; 2], change: impl FnOnce(&mut FleetMap)) -> Fit {
    let (busy, idle, [by_3, by_5]) = (|| carrying(10.0, 100.0, true), || carrying(0.0, 100.0, true), ways);
    let tunnels =
        [(1, 2, busy()), (2, 4, busy()), (1, 3, by_3), (3, 4, idle()), (1, 5, by_5), (5, 4, idle())];
    let mut fleet = fleet(&[("", ""); 5], tunnels);
    fleet.flows = vec![Flows { from_id: 1, to_id: 4, count: flows, rate_mbit: 10.0, ..Flows::default() }];
    change(&mut fleet);
    fit(
        &fleet,
        &Drain::Node(2),
        &[Demand { tunnel: Some(1), from: 1, to: 4, becomes: [1, 4], mbit: 10.0 }],
        |_| false,
    )
}

/// Each tunnel that is short, with by how many tenths of a Mbit/s.
fn short(fit: Fit) -> Vec<(usize, f64)> {
    assert!(fit.stranded.is_empty());
    fit.shortages.iter().map(|it| (it.tunnel, (it.short_mbit * 10.0).round())).collect()
}

#[test]
fn traffic_is_split_over_the_ways_round_by_whole_flows_beside_what_they_carry() {
    let ways = |load| [carrying(load, 7.5, true), carrying(0.0, 5.0, true)];
    assert_eq!(short(round_node_2(10, ways(0.0), |_| {})), []);
    assert_eq!(short(round_node_2(1, ways(0.0), |_| {})), [(2, 28.0)]);
    assert_eq!(short(round_node_2(10, ways(3.0), |_| {})), [(4, 12.0)]);
}

#[test]
fn a_way_round_that_is_overloaded_already_is_short_by_that_too() {
    let ways = [carrying(8.0, 5.0, true), Tunnel { down: true, ..Tunnel::default() }];
    assert_eq!(short(round_node_2(10, ways, |_| {})), [(2, 132.0)]);
}

#[test]
fn an_uplink_has_its_room_once_and_gets_back_what_leaves_it() {
    let on_uplink = |tunnels: &'static [usize], capacity| {
        move |fleet: &mut FleetMap| {
            for &at in tunnels {
                (fleet.tunnels[at].uplink, fleet.tunnels[at].capacity_mbit) = (Some(0), Some(capacity));
            }
        }
    };
    let ways = || [carrying(0.0, 0.0, true), carrying(0.0, 0.0, true)];
    assert_eq!(
        short(round_node_2(10, ways(), on_uplink(&[2, 4], 7.5))).iter().map(|it| it.1).sum::<f64>(),
        28.0
    );
    assert_eq!(short(round_node_2(10, ways(), on_uplink(&[0, 2], 10.0))), []);
}

#[test]
fn only_bulk_that_is_held_back_now_may_slow_down() {
    for (full, expected) in [(true, vec![]), (false, vec![(2, 28.0)])] {
        let bulk = |fleet: &mut FleetMap| (fleet.flows[0].elastic, fleet.tunnels[0].full) = (true, full);
        assert_eq!(
            short(round_node_2(1, [carrying(0.0, 7.5, true), carrying(0.0, 1.0, true)], bulk)),
            expected
        );
    }
}

#[test]
fn an_idle_tunnel_is_to_be_measured_and_a_last_resort_is_no_way() {
    let ways = || [carrying(0.0, 0.0, false), Tunnel { lossy: true, ..carrying(0.0, 100.0, true) }];
    assert_eq!(short(round_node_2(10, ways(), |_| {})), [(2, 100.0)]);
    let fit = round_node_2(10, ways(), |fleet| fleet.nodes[2].drained = true);
    assert_eq!(Vec::from_iter(fit.stranded), [([1, 4], 10.0)]);
}

/// Both directions of each tunnel, which has this delay and carries nothing.
fn both_ways(tunnels: &[(u16, u16, f64)]) -> Vec<(u16, u16, Tunnel)> {
    let quiet = |ms| Tunnel { delay_ms: Some(ms), ..carrying(0.0, 100.0, true) };
    tunnels.iter().flat_map(|&(a, b, ms)| [(a, b, quiet(ms)), (b, a, quiet(ms))]).collect()
}

#[test]
fn a_tunnel_is_idle_only_if_it_is_quiet_both_ways_and_has_a_shorter_way_round() {
    let idle = |edit: fn(&mut FleetMap)| {
        let mut fleet = fleet(&FOUR[..3], both_ways(&[(1, 3, 30.0), (1, 2, 5.0), (2, 3, 5.0)]));
        edit(&mut fleet);
        Vec::from_iter(Advice::of_map(&fleet).idle.iter().map(|it| (it.from_id, it.to_id, it.way_round_ms)))
    };
    assert_eq!(idle(|_| {}), [(1, 3, 10.0)]);
    assert_eq!(idle(|fleet| fleet.nodes[2].site = "x".into()), [(1, 3, 10.0)]);
    let needs: [fn(&mut FleetMap); 4] = [
        |fleet| fleet.tunnels[1].load_mbit = Some(0.1),
        |fleet| fleet.tunnels[1].load_mbit = None,
        |fleet| fleet.nodes[1].never_transit = true,
        |fleet| fleet.nodes[1].drained = true,
    ];
    needs.into_iter().for_each(|edit| assert_eq!(idle(edit), []));
}

#[test]
fn the_single_points_are_the_relays_and_tunnels_whose_loss_parts_a_random_fleet() {
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // The relays form a tree with some more tunnels, and the last three nodes are leaves.
        let names = Vec::from_iter((0..11).map(|it| it.to_string()));
        let mut pairs = BTreeSet::from_iter((2..=11).map(|to: u16| (rng.random_range(1..to.min(9)), to)));
        pairs.extend((0..seed % 12).map(|_| (rng.random_range(1..5), rng.random_range(5..=11))));
        let tunnels = Vec::from_iter(pairs.iter().map(|&(a, b)| (a, b, 5.0)));
        let mut fleet = fleet(&Vec::from_iter(names.iter().map(|it| (&**it, &**it))), both_ways(&tunnels));
        fleet.nodes[8..].iter_mut().for_each(|it| it.never_transit = true);
        let parts = |lost: &Vec<u16>| {
            let mut rest = fleet.clone();
            rest.tunnels.retain(|it| !lost.iter().all(|&id| id == it.from_id || Some(id) == it.to_id));
            let start = if lost[..] == [1] { 2 } else { 1 };
            rest.reach(start, &(1..9).collect()).len() < 9 + lost.len()
        };
        let all = (1..=11).map(|it| vec![it]).chain(pairs.iter().map(|&(a, b)| vec![a, b]));
        let found = Advice::of_map(&fleet).single_points.into_iter().map(|it| it.ids);
        assert_eq!(BTreeSet::from_iter(found), all.filter(parts).collect(), "seed {seed}");
    }
}

#[test]
fn the_page_draws_the_advice_and_keeps_its_names_as_text() {
    let nodes = [("<a>", "x"), ("b", "y"), ("c", "z"), ("d", "zz")];
    let fleet = fleet(&nodes, both_ways(&[(1, 3, 30.0), (1, 2, 5.0), (2, 3, 5.0), (3, 4, 5.0)]));
    let mut advice = Advice::of_map(&fleet);
    advice.worth_opening.push(map::Pair { to_id: 4, to: "d".into(), ..advice.idle[0].clone() });
    let page = map::page(&fleet, Some(&advice));
    for mark in ["\"missing at0 at3", "\"idle at0 at2", "\"sole at2 at3", "fine ringed\""] {
        assert_eq!(page.matches(mark).count(), 1, "{mark}");
    }
    assert!(!page.contains("<a>") && !map::page(&fleet, None).contains("worth opening"));
}
