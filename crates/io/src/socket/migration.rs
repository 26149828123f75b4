//! Moves a forwarding thread off a core on which it mostly waits.
//!
//! On a busy host Linux wakes threads on whichever core is idle for a moment, and is slow to spread them again.
//! Those that wake often end up together, each with an equal share, which can be far less than forwarding needs
//! though any other core would give it half. A higher priority does not help among equals. So the thread reads how
//! long it has waited, and leaves by itself well before its sockets fill. See `journal/busy-hosts.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;

use neap_core::{Span, Time};
use nix::sched::{sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;

/// A few of the scheduler's slices, and a small part of what a socket holds. It also bounds the cost of
/// moving on a host where no core is better.
const REVIEW_EVERY: Span = Span::millis(10);
/// A thread that has handled fewer packets is in no danger of a full socket, and looking costs as much as a packet.
const REVIEW_AFTER_PACKETS: usize = 64;
/// Beside one busy program a thread waits for half of the time at the most.
const CROWDED: f64 = 0.5;
/// Under this it has the core to itself.
const ALONE: f64 = 0.1;

/// It belongs to the thread that made it.
pub struct Migration {
    /// The kernel's account of the thread, if it keeps one.
    schedstat: Option<File>,
    reviewed: Time,
    /// Those that it has handled since then.
    packets: usize,
    waited: Span,
    /// The share of the time up to the last review that it waited, if that is known.
    share: Option<f64>,
}

impl Migration {
    pub fn new(now: Time) -> Self {
        Self {
            schedstat: File::open("/proc/thread-self/schedstat").ok(),
            reviewed: now,
            packets: 0,
            waited: Span::ZERO,
            share: None,
        }
    }

    /// Call this after every turn, with no lock held.
    pub fn review(&mut self, now: Time, packets: usize) {
        self.packets += packets;
        if now - self.reviewed >= REVIEW_EVERY && self.packets >= REVIEW_AFTER_PACKETS && self.is_crowded(now)
        {
            // This fails if there is no other core, and the thread then stays.
            let _ = leave_core();
        }
    }

    pub fn has_core(&self) -> bool {
        self.share.is_some_and(|share| share < ALONE)
    }

    /// Whether the thread has mostly waited for a core since the last call.
    fn is_crowded(&mut self, now: Time) -> bool {
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        self.packets = 0;
        let Some(total) = self.read_waited() else { return false };
        let waited = total.0.saturating_sub(std::mem::replace(&mut self.waited, total).0);
        *self.share.insert(waited as f64 / elapsed.0 as f64) > CROWDED
    }

    fn read_waited(&self) -> Option<Span> {
        let mut text = [0; 64];
        let length = self.schedstat.as_ref()?.read_at(&mut text, 0).ok()?;
        let nanos: u64 = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(Span(nanos / 1000))
    }
}

/// Has the kernel choose another of the allowed cores. The thread may run on all of them again afterwards.
fn leave_core() -> nix::Result<()> {
    let me = Pid::from_raw(0);
    let allowed = sched_getaffinity(me)?;
    let mut others = allowed;
    others.unset(sched_getcpu()?)?;
    sched_setaffinity(me, &others)?;
    sched_setaffinity(me, &allowed)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::Relaxed;
    use std::thread;

    use neap_sys::now;
    use nix::sched::CpuSet;

    use super::*;

    const ME: Pid = Pid::from_raw(0);

    #[test]
    fn a_thread_is_crowded_among_seven_busy_ones_and_not_while_it_sleeps() {
        let mut one = CpuSet::new();
        one.set(sched_getcpu().unwrap()).unwrap();
        sched_setaffinity(ME, &one).unwrap();
        let (mut migration, done) = (Migration::new(now()), AtomicBool::new(false));
        let crowded = thread::scope(|scope| {
            for _ in 0..7 {
                scope.spawn(|| {
                    while !done.load(Relaxed) {
                        std::hint::spin_loop()
                    }
                });
            }
            let until = now() + Span::millis(300);
            while now() < until {}
            done.store(true, Relaxed);
            migration.is_crowded(now())
        });
        assert!(crowded && !migration.has_core());
        assert_eq!(leave_core(), Err(nix::Error::EINVAL), "it may not go where it is not allowed");
        thread::sleep(std::time::Duration::from_secs(1));
        assert!(!migration.is_crowded(now()));
    }

    #[test]
    fn leaving_changes_the_core_and_keeps_the_allowed_ones() {
        let allowed = sched_getaffinity(ME).unwrap();
        let cores = (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).count();
        let moves = (0..20).filter(|_| {
            let before = sched_getcpu();
            leave_core().is_ok() && sched_getcpu() != before
        });
        // The kernel is free to move it back at once, though it seldom does.
        assert_eq!(moves.count() > 10, cores > 1);
        assert_eq!(sched_getaffinity(ME), Ok(allowed));
    }
}
