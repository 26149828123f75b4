//! Pulls one policy from one neighbour, a window of pieces at a time. If the neighbour has the change from the policy that
//! this node holds, it pulls only that.
//!
//! Pieces from different neighbours are never mixed, so whoever sends a bad one spoils only its own attempt.

use std::collections::BTreeMap;

use neap_core::wire::{PolicyFrame, PolicySummary};
use neap_core::{Span, Time};

use super::summary::change_digest;

/// A request is repeated after this long without a new piece, and later after twice as long.
const ASK_AGAIN_AFTER: Span = Span::millis(250);
/// A neighbour that has sent no new piece for this long is given up. A hub that serves 4,096 peers in turn needs 4 s.
pub const STALLED_AFTER: Span = Span::secs(5);
/// A fetch is slow if it has had fewer pieces than one in this time, once its first second is over.
const SLOW_PIECE: Span = Span::millis(25);
const HEAD_START: Span = Span::secs(1);

pub struct Fetch {
    pub offer: PolicySummary,
    /// The digest of the policy that this node must go on holding, if only a change is fetched.
    pub base: Option<u64>,
    size: usize,
    pieces: BTreeMap<u16, Vec<u8>>,
    /// Every piece before this one has come.
    first_missing: u16,
    /// The last piece of the latest request. Once that has come, the others have too or are lost.
    last_asked: u16,
    began: Time,
    progressed: Time,
    ask_at: Time,
}

impl Fetch {
    /// `held` is the digest of the policy from which a change would do.
    pub fn new(now: Time, offer: PolicySummary, held: Option<u64>) -> Self {
        let change =
            offer.change.filter(|&(base, size)| Some(base) == held && (1..offer.size).contains(&size));
        Self {
            offer,
            base: change.map(|it| it.0),
            size: change.map_or(offer.size, |it| it.1) as usize,
            pieces: BTreeMap::new(),
            first_missing: 0,
            last_asked: 0,
            began: now,
            progressed: now,
            ask_at: now,
        }
    }

    fn digest(&self) -> u64 {
        self.base.map_or(self.offer.digest, |base| change_digest(self.offer.digest, base))
    }

    /// Whether a node that now holds this policy still has a use for it.
    pub fn is_wanted(&self, own: PolicySummary) -> bool {
        self.offer.version > own.version && self.base.is_none_or(|it| it == own.digest)
    }

    fn count(&self) -> usize {
        self.size.div_ceil(PolicyFrame::PIECE_BYTES)
    }

    pub fn is_whole(&self) -> bool {
        self.pieces.len() == self.count()
    }

    pub fn bytes(&self) -> Vec<u8> {
        Vec::from_iter(self.pieces.values().map(Vec::as_slice)).concat()
    }

    pub fn has_stalled(&self, now: Time) -> bool {
        !self.is_whole() && now - self.progressed >= STALLED_AFTER
    }

    /// Whether another neighbour with the same policy should be asked as well.
    pub fn is_slow(&self, now: Time) -> bool {
        !self.is_whole() && now >= self.began + HEAD_START + SLOW_PIECE * self.pieces.len() as u64
    }

    /// Whether no whole piece has come in the time that it should. The last one may be short, and does not count.
    pub fn may_be_too_large(&self, now: Time) -> bool {
        self.is_slow(now) && self.pieces.values().all(|it| it.len() < PolicyFrame::PIECE_BYTES)
    }

    pub fn deadline(&self) -> Time {
        if self.is_whole() { Time::NEVER } else { self.ask_at }
    }

    pub fn take_piece(&mut self, now: Time, digest: u64, index: u16, bytes: &[u8]) {
        let left = self.size.saturating_sub(usize::from(index) * PolicyFrame::PIECE_BYTES);
        let fits = digest == self.digest() && left > 0 && bytes.len() == left.min(PolicyFrame::PIECE_BYTES);
        if !fits || self.pieces.contains_key(&index) {
            return;
        }
        self.pieces.insert(index, bytes.into());
        while self.pieces.contains_key(&self.first_missing) {
            self.first_missing += 1;
        }
        self.progressed = now;
        self.ask_at = if index == self.last_asked { now } else { now + ASK_AGAIN_AFTER };
    }

    /// A request for nothing, which tells how far this fetch has come.
    pub fn progress(&self) -> PolicyFrame<'static> {
        PolicyFrame::Want { digest: self.offer.digest, first: self.first_missing, pieces: 0 }
    }

    /// The request that is due, if one is.
    pub fn poll(&mut self, now: Time) -> Option<PolicyFrame<'static>> {
        if now < self.deadline() {
            return None;
        }
        let (first, mut pieces) = (self.first_missing, 0);
        let window = (first..self.count() as u16).take(u32::BITS as usize);
        for index in window.filter(|index| !self.pieces.contains_key(index)) {
            pieces |= 1 << (index - first);
            self.last_asked = index;
        }
        self.ask_at = now + (now - self.progressed).clamp(ASK_AGAIN_AFTER, ASK_AGAIN_AFTER * 2);
        Some(PolicyFrame::Want { digest: self.digest(), first, pieces })
    }
}
