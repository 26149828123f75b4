//! One relay's part in finding tunnels, and the contract with its caller.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use neap_core::{LinkId, Meter, NodeId, Router, Span, Time};

use crate::candidate::{Candidate, LASTING, SAMPLES};
use crate::frame::{FRAME_BYTES, Frame, Wish};
use crate::paths::{Tunnels, mean};
use crate::tunnel::{Need, Tunnel};

/// The time between two measurements while some path is new or about to get a tunnel, and otherwise.
const HURRIED_GAP: Span = Span::millis(250);
const SETTLED_GAP: Span = Span::secs(1);
/// A path that is known is measured once in this time for each relay of the fleet. That bounds the questions which one
/// relay gets, even if it is the only one that can be called.
const ROUND_PER_RELAY: Span = Span::millis(500);
const LEAST_ROUND: Span = Span::secs(30);
/// A fleet that has just started is in the map within this time.
const CONVERGED_WITHIN: Span = Span::secs(6);
const ANSWER_WITHIN: Span = Span::secs(3);
/// How often the map is searched, apart from just before a tunnel is opened.
const SEARCH_EVERY: Span = Span::secs(15);
/// A tunnel is in the map within this time of being agreed on. A node opens no other meanwhile.
const LISTED_WITHIN: Span = Span::secs(2);
/// The longest that two relays go without a tunnel because they have closed some before.
const LONGEST_BAR: Span = Span::secs(24 * 3600);

/// The policy's `[discover]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules {
    /// What a tunnel must save its two ends, one way.
    pub least_gain: Span,
    /// The most found tunnels at one node.
    pub most: usize,
}

impl Default for Rules {
    fn default() -> Self {
        Self { least_gain: Span(2500), most: 64 }
    }
}

/// A node that may have found tunnels.
#[derive(Clone, Copy)]
pub struct Relay<'a> {
    pub id: NodeId,
    /// If it is empty, the node is a site of its own.
    pub site: &'a str,
    /// It has an endpoint.
    pub is_callable: bool,
}

/// What the caller is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Make contact with the node outside any tunnel, and then send it the [`Finder::question`].
    Call(NodeId),
    /// Add a link to the node, and [`attach`](Finder::attach) it.
    Open(NodeId),
    /// Say goodbye on the link to the node, and remove it.
    Close(NodeId),
}

/// A direct path that would save enough. Both delays are half a round trip.
#[derive(Clone, Copy, Debug)]
pub struct Finding {
    pub to: NodeId,
    pub delay: Span,
    pub overlay: Span,
}

#[derive(Clone, Copy)]
struct Question {
    serial: u8,
    wish: Wish,
    /// When the call began, or once it has been sent, when that was.
    at: Time,
    is_sent: bool,
}

/// The caller hands it each frame with `receive`, calls `advance` at its `deadline`, and after either carries out what
/// `poll_action` gives.
#[derive(Clone)]
pub struct Finder {
    me: NodeId,
    /// Without them the node opens nothing, and closes what it has.
    rules: Option<Rules>,
    /// Until then it measures even without rules.
    advises_until: Time,
    /// The relays with which it may have a found tunnel, and those among them that it measures.
    partners: BTreeSet<NodeId>,
    candidates: BTreeMap<NodeId, Candidate>,
    tunnels: BTreeMap<NodeId, Tunnel>,
    /// The relays with which there is to be no new tunnel: until when, and for how long that was.
    bars: BTreeMap<NodeId, (Time, Span)>,
    questions: BTreeMap<NodeId, Question>,
    serial: u8,
    actions: VecDeque<Action>,
    next_turn: Time,
    next_search: Time,
    next_opening: Time,
}

/// A number from 0 to 1 that both ends of a path agree on, and that is unrelated to any other path's.
fn lot(a: NodeId, b: NodeId) -> f64 {
    let mix = |it: u64| (it ^ it >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mix(mix(mix(u64::from(a.min(b).0) << 16 | u64::from(a.max(b).0)))) >> 11) as f64 / (1u64 << 53) as f64
}

/// How long a path waits for the others between the same two sites, of which there are so `many`. About one waits not at
/// all, and the number doubles each time that news could spread twice. So few are opened, whichever of them work.
fn turn(lot: f64, many: usize) -> Span {
    Span::from_secs((LISTED_WITHIN * 2).as_secs() * (lot * many as f64).max(1.0).log2())
}

impl Finder {
    /// `kept` are the far ends of the last run's tunnels. Their links are to be added at the start, and attached.
    pub fn new(now: Time, me: NodeId, kept: impl IntoIterator<Item = NodeId>) -> Self {
        Self {
            me,
            rules: None,
            advises_until: Time(0),
            partners: BTreeSet::new(),
            candidates: BTreeMap::new(),
            tunnels: kept.into_iter().map(|far| (far, Tunnel::new(now, false))).collect(),
            bars: BTreeMap::new(),
            questions: BTreeMap::new(),
            serial: 0,
            actions: VecDeque::new(),
            next_turn: now,
            next_search: now + LISTED_WITHIN * 2,
            next_opening: now,
        }
    }

    /// Follows a policy. `relays` has this node too, unless it has opted out. `is_neighbour` tells the nodes to which the
    /// inventory gives it a tunnel.
    pub fn configure(
        &mut self,
        rules: Option<Rules>,
        relays: &[Relay],
        is_neighbour: impl Fn(NodeId) -> bool,
    ) {
        let mut sizes = BTreeMap::<_, usize>::new();
        relays.iter().filter(|it| !it.site.is_empty()).for_each(|it| *sizes.entry(it.site).or_default() += 1);
        let size = |relay: &Relay| sizes.get(relay.site).copied().unwrap_or(1);
        let measured_within = CONVERGED_WITHIN + HURRIED_GAP * (SAMPLES * relays.len()) as u64;
        let mut known = std::mem::take(&mut self.candidates);
        // What was measured only to give advice would have all its tunnels opened at once.
        if std::mem::replace(&mut self.rules, rules) != rules {
            known.clear();
        }
        self.partners.clear();
        let me = relays.iter().find(|it| it.id == self.me);
        for (me, far) in relays.iter().filter_map(|far| Some((me?, far))) {
            let is_apart = far.id != me.id && (far.site != me.site || me.site.is_empty());
            if is_apart && !is_neighbour(far.id) {
                self.partners.insert(far.id);
                // Where either could call, or neither, each has half of the work.
                let has_the_lot = (me.id < far.id) == ((me.id.0 ^ far.id.0) & 1 == 0);
                if if me.is_callable == far.is_callable { has_the_lot } else { far.is_callable } {
                    let mut candidate = known.remove(&far.id).unwrap_or_else(|| Candidate::new(Span::ZERO));
                    candidate.turn = turn(lot(me.id, far.id), size(me) * size(far));
                    candidate.first_wait = measured_within;
                    self.candidates.insert(far.id, candidate);
                }
            }
        }
        self.bars.retain(|far, _| self.partners.contains(far));
        let mut room = rules.map_or(0, |it| it.most);
        for (far, tunnel) in &mut self.tunnels {
            tunnel.is_unwanted = room == 0 || !self.partners.contains(far);
            room -= usize::from(!tunnel.is_unwanted);
        }
    }

    /// Has the node measure for a while although it may open nothing, so that it has [`Self::findings`].
    pub fn advise(&mut self, now: Time) {
        if !self.is_measuring(now) {
            self.candidates.values_mut().for_each(|it| *it = Candidate::new(it.turn));
            self.next_search = now;
        }
        self.advises_until = now + LASTING * 2;
    }

    fn is_measuring(&self, now: Time) -> bool {
        !self.candidates.is_empty() && (self.rules.is_some() || now < self.advises_until)
    }

    /// Whether the node takes part now, if only as others measure the paths to it.
    pub fn is_active(&self, now: Time) -> bool {
        !self.tunnels.is_empty()
            || !self.partners.is_empty() && (self.rules.is_some() || now < self.advises_until)
    }

    /// Whether the node answers that one's questions.
    pub fn deals_with(&self, far: NodeId) -> bool {
        self.partners.contains(&far) || self.tunnels.contains_key(&far)
    }

    pub fn least_gain(&self) -> Span {
        self.rules.unwrap_or_default().least_gain
    }

    /// The direct paths that this node measures, and that save enough but have no tunnel.
    pub fn findings(&self) -> impl Iterator<Item = Finding> {
        self.without_tunnels().filter_map(|(to, it)| {
            Some(Finding { to, delay: it.proven(self.least_gain())?, overlay: it.overlay()? })
        })
    }

    /// How many paths may yet be added to those, as they have not been measured often enough.
    pub fn unmeasured(&self, now: Time) -> usize {
        self.without_tunnels().filter(|(_, it)| self.is_measuring(now) && it.is_pending()).count()
    }

    /// The far ends of the paths that could not be judged.
    pub fn unknown(&self) -> impl Iterator<Item = NodeId> {
        self.without_tunnels().filter(|(_, it)| it.is_unknown(self.least_gain())).map(|(far, _)| far)
    }

    fn without_tunnels(&self) -> impl Iterator<Item = (NodeId, &Candidate)> {
        self.candidates.iter().map(|(&far, it)| (far, it)).filter(|(far, _)| !self.tunnels.contains_key(far))
    }

    /// The far ends of the found tunnels.
    pub fn tunnels(&self) -> impl Iterator<Item = NodeId> {
        self.tunnels.keys().copied()
    }

    pub fn is_closing(&self, now: Time, far: NodeId) -> bool {
        self.tunnels.get(&far).is_some_and(|it| it.is_closing(now))
    }

    /// Takes the link of the tunnel to `far`, before the router has next been run.
    pub fn attach(&mut self, now: Time, router: &mut Router, far: NodeId, link: LinkId) {
        if let Some(tunnel) = self.tunnels.get_mut(&far) {
            tunnel.link = Some(link);
            tunnel.apply(now, router);
        }
    }

    /// Lets go of a tunnel at once, and leaves its link to the caller: the far end is revoked or out of bounds, or the
    /// inventory has the tunnel now.
    pub fn forget(&mut self, now: Time, router: &mut Router, far: NodeId) {
        if let Some(link) = self.tunnels.remove(&far).and_then(|it| it.link) {
            router.set_own_doing(now, link, None);
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn deadline(&self) -> Time {
        self.next_turn
    }

    /// The frame for a node that has been [called](Action::Call). Send it promptly, as its round trip counts from `now`.
    /// It is given only once, so of several ways to the node the first to answer is measured.
    pub fn question(&mut self, now: Time, far: NodeId) -> Option<[u8; FRAME_BYTES]> {
        let Question { serial, wish, at, is_sent } = self.questions.get_mut(&far).filter(|it| !it.is_sent)?;
        (*at, *is_sent) = (now, true);
        Some(Frame::Question { serial: *serial, wish: *wish }.encode())
    }

    /// Takes a frame that is known to be from `far`, and gives the answer to send back.
    pub fn receive(
        &mut self,
        now: Time,
        router: &mut Router,
        far: NodeId,
        datagram: &[u8],
    ) -> Option<[u8; FRAME_BYTES]> {
        match Frame::decode(datagram)? {
            Frame::Question { .. } if !self.deals_with(far) => None,
            Frame::Question { serial, wish } => {
                self.grant(now, router, far, wish);
                Some(Frame::Answer { serial, has_tunnel: self.tunnels.contains_key(&far) }.encode())
            }
            Frame::Answer { serial, has_tunnel } => {
                let question = *self.questions.get(&far).filter(|it| it.serial == serial && it.is_sent)?;
                self.questions.remove(&far);
                self.take_answer(now, far, question, has_tunnel);
                None
            }
        }
    }

    fn grant(&mut self, now: Time, router: &mut Router, far: NodeId, wish: Wish) {
        match (wish, self.tunnels.get_mut(&far)) {
            (Wish::Open, None) => self.open(now, far),
            (Wish::Open, Some(tunnel)) => {
                tunnel.is_new = true;
                tunnel.apply(now, router);
            }
            (Wish::Close { penalty, is_empty }, Some(tunnel)) => {
                tunnel.hear_close(now, penalty);
                if is_empty && tunnel.is_empty {
                    self.close(now, far);
                }
            }
            _ => {}
        }
    }

    fn take_answer(&mut self, now: Time, far: NodeId, question: Question, has_tunnel: bool) {
        match question.wish {
            Wish::Measure => self.note_sample(far, Some((now - question.at) / 2)),
            _ if !has_tunnel => self.close(now, far),
            Wish::Open => self.open(now, far),
            Wish::Close { .. } => {}
        }
    }

    fn note_sample(&mut self, far: NodeId, delay: Option<Span>) {
        self.candidates.entry(far).and_modify(|it| it.note_sample(delay));
    }

    /// Whether there may be a new tunnel to `far`. A place is kept for each other that this node has asked for.
    fn may_open(&self, now: Time, far: NodeId) -> bool {
        let asked = self.questions.iter().filter(|(to, it)| it.wish == Wish::Open && **to != far);
        let taken = self.tunnels.len() + asked.filter(|(to, _)| !self.tunnels.contains_key(to)).count();
        self.rules.is_some_and(|it| taken < it.most)
            && self.partners.contains(&far)
            && !self.tunnels.contains_key(&far)
            && self.bars.get(&far).is_none_or(|&(until, _)| now >= until)
    }

    fn open(&mut self, now: Time, far: NodeId) {
        if self.may_open(now, far) {
            self.tunnels.insert(far, Tunnel::new(now, true));
            self.actions.push_back(Action::Open(far));
            self.next_opening = now + LISTED_WITHIN;
        }
    }

    /// Ends a tunnel, or the hope of one. Each time the two wait twice as long before they try again, since a path may
    /// measure well and yet make a bad tunnel.
    fn close(&mut self, now: Time, far: NodeId) {
        let tunnel = self.tunnels.remove(&far);
        self.actions.extend(tunnel.as_ref().map(|_| Action::Close(far)));
        if tunnel.is_none_or(|it| !it.is_unwanted) {
            let length = self.bars.get(&far).map_or(LASTING, |bar| (bar.1 * 2).min(LONGEST_BAR));
            self.bars.insert(far, (now + length, length));
        }
    }

    fn ask(&mut self, now: Time, far: NodeId, wish: Wish) {
        self.serial = self.serial.wrapping_add(1);
        self.questions.insert(far, Question { serial: self.serial, wish, at: now, is_sent: false });
        self.actions.push_back(Action::Call(far));
    }

    /// It is cheap before the [`deadline`](Self::deadline).
    pub fn advance(&mut self, now: Time, router: &mut Router, meter: &impl Meter) {
        if now < self.next_turn {
            return;
        }
        let unanswered = self.questions.extract_if(.., |_, it| now - it.at >= ANSWER_WITHIN);
        for (far, _) in Vec::from_iter(unanswered) {
            self.note_sample(far, None);
        }
        let is_measuring = self.is_measuring(now);
        if now >= self.next_search && (is_measuring || !self.tunnels.is_empty()) || self.ripest(now).is_some()
        {
            self.search(now, router);
        }
        if let Some(far) = self.ripest(now) {
            self.next_opening = now + ANSWER_WITHIN;
            self.ask(now, far, Wish::Open);
        }
        self.tend_tunnels(now, router, meter);
        let is_hurried = is_measuring && self.measure(now);
        self.next_turn = now + if is_hurried { HURRIED_GAP } else { SETTLED_GAP };
    }

    fn search(&mut self, now: Time, router: &Router) {
        self.next_search = now + SEARCH_EVERY;
        let tunnels = Tunnels::new(router.relaying_tunnels());
        let shortest = tunnels.around(self.me);
        for (far, candidate) in &mut self.candidates {
            candidate.note_overlay(now, shortest.get(far).copied().map(mean));
        }
        for (&far, tunnel) in &mut self.tunnels {
            tunnel.compare(now, tunnels.between(self.me, far), shortest.get(&far).copied());
        }
    }

    /// Of the paths that are to get a tunnel now, the one whose turn came first.
    fn ripest(&self, now: Time) -> Option<NodeId> {
        let least_gain = self.rules.filter(|_| now >= self.next_opening)?.least_gain;
        let due = self.without_tunnels().filter_map(|(far, it)| {
            it.proven(least_gain).and(it.due(least_gain)).filter(|&due| due <= now).map(|due| (due, far))
        });
        Some(due.filter(|&(_, far)| self.may_open(now, far)).min()?.1)
    }

    fn tend_tunnels(&mut self, now: Time, router: &mut Router, meter: &impl Meter) {
        let mut needs = Vec::new();
        for (&far, tunnel) in &mut self.tunnels {
            let need = tunnel.tend(now, router, meter, router.metric(far).is_finite());
            tunnel.apply(now, router);
            needs.extend(need.map(|need| (far, need)));
        }
        for (far, need) in needs {
            match need {
                Need::Ask(wish) => self.ask(now, far, wish),
                Need::CloseAlone => self.close(now, far),
            }
        }
    }

    /// Measures the path that most needs it, if one does. Says whether any path is in a hurry.
    fn measure(&mut self, now: Time) -> bool {
        let (least_gain, round) =
            (self.least_gain(), LEAST_ROUND.max(ROUND_PER_RELAY * self.partners.len() as u64));
        let is_pressing = |far, it: &Candidate| it.is_pressing(now, least_gain) && self.may_open(now, far);
        let is_hurried = self.without_tunnels().any(|(far, it)| it.is_new() || is_pressing(far, it));
        let free = self.without_tunnels().filter(|(far, _)| !self.questions.contains_key(far));
        let next = free.filter(|(_, it)| it.may_measure(now, least_gain, round)).min_by_key(|&(far, it)| {
            (Reverse(is_pressing(far, it)), it.asked, it.turn, lot(self.me, far).to_bits())
        });
        if let Some((far, _)) = next {
            self.candidates.entry(far).and_modify(|it| it.asked = Some(now));
            self.ask(now, far, Wish::Measure);
        }
        is_hurried
    }
}
