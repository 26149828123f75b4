//! Lets in one node's calls and answers, but only those that are authentic and new.
//!
//! Forwarding threads ask it, so forgeries and replays take neither the control thread's time nor the place of a true message.

use std::sync::Arc;

use neap_cipher::Wiped;
use neap_core::NodeId;
use parking_lot::Mutex;
use x25519_dalek::SharedSecret;

use crate::desk::News;
use crate::keys::Refused;
use crate::message::{Handshake, Kind, Macs};
use crate::trust::{OwnKey, PublicKey, Trust};

/// One of our static keys, and one of the other node's.
pub(crate) struct Pairing {
    pub ours: Arc<OwnKey>,
    pub theirs: PublicKey,
    /// What the two agree on. It goes into the MACs' keys, and into every handshake.
    pub shared: SharedSecret,
    pub macs: Wiped<Macs>,
}

impl Pairing {
    pub fn keys(&self) -> [PublicKey; 2] {
        [self.ours.public, self.theirs]
    }
}

/// A message, and the keys by which it was made.
pub(crate) type Admitted = (Arc<Pairing>, Handshake);

#[derive(Default)]
struct Mail {
    /// The stamp and attempt of the latest call.
    latest: Option<(u64, u8)>,
    call: Option<Admitted>,
    /// The highest stamp that our calls have had, as far as either node knows. A clock that is set back does not lower it.
    used: u64,
    /// The stamp of our own call, until that is answered.
    awaited: Option<u64>,
    answer: Option<Admitted>,
}

pub(crate) struct Door {
    /// There are several while either node's key is being rotated.
    pub pairings: Vec<Arc<Pairing>>,
    mail: Mutex<Mail>,
}

fn combinations(node: NodeId, trust: &impl Trust) -> impl Iterator<Item = (&Arc<OwnKey>, PublicKey)> {
    trust.keys_of(node).into_iter().flat_map(|theirs| trust.own_keys().iter().map(move |ours| (ours, theirs)))
}

impl Door {
    /// Takes a key exchange for each pairing. Gives nothing if either node lacks a key.
    pub fn new(me: NodeId, node: NodeId, trust: &impl Trust) -> Option<Self> {
        let pair = |(ours, theirs): (&Arc<OwnKey>, PublicKey)| {
            let shared = ours.secret.diffie_hellman(&theirs.into());
            let macs = Wiped::new(Macs::new(me, node, &shared));
            Arc::new(Pairing { ours: ours.clone(), theirs, shared, macs })
        };
        let pairings = Vec::from_iter(combinations(node, trust).map(pair));
        (!pairings.is_empty()).then(|| Self { pairings, mail: Mutex::default() })
    }

    /// Whether it has just the keys that are trusted.
    pub fn fits(&self, node: NodeId, trust: &impl Trust) -> bool {
        let trusted = combinations(node, trust).map(|(ours, theirs)| [ours.public, theirs]);
        trusted.eq(self.pairings.iter().map(|it| it.keys()))
    }

    /// Keeps the message for the control thread, and gives what that is to be told. A newer call takes the place of one that is
    /// still there.
    pub fn admit(&self, kind: Kind, bytes: &[u8]) -> Result<Option<News>, Refused> {
        let read = |pairing: &Arc<Pairing>| Some((pairing.macs.read(kind, bytes)?, pairing.clone()));
        let ((message, heard), pairing) = self.pairings.iter().find_map(read).ok_or(Refused::Unauthentic)?;
        let (mut mail, Handshake { stamp, attempt, .. }) = (self.mail.lock(), &message);
        let (stamp, rank, is_reminder) = (*stamp, Some((*stamp, *attempt)), heard > mail.used);
        mail.used = mail.used.max(heard);
        Ok(match kind {
            Kind::Call if rank > mail.latest => {
                (mail.latest, mail.call) = (rank, Some((pairing, message)));
                Some(News::Call)
            }
            Kind::Call if mail.latest.is_some_and(|(latest, _)| stamp < latest) => Some(News::OldCall),
            Kind::Answer if mail.awaited == Some(stamp) => {
                (mail.awaited, mail.answer) = (None, Some((pairing, message)));
                Some(News::Answer)
            }
            _ => is_reminder.then_some(News::Reminder),
        })
    }

    pub fn write(&self, pairing: &Pairing, message: &Handshake) -> Vec<u8> {
        let heard = self.mail.lock().latest.map_or(0, |(stamp, _)| stamp);
        pairing.macs.write(message, heard)
    }

    /// Gives the stamp for a new call, and awaits its answer in the place of any other.
    pub fn begin_call(&self, wall_us: u64) -> u64 {
        let mut mail = self.mail.lock();
        mail.used = wall_us.max(mail.used.saturating_add(1));
        (mail.awaited, mail.answer) = (Some(mail.used), None);
        mail.used
    }

    /// Whether the node has heard a later call than ours, and so will never answer that.
    pub fn is_call_outdated(&self) -> bool {
        let mail = self.mail.lock();
        mail.awaited.is_some_and(|stamp| stamp < mail.used)
    }

    /// An answer comes first, as packets wait for it.
    pub fn take(&self) -> Option<Admitted> {
        let mut mail = self.mail.lock();
        mail.answer.take().or_else(|| mail.call.take())
    }
}
