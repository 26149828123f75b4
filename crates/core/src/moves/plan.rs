//! Works out, from surveyed paths, which buckets to move where.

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

/// A metric this much too long holds the price of an overload that nothing has relieved.
const DOOMED: Metric = Metric(500_000);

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

    /// Trades of everything onto each path with a tunnel of unknown size, if an overload depends on this route or its
    /// bulk flows are looking for more.
    pub fn gambles(&self) -> Vec<Trade> {
        let dominant =
            |old: &Path| old.current && (old.is_overloaded() && self.dominates(old) || old.is_cramped());
        let Some(from) = self.paths.iter().position(dominant) else { return Vec::new() };
        let unknown = |hop: &Hop| matches!(hop.basis, Basis::Proven | Basis::Assumed);
        let gamble = |(to, new): (usize, &Path)| {
            let (fresh_hops, buckets) = (self.fork(&self.paths[from], new).1, self.paths[from].buckets);
            let risky = !new.current
                && new.hops.iter().all(|hop| hop.to != self.me)
                && new.hops[..fresh_hops].iter().any(unknown);
            risky.then_some(Trade { from, to, fresh_hops, buckets, spill: true, need: Need::Spill })
        };
        self.paths.iter().enumerate().filter_map(gamble).collect()
    }

    pub fn is_overloaded(&self) -> bool {
        self.paths.iter().any(|path| path.current && path.is_overloaded())
    }

    /// What to look for room for, if the paths surveyed leave some traffic overloaded or far slower than it need be.
    /// Successive `turn`s try different amounts.
    pub fn unmet(&self, turn: u8) -> Option<Demand> {
        let agreed = self.trades(&[], Manner::Careful);
        let taken = traded(&agreed);
        if let Some(old) = self.paths.iter().find(|old| old.worth.is_some()) {
            return Some(Demand::new(self.traffic.least(old.buckets), false));
        }
        let shortest = self.paths.iter().map(Path::delay).min()?;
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
        demands.get(usize::from(turn) % demands.len().max(1)).copied()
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

    /// How the old path's last tunnel is asked to let the trade's traffic go.
    pub fn release(&self, trade: &Trade) -> Deal {
        let (old, new) = (&self.paths[trade.from], &self.paths[trade.to]);
        match old.worth {
            Some(_) => Deal::MakeWay { detour: new.delay() - old.delay() },
            None => Deal::Release { harm: self.harm(trade) },
        }
    }

    /// The least of the trade that is worth having. Bulk flows go together if each would get more than they all have now.
    pub fn least(&self, trade: &Trade) -> Rate {
        let (old, all) = (&self.paths[trade.from], self.traffic.sum(trade.buckets));
        let enough = all * f64::from(trade.buckets.count_ones());
        let ample =
            self.paths[trade.to].hops[..trade.fresh_hops].iter().all(|hop| hop.size - hop.load > enough);
        if old.is_cramped() && ample { all } else { self.traffic.least(trade.buckets).min(all) }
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
        if new.delay() - old.delay() > old.delay() { harm + (1 << 40) } else { harm }
    }
}
