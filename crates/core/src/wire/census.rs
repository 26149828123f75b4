//! The messages of a census, in which one node asks every other for the present state of its tunnels, and of an errand.

use super::codec::{Decoded, Malformed, Reader, Writer};
use super::fields::{link, list, put_list, put_rate, rate};
use crate::{Condition, LinkId, MAX_NAME, Metric, NodeId, Priority, Rate, Span};

const QUEUE_STEP: Span = Span(10);
const LOSS_STEPS: f64 = 10_000.0;

/// One message of a census or an errand. It follows the distance vector's path, and may be lost.
#[derive(Clone, Debug, PartialEq)]
pub struct Census {
    pub from: NodeId,
    pub to: NodeId,
    pub hops_left: u8,
    /// The asker's number for this census or errand.
    pub ticket: u16,
    pub body: CensusBody,
}

#[derive(Clone, Debug, PartialEq)]
pub enum CensusBody {
    Question {
        flows: bool,
    },
    /// Parts are numbered from zero, and each has a run of the tunnels or of the flows.
    Answer {
        part: u16,
        last: bool,
        facts: NodeFacts,
    },
    /// An errand's request, for the daemon of the node that it is sent to.
    Request(Vec<u8>),
    /// Part of an errand's reply. Part zero is empty, and acknowledges the request.
    Reply {
        part: u16,
        last: bool,
        bytes: Vec<u8>,
    },
}

/// What a node says of itself.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NodeFacts {
    /// The name of the node's site, or empty if it has none.
    pub site: String,
    pub drained: bool,
    pub never_transit: bool,
    /// Another node has lately been found to use its id.
    pub has_duplicate: bool,
    pub host_delay: Span,
    pub tunnels: Vec<TunnelFacts>,
    pub flows: Vec<FlowGroup>,
    /// Version 0.3.0 sends none, and drops them as a relay.
    pub versions: Option<Versions>,
}

/// What a node's daemon runs by. The core only passes it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    /// A digest of its configuration file.
    pub config: u32,
    /// The start of its public key, if it has one.
    pub key: Option<[u8; 6]>,
    /// Absent unless it follows a policy.
    pub policy: Option<HeldPolicy>,
    /// The three numbers of the program's version. Version 0.4.1 does not tell them.
    pub program: Option<[u8; 3]>,
}

/// The policy that is in force on a node. Its version is zero if there is none yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeldPolicy {
    pub version: u64,
    pub digest: u64,
    pub is_stored: bool,
}

impl Versions {
    fn encode(&self, out: &mut Vec<u8>) {
        put_flags(
            out,
            [self.key.is_some(), self.policy.is_some(), self.policy.is_some_and(|it| it.is_stored)],
        );
        out.u32(self.config);
        out.extend(self.key.iter().flatten());
        if let Some(policy) = self.policy {
            out.varint(policy.version);
            out.u64(policy.digest);
        }
        out.extend(self.program.iter().flatten());
    }

    fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let ([has_key, has_policy, is_stored], config) = (flags(body)?, body.u32()?);
        let key = has_key.then(|| body.array()).transpose()?;
        let policy = || Ok(HeldPolicy { version: body.varint()?, digest: body.u64()?, is_stored });
        Ok(Self { config, key, policy: has_policy.then(policy).transpose()?, program: body.array().ok() })
    }
}

/// One direction of a tunnel, as its sender sees it.
#[derive(Clone, Debug, PartialEq)]
pub struct TunnelFacts {
    pub link: LinkId,
    /// The node that is at the far end, or last was.
    pub to: Option<NodeId>,
    pub state: TunnelState,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TunnelState {
    /// The tunnel is down. The string is the name that the configuration gives the peer.
    Down(String),
    Up(TunnelReading),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct TunnelReading {
    pub condition: Condition,
    pub drained: bool,
    pub shunned: bool,
    /// The tunnel is avoided, because it kept dropping, stalling or failing.
    pub relapsing: bool,
    /// The tunnel, or the uplink that it shares, has no room left to grant.
    pub full: bool,
    pub distance: Metric,
    /// The estimated delay in this direction. It is `None` while `distance` stands for both directions.
    pub out: Option<Metric>,
    pub queue: Span,
    /// The share of packets that the tunnel loses whatever its load, 0 to 1.
    pub loss: f64,
    pub load: Rate,
    pub capacity: Rate,
    /// If false, `capacity` is only a lower bound.
    pub measured: bool,
    /// The lowest of the node's links that share this one's capacity, if any do.
    pub uplink: Option<LinkId>,
    /// Present only if the node has several tunnels to that neighbour.
    pub parallel: Option<Box<Parallel>>,
    /// Neap opened the tunnel by itself.
    pub found: bool,
    pub metered: bool,
}

/// What tells a tunnel from others between the same two nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct Parallel {
    /// The name that the configuration gives the peer.
    pub peer: String,
    /// A number that both ends of the tunnel agree on, until it next goes down.
    pub key: u16,
}

/// Flows of about one size that enter the overlay at a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FlowGroup {
    pub dest: NodeId,
    pub elastic: bool,
    pub priority: Priority,
    pub protected: bool,
    pub flows: u16,
    /// The total rate of these flows.
    pub rate: Rate,
}

fn put_flags<const N: usize>(out: &mut Vec<u8>, flags: [bool; N]) {
    out.push(flags.into_iter().rfold(0, |bits, flag| bits << 1 | u8::from(flag)));
}

fn flags<const N: usize>(body: &mut Reader<'_>) -> Decoded<[bool; N]> {
    body.u8().map(|bits| std::array::from_fn(|i| bits >> i & 1 == 1))
}

fn put_name(out: &mut Vec<u8>, name: &str) {
    let name = &name[..name.floor_char_boundary(MAX_NAME)];
    out.push(name.len() as u8);
    out.extend_from_slice(name.as_bytes());
}

fn name(body: &mut Reader<'_>) -> Decoded<String> {
    let len = body.u8()?.into();
    let name = str::from_utf8(body.bytes(len)?).ok().filter(|name| name.len() <= MAX_NAME);
    name.map(str::to_owned).ok_or(Malformed::Range)
}

fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    out.varint(bytes.len() as u64);
    out.extend_from_slice(bytes);
}

fn bytes(body: &mut Reader<'_>) -> Decoded<Vec<u8>> {
    let len = body.varint()?;
    body.bytes(len).map(Vec::from)
}

fn put_span(out: &mut Vec<u8>, span: Span) {
    out.varint(Metric::from(span / QUEUE_STEP.0).0);
}

fn span(body: &mut Reader<'_>) -> Decoded<Span> {
    body.varint::<u32>().map(|steps| QUEUE_STEP * steps.into())
}

impl TunnelFacts {
    /// The most bytes that these facts can take in a message.
    pub(crate) fn most_bytes(&self) -> usize {
        match &self.state {
            TunnelState::Down(peer) => 7 + peer.len().min(MAX_NAME),
            TunnelState::Up(it) => 32 + it.parallel.as_ref().map_or(0, |it| 3 + it.peer.len().min(MAX_NAME)),
        }
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.link.0);
        out.node(self.to.unwrap_or(NodeId(0)));
        match &self.state {
            TunnelState::Down(peer) => {
                out.push(0);
                put_name(out, peer);
            }
            TunnelState::Up(it) => {
                let [lossy, suspended] = [Condition::Lossy, Condition::Suspended].map(|c| it.condition == c);
                let shared = it.uplink.is_some();
                put_flags(
                    out,
                    [true, lossy, suspended, it.drained, it.shunned, it.full, it.measured, shared],
                );
                out.varint(it.distance.0);
                put_span(out, it.queue);
                out.varint((it.loss.clamp(0.0, 1.0) * LOSS_STEPS).round() as u16);
                put_rate(out, it.load);
                put_rate(out, it.capacity);
                it.uplink.iter().for_each(|link| out.varint(link.0));
                put_flags(out, [it.out.is_some(), it.parallel.is_some(), it.found, it.relapsing, it.metered]);
                it.out.iter().for_each(|metric| out.varint(metric.0));
                if let Some(Parallel { peer, key }) = it.parallel.as_deref() {
                    put_name(out, peer);
                    out.extend_from_slice(&key.to_be_bytes());
                }
            }
        }
    }

    fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (own, to) = (link(body)?, u16::from_be_bytes(body.array()?));
        let [up, lossy, suspended, drained, shunned, full, measured, shared] = flags(body)?;
        let state = match up {
            false => TunnelState::Down(name(body)?),
            true => TunnelState::Up(TunnelReading {
                condition: match (suspended, lossy) {
                    (true, _) => Condition::Suspended,
                    (_, true) => Condition::Lossy,
                    _ => Condition::Sound,
                },
                drained,
                shunned,
                full,
                distance: Metric(body.varint()?),
                queue: span(body)?,
                loss: (f64::from(body.varint::<u16>()?) / LOSS_STEPS).min(1.0),
                load: rate(body)?,
                capacity: rate(body)?,
                measured,
                uplink: shared.then(|| link(body)).transpose()?,
                ..TunnelReading::decode_rest(body)?
            }),
        };
        Ok(Self { link: own, to: (to != 0).then_some(NodeId(to)), state })
    }
}

impl TunnelReading {
    /// The fields that follow the second byte of flags.
    fn decode_rest(body: &mut Reader<'_>) -> Decoded<Self> {
        let [skewed, among_several, found, relapsing, metered] = flags(body)?;
        let out = skewed.then(|| body.varint().map(Metric)).transpose()?;
        let parallel = || Ok(Parallel { peer: name(body)?, key: u16::from_be_bytes(body.array()?) }.into());
        Ok(Self {
            out,
            found,
            relapsing,
            metered,
            parallel: among_several.then(parallel).transpose()?,
            ..Self::default()
        })
    }
}

impl Census {
    /// An errand has a message type of its own, so that a node which does not know it skips it.
    pub(super) fn is_errand(&self) -> bool {
        matches!(self.body, CensusBody::Request(_) | CensusBody::Reply { .. })
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.node(self.from);
        out.node(self.to);
        out.push(self.hops_left);
        out.varint(self.ticket);
        match &self.body {
            CensusBody::Question { flows } => put_flags(out, [false, *flows]),
            CensusBody::Request(bytes) => {
                put_flags(out, [false]);
                put_bytes(out, bytes);
            }
            CensusBody::Reply { part, last, bytes } => {
                put_flags(out, [true, *last]);
                out.varint(*part);
                put_bytes(out, bytes);
            }
            CensusBody::Answer { part, last, facts } => {
                let class = |it: &FlowGroup| it.priority.bits() << 1 | u8::from(it.protected);
                let has_classes = facts.flows.iter().any(|it| class(it) != 0);
                put_flags(
                    out,
                    [true, *last, facts.drained, facts.never_transit, has_classes, facts.has_duplicate],
                );
                out.varint(*part);
                put_name(out, &facts.site);
                put_span(out, facts.host_delay);
                put_list(out, &facts.tunnels, TunnelFacts::encode);
                put_list(out, &facts.flows, |group, out| {
                    out.node(group.dest);
                    out.varint(u32::from(group.flows) << 1 | u32::from(group.elastic));
                    put_rate(out, group.rate);
                });
                out.extend(facts.flows.iter().filter(|_| has_classes).map(class));
                facts.versions.iter().for_each(|versions| versions.encode(out));
            }
        }
    }

    pub(super) fn decode(reader: &mut Reader<'_>, is_errand: bool) -> Decoded<Self> {
        let (from, to, hops_left, ticket) = (reader.node()?, reader.node()?, reader.u8()?, reader.varint()?);
        let group = |it: &mut Reader<'_>| {
            let (dest, word) = (it.node()?, it.varint::<u32>()?);
            let flows = u16::try_from(word >> 1).map_err(|_| Malformed::Range)?;
            let (priority, protected) = Default::default();
            Ok(FlowGroup { dest, elastic: word & 1 == 1, priority, protected, flows, rate: rate(it)? })
        };
        let groups = |reader: &mut Reader<'_>, has_classes: bool| {
            let mut groups = list(reader, group)?;
            for group in groups.iter_mut().filter(|_| has_classes) {
                let class = reader.u8()?;
                (group.priority, group.protected) = (Priority::from_bits(class >> 1), class & 1 == 1);
            }
            Ok::<_, Malformed>(groups)
        };
        let body = match flags::<6>(reader)? {
            [false, ..] if is_errand => CensusBody::Request(bytes(reader)?),
            [true, last, ..] if is_errand => {
                CensusBody::Reply { part: reader.varint()?, last, bytes: bytes(reader)? }
            }
            [false, flows, ..] => CensusBody::Question { flows },
            [true, last, drained, never_transit, has_classes, has_duplicate] => CensusBody::Answer {
                part: reader.varint()?,
                last,
                facts: NodeFacts {
                    site: name(reader)?,
                    drained,
                    never_transit,
                    has_duplicate,
                    host_delay: span(reader)?,
                    tunnels: list(reader, TunnelFacts::decode)?,
                    flows: groups(reader, has_classes)?,
                    versions: Versions::decode(reader).ok(),
                },
            },
        };
        Ok(Self { from, to, hops_left, ticket, body })
    }
}
