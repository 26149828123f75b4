//! The flows that a full link has turned away, and whether any that it carries should make way for them.
//!
//! Whoever comes first fills a link, and one large flow with a short detour can keep out dozens of small ones
//! with long detours. So refused claims are kept as bids, and the link invites its largest flows to leave. One may
//! go only if those who take its place gain clearly more delay than it loses. Every such exchange lowers the sum of
//! all flows' delays, so the exchanges come to an end.

use std::collections::BTreeMap;

use crate::wire::Claim;
use crate::{Metric, NodeId, Rate, Span, Time};

/// A little longer than a refused claimant waits between tries.
const BID_LASTS: Span = Span::secs(20);
const MOST_BIDS: usize = 1024;
/// How many times the leaver's loss the others must gain.
const PROFIT: f64 = 1.5;
/// A flow makes way only for flows this many times smaller.
const SMALLER: f64 = 3.0;
/// What any move counts as on top of its detour, since it reorders packets and spends a hold.
const BOTHER: Metric = Metric(1_000);

#[derive(Clone, Copy, Debug)]
struct Bid {
    rate: Rate,
    /// The rate of each of its buckets, and the delay that each would save.
    bucket: Rate,
    gain: Metric,
    until: Time,
    /// Room has been made for it.
    won: bool,
}

impl Bid {
    /// The microseconds that its flows would save, added up, for each unit of room.
    fn value(&self) -> f64 {
        f64::from(self.gain.0) / self.bucket
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Bids(BTreeMap<(NodeId, NodeId), Bid>);

impl Bids {
    pub fn refused(&mut self, now: Time, claim: &Claim, gain: Metric) {
        if self.0.len() < MOST_BIDS {
            let (rate, bucket) = (claim.rate.max(1.0), claim.bucket_rate().max(1.0));
            let bid = Bid { rate, bucket, gain, until: now + BID_LASTS, won: false };
            self.0.insert((claim.claimant, claim.dest), bid);
        }
    }

    /// Forgets the claimant's bid, and says whether room had been made for it.
    pub fn withdraw(&mut self, claim: &Claim) -> bool {
        self.0.remove(&(claim.claimant, claim.dest)).is_some_and(|bid| bid.won)
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, bid| now < bid.until);
    }

    /// The room that has been made and is waiting to be taken up.
    pub fn awarded(&self) -> Rate {
        self.0.values().filter(|bid| bid.won).map(|bid| bid.rate).sum()
    }

    pub fn open(&self) -> usize {
        self.0.values().filter(|bid| !bid.won).count()
    }

    /// The bids that would make the most of `room`, each with the rate of it that fits.
    fn best(&self, mut room: Rate) -> Vec<((NodeId, NodeId), Rate)> {
        let mut open: Vec<_> =
            self.0.iter().filter(|(_, bid)| !bid.won && SMALLER * bid.bucket <= room).collect();
        open.sort_by(|(_, a), (_, b)| b.value().total_cmp(&a.value()));
        let fitting = open.into_iter().map_while(|(&key, bid)| {
            let fits = room.min(bid.rate);
            room -= bid.rate;
            (fits > 0.0).then_some((key, fits))
        });
        fitting.collect()
    }

    /// The most delay that a flow of this rate should take on to make way.
    pub fn worth(&self, rate: Rate) -> Metric {
        let gain: f64 = self.best(rate).iter().map(|(key, fits)| self.0[key].value() * fits).sum();
        Metric((gain / PROFIT).min(1e7) as u32) - BOTHER
    }

    /// A flow of this rate is making way.
    pub fn award(&mut self, now: Time, rate: Rate) {
        for (key, fits) in self.best(rate) {
            self.0
                .entry(key)
                .and_modify(|bid| (bid.won, bid.rate, bid.until) = (true, fits, now + BID_LASTS));
        }
    }
}
