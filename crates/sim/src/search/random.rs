//! The draws that networks, traffic and schedules share.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

/// A number between two others, each order of magnitude being as likely as the next, to three decimals.
pub fn spread(rng: &mut ChaCha8Rng, least: f64, most: f64) -> f64 {
    round(least * (most / least).powf(rng.random()))
}

pub fn round(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

pub fn pick<T: Copy>(rng: &mut ChaCha8Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}
