//! What the daemon does around its finder: carry the frames outside the tunnels, and add and remove links.
//!
//! A link has the number of its place among the node's tunnels, possible ones included, whether it is open or not.

use neap_core::{LinkId, NodeId, Span, Time};
use neap_finder::{Action, FRAME_BYTES, Finder, Relay, Rules};
use neap_scenario::{DirIx, Nanos, NodeIx, Payload, Scenario};

use super::{Environment, Group, InFlight, Note};
use crate::node::{Arriving, Control, Inbound, Node};
use crate::readings::Readings;
use crate::wire::HEADER_BYTES;
use crate::{node_id, node_ix};

/// What the daemon sends for a question and for an answer: a handshake message, and then the sealed frame.
const QUESTION_BYTES: usize = 148 + 48 + 2 * HEADER_BYTES;
const ANSWER_BYTES: usize = 92 + 48 + 2 * HEADER_BYTES;

#[derive(Clone, Default)]
pub struct Finding {
    /// There is one while the process lives, if the scenario has possible tunnels.
    finder: Option<Finder>,
    /// The far ends of the found tunnels, as the state file has them.
    pub kept: Vec<NodeId>,
    /// The frames that have arrived in this turn.
    pub arrived: Vec<(LinkId, Box<[u8]>)>,
    /// The links that have said goodbye in the last turn.
    closed: Vec<LinkId>,
}

impl Finding {
    pub fn deadline(&self) -> Time {
        self.finder.as_ref().map_or(Time::NEVER, Finder::deadline)
    }

    pub fn end_process(&mut self) {
        *self = Self { kept: std::mem::take(&mut self.kept), ..Self::default() };
    }
}

/// The node's link to `far`, if the scenario has a possible tunnel there.
fn link_to(scenario: &Scenario, at: NodeIx, far: NodeId) -> Option<LinkId> {
    let place = scenario.nodes[at].links.binary_search_by_key(&node_ix(far), |link| link.0);
    place.ok().map(|place| LinkId(place as u16))
}

impl Node {
    /// Makes the finder of a process that has just got its router, and adds the links that were kept.
    pub(super) fn start_finder(&mut self, now: Nanos, scenario: &Scenario, notes: &mut Vec<(Nanos, Note)>) {
        let Some(discover) = scenario.discover else { return };
        let usual = Rules::default();
        let least_gain = discover.least_gain.map_or(usual.least_gain, |ns| Span(ns / 1000));
        let rules = Rules { least_gain, most: discover.most.unwrap_or(usual.most) };
        let relays = scenario.nodes.iter().enumerate().filter(|(_, it)| it.transit && it.discover);
        let relays = relays.map(|(at, it)| Relay { id: node_id(at), site: &it.site, is_callable: true });
        let is_neighbour =
            |far| scenario.dir(self.at, node_ix(far)).is_some_and(|dir| !scenario.is_possible(dir));
        let mut finder = Finder::new(self.clock.read(now), node_id(self.at), self.finding.kept.clone());
        finder.configure(Some(rules), &Vec::from_iter(relays), is_neighbour);
        self.finding.finder = Some(finder);
        for &(far, dir) in scenario.nodes[self.at].links.iter().filter(|link| scenario.is_possible(link.1)) {
            let is_kept = self.finding.kept.contains(&node_id(far));
            if is_kept {
                self.open(now, scenario, node_id(far));
            }
            notes.push((now, Note::Found(dir, is_kept)));
        }
    }

    fn open(&mut self, now: Nanos, scenario: &Scenario, far: NodeId) -> Option<DirIx> {
        let (id, local) = (link_to(scenario, self.at, far)?, self.clock.read(now));
        let (router, link) = (self.router.as_mut()?, &mut self.links[id.index()]);
        router.add_link_as(local, id, self.disk.get(id.index()).copied().flatten());
        router.set_link_metered(local, id, scenario.tunnels[link.dir as DirIx / 2].is_metered);
        link.add(now);
        self.finding.finder.as_mut()?.attach(local, router, far, id);
        Some(link.dir as DirIx)
    }
}

impl Group {
    /// The finder's part of a turn. It comes after the router has run, and before its table is published.
    pub(super) fn find(&mut self, now: Nanos, index: u16, env: &Environment) {
        let node = &mut self.nodes[usize::from(index)];
        let Finding { finder: Some(finder), arrived, closed, .. } = &mut node.finding else { return };
        let (Some(router), local) = (&mut node.router, node.clock.read(now)) else { return };
        for link in closed.drain(..) {
            router.remove_link(local, link);
            node.links[link.index()].is_added = false;
        }
        let mut frames = Vec::new();
        for (link, frame) in arrived.drain(..) {
            let far = node_id(env.scenario.nodes[node.at].links[link.index()].0);
            frames.extend(finder.receive(local, router, far, &frame).map(|it| (far, it, ANSWER_BYTES)));
        }
        let (links, waited) = (&node.links[..], node.waited);
        finder.advance(
            local,
            router,
            &Readings { now, local, node: node.at, links, waited, meters: env.meters },
        );
        let (mut opened, mut has_changed) = (Vec::new(), false);
        while let Some(action) = finder.poll_action() {
            match action {
                Action::Call(far) => {
                    frames.extend(finder.question(local, far).map(|it| (far, it, QUESTION_BYTES)))
                }
                Action::Open(far) => opened.push(far),
                Action::Close(far) => {
                    let Some(link) = link_to(env.scenario, node.at, far) else { continue };
                    router.set_carrier(local, link, false);
                    closed.push(link);
                    self.notes.push((now, Note::Found(node.links[link.index()].dir as DirIx, false)));
                }
            }
            has_changed |= !matches!(action, Action::Call(_));
        }
        if has_changed {
            node.finding.kept = finder.tunnels().collect();
        }
        for dir in opened.into_iter().filter_map(|far| node.open(now, env.scenario, far)) {
            self.notes.push((now, Note::Found(dir, true)));
        }
        frames.into_iter().for_each(|frame| self.send_frame(now, index, env, frame));
    }

    /// A frame to a node with which no tunnel is possible is lost.
    fn send_frame(
        &mut self,
        now: Nanos,
        index: u16,
        env: &Environment,
        (far, frame, bytes): (NodeId, [u8; FRAME_BYTES], usize),
    ) {
        self.control_bytes += bytes as u64;
        self.totals.finding_bytes += bytes as u64;
        let node = &mut self.nodes[usize::from(index)];
        let Some(link) = link_to(env.scenario, node.at, far).map(|id| &mut node.links[id.index()]) else {
            return;
        };
        let Some((at, data_ahead)) = link.wire.send(now, bytes, Payload::Control) else { return };
        let control = Control { bytes: frame.into(), data_ahead, sender_life: 0, receiver_life: 0 };
        let inbound = Inbound { at, link: LinkId(link.far_link), what: Arriving::Control(control) };
        let to = link.far;
        self.send(InFlight { to, can_wait: false, inbound });
    }
}
