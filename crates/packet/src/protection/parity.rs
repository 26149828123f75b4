//! Repairs a sole path's losses with Reed-Solomon parity.
//!
//! The originals of one session form a *block* for a set time. Its parity packets then follow, and the egress can rebuild
//! the block from any packets of it that are as many as its originals.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use neap_core::{LinkId, NodeId, Span, Time};
use parking_lot::Mutex;

use crate::{IpPacket, Sequence};

const MOST_ORIGINALS: usize = 128;
/// The egress keeps packets for this long, in case a block needs them.
const KEPT_FOR: Span = Span::millis(500);
/// Relays change the TTL, so both ends code each packet with this one.
const CODED_TTL: u8 = 32;

/// How a sole path is repaired, while the two ways are being compared.
pub(crate) struct Scheme {
    /// How long a block stays open. Zero stands for a delayed copy.
    pub block: Span,
    /// The delay of a copy, or the time over which a block's parity is spread.
    pub delay: Span,
    /// The parity packets for a hundred originals.
    pub percent: usize,
}

pub(crate) static SCHEME: LazyLock<Scheme> = LazyLock::new(|| {
    let text = std::env::var("NEAP_REPAIR").unwrap_or("0,20,100".into());
    let numbers: Vec<u64> =
        text.split(',').map(|it| it.parse().expect("NEAP_REPAIR has three numbers")).collect();
    Scheme { block: Span::millis(numbers[0]), delay: Span::millis(numbers[1]), percent: numbers[2] as usize }
});

/// Which parity packet of which block this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub session: u32,
    pub first: u32,
    pub originals: u8,
    pub parities: u8,
    pub index: u8,
}

/// The far end, the session, and the number of a packet or of a block's first.
type Key = (NodeId, u32, u32);

struct Block {
    first: u32,
    closes: Time,
    links: Vec<LinkId>,
    shards: Vec<Vec<u8>>,
}

pub(crate) struct ParityPacket {
    pub dest: NodeId,
    pub links: Vec<LinkId>,
    pub place: Place,
    pub shard: Vec<u8>,
}

#[derive(Default)]
struct State {
    open: BTreeMap<(NodeId, u32), Block>,
    leaving: Vec<(Time, ParityPacket)>,
    originals: BTreeMap<Key, (Time, Vec<u8>)>,
    parities: BTreeMap<(Key, u8), (Time, Vec<u8>)>,
}

#[derive(Default)]
pub(crate) struct Parity(Mutex<State>);

/// A packet's length and its bytes.
fn shard(packet: &IpPacket<'_>) -> Vec<u8> {
    let mut shard = [&(packet.bytes().len() as u16).to_be_bytes(), packet.bytes()].concat();
    if let Ok(mut packet) = IpPacket::parse(&mut shard[2..]) {
        (CODED_TTL..packet.ttl()).for_each(|_| packet.lower_ttl());
    }
    shard
}

impl State {
    fn close(&mut self, now: Time, (dest, session): (NodeId, u32)) {
        let Some(Block { first, links, mut shards, .. }) = self.open.remove(&(dest, session)) else { return };
        let length = shards.iter().map(Vec::len).max().unwrap_or(0).next_multiple_of(2);
        shards.iter_mut().for_each(|shard| shard.resize(length, 0));
        let (originals, parities) = (shards.len(), (shards.len() * SCHEME.percent).div_ceil(100));
        let coded = reed_solomon_simd::encode(originals, parities, shards).unwrap_or_default();
        for (shard, index) in coded.into_iter().zip(0..) {
            let place = Place { session, first, originals: originals as u8, parities: parities as u8, index };
            let due = now + SCHEME.delay * (u64::from(index) + 1) / parities as u64;
            self.leaving.push((due, ParityPacket { dest, links: links.clone(), place, shard }));
        }
    }
}

impl Parity {
    pub fn due(&self) -> Time {
        let state = self.0.lock();
        state
            .open
            .values()
            .map(|it| it.closes)
            .chain(state.leaving.iter().map(|it| it.0))
            .fold(Time::NEVER, Time::min)
    }

    pub fn sent(
        &self,
        now: Time,
        dest: NodeId,
        links: Vec<LinkId>,
        sequence: Sequence,
        packet: &IpPacket<'_>,
    ) {
        let (mut state, key) = (self.0.lock(), (dest, sequence.session));
        let ends = |it: &Block| {
            it.shards.len() == MOST_ORIGINALS || it.first + it.shards.len() as u32 != sequence.number
        };
        if state.open.get(&key).is_some_and(ends) {
            state.close(now, key);
        }
        let new = Block { first: sequence.number, closes: now + SCHEME.block, links, shards: Vec::new() };
        state.open.entry(key).or_insert(new).shards.push(shard(packet));
    }

    pub fn take_due(&self, now: Time) -> Vec<ParityPacket> {
        let mut state = self.0.lock();
        let closing: Vec<_> = state.open.iter().filter(|it| it.1.closes <= now).map(|it| *it.0).collect();
        closing.into_iter().for_each(|key| state.close(now, key));
        state.leaving.extract_if(.., |it| it.0 <= now).map(|it| it.1).collect()
    }

    pub fn arrived(&self, now: Time, ingress: NodeId, sequence: Sequence, packet: &IpPacket<'_>) {
        self.0.lock().originals.insert((ingress, sequence.session, sequence.number), (now, shard(packet)));
    }

    /// Takes a parity packet, and gives the packets that can now be rebuilt, each with its number.
    pub fn rebuild(&self, now: Time, ingress: NodeId, place: Place, shard: &[u8]) -> Vec<(u32, Vec<u8>)> {
        let state = &mut *self.0.lock();
        let key = |index: u8| (ingress, place.session, place.first.wrapping_add(index.into()));
        state.parities.insert((key(0), place.index), (now, shard.into()));
        let originals = (0..place.originals).filter_map(|index| {
            let mut original = state.originals.get(&key(index))?.1.clone();
            original.resize(shard.len(), 0);
            Some((index.into(), original))
        });
        let parities = (0..place.parities)
            .filter_map(|index| Some((index.into(), &state.parities.get(&(key(0), index))?.1)));
        let rebuilt =
            reed_solomon_simd::decode(place.originals.into(), place.parities.into(), originals, parities);
        let packet = |(index, shard): (usize, Vec<u8>)| {
            let (&length, bytes) = shard.split_first_chunk()?;
            let packet = bytes.get(..u16::from_be_bytes(length).into())?.to_vec();
            state.originals.insert(key(index as u8), (now, shard));
            Some((key(index as u8).2, packet))
        };
        rebuilt.unwrap_or_default().into_iter().filter_map(packet).collect()
    }

    pub fn sweep(&self, now: Time) {
        let mut state = self.0.lock();
        state.originals.retain(|_, it| now - it.0 < KEPT_FOR);
        state.parities.retain(|_, it| now - it.0 < KEPT_FOR);
    }
}
