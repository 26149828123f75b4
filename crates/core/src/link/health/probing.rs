//! Decides which padding and beats test a link for loss.
//!
//! Any lost data makes us send a packet of padding, and lost padding makes us send more. So even a fault that only one
//! thin flow meets is found.
//!
//! Invariant: padding is sent only after data or padding was lost, on a lossy link, once in an epoch, after a failure
//! near by, or now and then on an idle link of a node that has traffic, and never faster than its [`Ration`].

use super::levels::{ALARMING, TOLERATED};
use super::ration::Ration;
use super::shape::Shape;
use super::{ABOUT_HALF, Health};
use crate::link::liveness::{HELLO_INTERVAL, TICK};
use crate::link::sample::Sample;
use crate::{Span, Time};

/// The size of the padding that tests a link once in each epoch. It is the size that every IPv6 path must carry.
const FIRST_SHAPE: usize = 1280;
/// The size of the padding that tests an idle link. If it passes, larger packets can at least cross in pieces.
const IDLE_SHAPE: usize = 500;
/// The time between those tests. Routes that leave a fault which they find still do so as part of its repair.
const BETWEEN_IDLE_TESTS: Span = Span::secs(7);
/// The least time between two packets of padding, which bounds the number of small ones.
const LEAST_GAP: Span = Span::millis(6);
/// The time between packets of padding on a link that loses data but passes the padding. It is short enough
/// that a thin flow is still repaired within 10 s.
const BETWEEN_TESTS: Span = Span::secs(3);
/// So many packets of padding test a link whose traffic has left while it was losing over half. If that loss is the
/// tunnel's own, they all pass once in 250 times at most.
const RETESTS: f64 = 8.0;
/// The gap between packets of padding on a lossy link while none of them pass.
const LONGEST_GAP: Span = Span::secs(2);
/// A link is tested for the failures of other tunnels at most this often.
const BETWEEN_SUSPICIONS: Span = Span::secs(4);

/// Why tests must be sparing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Restraint {
    #[default]
    None,
    /// Traffic fills the link. It measures the link, and more tests would only overfill it.
    Full,
    /// No hello gets through, so nothing would show that the tests are what keeps them out.
    Unechoed,
    /// The link's own segments fill it. Small packets would take the room in its queue that those need.
    Narrow,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Probing {
    restraint: Restraint,
    shape: Shape,
    /// Data has been lost since padding last left.
    untested: bool,
    /// Over half of the data has been lost, and so many packets of data or padding have yet to pass to show that this
    /// is over.
    retests: f64,
    /// The last sample had no data.
    is_idle: bool,
    /// The last sample lost so much that few hellos will be echoed, but the link has not yet been found lossy.
    alarmed: bool,
    /// When padding last left.
    padding_sent: Time,
    /// The time that the ration needs to pay for that packet.
    padding_cost: Span,
    ration: Ration,
    /// The padding that tests each new epoch has yet to be sent.
    owes_test: bool,
    /// The link has just lost over half of its data of this size, and the node's other links are yet to be told.
    dark_shape: Option<usize>,
    /// Until this time the link is not tested again for the failure of another tunnel.
    suspected_until: Time,
}

impl Probing {
    /// Takes every sample, whatever explains its loss.
    pub fn count(&mut self, sample: &Sample) {
        let data = sample.data + sample.padding;
        self.retests = match () {
            () if sample.data.lost > 1.0 && sample.data.share() > ABOUT_HALF => RETESTS,
            () if data.lost > 0.0 => self.retests,
            () => (self.retests - data.packets).max(0.0),
        };
        self.is_idle = sample.data.packets == 0.0;
    }

    /// Makes one packet of padding of this size due at once.
    fn test(&mut self, size: usize) {
        (self.shape, self.untested, self.padding_sent) = (Shape::of(size), true, Time(0));
    }

    pub fn forget_suspicion(&mut self) {
        (self.untested, self.alarmed) = (false, false);
    }

    /// Notes that over half of the data has just begun to be lost.
    pub fn went_dark(&mut self) {
        self.dark_shape = Some(self.shape.size());
    }

    /// Whether a hole that passes packets of up to this size explains the loss. If so, smaller ones are tested next.
    pub fn blames_hole(&mut self, fits: u16) -> bool {
        let is_explained = self.shape.size() > fits.into();
        if is_explained {
            (self.untested, self.alarmed, self.padding_sent) = (true, false, Time(0));
        }
        is_explained
    }
}

impl Health {
    pub fn restrain_tests(&mut self, restraint: Restraint) {
        self.probing.restraint = restraint;
    }

    /// Lets the ration follow a sample. Queues of up to `noise` may be mere jitter.
    pub(super) fn ration_tests(&mut self, now: Time, sample: &Sample, noise: Span) {
        let is_hurried =
            self.beats_are_hurried() || self.padding_gap().is_some_and(|gap| gap < HELLO_INTERVAL);
        self.probing.ration.sample(now, sample, is_hurried, noise);
    }

    /// Calls for tests of the loss in a sample, which our load does not explain.
    pub(super) fn pursue(&mut self, sample: &Sample) {
        let (is_lossy, probing) = (self.is_lossy(), &mut self.probing);
        probing.alarmed = !is_lossy && sample.all.lost > 2.0 && sample.all.share() > ALARMING;

        probing.shape.hear_padding(sample.padding);
        if sample.lost_size.is_some() {
            let is_same_trouble = probing.untested || self.padding.is_suspect() || is_lossy;
            probing.shape.data_was_lost(sample, is_same_trouble);
            probing.untested = true;
        }
    }

    /// Calls for a test of the link. Anything may have happened to the tunnel while it was down, or before
    /// this node started. If traffic `is_waiting`, the test begins at once and is repeated until it has passed.
    pub fn begin_epoch(&mut self, is_waiting: bool) {
        self.probing.owes_test = true;
        if is_waiting {
            (self.probing.retests, self.probing.is_idle) = (self.probing.retests.max(1.0), true);
            self.test_once(false);
        }
    }

    /// Makes the padding that tests this epoch due, unless that has been done. If the link is `sending` data,
    /// the data is the test.
    pub fn test_once(&mut self, sending: bool) {
        if std::mem::take(&mut self.probing.owes_test) && !sending && !self.is_lossy() {
            self.probing.test(FIRST_SHAPE);
        }
    }

    /// Makes one packet of padding due on a link that has no data, if it has had no test for some seconds. A fault that
    /// only data meets is then known before a repair or a gain sends traffic there.
    pub fn test_idle(&mut self, now: Time) {
        if now - self.probing.padding_sent >= BETWEEN_IDLE_TESTS && self.padding_gap().is_none() {
            self.probing.test(IDLE_SHAPE);
        }
    }

    pub fn take_dark_shape(&mut self) -> Option<usize> {
        self.probing.dark_shape.take()
    }

    /// Makes one packet of padding due, and returns whether it did. Tunnels often fail together, behind one
    /// provider. If only traffic tested them, a flow would find them one after another.
    pub fn test_beside_failure(&mut self, now: Time, shape: Option<usize>) -> bool {
        let tests = now >= self.probing.suspected_until && !self.is_lossy() && !self.padding.is_suspect();
        if tests {
            self.probing.test(shape.unwrap_or(FIRST_SHAPE));
            self.probing.suspected_until = now + BETWEEN_SUSPICIONS;
        }
        tests
    }

    /// When the next packet of padding should leave.
    pub fn padding_due(&self) -> Time {
        let least = match self.probing.restraint {
            Restraint::Unechoed | Restraint::Narrow => LONGEST_GAP.max(self.probing.padding_cost),
            Restraint::None | Restraint::Full => self.probing.padding_cost,
        };
        self.padding_gap().map_or(Time::NEVER, |gap| self.probing.padding_sent + gap.max(least))
    }

    /// The time that is wanted between two packets of padding, if any are wanted.
    fn padding_gap(&self) -> Option<Span> {
        Some(match () {
            () if self.padding.is_suspect() => Span::ZERO,
            () if self.is_lossy() && self.probing.restraint == Restraint::Full => LONGEST_GAP,
            () if self.of_data.is_in_doubt(self.bursts.feared()) => Span::ZERO,
            // Padding speeds up as it passes, so a tunnel that stays broken is sent next to nothing. Beats cost
            // less, and as long as they are lost too they are measure enough.
            () if self.of_data.loss > TOLERATED.max(2.0 * self.of_all.loss) => {
                LONGEST_GAP / (1 + self.of_data.better.tally.packets as u64).saturating_pow(2)
            }
            () if self.is_lossy() => LONGEST_GAP,
            // An overload may have excused that loss, and the traffic would come back to find out that it was the
            // tunnel's.
            () if self.probing.is_idle && self.probing.retests > 0.0 => HELLO_INTERVAL,
            () if self.probing.untested => BETWEEN_TESTS,
            () => return None,
        })
    }

    /// The size that padding should have, where zero means the smallest. It may be too large, because of
    /// racing counts or a faulty neighbour, so the caller must bound it.
    pub fn shape(&self) -> usize {
        if self.of_data.has_proven_size() {
            return 0;
        }
        self.probing.shape.size().min(self.fits.map_or(usize::MAX, usize::from))
    }

    /// Notes padding of so many `bytes`.
    pub fn padding_left(&mut self, now: Time, bytes: usize) {
        (self.probing.padding_sent, self.probing.padding_cost) =
            (now, LEAST_GAP.max(self.probing.ration.time_for(bytes)));
        self.probing.untested = false;
    }

    /// Whether hellos should be hurried, and answered at once.
    pub fn is_alarmed(&self) -> bool {
        self.probing.alarmed
    }

    /// How many small packets to send in each tick that has no data, to measure how much the link loses.
    pub fn beats_wanted(&self) -> u8 {
        if self.probing.restraint == Restraint::Narrow || self.probing.ration.holds() && !self.probing.is_idle
        {
            // The segments or the data measure the link, and beats may be why it loses them.
            0
        } else if self.beats_are_hurried() && self.probing.restraint != Restraint::Unechoed {
            self.probing.ration.beats()
        } else {
            (self.is_lossy() || self.all.is_suspect()).into()
        }
    }

    fn beats_are_hurried(&self) -> bool {
        let (burst, is_lossy) = (self.bursts.feared(), self.is_lossy());
        let is_open = self.of_all.is_in_doubt(burst) || !is_lossy && self.all.is_likely(TOLERATED, burst);
        // More packets in a tick say no more of a link whose bursts are longer than that.
        is_open && !(is_lossy && self.probing.restraint == Restraint::Full) && self.bursts.seen() < TICK / 2
    }
}
