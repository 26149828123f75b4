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
use std::net::IpAddr;
use std::{fs, io};

use neap_config::MAIN_TABLE;
use neap_sys::udp::MARK;
use netfilter_core::{
    DefaultNla, NLM_F_ACK, NLM_F_APPEND, NLM_F_CREATE, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_netfilter::nftables::{
    Bitwise, ChainAttribute, ChainMessage, Cmp, DataAttribute, Expressions, Hook, HookNumber, Immediate,
    InetHookNumber, Meta, MetaKey, NfTablesMessage, Operator, Register, RuleAttribute, RuleMessage,
    TableAttribute, TableMessage, Verdict, VerdictAttribute,
};
use netlink_packet_netfilter::none::ControlMessage;
use netlink_packet_netfilter::{
    NetfilterHeader, NetfilterMessage, NetfilterMessageInner, NetfilterProtoFamily,
};
use netlink_sys::Socket;

use super::exit::Exit;
use super::interfaces::Interfaces;
use super::routes::Routes;
use super::rules::Rules;
use super::settings;
use super::surroundings::outwards;

pub const ANSWER_MARK: u32 = MARK + 1;
/// The label of a connection that came out of the overlay.
const INSIDE: u128 = 1 << 78;
const OUTSIDE: u128 = 1 << 79;
/// An operator may well have called a table `neap`.
const TABLE: &str = "neap_daemon";
const CHAIN: &str = "published";
/// The other chains share its one rule for each address, as the whole table must fit one datagram.
const MARKING: &str = "marking";
/// The kernel numbers the contents of a new table from 1, and the three chains come first.
const FIRST_RULE: u64 = 4;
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
    /// The addresses that the table was last written for, and whether it marks the callers' packets too.
    written: (Vec<Address>, bool),
    /// The interfaces that count marks. `None` if the last run may have left some.
    counting: Option<BTreeSet<String>>,
    failing: bool,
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
        let is_idle = self.written.0.is_empty() && (addresses.is_empty() || !is_tracking());
        let strict = outside.filter(|name| !is_idle && settings::filters_strictly(name));
        let strict: BTreeSet<_> = strict.map(str::to_owned).collect();
        if self.counting.replace(strict.clone()).as_ref() != Some(&strict) {
            settings::stop_counting_marks(|name| !strict.contains(name));
        }
        strict.iter().for_each(|name| settings::count_marks(name));
        if is_idle {
            return;
        }
        let outcome = self.write(addresses, device, !strict.is_empty());
        if let (false, Err(error)) = (std::mem::replace(&mut self.failing, outcome.is_err()), outcome) {
            tracing::warn!(
                "ports published by DNAT may not answer: cannot write nftables table {TABLE}: {error}"
            );
        }
    }

    fn write(&mut self, addresses: &[Address], device: &str, is_strict: bool) -> io::Result<()> {
        let table = || TableMessage { attributes: vec![TableAttribute::Name(TABLE.into())] };
        let first_rule = vec![
            RuleAttribute::Table(TABLE.into()),
            RuleAttribute::Chain(CHAIN.into()),
            RuleAttribute::Handle(FIRST_RULE),
        ];
        let question = NfTablesMessage::GetRule(RuleMessage { attributes: first_rule });
        if (addresses, is_strict) == (&self.written.0, self.written.1)
            && exchange(vec![encode(question, NLM_F_ACK)]).is_ok()
        {
            return Ok(());
        }
        let mut changes = vec![NfTablesMessage::NewTable(table()), NfTablesMessage::DeleteTable(table())];
        if !addresses.is_empty() {
            let labels = [(Operator::Equal, INSIDE), (Operator::NotEqual, OUTSIDE)];
            let labels = labels.map(|(operator, label)| label_rule(operator, device, label));
            let calls = caller_rules(device).into_iter().filter(|_| is_strict);
            changes.extend([
                NfTablesMessage::NewTable(table()),
                chain(CHAIN, Some(("filter", InetHookNumber::PreRouting))),
                // The destination may be another address of the host's. A chain of this type routes a marked packet again.
                chain("local", Some(("route", InetHookNumber::LocalOut))),
                chain(MARKING, None),
            ]);
            let forwarded = labels.into_iter().chain([to_marking(REPLY, Vec::new())]).chain(calls);
            changes.extend(forwarded.map(|it| rule(CHAIN, it)));
            changes.push(rule("local", to_marking(REPLY, Vec::new())));
            changes.extend(addresses.iter().map(|&it| rule(MARKING, marking_rule(it, self.mark))));
        }
        let last = changes.len() - 1;
        // The kernel makes a batch's changes all at once. It answers each failure, and is asked to confirm the last.
        let changes = changes.into_iter().enumerate().map(|(position, change)| {
            let creates = !matches!(change, NfTablesMessage::DeleteTable(_));
            let flags = if creates { NLM_F_CREATE | NLM_F_APPEND } else { 0 };
            encode(change, flags | if position == last { NLM_F_ACK } else { 0 })
        });
        let [begin, end] = [ControlMessage::BatchBegin, ControlMessage::BatchEnd].map(|it| encode(it, 0));
        exchange([begin].into_iter().chain(changes).chain([end]).collect())?;
        self.written = (addresses.to_vec(), is_strict);
        Ok(())
    }
}

/// `base` is the type and the hook of a chain that the kernel calls.
fn chain(name: &str, base: Option<(&str, InetHookNumber)>) -> NfTablesMessage {
    let mut attributes = vec![ChainAttribute::Table(TABLE.into()), ChainAttribute::Name(name.into())];
    if let Some((kind, hook)) = base {
        let hook = vec![Hook::Number(HookNumber::Inet(hook)), Hook::Priority(PRIORITY as u32)];
        attributes.extend([ChainAttribute::Type(kind.into()), ChainAttribute::Hook(hook)]);
    }
    NfTablesMessage::NewChain(ChainMessage { attributes })
}

fn rule(chain: &str, expressions: Vec<Expressions>) -> NfTablesMessage {
    let attributes = vec![
        RuleAttribute::Table(TABLE.into()),
        RuleAttribute::Chain(chain.into()),
        RuleAttribute::Expressions(expressions.into_iter().map(Into::into).collect()),
    ];
    NfTablesMessage::NewRule(RuleMessage { attributes })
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

fn encode(inner: impl Into<NetfilterMessageInner>, flags: u16) -> Vec<u8> {
    let header = NetfilterHeader::new(NetfilterProtoFamily::Inet, 0, libc::NFNL_SUBSYS_NFTABLES as u16);
    let mut message = NetlinkMessage::from(NetfilterMessage::new(header, inner));
    message.header.flags = NLM_F_REQUEST | flags;
    message.finalize();
    let mut bytes = vec![0; message.buffer_len()];
    message.serialize(&mut bytes);
    bytes
}

/// Returns the first outcome. The kernel has answered by the time that it has taken the requests.
fn exchange(requests: Vec<Vec<u8>>) -> io::Result<()> {
    let (socket, mut buffer) = (Socket::new(libc::NETLINK_NETFILTER)?, vec![0; 1 << 16]);
    socket.send(&requests.concat(), 0)?;
    loop {
        let size = socket.recv(&mut buffer, libc::MSG_DONTWAIT)?;
        let answer = NetlinkMessage::<NetfilterMessage>::deserialize(&buffer[..size]).map(|it| it.payload);
        if let Ok(NetlinkPayload::Error(outcome)) = answer {
            return outcome.code.map_or(Ok(()), |_| Err(outcome.to_io()));
        }
    }
}
