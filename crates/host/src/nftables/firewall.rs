//! Writes the table to the kernel, and notices when another program changes it.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use netfilter_core::{
    NLM_F_ACK, NLM_F_APPEND, NLM_F_CREATE, NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NlasIterator,
};
use netlink_packet_netfilter::nftables::{
    ChainMessage, GenMessage, NfTablesMessage as Request, RuleAttribute, RuleMessage, SetAttribute,
    SetElementList, SetElementMessage, SetMessage,
};
use netlink_packet_netfilter::none::ControlMessage;
use netlink_packet_netfilter::{
    NetfilterHeader, NetfilterMessage, NetfilterMessageInner, NetfilterProtoFamily,
};
use netlink_sys::{Socket, SocketAddr};
use nix::sys::socket::{getsockopt, setsockopt, sockopt};

use super::table::{Counts, NAME, Names, Table};

/// A transaction must fit the socket's buffer. This is enough for some 400,000 ranges.
const SEND_BUFFER: usize = 32 << 20;

const GET_FLOWTABLE: u16 = (libc::NFNL_SUBSYS_NFTABLES as u16) << 8 | 23;

pub struct Firewall {
    requests: Socket,
    notices: Socket,
    buffer: Vec<u8>,
    /// The netlink port of `requests`, by which the notices of our own changes are known.
    port: u32,
    /// What the kernel has, if that is known.
    written: Option<Table>,
    /// Whether any table has a chain that translates addresses, if that is known.
    has_nat: Option<bool>,
}

/// What the notices say that other programs have done to the table.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Heard {
    Nothing,
    /// Some notices were dropped.
    TooMuch,
    Change,
}

impl Firewall {
    /// Fails on a kernel without nftables.
    pub fn open() -> io::Result<Self> {
        let (requests, notices) =
            (Socket::new(libc::NETLINK_NETFILTER)?, Socket::new(libc::NETLINK_NETFILTER)?);
        let port = requests.bind_auto()?.port_number();
        requests.set_cap_ack(true)?;
        // Only the first user namespace may exceed the host's limit on buffers.
        setsockopt(&requests, sockopt::SndBufForce, &SEND_BUFFER)
            .or_else(|_| setsockopt(&requests, sockopt::SndBuf, &SEND_BUFFER))?;
        notices.bind(&SocketAddr::new(0, 1 << (libc::NFNLGRP_NFTABLES - 1)))?;
        let mut firewall =
            Self { requests, notices, buffer: vec![0; 1 << 16], port, written: None, has_nat: None };
        firewall.read_generation()?;
        Ok(firewall)
    }

    /// Call it when the descriptor is readable. Another program may have changed the table.
    pub fn listen(&mut self) {
        if self.read_notices() != Heard::Nothing {
            self.written = None;
        }
    }

    /// Whether the kernel is known to have the table that was last written.
    pub fn is_current(&self) -> bool {
        self.written.is_some()
    }

    /// Makes the kernel's table equal to this one. It costs no system call if that is known to be so.
    pub fn write(&mut self, table: &Table) -> io::Result<()> {
        if self.written.as_ref() == Some(table) {
            return Ok(());
        }
        let before = self.read_generation()?;
        self.listen();
        let counts = self.counts().unwrap_or_default();
        let requests = match (self.written.take(), table.chains.is_empty()) {
            (Some(old), false) if !old.chains.is_empty() => table.changes_from(&old, &counts),
            (_, false) => table.replacement(&self.read_names()?, &[], &counts),
            (_, true) if self.read_names()?.chains.is_empty() => Vec::new(),
            (_, true) => Table::deletion(),
        };
        // Another program may have put something in the table that cannot be changed in place.
        let afresh = || [Table::deletion(), table.replacement(&Names::default(), &[], &counts)].concat();
        let transactions = self.commit(requests).or_else(|_| self.commit(afresh()))?;
        let is_intact = match self.read_notices() {
            Heard::Nothing => true,
            // The notices of a large change of our own overflow the socket. The kernel counts all transactions.
            Heard::TooMuch => self.read_generation()?.wrapping_sub(before) == transactions,
            Heard::Change => false,
        };
        self.written = is_intact.then(|| table.clone());
        Ok(())
    }

    fn read_notices(&mut self) -> Heard {
        let mut heard = Heard::Nothing;
        loop {
            match self.notices.recv(&mut self.buffer, libc::MSG_DONTWAIT) {
                Ok(size) => {
                    // The notice of a deleted chain does not give its type.
                    if frames(&self.buffer[..size])
                        .any(|it| it.is_nat_chain() || it.is(libc::NFT_MSG_DELCHAIN))
                    {
                        self.has_nat = None;
                    }
                    if frames(&self.buffer[..size]).any(|it| it.port != self.port && it.is_about_our_table())
                    {
                        heard = Heard::Change;
                    }
                }
                Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => {
                    (heard, self.has_nat) = (heard.max(Heard::TooMuch), None)
                }
                Err(_) => return heard,
            }
        }
    }

    /// Whether any table has a chain that translates addresses.
    pub fn has_nat(&mut self) -> io::Result<bool> {
        if self.has_nat.is_none() {
            let (chains, mut found) = (Request::GetChain(ChainMessage { attributes: Vec::new() }), false);
            let request = encode_for(NetfilterProtoFamily::Unspec, chains, NLM_F_DUMP);
            self.ask(request, |it| found |= it.is_nat_chain())?;
            self.has_nat = Some(found);
        }
        Ok(self.has_nat == Some(true))
    }

    /// The library has no request for flowtables, so this is the one for chains with another type.
    pub fn has_flowtable(&mut self) -> bool {
        let chains = Request::GetChain(ChainMessage { attributes: Vec::new() });
        let (mut request, mut found) = (encode_for(NetfilterProtoFamily::Unspec, chains, NLM_F_DUMP), false);
        netfilter_core::NetlinkBuffer::new(&mut request).set_message_type(GET_FLOWTABLE);
        self.ask(request, |_| found = true).is_ok() && found
    }

    pub(super) fn counts(&mut self) -> io::Result<Counts> {
        let mut counts = Counts::new();
        let rules = Request::GetRule(RuleMessage { attributes: vec![RuleAttribute::Table(NAME.into())] });
        self.ask(encode(rules, NLM_F_DUMP), |rule| counts.extend(rule.text(2).zip(rule.count())))?;
        Ok(counts)
    }

    /// The keys of a set's members.
    pub(super) fn members(&mut self, set: &str) -> io::Result<Vec<Vec<u8>>> {
        let attributes = vec![SetElementList::Table(NAME.into()), SetElementList::Set(set.into())];
        let (request, mut keys) = (Request::GetSetElement(SetElementMessage { attributes }), Vec::new());
        self.ask(encode(request, NLM_F_DUMP), |it| {
            let members = NlasIterator::new(it.attribute(3).unwrap_or_default()).map_while(Result::ok);
            keys.extend(members.filter_map(|it| Some(attribute(attribute(it.value(), 1)?, 1)?.to_vec())));
        })?;
        Ok(keys)
    }

    fn read_generation(&mut self) -> io::Result<u32> {
        let mut generation = 0;
        let request = Request::GetGen(GenMessage { attributes: Vec::new() });
        self.ask(encode(request, NLM_F_ACK), |answer| generation = answer.number(1).unwrap_or(generation))?;
        Ok(generation)
    }

    fn read_names(&mut self) -> io::Result<Names> {
        let mut names = Names::default();
        let chains = Request::GetChain(ChainMessage { attributes: Vec::new() });
        self.ask(encode(chains, NLM_F_DUMP), |it| {
            names.chains.extend(it.text(3).filter(|_| it.is_about_our_table()))
        })?;
        let sets = Request::GetSet(SetMessage { attributes: vec![SetAttribute::Table(NAME.into())] });
        match self.ask(encode(sets, NLM_F_DUMP), |it| names.sets.extend(it.text(2))) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(names),
        }
    }

    /// Makes the changes in one transaction, or in as few as the socket's buffer allows. Returns how many that took.
    fn commit(&mut self, requests: Vec<Request>) -> io::Result<u32> {
        let room = getsockopt(&self.requests, sockopt::SndBuf)? / 2;
        let (mut requests, mut transactions) = (requests.into_iter().peekable(), 0);
        while requests.peek().is_some() {
            let mut batch = encode(ControlMessage::BatchBegin, 0);
            while let Some(request) = requests.next() {
                let deletes = matches!(
                    request,
                    Request::DeleteTable(_)
                        | Request::DeleteChain(_)
                        | Request::DeleteRule(_)
                        | Request::DeleteSet(_)
                        | Request::DeleteSetElement(_)
                );
                // The kernel answers each failure, and is asked to confirm the last request.
                let is_last = requests.peek().is_none() || batch.len() > room;
                let flags = if deletes { 0 } else { NLM_F_CREATE | NLM_F_APPEND };
                batch.extend(encode(request, flags | if is_last { NLM_F_ACK } else { 0 }));
                if is_last {
                    break;
                }
            }
            batch.extend(encode(ControlMessage::BatchEnd, 0));
            self.ask(batch, |_| {})?;
            transactions += 1;
        }
        Ok(transactions)
    }

    /// Passes on the answers, and returns the first failure. The kernel has answered by the time that it has taken a request.
    fn ask(&mut self, request: Vec<u8>, mut each: impl FnMut(&Frame)) -> io::Result<()> {
        self.requests.send(&request, 0)?;
        let mut outcome = Ok(());
        loop {
            match self.requests.recv(&mut self.buffer, libc::MSG_DONTWAIT) {
                Ok(size) => {
                    for answer in frames(&self.buffer[..size]) {
                        match answer.status() {
                            Some(0) => {}
                            Some(status) => outcome = outcome.and(Err(io::Error::from_raw_os_error(-status))),
                            None => each(&answer),
                        }
                    }
                }
                Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => {
                    outcome = outcome.and(Err(error))
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return outcome,
                Err(error) => return Err(error),
            }
        }
    }
}

/// The names of the sets that an earlier run has left in the kernel's table.
pub fn inherited_sets() -> Vec<String> {
    Firewall::open().and_then(|mut it| it.read_names()).into_iter().flat_map(|it| it.sets).collect()
}

impl AsFd for Firewall {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.notices.as_fd()
    }
}

fn encode(inner: impl Into<NetfilterMessageInner>, flags: u16) -> Vec<u8> {
    encode_for(NetfilterProtoFamily::Inet, inner, flags)
}

fn encode_for(family: NetfilterProtoFamily, inner: impl Into<NetfilterMessageInner>, flags: u16) -> Vec<u8> {
    let header = NetfilterHeader::new(family, 0, libc::NFNL_SUBSYS_NFTABLES as u16);
    let mut message = NetlinkMessage::from(NetfilterMessage::new(header, inner));
    message.header.flags = NLM_F_REQUEST | flags;
    message.finalize();
    let mut bytes = vec![0; message.buffer_len()];
    message.serialize(&mut bytes);
    bytes
}

/// A message from the kernel. It is not decoded whole, since another program's rules may have expressions that the
/// library refuses, and those too are a change.
struct Frame<'a> {
    kind: u16,
    port: u32,
    payload: &'a [u8],
}

fn frames(mut rest: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || {
        let frame = netfilter_core::NetlinkBuffer::new_checked(rest).ok()?;
        rest = rest.get((frame.length() as usize).next_multiple_of(4)..).unwrap_or_default();
        Some(Frame { kind: frame.message_type(), port: frame.port_number(), payload: frame.payload() })
    })
}

fn attribute(attributes: &[u8], kind: u16) -> Option<&[u8]> {
    let found = NlasIterator::new(attributes).map_while(Result::ok).find(|it| it.kind() == kind)?;
    let length = found.length().into();
    found.into_inner().get(4..length)
}

impl Frame<'_> {
    /// The negated error number, if this ends an answer.
    fn status(&self) -> Option<i32> {
        let is_end = [libc::NLMSG_ERROR, libc::NLMSG_DONE].contains(&self.kind.into());
        self.payload.first_chunk().filter(|_| is_end).map(|it| i32::from_ne_bytes(*it))
    }

    fn attribute(&self, kind: u16) -> Option<&[u8]> {
        attribute(self.payload.get(4..)?, kind)
    }

    fn number(&self, kind: u16) -> Option<u32> {
        self.attribute(kind)?.try_into().ok().map(u32::from_be_bytes)
    }

    fn text(&self, kind: u16) -> Option<String> {
        Some(String::from_utf8_lossy(self.attribute(kind)?.strip_suffix(&[0])?).into_owned())
    }

    /// The packets and bytes in a rule's counter.
    fn count(&self) -> Option<[u64; 2]> {
        let mut expressions = NlasIterator::new(self.attribute(4)?).map_while(Result::ok);
        let counter = expressions.find(|it| attribute(it.value(), 1) == Some(b"counter\0"))?;
        let read =
            |kind| attribute(attribute(counter.value(), 2)?, kind)?.try_into().ok().map(u64::from_be_bytes);
        Some([read(2)?, read(1)?])
    }

    fn is(&self, kind: i32) -> bool {
        i32::from(self.kind & 0xff) == kind
    }

    fn is_nat_chain(&self) -> bool {
        self.is(libc::NFT_MSG_NEWCHAIN) && self.text(7).as_deref() == Some("nat")
    }

    /// Every kind of object has its table's name as its first attribute.
    fn is_about_our_table(&self) -> bool {
        self.payload.first() == Some(&(libc::NFPROTO_INET as u8)) && self.text(1).as_deref() == Some(NAME)
    }
}
