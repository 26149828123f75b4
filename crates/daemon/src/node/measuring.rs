//! Measures tunnels on demand, one at a time. The link itself decides what test traffic it can afford, as for a detour.

use std::collections::VecDeque;

use neap_api::control::Answer;
use neap_api::control::errand::Measured;
use neap_api::units::MBIT;
use neap_core::{LinkId, Rate, Router, Shown, Time};

use super::errands::Asker;

/// So many fit the time that an asker waits.
const MOST_WAITING: usize = 4;

#[derive(Default)]
pub struct Measurements {
    /// Each link with the rate that is enough. The first is under way.
    waiting: VecDeque<(LinkId, Rate, Asker)>,
    has_begun: bool,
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
        let answer = if router.usage(now, link).is_none() {
            Answer::refused("the tunnel is down")
        } else {
            if !std::mem::replace(&mut self.has_begun, true) {
                router.begin_survey(now, link, enough);
            }
            match router.finish_survey(now, link)? {
                Shown { rate: 0.0, .. } => Answer::refused("no test traffic could be sent, or none arrived"),
                Shown { rate, exact } => {
                    Answer::Measured(Measured { capacity_mbit: rate / MBIT, measured: exact })
                }
            }
        };
        self.has_begun = false;
        Some((self.waiting.pop_front()?.2, answer))
    }
}
