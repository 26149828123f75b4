//! Measures each priority against the [policy](super::policy): whether it is within its share, and whether its firm
//! traffic fits.

use neap_core::{ByPriority, Priority, Rate, Span, Time};

use super::credit::SLICE;
use super::policy::{FITS, SHARES, Turn, rival};

/// Firm traffic ceases to fit once it is ahead of its rate by this much of the pace.
const OVERFILLS: Span = Span::millis(20);
/// A priority that has been under its share may save up this much of it, so that a frame of video leaves in one go.
const SAVINGS: Span = Span::millis(5);

#[derive(Default)]
struct Share {
    /// The bytes by which its firm traffic is ahead of its share.
    surplus: f64,
    /// The bytes by which its firm traffic and the rivals of that are ahead of the pace.
    joint_surplus: f64,
    /// What it has sent ahead of others, less its share of all that has left since.
    spent: f64,
    is_exhausted: bool,
}

#[derive(Default)]
pub(super) struct Shares {
    shares: ByPriority<Share>,
    /// When the last packet was offered.
    offered: Time,
    /// Some packet has had a priority other than normal. Until then the others need no measuring.
    is_mixed: bool,
}

impl Shares {
    fn measured(&self) -> &'static [Priority] {
        if self.is_mixed { &[Priority::High, Priority::Normal, Priority::Low] } else { &[Priority::Normal] }
    }

    #[inline]
    pub fn offered(&mut self, now: Time, rate: Rate, priority: Priority, size: usize, is_bulk: bool) {
        self.is_mixed |= priority != Priority::Normal;
        let drained = FITS * rate * (now - std::mem::replace(&mut self.offered, now)).as_secs();
        let most = 2.0 * rate * OVERFILLS.as_secs();
        let follow = |surplus: &mut f64, drained: f64, counts| {
            *surplus = ((*surplus - drained).max(0.0) + if counts { size as f64 } else { 0.0 }).min(most);
        };
        for &own in self.measured() {
            let (share, part) = (&mut self.shares[own], rival(own, priority));
            follow(&mut share.surplus, SHARES[own] * drained, own == priority && !is_bulk);
            let is_rival = part == Some(Turn::All) || part == Some(Turn::Firm) && !is_bulk;
            follow(&mut share.joint_surplus, drained, is_rival);
        }
    }

    /// Shares are earned by the bytes that leave and not by time, so they hold however late the queue is served.
    #[inline]
    pub fn sent(&mut self, rate: Rate, (priority, turn): (Priority, Turn), size: usize) {
        for &own in self.measured() {
            let (share, size) = (&mut self.shares[own], size as f64);
            if turn == Turn::Share && rival(own, priority) == Some(Turn::Share) {
                share.joint_surplus += size;
            }
            let is_charged = own == priority && turn != Turn::All;
            if SHARES[own] > 0.0 && (is_charged || share.spent > 0.0) {
                let savings = |span: Span| SHARES[own] * rate * span.as_secs();
                let spent = if is_charged { share.spent.min(savings(SAVINGS)) + size } else { share.spent };
                share.spent = (spent - SHARES[own] * size).max(0.0);
                // The gap lets a fast tunnel's priorities take turns in runs of packets.
                share.is_exhausted =
                    share.spent > savings(if share.is_exhausted { SAVINGS - SLICE } else { SAVINGS });
            }
        }
    }

    /// Call this when the queue has pace to spare. Nobody is then waiting for what a priority has spent.
    pub fn forgive(&mut self) {
        self.shares.values_mut().for_each(|share| (share.spent, share.is_exhausted) = (0.0, false));
    }

    pub fn allows(&self, rate: Rate, (priority, turn): (Priority, Turn)) -> bool {
        match turn {
            Turn::Share => !self.shares[priority].is_exhausted,
            Turn::Firm => self.shares[priority].joint_surplus < rate * OVERFILLS.as_secs(),
            Turn::All => true,
        }
    }

    /// Whether the priority's firm traffic fits beside its rivals, or at least within its own share.
    pub fn firm_fits(&self, rate: Rate, priority: Priority) -> bool {
        self.allows(rate, (priority, Turn::Firm))
            || SHARES[priority] > 0.0 && self.shares[priority].surplus < rate * OVERFILLS.as_secs()
    }
}
