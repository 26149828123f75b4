//! Learns which tunnels lose packets together, from what the egress counts of originals and copies.
//!
//! Losses come in bursts, so one unlucky coincidence loses dozens of packets on both paths, and a test that counts packets
//! would be fooled. This one bets instead. If in one interval the two paths lose `a` and `b` of `n` packets independently,
//! they lose `a·b/n` together on average, however bursty they are. So the ratio of what they did lose together to that is a
//! fair bet, and by Ville's inequality the winnings from any one start reach [`PROOF`] with a chance of at most its inverse.

use std::collections::BTreeMap;

use crate::map::{Step, Tunnel};
use crate::vector::is_short;
use crate::{CopyCount, Span, Time};

/// The share of the winnings that is staked on each interval in which both paths lose something.
const STAKE: f64 = 0.25;
/// The most by which one interval multiplies them, so that proof takes at least three coincidences.
const MOST_GAIN: f64 = 15.0;
const PROOF: f64 = 1000.0;
/// Copies are dark if under a quarter of at least so many have arrived.
const LEAST_PACKETS: u32 = 16;
/// How long two tunnels are remembered to lose together. The underlay may have changed by then.
const REMEMBERED_FOR: Span = Span::secs(3600);
const MOST_PAIRS: usize = 4096;

/// What the counts have shown of a pair of paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    LoseTogether,
    /// The originals arrive, and the copies do not.
    CopiesDark,
}

/// The evidence on one pair of paths.
#[derive(Clone, Debug, Default)]
pub(super) struct Evidence {
    /// The counts at the start of the present interval.
    start: Option<CopyCount>,
    winnings: f64,
    /// The last interval has shown [`Finding::CopiesDark`].
    pub is_dark: bool,
}

impl Evidence {
    /// Begins a new interval and a new bet on the same paths.
    pub fn begin_again(&mut self) {
        (self.start, self.winnings) = (None, 0.0);
    }

    pub fn hear(&mut self, count: CopyCount) -> Option<Finding> {
        let start = *self.start.get_or_insert(count);
        let since = |field: fn(CopyCount) -> u32| field(count).wrapping_sub(field(start));
        let (sent, arrived) = (
            since(|it| it.numbered),
            [since(|it| it.originals), since(|it| it.copies), since(|it| it.delivered)],
        );
        if sent < LEAST_PACKETS {
            return None;
        }
        self.start = Some(count);
        // Counts that have gone back are those of an egress that has restarted.
        if arrived.into_iter().chain([sent]).any(|it| it > u32::MAX / 2) {
            return None;
        }
        let [first, second, both] = arrived.map(|it| f64::from(sent.saturating_sub(it)) / f64::from(sent));
        if first > 0.0 && second > 0.0 {
            let ratio = both.min(first).min(second) / (first * second);
            self.winnings = self.winnings.max(1.0) * (1.0 - STAKE + STAKE * ratio).min(MOST_GAIN);
        }
        self.is_dark = second > 0.75 && first < 0.25;
        match () {
            () if self.is_dark => Some(Finding::CopiesDark),
            () => (self.winnings >= PROOF).then_some(Finding::LoseTogether),
        }
    }
}

/// The pairs of tunnels that may lose together: one that originals took, and one that their copies took.
#[derive(Clone, Default)]
pub(super) struct Suspects {
    until: BTreeMap<Tunnel, BTreeMap<Tunnel, Time>>,
}

/// The path's tunnels between sites, or all of them if it has none such.
fn long_tunnels(path: &[Step]) -> impl Iterator<Item = Tunnel> {
    let has_long = path.iter().any(|step| !is_short(step.cost));
    path.iter().filter(move |step| !has_long || !is_short(step.cost)).map(|step| step.tunnel)
}

impl Suspects {
    /// The counts do not say which tunnels of the two paths are to blame, so all pairs are suspected.
    pub fn add(&mut self, now: Time, first: &[Step], second: &[Step]) {
        self.until.values_mut().for_each(|others| others.retain(|_, until| now < *until));
        self.until.retain(|_, others| !others.is_empty());
        if self.until.values().map(BTreeMap::len).sum::<usize>() < MOST_PAIRS {
            for tunnel in long_tunnels(first) {
                self.until
                    .entry(tunnel)
                    .or_default()
                    .extend(long_tunnels(second).map(|it| (it, now + REMEMBERED_FOR)));
            }
        }
    }

    /// The tunnels that may lose together with one of the path's.
    pub fn beside(&self, now: Time, path: &[Step]) -> impl Iterator<Item = Tunnel> {
        let pairs = path.iter().filter_map(|step| self.until.get(&step.tunnel)).flatten();
        pairs.filter(move |(_, until)| now < **until).map(|(&tunnel, _)| tunnel)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The first finding on a flow of 100 packets a second, and after how many seconds it came. The first path, the
    /// second and both together each lose their share in bursts of ten packets on average.
    fn first_finding(seed: u64, losses: [f64; 3], seconds: u32) -> Option<(Finding, u32)> {
        let (mut rng, mut evidence) = (ChaCha8Rng::seed_from_u64(seed), Evidence::default());
        let (mut count, mut bursts) = (CopyCount::default(), [false; 3]);
        (0..seconds).step_by(3).find_map(|second| {
            for _ in 0..300 {
                for (burst, loss) in bursts.iter_mut().zip(losses) {
                    *burst = rng.random_bool(if *burst { 0.9 } else { (0.1 * loss / (1.0 - loss)).min(1.0) });
                }
                let [original, copy] = [0, 1].map(|path| !bursts[path] && !bursts[2]);
                count.numbered += 1;
                count.originals += u32::from(original);
                count.copies += u32::from(copy);
                count.delivered += u32::from(original || copy);
            }
            Some((evidence.hear(count)?, second))
        })
    }

    #[test]
    fn bursts_that_coincide_by_chance_seldom_pass_for_shared_ones() {
        let accused = (0..200).filter_map(|seed| first_finding(seed, [0.02, 0.02, 0.0], 1800)).count();
        assert!(accused <= 6, "{accused} of 200 pairs in half an hour");
    }

    #[test]
    fn shared_bursts_are_found_after_a_few() {
        let mut seconds = Vec::new();
        for seed in 0..100 {
            let (finding, after) = first_finding(seed, [0.01, 0.01, 0.01], 600).unwrap();
            assert_eq!(finding, Finding::LoseTogether);
            seconds.push(after);
        }
        seconds.sort_unstable();
        assert!(seconds[50] < 60, "{seconds:?}");
    }

    #[test]
    fn dark_copies_are_found_at_once_and_a_restart_shows_nothing() {
        assert_eq!(first_finding(1, [0.0, 0.99, 0.0], 9), Some((Finding::CopiesDark, 3)));
        let mut evidence = Evidence::default();
        for (numbered, copies) in [(5000, 100), (200, 200), (400, 400)] {
            assert_eq!(
                evidence.hear(CopyCount { numbered, originals: numbered, copies, delivered: numbered }),
                None
            );
        }
    }
}
