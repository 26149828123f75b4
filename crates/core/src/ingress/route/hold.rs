//! When a route may change: once in a hold, unless it is excused.
//!
//! The hold itself is the vector's, so that a next hop and the detours share it. There are two excuses: a *window*,
//! after a change of topology on a path that the flows use, and *growth* by the route's own new flows at a tunnel that
//! overflows. A change that could wait takes neither. Growth never moves a flow that has moved within the hold.

use super::{Route, carried};
use crate::ingress::plan::crosses;
use crate::map::Tunnel;
use crate::node::{Node, POLICER_WINDOW};
use crate::routes::SETTLING;
use crate::wire::{Growth, Hop};
use crate::{Flow, FlowId, PathId, Span, Time};

const METERED_WITHIN: Span = Span::millis(300);

#[derive(Clone, Debug, Default)]
pub(super) struct Hold {
    /// Until then, a change of topology on one of the paths excuses changes.
    excused_until: Time,
    /// The hold as the flows have seen it: a repair of the vector ends it only if they are on the vector.
    held_until: Time,
    /// The last change, from which growth counts, and whether flows that began just before it are still being metered.
    changed: Time,
    baseline_is_open: bool,
}

impl Route {
    pub fn excuse(&mut self, until: Time) {
        self.hold.excused_until = self.hold.excused_until.max(until);
    }

    /// A change of topology on a path, whose window ends at `until`, bears on the route only if flows have used the
    /// path since.
    pub(super) fn bears(&self, id: PathId, until: Time) -> bool {
        !self.has_detours() || self.paths.get(&id).is_some_and(|path| path.used + SETTLING >= until)
    }

    /// What is left of the vector's window, if that bears on the flows.
    fn window(&self, node: &Node<'_>) -> Span {
        let window = node.routes.spill_window(node.now, self.dest);
        if self.bears(PathId::VECTOR, node.now + window) { window } else { Span::ZERO }
    }

    pub fn excused_for(&self, node: &Node<'_>) -> Span {
        (self.hold.excused_until - node.now).max(self.window(node))
    }

    pub fn note_use(&mut self, node: &mut Node<'_>) {
        for flow in node.flows(self.dest) {
            self.paths.entry(flow.path).and_modify(|path| path.used = node.now);
        }
        if self.paths[&PathId::VECTOR].used == node.now {
            self.hold.held_until = Time(0);
        }
    }

    pub fn hold_left(&self, node: &Node<'_>) -> Span {
        node.routes.hold_left(node.now, self.dest).max(self.hold.held_until - node.now)
    }

    /// Whether the hold forbids leaving a tunnel that is in this state.
    pub fn is_held_on(&self, node: &Node<'_>, hop: &Hop) -> bool {
        match hop.is_overflowing() {
            _ if self.window(node) > Span::ZERO => false,
            true => node.now >= self.hold.excused_until && self.hold_left(node) > Span::ZERO,
            false => self.hold_left(node) > Span::ZERO,
        }
    }

    /// Spends the hold on a change that could wait. False if it must.
    pub fn begin_shortcut(&self, node: &mut Node<'_>) -> bool {
        node.now >= self.hold.held_until && node.routes.begin_hold(node.now, self.dest)
    }

    /// Accounts for a change that a full tunnel forces. False if the hold forbids it. `grown` says that the route's own
    /// new flows have filled the tunnel.
    pub fn begin_spill(&mut self, node: &mut Node<'_>, grown: bool) -> bool {
        let settling = node.routes.window(node.now, self.dest);
        if settling > Span::ZERO && self.bears(PathId::VECTOR, node.now + settling) {
            node.routes.end_hold(self.dest);
        } else if grown || self.excused_for(node) > Span::ZERO {
            node.routes.restart_hold(node.now, self.dest);
        } else {
            return self.begin_shortcut(node);
        }
        true
    }

    /// False if the flow has moved within the last hold and no change of topology excuses another move. So it
    /// cannot go back. A policer's window is too short to count.
    pub fn may_move(&self, node: &Node<'_>, flow: FlowId) -> bool {
        self.excused_for(node) > POLICER_WINDOW
            || self.moved.get(&flow).is_none_or(|(_, stays_until)| node.now >= *stays_until)
    }

    /// How much more these flows send into the tunnel than the route did at its last change.
    ///
    /// If that was a change of the vector alone, nothing was noted then, and no growth counts.
    pub fn growth(&self, node: &Node<'_>, flows: &[Flow], tunnel: Tunnel) -> Growth {
        let age = node.routes.law.hold - self.hold_left(node);
        let noted = node.now - self.hold.changed <= age + METERED_WITHIN && !self.hold.baseline_is_open;
        let crossing = self.paths.iter().filter(|(_, path)| crosses(&path.steps, tunnel));
        let rate = crossing.map(|(&id, path)| carried(flows, id) - path.baseline).sum();
        let seconds = age.min(node.now - self.hold.changed).as_secs().round() as u8;
        Growth { rate: if noted { rate } else { 0.0 }, seconds }
    }

    /// Gives the time at which to call it again. A flow that began just before the last change was not yet metered in
    /// full, and must not pass for growth since.
    pub fn finish_baseline(&mut self, node: &mut Node<'_>) -> Time {
        if self.hold.baseline_is_open && node.now >= self.hold.changed + METERED_WITHIN {
            let flows = node.flows(self.dest);
            self.paths
                .iter_mut()
                .for_each(|(&id, path)| path.baseline = path.baseline.max(carried(&flows, id)));
            self.hold.baseline_is_open = false;
        }
        if self.hold.baseline_is_open { self.hold.changed + METERED_WITHIN } else { Time::NEVER }
    }

    pub(super) fn note_change(&mut self, node: &mut Node<'_>) {
        let flows = node.flows(self.dest);
        self.paths.iter_mut().for_each(|(&id, path)| path.baseline = carried(&flows, id));
        (self.hold.changed, self.hold.baseline_is_open) = (node.now, true);
        self.hold.held_until = node.now + node.routes.hold_left(node.now, self.dest);
    }
}
