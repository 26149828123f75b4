//! One nftables rule, built from left to right as `nft` writes it.

use std::net::IpAddr;

use ipnet::IpNet;
use netfilter_core::{DefaultNla, Emitable, NLA_F_NESTED};
use netlink_packet_netfilter::nftables::{
    Bitwise, ChecksumType, Cmp, DataAttribute, Expressions, Immediate, Lookup, Meta, MetaKey, Operator,
    Payload, Register, Verdict, VerdictAttribute,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Version {
    V4,
    V6,
}

impl Version {
    pub const BOTH: [Self; 2] = [Self::V4, Self::V6];

    pub fn of(address: IpAddr) -> Self {
        if address.is_ipv4() { Self::V4 } else { Self::V6 }
    }

    /// The first value for IPv4, and the second for IPv6.
    pub fn pick<T>(self, v4: T, v6: T) -> T {
        if self == Self::V4 { v4 } else { v6 }
    }
}

/// The values of [`Field::CtDirection`].
pub const ORIGINAL: u8 = 0;
pub const REPLY: u8 = 1;
/// Bits of [`Field::CtStatus`].
pub const STATUS_EXPECTED: u32 = 1;
pub const STATUS_SEEN_REPLY: u32 = 1 << 1;
/// A connection has this bit from its second packet on.
pub const STATUS_CONFIRMED: u32 = 1 << 3;
pub const STATUS_SNAT: u32 = 1 << 4;
pub const STATUS_DNAT: u32 = 1 << 5;

/// Something that a rule can read of a packet. A field with a [`Version`] needs [`Rule::version`] before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field {
    /// `u32`.
    Mark,
    /// `u32`, which is 0 for what the host itself sends.
    Iif,
    IifName,
    OifName,
    /// `u32`.
    OifGroup,
    /// The driver's name, such as `bridge`.
    OifKind,
    IifKind,
    /// `u16`, one of `ARPHRD_`.
    OifType,
    /// `u8`.
    L4Proto,
    Saddr(Version),
    Daddr(Version),
    /// `u8`.
    HopLimit(Version),
    /// The bytes that hold the DSCP.
    TrafficClass(Version),
    /// The gateway of the packet's route, or its destination if the route has none.
    NextHop(Version),
    /// Two bytes in network order.
    Dport,
    Sport,
    /// `u8`.
    IcmpType,
    /// Two bytes. A packet that has no link-layer header yet fails any test of it.
    EtherType,
    /// Six bytes, likewise.
    EtherDaddr,
    /// `u32`. These four turn connection tracking on.
    CtMark,
    CtState,
    CtStatus,
    /// `u8`: [`ORIGINAL`] or [`REPLY`].
    CtDirection,
    /// The destination of a connection's packets in this direction, before any translation. It turns tracking on too.
    CtDaddr(Version, u8),
    /// `u32`, one of `RTN_`.
    FibSaddrType,
    FibDaddrType,
    /// `u32`.
    FibDaddrOif,
    FibDaddrOifName,
    /// The same, for a lookup with the packet's mark.
    MarkedFibDaddrOifName,
    /// `u32`: the interface that the packet came by if a route leads there to its source, and otherwise 0.
    ReversePath,
    /// The same, for a lookup with the packet's mark.
    MarkedReversePath,
    /// `u8`: whether IPsec has opened the packet.
    Ipsec,
    /// `u8`: whether IPsec is about to wrap the packet. A kernel without IPsec refuses it.
    ForIpsec,
    /// `u8`: whether the packet's socket is bound to no address.
    IsWildcard,
    /// `u8`.
    TcpFlags,
    /// 128 bits. It turns connection tracking on.
    CtLabels,
}

/// What a field is compared with. Numbers are in the host's byte order.
pub trait Value {
    fn encoded(self) -> Vec<u8>;
}

macro_rules! numbers_are_values {
    ($($number:ty),*) => {$(
        impl Value for $number {
            fn encoded(self) -> Vec<u8> {
                self.to_ne_bytes().into()
            }
        }
    )*};
}
numbers_are_values!(u8, u16, u32, u128);

impl<const N: usize> Value for [u8; N] {
    fn encoded(self) -> Vec<u8> {
        self.into()
    }
}

impl Value for IpAddr {
    fn encoded(self) -> Vec<u8> {
        match self {
            Self::V4(address) => address.octets().into(),
            Self::V6(address) => address.octets().into(),
        }
    }
}

/// An interface's name. Rules never use an index, since a saved copy of such a rule would not load at a boot.
impl Value for &str {
    fn encoded(self) -> Vec<u8> {
        let mut bytes = self.as_bytes().to_vec();
        bytes.resize(libc::IFNAMSIZ, 0);
        bytes
    }
}

/// An expression that the library has no type for. Its attributes are numbered as in `linux/netfilter/nf_tables.h`.
fn other(name: &str, numbers: &[(u16, u32)], more: impl IntoIterator<Item = DefaultNla>) -> Expressions {
    let numbers = numbers.iter().map(|&(kind, number)| DefaultNla::new(kind, number.to_be_bytes().into()));
    Expressions::Other { expression_type: name.into(), attributes: numbers.chain(more).collect() }
}

pub(super) fn nested(kind: u16, inner: &DefaultNla) -> DefaultNla {
    let mut bytes = vec![0; inner.buffer_len()];
    inner.emit(&mut bytes);
    DefaultNla::new(kind | NLA_F_NESTED, bytes)
}

fn counter([packets, bytes]: [u64; 2]) -> Expressions {
    other(
        "counter",
        &[],
        [(2, packets), (1, bytes)].map(|(kind, it)| DefaultNla::new(kind, it.to_be_bytes().into())),
    )
}

fn text(kind: u16, text: &str) -> DefaultNla {
    DefaultNla::new(kind, [text.as_bytes(), &[0]].concat())
}

impl Field {
    /// The expression that reads the field into the registers, from this 32-bit word on.
    fn load(self, word: u32) -> Expressions {
        let number = if word == 0 { libc::NFT_REG_1 as u32 } else { libc::NFT_REG32_00 as u32 + word };
        let meta = |key| Expressions::Meta(vec![Meta::Key(key), Meta::DestinationRegister(number.into())]);
        let payload = |base: i32, (offset, length)| {
            Expressions::Payload(vec![
                Payload::DestinationRegister(number.into()),
                Payload::Base(base as u32),
                Payload::Offset(offset),
                Payload::Len(length),
            ])
        };
        let tracked = |key: i32| other("ct", &[(1, number), (2, key as u32)], []);
        let fib = |flags, result| other("fib", &[(1, number), (2, result), (3, flags)], []);
        let (saddr, daddr, mark, iif) = (1, 2, 4, 8);
        let (oif, oif_name, address_type) = (1, 2, 3);
        match self {
            Self::Mark => meta(MetaKey::Mark),
            Self::Iif => meta(MetaKey::Iif),
            Self::IifName => meta(MetaKey::Iifname),
            Self::OifName => meta(MetaKey::Oifname),
            Self::OifGroup => meta(MetaKey::Oifgroup),
            Self::IifKind => meta(MetaKey::Iifkind),
            Self::OifKind => meta(MetaKey::Oifkind),
            Self::OifType => meta(MetaKey::Oiftype),
            Self::L4Proto => meta(MetaKey::L4Proto),
            Self::Saddr(version) => payload(libc::NFT_PAYLOAD_NETWORK_HEADER, version.pick((12, 4), (8, 16))),
            Self::Daddr(version) => {
                payload(libc::NFT_PAYLOAD_NETWORK_HEADER, version.pick((16, 4), (24, 16)))
            }
            Self::HopLimit(version) => payload(libc::NFT_PAYLOAD_NETWORK_HEADER, (version.pick(8, 7), 1)),
            Self::TrafficClass(version) => {
                payload(libc::NFT_PAYLOAD_NETWORK_HEADER, version.pick((1, 1), (0, 2)))
            }
            Self::NextHop(version) => other("rt", &[(1, number), (2, version.pick(1, 2))], []),
            Self::Dport => payload(libc::NFT_PAYLOAD_TRANSPORT_HEADER, (2, 2)),
            Self::Sport => payload(libc::NFT_PAYLOAD_TRANSPORT_HEADER, (0, 2)),
            Self::ForIpsec => other("rt", &[(1, number), (2, 4)], []),
            Self::IcmpType => payload(libc::NFT_PAYLOAD_TRANSPORT_HEADER, (0, 1)),
            Self::EtherDaddr => payload(libc::NFT_PAYLOAD_LL_HEADER, (0, 6)),
            Self::EtherType => payload(libc::NFT_PAYLOAD_LL_HEADER, (12, 2)),
            Self::CtMark => tracked(libc::NFT_CT_MARK),
            Self::CtState => tracked(libc::NFT_CT_STATE),
            Self::CtStatus => tracked(libc::NFT_CT_STATUS),
            Self::CtDirection => tracked(libc::NFT_CT_DIRECTION),
            Self::CtDaddr(version, direction) => {
                other("ct", &[(1, number), (2, version.pick(20, 22))], [DefaultNla::new(3, vec![direction])])
            }
            Self::FibSaddrType => fib(saddr, address_type),
            Self::FibDaddrType => fib(daddr, address_type),
            Self::FibDaddrOif => fib(daddr, oif),
            Self::FibDaddrOifName => fib(daddr, oif_name),
            Self::MarkedFibDaddrOifName => fib(daddr | mark, oif_name),
            Self::ReversePath => fib(saddr | iif, oif),
            Self::MarkedReversePath => fib(saddr | mark | iif, oif),
            Self::Ipsec => meta(MetaKey::Secpath),
            Self::IsWildcard => other("socket", &[(1, 2), (2, number)], []),
            Self::TcpFlags => payload(libc::NFT_PAYLOAD_TRANSPORT_HEADER, (13, 1)),
            Self::CtLabels => tracked(libc::NFT_CT_LABELS),
        }
    }

    /// How many 32-bit words the field takes in a set's key.
    fn words(self) -> u32 {
        match self {
            Self::Saddr(it) | Self::Daddr(it) | Self::NextHop(it) => it.pick(1, 4),
            Self::IifName | Self::OifName | Self::OifKind | Self::FibDaddrOifName => 4,
            _ => 1,
        }
    }
}

/// A packet goes on to the next rule at the first condition that it fails.
#[derive(Clone, Debug, Default, PartialEq)]
#[must_use]
pub struct Rule(pub(super) Vec<Expressions>);

impl Rule {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn version(self, version: Version) -> Self {
        let load =
            Expressions::Meta(vec![Meta::Key(MetaKey::Nfproto), Meta::DestinationRegister(Register::Reg1)]);
        self.then(load).compare(Operator::Equal, version.pick(libc::NFPROTO_IPV4, libc::NFPROTO_IPV6) as u8)
    }

    pub fn is(self, field: Field, value: impl Value) -> Self {
        self.then(field.load(0)).compare(Operator::Equal, value)
    }

    pub fn differs(self, field: Field, value: impl Value) -> Self {
        self.then(field.load(0)).compare(Operator::NotEqual, value)
    }

    pub fn exceeds(self, field: Field, value: u8) -> Self {
        self.then(field.load(0)).compare(Operator::GreaterThan, value)
    }

    /// The bounds are in network order, and are included.
    pub fn between<T: Value>(self, field: Field, first: T, last: T) -> Self {
        self.then(field.load(0)).range(first, last)
    }

    pub fn in_prefix(self, field: Field, prefix: IpNet) -> Self {
        self.between(field, prefix.network(), prefix.broadcast())
    }

    /// The packet's socket belongs to a user whose id is in this range.
    pub fn sent_by(self, first: u32, last: u32) -> Self {
        let load = other("meta", &[(1, libc::NFT_REG_1 as u32), (2, libc::NFT_META_SKUID as u32)], []);
        self.then(load).in_network_order(4).range(first.to_be_bytes(), last.to_be_bytes())
    }

    /// The masked bits of the DSCP have this value.
    pub fn dscp(self, version: Version, mask: u8, dscp: u8) -> Self {
        let bits = |it: u8| (u16::from(it) << 6).to_be_bytes();
        let load = self.then(Field::TrafficClass(version).load(0));
        match version {
            Version::V4 => load.masked(mask << 2, 0).compare(Operator::Equal, dscp << 2),
            Version::V6 => load.masked(bits(mask), bits(0)).compare(Operator::Equal, bits(dscp)),
        }
    }

    pub fn and(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }

    /// Turns the last condition round. It must be one of equality or of a range.
    pub fn negated(mut self) -> Self {
        match self.0.last_mut() {
            Some(Expressions::Cmp(parts)) => parts[1] = Cmp::Op(Operator::NotEqual),
            Some(Expressions::Other { attributes, .. }) => {
                attributes[1] = DefaultNla::new(2, (libc::NFT_RANGE_NEQ as u32).to_be_bytes().into())
            }
            last => unreachable!("{last:?} is no condition"),
        }
        self
    }

    /// `field & mask == value`.
    pub fn bits(self, field: Field, mask: u32, value: u32) -> Self {
        self.then(field.load(0)).masked(mask, 0).compare(Operator::Equal, value)
    }

    /// `field & mask != value`.
    pub fn bits_not(self, field: Field, mask: u32, value: u32) -> Self {
        self.then(field.load(0)).masked(mask, 0).compare(Operator::NotEqual, value)
    }

    /// A firewall has exempted the packet from connection tracking.
    pub fn untracked(self) -> Self {
        self.bits_not(Field::CtState, 1 << 6, 0)
    }

    /// The same, or tracking can make nothing of the packet, as of an answer whose call it has seen with other addresses.
    pub fn without_connection(self) -> Self {
        self.bits_not(Field::CtState, 1 << 6 | 1, 0)
    }

    /// The packet's connection has this label.
    pub fn labelled(self, label: u8) -> Self {
        self.then(Field::CtLabels.load(0)).masked(1_u128 << label, 0).compare(Operator::NotEqual, 0_u128)
    }

    pub fn unlabelled(self, label: u8) -> Self {
        self.then(Field::CtLabels.load(0))
            .masked(1_u128 << label, 0)
            .compare(Operator::NotEqual, 1_u128 << label)
    }

    /// Gives the packet's connection this label. It does nothing if the connection has no room for labels.
    pub fn label(self, label: u8) -> Self {
        let bits = Immediate::Data(DataAttribute::Value((1_u128 << label).encoded()));
        self.then(Expressions::Immediate(vec![Immediate::DestinationRegister(Register::Reg1), bits]))
            .then(other("ct", &[(2, libc::NFT_CT_LABELS as u32), (4, libc::NFT_REG_1 as u32)], []))
    }

    /// The packet is the first of a TCP connection.
    pub fn opens_tcp(self) -> Self {
        let (syn, ack) = (0x02_u8, 0x10);
        let flags = self.is(Field::L4Proto, libc::IPPROTO_TCP as u8).then(Field::TcpFlags.load(0));
        flags.masked(syn | ack, 0).compare(Operator::Equal, syn)
    }

    /// Drops a TCP packet, and answers it with a reset.
    pub fn reset(self) -> Self {
        self.then(other("reject", &[(1, libc::NFT_REJECT_TCP_RST as u32)], []))
    }

    /// The fields together are a member of the set.
    pub fn within(self, fields: &[Field], set: &str) -> Self {
        self.look_up(fields, set, 0)
    }

    pub fn outside(self, fields: &[Field], set: &str) -> Self {
        self.look_up(fields, set, libc::NFT_LOOKUP_F_INV as u32)
    }

    /// Puts the fields into a set made by [`Set::recent`](super::Set::recent). The rule ends here if that is full.
    pub fn remember(self, fields: &[Field], set: &str) -> Self {
        self.change_set(libc::NFT_DYNSET_OP_UPDATE as u32, fields, set)
    }

    /// Takes the fields out of such a set.
    pub fn forget(self, fields: &[Field], set: &str) -> Self {
        self.change_set(2, fields, set)
    }

    fn change_set(self, operation: u32, fields: &[Field], set: &str) -> Self {
        let numbers = [(3, operation), (4, libc::NFT_REG_1 as u32)];
        self.key(fields).then(other("dynset", &numbers, [text(1, set)]))
    }

    /// As [`Self::remember`], for a set [with addresses](super::Set::with_addresses). A member keeps the address that it has.
    pub fn remember_with(self, fields: &[Field], address: Field, set: &str) -> Self {
        self.change_map(libc::NFT_DYNSET_OP_UPDATE as u32, fields, address, set)
    }

    /// Takes the fields out of such a set. The kernel demands an address here too.
    pub fn forget_with(self, fields: &[Field], address: Field, set: &str) -> Self {
        self.change_map(2, fields, address, set)
    }

    fn change_map(self, operation: u32, fields: &[Field], address: Field, set: &str) -> Self {
        let word: u32 = fields.iter().map(|it| it.words()).sum();
        let numbers = [(3, operation), (4, libc::NFT_REG_1 as u32), (5, libc::NFT_REG32_00 as u32 + word)];
        self.key(fields).then(address.load(word)).then(other("dynset", &numbers, [text(1, set)]))
    }

    /// Makes the address that the set has for the fields the packet's source. The rule ends here if it has none.
    pub fn set_source(self, version: Version, fields: &[Field], set: &str) -> Self {
        let (register, (offset, length)) = (libc::NFT_REG_1 as u32, version.pick((12, 4), (8, 16)));
        let place = [(5, register), (2, libc::NFT_PAYLOAD_NETWORK_HEADER as u32), (3, offset), (4, length)];
        // These mend IPv4's own checksum, and that of the transport's header.
        let checksums = [(6, version.pick(1, 0)), (7, version.pick(10, 0)), (8, 1)];
        self.key(fields).then(other("lookup", &[(2, register), (3, register)], [text(1, set)])).then(other(
            "payload",
            &[&place[..], &checksums].concat(),
            [],
        ))
    }

    /// Gives the masked bits of [`Field::Mark`] or [`Field::CtMark`] this value, and leaves the others.
    pub fn set_bits(self, field: Field, mask: u32, value: u32) -> Self {
        let store = match field {
            Field::Mark => {
                Expressions::Meta(vec![Meta::Key(MetaKey::Mark), Meta::SourceRegister(Register::Reg1)])
            }
            Field::CtMark => other("ct", &[(2, libc::NFT_CT_MARK as u32), (4, libc::NFT_REG_1 as u32)], []),
            _ => unreachable!("{field:?} cannot be set"),
        };
        self.then(field.load(0)).masked(!mask, value).then(store)
    }

    pub fn set_hop_limit(self, version: Version, hops: u8) -> Self {
        let value = vec![
            Immediate::DestinationRegister(Register::Reg1),
            Immediate::Data(DataAttribute::Value(vec![hops])),
        ];
        let mut store = vec![
            Payload::SourceRegister(Register::Reg1),
            Payload::Base(libc::NFT_PAYLOAD_NETWORK_HEADER as u32),
            Payload::Offset(version.pick(8, 7)),
            Payload::Len(1),
        ];
        if version == Version::V4 {
            store.extend([Payload::CsumType(ChecksumType::Inet), Payload::CsumOffset(10)]);
        }
        self.then(Expressions::Immediate(value)).then(Expressions::Payload(store))
    }

    /// Counts the packet. A chain may have one such rule. The counter has no name, which would be listed among the operator's.
    pub fn count(self) -> Self {
        self.then(counter([0, 0]))
    }

    /// The rule's expressions, with these packets and bytes in its counter.
    pub(super) fn counting_from(&self, count: [u64; 2]) -> impl Iterator<Item = Expressions> {
        let unused = counter([0, 0]);
        self.0.iter().map(move |it| if *it == unused { counter(count) } else { it.clone() })
    }

    pub fn accept(self) -> Self {
        self.verdict(Verdict::Other(libc::NF_ACCEPT as u32), None)
    }

    pub fn drop(self) -> Self {
        self.verdict(Verdict::Other(libc::NF_DROP as u32), None)
    }

    /// Drops the packet, and tells its sender that the host is unreachable. The kernel refuses this at postrouting.
    pub fn reject(self) -> Self {
        let code = DefaultNla::new(2, vec![libc::NFT_REJECT_ICMPX_HOST_UNREACH as u8]);
        self.then(other("reject", &[(1, libc::NFT_REJECT_ICMPX_UNREACH as u32)], [code]))
    }

    pub fn jump(self, chain: &str) -> Self {
        self.verdict(Verdict::Jump, Some(chain))
    }

    pub fn goto(self, chain: &str) -> Self {
        self.verdict(Verdict::Goto, Some(chain))
    }

    /// `return`.
    pub fn back(self) -> Self {
        self.verdict(Verdict::Return, None)
    }

    fn then(mut self, expression: Expressions) -> Self {
        self.0.push(expression);
        self
    }

    fn compare(self, operator: Operator, value: impl Value) -> Self {
        let value = Cmp::Data(DataAttribute::Value(value.encoded()));
        self.then(Expressions::Cmp(vec![Cmp::SourceRegister(Register::Reg1), Cmp::Op(operator), value]))
    }

    fn range<T: Value>(self, first: T, last: T) -> Self {
        let bounds =
            [(3, first), (4, last)].map(|(kind, it)| nested(kind, &DefaultNla::new(1, it.encoded())));
        self.then(other("range", &[(1, libc::NFT_REG_1 as u32), (2, libc::NFT_RANGE_EQ as u32)], bounds))
    }

    fn in_network_order(self, bytes: u32) -> Self {
        let register = libc::NFT_REG_1 as u32;
        let numbers =
            [(1, register), (2, register), (3, libc::NFT_BYTEORDER_HTON as u32), (4, bytes), (5, bytes)];
        self.then(other("byteorder", &numbers, []))
    }

    fn masked<T: Value>(self, mask: T, flipped: T) -> Self {
        self.then(Expressions::Bitwise(vec![
            Bitwise::SourceRegister(Register::Reg1),
            Bitwise::DestinationRegister(Register::Reg1),
            Bitwise::Length(size_of::<T>() as u32),
            Bitwise::Mask(DataAttribute::Value(mask.encoded())),
            Bitwise::Xor(DataAttribute::Value(flipped.encoded())),
        ]))
    }

    fn key(mut self, fields: &[Field]) -> Self {
        let mut word = 0;
        for field in fields {
            self.0.push(field.load(word));
            word += field.words();
        }
        self
    }

    fn look_up(self, fields: &[Field], set: &str, flags: u32) -> Self {
        let lookup =
            vec![Lookup::Set(set.into()), Lookup::SourceRegister(Register::Reg1), Lookup::Flags(flags)];
        self.key(fields).then(Expressions::Lookup(lookup))
    }

    fn verdict(self, code: Verdict, chain: Option<&str>) -> Self {
        let chain = chain.map(|name| VerdictAttribute::Chain(name.into()));
        let verdict = [VerdictAttribute::Code(code)].into_iter().chain(chain).collect();
        self.then(Expressions::Immediate(vec![
            Immediate::DestinationRegister(Register::Verdict),
            Immediate::Data(DataAttribute::Verdict(verdict)),
        ]))
    }
}
