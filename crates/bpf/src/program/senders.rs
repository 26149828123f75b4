//! Tells the daemon whose packets were relayed. A thin sender's are told one by one, and a thick one's in sums.

use core::sync::atomic::Ordering::Relaxed;

use super::kernel;
use crate::State;
use crate::records::Sender;
use crate::state::{entry, mix};

/// The daemon's meters of bursts resolve no shorter time.
const SUM_OVER_US: u64 = 8_000;

/// Senders that share a tally take it from each other. If two cores do so at once, a few packets may be put down to the
/// wrong one. The links' own counts are exact.
pub fn count(state: &State, now: u64, sender: Sender, [packets, bytes]: [u64; 2], longest: usize) {
    let (sender, count, longest) = (sender.pack(), packets << 32 | bytes, longest as u64);
    let tally = entry(&state.tallies, mix(mix(sender)));
    let (holder, told) = (tally.sender.load(Relaxed), tally.told.load(Relaxed));
    if holder == sender && now < told + SUM_OVER_US {
        tally.untold.fetch_add(count, Relaxed);
        if longest > tally.longest.load(Relaxed) {
            tally.longest.store(longest, Relaxed);
        }
        return;
    }
    let (mut untold, mut longest_untold) = (tally.untold.swap(0, Relaxed), tally.longest.swap(0, Relaxed));
    if holder != sender && untold != 0 {
        kernel::tell([holder, now.min(told + SUM_OVER_US), untold, longest_untold]);
        (untold, longest_untold) = (0, 0);
    }
    tally.sender.store(sender, Relaxed);
    tally.told.store(now, Relaxed);
    if !kernel::tell([sender, now, untold + count, longest.max(longest_untold)]) && untold < 1 << 44 {
        // The ring is full. The sum is kept for the next record, as long as its halves cannot overflow.
        tally.untold.fetch_add(untold + count, Relaxed);
    }
}
