//! The ring that receives from one queue of a card.
//!
//! A hello counts the data before it, and would overtake that by way of its socket. So what a socket has for a tunnel
//! whose data comes by a ring is handed to that ring, and the two are read together in the order of their arrival.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use neap_core::{LinkId, Time};
use neap_packet::path::Path;
use neap_plane::Received;
use neap_plane::backend::ReceiveDrops;
use neap_sys::xdp::{Gauge, RECEIVE_FRAMES, RxRing, notes_in};
use parking_lot::Mutex;

use super::frame;

/// A read ends at this many messages or bytes.
const BATCH_MESSAGES: usize = 512;
const BATCH_BYTES: usize = 128 << 10;
/// The sockets hand a ring no more than this many bytes, with each message charged as at least [`LEAST_CHARGE`].
const MOST_HANDED: usize = 8 << 20;
const LEAST_CHARGE: usize = 1 << 10;
/// The kernel tells of its frames in batches, so a ring that shows this many may be full.
const NEARLY_FULL: usize = RECEIVE_FRAMES as usize - 256;

/// What the XDP program is to note in a tunnel's frames.
pub fn tag(link: LinkId, socket: u8) -> u32 {
    u32::from(link.0) << 8 | u32::from(socket)
}

#[derive(Clone, Copy)]
struct Envelope {
    link: LinkId,
    path: Path,
    tos: u8,
    at: Time,
    stride: usize,
}

/// One thread's copy of a read. The ring is thus free at once, for the kernel and for the next thread.
#[derive(Default)]
pub struct Arrivals {
    bytes: Vec<u8>,
    messages: Vec<(Envelope, usize)>,
}

impl Arrivals {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.messages.clear();
    }

    fn push(&mut self, envelope: Envelope, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        self.messages.push((envelope, bytes.len()));
    }

    fn is_full(&self) -> bool {
        self.messages.len() >= BATCH_MESSAGES || self.bytes.len() >= BATCH_BYTES
    }

    pub fn messages(&mut self) -> impl Iterator<Item = Received<'_>> {
        let mut rest = &mut self.bytes[..];
        self.messages.iter().map_while(move |&(Envelope { path, tos, at, stride, .. }, length)| {
            Some(Received { path, tos, at, stride, bytes: rest.split_off_mut(..length)? })
        })
    }
}

pub struct Inlet {
    device: u32,
    ring: Mutex<RxRing>,
    pub(super) gauge: Arc<Gauge>,
    /// What the sockets have handed over, by its time of arrival, and what that is charged.
    handed: Mutex<VecDeque<(Envelope, Vec<u8>)>>,
    charged: AtomicUsize,
    damaged: AtomicU64,
    /// How many microseconds our clock is ahead of the host's.
    clock_lead: i64,
}

impl Inlet {
    pub fn new(device: u32, ring: RxRing) -> Self {
        Self {
            device,
            gauge: ring.gauge(),
            ring: ring.into(),
            handed: Mutex::default(),
            charged: 0.into(),
            damaged: 0.into(),
            clock_lead: neap_sys::clock_lead_us(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.gauge.waiting() == 0 && self.charged.load(SeqCst) == 0
    }

    pub fn may_be_full(&self) -> bool {
        self.gauge.waiting() >= NEARLY_FULL
    }

    pub fn drops(&self) -> ReceiveDrops {
        ReceiveDrops { overload: self.gauge.drops(), damaged: self.damaged.load(Relaxed) }
    }

    /// Takes a socket's message, unless it has too many. Those of one link keep their order, whatever their times.
    pub fn hand(&self, link: LinkId, &Received { path, tos, at, stride, ref bytes }: &Received<'_>) -> bool {
        let mut handed = self.handed.lock();
        let has_room = self.charged.load(SeqCst) < MOST_HANDED;
        if has_room {
            let place =
                handed.iter().rposition(|(it, _)| it.at <= at || it.link == link).map_or(0, |it| it + 1);
            handed.insert(place, (Envelope { link, path, tos, at, stride }, bytes.to_vec()));
            self.charged.fetch_add(bytes.len().max(LEAST_CHARGE), SeqCst);
        }
        has_room
    }

    /// Reads a batch of what arrived up to `limit`, and tells `saw` the link of each frame. Says whether that was all of it.
    pub fn read(&self, limit: Time, into: &mut Arrivals, mut saw: impl FnMut(LinkId)) -> bool {
        let (mut ring, mut handed) = (self.ring.lock(), self.handed.lock());
        let mut damaged = 0;
        let is_all = loop {
            if into.is_full() || damaged >= BATCH_MESSAGES {
                break false;
            }
            let frame = ring.peek().map(|frame| {
                let (at, tag) = notes_in(frame).unwrap_or_default();
                // A time that is still to come must not hold up the ring.
                let at = Time((at.as_micros() as u64).saturating_add_signed(self.clock_lead));
                (if at > limit && at > neap_sys::now() { limit } else { at }, tag, frame)
            });
            let first = handed.front().map_or(limit, |(it, _)| it.at.min(limit));
            if let Some((at, tag, frame)) = frame.filter(|&(at, ..)| at <= first) {
                let link = LinkId((tag >> 8) as u16);
                match frame::parse(frame, self.device, tag as u8) {
                    Some((path, tos, bytes)) => {
                        into.push(Envelope { link, path, tos, at, stride: bytes.len() }, bytes)
                    }
                    None => damaged += 1,
                }
                saw(link);
                ring.pop();
            } else if let Some((envelope, bytes)) = handed.pop_front_if(|(it, _)| it.at <= limit) {
                into.push(envelope, &bytes);
                self.charged.fetch_sub(bytes.len().max(LEAST_CHARGE), SeqCst);
            } else {
                break true;
            }
        };
        ring.release();
        self.damaged.fetch_add(damaged as u64, Relaxed);
        is_all
    }
}
