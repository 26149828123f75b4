//! The real routing layer on small graphs, in every order of sending, delivery, faults and optional moves.
//!
//! Node 0 is the destination. In every state the next hops form no cycle. In every state at rest, exactly
//! the nodes that are connected to the destination have a route, if need be after their requests have expired.

use neap_core::exposed::{Input, RoutingLayer};
use neap_core::wire::Message;
use neap_core::{LinkId, Metric, NodeId, Table, Verdict};
use rustc_hash::FxHashMap;

use crate::search::{Model, Numbering, Violation, explore};

const MOST_NODES: usize = 6;
const MOST_ENDS: usize = 12;
const MOST_IN_FLIGHT: usize = 2;
/// The number of the empty segment.
const NONE: u32 = 0;
/// What a change of cost makes a link cost: too little to leave room between ranks, or a lot.
const COSTS: [u32; 2] = [1, 5_000];

/// Two nodes and a cost for each link.
pub type Graph = &'static [(usize, usize, u32)];

pub const TRIANGLE: Graph = &[(0, 1, 100), (0, 2, 300), (1, 2, 100)];
/// The cycle does not contain the destination, so one failure starts a count to infinity.
pub const LOLLIPOP: Graph = &[(0, 1, 100), (1, 2, 100), (1, 3, 300), (2, 3, 100)];
/// Ranks run out at once, so that repairs need a new seqno.
const TIGHT_SQUARE: Graph = &[(0, 1, 1), (1, 2, 1), (2, 3, 1), (0, 3, 1)];
pub const DIAMOND: Graph = &[(0, 1, 100), (0, 2, 400), (1, 2, 100), (1, 3, 100), (2, 3, 100)];
pub const RING: Graph = &[(0, 1, 100), (1, 2, 100), (2, 3, 100), (3, 4, 100), (0, 4, 600)];
/// Long enough for a request to be relayed until it goes on to the origin.
const LONG_RING: Graph = &[(0, 1, 100), (1, 2, 100), (2, 3, 100), (3, 4, 100), (4, 5, 100), (0, 5, 600)];
const PATH: Graph = &[(0, 1, 100), (1, 2, 100), (2, 3, 100)];
/// The destination has two gateways, which are not each other's neighbours.
const SQUARE: Graph = &[(0, 1, 100), (0, 2, 100), (1, 3, 100), (2, 3, 300)];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    NoFeasibility,
    /// Labels are forgotten without waiting for the retraction's acknowledgement.
    HastyForgetting,
    /// A route follows its group's without waiting for the retraction's acknowledgement.
    HastyFollowing,
}

/// The state in which the destination's group begins, if the destination is a leaf.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Group {
    /// Only the gateways have routes of their own to the leaf.
    Closed,
    /// Every node still has one, and the gateways have just closed the group.
    Closing,
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    graph: Graph,
    /// Ends of an epoch, restarts and changes of cost.
    faults: u8,
    /// Optional switches and requests, and lapses of time.
    moves: u8,
    /// Segments on their way in each direction of a link. Further news waits in the outbox, and is merged there.
    in_flight: usize,
    /// Whether messages may also wait when there is room for them.
    lazy: bool,
    /// Whether the moves include doubting the destination, whatever has become of it.
    doubts: bool,
    group: Option<Group>,
    /// Whether the leaf's gateways have other members, for which they go on announcing the group.
    siblings: bool,
    flaw: Option<Flaw>,
}

/// Ends `2k` and `2k + 1` belong to link `k`.
#[derive(Clone, Copy)]
struct End {
    node: usize,
    link: LinkId,
    cost: Metric,
}

#[derive(Clone, Copy, Hash)]
struct State {
    nodes: [u32; MOST_NODES],
    /// The segments on their way to each end.
    inbound: [[u16; MOST_IN_FLIGHT]; MOST_ENDS],
    faults: u8,
    moves: u8,
}

/// A node, and the number of an input or `RESTART`.
type Action = (u8, u16);
const RESTART: u16 = u16::MAX;

struct Network {
    bounds: Bounds,
    ends: Vec<End>,
    fresh: Vec<u32>,
    layers: Numbering<RoutingLayer>,
    segments: Numbering<Vec<u8>>,
    inputs: Numbering<Input>,
    /// For each node, the optional moves to try.
    options: Vec<Vec<Input>>,
    /// The real code runs once for each state of a node and input, giving a state and a segment.
    results: FxHashMap<(u32, Input), (u32, u32, u16)>,
    at_rest: usize,
    at_rest_starved: usize,
}

pub fn id(node: usize) -> NodeId {
    NodeId(node as u16 + 1)
}

impl Network {
    fn new(bounds: Bounds) -> Self {
        let mut ends: Vec<End> = Vec::new();
        for (node, cost) in bounds.graph.iter().flat_map(|&(a, b, cost)| [(a, cost), (b, cost)]) {
            let link = LinkId(ends.iter().filter(|end| end.node == node).count() as u16);
            ends.push(End { node, link, cost: Metric(cost) });
        }
        let (mut layers, mut segments) = (Numbering::default(), Numbering::default());
        assert_eq!(segments.number(Vec::new()), NONE);
        let (mut fresh, mut options) = (Vec::new(), Vec::new());
        for node in 0..=ends.iter().map(|end| end.node).max().unwrap() {
            let links: Vec<_> = ends.iter().filter(|end| end.node == node).map(|end| end.link).collect();
            let careless = bounds.flaw == Some(Flaw::NoFeasibility);
            let mut layer = RoutingLayer::new(id(node), id(0), links.len(), careless);
            let is_gateway =
                bounds.group.is_some() && bounds.graph.iter().any(|it| (it.0, it.1) == (0, node));
            if node == 0 && bounds.group.is_some() {
                layer.join_group();
            }
            if is_gateway && bounds.siblings {
                layer.add_sibling();
            }
            if bounds.flaw == Some(Flaw::HastyFollowing) {
                layer.follow_hastily();
            }
            fresh.push(layers.number(layer));
            let switches = links.iter().map(|&link| Input::Switch(link));
            options.push(
                switches
                    .chain(links.iter().map(|&link| Input::Ask(link)))
                    .chain(links.iter().flat_map(|&l| [Input::Suspect(l, true), Input::Suspect(l, false)]))
                    .chain([Input::Expire])
                    .chain([true, false].map(Input::Open).into_iter().filter(|_| is_gateway))
                    .chain(bounds.doubts.then_some(Input::Doubt))
                    .collect(),
            );
        }
        let (inputs, results) = Default::default();
        Self {
            bounds,
            ends,
            fresh,
            layers,
            segments,
            inputs,
            options,
            results,
            at_rest: 0,
            at_rest_starved: 0,
        }
    }

    /// Gives the action, and the segment that it sent.
    fn apply(&mut self, state: &mut State, node: usize, input: Input) -> (Action, u32) {
        let (layer, segment, input) =
            *self.results.entry((state.nodes[node], input)).or_insert_with_key(|(layer, input)| {
                let (mut layer, mut bytes) = (self.layers[*layer].clone(), Vec::new());
                layer.apply(input).iter().for_each(|message| message.encode(&mut bytes));
                (
                    self.layers.number(layer),
                    self.segments.number(bytes),
                    self.inputs.number(input.clone()) as u16,
                )
            });
        state.nodes[node] = layer;
        ((node as u8, input), segment)
    }

    fn layer(&self, state: &State, node: usize) -> &RoutingLayer {
        &self.layers[state.nodes[node]]
    }

    fn is_up(&self, state: &State, end: usize) -> bool {
        self.layer(state, self.ends[end].node).table().port(self.ends[end].link).is_some()
    }

    fn ends_of(&self, node: usize) -> impl Iterator<Item = usize> {
        (0..self.ends.len()).filter(move |&end| self.ends[end].node == node)
    }

    fn bring_up(&mut self, mut state: State, end: usize) -> (Action, State) {
        let actions = [end, end ^ 1].map(|end| {
            let (End { node, link, cost }, neighbour) = (self.ends[end], id(self.ends[end ^ 1].node));
            self.apply(&mut state, node, Input::Up { link, neighbour, cost }).0
        });
        (actions[0], state)
    }

    /// The far end stays in the epoch, and may still get what was on its way.
    fn take_down(&mut self, mut state: State, end: usize) -> (Action, State) {
        state.inbound[end] = Default::default();
        (self.apply(&mut state, self.ends[end].node, Input::Down(self.ends[end].link)).0, state)
    }

    fn send(&mut self, state: &State, end: usize) -> Option<(Action, State)> {
        let End { node, link, .. } = self.ends[end];
        let place =
            state.inbound[end ^ 1][..self.bounds.in_flight].iter().position(|&segment| segment == 0)?;
        if !self.layer(state, node).has_messages(link) || !self.is_up(state, end) {
            return None;
        }
        let mut next = *state;
        let (action, segment) = self.apply(&mut next, node, Input::Send(link));
        if self.is_up(state, end ^ 1) {
            next.inbound[end ^ 1][place] = segment.try_into().unwrap();
        }
        Some((action, next))
    }

    /// The steps that must happen sooner or later.
    fn due_steps(&mut self, state: &State, steps: &mut Vec<(Action, State)>) {
        for end in 0..self.ends.len() {
            let End { node, link, .. } = self.ends[end];
            if !self.is_up(state, end) {
                continue;
            }
            if let segment @ 1.. = state.inbound[end][0] {
                let mut next = *state;
                next.inbound[end][0] = 0;
                next.inbound[end].rotate_left(1);
                let input = Input::Hear(link, self.segments[segment.into()].clone());
                steps.push((self.apply(&mut next, node, input).0, next));
            }
            steps.extend(self.send(state, end));
            if !self.is_up(state, end ^ 1) {
                steps.push(self.take_down(*state, end));
            }
        }
    }

    fn faults(&mut self, state: State, steps: &mut Vec<(Action, State)>) {
        for end in 0..self.ends.len() {
            let End { node, link, .. } = self.ends[end];
            if self.is_up(&state, end) && self.is_up(&state, end ^ 1) {
                steps.push(self.take_down(state, end));
                for cost in COSTS.into_iter().filter(|_| node != 0) {
                    let mut next = state;
                    steps.push((self.apply(&mut next, node, Input::Cost(link, Metric(cost))).0, next));
                }
            }
        }
        for node in 0..self.fresh.len() {
            let mut next = state;
            next.nodes[node] = self.fresh[node];
            self.ends_of(node).for_each(|end| next.inbound[end] = Default::default());
            steps.push(((node as u8, RESTART), next));
        }
    }

    fn has_update_in_flight(&self, state: &State, node: usize) -> bool {
        let mut messages = Vec::new();
        for segment in self.ends_of(node).flat_map(|end| state.inbound[end ^ 1]) {
            Message::decode_all(&self.segments[segment.into()], &mut messages).unwrap();
        }
        messages.iter().any(|message| matches!(message, Message::Update(_) | Message::Scoped(..)))
    }

    fn moves(&mut self, state: State, steps: &mut Vec<(Action, State)>) {
        for node in 1..self.fresh.len() {
            let acknowledged =
                self.bounds.flaw == Some(Flaw::HastyForgetting) || !self.has_update_in_flight(&state, node);
            let tend = self.bounds.group.map(|_| Input::Tend { acknowledged });
            for input in
                self.options[node].clone().into_iter().chain([Input::Wait { acknowledged }]).chain(tend)
            {
                if matches!(input, Input::Ask(link) if !self.layer(&state, node).is_announced_on(link)) {
                    continue;
                }
                if matches!(input, Input::Suspect(link, _) if self.layer(&state, node).table().port(link).is_none())
                {
                    continue;
                }
                let mut next = state;
                let (action, _) = self.apply(&mut next, node, input);
                steps.extend((next.nodes != state.nodes).then_some((action, next)));
            }
        }
    }

    /// A hop counts only if the far end admits the packet.
    fn next_node(&self, state: &State, node: usize) -> Option<usize> {
        let Verdict::Send { link, tag, .. } =
            self.layer(state, node).table().forward(id(0), None, std::iter::empty())
        else {
            return None;
        };
        let far = self.ends[self.ends_of(node).find(|&end| self.ends[end].link == link)? ^ 1];
        self.layer(state, far.node).table().admits(far.link, tag).then_some(far.node)
    }

    /// Where each node's packets end up, or nothing if they circle.
    fn last_nodes(&self, state: &State) -> impl Iterator<Item = (usize, Option<usize>)> {
        let next: [_; MOST_NODES] =
            std::array::from_fn(|node| self.next_node(state, node.min(self.fresh.len() - 1)));
        (0..self.fresh.len()).map(move |node| {
            let mut path = std::iter::successors(Some(node), |&at| next[at]).take(MOST_NODES);
            (node, path.find(|&at| next[at].is_none()))
        })
    }

    fn routes_match_connections(&self, state: &State) -> bool {
        let mut connected = std::array::from_fn::<_, MOST_NODES, _>(|node| node == 0);
        for end in (0..MOST_NODES).flat_map(|_| 0..self.ends.len()).filter(|&end| self.is_up(state, end)) {
            connected[self.ends[end].node] |= connected[self.ends[end ^ 1].node];
        }
        self.last_nodes(state).all(|(node, last)| last == Some(if connected[node] { 0 } else { node }))
    }

    /// Takes due steps, in one fixed order, until there are none.
    fn settle(&mut self, mut state: State) -> State {
        for _ in 0..10_000 {
            let mut steps = Vec::new();
            self.due_steps(&state, &mut steps);
            let Some(&(_, next)) = steps.first() else { return state };
            state = next;
        }
        panic!("the messages never stop");
    }

    /// The network that results when the links come up one at a time.
    fn converged(&mut self) -> State {
        let mut start = State {
            nodes: [0; MOST_NODES],
            inbound: Default::default(),
            faults: self.bounds.faults,
            moves: self.bounds.moves,
        };
        start.nodes[..self.fresh.len()].copy_from_slice(&self.fresh);
        for end in (0..self.ends.len()).step_by(2) {
            let (_, state) = self.bring_up(start, end);
            start = self.settle(state);
        }
        if self.bounds.group == Some(Group::Closing) {
            start = self.tell_all(start, Input::Open(true));
            start = self.tell_all(start, Input::Open(false));
        }
        let follows = (0..self.fresh.len()).any(|node| self.layer(&start, node).follows_group());
        let has_outsider = self.ends_of(0).count() + 1 < self.fresh.len();
        assert_eq!(follows, has_outsider && self.bounds.group == Some(Group::Closed));
        start
    }

    /// Gives every node the input, and lets the network come to rest.
    fn tell_all(&mut self, mut state: State, input: Input) -> State {
        for node in 0..self.fresh.len() {
            self.apply(&mut state, node, input.clone());
        }
        self.settle(state)
    }

    fn check_rest(&mut self, mut state: State) -> Result<(), &'static str> {
        self.at_rest += 1;
        if !self.routes_match_connections(&state) {
            self.at_rest_starved += 1;
            state = self.tell_all(state, Input::Expire);
        }
        if self.bounds.group.is_some() && !self.routes_match_connections(&state) {
            // A former gateway first stops announcing the group, and then waits before it follows it.
            for _ in 0..2 {
                state = self.tell_all(state, Input::Tend { acknowledged: true });
            }
            // The map would show that the gateways are cut off from each other.
            let joins_gateways = |&end: &usize| [end, end ^ 1].map(|it| self.ends[it].node) == [1, 2];
            if self.bounds.siblings
                && !(0..self.ends.len()).filter(joins_gateways).any(|end| self.is_up(&state, end))
            {
                state = self.tell_all(state, Input::Open(true));
            }
        }
        if self.routes_match_connections(&state) {
            Ok(())
        } else {
            Err("a route is missing or stale for good")
        }
    }
}

impl Model for Network {
    type State = State;
    type Action = Action;

    fn describe(&self, (node, input): Action) -> String {
        match input {
            RESTART => format!("{node}: Restart"),
            _ => format!("{node}: {:?}", self.inputs[input.into()]),
        }
    }

    fn expand(&mut self, state: &State, steps: &mut Vec<(Action, State)>) -> Result<(), &'static str> {
        if self.last_nodes(state).any(|(_, last)| last.is_none()) {
            return Err("a cycle");
        }
        self.due_steps(state, steps);
        if steps.is_empty() && self.bounds.flaw.is_none() {
            self.check_rest(*state)?;
        }
        for end in (0..self.ends.len()).step_by(2) {
            if !self.is_up(state, end) && !self.is_up(state, end ^ 1) {
                steps.push(self.bring_up(*state, end));
            }
        }
        if let Some(faults) = state.faults.checked_sub(1) {
            self.faults(State { faults, ..*state }, steps);
        }
        if let Some(moves) = state.moves.checked_sub(1) {
            self.moves(State { moves, ..*state }, steps);
        }
        let eager = !self.bounds.lazy;
        for (_, next) in steps.iter_mut().filter(|_| eager) {
            *next = (0..self.ends.len())
                .fold(*next, |next, end| self.send(&next, end).map_or(next, |sent| sent.1));
        }
        Ok(())
    }
}

fn check(bounds: Bounds) -> Result<(), Violation> {
    let mut network = Network::new(bounds);
    let start = network.converged();
    let states = explore(&mut network, start)?;
    println!(
        "{bounds:?}: {states} states, {} at rest, {} of them starved",
        network.at_rest, network.at_rest_starved
    );
    Ok(())
}

/// For each node, every table that it can have as the links come up and after one fault, with its gate open or closed.
pub fn reachable_tables(graph: Graph) -> Vec<Vec<Table>> {
    // The larger graphs have too many orders of events, so those that follow a fault are taken in one fixed order.
    let mut network = Network::new(bounds(graph, 0, 0));
    let mut steps = Vec::new();
    let start = network.converged();
    network.faults(start, &mut steps);
    steps.into_iter().for_each(|(_, state)| _ = network.settle(state));
    let mut tables = vec![Vec::new(); network.fresh.len()];
    for table in network.layers.all().iter().flat_map(|layer| [layer.table().clone(), layer.closed_table()]) {
        let known = &mut tables[usize::from(table.me().0) - 1];
        known.extend((!known.contains(&table)).then_some(table));
    }
    tables
}

fn bounds(graph: Graph, faults: u8, moves: u8) -> Bounds {
    Bounds {
        graph,
        faults,
        moves,
        in_flight: 1,
        lazy: false,
        doubts: false,
        group: None,
        siblings: false,
        flaw: None,
    }
}

fn holds(all: &[Bounds]) {
    for &bounds in all {
        check(bounds).unwrap_or_else(|violation| panic!("{bounds:?}: {violation}"));
    }
}

/// The same for checks that are small enough to be in memory together.
fn all_hold(all: &[Bounds]) {
    std::thread::scope(|scope| all.chunks(1).for_each(|one| _ = scope.spawn(|| holds(one))));
}

#[test]
fn three_nodes_never_form_a_cycle() {
    all_hold(&[bounds(TRIANGLE, 2, 2), Bounds { in_flight: 2, lazy: true, ..bounds(TRIANGLE, 1, 1) }]);
}

#[test]
fn four_to_six_nodes_never_form_a_cycle() {
    all_hold(&[
        bounds(LOLLIPOP, 1, 1),
        bounds(TIGHT_SQUARE, 1, 1),
        bounds(RING, 1, 0),
        bounds(LONG_RING, 1, 0),
    ]);
}

#[test]
fn a_wrong_or_late_doubt_cuts_nobody_off() {
    let all =
        [bounds(TRIANGLE, 1, 2), bounds(TRIANGLE, 2, 1), bounds(LOLLIPOP, 1, 1), bounds(TIGHT_SQUARE, 1, 1)];
    all_hold(&all.map(|bounds| Bounds { doubts: true, ..bounds }));
}

#[test]
fn each_protection_is_needed() {
    for flaw in [Flaw::NoFeasibility, Flaw::HastyForgetting] {
        for whole in [bounds(TRIANGLE, 2, 1), bounds(LOLLIPOP, 1, 1)] {
            assert_eq!(check(Bounds { flaw: Some(flaw), ..whole }).unwrap_err().what, "a cycle");
        }
    }
}

/// The bounds with the destination as a leaf, in each state of its group, with and without other members.
fn as_leaf(bounds: Bounds) -> Vec<Bounds> {
    let each = |group| [false, true].map(|siblings| Bounds { group: Some(group), siblings, ..bounds });
    [Group::Closed, Group::Closing].into_iter().flat_map(each).collect()
}

#[test]
fn routes_to_a_leaf_form_no_cycle_while_its_group_opens_and_closes() {
    let all = [
        bounds(PATH, 1, 1),
        bounds(TRIANGLE, 1, 1),
        bounds(LOLLIPOP, 0, 3),
        bounds(DIAMOND, 0, 2),
        bounds(SQUARE, 1, 0),
    ];
    all_hold(&all.map(as_leaf).concat());
}

#[test]
fn a_route_must_not_follow_its_group_before_its_retraction_is_acknowledged() {
    let hasty = Bounds {
        group: Some(Group::Closing),
        siblings: true,
        flaw: Some(Flaw::HastyFollowing),
        ..bounds(PATH, 1, 2)
    };
    assert_eq!(check(hasty).unwrap_err().what, "a cycle");
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn deep_leaves() {
    let all = [
        bounds(PATH, 2, 1),
        bounds(PATH, 1, 3),
        bounds(SQUARE, 1, 1),
        bounds(DIAMOND, 0, 3),
        bounds(LOLLIPOP, 1, 0),
    ];
    holds(&all.map(as_leaf).concat());
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn deep_three_nodes() {
    holds(&[
        bounds(TRIANGLE, 2, 3),
        bounds(TRIANGLE, 3, 1),
        Bounds { in_flight: 2, lazy: true, ..bounds(TRIANGLE, 1, 3) },
    ]);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn deep_four_nodes() {
    holds(&[bounds(TIGHT_SQUARE, 1, 2), bounds(TIGHT_SQUARE, 2, 0)]);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn deep_rings_and_diamond() {
    holds(&[bounds(DIAMOND, 1, 0), bounds(RING, 1, 1), bounds(LONG_RING, 1, 1)]);
}

#[test]
fn requests_end_while_a_link_is_suspect() {
    let mut network = Network::new(bounds(&[(0, 1, 1000), (1, 2, 10)], 0, 0));
    let mut state = network.converged();
    network.apply(&mut state, 1, Input::Suspect(LinkId(0), true));
    network.settle(state);
}
