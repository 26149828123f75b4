//! Has the first forwarding thread run in real time while its load is light, where the host allows that.
//!
//! Beside busy programs, an ordinary thread waits milliseconds for a core, whatever its nice value. A real-time thread
//! waits for none. But it would starve the control thread and the host under a flood, and near its limit it does worse
//! than an ordinary one, whose batches are longer. So it keeps that right only while it takes under half of a core.
//! Many light forwarders on one machine can still fill its cores, so it also gives way while the control thread is late.

use neap_core::{Span, Time};
use neap_sys::scheduling;

/// The most of a core that the thread may take in real time, and the shortest time that this is judged over.
const MOST_SHARE: f64 = 0.5;
const JUDGED_OVER: Span = Span::millis(10);
/// An ordinary thread tries again once it has taken under half of that share for this long.
const CALM_FOR: Span = Span::secs(1);

/// It belongs to the thread that made it.
pub struct RealTime {
    /// The host permits it, and the operator has chosen no other policy for the daemon.
    is_possible: bool,
    is_on: bool,
    /// When the thread was last judged, and the processor time that it had had by then.
    judged: (Time, Time),
}

impl RealTime {
    pub fn new(now: Time, is_wanted: bool) -> Self {
        let is_wanted = is_wanted && scheduling::is_ordinary();
        let is_on = is_wanted && scheduling::set_real_time(true).is_ok();
        if is_wanted && !is_on && scheduling::limit_allows_real_time() {
            tracing::warn!(
                "forwarding may wait for a core, as the kernel refuses real time though the limits allow it; \
                 one built with CONFIG_RT_GROUP_SCHED does so in a control group that has a processor weight"
            );
        }
        Self { is_possible: is_on, is_on, judged: (now, neap_sys::thread_time()) }
    }

    /// Call this after every turn.
    pub fn review(&mut self, now: Time) {
        let elapsed = now - self.judged.0;
        if self.is_possible && elapsed >= if self.is_on { JUDGED_OVER } else { CALM_FOR } {
            let used = neap_sys::thread_time();
            let share = (used - self.judged.1).as_secs() / elapsed.as_secs();
            self.set(share < if self.is_on { MOST_SHARE } else { MOST_SHARE / 2.0 });
            self.judged = (now, used);
        }
    }

    /// Call this while the control thread is late, and before the thread polls or starts another, which would inherit its policy.
    pub fn give_up(&mut self) {
        self.set(false);
    }

    fn set(&mut self, is_on: bool) {
        if is_on != self.is_on && scheduling::set_real_time(is_on).is_ok() {
            self.is_on = is_on;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The clock is made up, so that only the thread's own processor time counts, however busy the machine is.
    #[test]
    fn a_thread_leaves_real_time_while_it_takes_half_a_core_and_returns_after_a_calm_second() {
        // The test may have been started at idle priority, which would pass for the operator's choice.
        let is_permitted = scheduling::set_real_time(true).is_ok();
        _ = scheduling::set_real_time(false);
        let mut now = Time(0);
        let mut thread = RealTime::new(now, true);
        let mut is_real_time_after = |busy_ms, elapsed_ms| {
            let until = neap_sys::thread_time() + Span::millis(busy_ms);
            while neap_sys::thread_time() < until {}
            now += Span::millis(elapsed_ms);
            thread.review(now);
            !scheduling::is_ordinary() && is_permitted
        };
        let spells = [(1, 5000), (6, 10), (0, 900), (300, 100), (1, 5000)];
        let states = spells.map(|(busy_ms, elapsed_ms)| is_real_time_after(busy_ms, elapsed_ms));
        assert_eq!(states, [true, false, false, false, true].map(|it| it && is_permitted));
    }
}
