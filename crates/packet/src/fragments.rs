//! Lets a datagram's fragments fare alike. Only the first has the ports, so it leaves word for the others.
//!
//! A later fragment can lack that word, as when it has overtaken the first. [`Fragments::share`] then guesses, which suits
//! a choice of path or queue. [`Fragments::share_if_sure`] never does, so it serves the strict rules.

use std::hash::BuildHasher;
use std::mem;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use parking_lot::Mutex;

use crate::ip::{IpView, mix};

/// A note is kept until at least this many others have been made. That is more datagrams than the device can queue.
const KEPT: usize = 2048;

/// What tells which datagram a fragment is of.
#[derive(Clone, Copy)]
pub struct Fragment {
    datagram: u64,
    hosts: u64,
    is_first: bool,
    /// A hash of its bytes, if it is the last.
    as_last: Option<u64>,
}

impl Fragment {
    /// `network` tells apart the VXLAN or Geneve networks, whose hosts may have the same addresses.
    pub fn of(packet: IpView<'_>, network: u64) -> Option<Self> {
        let transport = Some(packet.transport()).filter(|it| it.fragment)?;
        let hosts = packet.hash_with(network);
        Some(Self {
            datagram: mix(hosts, transport.identification.into()),
            hosts,
            is_first: !transport.bytes.is_empty(),
            as_last: (!transport.has_more).then(|| FixedState::default().hash_one(packet.bytes())),
        })
    }
}

#[derive(Clone, Copy)]
struct Word<W> {
    value: W,
    is_sure: bool,
}

#[derive(Clone, Copy)]
struct Note<W> {
    word: Word<W>,
    /// The last fragment, once that has come. Any other that follows it may be of a new datagram with the same id.
    last: Option<u64>,
}

/// The notes by datagram. Each pair of hosts also has one, from the last datagram between them.
struct Notes<W> {
    newer: HashMap<u64, Note<W>>,
    older: HashMap<u64, Note<W>>,
}

impl<W: Copy + Eq> Notes<W> {
    fn get(&mut self, key: u64) -> Option<&mut Note<W>> {
        self.newer.get_mut(&key).or_else(|| self.older.get_mut(&key))
    }

    fn insert(&mut self, key: u64, word: Word<W>) {
        if self.newer.len() >= KEPT {
            mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(key, Note { word, last: None });
    }

    fn share(&mut self, fragment: Fragment, own: Word<W>) -> Word<W> {
        let note = self.get(fragment.datagram);
        if fragment.is_first {
            // Two sockets can give the same id to datagrams that are under way together.
            let has_rival =
                note.is_some_and(|it| it.last.is_none() && !(it.word.is_sure && it.word.value == own.value));
            self.insert(fragment.datagram, Word { is_sure: own.is_sure && !has_rival, ..own });
            self.insert(fragment.hosts, own);
            return own;
        }
        let Some(note) = note else {
            return Word { is_sure: false, ..self.get(fragment.hosts).map_or(own, |it| it.word) };
        };
        note.last = note.last.or(fragment.as_last);
        Word { is_sure: note.word.is_sure && note.last == fragment.as_last, ..note.word }
    }
}

/// Only fragments take its lock.
pub struct Fragments<W = u32>(Mutex<Notes<W>>);

impl<W: Copy + Eq> Fragments<W> {
    pub fn new() -> Self {
        Self(Notes { newer: HashMap::default(), older: HashMap::default() }.into())
    }

    /// Gives a later fragment the word that its datagram's first one left, and any other packet its `own`. Without that
    /// word, a fragment goes with the last flow between its hosts to send any.
    ///
    /// A packet inside VXLAN or Geneve may be a fragment at both `levels`, of which the inner comes first.
    #[inline]
    pub fn share(&self, levels: [Option<Fragment>; 2], own: W) -> W {
        self.word(levels, own).value
    }

    /// The same, but it gives nothing if the word may be another datagram's.
    #[inline]
    pub fn share_if_sure(&self, levels: [Option<Fragment>; 2], own: W) -> Option<W> {
        Some(self.word(levels, own)).filter(|it| it.is_sure).map(|it| it.value)
    }

    #[inline]
    fn word(&self, levels: [Option<Fragment>; 2], own: W) -> Word<W> {
        let own = Word { value: own, is_sure: true };
        levels.into_iter().flatten().fold(own, |word, fragment| self.0.lock().share(fragment, word))
    }
}
