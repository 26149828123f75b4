//! Finds the packets that were meant to expire on the way, as those of `traceroute` are. They are neither lost nor unknown.
//!
//! A relay that drops such a packet says so by ICMP, and that answer passes the ingress. A flow whose TTL is simply too
//! low for its path gets the same answers, so only pings count, and packets beside others with another TTL.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use neap_core::{FlowId, NodeId, Span, Time};
use parking_lot::Mutex;

use crate::icmp;
use crate::ip::{IpPacket, IpView};

/// A block remembers so many of its packets, and a node so many answers. The fate of further packets stays unknown.
const MOST_PROBES: usize = 256;
const MOST_ANSWERS: usize = 1 << 14;
/// No tracing program sends more packets of one flow with one TTL in a block.
const MOST_ALIKE: usize = 10;
/// This is longer than a block waits for its report.
const KEPT_FOR: Span = Span::secs(70);

/// A packet with a low TTL.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    fingerprint: u64,
    flow: FlowId,
    ttl: u8,
    is_ping: bool,
}

/// It covers only what every ICMP error quotes.
fn fingerprint(packet: IpView<'_>) -> u64 {
    let addresses = (packet.source(), packet.destination());
    FixedState::default().hash_one((addresses, packet.into_transport().bytes.first_chunk::<8>()))
}

impl Probe {
    #[cold]
    pub fn new(flow: FlowId, packet: &IpPacket<'_>) -> Self {
        Self {
            fingerprint: fingerprint(packet.view()),
            flow,
            ttl: packet.ttl(),
            is_ping: icmp::is_icmp(packet),
        }
    }
}

/// The packets that have lately been said to have expired, each with the node that the answer came from.
#[derive(Default)]
pub(crate) struct Expiries(Mutex<BTreeMap<u64, (NodeId, Time)>>);

impl Expiries {
    #[cold]
    pub fn hear(&self, now: Time, from: NodeId, quote: IpView<'_>) {
        let mut answers = self.0.lock();
        if answers.len() < MOST_ANSWERS {
            answers.insert(fingerprint(quote), (from, now));
        }
    }

    pub(super) fn sweep(&self, now: Time) {
        self.0.lock().retain(|_, (_, at)| now - *at < KEPT_FOR);
    }
}

/// Those of one block.
#[derive(Default)]
pub(super) struct Probes(Vec<Probe>);

impl Probes {
    pub fn add(&mut self, probes: &[Probe]) {
        self.0.extend(probes.iter().take(MOST_PROBES - self.0.len()));
    }

    /// Each TTL that occurs has its bit set.
    pub fn ttls(&self) -> u32 {
        self.0.iter().fold(0, |all, it| all | 1u32.unbounded_shl(it.ttl.into()))
    }

    /// How many expired on purpose before they reached `dest`. `ttls` are those of this block and its neighbours.
    pub fn expired(&self, dest: NodeId, ttls: u32, expiries: &Expiries) -> u32 {
        let has_expired = |it: &Probe| expiries.0.lock().get(&it.fingerprint).is_some_and(|it| it.0 != dest);
        let alike = |to: &Probe| self.0.iter().filter(|it| (it.flow, it.ttl) == (to.flow, to.ttl)).count();
        let is_meant = |it: &Probe| it.is_ping || ttls.count_ones() > 1 && alike(it) <= MOST_ALIKE;
        self.0.iter().filter(|it| has_expired(it) && is_meant(it)).count() as u32
    }
}
