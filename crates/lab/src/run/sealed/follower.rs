//! Follows sealed packets from tunnel to tunnel, by their headers and their seals' tags.
//!
//! What the shaper would write into a probe is kept here instead, with the node that the packet is on its way to. Such a
//! marker's `sent` is only the time at which the packet was first seen.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::Ipv6Addr;
use std::sync::Mutex;

use anyhow::{Context, Result};
use neap_core::{NodeId, PathLabel};
use neap_packet::{DataPacket, Dissection, FlowProtocol, IpPacket, sealed};
use neap_scenario::{FlowIx, FlowKind, Nanos, NodeIx, SECOND, Scenario};

use crate::run::hosts;
use crate::run::packet::{Marker, SMALLEST_PROBE, TRIAL_FLOW, build_probe};

/// No daemon keeps a packet for nearly this long.
const REMEMBERED: Nanos = 15 * SECOND;

/// Forgets each entry after once or twice [`REMEMBERED`].
struct Recent<T> {
    young: HashMap<u64, T>,
    old: HashMap<u64, T>,
    since: Nanos,
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self { young: HashMap::new(), old: HashMap::new(), since: 0 }
    }
}

impl<T> Recent<T> {
    fn insert(&mut self, now: Nanos, key: u64, value: T) {
        if now > self.since + REMEMBERED {
            (self.old, self.since) = (std::mem::take(&mut self.young), now);
        }
        self.young.insert(key, value);
    }

    fn remove(&mut self, key: u64) -> Option<T> {
        self.young.remove(&key).or_else(|| self.old.remove(&key))
    }
}

#[derive(Default)]
struct Node {
    /// By tag, the packets that have been sent to it.
    inbound: Recent<Marker>,
    /// By number, when the first of each protected packet and its copy left it. The two go by that time.
    twins: Recent<Nanos>,
    /// No two of its packets get the same time.
    last_seen: Nanos,
}

/// A sealed packet of one of the flows, as it enters a tunnel.
#[derive(Clone, Copy)]
pub struct Followed {
    tag: u64,
    dest: NodeId,
    pub marker: Marker,
    /// It is no probe, but a bulk flow's TCP segment.
    pub is_segment: bool,
}

/// The ingress, the destination, and the hash in a probe's header. A TCP segment has none, as its port is the kernel's choice.
type Label = (NodeId, NodeId, Option<u16>);

pub struct Follower {
    /// The source port of each flow's probes.
    pub ports: Vec<u16>,
    flows: HashMap<Label, FlowIx>,
    nodes: Vec<Mutex<Node>>,
}

fn hash_of_probes([from, to]: [Ipv6Addr; 2], port: u16) -> u16 {
    let (mut packet, bytes) = (Vec::new(), SMALLEST_PROBE as u16);
    let marker = Marker { flow: 0, sent: 0, path: 0, detour: false, copy: false, bytes, regular: false };
    build_probe(&mut packet, from, to, port, marker);
    Dissection::of(&IpPacket::parse(&mut packet).expect("it was just made")).label_hash()
}

impl Follower {
    /// A flow keeps its `usual_port`, unless its headers would then be like those of another flow, or of the daemons' own
    /// messages, whose hash is zero.
    pub fn new(scenario: &Scenario, usual_port: impl Fn(FlowIx) -> u16) -> Result<Self> {
        let (mut flows, mut ports) = (HashMap::new(), Vec::new());
        for (index, flow) in scenario.flows.iter().enumerate() {
            let [from, to] = [flow.from, flow.to].map(|node| NodeId(hosts::id(node)));
            let is_free = |&port: &u16| match hash_of_probes(hosts::ends(scenario, flow), port) {
                0 => false,
                hash => match flows.entry((from, to, Some(hash))) {
                    Entry::Occupied(_) => false,
                    Entry::Vacant(place) => *place.insert(index) == index,
                },
            };
            let port = (index..index + 50_000).map(&usual_port).find(is_free);
            ports.push(port.context(
                "--sealed: headers tell at most 4,000 flows between two nodes apart; use --flow-share",
            )?);
            if flow.kind == FlowKind::Bulk {
                flows.entry((from, to, None)).or_insert(index);
            }
        }
        Ok(Self { ports, flows, nodes: scenario.nodes.iter().map(|_| Mutex::default()).collect() })
    }

    /// Says what a whole datagram is that node `from` sends. Before time 0 all that has a trial's size is taken for one.
    pub fn identify(
        &self,
        now: Nanos,
        from: NodeIx,
        is_trial: bool,
        datagram: &mut [u8],
    ) -> Option<Followed> {
        let packet = DataPacket::parse(datagram).ok().filter(|it| it.header.is_sealed)?;
        let (header, tag) = (packet.header, u64::from_ne_bytes(*packet.inner.last_chunk()?));
        let bytes = packet.inner.len().checked_sub(sealed::OVERHEAD)? as u16;
        let is_segment = header.flow.protocol == FlowProtocol::Tcp;
        let label =
            (packet.ingress(NodeId(hosts::id(from))), header.dest, (!is_segment).then_some(header.flow.hash));
        let flow = match is_trial {
            true => (usize::from(bytes) == SMALLEST_PROBE).then_some(TRIAL_FLOW)?,
            false => *self.flows.get(&label).filter(|_| header.path != PathLabel::TEST)? as u32,
        };
        let mut node = self.nodes[from].lock().unwrap();
        let mut marker = node.inbound.remove(tag).unwrap_or_else(|| {
            node.last_seen = now.max(node.last_seen + 1);
            let (mut sent, copy) = (node.last_seen, header.options.is_copy());
            if let Some(sequence) = header.options.sequence().filter(|_| !is_segment) {
                let number = u64::from(sequence.session) << 32 | u64::from(sequence.number);
                match node.twins.remove(number) {
                    Some(first) => sent = first,
                    None => node.twins.insert(now, number, sent),
                }
            }
            Marker { flow, sent, path: from as u32, detour: false, copy, bytes, regular: false }
        });
        marker.detour |= packet.slots.waypoints().next().is_some();
        Some(Followed { tag, dest: header.dest, marker, is_segment })
    }

    /// Notes the marker with which the packet will reach node `to`, if that is to relay it.
    pub fn send_on(&self, now: Nanos, to: NodeIx, packet: Followed, marker: Marker) {
        if packet.dest.0 != hosts::id(to) {
            self.nodes[to].lock().unwrap().inbound.insert(now, packet.tag, marker);
        }
    }
}
