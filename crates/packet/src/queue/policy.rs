//! How the priorities share a paced tunnel. The queue follows these rules packet by packet. [`allot`] applies the same
//! rules to rates, for the simulator and for the queue's reports to admission.
//!
//! As with the tins of CAKE, high priority goes first only within its share, and is demoted beyond it. Low priority
//! has a small share too, so it is never starved. *Firm* traffic is all but bulk.

use neap_core::Priority::{self, High, Low, Normal};
use neap_core::{ByPriority, HIGH_SHARE, Rate, Unyielding};

/// The share of the pace that each priority may send in its [`Turn::Share`].
pub(super) const SHARES: ByPriority<f64> = ByPriority { high: HIGH_SHARE, normal: 0.0, low: 1.0 / 16.0 };
/// Firm traffic *fits* a rate while it takes less than this share of it.
pub(super) const FITS: f64 = 0.97;
/// Bulk is in the way of low priority once that loses this share of the pace in firm traffic. Light TCP flows count as
/// firm too, and always lose a little.
const SQUEEZED: f64 = 0.01;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    /// Any traffic, up to the priority's part of [`SHARES`].
    Share,
    /// Firm traffic, provided that it fits the pace beside its [rivals](rival).
    Firm,
    /// All the traffic that is left.
    All,
}

/// Each turn gets what those before it have left. High priority has a turn for firm traffic because normal priority
/// has: otherwise marking a heavy call would make it lose to bulk that it passes unmarked.
pub(super) const TURNS: [(Priority, Turn); 7] = [
    (High, Turn::Share),
    (Normal, Turn::Firm),
    (High, Turn::Firm),
    (Low, Turn::Share),
    (Normal, Turn::All),
    (High, Turn::All),
    (Low, Turn::All),
];

/// The part of the `other` priority's traffic beside which the firm traffic of `own` has to fit.
pub(super) const fn rival(own: Priority, other: Priority) -> Option<Turn> {
    match (own, other) {
        (High | Normal, Low) => None,
        (Normal, High) => Some(Turn::Share),
        (High, High | Normal) | (Normal, Normal) | (Low, Low) => Some(Turn::Firm),
        (Low, High | Normal) => Some(Turn::All),
    }
}

/// What one priority offers a tunnel, in the same unit as the pace.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    pub firm: Rate,
    pub bulk: Rate,
}

/// What one priority gets of the pace.
#[derive(Clone, Copy, Debug)]
pub struct Allotment {
    /// The most that it may send. If all its demand is met, this is the whole pace.
    pub rate: Rate,
    /// Its firm traffic fits, and so goes before its bulk.
    pub firm_fits: bool,
}

/// Shares out the pace, and says how much of the bulk is in the way of firm traffic.
pub fn allot(pace: Rate, demands: ByPriority<Demand>) -> (ByPriority<Allotment>, Unyielding) {
    let part = |priority, turn| {
        let Demand { firm, bulk } = demands[priority];
        match turn {
            Turn::Share => (firm + bulk).min(SHARES[priority] * pace),
            Turn::Firm => firm,
            Turn::All => firm + bulk,
        }
    };
    let fits = ByPriority::from_fn(|own| {
        let rivals = demands.iter().filter_map(|(other, _)| Some(part(other, rival(own, other)?)));
        rivals.sum::<Rate>() < FITS * pace
    });
    let mut sent = ByPriority::<Rate>::default();
    let left_for = |sent: &ByPriority<Rate>, own| {
        pace - sent.iter().filter(|it| it.0 != own).map(|it| it.1).sum::<Rate>()
    };
    for (priority, turn) in TURNS.into_iter().filter(|&(priority, turn)| turn != Turn::Firm || fits[priority])
    {
        sent[priority] = part(priority, turn).min(left_for(&sent, priority)).max(sent[priority]);
    }
    let allotments = ByPriority::from_fn(|it| Allotment {
        rate: if sent[it] < part(it, Turn::All) { left_for(&sent, it) } else { pace },
        firm_fits: fits[it] || demands[it].firm < FITS * SHARES[it] * pace,
    });
    let to_any = (part(High, Turn::Share) - demands.high.firm).max(0.0);
    let is_squeezed = demands.low.firm - sent.low > SQUEEZED * pace;
    let to_low = if is_squeezed { (demands.high.bulk + demands.normal.bulk - to_any).max(0.0) } else { 0.0 };
    (allotments, Unyielding { to_any, to_low })
}

/// How much of a tunnel's bulk is in the way of firm traffic, given each tenant's part of the pace and its demands.
/// No tenant's bulk makes way for firm traffic that is beyond another's part.
pub(super) fn unyielding(pace: Rate, tenants: &[(Rate, ByPriority<Demand>)]) -> Unyielding {
    let is_squeezed = |(part, demands): &(Rate, ByPriority<Demand>)| {
        demands.values().map(|it| it.firm).sum::<Rate>() - part > SQUEEZED * pace
    };
    let any_is_squeezed = tenants.iter().any(is_squeezed);
    let each =
        tenants.iter().map(|tenant @ &(part, demands)| match any_is_squeezed && !is_squeezed(tenant) {
            true => Unyielding { to_any: demands.values().map(|it| it.bulk).sum(), to_low: 0.0 },
            false => allot(part, demands).1,
        });
    each.fold(Unyielding::default(), |sum, it| Unyielding {
        to_any: sum.to_any + it.to_any,
        to_low: sum.to_low + it.to_low,
    })
}
