//! Where the forwarding threads and the control thread leave things for each other.
//!
//! Each node has a flag for each kind of news. Raising one wakes the control thread, which lowers it only a while later. So
//! packets cost that thread a bounded time for each node of the directory, however many come, and none for any other id.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};

use neap_core::{LinkId, NodeId};
use parking_lot::Mutex;

#[derive(Clone, Copy)]
pub(crate) enum News {
    /// A packet for the node lacks a key, or has taken one that is due to be replaced.
    Demand = 1,
    /// A packet in the node's name could not be opened. Nothing shows that the node sent it.
    Hint = 2,
    Call = 4,
    Answer = 8,
    /// One of the node's sessions has opened its first packet.
    Confirmation = 16,
    /// It is a replay, or else the node's clock has been set back.
    OldCall = 32,
    /// The node has heard a later call from this one than this one knows of.
    Reminder = 64,
}

/// The node's flags that were raised.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flags(pub u8);

impl Flags {
    pub fn has(self, news: News) -> bool {
        self.0 & news as u8 != 0
    }
}

/// Among a node's flags, it says that the node has a key.
const LISTED: u8 = 0x80;
/// While both nodes rotate their keys, a call comes in so many forms.
const MOST_UNCHECKED: usize = 4;
/// So many nodes may call at once before their keys are known. Any others have to call again.
const MOST_EARLY: usize = 256;

/// A handshake message that is to be sent.
pub struct Letter {
    pub dest: NodeId,
    /// Its path, which is the vector's if this is empty.
    pub links: Vec<LinkId>,
    pub bytes: Vec<u8>,
}

/// Since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// The handshakes in which this node has called or answered.
    pub handshakes: u64,
    /// The handshake messages that were malformed or not authentic.
    pub forged: u64,
}

pub(crate) struct Desk {
    /// By node id.
    flags: Box<[AtomicU8]>,
    raised: Mutex<Vec<(NodeId, News)>>,
    /// The first messages from each node that has no [door](crate::door::Door) yet.
    unchecked: Mutex<BTreeMap<NodeId, Vec<Vec<u8>>>>,
    /// The latest message from each node that has no key here yet. A pool's new member calls at once, and the record with its
    /// key is often slower than that call.
    early: Mutex<VecDeque<(NodeId, Vec<u8>)>>,
    letters: Mutex<Vec<Letter>>,
    has_letters: AtomicBool,
    pub forged: AtomicU64,
    wake: Box<dyn Fn() + Send + Sync>,
}

impl Desk {
    pub fn new(wake: Box<dyn Fn() + Send + Sync>) -> Self {
        Self {
            flags: (0..=u16::MAX).map(|_| AtomicU8::new(0)).collect(),
            raised: Mutex::default(),
            unchecked: Mutex::default(),
            early: Mutex::default(),
            letters: Mutex::default(),
            has_letters: false.into(),
            forged: 0.into(),
            wake,
        }
    }

    /// Lists a node that was not listed, or the other way round. News of one that is not listed is ignored.
    pub fn toggle(&self, node: NodeId) {
        self.flags[usize::from(node.0)].fetch_xor(LISTED, SeqCst);
    }

    pub fn is_listed(&self, node: NodeId) -> bool {
        self.flags[usize::from(node.0)].load(Relaxed) & LISTED != 0
    }

    #[inline]
    pub fn raise(&self, node: NodeId, news: News) {
        let (flags, flag) = (&self.flags[usize::from(node.0)], news as u8);
        if flags.load(SeqCst) & (LISTED | flag) == LISTED && flags.fetch_or(flag, SeqCst) & flag == 0 {
            self.raised.lock().push((node, news));
            (self.wake)();
        }
    }

    pub fn take_news(&self) -> Vec<(NodeId, News)> {
        std::mem::take(&mut self.raised.lock())
    }

    pub fn lower(&self, node: NodeId, news: News) {
        self.flags[usize::from(node.0)].fetch_and(!(news as u8), SeqCst);
    }

    pub fn keep_unchecked(&self, node: NodeId, message: &[u8]) {
        let mut unchecked = self.unchecked.lock();
        let kept = unchecked.entry(node).or_default();
        kept.extend((kept.len() < MOST_UNCHECKED).then(|| message.into()));
        drop(unchecked);
        self.raise(node, News::Call);
    }

    pub fn take_unchecked(&self, node: NodeId) -> Vec<Vec<u8>> {
        self.unchecked.lock().remove(&node).unwrap_or_default()
    }

    pub fn keep_early(&self, node: NodeId, message: &[u8]) {
        let mut early = self.early.lock();
        early.retain(|it| it.0 != node);
        if early.len() == MOST_EARLY {
            early.pop_front();
        }
        early.push_back((node, message.into()));
    }

    pub fn take_early(&self) -> VecDeque<(NodeId, Vec<u8>)> {
        std::mem::take(&mut self.early.lock())
    }

    pub fn send(&self, letters: Vec<Letter>) {
        self.letters.lock().extend(letters);
        self.has_letters.store(true, SeqCst);
    }

    #[inline]
    pub fn has_letters(&self) -> bool {
        self.has_letters.load(SeqCst)
    }

    pub fn take_letters(&self) -> Vec<Letter> {
        self.has_letters.store(false, SeqCst);
        std::mem::take(&mut self.letters.lock())
    }
}
