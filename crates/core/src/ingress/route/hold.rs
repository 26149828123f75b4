//! Keeps what [the hold](crate::vector::hold) must know of a route's flows: which paths they have used, which of them
//! have moved, and how much they have grown since the route last changed.

use super::{MOST_DETOURS, NEXT_CALL, Route, carried};
use crate::ingress::plan::Move;
use crate::ingress::probes::is_same;
use crate::ingress::steps::crosses;
use crate::ingress::view::View;
use crate::link::FAILED;
use crate::map::{Step, Tunnel};
use crate::owner::CLEARLY_NEW;
use crate::vector::{Freedom, Motive, bears};
use crate::wire::{Growth, Hop};
use crate::{Flow, FlowId, PathId, Rate, Sender, Span, Time};

/// How long the forwarding plane's meter takes to show the full rate of a new flow.
pub(in crate::ingress) const METERED_WITHIN: Span = Span::millis(300);

impl Route {
    pub fn excuse(&mut self, until: Time) {
        self.hold.flows.reported_until = self.hold.flows.reported_until.max(until);
    }

    /// Whether a change of topology on the path, whose window ends at `until`, bears on this route. It does
    /// only if flows have used the path since the change.
    pub(super) fn bears(&self, id: PathId, until: Time) -> bool {
        !self.has_detours() || self.paths.get(&id).is_some_and(|path| bears(path.used, until))
    }

    fn freedom(&self, node: &View<'_>) -> Freedom {
        let used = if self.has_detours() { self.paths[&PathId::VECTOR].used } else { Time::NEVER };
        node.vector.freedom(node.now, self.dest, self.hold.flows, used)
    }

    pub fn excused_for(&self, node: &View<'_>) -> Span {
        self.freedom(node).excused_for()
    }

    pub fn note_use(&mut self, node: &View<'_>) {
        for flow in node.flows(self.dest) {
            self.paths.entry(flow.path).and_modify(|path| path.used = node.now);
        }
        if self.paths[&PathId::VECTOR].used == node.now {
            self.hold.flows.held_until = Time(0);
        }
    }

    pub fn hold_left(&self, node: &View<'_>) -> Span {
        self.freedom(node).hold_left
    }

    /// Takes a new policer of the tunnel, if flows are on a detour through it.
    pub fn hear_policer(&self, node: &mut View<'_>, tunnel: Tunnel, since: Time) {
        let flows = node.flows(self.dest);
        let mut used = self.detours().filter(|&(id, _)| carried(&flows, id) > 0.0);
        if used.any(|(_, path)| crosses(&path.steps, tunnel)) {
            node.vector.note_detour_policer(self.dest, since);
        }
    }

    /// Whether the flow is on the vector's path, and the last probe found that this loses over half, or has a hole which
    /// is too narrow for the flow. The vector takes such a path where the other ways have holes. A flow that passes those
    /// may go there in spite of the hold.
    pub fn drops(&self, flow: &Flow) -> bool {
        let fails = |hop: &Hop| hop.cost > FAILED || hop.fits.is_some_and(|fits| flow.largest > fits);
        flow.path == PathId::VECTOR
            && flow.id != NEXT_CALL
            && self.paths[&PathId::VECTOR].hops.iter().any(fails)
    }

    pub fn drops_any(&self, node: &View<'_>) -> bool {
        node.flows(self.dest).iter().any(|flow| self.drops(flow))
    }

    /// Whether the route is on hold, and may only take flows off an overflow because it has met a policer.
    pub fn may_only_retreat(&self, node: &View<'_>) -> bool {
        let freedom = self.freedom(node);
        freedom.has_met_policer && freedom.hold_left > Span::ZERO
    }

    /// Whether the hold forbids the route's flows to leave the tunnel that `hop` describes.
    pub fn is_held_on(&self, node: &View<'_>, hop: &Hop) -> bool {
        self.freedom(node).is_held(hop.is_overflowing())
    }

    /// Ends the hold, because a change of topology is about to move the route's flows.
    pub(super) fn end_hold(&mut self, node: &mut View<'_>) {
        self.hold.flows.held_until = Time(0);
        node.vector.end_hold(self.dest);
    }

    /// Updates the hold for a move that could wait. Returns false if the hold forbids the move.
    pub fn begin_shortcut(&self, node: &mut View<'_>) -> bool {
        node.vector.begin_move(node.now, self.dest, self.freedom(node), Motive::Gain)
    }

    /// Updates the hold for a move off a full tunnel. Returns false if the hold forbids the move. `grown`
    /// says that the route's own new flows have filled the tunnel.
    pub fn begin_spill(&self, node: &mut View<'_>, grown: bool) -> bool {
        node.vector.begin_move(
            node.now,
            self.dest,
            self.freedom(node),
            Motive::Overflow { is_own_doing: grown },
        )
    }

    /// Whether the flow may be moved. One that has moved within the hold may not, so that it cannot go back,
    /// unless a change of topology or a new policer excuses it.
    pub fn may_move(&self, node: &View<'_>, flow: FlowId) -> bool {
        self.moved.get(&flow).is_none_or(|(_, stays_until)| node.now >= *stays_until)
            || self.freedom(node).may_move_again()
    }

    /// Whether the move takes a flow from a detour to the vector's path, and a relay could take it back. The hold binds
    /// only our own next hop, so a relay that is on both paths may change its own to the detour's at any time. Such a
    /// flow gets a detour along the vector's present path instead, for the length of its hold.
    ///
    /// A move that a change of topology excuses needs none. The routes are still settling, and the flow goes with them.
    pub(super) fn must_pin(&self, node: &View<'_>, it: &Move) -> bool {
        let first = |steps: &[Step]| steps.first().map(|step| step.tunnel);
        !self.freedom(node).is_settling()
            && is_same(&self.paths[&PathId::VECTOR].steps, &it.to)
            && self.paths.len() <= MOST_DETOURS
            && self.detours().any(|(id, path)| id == it.flow.path && first(&path.steps) == first(&it.to))
    }

    /// Drops the pinned detours whose time is over. One that the vector has left meanwhile stays, like any other detour.
    pub(super) fn release_pins(&mut self, node: &mut View<'_>) {
        let now = node.now;
        let is_over = |until: Time| now >= until;
        self.drop_copies_of_vector(node, |path| path.pinned_until.is_some_and(is_over));
        self.paths.values_mut().for_each(|path| _ = path.pinned_until.take_if(|until| is_over(*until)));
    }

    /// How much more these flows send into the tunnel than the route did at its last change.
    ///
    /// The rates of running flows wander, so a rise counts only as far as new flows explain it, unless it is large and
    /// no flow sends in bursts. A route with neither, which relays nothing, has had a steady load. It gives no time in
    /// which others' growth could excuse it. The growth is given as zero until the load that the hold began with is known.
    pub fn growth(&self, node: &View<'_>, flows: &[Flow], tunnel: Tunnel) -> Growth {
        let age = node.vector.law.hold - self.hold_left(node);
        let noted = node.now - self.hold.changed <= age + METERED_WITHIN && !self.hold.baseline_is_open;
        let is_crossing = |id| self.paths.get(&id).is_some_and(|path| crosses(&path.steps, tunnel));
        let is_new = |flow: &&Flow| flow.began > self.hold.changed || flow.id.is_bucket();
        let mut crossing = flows.iter().filter(|flow| is_crossing(flow.path));
        let sent: Rate = crossing.clone().map(|flow| flow.rate).sum();
        let new: Rate = crossing.clone().filter(is_new).map(|flow| flow.rate).sum();
        let baselines = self.paths.iter().filter(|(id, _)| is_crossing(**id)).map(|(_, path)| path.baseline);
        let rise = sent - baselines.sum::<Rate>();
        let is_clear = rise > CLEARLY_NEW * sent && crossing.all(|flow| flow.bursts.is_none());
        let rate = if is_clear { rise } else { rise.min(new) }.min(self.most_growth(flows));
        let is_steady = !is_clear && !flows.iter().any(|flow| is_new(&flow)) && !self.relays_for_others(node);
        let seconds = age.min(node.now - self.hold.changed).as_secs().round() as u8;
        Growth { rate: if noted { rate } else { 0.0 }, seconds: if is_steady { 0 } else { seconds } }
    }

    fn relays_for_others(&self, node: &View<'_>) -> bool {
        let is_relayed = |sender: &Sender| sender.dest == self.dest && sender.ingress != node.me();
        node.vector.table.next_hop(self.dest).is_some_and(|link| node.senders(link).iter().any(is_relayed))
    }

    /// Raises the baselines once the flows that began just before the last change are metered in full, so
    /// that those do not pass for growth. Returns when to call it again.
    pub fn finish_baseline(&mut self, node: &View<'_>) -> Time {
        if self.hold.baseline_is_open && node.now >= self.hold.changed + METERED_WITHIN {
            let mut flows = node.flows(self.dest);
            flows.retain(|flow| flow.began <= self.hold.changed);
            self.paths
                .iter_mut()
                .for_each(|(&id, path)| path.baseline = path.baseline.max(carried(&flows, id)));
            self.hold.baseline_is_open = false;
        }
        if self.hold.baseline_is_open { self.hold.changed + METERED_WITHIN } else { Time::NEVER }
    }

    /// Whether the route has changed at this very instant, so that a further step is part of that change.
    pub(super) fn is_changing(&self, now: Time) -> bool {
        self.hold.changed == now
    }

    /// Takes up a change of the next hop alone, unless the route knows of it or of a later change. `baseline` gives what
    /// each path carried then. If that `is_open`, [`Self::finish_baseline`] has yet to find it out.
    pub fn note_switch(&mut self, at: Time, is_open: bool, baseline: impl Fn(PathId) -> Rate) {
        if at > self.hold.changed {
            self.paths.iter_mut().for_each(|(&id, path)| path.baseline = baseline(id));
            (self.hold.changed, self.hold.baseline_is_open) = (at, is_open);
        }
    }

    pub(super) fn note_change(&mut self, node: &View<'_>) {
        let flows = node.flows(self.dest);
        self.paths.iter_mut().for_each(|(&id, path)| path.baseline = carried(&flows, id));
        (self.hold.changed, self.hold.baseline_is_open) = (node.now, true);
        self.hold.flows.held_until = node.now + node.vector.hold_left(node.now, self.dest);
    }
}
