//! The sets that rules look in.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use ipnet::IpNet;
use netfilter_core::DefaultNla;
use netlink_packet_netfilter::nftables::{
    DataAttribute, ListAttribute, SetAttribute, SetDescription, SetElementAttribute, SetElementFlags,
    SetFlags,
};

use super::rule::{Value, Version, nested};

/// The first and the last key of a range. They are equal in a set without ranges.
pub(super) type Element = (Vec<u8>, Vec<u8>);

/// One part of a set's key.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Part {
    Address(Version),
    Interface,
    Port,
}

impl Part {
    /// The number by which `nft` knows the type.
    fn datatype(self) -> u32 {
        match self {
            Self::Address(version) => version.pick(7, 8),
            Self::Interface => 41,
            Self::Port => 13,
        }
    }

    fn length(self) -> u32 {
        if matches!(self, Self::Address(Version::V6) | Self::Interface) { 16 } else { 4 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Exact,
    Ranges,
    /// Rules add its members, which expire.
    Recent {
        lifetime: Duration,
        limit: u32,
        /// What each member is mapped to.
        value: Option<Part>,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Set {
    pub(super) name: String,
    key: Vec<Part>,
    kind: Kind,
    /// The kernel refuses ranges that overlap, so none of these do.
    pub(super) elements: BTreeSet<Element>,
}

impl Set {
    /// Holds the addresses in those prefixes that have this IP version.
    pub fn prefixes(name: &str, version: Version, prefixes: impl IntoIterator<Item = IpNet>) -> Self {
        let elements = ranges(version, prefixes).collect();
        Self { name: name.into(), key: vec![Part::Address(version)], kind: Kind::Ranges, elements }
    }

    pub fn interfaces<'a>(name: &str, interfaces: impl IntoIterator<Item = &'a str>) -> Self {
        let elements = interfaces.into_iter().map(|it| (it.encoded(), it.encoded())).collect();
        Self { name: name.into(), key: vec![Part::Interface], kind: Kind::Exact, elements }
    }

    /// Its key is an address and an interface.
    pub fn networks<'a>(
        name: &str,
        version: Version,
        networks: impl IntoIterator<Item = (IpNet, &'a str)>,
    ) -> Self {
        let members = networks.into_iter().map(|(prefix, interface)| (prefix, interface.encoded()));
        Self::qualified(name, version, &[Part::Interface], members)
    }

    /// Its key is an address, an interface and a gateway.
    pub fn routes<'a>(
        name: &str,
        version: Version,
        routes: impl IntoIterator<Item = (IpNet, &'a str, IpAddr)>,
    ) -> Self {
        let routes = routes.into_iter().filter(|it| Version::of(it.2) == version);
        let members = routes
            .map(|(prefix, interface, gateway)| (prefix, [interface.encoded(), gateway.encoded()].concat()));
        Self::qualified(name, version, &[Part::Interface, Part::Address(version)], members)
    }

    /// Its key is an address and an interface, which [rules put there](super::Rule::remember) for a while.
    pub fn recent(name: &str, version: Version, lifetime: Duration, limit: u32) -> Self {
        let (key, kind) =
            (vec![Part::Address(version), Part::Interface], Kind::Recent { lifetime, limit, value: None });
        Self { name: name.into(), key, kind, elements: BTreeSet::new() }
    }

    /// The same with a key of two ports and an address. In any other order, `nft` 1.0.6 aborts as it loads a saved copy.
    pub fn flows(name: &str, version: Version, lifetime: Duration, limit: u32) -> Self {
        Self {
            key: vec![Part::Port, Part::Port, Part::Address(version)],
            ..Self::recent(name, version, lifetime, limit)
        }
    }

    /// Has each member that rules add come with an address.
    pub fn with_addresses(mut self, version: Version) -> Self {
        if let Kind::Recent { value, .. } = &mut self.kind {
            *value = Some(Part::Address(version));
        }
        self
    }

    /// Each member is a prefix, and the rest of its key.
    fn qualified(
        name: &str,
        version: Version,
        rest: &[Part],
        members: impl Iterator<Item = (IpNet, Vec<u8>)>,
    ) -> Self {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        members.for_each(|(prefix, rest)| groups.entry(rest).or_default().push(prefix));
        let elements = groups.into_iter().flat_map(|(rest, prefixes)| {
            ranges(version, prefixes)
                .map(move |(first, last)| ([&first[..], &rest].concat(), [&last[..], &rest].concat()))
        });
        let key = [&[Part::Address(version)], rest].concat();
        Self { name: name.into(), key, kind: Kind::Ranges, elements: elements.collect() }
    }

    pub(super) fn renamed(&self, name: String) -> Self {
        Self { name, ..self.clone() }
    }

    pub fn is_empty(&self) -> bool {
        self.elements.is_empty()
    }

    /// Whether its members tell of running flows, and so should outlast a restart.
    pub(super) fn holds_flows(&self) -> bool {
        matches!(self.kind, Kind::Recent { lifetime, .. } if lifetime.as_secs() > 0)
    }

    /// Whether the two differ in their members at most.
    pub(super) fn is_like(&self, other: &Self) -> bool {
        (&self.name, &self.key, self.kind) == (&other.name, &other.key, other.kind)
    }

    pub(super) fn definition(&self) -> Vec<SetAttribute> {
        let mut attributes = vec![
            SetAttribute::Name(self.name.clone()),
            SetAttribute::KeyType(self.key.iter().fold(0, |all, part| all << 6 | part.datatype())),
            SetAttribute::KeyLen(self.key.iter().map(|part| part.length()).sum()),
            // The kernel demands an id, though rules here refer to a set by its name.
            SetAttribute::Id(0),
        ];
        match self.kind {
            // Without this note that the key is in the host's byte order, `nft` prints a name backwards.
            Kind::Exact => {
                attributes.push(SetAttribute::UserData([&[0, 4][..], &1u32.to_ne_bytes()].concat()))
            }
            Kind::Ranges if self.key.len() == 1 => attributes.push(SetAttribute::Flags(SetFlags::Interval)),
            Kind::Ranges => {
                let field = |part: &Part| nested(1, &DefaultNla::new(1, part.length().to_be_bytes().into()));
                attributes.extend([
                    SetAttribute::Flags(SetFlags::Interval | SetFlags::Concat),
                    SetAttribute::Description(vec![SetDescription::Concat(
                        self.key.iter().map(field).collect(),
                    )]),
                ]);
            }
            Kind::Recent { lifetime, limit, value } => {
                let map = value.map_or(SetFlags::empty(), |_| SetFlags::Map);
                attributes.extend([
                    SetAttribute::Flags(SetFlags::Eval | SetFlags::Timeout | map),
                    SetAttribute::Timeout(lifetime.as_millis() as u64),
                    SetAttribute::Description(vec![SetDescription::Size(limit)]),
                ]);
                let data =
                    |it: Part| [SetAttribute::DataType(it.datatype()), SetAttribute::DataLen(it.length())];
                attributes.extend(value.into_iter().flat_map(data));
            }
        }
        attributes
    }

    /// The kernel holds a range of single addresses as two elements: its first address, and the one after its last.
    pub(super) fn encode(&self, (first, last): &Element) -> Vec<ListAttribute<SetElementAttribute>> {
        let key = |bytes: &[u8]| SetElementAttribute::Key(DataAttribute::Value(bytes.into()));
        let elements = match self.kind {
            Kind::Ranges if self.key.len() == 1 => {
                let end = successor(last)
                    .map(|it| vec![key(&it), SetElementAttribute::Flags(SetElementFlags::IntervalEnd)]);
                [vec![key(first)]].into_iter().chain(end).collect()
            }
            Kind::Ranges => {
                vec![vec![key(first), SetElementAttribute::KeyEnd(vec![DefaultNla::new(1, last.clone())])]]
            }
            _ => vec![vec![key(first)]],
        };
        elements.into_iter().map(ListAttribute::Element).collect()
    }
}

/// The next address, unless this is the last of all.
fn successor(address: &[u8]) -> Option<Vec<u8>> {
    let mut next = address.to_vec();
    let position = next.iter().rposition(|&byte| byte != u8::MAX)?;
    next[position] += 1;
    next[position + 1..].fill(0);
    Some(next)
}

/// The fewest ranges that hold the addresses of those prefixes that have this version.
fn ranges(version: Version, prefixes: impl IntoIterator<Item = IpNet>) -> impl Iterator<Item = Element> {
    let number = |address| match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    };
    let prefixes = prefixes.into_iter().filter(|it| Version::of(it.addr()) == version);
    let mut ranges: Vec<(u128, u128)> =
        prefixes.map(|it| (number(it.network()), number(it.broadcast()))).collect();
    ranges.sort_unstable();
    ranges.dedup_by(|next, kept| {
        let is_joined = next.0 <= kept.1.saturating_add(1);
        if is_joined {
            kept.1 = kept.1.max(next.1);
        }
        is_joined
    });
    let bytes = move |number: u128| number.to_be_bytes()[version.pick(12, 0)..].to_vec();
    ranges.into_iter().map(move |(first, last)| (bytes(first), bytes(last)))
}
