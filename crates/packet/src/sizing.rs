//! Finds out whether a tunnel silently drops large datagrams, and what size it does carry.
//!
//! Only a tunnel that is sending large datagrams is tested, at the size of its largest. Each try is a probe of
//! that size with a tiny one behind it. An answer to the tiny one alone is a miss; no answer at all says nothing
//! about size. So neither a dead tunnel nor a neighbour that knows no probes is taken for a narrow one.
//!
//! A few coarse sizes are tried beside it, and steps of each power of two from the largest that has passed, which
//! close in on the exact size whatever is lost or late. A tunnel that is known to be narrow is tested with one try.
//!
//! A flow that takes a new path reaches each tunnel only once the one before has begun to cut. So a size that is new to a
//! tunnel is cut after a few misses, which take two turns, and the verdict follows while the flow goes on.
//!
//! All of a node's probes share one [`ProbeBudget`], from which its tunnels are served in the order of [`Sizing::due`].

use neap_core::{Span, Time};

use crate::kind::{SIZE_ANSWER, SIZE_PROBE};
use crate::pieces::{LEAST_LIMIT, LONGEST};

/// The kind, the test's number and the probe's size. It is also the whole of a tiny probe, and of an answer.
pub const HEADER: usize = 4;
/// Every IP path should carry this much. One that does not is broken, and good only as a last resort.
pub const SAFE: usize = 512;
/// The sizes to fall back to. Few are needed, as a datagram just over the limit is cut in halves anyway.
const RUNGS: [usize; 4] = [1340, 1200, 900, SAFE];
/// Chance explains this many misses in a row once in 4,000 tests even if half of all packets are lost.
const MISSES: u8 = 12;
/// Tunnels often narrow together, behind one provider, and the budget cannot pay for [`MISSES`] on each in
/// time. So once one of a node's tunnels is all but sure to be narrow, this many misses do for the others.
const FEW_MISSES: u8 = 3;
/// For how long they do.
const TOGETHER: Span = Span::secs(10);
/// Nor can it pay for a few misses on dozens. So once this many tunnels have narrowed together, the others that send such
/// datagrams cut them too, until their own tests end.
const SEVERAL: usize = 3;
/// The longest step is 256 bytes.
const STEPS: u32 = 9;
/// The exact size is sought only under this, so that the steps to it stay cheap.
const EXACT_UNDER: usize = 1500;
const TRIES_AT_ONCE: u8 = 4;
const MOST_TRIES: u8 = 48;
const EVERY: Span = Span::secs(5);
/// A narrow tunnel that has been mended may be the only way left.
const NARROW_EVERY: Span = Span::secs(2);
/// How long the first try, or the last, may stay unanswered.
const PATIENCE: Span = Span::secs(1);
/// A node's probes take this many bytes a second at most, with their headers.
const BUDGET: u64 = 24_000;
/// What may be sent at once, which is more than the largest round of probes.
const BURST_BYTES: u64 = 64_000;
/// A smaller probe is charged as this many bytes, which bounds the number of packets too.
const LEAST_CHARGE: usize = 200;

#[derive(Clone, Default)]
pub struct Sizing {
    /// What the tunnel carries, and a size that it does not.
    narrow: Option<(usize, usize)>,
    /// The largest datagram since the last test began, and the size of that test.
    largest: usize,
    tested: usize,
    /// The host cuts larger datagrams in any case, so they need no test.
    ceiling: Option<usize>,
    /// The size of the last test that passed, or any lower ceiling that there has been since.
    proven: usize,
    next_test: Time,
    /// The last test changed what the tunnel is known to carry.
    closing_in: bool,
    number: u8,
    test: Option<Test>,
    /// When the last test that found no limit sent its last try.
    checked: Time,
    /// When the tunnel was last found to have become narrow.
    narrowed: Option<Time>,
    /// The limit of other tunnels that is used until this one has been tested, and when they began to narrow.
    precaution: Option<(usize, Time)>,
}

#[derive(Clone)]
struct Test {
    due: Time,
    tries: u8,
    last_try: Time,
    misses: u8,
    /// The number of misses that shows the tunnel to be narrow.
    needed: u8,
    passed: usize,
    /// The last test was of a smaller size, or the tunnel has been idle since.
    is_new: bool,
}

/// The answer to a probe.
pub fn answer(probe: &[u8]) -> Option<[u8; HEADER]> {
    let &[SIZE_PROBE, number, high, low] = probe.first_chunk()? else { return None };
    Some([SIZE_ANSWER, number, high, low])
}

fn rung_for(size: usize) -> usize {
    RUNGS.into_iter().find(|&rung| rung <= size).unwrap_or(LEAST_LIMIT)
}

impl Sizing {
    /// What the tunnel carries and a size that it does not, for the next daemon to [`resume`](Self::resume) from.
    pub fn narrow(&self) -> Option<(usize, usize)> {
        self.narrow
    }

    /// Starts with a tunnel that was narrow. It is tested again at once.
    pub fn resume((carries, failed): (usize, usize)) -> Self {
        Self { narrow: Some((carries, failed.min(LONGEST))), ..Self::default() }
    }

    /// The largest datagram that the tunnel has been seen to carry, if it drops larger ones.
    pub fn carries(&self) -> Option<usize> {
        self.narrow.map(|(carries, _)| carries)
    }

    /// Datagrams larger than this are to be cut into pieces, if only as a precaution.
    pub fn cut_at(&self) -> Option<usize> {
        let doubted = self.test.as_ref().filter(|it| it.is_new && it.misses >= FEW_MISSES);
        self.limit().or(self.precaution.map(|(limit, _)| limit)).or(doubted.map(|it| rung_for(it.passed)))
    }

    /// Datagrams larger than this must be cut into pieces.
    pub fn limit(&self) -> Option<usize> {
        self.carries().map(rung_for)
    }

    /// When the test that is under way fell due, or else when the next one does.
    pub fn due(&self) -> Time {
        self.test.as_ref().map_or(self.next_test, |test| test.due)
    }

    /// Notes that a datagram of this size was sent, uncut.
    pub fn note(&mut self, size: usize) {
        self.largest = self.largest.max(size.min(LONGEST));
    }

    /// The largest size that the tunnel should be tested for.
    pub fn wanted(&self) -> usize {
        self.largest.max(self.narrow.map_or(0, |(_, failed)| failed))
    }

    /// The size of the test that is under way, if a probe of it has been missed.
    pub fn missed(&self) -> Option<usize> {
        self.test.as_ref().filter(|it| it.misses > 0).map(|_| self.tested)
    }

    /// Whether a datagram over this size has passed since the ceiling was last as low.
    pub fn has_passed_over(&self, size: usize) -> bool {
        self.proven > size
    }

    /// Sets the largest datagram that the host would send whole. A test of a larger one begins again at that size.
    pub fn set_ceiling(&mut self, ceiling: usize) {
        (self.ceiling, self.proven) = (Some(ceiling), self.proven.min(ceiling));
        if let Some(test) = self.test.take_if(|_| self.tested > ceiling) {
            (self.largest, self.tested, self.next_test) = (self.largest.max(self.tested), 0, test.due);
        }
    }

    /// Call this every few hundred milliseconds, with the largest datagram, uncut, since the last call.
    pub fn poll(&mut self, now: Time, largest: usize, mut send: impl FnMut(&[u8])) {
        self.note(largest);
        let ceiling = self.ceiling.unwrap_or(usize::MAX);
        if self.test.is_none()
            // Large datagrams may have left a narrow tunnel, and would not come back untested.
            && (self.largest > LEAST_LIMIT || self.narrow.is_some())
            && (now >= self.next_test || self.largest.min(ceiling) > self.tested)
        {
            let is_new = self.wanted().min(ceiling) > self.tested;
            (self.tested, self.largest) = (self.wanted().min(ceiling), 0);
            let due = self.next_test.min(now);
            (self.number, self.next_test) = (self.number.wrapping_add(1), now + EVERY);
            self.test = Some(Test {
                due,
                tries: 0,
                last_try: now,
                misses: 0,
                needed: MISSES,
                passed: LEAST_LIMIT,
                is_new,
            });
        } else if self.test.is_none() && now >= self.next_test {
            self.tested = 0;
        }
        let Some(test) = &mut self.test else { return };
        let overdue = now - test.last_try >= PATIENCE;
        let tries = match *test {
            Test { tries: MOST_TRIES.., .. } => {
                self.checked = self.test.take_if(|_| overdue).map_or(self.checked, |test| test.last_try);
                return;
            }
            Test { misses: 1.., .. } => TRIES_AT_ONCE.min(test.needed - test.misses),
            Test { tries, .. } if tries == 0 || overdue => 1,
            _ => return,
        };
        (test.tries, test.last_try) = (test.tries + tries, now);
        let known = self.narrow.filter(|_| test.misses == 0).map(|(carries, _)| carries);
        // If a rung passes, that settles the limit, and a later test can close in. So the rungs are tried first.
        let from = known.or((test.misses > 1 && test.passed < SAFE).then_some(test.passed));
        let longest = if self.closing_in || known.is_none() { STEPS } else { 1 };
        let steps = from.into_iter().flat_map(|from| (0..=longest).map(move |power| from + (1 << power) / 2));
        let steps = steps.filter(|&size| size < EXACT_UNDER);
        let rungs = RUNGS.into_iter().filter(|&rung| test.misses > 0 && test.passed < rung);
        // A shallow queue drops the end of a burst, and with it the tiny probe that makes a try count. So only a test's
        // very first try leads with the smaller sizes. Later rounds begin with a bare try, and the size that is needed next.
        let full_turn = if test.tries == tries { 0 } else { 1 };
        let next = known.or(rungs.clone().min()).filter(|&size| size < self.tested);
        let smaller = |turn| {
            // The safe size goes with every try, since to lose it by chance would make the tunnel a last resort.
            let rungs = rungs.clone().filter(move |&rung| turn == full_turn || turn > 0 && rung == SAFE);
            steps.clone().filter(move |_| turn == full_turn).chain(rungs).filter(|&size| size < self.tested)
        };
        // The largest goes first, so that such a queue does not pass for a narrow place.
        let sizes = |turn| {
            [self.tested]
                .into_iter()
                .chain(smaller(turn))
                .chain([HEADER])
                .chain(next.filter(|_| turn < full_turn))
        };
        let mut probe = Vec::new();
        for size in (0..tries).flat_map(sizes) {
            let [high, low] = (size as u16).to_be_bytes();
            probe.clear();
            probe.extend([SIZE_PROBE, self.number, high, low]);
            probe.resize(size, 0);
            send(&probe);
        }
    }

    pub fn answered(&mut self, answer: &[u8]) {
        let known = self.carries();
        let (Some(&[_, number, high, low]), Some(test)) = (answer.first_chunk(), &mut self.test) else {
            return;
        };
        match usize::from(u16::from_be_bytes([high, low])) {
            _ if number != self.number => {}
            size if size >= self.tested => {
                (self.checked, self.proven) = (test.last_try, self.tested);
                (self.narrow, self.test) = (None, None)
            }
            HEADER if test.misses + 1 >= test.needed || known.is_some_and(|known| test.passed >= known) => {
                self.narrowed = if known.is_none() { Some(test.last_try) } else { self.narrowed };
                self.closing_in = known != Some(test.passed);
                self.next_test = test.last_try + if self.closing_in { Span::ZERO } else { NARROW_EVERY };
                (self.narrow, self.test) = (Some((test.passed, self.tested)), None)
            }
            HEADER => test.misses += 1,
            size => test.passed = test.passed.max(size),
        }
    }
}

/// Gives and lifts the precautions of all of a node's tunnels. Returns whether any [`Sizing::cut_at`] has changed.
pub fn take_precautions<'a>(now: Time, sizings: impl Iterator<Item = &'a mut Sizing>) -> bool {
    let sizings: Vec<_> = sizings.collect();
    let lately =
        sizings.iter().filter_map(|it| it.limit().zip(it.narrowed)).filter(|(_, at)| now - *at < TOGETHER);
    let shared =
        lately.clone().reduce(|a, b| (a.0.min(b.0), a.1.min(b.1))).filter(|_| lately.count() >= SEVERAL);
    let mut changed = false;
    for sizing in sizings {
        let (before, at_stake) =
            (sizing.cut_at(), sizing.test.as_ref().map_or(0, |_| sizing.tested).max(sizing.largest));
        let precaution = sizing.precaution.or(shared.filter(|&(limit, _)| at_stake > limit));
        sizing.precaution =
            precaution.filter(|&(_, since)| sizing.narrow.is_none() && sizing.checked < since);
        changed |= sizing.cut_at() != before;
    }
    changed
}

/// The bound on all of a node's probes.
#[derive(Clone, Default)]
pub struct ProbeBudget {
    paid_until: Time,
    /// Until this time, [`FEW_MISSES`] show a tunnel to be narrow.
    hasty_until: Time,
}

impl ProbeBudget {
    /// Polls a tunnel that adds `overhead` to each datagram, and gives its probes. If they cannot be afforded yet,
    /// nothing is sent, and the tunnels that are due later must wait too.
    pub fn poll(&mut self, now: Time, sizing: &mut Sizing, overhead: usize) -> Option<Vec<Vec<u8>>> {
        match &mut sizing.test {
            Some(test) if test.misses >= MISSES - TRIES_AT_ONCE => self.hasty_until = now + TOGETHER,
            Some(test) if now < self.hasty_until && sizing.narrow.is_none() => {
                test.needed = FEW_MISSES.max(test.misses + 1);
            }
            _ => {}
        }
        let (mut polled, mut probes) = (sizing.clone(), Vec::new());
        polled.poll(now, 0, |probe| probes.push(probe.to_vec()));
        let charge: usize = probes.iter().map(|probe| (probe.len() + overhead).max(LEAST_CHARGE)).sum();
        self.pay(now, charge).then(|| {
            *sizing = polled;
            probes
        })
    }

    /// Takes so many bytes, if they can be afforded.
    pub fn pay(&mut self, now: Time, bytes: usize) -> bool {
        let paid_until = self.paid_until.max(now) + Span::secs(bytes as u64) / BUDGET;
        let can_afford = paid_until - now <= Span::secs(BURST_BYTES) / BUDGET;
        self.paid_until = if can_afford { paid_until } else { self.paid_until };
        can_afford
    }
}
