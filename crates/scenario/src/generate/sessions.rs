//! Turns fixed flows into sessions that come and go.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use super::option_within;
use crate::Error;
use crate::file::{FlowEntry, MAX_DURATION_S, MAX_FLOWS};

/// Each flow is on for this share of the time.
const DUTY: f64 = 0.8;

/// Each flow becomes sessions with gaps between them, both of exponential length, and keeps its mean rate.
pub struct Sessions {
    pub seed: u64,
    pub duration_s: f64,
    pub mean_s: f64,
}

impl Sessions {
    pub fn of(&self, flows: &[FlowEntry]) -> Result<Vec<FlowEntry>, Error> {
        let mean_s = option_within("sessions", self.mean_s, 0.1, MAX_DURATION_S)?;
        let (mut rng, mut sessions) = (ChaCha8Rng::seed_from_u64(self.seed), Vec::new());
        for flow in flows {
            let mut start_ms = 0;
            // Both lengths are without memory, so the traffic is in its steady state from the start.
            let mut on = rng.random_bool(DUTY);
            while (start_ms as f64) < self.duration_s * 1e3 {
                let mean_ms = 1e3 * if on { mean_s } else { mean_s * (1.0 - DUTY) / DUTY };
                let stop_ms = start_ms + 1 + (mean_ms * rng.sample::<f64, _>(Exp1)) as u64;
                let [start_s, stop_s] = [start_ms, stop_ms].map(|ms| Some(ms as f64 / 1e3));
                let rate_mbit = super::tidy(flow.rate_mbit / DUTY);
                sessions.extend(on.then(|| FlowEntry { start_s, stop_s, rate_mbit, ..flow.clone() }));
                if sessions.len() > MAX_FLOWS {
                    let problem = format!("makes over {MAX_FLOWS} flows; use longer sessions or fewer flows");
                    return Err(Error::new("--sessions", problem));
                }
                (start_ms, on) = (stop_ms, !on);
            }
        }
        Ok(sessions)
    }
}
