//! The messages of the reliable stream.

use std::net::IpAddr;

use ipnet::IpNet;

use super::census::Census;
use super::codec::{Decoded, Malformed, Reader, Writer};
use super::fields::{age, list, put_age, put_list};
use super::group::{Attachment, Members, WantMembers};
use super::map::MapPart;
use super::notice::Notice;
use super::probe::Probe;
use crate::{Edition, Label, MAX_NAME, Metric, NodeId, PrefixDigest, Rate, Record, Roles, Span};

const UPDATES: u8 = 1;
const END_OF_TABLE: u8 = 2;
const REQUEST: u8 = 3;
const WANT_RECORD: u8 = 4;
const RECORD: u8 = 5;
const CLASH: u8 = 6;
const TRAIN_REPORT: u8 = 8;
// Types 7 and 9 to 11 are retired. They are skipped, and must not be used again.
const SHIFTED: u8 = 12;
const SUBSCRIBE: u8 = 16;
const MAP: u8 = 17;
const PROBE: u8 = 18;
const NOTICE: u8 = 19;
const CENSUS: u8 = 24;
const ERRAND: u8 = 28;
const SCOPED_UPDATES: u8 = 32;
const GROUP_REQUEST: u8 = 33;
const ATTACHMENT: u8 = 34;
const WANT_MEMBERS: u8 = 35;
const MEMBERS: u8 = 36;

#[derive(Clone, Debug, PartialEq)]
pub enum Message {
    Update(Update),
    /// Everything that the sender knew when the epoch began has been sent.
    EndOfTable,
    Request(Request),
    WantRecord(NodeId),
    Record(RecordPart),
    /// Tells the node `dest`, at most `hops` away, that another node has its id.
    Clash {
        dest: NodeId,
        hops: u8,
    },
    TrainReport(Reach),
    Shifted(Shifted),
    /// Asks for `node`'s list of tunnels, now if it does not have this digest, and then whenever it changes.
    /// Without a digest, it cancels the subscription.
    Subscribe {
        node: NodeId,
        digest: Option<u32>,
    },
    Map(MapPart),
    Probe(Box<Probe>),
    Notice(Box<Notice>),
    Census(Box<Census>),
    Scoped(Scope, Update),
    /// A request whose destination is a group.
    GroupRequest(Request),
    Attachment(Attachment),
    WantMembers(WantMembers),
    Members(Members),
}

/// What an update has to do with a group of leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Scope {
    /// The destination is the group with that number, and no node.
    Group,
    /// The destination is a member of this group, so the route is only for the group's gateways and for leaves.
    Member(NodeId),
}

/// Bounds on the rate that a link can carry, judged by how fast a train and the data among its packets arrived.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reach {
    pub least: Rate,
    /// Infinite if the train does not show it.
    pub most: Rate,
}

/// The sender's latest announcement for one destination. An infinite metric is a retraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Update {
    pub dest: NodeId,
    pub metric: Metric,
    pub label: Label,
    /// What is left of the route's settling window, in which it may change in spite of its hold. It travels
    /// in steps of 64 ms.
    pub settle: Span,
    /// Only failures opened that window. It then lets routes through the sender change, but is no reason for
    /// other routes to move to the sender.
    pub after_failure: bool,
    /// The version of the destination's record. It is sent only when it may differ from the last one sent.
    pub edition: Option<Edition>,
}

/// How a tunnel that still works has changed for good. Only version 0.5.0 tells of a new length, and that is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ShiftKind {
    Longer = 0,
    Shorter = 1,
    /// Its traffic has run into a policer that was not known.
    Policed = 4,
}

impl ShiftKind {
    pub(super) fn from_flags(flags: u8) -> Self {
        [Self::Shorter, Self::Policed]
            .into_iter()
            .find(|&kind| flags & kind as u8 != 0)
            .unwrap_or(Self::Longer)
    }
}

/// Says that a tunnel on the sender's path to these destinations has shifted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shifted {
    /// How long ago that was, at most. It travels in steps of 64 ms.
    pub age: Span,
    pub kind: ShiftKind,
    pub are_groups: bool,
    /// At most [`MAX_HOPS`](super::MAX_HOPS), like every list.
    pub dests: Vec<NodeId>,
}

/// Asks for an update whose label is under `bound`. With rank 0 in the bound, it is Babel's seqno request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    pub dest: NodeId,
    pub bound: Label,
    /// The request is urgent: the requester has no route, or is fleeing a next hop that is suspect or a last
    /// resort.
    pub repair: bool,
    /// How many nodes have passed it on, at most 127.
    pub relays: u8,
}

/// A run of a record's prefixes. A record's parts are sent in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordPart {
    pub node: NodeId,
    pub edition: Edition,
    pub name: String,
    /// How many of the record's prefixes come before these.
    pub offset: u16,
    /// How many prefixes the whole record has.
    pub total: u16,
    pub prefixes: Vec<IpNet>,
    pub roles: Option<Roles>,
    pub site: Option<String>,
    /// See [`Record::unknown`]. Only those of a record's first part count.
    pub unknown: Vec<u8>,
}

const SETTLE_STEP: Span = Span::millis(64);

impl Update {
    /// The longest encoding of an update.
    pub const MAX_LEN: usize = 23;

    fn encode(&self, out: &mut Vec<u8>) {
        let settle = ((self.settle.0 / SETTLE_STEP.0).min(127) as u8) << 1 | u8::from(self.after_failure);
        // Infinity wraps to zero, so a retraction is short.
        let metric = u64::from(self.metric.0.wrapping_add(1));
        out.node(self.dest);
        out.varint(metric << 2 | u64::from(self.edition.is_some()) << 1 | u64::from(settle != 0));
        if self.metric.is_finite() {
            out.label(self.label);
        }
        if settle != 0 {
            out.push(settle);
        }
        if let Some(edition) = self.edition {
            out.u32(edition.0);
        }
    }

    fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (dest, word) = (body.node()?, body.varint::<u64>()?);
        let metric = Metric(u32::try_from(word >> 2).map_err(|_| Malformed::Range)?.wrapping_sub(1));
        let label = if metric.is_finite() { body.label()? } else { Label::UNSET };
        let settle = if word & 1 != 0 { body.u8()? } else { 0 };
        Ok(Self {
            dest,
            metric,
            label,
            settle: SETTLE_STEP * (settle >> 1).into(),
            after_failure: settle & 1 != 0,
            edition: if word & 2 != 0 { Some(Edition(body.u32()?)) } else { None },
        })
    }

    fn encode_scoped(&self, scope: Scope, out: &mut Vec<u8>) {
        out.node(if let Scope::Member(group) = scope { group } else { NodeId(0) });
        self.encode(out);
    }

    /// Writes updates from `next`, until it has no more or `out` could pass `most` bytes. Those with a scope make
    /// one item, and those without another.
    pub fn encode_run(
        out: &mut Vec<u8>,
        most: usize,
        mut next: impl FnMut() -> Option<(Option<Scope>, Update)>,
    ) {
        let (start, mut scoped) = (out.len(), Vec::new());
        out.item(UPDATES, |out| {
            // A scope takes two bytes, and the header of the second item three.
            while out.len() + scoped.len() + Self::MAX_LEN + 5 < most {
                match next() {
                    Some((Some(scope), update)) => update.encode_scoped(scope, &mut scoped),
                    Some((None, update)) => update.encode(out),
                    None => break,
                }
            }
        });
        if out.len() == start + 2 {
            out.truncate(start);
        }
        if !scoped.is_empty() {
            out.item(SCOPED_UPDATES, |out| out.extend(scoped));
        }
    }
}

impl Shifted {
    fn encode(&self, out: &mut Vec<u8>) {
        put_age(out, self.age);
        out.push(self.kind as u8 | u8::from(self.are_groups) << 1);
        put_list(out, &self.dests, |&dest, out| out.node(dest));
    }

    fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (age, flags) = (age(body)?, body.u8()?);
        let dests = list(body, |body| body.node())?;
        Ok(Self { age, kind: ShiftKind::from_flags(flags), are_groups: flags & 2 != 0, dests })
    }
}

impl Request {
    fn encode(&self, out: &mut Vec<u8>) {
        out.node(self.dest);
        out.label(self.bound);
        out.push(self.relays.min(127) << 1 | u8::from(self.repair));
    }

    fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (dest, bound, flags) = (body.node()?, body.label()?, body.u8()?);
        Ok(Self { dest, bound, repair: flags & 1 != 0, relays: flags >> 1 })
    }
}

impl RecordPart {
    /// The most prefixes that fit one segment beside the longest name and site.
    pub const PREFIXES: usize = 48;
    /// The most bytes of unknown items that are kept. They fit a part that has no prefixes.
    pub const MOST_UNKNOWN: usize = 800;
    /// The types of the items after the prefixes.
    const ROLES: u8 = 1;
    const SITE: u8 = 2;
    const TENANTS: u8 = 8;
    const DRAINED_TUNNELS: u8 = 12;
    const WAYLESS: u8 = 13;
    const LOST: u8 = 14;
    const DUPLICATE: u8 = 15;
    const SEALING: u8 = 16;
    /// The router has no use for it, so it travels among the unknown items.
    const SEAT: u8 = 24;
    const RULES: u8 = 18;
    const TAGS: u8 = 19;
    const FLOATING: u8 = 21;

    /// Adds the record's next part.
    pub(crate) fn append(&mut self, part: Self) {
        self.prefixes.extend(part.prefixes);
    }

    pub(crate) fn into_record(self) -> Record {
        let Self { name, prefixes, roles, site, unknown, .. } = self;
        Record { name, prefixes, roles, site, unknown }
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.node(self.node);
        out.u32(self.edition.0);
        out.varint(self.name.len() as u64);
        out.extend_from_slice(self.name.as_bytes());
        out.varint(self.offset);
        out.varint(self.total);
        out.varint(self.prefixes.len() as u64);
        self.prefixes.iter().for_each(|&prefix| put_prefix(out, prefix));
        if let Some(Roles {
            addresses,
            suspended,
            lost,
            has_table,
            drained,
            drained_tunnels,
            wayless,
            translated,
            has_duplicate,
            stopping,
            tenants,
            sealing_run,
            rules,
        }) = self.roles
        {
            out.item(Self::ROLES, |out| {
                out.varint(u32::from(addresses) << 1 | u32::from(suspended));
                let flags = u8::from(drained) | u8::from(stopping) << 1;
                let lost = lost.filter(|_| !has_table);
                out.extend((flags != 0 || lost.is_some()).then_some(flags));
                out.extend(lost.into_iter().flat_map(|digest| digest.0));
            });
            if has_table {
                out.item(Self::LOST, |out| out.extend(lost.into_iter().flat_map(|digest| digest.0)));
            }
            tenants.into_iter().for_each(|digest| out.item(Self::TENANTS, |out| out.u64(digest)));
            sealing_run.into_iter().for_each(|run| out.item(Self::SEALING, |out| out.u32(run)));
            rules.into_iter().for_each(|digest| out.item(Self::RULES, |out| out.varint(digest)));
            if wayless > 0 || translated > 0 {
                out.item(Self::WAYLESS, |out| {
                    [wayless, translated].into_iter().for_each(|it| out.varint(it))
                });
            }
            if drained_tunnels > 0 {
                out.item(Self::DRAINED_TUNNELS, |out| out.push(drained_tunnels));
            }
            if has_duplicate {
                out.item(Self::DUPLICATE, |_| {});
            }
        }
        if let Some(site) = &self.site {
            out.item(Self::SITE, |out| {
                out.varint(site.len() as u64);
                out.extend_from_slice(site.as_bytes());
            });
        }
        out.extend_from_slice(&self.unknown);
    }

    fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let text = |reader: &mut Reader<'_>| {
            let length = reader.varint()?;
            let text = str::from_utf8(reader.bytes(length)?).ok().filter(|text| text.len() <= MAX_NAME);
            text.map(str::to_owned).ok_or(Malformed::Range)
        };
        let (node, edition, name) = (body.node()?, Edition(body.u32()?), text(body)?);
        let (offset, total, count) = (body.varint()?, body.varint()?, body.varint::<u8>()?);
        let prefixes = (0..count).map(|_| prefix(body)).collect::<Decoded<_>>()?;
        let (mut roles, mut site, mut unknown) = (None, None, Vec::new());
        while let Ok((kind, mut item)) = body.item() {
            if kind == Self::ROLES {
                let word: u32 = item.varint()?;
                let addresses = u16::try_from(word >> 1).map_err(|_| Malformed::Range)?;
                let (flags, lost) = (item.u8().unwrap_or(0), item.array().ok().map(PrefixDigest));
                let (drained, stopping) = (flags & 1 != 0, flags & 2 != 0);
                roles = Some(Roles {
                    addresses,
                    suspended: word & 1 == 1,
                    lost,
                    drained,
                    stopping,
                    ..Roles::default()
                });
            } else if kind == Self::SITE {
                site = Some(text(&mut item)?);
            } else if let (Self::TENANTS, Some(roles)) = (kind, &mut roles) {
                roles.tenants = Some(item.u64()?);
            } else if let (Self::SEALING, Some(roles)) = (kind, &mut roles) {
                roles.sealing_run = Some(item.u32()?);
            } else if let (Self::RULES, Some(roles)) = (kind, &mut roles) {
                roles.rules = Some(item.varint()?);
            } else if let (Self::DRAINED_TUNNELS, Some(roles)) = (kind, &mut roles) {
                roles.drained_tunnels = item.u8()?;
            } else if let (Self::LOST, Some(roles)) = (kind, &mut roles) {
                (roles.has_table, roles.lost) = (true, item.array().ok().map(PrefixDigest));
            } else if let (Self::WAYLESS, Some(roles)) = (kind, &mut roles) {
                (roles.wayless, roles.translated) = (item.varint()?, item.varint()?);
            } else if let (Self::DUPLICATE, Some(roles)) = (kind, &mut roles) {
                roles.has_duplicate = true;
            } else if kind != Self::TENANTS
                && !(Self::DRAINED_TUNNELS..=Self::SEALING).contains(&kind)
                && unknown.len() + item.0.len() + 3 <= Self::MOST_UNKNOWN
            {
                unknown.item(kind, |out| out.extend_from_slice(item.0));
            }
        }
        Ok(Self { node, edition, name, offset, total, prefixes, roles, site, unknown })
    }
}

impl Record {
    /// Those that the node's own file gives it.
    pub fn tags(&self) -> Vec<String> {
        let mut items = Reader(&self.unknown);
        let item = std::iter::from_fn(|| items.item().ok()).find(|it| it.0 == RecordPart::TAGS);
        let text = item.and_then(|(_, body)| str::from_utf8(body.0).ok());
        text.into_iter().flat_map(str::lines).map(str::to_owned).collect()
    }

    /// For this node's own record, which has no other such item. No tag has a line break.
    pub fn set_tags(&mut self, tags: &[String]) {
        self.unknown.clear();
        if !tags.is_empty() {
            self.unknown.item(RecordPart::TAGS, |out| out.extend_from_slice(tags.join("\n").as_bytes()));
        }
    }

    /// The single addresses that the node's host has itself, in a network that it has a route to. They come just before those
    /// that are [routeless](Self::routeless).
    pub fn floating(&self) -> &[IpNet] {
        let mut items = Reader(&self.unknown);
        let item = std::iter::from_fn(|| items.item().ok()).find(|it| it.0 == RecordPart::FLOATING);
        let count: u16 = item.and_then(|(_, mut body)| body.varint().ok()).unwrap_or(0);
        let end = self.prefixes.len() - self.routeless().len();
        &self.prefixes[end.saturating_sub(count.into())..end]
    }

    /// For this node's own record, which has no such item yet. It puts those of its networks in their place.
    pub fn set_floating(&mut self, is_floating: impl Fn(&IpNet) -> bool) {
        let Some(roles) = self.roles else { return };
        let end = self.prefixes.len() - self.routeless().len();
        let networks = &mut self.prefixes[roles.addresses.into()..end];
        networks.sort_by_key(&is_floating);
        let count = networks.iter().filter(|it| is_floating(it)).count();
        if count > 0 {
            self.unknown.item(RecordPart::FLOATING, |out| out.varint(count as u64));
        }
    }

    /// The seat by which the node is a member of a pool, and whether it gives that back.
    pub fn seat(&self) -> Option<(&[u8], bool)> {
        let mut items = Reader(&self.unknown);
        let (_, item) = std::iter::from_fn(|| items.item().ok()).find(|it| it.0 == RecordPart::SEAT)?;
        item.0.split_first().map(|(flags, seat)| (seat, flags & 1 != 0))
    }

    /// For a member's own record. The seat takes the place of any tags, as a member's come from the policy.
    pub fn set_seat(&mut self, seat: &[u8], is_leaving: bool) {
        self.unknown.clear();
        self.unknown.item(RecordPart::SEAT, |out| out.extend([u8::from(is_leaving)].iter().chain(seat)));
    }
}

/// Lengths above 128 stand for IPv4.
fn put_prefix(out: &mut Vec<u8>, prefix: IpNet) {
    match prefix {
        IpNet::V4(net) => out.extend([129 + net.prefix_len()].into_iter().chain(net.addr().octets())),
        IpNet::V6(net) => out.extend([net.prefix_len()].into_iter().chain(net.addr().octets())),
    }
}

fn prefix(body: &mut Reader<'_>) -> Decoded<IpNet> {
    let (address, len) = match body.u8()? {
        len @ ..=128 => (IpAddr::from(body.array::<16>()?), len),
        len => (IpAddr::from(body.array::<4>()?), len - 129),
    };
    IpNet::new(address, len).map_err(|_| Malformed::Range)
}

impl Message {
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Update(update) => out.item(UPDATES, |out| update.encode(out)),
            Self::EndOfTable => out.item(END_OF_TABLE, |_| {}),
            Self::Request(request) => out.item(REQUEST, |out| request.encode(out)),
            Self::Scoped(scope, update) => out.item(SCOPED_UPDATES, |out| update.encode_scoped(*scope, out)),
            Self::GroupRequest(request) => out.item(GROUP_REQUEST, |out| request.encode(out)),
            Self::Attachment(attachment) => out.item(ATTACHMENT, |out| attachment.encode(out)),
            Self::WantMembers(want) => out.item(WANT_MEMBERS, |out| want.encode(out)),
            Self::Members(members) => out.item(MEMBERS, |out| members.encode(out)),
            Self::Shifted(news) => out.item(SHIFTED, |out| news.encode(out)),
            Self::WantRecord(node) => out.item(WANT_RECORD, |out| out.node(*node)),
            Self::Record(part) => out.item(RECORD, |out| part.encode(out)),
            Self::Clash { dest, hops } => out.item(CLASH, |out| {
                out.node(*dest);
                out.push(*hops);
            }),
            Self::Subscribe { node, digest } => out.item(SUBSCRIBE, |out| {
                out.node(*node);
                out.push(u8::from(digest.is_some()));
                digest.iter().for_each(|&digest| out.u32(digest));
            }),
            Self::Map(part) => out.item(MAP, |out| part.encode(out)),
            Self::Probe(probe) => out.item(PROBE, |out| probe.encode(out)),
            Self::Notice(notice) => out.item(NOTICE, |out| notice.encode(out)),
            Self::Census(errand) if errand.is_errand() => out.item(ERRAND, |out| errand.encode(out)),
            Self::Census(census) => out.item(CENSUS, |out| census.encode(out)),
            Self::TrainReport(Reach { least, most }) => out.item(TRAIN_REPORT, |out| {
                out.varint(*least as u64);
                out.varint(if most.is_finite() { (*most as u64).saturating_add(1) } else { 0 });
            }),
        }
    }

    /// Appends a segment's messages to `into`. Unknown messages are skipped.
    pub fn decode_all(segment: &[u8], into: &mut Vec<Message>) -> Decoded<()> {
        let mut reader = Reader(segment);
        while !reader.is_empty() {
            let (kind, mut body) = reader.item()?;
            match kind {
                UPDATES => {
                    while !body.is_empty() {
                        into.push(Self::Update(Update::decode(&mut body)?));
                    }
                }
                SHIFTED => into.push(Self::Shifted(Shifted::decode(&mut body)?)),
                END_OF_TABLE => into.push(Self::EndOfTable),
                REQUEST => into.push(Self::Request(Request::decode(&mut body)?)),
                SCOPED_UPDATES => {
                    while !body.is_empty() {
                        let scope = match u16::from_be_bytes(body.array()?) {
                            0 => Scope::Group,
                            group => Scope::Member(NodeId(group)),
                        };
                        into.push(Self::Scoped(scope, Update::decode(&mut body)?));
                    }
                }
                GROUP_REQUEST => into.push(Self::GroupRequest(Request::decode(&mut body)?)),
                ATTACHMENT => into.push(Self::Attachment(Attachment::decode(&mut body)?)),
                WANT_MEMBERS => into.push(Self::WantMembers(WantMembers::decode(&mut body)?)),
                MEMBERS => into.push(Self::Members(Members::decode(&mut body)?)),
                WANT_RECORD => into.push(Self::WantRecord(body.node()?)),
                RECORD => into.push(Self::Record(RecordPart::decode(&mut body)?)),
                CLASH => into.push(Self::Clash { dest: body.node()?, hops: body.u8()? }),
                SUBSCRIBE => {
                    let (node, wanted) = (body.node()?, body.u8()? & 1 != 0);
                    into.push(Self::Subscribe { node, digest: wanted.then(|| body.u32()).transpose()? });
                }
                MAP => into.push(Self::Map(MapPart::decode(&mut body)?)),
                PROBE => into.extend(Probe::decode(&mut body)?.map(|probe| Self::Probe(probe.into()))),
                NOTICE => into.extend(Notice::decode(&mut body)?.map(|notice| Self::Notice(notice.into()))),
                CENSUS | ERRAND => into.push(Self::Census(Census::decode(&mut body, kind == ERRAND)?.into())),
                TRAIN_REPORT => {
                    let least = body.varint::<u64>()? as Rate;
                    let most =
                        body.varint::<u64>()?.checked_sub(1).map_or(Rate::INFINITY, |most| most as Rate);
                    into.push(Self::TrainReport(Reach { least, most }));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
