//! Measures tunnels on demand, one at a time. The link itself decides what test traffic it can afford, as for a detour.

use std::collections::VecDeque;

use neap_api::control::Answer;
use neap_api::control::errand::{Measured, Rehearsed};
use neap_api::units::MBIT;
use neap_core::{LinkId, Rate, Router, Shown, Time};

use crate::interface::Asker;

/// So many fit the time that an asker waits.
const MOST_WAITING: usize = 4;

#[derive(Clone, Copy)]
pub enum Test {
    /// Finds the capacity, or that it is at least the rate.
    Survey,
    /// Loads the link at the rate for some seconds.
    Rehearsal,
}

#[derive(Default)]
pub struct Measurements {
    /// The first is under way.
    waiting: VecDeque<(LinkId, Test, Rate, Asker)>,
    has_begun: bool,
}

impl Measurements {
    /// Fails with the reason for a refusal.
    pub fn add(&mut self, link: LinkId, test: Test, mbit: f64, asker: Asker) -> Result<(), &'static str> {
        if !(mbit > 0.0 && mbit <= 1e6) {
            return Err("a rate must be over 0 and at most 1,000,000 Mbit/s");
        }
        if self.waiting.len() >= MOST_WAITING {
            return Err("it has too many tunnels to measure; try again");
        }
        self.waiting.push_back((link, test, mbit * MBIT, asker));
        Ok(())
    }

    /// Gives the first measurement if it has ended.
    pub fn poll(&mut self, now: Time, router: &mut Router) -> Option<(Asker, Answer)> {
        let &(link, test, rate, _) = self.waiting.front()?;
        let is_new = !std::mem::replace(&mut self.has_begun, true);
        let answer = match test {
            _ if router.usage(now, link).is_none() => Answer::refused("the tunnel is down"),
            Test::Survey => {
                if is_new {
                    router.begin_survey(now, link, rate);
                }
                match router.finish_survey(now, link)? {
                    Shown { rate: 0.0, .. } => {
                        Answer::refused("no test traffic could be sent, or none arrived")
                    }
                    Shown { rate, exact } => {
                        Answer::Measured(Measured { capacity_mbit: rate / MBIT, measured: exact })
                    }
                }
            }
            Test::Rehearsal => {
                if is_new {
                    router.begin_rehearsal(now, link, rate);
                }
                let shown = router.finish_rehearsal(now, link)?;
                let limit_mbit = shown.limit.map(|rate| rate / MBIT);
                Answer::Rehearsed(Rehearsed { carried_s: shown.carried_for.as_secs(), limit_mbit })
            }
        };
        self.has_begun = false;
        Some((self.waiting.pop_front()?.3, answer))
    }
}
