//! Seals and opens hop messages with the keys of one agreed secret.
//!
//! A key's counter, and its window for packets in transit, are in one place at a time: here, or in a slot that the kernel
//! shares. Each has a lock that is held while it is used and while it moves, so the daemon never meets an ended loan.

use neap_bpf::built_in::{Loan, OpeningSlot, SealingSlot, Window};
use neap_bpf::hop::{self, COUNTERS, Checksum, FOR_KERNEL, FRONT, Front, Keys};
use neap_cipher::{ReplayWindow, Wiped};
use neap_packet::kind::DATA_PIECE;
use parking_lot::Mutex;
use ring::hkdf::{HKDF_SHA256, Prk};

use crate::message::Refused;

fn derive(secret: &Prk) -> Wiped<Keys> {
    let mut bytes = Wiped::new([0; 32]);
    let output = secret.expand(&[b"neap hop"], HKDF_SHA256).expect("it is no longer than a hash");
    output.fill(&mut *bytes).expect("it is as long as a hash");
    Wiped::new(Keys::from_bytes(*bytes))
}

/// What a slot holds in place of keys.
pub(super) fn noise() -> Keys {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the keys themselves came from there");
    Keys::from_bytes(bytes)
}

/// The front of a hop message, be it sealed or only [framed](frame_hop). Other messages have none.
pub fn hop_front(message: &[u8]) -> Option<Front> {
    Front::read(*message.as_chunks::<8>().0.first_chunk()?, message.len())
}

/// Appends a message for this key that is yet to be sealed. `write` appends the datagram, and says how many bytes at its start
/// are to be hidden. All after those must be sealed from end to end.
#[inline]
pub fn frame_hop(out: &mut Vec<u8>, key: &HopKey, is_last: bool, write: impl FnOnce(&mut Vec<u8>) -> usize) {
    let start = out.len();
    out.extend_from_slice(&[0; FRONT]);
    let (hidden, length) = (write(out), out.len() - start - FRONT);
    let covered = hidden.min(length).div_ceil(8).try_into().expect("a header has under a thousand bytes");
    let front = Front { index: key.index, is_last, length: length as u16, covered, ..Front::default() };
    out[start..][..FRONT].copy_from_slice(front.words::<[u8; 8]>().as_flattened());
    out.resize(start + hop::message_length(length), 0);
}

/// A message's covered words, and the checksum of what follows them.
fn split(front: Front, message: &mut [u8]) -> (&mut [[u8; 8]], Checksum) {
    let (covered, rest) = message[FRONT..].as_chunks_mut().0.split_at_mut(front.covered.into());
    (covered, Checksum::of(rest))
}

/// Masks and unmasks the messages of one secret, and keeps no counter or window. It is for the lab, which stands in the middle
/// of each tunnel.
pub struct HopCipher(Wiped<Keys>);

impl HopCipher {
    /// `shared` is the X25519 value of the two keys in this answer.
    pub fn new(answer: &[u8], shared: &[u8]) -> Self {
        Self(derive(&crate::agreement::secret(answer, shared)))
    }

    /// Says where in the message its datagram lies, if it is authentic.
    pub fn reveal(&self, front: Front, message: &mut [u8]) -> Option<std::ops::Range<usize>> {
        let (covered, rest) = split(front, message);
        (self.0.tag(front, covered, rest) == front.tag).then(|| self.0.mask(front, covered))?;
        Some(FRONT..FRONT + usize::from(front.length))
    }

    pub fn conceal(&self, front: Front, message: &mut [u8]) {
        conceal(&self.0, front, message);
    }
}

#[inline]
fn conceal(keys: &Keys, front: Front, message: &mut [u8]) {
    let (covered, rest) = split(front, message);
    keys.mask(front, covered);
    let tag = keys.tag(front, covered, rest);
    message[..FRONT].copy_from_slice(Front { tag, ..front }.words::<[u8; 8]>().as_flattened());
}

enum Counter {
    Own(u64),
    Lent(&'static SealingSlot, Loan),
}

/// The sending end of a secret. There is only ever one, and any number of threads may seal with it at once.
pub struct HopKey {
    index: u32,
    keys: Wiped<Keys>,
    counter: Mutex<Counter>,
}

impl HopKey {
    pub fn new(index: u32, secret: &Prk) -> Self {
        Self { index, keys: derive(secret), counter: Counter::Own(0).into() }
    }

    /// Whether the receiver's kernel relays its messages.
    pub fn is_for_kernel(&self) -> bool {
        self.index as u8 == FOR_KERNEL
    }

    /// Seals messages of `stride` bytes in place, as [`frame_hop`] has made them. Gives the first one's counter, unless the key
    /// has none left.
    pub fn seal(&self, messages: &mut [u8], stride: usize) -> Option<u64> {
        let count = messages.len().div_ceil(stride) as u64;
        let first = match &mut *self.counter.lock() {
            Counter::Own(next) => Some(std::mem::replace(next, *next + count)).filter(|_| *next <= COUNTERS),
            Counter::Lent(slot, loan) => slot.reserve(*loan, count),
        }?;
        for (message, counter) in messages.chunks_mut(stride).zip(first..) {
            conceal(&self.keys, Front { counter, ..hop_front(message)? }, message);
        }
        Some(first)
    }

    pub(super) fn used(&self) -> u64 {
        match *self.counter.lock() {
            Counter::Own(next) => next,
            Counter::Lent(slot, _) => slot.used(),
        }
    }

    pub(super) fn lend(&self, slot: &'static SealingSlot) {
        let mut counter = self.counter.lock();
        if let Counter::Own(next) = *counter {
            *counter = Counter::Lent(slot, slot.lend(self.index, &self.keys, next));
        }
    }

    pub(super) fn take_back(&self) {
        let mut counter = self.counter.lock();
        if let Counter::Lent(slot, _) = *counter {
            *counter = Counter::Own(slot.take_back(&noise()));
        }
    }
}

enum Transit {
    /// It is made when it is first needed.
    Own(Option<Box<Window>>),
    Lent(&'static OpeningSlot, Loan),
}

/// The receiving end of a secret.
pub(crate) struct OpeningKey {
    pub(super) index: u32,
    keys: Wiped<Keys>,
    /// The kernel relays no packet that ends here. Those have a wider window, as they may wait in the socket while it relays
    /// many later ones. The tag covers which of the two a message belongs to.
    last: ReplayWindow,
    transit: Mutex<Transit>,
}

impl OpeningKey {
    pub(super) fn new(index: u32, secret: &Prk) -> Self {
        Self {
            index,
            keys: derive(secret),
            last: ReplayWindow::default(),
            transit: Transit::Own(None).into(),
        }
    }

    /// Opens a message in place, and gives its datagram.
    pub(super) fn open<'a>(&self, front: Front, message: &'a mut [u8]) -> Result<&'a mut [u8], Refused> {
        let (covered, rest) = split(front, message);
        if self.keys.tag(front, covered, rest) != front.tag {
            return Err(Refused::Unauthentic);
        }
        self.keys.mask(front, covered);
        let (datagram, padding) = message[FRONT..].split_at_mut(front.length.into());
        // Nothing else is safe with only a checksum behind its first bytes.
        let is_sealed =
            datagram.first().is_some_and(|&first| neap_header::is_sealed(first) || first == DATA_PIECE);
        if !is_sealed || padding.iter().any(|&byte| byte != 0) {
            return Err(Refused::Unauthentic);
        }
        if self.admit(front) { Ok(datagram) } else { Err(Refused::Replayed) }
    }

    fn admit(&self, Front { counter, is_last, .. }: Front) -> bool {
        if is_last {
            return self.last.admit(counter);
        }
        let mut transit = self.transit.lock();
        let (window, loan) = match &mut *transit {
            Transit::Own(window) => (&**window.get_or_insert_default(), Loan::default()),
            Transit::Lent(slot, loan) => (&slot.window, *loan),
        };
        std::iter::repeat_with(|| window.try_admit(loan, counter)).flatten().next() == Some(true)
    }

    pub(super) fn lend(&self, slot: &'static OpeningSlot) {
        let mut transit = self.transit.lock();
        if let Transit::Own(window) = &mut *transit {
            *transit =
                Transit::Lent(slot, slot.lend(self.index, &self.keys, &window.take().unwrap_or_default()));
        }
    }

    pub(super) fn take_back(&self) {
        let mut transit = self.transit.lock();
        if let Transit::Lent(slot, _) = *transit {
            let window = Box::<Window>::default();
            slot.take_back(&noise(), &window);
            *transit = Transit::Own(Some(window));
        }
    }
}
