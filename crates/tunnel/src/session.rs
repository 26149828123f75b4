//! Seals and opens one peer's datagrams. `docs/wire/encryption.md` gives the format.
//!
//! Data takes the AES key if there is one, which all threads may use at once. The library lets only one thread at a time
//! use a WireGuard tunnel. So beside the main one, a busy peer without AES has lanes:
//! further tunnels, each used in one direction, over which successive runs of datagrams are dealt.
//!
//! Whoever seals with a tunnel keeps other senders off it until the messages are sent. Otherwise those of a thread
//! that lost its core could fall so far behind that the peer took them for replays.

use std::cell::RefCell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::sync::{Arc, OnceLock};

use arc_swap::{ArcSwap, Guard};
use boringtun::noise::{Packet, Tunn, TunnResult};
use neap_cipher::Wiped;
use neap_config::keys::PublicKey;
use neap_core::Time;
use parking_lot::{ArcMutexGuard, Mutex, MutexGuard, RawMutex};

use crate::aes::{Aes, SealingKey};
use crate::agreement::Agreed;
use crate::hop::Hops;
use crate::message::{HEADER, Index, Refused, TAG, first_index, unframe};

#[derive(Clone)]
pub(super) struct Lane {
    pub index: Index,
    pub born: Time,
    /// The key that the peer has at its end.
    pub theirs: PublicKey,
    pub tunnel: Arc<Mutex<Wiped<Tunn>>>,
}

/// A main tunnel. Making it takes a key exchange, which is put off until its first handshake.
#[derive(Clone)]
pub(super) struct Main {
    pub index: Index,
    pub tunnel: Arc<OnceLock<Mutex<Wiped<Tunn>>>>,
}

#[derive(Default)]
pub struct Session {
    /// One for each pair of keys that the two ends may have. The first seals.
    pub(super) mains: ArcSwap<Vec<Main>>,
    pub(super) outbound: ArcSwap<Vec<Lane>>,
    pub(super) inbound: ArcSwap<Vec<Lane>>,
    pub(super) aes: Agreed<Aes>,
    pub hops: Hops,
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

/// The sole use of a lane. Keep it until what it sealed has been sent.
pub struct Lease(ArcMutexGuard<RawMutex, Wiped<Tunn>>);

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
            .and_then(|main| main.tunnel.get())
            .is_some_and(|tunnel| seal(&mut tunnel.lock(), messages, stride));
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
        self.aes.sealing.load()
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
            [1 | 2, 0, 0, 0, ..] => {
                self.mains.load().iter().any(|it| it.index == index)
                    || [&self.outbound, &self.inbound]
                        .iter()
                        .any(|all| all.load().iter().any(|it| it.index == index))
            }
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

    /// The index of the keys that opened a transport message and the datagram in it, or `None` for a keepalive.
    /// AES and hop messages open in place, and WireGuard's into `out`, which is at least as long.
    ///
    /// No lock may outlast the call. Routing the datagram can wait for a thread that is about to seal with this tunnel.
    pub fn open<'a>(
        &self,
        message: &'a mut [u8],
        out: &'a mut [u8],
    ) -> Result<Option<(u32, &'a mut [u8])>, Refused> {
        let Ok(Packet::PacketData(data)) = Tunn::parse_incoming_packet(message) else {
            return Err(Refused::Unauthentic);
        };
        let keys = data.receiver_idx;
        if Index::is_for_aes(keys) {
            let all = self.aes.accepted.load();
            let key = all.iter().find_map(|it| it.key_for(keys)).ok_or(Refused::Unauthentic)?;
            return Ok(unframe(key.open(message)?).map(|datagram| (keys, datagram)));
        }
        if neap_bpf::hop::is_hop_index(keys) {
            return Ok(Some((keys, self.hops.open(message)?)));
        }
        let index = Index::of_keys(keys);
        let (mains, lanes);
        let tunnel = if index.0 & Index::LANE == 0 {
            mains = self.mains.load();
            mains.iter().rfind(|main| main.index == index).and_then(|main| main.tunnel.get())
        } else {
            lanes = self.inbound.load();
            lanes.iter().rfind(|lane| lane.index == index).map(|lane| &*lane.tunnel)
        };
        let frame = match tunnel.ok_or(Refused::Unauthentic)?.lock().decapsulate(None, message, out) {
            TunnResult::WriteToTunnelV4(frame, _) => Some(frame),
            TunnResult::Err(error) => return Err(error.into()),
            _ => None,
        };
        if index.0 & Index::LANE == 0 {
            self.opened_with.store(keys, Relaxed);
        }
        Ok(frame.and_then(unframe).map(|datagram| (keys, datagram)))
    }
}
