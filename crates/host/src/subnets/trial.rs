//! Judges an exit by what becomes of its clients' packets, where no [probe](super::probes) resembles those.
//!
//! It withdraws when it loses most of them. It then gets none that could show a mend, so it is tried again after a rest.

use neap_core::{Span, Time};

/// So many packets show that a mark is in use, though no probe gets it.
pub const ENOUGH: u64 = 20;
const SHORTEST_REST: Span = Span::secs(30);
const LONGEST_REST: Span = Span::secs(600);
/// Each rest is so many times as long as the last. That of an exit which has never worked grows with each packet.
const GROWTH: u64 = 4;
const REST_PER_PACKET: Span = Span::secs(10);

/// It begins anew whenever a way of the clients' comes or goes.
#[derive(Default)]
pub struct Trial {
    /// The packets since then, or since the last rest. Those that are refused on purpose are in neither count.
    pub passed: u64,
    pub lost: u64,
    rest: Span,
    rest_ends: Option<Time>,
}

impl Trial {
    /// The firewall may have changed while no daemon ran, so only a lost packet withdraws the exit.
    pub fn after_restart() -> Self {
        Self { rest_ends: Some(Time(0)), ..Self::default() }
    }

    pub fn has_failed(&self, now: Time) -> bool {
        self.rest_ends.is_some_and(|it| now < it)
    }

    /// Whether the exit has just returned, and may be as dead as before.
    pub fn is_fresh(&self, now: Time) -> bool {
        self.rest_ends.is_some_and(|it| (it..it + SHORTEST_REST).contains(&now))
    }

    /// `gone` and `left` are all that the clients' lost ways have carried, and their other ways if any. Lost packets add
    /// nothing to that, or a monitor would outweigh any clients in the end.
    pub fn judge(&mut self, now: Time, gone: u64, left: Option<u64>) {
        let loses_most = self.lost > self.passed;
        let fails = match left {
            Some(left) => loses_most && self.lost >= ENOUGH && gone > left,
            None => loses_most || gone > 0 && self.rest_ends.is_none(),
        };
        if self.has_failed(now) {
            // These were on their way as the exit withdrew.
            (self.passed, self.lost) = (0, 0);
        } else if fails {
            self.rest = (self.rest * GROWTH).clamp(SHORTEST_REST, LONGEST_REST);
            self.fail(now + self.rest);
        }
    }

    /// For an exit that has passed no packet yet. A firewall that `marks_all` probes has a way in mind, and that is down.
    pub fn judge_new(&mut self, now: Time, marks_all: bool) {
        if self.lost > 0 {
            self.rest = (self.rest + REST_PER_PACKET * self.lost.min(1000)).min(LONGEST_REST);
            self.fail(now + if marks_all { LONGEST_REST } else { self.rest.max(SHORTEST_REST) });
        }
    }

    fn fail(&mut self, until: Time) {
        (self.passed, self.lost, self.rest_ends) = (0, 0, Some(until));
    }
}
