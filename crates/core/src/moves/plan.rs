//! Works out, from surveyed paths, which buckets to move where.

use crate::link::{BULK_SHARE, ceiling};
use crate::routes::margin;
use crate::wire::{Basis, Hop, Need};
use crate::{BUCKETS, LinkId, Metric, NodeId, Rate};

/// A route that is this much of a tunnel's load cannot leave the relief to others.
const DOMINANT: f64 = 0.25;
/// A bucket this much smaller than the route's largest brings little relief, and may hold as many flows.
const MOUSE: f64 = 6.0;
/// At this gain the large buckets alone have not brought relief. A node that clears out also opens a detour to others.
const EVERYONE_LEAVES: Metric = Metric(100_000);

/// A gain of this much, or of half the delay, is worth looking behind a full tunnel for.
const SHORTCUT: Metric = Metric(5_000);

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
}

impl Path {
    pub fn link(&self) -> LinkId {
        self.hops[0].link
    }

    fn delay(&self) -> Metric {
        self.hops.iter().fold(Metric::ZERO, |sum, hop| sum + hop.delay)
    }

    fn is_overloaded(&self) -> bool {
        self.last().excess > 0.0 && self.last().basis != Basis::Shared
    }

    fn last(&self) -> &Hop {
        &self.hops[self.hops.len() - 1]
    }
}

/// A path as far as the tunnel that could release its traffic. That hop takes on the delay beyond it.
pub(super) fn up_to_excess(hops: &[Hop]) -> Vec<Hop> {
    let Some(last) = hops.iter().rposition(|hop| hop.excess > 0.0) else { return hops.to_vec() };
    let delay = hops[last..].iter().fold(Metric::ZERO, |sum, hop| sum + hop.delay);
    hops[..last].iter().copied().chain([Hop { delay, ..hops[last] }]).collect()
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

#[derive(Clone)]
pub(super) struct Traffic(pub [Rate; BUCKETS]);

impl Traffic {
    fn of(&self, buckets: u64) -> impl Iterator<Item = (u64, Rate)> {
        self.0
            .iter()
            .enumerate()
            .map(|(index, &rate)| (1 << index, rate))
            .filter(move |(bit, _)| buckets & bit != 0)
    }

    pub fn active(&self) -> u64 {
        self.of(u64::MAX).filter(|&(_, rate)| rate > 0.0).fold(0, |mask, (bit, _)| mask | bit)
    }

    pub fn sum(&self, buckets: u64) -> Rate {
        self.of(buckets).map(|(_, rate)| rate).sum()
    }

    pub fn least(&self, buckets: u64) -> Rate {
        self.of(buckets).map(|(_, rate)| rate).fold(f64::INFINITY, f64::min)
    }

    /// Picks buckets until they reach `enough`, as long as each fits `room` for a bucket of its size.
    /// Spills take the largest first, so that few flows go the long way, and other moves the smallest.
    pub fn pick(&self, buckets: u64, spill: bool, room: impl Fn(Rate) -> Rate, enough: Rate) -> u64 {
        let mut by_size: Vec<_> = self.of(buckets).collect();
        by_size.sort_by(|a, b| if spill { b.1.total_cmp(&a.1) } else { a.1.total_cmp(&b.1) });
        let (mut picked, mut sum) = (0, 0.0);
        for (bit, rate) in by_size {
            if sum < enough && sum + rate <= room(rate) {
                (picked, sum) = (picked | bit, sum + rate);
            }
        }
        picked
    }

    fn without_mice(&self, buckets: u64) -> u64 {
        let largest = self.of(buckets).map(|(_, rate)| rate).fold(0.0, f64::max);
        self.at_least(buckets, largest / MOUSE)
    }

    fn at_least(&self, buckets: u64, least: Rate) -> u64 {
        self.of(buckets).filter(|&(_, rate)| rate >= least).fold(0, |mask, (bit, _)| mask | bit)
    }
}

/// How to treat the room that the survey saw.
#[derive(Clone, Copy, PartialEq, Eq)]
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

    fn room(&self, hops: &[Hop], manner: Manner, need: Need, bucket: Rate) -> Rate {
        let room = |hop: &Hop| match hop.basis {
            _ if manner == Manner::Insistent => f64::INFINITY,
            Basis::Learned | Basis::Shared => ceiling(need, hop.size, bucket) - hop.load,
            _ if manner == Manner::Bold => f64::INFINITY,
            Basis::Assumed => ceiling(need, hop.size, bucket) - hop.load,
            Basis::Proven => f64::INFINITY,
        };
        hops.iter().map(room).fold(f64::INFINITY, f64::min)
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

    /// Trades of everything onto each path with a tunnel of unknown size, if an overload depends on this route.
    pub fn gambles(&self) -> Vec<Trade> {
        let dominant = |old: &Path| old.current && old.is_overloaded() && self.dominates(old);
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
        let taken = earlier.iter().fold(0, |mask, trade| mask | trade.buckets);
        let mut buckets = old.buckets & new.buckets & !taken;
        if !old.current || new.current || buckets == 0 || new.hops.iter().any(|hop| hop.to == self.me) {
            return None;
        }
        let (old_hops, fresh_hops) = self.fork(old, new);
        let fresh = &new.hops[..fresh_hops];
        let joins = fresh[fresh_hops - 1].to;
        if (new.exhausted && manner == Manner::Careful)
            || !new.delay().is_finite()
            || (joins != self.dest && joins != old.hops[old_hops - 1].to)
        {
            return None;
        }
        // Past an overloaded tunnel only the metric is known, and its prices would pass for delay.
        let cut_short = old.last().basis != Basis::Shared && ![self.dest, joins].contains(&old.last().to);
        let unsure = old_hops == old.hops.len() && cut_short;
        let spill = unsure || new.delay() + Metric(margin(new.delay()).0 / 2) >= old.delay();
        let relieves = old_hops == old.hops.len() && old.last().excess > 0.0;
        let mut enough = f64::INFINITY;
        if spill {
            enough = self.unrelieved(from, earlier);
            if !relieves || enough <= 0.0 {
                return None;
            } else if !old.is_overloaded() {
                buckets &=
                    new.gain.map_or(0, |_| self.traffic.at_least(buckets, BULK_SHARE * old.last().size));
            } else if !self.dominates(old) {
                buckets &= match new.gain {
                    None => 0,
                    Some(gain) if gain < EVERYONE_LEAVES => self.traffic.without_mice(old.buckets),
                    Some(_) => u64::MAX,
                };
            }
        }
        // Paths of ours that share a tunnel also share its room, which the grants sort out.
        let spent: Rate = earlier.iter().filter(|t| t.to == to).map(|t| self.traffic.sum(t.buckets)).sum();
        let need = match manner {
            _ if !spill && old.delay() - new.delay() > SHORTCUT.min(new.delay()) && !old.is_overloaded() => {
                Need::Shortcut
            }
            _ if !relieves || !old.is_overloaded() => Need::Wish,
            Manner::Bold => Need::LastChance,
            _ => Need::Spill,
        };
        // Traffic that will meet an overload whichever way it goes needs no room to take the short way there.
        // That frees the detour for traffic that it can really help.
        let doomed =
            spill && old.is_overloaded() && new.is_overloaded() && old.delay() > new.delay() + DOOMED;
        let fresh_hops = if doomed { 0 } else { fresh_hops };
        let room = |bucket| self.room(&fresh[..fresh_hops], manner, need, bucket) - spent;
        let buckets = self.traffic.pick(buckets, spill, room, enough);
        (buckets != 0).then_some(Trade { from, to, fresh_hops, buckets, spill, need })
    }

    /// The load that the old path has shown it can carry, which makes a fair step for a tunnel of unknown size.
    pub fn step(&self, trade: &Trade) -> Rate {
        let least = self.paths[trade.from].hops.iter().map(|hop| hop.size).fold(f64::INFINITY, f64::min);
        least.max(1.02 * self.traffic.sum(trade.buckets))
    }

    /// Delay added, summed over buckets, for each unit of relief. A detour over twice as slow goes last.
    pub fn harm(&self, trade: &Trade) -> u64 {
        let (old, new) = (&self.paths[trade.from], &self.paths[trade.to]);
        let detour = f64::from((new.delay() - old.delay()).0) + 200.0;
        let relief = self.traffic.sum(trade.buckets).min(old.last().excess) / old.last().size;
        let harm = (detour * f64::from(trade.buckets.count_ones()) / relief).min(1e12) as u64;
        if new.delay() - old.delay() > old.delay() { harm + (1 << 40) } else { harm }
    }
}
