//! Runs a dialer's steps on the spot.

use neap_core::{Span, Time};

use crate::handshaker::Transmit;
use crate::{Dialer, Handshake, Vetted};

/// Says whether new keys were agreed.
pub fn take(
    dialer: &mut Dialer,
    now: Time,
    transmit: Transmit<'_>,
    received: Option<(Handshake, Vetted)>,
) -> bool {
    let mut step = dialer.begin(now, transmit, received);
    step.run();
    matches!(dialer.finish(now, transmit, step), Ok(Some(_)))
}

/// Runs the timers, and dials if that is due.
pub fn poll(dialer: &mut Dialer, now: Time, transmit: Transmit<'_>, up: bool, life: Span) {
    dialer.poll(now, transmit, up);
    if dialer.wants_to_dial(now, life) {
        take(dialer, now, transmit, None);
    }
}
