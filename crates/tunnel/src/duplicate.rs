//! Tells whether another machine has the peer's key, from the calls that are turned away while the peer is up.
//!
//! Nobody can raise that alarm with a replay. A call counts only if it is fresh. One that looks replayed may be from a
//! clone whose clock is behind, so we call its sender, from a tunnel that serves nothing else, and its answer counts.

use std::net::SocketAddrV6;

use boringtun::noise::TunnResult;
use neap_core::{Span, Time};

use super::handshake::{Handshake, LONGEST};
use super::pairing::Pairing;

/// Another holder of the peer's key is named after so many calls, each within [`LAPSE`] of the last.
const CALLS: u32 = 3;
const LAPSE: Span = Span::secs(10);
/// How long the answer to a challenge is waited for, before another may be sent.
const PATIENCE: Span = Span::secs(3);

/// A run of calls.
#[derive(Clone, Copy)]
struct Calls {
    first: Time,
    last: Time,
    count: u32,
    from: SocketAddrV6,
    /// The peer was heard meanwhile, so the caller is not the peer itself, back at another address.
    is_another: bool,
}

impl Calls {
    fn add(run: &mut Option<Self>, now: Time, from: SocketAddrV6, heard: Time) -> Self {
        run.take_if(|run| now - run.last >= LAPSE);
        let run = run.get_or_insert(Self { first: now, last: now, count: 0, from, is_another: false });
        (run.last, run.count, run.is_another) = (now, run.count.saturating_add(1), heard > run.first);
        // A caller that is turned away also tries spare ports.
        if run.from.ip() != from.ip() {
            run.from = from;
        }
        *run
    }
}

#[derive(Clone, Default)]
pub(super) struct Duplicate {
    fresh: Option<Calls>,
    doubtful: Option<Calls>,
    /// When the last challenge was sent, and from which tunnel.
    challenge: Option<(Time, Box<Pairing>)>,
}

impl Duplicate {
    /// Where it is calling from, if there is one.
    pub fn named(&self, now: Time) -> Option<SocketAddrV6> {
        self.fresh.filter(|it| it.is_another && it.count >= CALLS && now - it.last < LAPSE).map(|it| it.from)
    }

    /// Notes a call that is no replay. The peer was last `heard` at that time.
    pub fn count(&mut self, now: Time, from: SocketAddrV6, heard: Time) {
        Calls::add(&mut self.fresh, now, from, heard);
    }

    /// The same for one that looks replayed. Says whether to challenge its sender.
    pub fn doubt(&mut self, now: Time, from: SocketAddrV6, heard: Time) -> bool {
        Calls::add(&mut self.doubtful, now, from, heard).is_another
            && self.challenge.as_ref().is_none_or(|&(sent, _)| now - sent >= PATIENCE)
    }

    /// Takes a new pairing for a challenge, and gives the initiation to send.
    pub fn challenge(&mut self, now: Time, mut pairing: Pairing) -> Vec<u8> {
        let initiation = pairing.initiate(now, None).into();
        self.challenge = Some((now, pairing.into()));
        initiation
    }

    /// The tunnel whose answer is awaited.
    pub fn challenger(&self) -> Option<&Pairing> {
        self.challenge.as_ref().map(|(_, pairing)| &**pairing)
    }

    /// Takes a message for that tunnel. An authentic answer ends the challenge.
    pub fn is_answered_by(&mut self, message: &Handshake) -> bool {
        let accepts = |(_, pairing): &mut (Time, Box<Pairing>)| {
            let out = &mut [0; LONGEST];
            matches!(pairing.tunnel().decapsulate(None, message.bytes(), out), TunnResult::WriteToNetwork(_))
        };
        self.challenge.take_if(accepts).is_some()
    }
}
