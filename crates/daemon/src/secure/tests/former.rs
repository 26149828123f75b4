//! When release 0.1.0 shakes hands. A peer may still run it.

use boringtun::noise::TunnResult;
use boringtun::noise::errors::WireGuardError;
use neap_core::{Span, Time};

use crate::secure::dialer::Transmit;
use crate::secure::handshake::LONGEST;
use crate::secure::{Dialer, Handshake};
use crate::sys::udp::Path;

const RETRY: Span = Span::millis(750);

/// It borrows the tunnel and the addresses of a [`Dialer`] that is never polled.
#[derive(Default)]
pub struct Former {
    heard: Time,
    dialled: Option<(Time, [u8; LONGEST])>,
    shaken_at: Option<Time>,
    tries: usize,
    leads: bool,
}

impl Former {
    pub fn hear(&mut self, at: Time) {
        (self.heard, self.tries) = (at, 0);
    }

    fn is_quiet(&self, now: Time) -> bool {
        now - self.heard >= Span::millis(500)
    }

    fn dial_after(&mut self, rest: Span, now: Time, peer: &Dialer, to: Option<Path>, transmit: Transmit<'_>) {
        if self.dialled.is_none_or(|(at, _)| now - at >= rest) {
            let mut initiation = [0; LONGEST];
            peer.session.mains.load()[0].tunnel.lock().format_handshake_initiation(&mut initiation, true);
            to.into_iter().for_each(|to| transmit(&initiation, to));
            (self.dialled, self.tries) = (Some((now, initiation)), self.tries + 1);
        }
    }

    pub fn poll(&mut self, now: Time, peer: &Dialer, transmit: Transmit<'_>, up: bool, life: Span) {
        if let (TunnResult::WriteToNetwork(message), Some(to)) =
            (peer.session.mains.load()[0].tunnel.lock().update_timers(&mut [0; LONGEST]), peer.locator.path())
        {
            transmit(message, to);
        }
        let life = if self.leads { life } else { life + life / 4 };
        let due = !up && self.is_quiet(now) || self.shaken_at.is_some_and(|at| now - at >= life);
        if let Some(to) = peer.locator.attempt(0, false).filter(|_| due) {
            self.dial_after(
                if self.tries < 12 { RETRY } else { Span::secs(2) },
                now,
                peer,
                Some(to),
                transmit,
            );
        }
    }

    pub fn shake(&mut self, now: Time, peer: &Dialer, transmit: Transmit<'_>, message: &Handshake) -> bool {
        let out = &mut [0; LONGEST];
        let result = peer.session.mains.load()[0].tunnel.lock().decapsulate(None, message.bytes(), out);
        if let TunnResult::WriteToNetwork(reply) = result {
            transmit(reply, message.path);
            (self.leads, self.shaken_at) = (message.bytes().len() < LONGEST, Some(now));
            return self.leads;
        }
        if let TunnResult::Err(WireGuardError::WrongTai64nTimestamp) = result {
            let quiet = self.is_quiet(now);
            self.dial_after(
                if quiet { RETRY } else { Span::secs(10) },
                now,
                peer,
                peer.locator.attempt(0, false),
                transmit,
            );
            self.dialled
                .iter()
                .filter(|_| quiet)
                .for_each(|(_, initiation)| transmit(initiation, message.path));
        }
        false
    }
}
