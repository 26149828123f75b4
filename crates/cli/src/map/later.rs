//! The traffic of shared prefixes that changes its node only some time after a drain, and must fit then too.
//!
//! There are two kinds. Running connections stay with a drained node until it stops. And a sender whose way to a gateway,
//! an exit or an anycast node is lengthened by the drain goes over to a nearer one, when its hold or its patience ends.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_api::control::errand::{Errand, Heir};
use neap_api::control::{Daemon, Error};
use neap_api::map::{FleetMap, NodeState, Tunnel};
use neap_packet::is_default;

use super::fit::{Demand, Drain, Fit, Shortage, TAKEN, fit};
use super::shared::{Choice, MOST_ASKED, WHERE_TO, announcers, passing, replies};
use crate::check::Check;

#[derive(Default)]
pub(super) struct Later {
    /// What would move without this drain, and what with it.
    anyway: Vec<Demand>,
    demands: Vec<Demand>,
    /// Some of that is clients who leave an exit that is not drained.
    pub changes_exit: bool,
}

impl Later {
    /// `moving` is what the drain moves at once. The nodes that do not say what they send are noted in `room`.
    pub fn ask(
        daemon: &dyn Daemon,
        map: &FleetMap,
        own: (u16, &[IpNet]),
        drain: &Drain,
        moving: &[Demand],
        room: &mut Check,
    ) -> Result<Self, Error> {
        let nodes = |is_meant: fn(&super::Node) -> bool| {
            BTreeSet::from_iter(map.nodes.iter().filter(|it| is_meant(it)).map(|it| it.id))
        };
        let (up, drained) = (nodes(|it| it.state == NodeState::Up), nodes(|it| it.drained));
        let is_leaving = |node| drain.is_node(node);
        let mut sharing = BTreeSet::from_iter(announcers(daemon, own)?.into_keys().flatten());
        sharing.retain(|&node| up.contains(&node) && !is_leaving(node));

        // By a sender, and the node that serves it now.
        let mut pairs = BTreeMap::<_, f64>::new();
        let both_ways = |from, to, mbit| [(from, to, mbit), (to, from, mbit)];
        let running = map.flows.iter().flat_map(|it| both_ways(it.from_id, it.to_id, it.rate_mbit));
        let moving = moving.iter().flat_map(|it| both_ways(it.from, it.to, it.mbit));
        for (far, node, mbit) in running.filter(|it| drained.contains(&it.1)).chain(moving) {
            if sharing.contains(&node) && up.contains(&far) && !is_leaving(far) {
                *pairs.entry((far, node)).or_default() += mbit;
            }
        }
        let mut choice = Choice::new(map, drain);
        pairs.retain(|&(far, node), _| drained.contains(&node) || choice.is_lengthened(far, node));
        let mut pairs = Vec::from_iter(pairs);
        pairs.sort_by(|a, b| b.1.total_cmp(&a.1));
        let pairs: Vec<_> = pairs.into_iter().map(|it| it.0).take(MOST_ASKED).collect();

        let replies = replies(daemon, map, pairs.iter().map(|it| it.1), room);
        let questions = pairs.iter().map(|&(far, node)| ((far, node), (far, Errand::Heirs { node })));
        let mut later = Self::default();
        for ((far, node), heirs) in room.ask_each::<_, Vec<Heir>>(daemon, map, questions, WHERE_TO) {
            for Heir { prefix, node: next, mbit: there, others, .. } in heirs {
                let mbit = [there, replies.get(&(node, prefix, far)).copied().unwrap_or(0.0)];
                if next == node || mbit == [0.0; 2] {
                    continue;
                }
                let is_drained = drained.contains(&node);
                later.anyway.extend(passing(far, [node, next], mbit).filter(|_| is_drained));
                let heir =
                    choice.nearest(far, std::iter::once(next).chain(others).filter(|&it| !is_leaving(it)));
                if let Some(heir) = heir.filter(|&heir| is_drained || choice.would_change(far, node, heir)) {
                    later.demands.extend(passing(far, [node, heir], mbit));
                    later.changes_exit |= !is_drained && is_default(prefix);
                }
            }
        }
        Ok(later)
    }

    pub fn is_empty(&self) -> bool {
        self.demands.is_empty()
    }

    /// Like [`fit`], for both the time before this traffic has moved and the time after it. What would be short or
    /// stranded without the drain is not the drain's doing.
    pub fn fit(
        &self,
        map: &FleetMap,
        drain: &Drain,
        demands: &[Demand],
        is_settled: impl Fn(&Tunnel) -> bool,
    ) -> Fit {
        let mut first = fit(map, drain, demands, &is_settled);
        if self.is_empty() {
            return first;
        }
        // Traffic that is among both is placed once, at its last node.
        let mut counted = BTreeMap::<_, f64>::new();
        self.demands.iter().for_each(|it| *counted.entry([it.from, it.to]).or_default() += it.mbit);
        let rest = demands.iter().map(|it| {
            let counted = counted.entry([it.from, it.to]).or_default();
            let twice = counted.min(it.mbit);
            *counted -= twice;
            Demand { mbit: it.mbit - twice, ..*it }
        });
        let all: Vec<_> = rest.filter(|it| it.mbit > 0.0).chain(self.demands.iter().copied()).collect();
        let last = fit(map, drain, &all, &is_settled);
        let anyway = fit(map, &Drain::NOTHING, &self.anyway, &is_settled);

        let mut shortages = BTreeMap::from_iter(first.shortages.iter().map(|&it| (it.tunnel, it)));
        for it in last.shortages {
            let is_as_bad = |old: &Shortage| old.tunnel == it.tunnel && it.load_mbit <= TAKEN * old.load_mbit;
            let is_old = is_settled(&map.tunnels[it.tunnel]) && anyway.shortages.iter().any(is_as_bad);
            if !is_old && shortages.get(&it.tunnel).is_none_or(|other| other.load_mbit < it.load_mbit) {
                shortages.insert(it.tunnel, it);
            }
        }
        first.shortages = shortages.into_values().collect();
        first.shortages.sort_by(|a, b| b.short_mbit.total_cmp(&a.short_mbit));
        first.stranded.extend(last.stranded.into_iter().filter(|it| !anyway.stranded.contains_key(&it.0)));
        let taken = BTreeSet::from_iter(first.takers.iter().map(|it| it.0));
        first.takers.extend(last.takers.into_iter().filter(|it| !taken.contains(&it.0)));
        first
    }
}
