//! Finds the TOS values that a tunnel's path drops, and keeps those off its datagrams.
//!
//! Hellos and padding have no TOS, and loss is counted for the tunnel as a whole. So a thin flow whose ECN or
//! DSCP mark the path drops would be lost unnoticed. Each TOS in use is therefore tested with a tiny size probe
//! that bears it. If that goes unanswered, it is sent again with an unmarked one behind it. An answer to the
//! unmarked one alone is a miss, so a dead tunnel bars no TOS. A barred TOS travels inside the tunnel only.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{Span, Time};
use neap_packet::kind::{SIZE_ANSWER, SIZE_PROBE};
use neap_packet::sizing::HEADER;

const EVERY: Span = Span::secs(3);
const BARRED_EVERY: Span = Span::secs(30);
/// How long a probe may stay unanswered before the next is sent.
const PATIENCE: Span = Span::secs(1);
/// Chance explains this many misses in a row once in 500,000 tests even if half of all packets are lost.
const MISSES: u8 = 12;
const TRIES_AT_ONCE: u8 = 4;
/// These stand in a probe's field for its size. No real size is so small.
const MARKED: u8 = 0;
const UNMARKED: u8 = 1;

#[derive(Default)]
struct TosSet([AtomicU64; 4]);

impl TosSet {
    pub fn has(&self, tos: u8) -> bool {
        self.0[usize::from(tos / 64)].load(Relaxed) >> (tos % 64) & 1 == 1
    }

    /// Returns whether that changed the set. It writes only then, so that threads do not fight over it.
    pub fn set(&self, tos: u8, member: bool) -> bool {
        let (word, bit, changes) = (&self.0[usize::from(tos / 64)], 1 << (tos % 64), self.has(tos) != member);
        match (changes, member) {
            (false, _) => {}
            (true, true) => _ = word.fetch_or(bit, Relaxed),
            (true, false) => _ = word.fetch_and(!bit, Relaxed),
        }
        changes
    }

    pub fn members(&self) -> impl Iterator<Item = u8> {
        let is_empty = self.0.iter().all(|word| word.load(Relaxed) == 0);
        (!is_empty).then_some(0..=u8::MAX).into_iter().flatten().filter(|&tos| self.has(tos))
    }
}

/// What forwarding and the control thread share about one tunnel's TOS values.
#[derive(Default)]
pub struct Marks {
    /// The TOS values that data has asked for since each was last tested.
    used: TosSet,
    barred: TosSet,
}

impl Marks {
    pub fn barred(&self) -> Vec<u8> {
        self.barred.members().collect()
    }

    /// Bars a TOS that the last run had barred. It is tested again as soon as it is used.
    pub fn bar(&self, tos: u8) {
        self.barred.set(tos, true);
    }

    /// The TOS that a datagram may show, if its packet has this one.
    pub(crate) fn outer(&self, tos: u8) -> u8 {
        self.used.set(tos, true);
        if self.barred.has(tos) { 0 } else { tos }
    }
}

#[derive(Default)]
struct Test {
    due: Time,
    /// The unmarked probes that have been answered, if the test is under way.
    misses: Option<u8>,
}

#[derive(Default)]
pub struct MarkTests(BTreeMap<u8, Test>);

impl MarkTests {
    /// The probes to send now, each with its TOS. `afford` is asked for each try.
    pub fn poll(
        &mut self,
        now: Time,
        marks: &Marks,
        mut afford: impl FnMut() -> bool,
    ) -> Vec<(u8, [u8; HEADER])> {
        let mut probes = Vec::new();
        for tos in marks.used.members() {
            let test = self.0.entry(tos).or_default();
            if now < test.due {
                continue;
            }
            let tries = if test.misses > Some(0) { TRIES_AT_ONCE } else { 1 };
            for _ in (0..tries).take_while(|_| afford()) {
                probes.push((tos, [SIZE_PROBE, tos, 0, MARKED]));
                probes.extend(test.misses.map(|_| (0, [SIZE_PROBE, tos, 0, UNMARKED])));
                (test.due, test.misses) = (now + PATIENCE, test.misses.or(Some(0)));
            }
        }
        probes
    }

    pub fn is_answer(datagram: &[u8]) -> bool {
        matches!(datagram, [SIZE_ANSWER, _, 0, MARKED | UNMARKED])
    }

    /// Takes an answer. If that bars a TOS or frees one, returns the TOS and whether it is barred.
    pub fn answered(&mut self, now: Time, marks: &Marks, answer: &[u8]) -> Option<(u8, bool)> {
        let &[_, tos, _, kind] = answer else { return None };
        let test = self.0.get_mut(&tos)?;
        let barred = kind == UNMARKED;
        if barred {
            let misses = test.misses.as_mut()?;
            *misses += 1;
            if *misses < MISSES {
                test.due = now;
                return None;
            }
        }
        *test = Test { due: now + if barred { BARRED_EVERY } else { EVERY }, misses: None };
        marks.used.set(tos, false);
        marks.barred.set(tos, barred).then_some((tos, barred))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use neap_packet::sizing::answer;

    use super::*;

    #[test]
    fn only_a_tos_that_the_path_drops_is_barred_and_only_while_it_does() {
        let (marks, mut tests) = (Marks::default(), MarkTests::default());
        let mut play = |seconds: Range<u64>, passes: fn(u8) -> bool| {
            for now in (seconds.start * 5..seconds.end * 5).map(|step| Time(step * 200_000)) {
                _ = [2, 0xba].map(|tos| marks.outer(tos));
                for (_, probe) in tests.poll(now, &marks, || true).into_iter().filter(|it| passes(it.0)) {
                    tests.answered(now, &marks, &answer(&probe).unwrap());
                }
            }
            [2, 0xba].map(|tos| marks.outer(tos))
        };
        assert_eq!(play(0..10, |_| true), [2, 0xba]);
        assert_eq!(play(10..60, |_| false), [2, 0xba], "a dead tunnel says nothing of dscp_allowance");
        assert_eq!(play(60..61, |_| true), [2, 0xba]);
        assert_eq!(play(61..67, |tos| tos != 0xba), [2, 0]);
        assert_eq!(play(67..100, |_| true), [2, 0xba]);
    }
}
