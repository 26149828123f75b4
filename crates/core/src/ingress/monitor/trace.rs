//! How much of a suspected path's loss its own tunnels explain, as traces show it.
//!
//! A tunnel that owns up to a fault is left to the vector, and one that overflows to its owner. But an overflow explains
//! only what its excess load can have dropped.

use crate::ingress::probes::{is_same, steps};
use crate::link::NEARLY_FAILED;
use crate::map::Step;
use crate::wire::{Hop, Probe};
use crate::{Metric, Priority, Span, Time};

/// A queue or a relay's delay of this length may come with loss that is the load's doing.
const STRAINED: Span = Span::millis(10);
/// Loss that goes on for so long after a strain has another cause.
const STRAIN_COUNTS_FOR: Span = Span::secs(4);
/// The loss that a strained path is taken to have by chance.
const STRAINED_LOSS: f64 = 0.5;
/// Loss that makes a tunnel a last resort also adds more than this to its cost. A drain does not.
const HEAVY_LOSS: Metric = Metric(800_000);
/// The share of a full tunnel that each priority is sure of, with a margin for a capacity that is overrated.
const LOW_KEEPS: f64 = 0.03;
const OTHERS_KEEP: f64 = 0.33;

#[derive(Clone, Default)]
pub(super) struct Traces {
    pub steps: Vec<Step>,
    /// When the first and the last were sent that showed these steps, with no tunnel that owns up to a fault.
    pub sound: Option<(Time, Time)>,
    /// When a tunnel last showed a strain, and the greatest fullness of any that has overflowed in that strain.
    strain: Option<(Time, Option<f64>)>,
}

fn is_strained(hop: &Hop) -> bool {
    hop.full
        || hop.is_overflowing()
        || hop.cost != hop.cost.without_shunning()
        || hop.cost.plain() >= HEAVY_LOSS
        || hop.detail.is_some_and(|detail| detail.queue.max(detail.relay_delay) >= STRAINED)
}

impl Traces {
    /// Takes a trace that was `sent` at that time.
    pub fn hear(&mut self, sent: Time, probe: &Probe) {
        let (seen, is_strained) = (steps(probe.ingress, &probe.hops), probe.hops.iter().any(is_strained));
        // Once a strain is over, only the loss from then on is unexplained.
        let has_eased = !is_strained && self.strain.is_some_and(|(last, _)| sent - last >= STRAIN_COUNTS_FOR);
        if has_eased || self.sound.is_none() || !is_same(&self.steps, &seen) {
            (self.sound, self.strain) = (None, None);
        }
        if is_strained {
            let overflows = probe.hops.iter().filter(|hop| hop.is_overflowing()).map(Hop::fullness);
            self.strain = Some((sent, overflows.chain(self.overflow()).reduce(f64::max)));
        }
        let is_sound = |hop: &Hop| hop.cost < NEARLY_FAILED && hop.fits.is_none();
        let first = self.sound.map_or(sent, |(first, _)| first);
        self.sound = (probe.is_whole() && probe.hops.iter().all(is_sound)).then_some((first, sent));
        self.steps = seen;
    }

    pub fn overflow(&self) -> Option<f64> {
        self.strain?.1
    }

    /// The most of a priority's packets that the path's load may have cost. That is when the other priorities fill the
    /// line, and all the excess is this one's.
    pub fn loss_by_load(&self, priority: Priority) -> f64 {
        let kept = if priority == Priority::Low { LOW_KEEPS } else { OTHERS_KEEP };
        let excess = self.overflow().map_or(0.0, |fullness| (fullness - 1.0).max(0.0));
        self.strain.map_or(0.0, |_| (excess / (kept + excess)).max(STRAINED_LOSS))
    }
}
