//! Node 1 reaches node 9 by three roads of two tunnels each, of 10, 12 and 40 ms. Only their first tunnels are reported.

use super::*;
use crate::ingress::monitor::StreamLoss;
use crate::wire::Adjacency;
use crate::{LinkId, Time};

const ROADS: [u32; 3] = [10_000, 12_000, 40_000];
const DEST: NodeId = NodeId(9);

fn first(road: u16) -> Step {
    Step {
        tunnel: Tunnel { owner: NodeId(1), link: LinkId(road) },
        to: NodeId(2 + road),
        cost: Metric(ROADS[usize::from(road)] / 2),
    }
}

fn road(road: u16) -> Vec<Step> {
    vec![
        first(road),
        Step { tunnel: Tunnel { owner: first(road).to, link: LinkId(0) }, to: DEST, ..first(road) },
    ]
}

/// A tunnel of 100 MB/s with this much firm load.
fn loaded(road: u16, firm: Rate) -> Hop {
    let (Step { to, cost, .. }, dead) = (first(road), Hop::dead(NodeId(1), LinkId(road)));
    Hop { to, cost, capacity: 100e6, measured: true, firm: firm * 1e6, ..dead }
}

/// The rate of each flow that `plan` moves, the road that it takes, and whether it is pressing.
fn moves(
    hops: [Hop; 3],
    (on, rates, elastic): (u16, &[Rate], bool),
    plan: impl FnOnce(&mut Planner<'_>),
) -> Vec<(Rate, u16, bool)> {
    let adjacency =
        |step: &Step| Adjacency { link: step.tunnel.link, to: step.to, cost: step.cost, fits: None };
    let mut lists: BTreeMap<_, Vec<_>> = BTreeMap::new();
    (0..3).flat_map(road).for_each(|step| lists.entry(step.tunnel.owner).or_default().push(adjacency(&step)));
    let graph = Graph::new(NodeId(1), lists.iter().map(|(&node, list)| (node, &list[..])));
    let mut reports = Reports::default();
    hops.into_iter().for_each(|hop| reports.learn(Time(0), NodeId(1), hop));
    let paths = BTreeMap::from([(PathId::VECTOR, road(on))]);
    let flow = |(id, rate)| Flow {
        began: crate::Time(0),
        dest: DEST,
        id: FlowId(id),
        path: PathId::VECTOR,
        rate: rate * 1e6,
        elastic,
        priority: Priority::Normal,
        protected: false,
        rule: <_>::default(),
        largest: 500,
        bursts: None,
        services: None,
    };
    let refusals = Refusals::default();
    let mut planner =
        Planner::new((&graph, &reports, &refusals), DEST, &paths, (0..).zip(rates).map(flow), |_| {
            Rule::default()
        });
    plan(&mut planner);
    planner.moves.iter().map(|it| (it.flow.rate / 1e6, it.to[0].tunnel.link.0, it.pressing)).collect()
}

fn shed(firm: [Rate; 3], rates: &[Rate], wanted: Rate, most_harm: f64) -> Vec<(Rate, u16, bool)> {
    let hops = [0, 1, 2].map(|road| loaded(road, firm[usize::from(road)]));
    moves(hops, (0, rates, false), |it| {
        it.shed(
            [(first(0).tunnel, Relief { rate: wanted * 1e6, most_harm, highest: Priority::High })].into(),
            &BTreeMap::new(),
        )
    })
}

#[test]
fn the_heaviest_flows_leave_by_the_nearest_road_with_room_until_enough_has_gone() {
    let moves = shed([110.0, 70.0, 0.0], &[12.0, 8.0, 4.0, 1.0], 23.0, f64::INFINITY);
    assert_eq!(moves, [(12.0, 1, false), (8.0, 2, false), (4.0, 1, false)]);
}

#[test]
fn the_flow_that_was_offered_at_the_least_harm_leaves_and_not_the_heaviest() {
    let hops = [loaded(0, 105.0), loaded(1, 75.0), loaded(2, 0.0)];
    let (wanted, harms) = (
        [(first(0).tunnel, Relief { rate: 8e6, most_harm: f64::INFINITY, highest: Priority::High })],
        [(FlowId(0), 1000.0), (FlowId(1), 250.0)],
    );
    let moves = moves(hops, (0, &[30.0, 8.0], false), |it| it.shed(wanted.into(), &harms.into()));
    assert_eq!(moves, [(8.0, 1, false)]);
}

#[test]
fn a_flow_stays_rather_than_take_more_harm_than_its_tunnel_allows() {
    // The far road costs 3,000 µs for each MB/s of this flow.
    let with = |most_harm| shed([95.0, 87.0, 0.0], &[10.0], 8.0, most_harm).len();
    assert_eq!([with(2_900.0), with(3_100.0)], [0, 1]);
}

#[test]
fn only_traffic_that_is_being_lost_fills_another_tunnel_to_the_brim() {
    let from = |firm| shed([firm, 85.0, 95.0], &[10.0], 8.0, f64::INFINITY);
    assert_eq!([from(95.0), from(105.0)], [vec![], vec![(10.0, 1, true)]]);
}

#[test]
fn the_lightest_flows_take_a_shortcut_first_and_may_outbid_a_low_clearing_harm() {
    let at_harm = |clearing_harm| {
        let hops = [Hop { clearing_harm, ..loaded(0, 84.0) }, loaded(1, 99.0), loaded(2, 20.0)];
        moves(hops, (2, &[12.0, 5.0, 2.5, 2.0], false), |it| it.shorten(&BurstPrices::default()))
    };
    assert_eq!(at_harm(1e6), [(2.0, 0, false)]);
    assert_eq!(at_harm(100.0), [(2.0, 0, false), (2.5, 0, false)]);
}

#[test]
fn bulk_leaves_a_crowded_tunnel_for_a_near_road_and_for_a_far_one_only_if_it_gains_much() {
    let beside = |near, far| {
        let hops = [Hop { bulk: 99e6, bulk_flows: 3, ..loaded(0, 1.0) }, loaded(1, near), loaded(2, far)];
        moves(hops, (0, &[33.0], true), |it| it.spread([(first(0).tunnel, 99e6)].into()))
    };
    assert_eq!([beside(0.0, 0.0), beside(95.0, 0.0)], [[(33.0, 1, false)], [(33.0, 2, false)]]);
    assert_eq!([beside(87.0, 0.0), beside(95.0, 87.0)], [vec![(33.0, 1, false)], vec![]]);
}

/// The roads that so many flows of 1 MB/s take from road `on`, if their bursts need `peak`.
fn roads_for_bursts(hops: [Hop; 3], on: u16, flows: usize, peak: Rate) -> Vec<u16> {
    let bursts = Some(crate::Bursts { highest: peak * 1e6, recurring: peak * 1e6, if_deep: peak * 1e6 });
    let moves = moves(hops, (on, &vec![1.0; flows], false), |it| {
        let (mut prices, loss) = (BurstPrices::default(), StreamLoss { is_any: true, recurring: None });
        for flow in &mut it.flows {
            flow.bursts = bursts;
            prices.judge(flow, hops[usize::from(on)].capacity, loss);
        }
        it.shorten(&prices)
    });
    moves.into_iter().map(|it| it.1).collect()
}

#[test]
fn flows_share_the_room_for_a_burst_on_a_shortcut_that_passes_each_ones() {
    let with = |peak| roads_for_bursts([0, 1, 2].map(|road| loaded(road, 0.0)), 2, 14, peak);
    assert_eq!([with(40.0), with(120.0)], [vec![0; 14], vec![]]);
}

#[test]
fn bursts_that_may_only_be_queued_leave_for_a_near_road_but_not_for_a_far_or_lossy_one() {
    let beside = |cost| {
        let wide = Hop { capacity: 1e9, cost: Metric(cost), ..loaded(1, 0.0) };
        roads_for_bursts([loaded(0, 1.0), wide, loaded(2, 0.0)], 0, 1, 200.0)
    };
    assert_eq!([6_000, 100_000, 660_000].map(beside), [vec![1], vec![], vec![]]);
}

#[test]
fn a_flow_that_is_barred_from_a_road_keeps_no_other_off_it() {
    use crate::ingress::faults::Fault;
    static FAULTS: std::sync::LazyLock<Faults> = std::sync::LazyLock::new(|| {
        let kinds = [crate::FlowKind::Single(FlowId(0))].into();
        Faults { known: vec![Fault::new(Time(0), road(1), kinds)], ..Faults::default() }
    });
    let moves = moves([loaded(0, 105.0), loaded(1, 0.0), loaded(2, 99.0)], (0, &[10.0, 9.5], false), |it| {
        it.faults = Some(&FAULTS);
        it.shed(
            [(first(0).tunnel, Relief { rate: 8e6, most_harm: f64::INFINITY, highest: Priority::High })]
                .into(),
            &BTreeMap::new(),
        )
    });
    assert_eq!(moves, [(9.5, 1, false)]);
}
