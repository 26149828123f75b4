//! Works out, from surveyed paths, which buckets to move where.

use std::collections::BTreeSet;

use super::traffic::Traffic;
use crate::link::ceiling;
use crate::routes::margin;
use crate::wire::{Basis, Deal, Demand, Hop, Need};
use crate::{LinkId, Metric, NodeId, Rate};

/// A route that is this much of a tunnel's load cannot leave the relief to others.
const DOMINANT: f64 = 0.25;
/// At this gain the large buckets alone have not brought relief. A node that clears out also opens a detour to others.
const EVERYONE_LEAVES: Metric = Metric(100_000);

/// A gain of this much, or of half the delay, is worth a bid for room on a full tunnel, and a look round it.
const SHORTCUT: Metric = Metric(1_000);

/// Bulk is worth a detour as long again as its tunnel, and in any case about the time that it spends queueing.
const BULK_DETOUR: Metric = Metric(15_000);
/// Bulk flows leave a tunnel together if each would then get this much of what they all have now.
const AMPLE: f64 = 0.8;

/// A metric this much too long holds the price of an overload that nothing has relieved.
const DOOMED: Metric = Metric(500_000);

/// Tunnels, each by its owner's number for it and its far end.
pub(super) type Tunnels = BTreeSet<(LinkId, NodeId)>;

/// Where some buckets go if this node sends them on `hops[0]`.
#[derive(Clone, Debug)]
pub(super) struct Path {
    pub buckets: u64,
    pub hops: Vec<Hop>,
    /// Whether the buckets go this way now.
    pub current: bool,
    /// How much better the announced metric makes it, if that is worth a move.
    pub gain: Option<Metric>,
    /// A grant on it came up short.
    pub exhausted: bool,
    /// It came from a look for room, so a node on it may have to be steered.
    pub steered: bool,
    /// Its last tunnel has invited the buckets to leave, by a detour of at most this much.
    pub worth: Option<Metric>,
}

impl Path {
    pub fn link(&self) -> LinkId {
        self.hops[0].link
    }

    pub fn is_along(&self, hops: &[Hop]) -> bool {
        self.hops.iter().map(|hop| hop.link).eq(hops.iter().map(|hop| hop.link))
    }

    fn delay(&self) -> Metric {
        delay(&self.hops)
    }

    fn is_overloaded(&self) -> bool {
        self.last().excess > 0.0
    }

    /// Whether the buckets are bulk flows that have been invited to find larger shares.
    fn is_cramped(&self) -> bool {
        self.worth.is_some() && self.last().basis == Basis::Shared
    }

    fn last(&self) -> &Hop {
        &self.hops[self.hops.len() - 1]
    }
}

pub(super) fn delay(hops: &[Hop]) -> Metric {
    hops.iter().fold(Metric::ZERO, |sum, hop| sum + hop.delay)
}

/// The longest detour for bulk that fills a tunnel of this length.
pub(super) fn bulk_worth(distance: Metric) -> Metric {
    BULK_DETOUR.max(distance)
}

/// What one more bulk flow is offered on a shared tunnel. Those that fill it have more.
pub(super) fn newcomers_share(hop: &Hop) -> Rate {
    ceiling(Need::Spill, hop.size, 0.0) - hop.load
}

/// What the fullest of these tunnels has left for buckets of one size.
fn room(hops: &[Hop], manner: Manner, need: Need, bucket: Rate) -> Rate {
    let room = |hop: &Hop| match hop.basis {
        _ if manner == Manner::Insistent => f64::INFINITY,
        Basis::Learned | Basis::Shared => ceiling(need, hop.size, bucket) - hop.load,
        _ if manner == Manner::Bold => f64::INFINITY,
        Basis::Assumed => ceiling(need, hop.size, bucket) - hop.load,
        Basis::Proven => f64::INFINITY,
    };
    hops.iter().map(room).fold(f64::INFINITY, f64::min)
}

pub(super) fn has_room(hops: &[Hop], demand: Demand) -> bool {
    let need = if demand.pressing { Need::Spill } else { Need::Shortcut };
    room(hops, Manner::Careful, need, demand.rate()) >= demand.rate()
}

/// Some buckets' move from one path to another.
#[derive(Clone, Debug)]
pub(super) struct Trade {
    pub from: usize,
    pub to: usize,
    /// How many hops of the new path must grant room: those before it joins the old one.
    pub fresh_hops: usize,
    pub buckets: u64,
    /// The old path's last tunnel must release the traffic, as the new path is no shorter.
    pub spill: bool,
    pub need: Need,
}

/// The buckets that these trades move.
pub(super) fn traded(trades: &[Trade]) -> u64 {
    trades.iter().fold(0, |mask, trade| mask | trade.buckets)
}

fn is_shortcut(old: Metric, new: Metric) -> bool {
    old - new > SHORTCUT.min(new)
}

/// How a new path differs from an old one. The fields are as in [`Trade`].
struct Detour {
    fresh_hops: usize,
    spill: bool,
    /// Whether it goes round the old path's last tunnel.
    avoids_last: bool,
}

/// How to treat the room that the survey saw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Manner {
    Careful,
    /// Only learned capacities count. For an overload that would otherwise last until the hold ends.
    Bold,
    /// Make the best trade even where there is no room: its refusal tells the full tunnel that it is wanted.
    Insistent,
}

#[derive(Clone)]
pub(super) struct Plan {
    pub me: NodeId,
    pub dest: NodeId,
    pub traffic: Traffic,
    pub paths: Vec<Path>,
    /// The capacity to assume for tunnels that never filled, or zero.
    pub assumed: Rate,
}

impl Plan {
    /// How many hops of each path come before they meet.
    fn fork(&self, old: &Path, new: &Path) -> (usize, usize) {
        let meets = |(index, hop): (usize, &Hop)| {
            Some((old.hops.iter().position(|o| o.to == hop.to)? + 1, index + 1))
        };
        new.hops.iter().enumerate().find_map(meets).unwrap_or((old.hops.len(), new.hops.len()))
    }

    fn dominates(&self, old: &Path) -> bool {
        self.traffic.sum(old.buckets) > DOMINANT * old.last().load
    }

    /// What is left of the excess on a current path after `agreed`.
    fn unrelieved(&self, from: usize, agreed: &[Trade]) -> Rate {
        let same = |trade: &&Trade| self.paths[trade.from].last() == self.paths[from].last();
        let leaving: Rate = agreed.iter().filter(same).map(|trade| self.traffic.sum(trade.buckets)).sum();
        self.paths[from].last().excess - leaving
    }

    /// Whether some overloaded tunnel depends on this route for relief that `agreed` does not bring.
    pub fn falls_short(&self, agreed: &[Trade]) -> bool {
        let short = |(from, old): (usize, &Path)| {
            old.current
                && old.is_overloaded()
                && self.dominates(old)
                && self.unrelieved(from, agreed) > 0.08 * old.last().size
        };
        self.paths.iter().enumerate().any(short)
    }

    /// Trades of everything onto each path with a tunnel that should be measured first, and has not been. That is any of
    /// unknown size, if an overload depends on this route or its bulk flows are looking for more. Otherwise it is one on
    /// a shortcut, which a mere guess at its size would bar.
    pub fn gambles(&self, sounded: &Tunnels) -> Vec<Trade> {
        let gamble = |from: usize, to: usize| {
            let (old, new) = (&self.paths[from], &self.paths[to]);
            let Detour { fresh_hops, spill, .. } = self.detour(old, new)?;
            let dominant = old.is_overloaded() && self.dominates(old) || old.is_cramped();
            let shortcut = !spill && !self.is_overloaded() && is_shortcut(old.delay(), new.delay());
            let rate = self.traffic.sum(old.buckets & new.buckets);
            let is_unknown = |hop: &Hop| match hop.basis {
                Basis::Proven | Basis::Assumed if dominant || new.steered && shortcut => true,
                Basis::Assumed => shortcut && room(&[*hop], Manner::Careful, Need::Shortcut, rate) < rate,
                _ => false,
            };
            let risky = new.hops[..fresh_hops]
                .iter()
                .any(|hop| is_unknown(hop) && !sounded.contains(&(hop.link, hop.to)));
            risky.then_some(Trade { from, to, fresh_hops, buckets: old.buckets, spill, need: Need::Spill })
        };
        let paths = 0..self.paths.len();
        paths.clone().filter_map(|to| paths.clone().find_map(|from| gamble(from, to))).collect()
    }

    pub fn is_overloaded(&self) -> bool {
        self.paths.iter().any(|path| path.current && path.is_overloaded())
    }

    /// What to look for room for, if the paths surveyed leave some traffic overloaded or far slower than it need be.
    /// These are the amounts worth trying, the largest first.
    pub fn unmet(&self) -> Vec<Demand> {
        let agreed = self.trades(&[], Manner::Careful);
        let taken = traded(&agreed);
        let shortest = self.shortest();
        let (mut pressing, mut wishes) = (Vec::new(), Vec::new());
        for (from, old) in
            self.paths.iter().enumerate().filter(|(_, old)| old.current && old.buckets & !taken != 0)
        {
            let buckets = old.buckets & !taken;
            let excess = if old.is_overloaded() { self.unrelieved(from, &agreed) } else { 0.0 };
            let sizes = self.traffic.of(buckets).map(|(_, rate)| rate);
            if excess > 0.0 {
                let sizes = sizes.chain([self.traffic.sum(buckets).min(excess)]);
                pressing.extend(sizes.map(|rate| Demand::new(rate, true)));
            } else if is_shortcut(old.delay(), shortest) {
                wishes.extend(sizes.map(|rate| Demand::new(rate, false)));
            }
        }
        let mut demands = if pressing.is_empty() { wishes } else { pressing };
        demands.sort_unstable_by(|a, b| b.cmp(a));
        demands.dedup();
        demands
    }

    /// Further trades, given those `agreed`.
    pub fn trades(&self, agreed: &[Trade], manner: Manner) -> Vec<Trade> {
        let mut all = agreed.to_vec();
        let mut order: Vec<_> = (0..self.paths.len()).collect();
        order.sort_by_key(|&index| self.paths[index].delay());
        let mut targets = order.clone();
        if manner == Manner::Insistent {
            // The best metric is the way that the neighbours go, so it is the one that hides the others.
            targets.sort_by_key(|&index| std::cmp::Reverse(self.paths[index].gain));
        }
        // Bulk takes a path that would end its queueing before a shorter one that would only halve it.
        for (&to, &from) in order.iter().flat_map(|to| order.iter().map(move |from| (to, from))) {
            if manner == Manner::Careful && self.paths[from].is_cramped() {
                all.extend(self.trade(from, to, &all, manner).filter(|trade| self.is_ample(trade)));
            }
        }
        for to in targets {
            for from in order.iter().copied().rev() {
                all.extend(self.trade(from, to, &all, manner));
                if manner == Manner::Insistent && all.len() > agreed.len() {
                    return all.split_off(agreed.len());
                }
            }
        }
        all.split_off(agreed.len())
    }

    fn trade(&self, from: usize, to: usize, earlier: &[Trade], manner: Manner) -> Option<Trade> {
        let (old, new) = (&self.paths[from], &self.paths[to]);
        let barred = match manner {
            Manner::Careful => new.exhausted,
            Manner::Bold => false,
            Manner::Insistent => new.steered,
        };
        let mut buckets = old.buckets & new.buckets & !traded(earlier);
        if barred || buckets == 0 {
            return None;
        }
        let Detour { fresh_hops, avoids_last, spill } = self.detour(old, new)?;
        let mut enough = f64::INFINITY;
        if spill {
            let (may_go, wanted) = self.spillable(from, new, earlier).filter(|_| avoids_last)?;
            (buckets, enough) = (buckets & may_go, wanted);
        } else if manner == Manner::Insistent {
            // A bid is worth most for the smallest flows.
            buckets &= !self.traffic.at_least(buckets, 3.0 * self.traffic.least(buckets));
        }
        let need = match manner {
            _ if !spill && is_shortcut(old.delay(), new.delay()) && !old.is_overloaded() => Need::Shortcut,
            _ if !(avoids_last && old.is_overloaded()) => Need::Wish,
            Manner::Bold => Need::LastChance,
            _ => Need::Spill,
        };
        // Traffic that will meet an overload whichever way it goes needs no room to take the short way there.
        // That frees the detour for traffic that it can really help.
        let doomed =
            spill && old.is_overloaded() && new.is_overloaded() && old.delay() > new.delay() + DOOMED;
        let fresh_hops = if doomed { 0 } else { fresh_hops };
        // Paths of ours that share a tunnel also share its room, which the grants sort out.
        let spent: Rate = earlier.iter().filter(|t| t.to == to).map(|t| self.traffic.sum(t.buckets)).sum();
        let room = |bucket| room(&new.hops[..fresh_hops], manner, need, bucket) - spent;
        let buckets = self.traffic.pick(buckets, spill, room, enough);
        (buckets != 0).then_some(Trade { from, to, fresh_hops, buckets, spill, need })
    }

    /// How `new` differs from `old`, if traffic could move from the one to the other.
    fn detour(&self, old: &Path, new: &Path) -> Option<Detour> {
        let (old_hops, fresh_hops) = self.fork(old, new);
        let joins = new.hops[fresh_hops - 1].to;
        if !old.current
            || new.current
            || !new.delay().is_finite()
            || new.hops.iter().any(|hop| hop.to == self.me)
            || (joins != self.dest && joins != old.hops[old_hops - 1].to)
        {
            return None;
        }
        let avoids_last = old_hops == old.hops.len();
        // Past an overloaded tunnel only the metric is known, and its prices would pass for delay.
        let unsure = avoids_last && old.worth.is_none() && ![self.dest, joins].contains(&old.last().to);
        let spill = unsure || new.delay() + Metric(margin(new.delay()).0 / 2) >= old.delay();
        Some(Detour { fresh_hops, avoids_last, spill })
    }

    /// The buckets that may leave a path's last tunnel for `new`, which is no shorter, and the rate that is enough.
    fn spillable(&self, from: usize, new: &Path, earlier: &[Trade]) -> Option<(u64, Rate)> {
        let old = &self.paths[from];
        if let Some(worth) = old.worth {
            // Only bulk, which waits in a queue where it is, may become over twice as slow.
            let worth = if old.is_cramped() { worth } else { worth.min(old.delay()) };
            return (new.delay() - old.delay() < worth).then_some((u64::MAX, f64::INFINITY));
        }
        let enough = self.unrelieved(from, earlier);
        let buckets = match new.gain {
            _ if self.dominates(old) => u64::MAX,
            None => 0,
            Some(gain) if gain < EVERYONE_LEAVES => self.traffic.without_mice(old.buckets),
            Some(_) => u64::MAX,
        };
        (old.is_overloaded() && enough > 0.0).then_some((buckets, enough))
    }

    /// The delay that each of the trade's buckets would save.
    pub fn gain(&self, trade: &Trade) -> Metric {
        self.paths[trade.from].delay() - self.paths[trade.to].delay()
    }

    /// The steer for a trade. Others' traffic is asked to leave only for traffic that is over twice as slow.
    pub fn steer(&self, trade: &Trade) -> Deal {
        let stranded = if trade.spill { 0 } else { (trade.buckets & self.far_too_slow()).count_ones() };
        Deal::Steer { gain: Metric(self.gain(trade).0.saturating_mul(stranded)) }
    }

    /// How the old path's last tunnel is asked to let the trade's traffic go.
    pub fn release(&self, trade: &Trade) -> Deal {
        let (old, new) = (&self.paths[trade.from], &self.paths[trade.to]);
        match old.worth {
            Some(_) => Deal::MakeWay { detour: new.delay() - old.delay() },
            None => Deal::Release { harm: self.harm(trade) },
        }
    }

    /// The room in which all the bulk flows of a path would be about as well off as the last of them could be by staying.
    fn ample_room(&self, old: &Path) -> Rate {
        AMPLE * self.traffic.sum(old.buckets) * f64::from(old.buckets.count_ones())
    }

    fn is_ample(&self, trade: &Trade) -> bool {
        let (old, fresh) = (&self.paths[trade.from], &self.paths[trade.to].hops[..trade.fresh_hops]);
        old.is_cramped() && fresh.iter().all(|hop| hop.size - hop.load > self.ample_room(old))
    }

    /// The least of the trade that is worth having.
    pub fn least(&self, trade: &Trade) -> Rate {
        let all = self.traffic.sum(trade.buckets);
        if self.is_ample(trade) { all } else { self.traffic.least(trade.buckets).min(all) }
    }

    /// The rate that a path should be sounded for.
    pub fn hoped_for(&self, trade: &Trade) -> Rate {
        let old = &self.paths[trade.from];
        let all = self.traffic.sum(trade.buckets);
        if old.is_cramped() { all.max(self.ample_room(old)) } else { all }
    }

    /// What to look for room for on behalf of traffic that may leave its tunnel, after `looks` such looks. Bulk tries first
    /// for ample room.
    pub fn sought(&self, looks: u8) -> Option<Demand> {
        let agreed = self.trades(&[], Manner::Careful);
        let amply_served = |from| agreed.iter().any(|trade| trade.from == from && self.is_ample(trade));
        let mut leaving =
            self.paths.iter().enumerate().filter(|(from, old)| old.worth.is_some() && !amply_served(*from));
        let (_, old) = leaving.next()?;
        let ample = old.is_cramped().then(|| self.ample_room(old).max(self.traffic.sum(old.buckets)));
        let least = Demand::new(self.traffic.least(old.buckets), false);
        let ample = ample.map(|rate| Demand::new(rate, false));
        let last = Some(least).filter(|&least| Some(least) != ample);
        [ample, ample.map(Demand::deepened), last].into_iter().flatten().nth(looks.into())
    }

    /// The buckets that are over twice as slow as they would be on some path that was surveyed.
    pub fn far_too_slow(&self) -> u64 {
        let shortest = self.shortest();
        let slow = self.paths.iter().filter(|path| path.current && path.delay() - shortest > shortest);
        slow.fold(0, |mask, path| mask | path.buckets)
    }

    fn shortest(&self) -> Metric {
        self.paths.iter().map(Path::delay).min().unwrap_or_default()
    }

    /// Whether some traffic may leave a tunnel that is not overloaded.
    pub fn may_leave(&self) -> bool {
        self.paths.iter().any(|path| path.worth.is_some())
    }

    /// The longest that a path worth trading for could be.
    pub fn longest_useful(&self) -> Metric {
        let current = self.paths.iter().filter(|path| path.current);
        current.map(|path| path.delay() + path.worth.unwrap_or_default()).max().unwrap_or_default()
    }

    /// The load that the old path has shown it can carry, which makes a fair step for a tunnel of unknown size.
    pub fn step(&self, trade: &Trade) -> Rate {
        let least = self.paths[trade.from].hops.iter().map(|hop| hop.size).fold(f64::INFINITY, f64::min);
        least.max(1.02 * self.traffic.sum(trade.buckets))
    }

    /// Delay added, summed over buckets, for each unit of relief. A detour over twice as slow goes last.
    fn harm(&self, trade: &Trade) -> u64 {
        let (old, new) = (&self.paths[trade.from], &self.paths[trade.to]);
        let detour = f64::from((new.delay() - old.delay()).0) + 200.0;
        let relief = self.traffic.sum(trade.buckets).min(old.last().excess) / old.last().size;
        let harm = (detour * f64::from(trade.buckets.count_ones()) / relief).min(1e12) as u64;
        if new.delay() - old.delay() > old.delay() { harm + Deal::OVER_TWICE } else { harm }
    }
}
