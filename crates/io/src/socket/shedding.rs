//! Decides which receive queues are to refuse data, when forwarding cannot keep up.
//!
//! A full queue drops hellos with the rest, and one that is far behind holds up our own. Either would end a sound
//! tunnel. So well before that the kernel is told to drop data, which costs us nothing, until most of the backlog is gone.
//!
//! The kernel cannot tell flows apart. But a flood comes in long messages and a game in short ones, so those are spared
//! for as long as the queue can afford it.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{Span, Time};
use neap_sys::udp::{Backlog, QUEUES};

/// Queues take turns, so one of small messages can fall this far behind the others with few bytes in it.
const LONGEST_LAG: Span = Span::millis(100);
/// A queue with fewer bytes than this is emptied in a few milliseconds of work. If it lags, the thread has been waiting
/// for a core. Dropping data would save no time then, and would teach the senders a limit that is not there.
const LEAST_BACKLOG: u64 = 1 << 20;
/// Shedding ends at this part of what began it.
const HYSTERESIS: u64 = 4;
/// No longer message is ever spared. This is two full datagrams, as a thin flow's may be merged with one of the flood's.
const LONGEST_SPARED: usize = 3000;
/// Nothing is spared once shedding has lasted this long, or the queue has grown by this part of its room meanwhile. The short
/// messages may then be the flood.
const SPARES_FOR: Span = Span::millis(300);
const SPARED_PART: u32 = 16;

/// One spell in which a queue sheds.
#[derive(Clone, Copy)]
pub struct Spell {
    began: Time,
    /// The bytes in the queue then.
    bytes: u32,
    /// Messages of data that are longer than this are refused.
    pub spared: u16,
}

impl Spell {
    /// `longest` is the length of the longest message that was just read, which stands for those of the flood.
    pub fn begin(now: Time, backlog: Backlog, longest: usize) -> Self {
        Self { began: now, bytes: backlog.bytes, spared: (longest / 2).min(LONGEST_SPARED) as u16 }
    }

    pub fn go_on(self, now: Time, backlog: Backlog) -> Self {
        let grown = backlog.bytes.saturating_sub(self.bytes);
        let affords = now - self.began < SPARES_FOR && grown < backlog.limit / SPARED_PART;
        Self { spared: if affords { self.spared } else { 0 }, ..self }
    }
}

/// The bytes in each of a port's queues, as of its last read.
#[derive(Default)]
pub struct Backlogs([AtomicU32; QUEUES]);

impl Backlogs {
    /// Whether a queue is to shed. `lag` is how long what was just read from it had waited behind other packets.
    ///
    /// One thread may have to work off all the queues, so together they may hold only half of what each has room for.
    /// Those that hold more than their share of that pay for it.
    pub fn is_behind(&self, queue: usize, backlog: Backlog, lag: Span, is_shedding: bool) -> bool {
        self.0[queue].store(backlog.bytes, Relaxed);
        let all: u64 = self.0.iter().map(|bytes| u64::from(bytes.load(Relaxed))).sum();
        let divisor = if is_shedding { HYSTERESIS } else { 1 };
        let most = u64::from(backlog.limit) / 2 / divisor;
        let lags = u64::from(backlog.bytes) > LEAST_BACKLOG / divisor && lag > LONGEST_LAG / divisor;
        all > most && u64::from(backlog.bytes) > most / QUEUES as u64 || lags
    }

    pub fn emptied(&self, queue: usize) {
        self.0[queue].store(0, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queues_share_one_allowance_and_a_light_one_is_spared() {
        let backlogs = Backlogs::default();
        let behind = |queue, bytes, is_shedding| {
            backlogs.is_behind(queue, Backlog { bytes, limit: 1600, drops: 0 }, Span::ZERO, is_shedding)
        };
        assert!(!behind(0, 700, false), "alone, it may have all of it");
        assert!(behind(1, 300, false) && !behind(2, 90, false) && behind(0, 700, false));
        [1, 2].into_iter().for_each(|queue| backlogs.emptied(queue));
        assert!(behind(0, 300, true) && !behind(0, 200, true));
    }

    #[test]
    fn short_messages_are_spared_until_they_fill_the_queue_or_the_spell_drags_on() {
        let (backlog, at) =
            (|bytes| Backlog { bytes, limit: 1600, drops: 0 }, |ms| Time(0) + Span::millis(ms));
        let [single, merged] = [1300, 65_000].map(|longest| Spell::begin(at(0), backlog(800), longest));
        assert_eq!([single.spared, merged.spared], [650, 3000]);
        let later =
            [(100, 850), (100, 900), (300, 400)].map(|(ms, bytes)| single.go_on(at(ms), backlog(bytes)));
        assert_eq!(later.map(|it| it.spared), [650, 0, 0]);
        assert_eq!(later[1].go_on(at(110), backlog(400)).spared, 0);
    }

    #[test]
    fn shedding_ends_when_a_full_read_takes_the_last_packet_however_long_that_waited() {
        let empty = Backlog { bytes: 0, limit: 1600, drops: 0 };
        assert!(!Backlogs::default().is_behind(0, empty, Span::millis(200), true));
    }

    #[test]
    fn a_thread_that_has_waited_for_a_core_sheds_no_trickle() {
        let trickle = Backlog { bytes: 100_000, limit: 32 << 20, drops: 0 };
        assert!(!Backlogs::default().is_behind(0, trickle, Span::millis(900), false));
    }

    #[test]
    fn a_backlog_that_lags_is_shed_long_before_it_fills_the_queue() {
        let behind = |millis, is_shedding| {
            let backlog = Backlog { bytes: 2 << 20, limit: 32 << 20, drops: 0 };
            Backlogs::default().is_behind(0, backlog, Span::millis(millis), is_shedding)
        };
        assert_eq!(
            [behind(90, false), behind(110, false), behind(30, true), behind(20, true)],
            [false, true, true, false]
        );
    }
}
