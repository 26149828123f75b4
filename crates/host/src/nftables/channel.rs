//! Requests to nftables over a netlink socket, and the kernel's messages in return.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use netfilter_core::{
    NLM_F_ACK, NLM_F_APPEND, NLM_F_CREATE, NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NlasIterator,
};
use netlink_packet_netfilter::nftables::{
    ChainMessage, NfTablesMessage as Request, SetAttribute, SetMessage,
};
use netlink_packet_netfilter::none::ControlMessage;
use netlink_packet_netfilter::{
    NetfilterHeader, NetfilterMessage, NetfilterMessageInner, NetfilterProtoFamily,
};
use netlink_sys::{Socket, SocketAddr};
use nix::errno::Errno;
use nix::sys::socket::{MsgFlags, getsockopt, recv, send, sockopt};

/// Makes the changes in one transaction, or in as few as the socket's buffer allows. Returns how many that took.
pub fn commit(socket: BorrowedFd<'_>, requests: Vec<Request>) -> io::Result<u32> {
    // A process that shared the socket may have died before it read its answers.
    let _ = read(socket, |_| {});
    let room = getsockopt(&socket, sockopt::SndBuf)? / 2;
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
        ask(socket, &batch, |_| {})?;
        transactions += 1;
    }
    Ok(transactions)
}

/// Passes on the answers, and returns the first failure. The kernel has answered by the time that it has taken a request.
pub fn ask(socket: BorrowedFd<'_>, request: &[u8], each: impl FnMut(&Frame)) -> io::Result<()> {
    send(socket.as_raw_fd(), request, MsgFlags::empty())?;
    read(socket, each)
}

/// Passes on all the messages that are waiting. It fails if one of them tells of a failure, or if some were dropped.
pub fn read(socket: BorrowedFd<'_>, mut each: impl FnMut(&Frame)) -> io::Result<()> {
    let (mut buffer, mut outcome) = ([0; 1 << 15], Ok(()));
    loop {
        match recv(socket.as_raw_fd(), &mut buffer, MsgFlags::MSG_DONTWAIT) {
            Ok(size) => {
                for answer in frames(&buffer[..size]) {
                    match answer.status() {
                        Some(0) => {}
                        Some(status) => outcome = outcome.and(Err(io::Error::from_raw_os_error(-status))),
                        None => each(&answer),
                    }
                }
            }
            Err(Errno::ENOBUFS) => outcome = outcome.and(Err(Errno::ENOBUFS.into())),
            Err(Errno::EAGAIN) => return outcome,
            Err(error) => return Err(error.into()),
        }
    }
}

/// A socket that gets a notice of each change to any table.
pub fn subscribe() -> io::Result<Socket> {
    let notices = Socket::new(libc::NETLINK_NETFILTER)?;
    notices.bind(&SocketAddr::new(0, 1 << (libc::NFNLGRP_NFTABLES - 1)))?;
    Ok(notices)
}

/// Whether any chain of any table is `wanted`.
pub fn has_chain(socket: BorrowedFd<'_>, wanted: impl Fn(&Frame) -> bool) -> io::Result<bool> {
    let (chains, mut found) = (Request::GetChain(ChainMessage { attributes: Vec::new() }), false);
    ask(socket, &encode_for(NetfilterProtoFamily::Unspec, chains, NLM_F_DUMP), |it| found |= wanted(it))?;
    Ok(found)
}

pub fn sets_of(table: &str) -> io::Result<Vec<String>> {
    let (socket, mut sets) = (Socket::new(libc::NETLINK_NETFILTER)?, Vec::new());
    let request = Request::GetSet(SetMessage { attributes: vec![SetAttribute::Table(table.into())] });
    ask(socket.as_fd(), &encode(request, NLM_F_DUMP), |it| sets.extend(it.text(2))).map(|()| sets)
}

pub fn encode(inner: impl Into<NetfilterMessageInner>, flags: u16) -> Vec<u8> {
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
pub struct Frame<'a> {
    kind: u16,
    payload: &'a [u8],
}

fn frames(mut rest: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    std::iter::from_fn(move || {
        let frame = netfilter_core::NetlinkBuffer::new_checked(rest).ok()?;
        rest = rest.get((frame.length() as usize).next_multiple_of(4)..).unwrap_or_default();
        Some(Frame { kind: frame.message_type(), payload: frame.payload() })
    })
}

pub fn attribute(attributes: &[u8], kind: u16) -> Option<&[u8]> {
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

    pub fn attribute(&self, kind: u16) -> Option<&[u8]> {
        attribute(self.payload.get(4..)?, kind)
    }

    pub fn number(&self, kind: u16) -> Option<u32> {
        self.attribute(kind)?.try_into().ok().map(u32::from_be_bytes)
    }

    pub fn text(&self, kind: u16) -> Option<String> {
        Some(String::from_utf8_lossy(self.attribute(kind)?.strip_suffix(&[0])?).into_owned())
    }

    /// The packets and bytes in a rule's counter.
    pub fn count(&self) -> Option<[u64; 2]> {
        let mut expressions = NlasIterator::new(self.attribute(4)?).map_while(Result::ok);
        let counter = expressions.find(|it| attribute(it.value(), 1) == Some(b"counter\0"))?;
        let read =
            |kind| attribute(attribute(counter.value(), 2)?, kind)?.try_into().ok().map(u64::from_be_bytes);
        Some([read(2)?, read(1)?])
    }

    pub fn is(&self, kind: i32) -> bool {
        i32::from(self.kind & 0xff) == kind
    }

    pub fn is_nat_chain(&self) -> bool {
        self.is(libc::NFT_MSG_NEWCHAIN) && self.text(7).as_deref() == Some("nat")
    }

    /// Every kind of object has its table's name as its first attribute.
    pub fn is_about(&self, table: &str) -> bool {
        self.payload.first() == Some(&(libc::NFPROTO_INET as u8)) && self.text(1).as_deref() == Some(table)
    }
}
