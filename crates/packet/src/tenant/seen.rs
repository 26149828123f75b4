//! Remembers the tenants' flows that have lately entered or left the overlay here.
//!
//! Any router on a flow's way may send an ICMP error about it, from an address that could not reach the tenant otherwise.
//! Such an error passes only a node that has seen the flow, so a stranger cannot reach a tenant by making one up.

use std::hash::BuildHasher;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::quality::RandomState;

use crate::ip::{IpView, TCP, Turned};

const SETS: usize = 1 << 15;
/// A flow stays until so many newer ones have come to its set, however busy the others there are.
const WAYS: usize = 4;
/// No network finds a packet of this size too big.
const ALWAYS_FITS: usize = 576;

/// Each place has a flow's fingerprint in its upper half, and that of the flow's last large packet in the lower.
/// The places take 1 MiB from the first packet on.
#[derive(Default)]
pub(crate) struct Seen {
    /// It is secret, so that nobody can work out a flow of his own that passes for another's.
    hasher: RandomState,
    sets: OnceLock<Box<[[AtomicU64; WAYS]]>>,
}

/// Where the bytes end that tell a packet from the others of its flow, and those bytes. They are TCP's sequence number,
/// or else the start of the payload. Neither offloads nor NAT change them.
fn distinctive(packet: IpView<'_>) -> Option<(usize, &[u8])> {
    let (length, transport) = (packet.bytes().len(), packet.into_transport());
    let part = if transport.protocol == TCP { 4..8 } else { 8..24 };
    Some((length - transport.bytes.len() + part.end, transport.bytes.get(part)?))
}

impl Seen {
    /// The set of the packet's flow, and its fingerprint.
    #[inline]
    fn locate(&self, packet: IpView<'_>) -> (&[AtomicU64; WAYS], u64) {
        let hash = self.hasher.hash_one((packet.address_words(), packet.transport().protocol_and_ports()));
        let sets = self.sets.get_or_init(|| (0..SETS).map(|_| Default::default()).collect());
        (&sets[hash as usize % SETS], (hash >> 32).max(1))
    }

    #[inline(never)]
    pub fn note(&self, packet: IpView<'_>) {
        let (set, flow) = self.locate(packet);
        let is_large = packet.bytes().len() > ALWAYS_FITS;
        let place = match set.iter().find(|it| it.load(Relaxed) >> 32 == flow) {
            Some(_) if !is_large => return,
            Some(place) => place,
            None => {
                (1..WAYS).rev().for_each(|way| set[way].store(set[way - 1].load(Relaxed), Relaxed));
                &set[0]
            }
        };
        place.store(self.entry(flow, packet), Relaxed);
    }

    fn entry(&self, flow: u64, packet: IpView<'_>) -> u64 {
        flow << 32 | self.hasher.hash_one(distinctive(packet)) >> 32
    }

    /// Either direction of the flow counts, since a network with two gateways may receive by one and send by the other.
    pub fn has_flow_of(&self, quote: IpView<'_>) -> bool {
        let has = |packet: IpView<'_>| {
            let (set, flow) = self.locate(packet);
            set.iter().any(|it| it.load(Relaxed) >> 32 == flow)
        };
        has(quote) || quote.turn(&mut Turned::default()).is_some_and(|answer| has(answer.view()))
    }

    /// If this is the start of its flow's last large packet, says how many of its bytes have shown that.
    pub fn recognise(&self, quote: IpView<'_>) -> Option<usize> {
        let ((set, flow), (length, _)) = (self.locate(quote), distinctive(quote)?);
        set.iter().any(|it| it.load(Relaxed) == self.entry(flow, quote)).then_some(length)
    }
}
