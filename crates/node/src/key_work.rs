//! The key exchanges of one handshake message, which are too slow for a turn.

use neap_core::LinkId;
use neap_tunnel::{Evidence, Handshake, Identity, Refused, Step, Vetted};

/// Whose turn the work takes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Party {
    /// The serial number tells the peer from an earlier one on the same link.
    Peer { link: LinkId, serial: u64 },
    /// The addresses that no peer has, and that draw on this share of the strangers' budget.
    Strangers(usize),
}

/// A handshake message that the guard has let through.
#[derive(Clone, Copy)]
pub(crate) struct Admitted {
    pub message: Handshake,
    pub evidence: Evidence,
    pub is_from_stranger: bool,
    /// Whom it is from or for, once that is known.
    pub vetted: Option<Vetted>,
}

/// What waits for its turn to become a [`Task`].
pub(crate) enum Pending {
    Message(Box<Admitted>),
    /// An initiation of ours, unless the peer's own has made it needless by then.
    Dial,
}

pub(crate) enum Task {
    Identify { identity: Identity, call: Box<Admitted>, caller: Result<Vetted, Refused> },
    Step(Box<Step>),
}

pub(crate) enum Work {
    Tunnel(Party, Task),
    Sealing(neap_sealing::Work),
}

pub(crate) enum Done {
    Tunnel(Party, Task),
    Sealing(neap_sealing::Done),
}

pub struct KeyWork(pub(crate) Work);

/// The result of [`KeyWork`], for [`Input::KeyWorkDone`](crate::Input::KeyWorkDone).
pub struct KeyWorkDone(pub(crate) Done);

impl KeyWork {
    /// Takes 0.05 to 0.3 ms. Any thread may call it, and pieces of work may run together or in any order.
    pub fn run(self) -> KeyWorkDone {
        KeyWorkDone(match self.0 {
            Work::Tunnel(party, mut task) => {
                match &mut task {
                    Task::Identify { identity, call, caller } => *caller = identity.identify(&call.message),
                    Task::Step(step) => step.run(),
                }
                Done::Tunnel(party, task)
            }
            Work::Sealing(work) => Done::Sealing(work.run()),
        })
    }
}
