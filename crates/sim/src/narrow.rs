//! What the daemon does on a tunnel that drops large packets: it finds the size that passes, tells the core, and cuts
//! control packets to fit. Its probes cross the wire, and their answers are taken to come back.

use neap_core::Time;
use neap_packet::pieces;
use neap_packet::sizing::{self, ProbeBudget, Sizing};
use neap_scenario::{MILLISECOND, Nanos, Payload};
use smallvec::{SmallVec, smallvec};

use crate::wire::{HEADER_BYTES, Wire};

/// As in the daemon.
const POLL_EVERY: Nanos = 150 * MILLISECOND;

/// Nothing while there is nothing to find.
#[derive(Clone, Default)]
pub struct Narrow(Option<Box<Prober>>);

#[derive(Clone, Default)]
struct Prober {
    sizing: Sizing,
    next_poll: Nanos,
    answers: Vec<(Nanos, [u8; sizing::HEADER])>,
}

impl Narrow {
    /// Runs the test, as a datagram of this length is about to be sent. Gives the bytes that its probes took.
    pub fn probe(
        &mut self,
        (now, local): (Nanos, Time),
        length: usize,
        wire: &mut Wire,
        budget: &mut ProbeBudget,
    ) -> usize {
        if wire.pipe().params().max_bytes.is_none() && self.fits().is_none() {
            self.0 = None;
            return 0;
        }
        let Prober { sizing, next_poll, answers } = &mut **self.0.get_or_insert_default();
        answers.extract_if(.., |answer| answer.0 <= now).for_each(|answer| sizing.answered(&answer.1));
        sizing.note(length.max(wire.too_big_bytes().saturating_sub(HEADER_BYTES)));
        let mut bytes = 0;
        if now >= *next_poll {
            *next_poll = now + POLL_EVERY;
            for probe in budget.poll(local, sizing, HEADER_BYTES).unwrap_or_default() {
                bytes += probe.len() + HEADER_BYTES;
                let arrives = wire.send(now, probe.len() + HEADER_BYTES, Payload::Control).map(|sent| sent.0);
                answers.extend(arrives.map(|at| at + wire.pipe().params().delay).zip(sizing::answer(&probe)));
            }
        }
        bytes
    }

    /// The largest packet that the tunnel has been found to carry, if it drops larger ones.
    pub fn fits(&self) -> Option<usize> {
        Some(self.0.as_ref()?.sizing.carries()? + HEADER_BYTES)
    }

    /// The sizes on the tunnel of the packets that carry a datagram.
    pub fn sizes(&self, datagram: &[u8]) -> SmallVec<[usize; 1]> {
        let limit = self.0.as_ref().and_then(|it| it.sizing.limit());
        match limit.filter(|&limit| datagram.len() > limit && neap_core::is_control(datagram)) {
            Some(limit) => pieces::cut(datagram, 0, limit).map(|piece| piece.size() + HEADER_BYTES).collect(),
            None => smallvec![datagram.len() + HEADER_BYTES],
        }
    }
}
