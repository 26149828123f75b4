//! Tells the packets that have waited long for a restart how much faster they may leave, by tracing their paths.

use std::collections::BTreeMap;

use neap_core::wire::Hop;
use neap_core::{ByPriority, NodeId, PathId, Priority, Span, Time, UNHINDERED};
use neap_plane::Room;

use crate::context::Context;
use crate::peers::Peers;

/// They may fill a tunnel this far, which is a little short of where its owner moves flows off it.
const FILL: f64 = 0.88;
/// Thin flows measure no tunnel. One that has shown no limit is taken to carry 1 Mbit/s.
const LEAST_CAPACITY: f64 = 125e3;
/// For this long the router answers from its last trace, which does not show the new pace yet.
const REST: Span = Span::secs(1);
const PATIENCE: Span = Span::secs(2);

#[derive(Default)]
pub struct CatchingUp {
    /// The nodes whose paths are being traced, and since when.
    asked: BTreeMap<NodeId, Time>,
    /// Those whose paths have just been, and when.
    answered: BTreeMap<NodeId, Time>,
    /// How many of this node's tunnels were paced at the last turn in which packets were catching up.
    paced: usize,
}

/// The capacity of a tunnel that has not been measured is a lower bound, which rises with its load. Bulk makes way, and
/// so does some of the load of lower priorities.
fn growth(hop: &Hop, priority: Priority) -> f64 {
    let capacity = if hop.measured { hop.capacity } else { hop.capacity.max(LEAST_CAPACITY) };
    FILL * capacity / (hop.firm - hop.yields.to(priority)).max(1.0)
}

impl CatchingUp {
    pub fn find_room(&mut self, cx: &mut Context, now: Time, peers: &Peers) {
        self.watch_paces(cx, now, peers);
        let mut answers = BTreeMap::new();
        for (dest, asked) in std::mem::take(&mut self.asked) {
            if let Some(growth) = least_growth(cx, now, dest) {
                let room = |it| Room { asked, growth: growth[it], is_high: it == Priority::High };
                answers.insert(dest, ByPriority::from_fn(room));
                self.answered.insert(dest, now);
            } else if now - asked < PATIENCE {
                self.asked.insert(dest, asked);
            }
        }
        self.answered.retain(|_, at| now - *at < REST);
        for dest in cx.plane.waiting.exchange_room(answers) {
            if !self.answered.contains_key(&dest) && !self.asked.contains_key(&dest) {
                self.asked.insert(dest, now);
                least_growth(cx, now, dest);
            }
        }
    }

    /// No trace shows a shared uplink, or a shaper with a deep bucket, before it has been full. The first sign of one is a
    /// pace, which would drop the packets long before the next trace.
    fn watch_paces(&mut self, cx: &Context, now: Time, peers: &Peers) {
        if cx.plane.waiting.is_moving() {
            let is_paced = |link| cx.router.table().pace(link).is_some_and(|pace| pace < UNHINDERED);
            let paced = peers.iter().filter(|it| is_paced(it.0)).count();
            if paced > std::mem::replace(&mut self.paced, paced) {
                cx.plane.waiting.slow_down(now);
            }
        }
    }
}

/// Traces all the paths to the node. Gives nothing until each has been seen to its end.
fn least_growth(cx: &mut Context, now: Time, dest: NodeId) -> Option<ByPriority<f64>> {
    cx.router.table().next_hop(dest)?;
    let paths = cx.detour_views(now, dest).into_iter().map(|it| it.id).chain([PathId::VECTOR]);
    let traces: Vec<_> = paths.map(|path| cx.router.trace(now, dest, path)).collect();
    let is_whole = |hops: &Vec<Hop>| hops.last().is_some_and(|hop| hop.to == dest);
    let hops = traces.into_iter().map(|hops| hops.filter(is_whole)).collect::<Option<Vec<_>>>()?.concat();
    Some(ByPriority::from_fn(|priority| {
        hops.iter().map(|hop| growth(hop, priority)).fold(f64::INFINITY, f64::min)
    }))
}
