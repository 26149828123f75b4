//! Seals and opens one peer's datagrams. `docs/encryption.md` gives the format.
//!
//! Data takes the AES key if there is one, which all threads may use at once. The library lets only one thread at a time
//! use a WireGuard tunnel. So beside the main one, a busy peer without AES has lanes:
//! further tunnels, each used in one direction, over which successive runs of datagrams are dealt.
//!
//! Whoever seals with a tunnel keeps other senders off it until the messages are sent. Otherwise those of a thread
//! that lost its core could fall so far behind that the peer took them for replays.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};

use arc_swap::{ArcSwap, ArcSwapOption, Guard};
use boringtun::noise::errors::WireGuardError;
use boringtun::noise::{Packet, Tunn, TunnResult};
use neap_config::keys::PublicKey;
use neap_core::{LinkId, Time, is_control};
use parking_lot::{ArcMutexGuard, Mutex, MutexGuard, RawMutex};

use crate::aes::{Accepted, SealingKey};

/// What WireGuard adds to a frame.
pub const SEAL: usize = HEADER + TAG;
pub(super) const HEADER: usize = 16;
pub(super) const TAG: usize = 16;
/// The library hands over only what starts like an IPv4 packet, and trims it to the length that it finds there.
const FRAME: [u8; 4] = [0x40, KNOWS_SCOUTS, 0, 0];
/// A flag in the second byte, without which version 0.3.0 sends us no scouts from a new address.
const KNOWS_SCOUTS: u8 = 2;
const BLOCK: usize = 16;
/// The most that framing and sealing add to a data packet.
pub const MOST_OVERHEAD: usize = SEAL + FRAME.len() + BLOCK - 1;

/// The largest datagram whose message has at most `payload` bytes.
pub fn room(payload: usize) -> usize {
    (payload.saturating_sub(SEAL + 1) / BLOCK * BLOCK).saturating_sub(FRAME.len())
}

/// The 24 bits of a WireGuard index that are ours to choose: the link, whether it is a lane, and a serial number.
/// In a main tunnel's, the serial number begins with a tag that all tunnels of one daemon share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Index(pub(super) u32);

impl Index {
    const LANE: u32 = 1 << 11;
    const TAG: u32 = 0b11111 << 6;
    /// The library's 8 bits, in the index of an AES key. A lane has only one session, and so never counts this far.
    const AES: u32 = 0xff;

    pub(super) fn new(link: LinkId, lane: bool, serial: u32) -> Self {
        Self(u32::from(link.0) << 12 | if lane { Self::LANE } else { 0 } | serial & (Self::LANE - 1))
    }

    pub(super) fn main(link: LinkId, tag: u32, serial: u32) -> Self {
        Self::new(link, false, tag & Self::TAG | serial & !Self::TAG)
    }

    /// Whether both are of one daemon, as far as their tags show, and of different links.
    pub(super) fn is_sibling_of(self, other: Self) -> bool {
        (self.0 ^ other.0) & Self::TAG == 0 && self.link() != other.link()
    }

    /// The tunnel that a message is for. An initiation names none.
    pub fn of(message: &[u8]) -> Option<Self> {
        let index = match Tunn::parse_incoming_packet(message).ok()? {
            Packet::HandshakeInit(_) => return None,
            Packet::HandshakeResponse(message) => message.receiver_idx,
            Packet::PacketCookieReply(message) => message.receiver_idx,
            Packet::PacketData(message) => message.receiver_idx,
        };
        Some(Self::of_keys(index))
    }

    /// The library numbers a tunnel's sessions in the other 8 bits.
    pub(super) fn of_keys(index: u32) -> Self {
        Self(index >> 8)
    }

    /// All 32 bits, for an AES key that has this in place of a lane.
    pub(super) fn for_aes(self) -> u32 {
        self.0 << 8 | Self::AES
    }

    fn is_for_aes(index: u32) -> bool {
        Self::of_keys(index).0 & Self::LANE != 0 && index & Self::AES == Self::AES
    }

    pub fn link(self) -> LinkId {
        LinkId((self.0 >> 12) as u16)
    }
}

/// The sender's index in a handshake, and the receiver's in any other message.
fn first_index(message: &[u8]) -> Option<Index> {
    Some(Index::of_keys(u32::from_le_bytes(*message.get(4..)?.first_chunk()?)))
}

/// The link that a message claims to be for.
pub fn link_of(message: &[u8]) -> Option<LinkId> {
    Index::of(message).map(Index::link)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refused {
    Replayed,
    /// Altered, or made with a key that we do not have.
    Unauthentic,
}

impl From<WireGuardError> for Refused {
    fn from(error: WireGuardError) -> Self {
        use WireGuardError::{DuplicateCounter, InvalidCounter, UnexpectedPacket, WrongTai64nTimestamp};
        match error {
            DuplicateCounter | InvalidCounter | WrongTai64nTimestamp | UnexpectedPacket => Self::Replayed,
            _ => Self::Unauthentic,
        }
    }
}

#[derive(Clone)]
pub(super) struct Lane {
    pub index: Index,
    pub born: Time,
    /// The key that the peer has at its end.
    pub theirs: PublicKey,
    pub tunnel: Arc<Mutex<Tunn>>,
}

#[derive(Default)]
pub struct Session {
    /// One for each pair of keys that the two ends may have. The first seals.
    pub(super) mains: ArcSwap<Vec<Lane>>,
    pub(super) outbound: ArcSwap<Vec<Lane>>,
    pub(super) inbound: ArcSwap<Vec<Lane>>,
    pub(super) sealing_key: ArcSwapOption<SealingKey>,
    /// The peer's AES keys, the last offered first.
    pub(super) accepted: ArcSwap<Vec<Accepted>>,
    /// The link has lately been busy.
    pub(super) is_busy: AtomicBool,
    /// WireGuard's index of the keys that opened the main tunnel's latest message.
    pub(super) opened_with: AtomicU32,
    /// The peer's index in the latest message that the main tunnel sealed.
    sealed_for: AtomicU32,
    turn: AtomicUsize,
    /// Held from sealing with the main tunnel to sending. Its own lock would hold up what arrives as well.
    sending: Mutex<()>,
}

/// Drops the keys that are not to be kept. Only the control thread changes a session's lists.
pub(super) fn retain<T: Clone>(list: &ArcSwap<Vec<T>>, keep: impl Fn(&T) -> bool) {
    if !list.load().iter().all(&keep) {
        list.store(Arc::new(list.load().iter().filter(|it| keep(it)).cloned().collect()));
    }
}

/// The sole use of a lane. Keep it until what it sealed has been sent.
pub struct Lease(ArcMutexGuard<RawMutex, Tunn>);

impl Lease {
    /// Seals messages of `stride` bytes in place, as [`frame`] has made them. False if there are no keys.
    pub fn seal(&mut self, messages: &mut [u8], stride: usize) -> bool {
        seal(&mut self.0, messages, stride)
    }
}

/// The sole right to send with the main tunnel. Keep it until what it sealed has been sent.
pub struct MainLease<'a> {
    session: &'a Session,
    _sending: MutexGuard<'a, ()>,
}

impl MainLease<'_> {
    /// As [`Lease::seal`].
    pub fn seal(&mut self, messages: &mut [u8], stride: usize) -> bool {
        let is_sealed = self
            .session
            .mains
            .load()
            .first()
            .is_some_and(|main| seal(&mut main.tunnel.lock(), messages, stride));
        if is_sealed && let Some(index) = first_index(messages) {
            self.session.sealed_for.store(index.0, Relaxed);
        }
        is_sealed
    }
}

fn seal(tunnel: &mut Tunn, messages: &mut [u8], stride: usize) -> bool {
    thread_local! {
        /// The library cannot encrypt in place, so it reads each frame from here.
        static PLAINTEXT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    }
    // Without keys, the library would queue the frames and start a handshake of its own.
    tunnel.time_since_last_handshake().is_some()
        && PLAINTEXT.with_borrow_mut(|frame| {
            messages.chunks_mut(stride).all(|message| {
                message[HEADER..message.len() - TAG].clone_into(frame);
                matches!(tunnel.encapsulate(frame, message), TunnResult::WriteToNetwork(_))
            })
        })
}

/// Appends a message that is yet to be sealed: a frame around the datagram that `write` appends, and room on either side.
pub fn frame(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    begin_frame(out);
    let start = out.len();
    write(out);
    end_frame(out, out.len() - start);
}

/// The first half of [`frame`]. The datagram is to follow.
#[inline]
pub fn begin_frame(out: &mut Vec<u8>) {
    out.extend_from_slice(&[0; HEADER]);
    out.extend_from_slice(&FRAME);
}

/// The second half, behind a datagram of `size` bytes. Data is padded to whole blocks and control to one byte more, by
/// which an overloaded socket can tell them apart.
#[inline]
pub fn end_frame(out: &mut Vec<u8>, size: usize) {
    let (datagram, length) = (out.len() - size, FRAME.len() + size);
    out[datagram - 2..datagram].copy_from_slice(&(length as u16).to_be_bytes());
    let padding =
        length.next_multiple_of(BLOCK).max(2 * BLOCK) - length + usize::from(is_control(&out[datagram..]));
    out.resize(out.len() + padding + TAG, 0);
}

/// The datagram in a frame.
fn unframe(frame: &mut [u8]) -> Option<&mut [u8]> {
    let &[_, _, high, low] = frame.first_chunk()?;
    frame.get_mut(FRAME.len()..usize::from(u16::from_be_bytes([high, low])))
}

impl Session {
    /// How many lanes we send on.
    pub fn lanes(&self) -> usize {
        self.outbound.load().len()
    }

    /// Whether small packets are to share datagrams. They do while the link is busy and has keys for data. Below that there
    /// is little to gain, and a path that begins to drop large packets should not take the small ones with it.
    pub fn bundles(&self) -> bool {
        self.lanes() > 0 || self.is_busy.load(Relaxed) && self.aes_key().is_some()
    }

    /// The key to seal data with, if AES has been agreed.
    pub fn aes_key(&self) -> Guard<Option<Arc<SealingKey>>> {
        self.sealing_key.load()
    }

    /// The next lane that is free, if there is one.
    pub fn lease(&self) -> Option<Lease> {
        let (lanes, turn) = (self.outbound.load(), self.turn.fetch_add(1, Relaxed));
        (0..lanes.len())
            .find_map(|step| lanes[turn.wrapping_add(step) % lanes.len()].tunnel.try_lock_arc())
            .map(Lease)
    }

    /// Whether the message is this session's, by its index. A lane's index says only which of the peer's links it is for,
    /// so it counts only if the message `is_for_peer`.
    pub fn has_made(&self, message: &[u8], is_for_peer: bool) -> bool {
        let (Some(index), theirs) = (first_index(message), Index(self.sealed_for.load(Relaxed))) else {
            return false;
        };
        match message {
            [1 | 2, 0, 0, 0, ..] => [&self.mains, &self.outbound, &self.inbound]
                .iter()
                .any(|all| all.load().iter().any(|it| it.index == index)),
            [4, 0, 0, 0, ..] => {
                index == theirs || is_for_peer && index.link() == theirs.link() && index.0 & Index::LANE != 0
            }
            _ => false,
        }
    }

    /// Waits for the main tunnel.
    pub fn main(&self) -> MainLease<'_> {
        MainLease { session: self, _sending: self.sending.lock() }
    }
}

/// Opens a run of messages, and keeps a tunnel locked for as long as they are for the same one.
#[derive(Default)]
pub struct Opener(Option<(Index, ArcMutexGuard<RawMutex, Tunn>)>);

impl Opener {
    /// The index of the keys that opened a transport message and the datagram in it, or `None` for a keepalive.
    /// AES opens it in place, and WireGuard into `out`, which is at least as long.
    pub fn open<'a>(
        &mut self,
        session: &Session,
        message: &'a mut [u8],
        out: &'a mut [u8],
    ) -> Result<Option<(u32, &'a mut [u8])>, Refused> {
        let Ok(Packet::PacketData(data)) = Tunn::parse_incoming_packet(message) else {
            return Err(Refused::Unauthentic);
        };
        let keys = data.receiver_idx;
        if Index::is_for_aes(keys) {
            self.0 = None;
            let all = session.accepted.load();
            let key = all.iter().find_map(|it| it.key_for(keys)).ok_or(Refused::Unauthentic)?;
            return Ok(unframe(key.open(message)?).map(|datagram| (keys, datagram)));
        }
        let index = Index::of_keys(keys);
        self.0.take_if(|(held, _)| *held != index);
        let (_, tunnel) = match &mut self.0 {
            Some(held) => held,
            none => {
                let lanes = if index.0 & Index::LANE == 0 { &session.mains } else { &session.inbound }.load();
                let lane = lanes.iter().rfind(|lane| lane.index == index).ok_or(Refused::Unauthentic)?;
                none.insert((index, lane.tunnel.lock_arc()))
            }
        };
        let frame = match tunnel.decapsulate(None, message, out) {
            TunnResult::WriteToTunnelV4(frame, _) => Some(frame),
            TunnResult::Err(error) => return Err(error.into()),
            _ => None,
        };
        if index.0 & Index::LANE == 0 {
            session.opened_with.store(keys, Relaxed);
        }
        Ok(frame.and_then(unframe).map(|datagram| (keys, datagram)))
    }
}
