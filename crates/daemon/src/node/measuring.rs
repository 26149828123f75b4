//! Measures tunnels on demand, one at a time. The link itself decides what test traffic it can afford, as for a detour.

use std::collections::VecDeque;

use neap_core::{LinkId, Rate, Router, Span, Time};

use super::errands::Asker;
use crate::control::Answer;
use crate::control::errand::Measured;
use crate::units::MBIT;

/// After this, what has been shown so far is the answer.
const LONGEST: Span = Span::secs(5);
/// A capacity that is known, and too small, gets this long to be put in doubt.
const SECOND_LOOK: Span = Span::millis(400);
/// So many fit the time that an asker waits.
const MOST_WAITING: usize = 4;
/// A link is asked for at most so many times what it has shown, or for the least. Its trains then never flood a slow one.
const STEP: f64 = 2.0;
const LEAST_ASKED: Rate = MBIT;
const ASK_EVERY: Span = Span::millis(20);

#[derive(Default)]
pub struct Measurements {
    /// Each link with the rate that is enough. The first is under way.
    waiting: VecDeque<(LinkId, Rate, Asker)>,
    began: Option<Time>,
    next_ask: Time,
}

impl Measurements {
    pub fn add(&mut self, link: LinkId, enough: Rate, asker: Asker) -> Result<(), Asker> {
        if self.waiting.len() >= MOST_WAITING {
            return Err(asker);
        }
        self.waiting.push_back((link, enough, asker));
        Ok(())
    }

    /// Call it at every turn, until it gives nothing.
    pub fn poll(&mut self, now: Time, router: &mut Router) -> Option<(Asker, Answer)> {
        let &(link, enough, _) = self.waiting.front()?;
        let taken = now - *self.began.get_or_insert(now);
        let answer = match router.usage(now, link) {
            None => Answer::refused("the tunnel is down"),
            Some(usage) => {
                let is_known = usage.measured && !usage.measuring && taken >= SECOND_LOOK;
                if usage.capacity < enough && !is_known && taken < LONGEST {
                    self.ask(now, router, link, enough.min(STEP * usage.capacity).max(LEAST_ASKED));
                    return None;
                }
                Answer::Measured(Measured { capacity_mbit: usage.capacity / MBIT, measured: usage.measured })
            }
        };
        (self.began, self.next_ask) = (None, now);
        Some((self.waiting.pop_front()?.2, answer))
    }

    /// Asking wakes the router, so at every turn it would never rest.
    fn ask(&mut self, now: Time, router: &mut Router, link: LinkId, rate: Rate) {
        if now >= self.next_ask {
            self.next_ask = now + ASK_EVERY;
            router.measure(now, link, rate);
        }
    }
}
