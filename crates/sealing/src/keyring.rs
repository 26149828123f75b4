//! The keys that forwarding threads seal and open by. They change only with a new keyring, so a packet that had to wait
//! for a key cannot be overtaken by one that is routed by the same snapshot.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use neap_core::NodeId;

use crate::desk::{Desk, Letter, News};
use crate::door::Door;
use crate::keys::{OpeningKey, Refused, SealingKey, Trailer, session_of};
use crate::message::{Kind, Message};

/// How far packets must be sealed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    #[default]
    Plain,
    /// They are sealed once there is a key, and go plain until then.
    Preferred,
    Required,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Needs {
    /// For all that this node sends and accepts.
    pub own: Need,
    /// For what it sends to these nodes, if that is more.
    pub others: HashMap<NodeId, Need>,
}

/// How a packet is to be sent.
#[derive(Clone, Copy)]
pub enum Sender<'a> {
    Plain,
    Sealed(&'a SealingKey),
    /// There is no key yet. One has been asked for, and will come with a new keyring.
    Wait,
}

/// All that is shared with one other node.
#[derive(Default)]
pub(crate) struct Entry {
    pub door: Option<Arc<Door>>,
    pub current: Option<Arc<SealingKey>>,
    /// That key is to be replaced, if it is still in use.
    pub is_ageing: bool,
    /// The keys of all the sessions, the newest first.
    pub sealing: Vec<Arc<SealingKey>>,
    pub opening: Vec<Arc<OpeningKey>>,
}

impl Entry {
    /// Whether both have the very same keys.
    pub fn is_like(&self, other: &Self) -> bool {
        fn same<T>(one: &[Arc<T>], other: &[Arc<T>]) -> bool {
            one.iter().map(Arc::as_ptr).eq(other.iter().map(Arc::as_ptr))
        }
        same(self.door.as_slice(), other.door.as_slice())
            && same(self.current.as_slice(), other.current.as_slice())
            && same(&self.opening, &other.opening)
            && self.is_ageing == other.is_ageing
    }
}

#[derive(Clone)]
pub struct Keyring {
    pub(crate) entries: HashMap<NodeId, Arc<Entry>>,
    pub(crate) needs: Needs,
    pub(crate) desk: Arc<Desk>,
}

impl Keyring {
    /// It costs little to ask again, and asking is what starts a handshake.
    #[inline]
    pub fn sender(&self, dest: NodeId) -> Sender<'_> {
        let need = match self.needs.own {
            Need::Required => Need::Required,
            own => self.needs.others.get(&dest).map_or(own, |&theirs| own.max(theirs)),
        };
        if need == Need::Plain {
            return Sender::Plain;
        }
        let current = self.entries.get(&dest).and_then(|it| Some((it.current.as_deref()?, it.is_ageing)));
        if current.is_none_or(|(key, is_ageing)| is_ageing || key.is_worn()) {
            self.desk.raise(dest, News::Demand);
        }
        match current {
            Some((key, _)) => Sender::Sealed(key),
            None if need == Need::Required => Sender::Wait,
            None => Sender::Plain,
        }
    }

    /// If not, no unsealed packet for this node counts, except for a handshake's messages.
    #[inline]
    pub fn accepts_plain(&self) -> bool {
        self.needs.own != Need::Required
    }

    /// Whether this node seals, or has begun to.
    pub fn seals(&self) -> bool {
        self.needs.own != Need::Plain
    }

    /// Decrypts in place, and uses up the packet's counter. A payload that is refused is spoilt, unless its session is unknown.
    #[inline]
    pub fn open(
        &self,
        ingress: NodeId,
        bound: &[u8],
        payload: &mut [u8],
        trailer: &Trailer,
    ) -> Result<(), Refused> {
        let outcome = self.decrypt(ingress, bound, payload, trailer);
        // The ingress may be using a session that this node has lost, and whose name may have been given anew.
        if matches!(outcome, Err(Refused::Unknown | Refused::Unauthentic)) {
            self.desk.raise(ingress, News::Hint);
        }
        outcome
    }

    #[inline]
    fn decrypt(
        &self,
        from: NodeId,
        bound: &[u8],
        payload: &mut [u8],
        trailer: &Trailer,
    ) -> Result<(), Refused> {
        let session = session_of(trailer);
        let key = self.entries.get(&from).and_then(|it| it.opening.iter().find(|it| it.session == session));
        if key.ok_or(Refused::Unknown)?.open(bound, payload, trailer)? {
            self.desk.raise(from, News::Confirmation);
        }
        Ok(())
    }

    /// Opens a packet that this node has sealed for `dest`, and that a relay has sent back. It can do so any number of times.
    pub fn reopen(&self, dest: NodeId, bound: &[u8], payload: &mut [u8], trailer: &Trailer) -> bool {
        let mut keys = self.entries.get(&dest).into_iter().flat_map(|it| &it.sealing);
        keys.find(|it| it.session == session_of(trailer)).is_some_and(|it| it.reopen(bound, payload, trailer))
    }

    /// Takes a handshake's message that claims to be from this node.
    pub fn post(&self, from: NodeId, message: &[u8]) {
        let door = self.entries.get(&from).and_then(|it| it.door.as_ref());
        let is_forged = match (Message::parse(message), door) {
            (None, _) => true,
            (Some(parsed), _) if !self.desk.is_listed(from) => {
                if matches!(parsed, Message::Handshake(Kind::Call, _)) {
                    self.desk.keep_early(from, message);
                }
                true
            }
            (Some(Message::Confirmation(trailer)), _) => {
                self.decrypt(from, &[], &mut [], trailer) == Err(Refused::Unauthentic)
            }
            (Some(Message::Handshake(..)), None) => return self.desk.keep_unchecked(from, message),
            (Some(Message::Handshake(kind, bytes)), Some(door)) => {
                let outcome = door.admit(kind, bytes);
                outcome.into_iter().flatten().for_each(|news| self.desk.raise(from, news));
                outcome.is_err()
            }
        };
        self.desk.forged.fetch_add(is_forged.into(), Relaxed);
    }

    /// Whether there may be messages to [take](Self::take_letters).
    #[inline]
    pub fn has_letters(&self) -> bool {
        self.desk.has_letters()
    }

    /// Each is for its destination's [`post`](Self::post). One that finds no way may be dropped.
    pub fn take_letters(&self) -> Vec<Letter> {
        self.desk.take_letters()
    }
}
