//! Keeps the ports that a host publishes by DNAT working while it uses an exit node.
//!
//! An answer from such a port is routed before its source is translated back, so the rule for the host's own address
//! never sees it. Only connection tracking knows what it is. So an nftables table of ours gives it the tunnels' mark:
//!
//! ```text
//! meta mark 0 ct status dnat ct direction reply ct original daddr ADDRESS meta mark set 78
//! ```
//!
//! A caller that came out of the overlay, as by the exit, must be answered that way. Its connection gets a label, and no mark.
//! One that began while the table was missing has no room for a label. So at an address that the overlay leads to, only a
//! connection with the other label, of a caller from outside, gets the mark.
//!
//! In a table of the operator's, the tunnels pass all of the overlay's routes by. An answer may be for a caller in the
//! overlay, so there it gets [`ANSWER_MARK`], which passes only the exit by.
//!
//! A strict reverse-path filter asks the same question of each caller's packet. So where there is one, those get the mark
//! too, unless they are going to the overlay, and the interface is told to [count marks](super::settings::count_marks).

use std::collections::BTreeSet;
use std::fs;
use std::net::IpAddr;

use neap_config::MAIN_TABLE;
use neap_sys::udp::MARK;
use netfilter_core::DefaultNla;
use netlink_packet_netfilter::nftables::{
    Bitwise, Cmp, DataAttribute, Expressions, Immediate, Meta, MetaKey, Operator, Register, Verdict,
    VerdictAttribute,
};

use super::exit::Exit;
use super::interfaces::Interfaces;
use super::nftables::{Chain, Hook, Rule, Table};
use super::routes::Routes;
use super::rules::Rules;
use super::settings;
use super::surroundings::outwards;

pub const ANSWER_MARK: u32 = MARK + 1;
/// The label of a connection that came out of the overlay.
const INSIDE: u128 = 1 << 78;
const OUTSIDE: u128 = 1 << 79;
const CHAIN: &str = "published";
/// The other chains share its one rule for each address, as the whole table must fit one datagram.
const MARKING: &str = "marking";
/// After DNAT, and after the chains in which an operator sets marks, so that those win.
const PRIORITY: i32 = libc::NF_IP_PRI_NAT_DST + 10;
/// The attributes of a `ct` expression, and the values that they take here. The library has no type for them.
const CT_READ: u16 = 1;
const CT_KEY: u16 = 2;
const CT_DIRECTION: u16 = 3;
const CT_SET: u16 = 4;
const ORIGINAL: u8 = 0;
const REPLY: u8 = 1;
const STATUS_DNAT: u32 = 1 << 5;
/// The same for `fib daddr`: its register and its flags, and its results.
const FIB_DADDR: [(u16, i32); 2] = [(1, libc::NFT_REG_1), (3, 2)];
const FIB_OIF: (u16, i32) = (2, 1);
const FIB_OIFNAME: (u16, i32) = (2, 2);
const FIB_TYPE: (u16, i32) = (2, 3);

/// One of the host's addresses outside the overlay.
#[derive(Clone, Copy, PartialEq)]
struct Address {
    ip: IpAddr,
    /// Callers may reach it by the overlay too.
    is_announced: bool,
}

#[derive(Default)]
pub struct Published {
    mark: u32,
    pub table: Table,
    /// The interfaces that count marks. `None` if the last run may have left some.
    counting: Option<BTreeSet<String>>,
}

impl Published {
    /// `table` is the configured one. Only a run that has left guards in the kernel can have left settings there too.
    pub fn new(table: u32, has_guards: bool) -> Self {
        let mark = if table == MAIN_TABLE { MARK } else { ANSWER_MARK };
        Self { mark, counting: (!has_guards).then(BTreeSet::new), ..Self::default() }
    }

    /// Makes the table right, also if a firewall's reload has flushed it.
    pub fn follow(
        &mut self,
        exit: &Exit,
        routes: &Routes,
        rules: &Rules,
        interfaces: &Interfaces,
        device: &str,
    ) {
        let is_announced = |ip: IpAddr| outwards(ip.into()).any(|it| routes.served().contains(&it));
        let address = |ip| Address { ip, is_announced: is_announced(ip) };
        let addresses: Vec<_> = exit.published().into_iter().map(address).collect();
        // A rule of the operator's for a mark would decide the filter's lookups too, and could lock the host out.
        let is_called = |&index: &u32| {
            !rules.has_foreign_ipv4_mark_rule()
                && addresses.iter().any(|it| it.ip.is_ipv4() && interfaces.has(index, it.ip))
        };
        let called = interfaces.indices().filter(is_called).filter_map(|index| interfaces.name(index));
        self.mend(&addresses, called.filter(|&name| name != device), device);
    }

    /// `outside` are the interfaces that may count marks.
    fn mend<'a>(&mut self, addresses: &[Address], outside: impl Iterator<Item = &'a str>, device: &str) {
        // The table would turn connection tracking on. A host that has none has no DNAT either.
        let is_tracking = || {
            fs::read_to_string("/proc/sys/net/netfilter/nf_conntrack_count").is_ok_and(|it| it.trim() != "0")
        };
        let is_idle = self.table.chains.is_empty() && (addresses.is_empty() || !is_tracking());
        let strict = outside.filter(|name| !is_idle && settings::filters_strictly(name));
        let strict: BTreeSet<_> = strict.map(str::to_owned).collect();
        if self.counting.replace(strict.clone()).as_ref() != Some(&strict) {
            settings::stop_counting_marks(|name| !strict.contains(name));
        }
        strict.iter().for_each(|name| settings::count_marks(name));
        if is_idle {
            return;
        }
        self.table = table(addresses, device, self.mark, !strict.is_empty());
    }
}

fn table(addresses: &[Address], device: &str, mark: u32, is_strict: bool) -> Table {
    if addresses.is_empty() {
        return Table::default();
    }
    let labels = [(Operator::Equal, INSIDE), (Operator::NotEqual, OUTSIDE)];
    let labels = labels.map(|(operator, label)| label_rule(operator, device, label));
    let calls = caller_rules(device).into_iter().filter(|_| is_strict);
    let forwarded = labels.into_iter().chain([to_marking(REPLY, Vec::new())]).chain(calls);
    let chains = vec![
        Chain::base(CHAIN, Hook::Prerouting, PRIORITY, forwarded.map(Rule)),
        // The destination may be another address of the host's.
        Chain::base("local", Hook::Route, PRIORITY, [Rule(to_marking(REPLY, Vec::new()))]),
        Chain::new(MARKING, addresses.iter().map(|&it| Rule(marking_rule(it, mark)))),
    ];
    Table { chains, ..Table::default() }
}

/// Rules know the device by its name, since a saved copy of one with its index would not load at a boot.
fn compare_name(operator: Operator, name: &str) -> Expressions {
    let mut bytes = name.as_bytes().to_vec();
    bytes.resize(libc::IFNAMSIZ, 0);
    compare(operator, &bytes)
}

fn value(bytes: &[u8]) -> DataAttribute {
    DataAttribute::Value(bytes.to_vec())
}

fn compare(operator: Operator, bytes: &[u8]) -> Expressions {
    Expressions::Cmp(vec![Cmp::SourceRegister(Register::Reg1), Cmp::Op(operator), Cmp::Data(value(bytes))])
}

fn mask(bits: &[u8]) -> Expressions {
    Expressions::Bitwise(vec![
        Bitwise::SourceRegister(Register::Reg1),
        Bitwise::DestinationRegister(Register::Reg1),
        Bitwise::Length(bits.len() as u32),
        Bitwise::Mask(value(bits)),
        Bitwise::Xor(value(&vec![0; bits.len()])),
    ])
}

fn load(bytes: &[u8]) -> Expressions {
    Expressions::Immediate(vec![
        Immediate::DestinationRegister(Register::Reg1),
        Immediate::Data(value(bytes)),
    ])
}

fn meta(key: MetaKey) -> Expressions {
    Expressions::Meta(vec![Meta::Key(key), Meta::DestinationRegister(Register::Reg1)])
}

fn number((kind, number): (u16, i32)) -> DefaultNla {
    DefaultNla::new(kind, number.to_be_bytes().to_vec())
}

/// The kind of `register` says whether the key is read or set.
fn tracked(register: u16, key: i32, direction: Option<u8>) -> Expressions {
    let numbers = [(register, libc::NFT_REG_1), (CT_KEY, key)].map(number);
    let direction = direction.map(|it| DefaultNla::new(CT_DIRECTION, vec![it]));
    Expressions::Other {
        expression_type: "ct".into(),
        attributes: numbers.into_iter().chain(direction).collect(),
    }
}

/// A rule for the packets that go this way in a connection whose destination was translated.
fn translated(direction: u8, rest: impl IntoIterator<Item = Expressions>) -> Vec<Expressions> {
    let conditions = [
        tracked(CT_READ, libc::NFT_CT_STATUS, None),
        mask(&STATUS_DNAT.to_ne_bytes()),
        compare(Operator::NotEqual, &[0; 4]),
        tracked(CT_READ, libc::NFT_CT_DIRECTION, None),
        compare(Operator::Equal, &[direction]),
    ];
    conditions.into_iter().chain(rest).collect()
}

/// `operator` compares the interface that the caller's packet came by with the device.
fn label_rule(operator: Operator, device: &str, label: u128) -> Vec<Expressions> {
    let came_by = [meta(MetaKey::Iifname), compare_name(operator, device)];
    let label = [load(&label.to_ne_bytes()), tracked(CT_SET, libc::NFT_CT_LABELS, None)];
    translated(ORIGINAL, came_by.into_iter().chain(label))
}

/// `operator` compares that bit of the connection's labels with zero.
fn compare_label(label: u128, operator: Operator) -> [Expressions; 3] {
    [tracked(CT_READ, libc::NFT_CT_LABELS, None), mask(&label.to_ne_bytes()), compare(operator, &[0; 16])]
}

fn is_version(version: i32) -> [Expressions; 2] {
    [meta(MetaKey::Nfproto), compare(Operator::Equal, &[version as u8])]
}

fn route(result: (u16, i32)) -> Expressions {
    Expressions::Other {
        expression_type: "fib".into(),
        attributes: FIB_DADDR.into_iter().chain([result]).map(number).collect(),
    }
}

/// The rules for the callers' IPv4 packets that are for the host itself, or are routed elsewhere than into the device.
fn caller_rules(device: &str) -> [Vec<Expressions>; 2] {
    let local = vec![route(FIB_TYPE), compare(Operator::Equal, &u32::from(libc::RTN_LOCAL).to_ne_bytes())];
    let routed = vec![
        route(FIB_OIF),
        compare(Operator::NotEqual, &[0; 4]),
        route(FIB_OIFNAME),
        compare_name(Operator::NotEqual, device),
    ];
    [local, routed]
        .map(|it| to_marking(ORIGINAL, is_version(libc::NFPROTO_IPV4).into_iter().chain(it).collect()))
}

/// A rule for the packets that have no mark, and whose connection is not known to have come out of the overlay.
fn to_marking(direction: u8, conditions: Vec<Expressions>) -> Vec<Expressions> {
    let unmarked = [meta(MetaKey::Mark), compare(Operator::Equal, &[0; 4])];
    let verdict = vec![VerdictAttribute::Code(Verdict::Jump), VerdictAttribute::Chain(MARKING.into())];
    let jump = Expressions::Immediate(vec![
        Immediate::DestinationRegister(Register::Verdict),
        Immediate::Data(DataAttribute::Verdict(verdict)),
    ]);
    let all = compare_label(INSIDE, Operator::Equal).into_iter().chain(unmarked).chain(conditions);
    translated(direction, all.chain([jump]))
}

fn marking_rule(address: Address, mark: u32) -> Vec<Expressions> {
    let (version, key, octets) = match address.ip {
        IpAddr::V4(v4) => (libc::NFPROTO_IPV4, libc::NFT_CT_DST_IP, v4.octets().to_vec()),
        IpAddr::V6(v6) => (libc::NFPROTO_IPV6, libc::NFT_CT_DST_IP6, v6.octets().to_vec()),
    };
    let mut expressions = Vec::from(is_version(version));
    expressions.extend([tracked(CT_READ, key, Some(ORIGINAL)), compare(Operator::Equal, &octets)]);
    if address.is_announced {
        expressions.extend(compare_label(OUTSIDE, Operator::NotEqual));
    }
    expressions.extend([
        load(&mark.to_ne_bytes()),
        Expressions::Meta(vec![Meta::Key(MetaKey::Mark), Meta::SourceRegister(Register::Reg1)]),
    ]);
    expressions
}
