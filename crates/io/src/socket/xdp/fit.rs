//! Keeps a tunnel on its socket while it sends what a ring is not good for.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use neap_core::{Span, Time};
use neap_packet::path::Run;
use neap_plane::TosSet;

/// A tunnel keeps to its socket for this long after bulk, or after a datagram that a ring cannot take. If only those took
/// the socket, its other datagrams would keep overtaking them.
const SOCKET_FOR: Span = Span::secs(10);
/// A socket sends a whole run for about the cost of this many frames.
const FRAMES_PER_RUN: usize = 4;
/// A tunnel carries bulk once its socket would have saved the cost of this many frames.
const BULK_FRAMES: usize = 2000;

/// Whether a tunnel's datagrams are of the kind that a ring is good for.
#[derive(Default)]
pub struct Fit {
    oversize_until: AtomicU64,
    bulk_until: AtomicU64,
    /// The cost, in frames, that the socket would lately have saved. Threads may overwrite each other's sums.
    saving: AtomicUsize,
    /// The TOS values that have been sent since each was last checked, and those that the host was seen to treat like none.
    used: TosSet,
    plain: TosSet,
    special_until: AtomicU64,
}

impl Fit {
    /// Says whether these runs may take a ring whose frames have this much room.
    pub fn admits(&self, now: Time, runs: &[Run], room: usize) -> bool {
        if runs.iter().any(|run| run.stride > room) {
            self.oversize_until.store((now + SOCKET_FOR).0, Relaxed);
        }
        let (before, frames) = (self.saving.load(Relaxed), runs.iter().map(Run::datagrams).sum::<usize>());
        let saving = (before + frames).saturating_sub(FRAMES_PER_RUN * runs.len());
        if saving >= BULK_FRAMES {
            self.bulk_until.store((now + SOCKET_FOR).0, Relaxed);
        }
        if saving != before {
            self.saving.store(saving % BULK_FRAMES, Relaxed);
        }
        let mut marks = runs.iter().map(|run| run.tos).filter(|&tos| tos != 0);
        marks.clone().for_each(|tos| _ = self.used.set(tos, true));
        marks.all(|tos| self.plain.has(tos)) && self.suits_ring(now)
    }

    /// Asks whether the host sends each new TOS as it sends none. With `again` it asks of all that are in use.
    pub fn check_marks(&self, now: Time, again: bool, is_plain: impl Fn(u8) -> bool) {
        let is_due = |&tos: &u8| again || !self.plain.has(tos) && !self.has_special_mark(now);
        for tos in self.used.members().filter(is_due) {
            self.used.set(tos, false);
            self.plain.set(tos, is_plain(tos));
            if !self.plain.has(tos) {
                self.special_until.store((now + SOCKET_FOR).0, Relaxed);
            }
        }
    }

    pub fn has_special_mark(&self, now: Time) -> bool {
        now.0 < self.special_until.load(Relaxed)
    }

    pub fn is_oversize(&self, now: Time) -> bool {
        now.0 < self.oversize_until.load(Relaxed)
    }

    pub fn suits_ring(&self, now: Time) -> bool {
        !self.is_oversize(now) && !self.has_special_mark(now) && now.0 >= self.bulk_until.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_takes_the_ring_only_while_the_host_is_seen_to_leave_it_alone() {
        let (fit, now) = (Fit::default(), Time(0));
        let admitted = || {
            [0, 0xb8]
                .map(|tos| fit.admits(now, &[Run { tos, hop_limit: None, stride: 9, bytes: 0..9 }], 1400))
        };
        assert_eq!(admitted(), [true, false]);
        fit.check_marks(now, false, |_| true);
        assert_eq!(admitted(), [true, true]);
        fit.check_marks(now, true, |_| false);
        assert_eq!(admitted(), [false, false]);
    }

    #[test]
    fn a_tunnel_takes_its_socket_for_a_while_after_bulk_or_an_oversize_datagram() {
        let suits_ring = |times, stride, datagrams: &[usize]| {
            let runs: Vec<_> = datagrams
                .iter()
                .map(|it| Run { tos: 0, hop_limit: None, stride, bytes: 0..it * stride })
                .collect();
            let fit = Fit::default();
            (0..times).for_each(|_| _ = fit.admits(Time(0), &runs, 1400));
            assert!(fit.suits_ring(Time(0) + SOCKET_FOR));
            fit.suits_ring(Time(1))
        };
        assert!(suits_ring(10_000, 200, &[1, 1, 9, 2]) && suits_ring(10, 1400, &[45]));
        assert!(!suits_ring(100, 1400, &[45]) && !suits_ring(1, 1401, &[1]));
    }
}
