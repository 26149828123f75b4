//! Requests to the kernel's routing tables, many at a time, and its notices of change.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use ipnet::IpNet;
use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_APPEND, NLM_F_CREATE, NLM_F_DUMP, NLM_F_DUMP_INTR, NLM_F_EXCL, NLM_F_REPLACE,
    NLM_F_REQUEST, NetlinkBuffer, NetlinkMessage, NetlinkPayload, NlasIterator,
};
use netlink_packet_route::address::{
    AddressAttribute, AddressCacheInfo, AddressFlags, AddressHeaderFlags, AddressMessage,
};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkMessage};
use netlink_packet_route::route::RouteMessage;
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};
use netlink_sys::{Socket, SocketAddr};

/// Requests per system call. If all of them fail, the errors still fit the socket's buffer.
pub const MAX_REQUESTS: usize = 128;
/// Notices may come faster than they are decoded. After this many at one go the rest are dropped, so that reading ends.
const MAX_NOTICES: usize = 4096;

pub struct Netlink {
    socket: Socket,
    buffer: Vec<u8>,
}

impl Netlink {
    /// `groups` is a mask of the `RTMGRP_` notices to hear. Use a socket for notices or requests, not both.
    ///
    /// Those for notices are opened while the daemon runs, which a passing lack of descriptors must not end. So they wait.
    pub fn open(groups: i32) -> io::Result<Self> {
        let mut has_warned = false;
        let socket = loop {
            match Socket::new(libc::NETLINK_ROUTE) {
                Err(error)
                    if groups != 0 && matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) =>
                {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(
                            "the host's routes are not followed until a file can be opened: {error}"
                        );
                    }
                    std::thread::sleep(std::time::Duration::from_millis(100));
                }
                socket => break socket?,
            }
        };
        socket.bind(&SocketAddr::new(0, groups as u32))?;
        socket.set_cap_ack(true)?;
        // This makes the kernel apply the filter in a dump's header.
        socket.set_netlink_strict_chk(true)?;
        Ok(Self { socket, buffer: vec![0; 1 << 16] })
    }

    /// Makes up to [`MAX_REQUESTS`] changes in order. Returns the ones that failed, by position.
    pub fn change(
        &mut self,
        requests: impl IntoIterator<Item = Message>,
    ) -> io::Result<Vec<(usize, io::Error)>> {
        self.change_with(NLM_F_REPLACE, requests)
    }

    /// Adds a route behind any others that have its prefix and its metric.
    pub fn append_route(&mut self, route: RouteMessage) -> io::Result<()> {
        self.change_with(NLM_F_APPEND, [Message::NewRoute(route)]).map(drop)
    }

    /// Makes something, unless another thing is in its way.
    pub fn create(&mut self, request: Message) -> io::Result<()> {
        self.change_with(NLM_F_EXCL, [request])?.pop().map_or(Ok(()), |(_, error)| Err(error))
    }

    /// `rivals` is the flag that says what becomes of things that are in the way of new ones.
    fn change_with(
        &mut self,
        rivals: u16,
        requests: impl IntoIterator<Item = Message>,
    ) -> io::Result<Vec<(usize, io::Error)>> {
        let mut requests = requests.into_iter().zip(0..).peekable();
        let (mut bytes, mut last) = (Vec::new(), None);
        while let Some((request, position)) = requests.next() {
            let creates = matches!(
                request,
                Message::NewRoute(_)
                    | Message::NewAddress(_)
                    | Message::NewLink(_)
                    | Message::NewQdisc(_)
                    | Message::NewFilter(_)
            );
            // Failures are always answered, so one acknowledgement, of the last request, ends the batch.
            let ack = if requests.peek().is_none() { NLM_F_ACK } else { 0 };
            encode(request, ack | if creates { NLM_F_CREATE | rivals } else { 0 }, position, &mut bytes)?;
            last = Some(position);
        }
        let mut failures = Vec::new();
        if last.is_some() {
            self.socket.send(&bytes, 0)?;
        }
        while last.is_some() {
            for answer in self.read(0)? {
                let NetlinkPayload::Error(outcome) = answer.payload else { continue };
                if !outcome.is_ack() {
                    failures.push((answer.header.sequence_number as usize, outcome.to_io()));
                }
                last.take_if(|last| *last == answer.header.sequence_number);
            }
        }
        Ok(failures)
    }

    pub fn change_one(&mut self, request: Message) -> io::Result<()> {
        self.change([request])?.pop().map_or(Ok(()), |(_, error)| Err(error))
    }

    pub fn bring_up(&mut self, interface: u32, attributes: Vec<LinkAttribute>) -> io::Result<()> {
        let mut link = link_message(interface);
        link.header.flags = LinkFlags::Up;
        link.header.change_mask = LinkFlags::Up;
        link.attributes = attributes;
        self.change_one(Message::SetLink(link))
    }

    pub fn add_address(&mut self, interface: u32, address: IpNet) -> io::Result<()> {
        self.change_one(Message::NewAddress(address_message(interface, address)))
    }

    /// The kernel then chooses this IPv6 address as a source only if it has no other.
    pub fn deprecate_address(&mut self, interface: u32, address: IpNet) -> io::Result<()> {
        let mut message = address_message(interface, address);
        message.attributes.push(deprecation());
        self.change_one(Message::NewAddress(message))
    }

    /// The address gets no route in the main table, from where a routing daemon might announce it.
    pub fn add_unrouted_address(
        &mut self,
        interface: u32,
        address: IpNet,
        is_deprecated: bool,
    ) -> io::Result<()> {
        let mut message = address_message(interface, address);
        message.attributes.extend(is_deprecated.then(deprecation));
        message.attributes.push(AddressAttribute::Flags(AddressFlags::NoDad | AddressFlags::NoPrefixRoute));
        self.change_one(Message::NewAddress(message))
    }

    pub fn delete_address(&mut self, interface: u32, address: IpNet) -> io::Result<()> {
        self.change_one(Message::DelAddress(address_message(interface, address)))
    }

    /// Like [`Self::change`], for any number of requests. Returns the first failure.
    pub fn change_all(
        &mut self,
        requests: impl IntoIterator<Item = Message>,
    ) -> io::Result<Option<io::Error>> {
        let (mut requests, mut first) = (requests.into_iter().peekable(), None);
        while requests.peek().is_some() {
            let failures = self.change(requests.by_ref().take(MAX_REQUESTS))?;
            first = first.or(failures.into_iter().next().map(|(_, error)| error));
        }
        Ok(first)
    }

    /// Asks for one thing.
    pub fn get(&mut self, request: Message) -> io::Result<Option<Message>> {
        let mut bytes = Vec::new();
        encode(request, 0, 0, &mut bytes)?;
        self.socket.send(&bytes, 0)?;
        match self.read(0)?.next().map(|answer| answer.payload) {
            Some(NetlinkPayload::InnerMessage(message)) => Ok(Some(message)),
            Some(NetlinkPayload::Error(error)) => Err(error.to_io()),
            _ => Ok(None),
        }
    }

    /// Returns false if the kernel says that it may have left something out. Of routes it never says so.
    pub fn dump(&mut self, request: Message, mut each: impl FnMut(Message)) -> io::Result<bool> {
        let (mut bytes, mut whole) = (Vec::new(), true);
        encode(request, NLM_F_DUMP, 0, &mut bytes)?;
        self.socket.send(&bytes, 0)?;
        loop {
            for answer in self.read(0)? {
                whole &= answer.header.flags & NLM_F_DUMP_INTR == 0;
                match answer.payload {
                    NetlinkPayload::InnerMessage(message) => each(message),
                    // A family that the kernel lacks has nothing, and nor has a table that was never used.
                    NetlinkPayload::Error(error) => {
                        let error = error.to_io();
                        let lacking =
                            matches!(error.raw_os_error(), Some(libc::EAFNOSUPPORT | libc::EOPNOTSUPP));
                        return if lacking { Ok(true) } else { Err(error) };
                    }
                    NetlinkPayload::Done(done) => {
                        return Ok(whole && matches!(-done.code.unwrap_or(0), 0 | libc::ENOENT));
                    }
                    _ => {}
                }
            }
        }
    }

    /// Passes on the notices that are waiting. Returns false if some were dropped.
    pub fn notices(&mut self, mut each: impl FnMut(Message)) -> io::Result<bool> {
        let (mut complete, mut count) = (true, 0);
        loop {
            count += 1;
            match self.read(libc::MSG_DONTWAIT) {
                Ok(_) if count > MAX_NOTICES => complete = false,
                Ok(notices) => notices.for_each(|notice| {
                    if let NetlinkPayload::InnerMessage(message) = notice.payload {
                        each(message);
                    }
                }),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(complete),
                Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => complete = false,
                Err(error) => return Err(error),
            }
        }
    }

    /// One datagram's messages, less any that this version cannot decode.
    fn read(&mut self, flags: i32) -> io::Result<impl Iterator<Item = NetlinkMessage<Message>>> {
        let size = self.socket.recv(&mut self.buffer, flags)?;
        let mut rest = &self.buffer[..size];
        let frames = std::iter::from_fn(move || {
            let frame = NetlinkBuffer::new(rest).ok()?;
            rest = rest.get((frame.length() as usize).next_multiple_of(4)..).unwrap_or_default();
            Some(frame)
        });
        Ok(frames.filter_map(|frame| NetlinkMessage::parse_buffer(&frame).ok().or_else(|| salvage(&frame))))
    }
}

impl AsFd for Netlink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

pub fn family(prefix: IpNet) -> AddressFamily {
    if prefix.addr().is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 }
}

pub fn link_message(index: u32) -> LinkMessage {
    let mut link = LinkMessage::default();
    link.header.index = index;
    link
}

fn deprecation() -> AddressAttribute {
    let mut lifetimes = AddressCacheInfo::default();
    (lifetimes.ifa_preferred, lifetimes.ifa_valid) = (0, u32::MAX);
    AddressAttribute::CacheInfo(lifetimes)
}

fn address_message(index: u32, address: IpNet) -> AddressMessage {
    let mut message = AddressMessage::default();
    message.header.family = family(address);
    message.header.prefix_len = address.prefix_len();
    message.header.index = index;
    message.header.flags = AddressHeaderFlags::NoDad;
    // Without the second, the kernel ignores the length of an IPv4 address that it is to delete.
    message.attributes =
        vec![AddressAttribute::Local(address.addr()), AddressAttribute::Address(address.addr())];
    message
}

/// Decodes a message without the attributes that cannot be, such as a name or an alias that is not UTF-8.
fn salvage(frame: &NetlinkBuffer<&[u8]>) -> Option<NetlinkMessage<Message>> {
    let fixed = match frame.message_type() {
        libc::RTM_NEWLINK | libc::RTM_DELLINK => 16,
        libc::RTM_NEWADDR | libc::RTM_DELADDR => 8,
        libc::RTM_NEWROUTE | libc::RTM_DELROUTE | libc::RTM_NEWRULE | libc::RTM_DELRULE => 12,
        _ => return None,
    };
    let whole = frame.inner().get(..frame.length() as usize)?;
    let (head, mut rest) = whole.split_at_checked(size_of::<libc::nlmsghdr>() + fixed)?;
    let decode = |attributes: &[u8]| {
        let mut bytes = [head, attributes].concat();
        let length = bytes.len() as u32;
        bytes[..4].copy_from_slice(&length.to_ne_bytes());
        NetlinkMessage::deserialize(bytes).ok()
    };
    let mut kept = Vec::new();
    for attribute in NlasIterator::new(&{ rest }).ok()? {
        let bytes = rest.split_off(..usize::from(attribute.length()).next_multiple_of(4))?;
        kept.extend(decode(bytes).map_or(&[][..], |_| bytes));
    }
    decode(&kept)
}

fn encode(request: Message, flags: u16, sequence: u32, out: &mut Vec<u8>) -> io::Result<()> {
    let mut message = NetlinkMessage::from(request);
    message.header.flags = NLM_F_REQUEST | flags;
    message.header.sequence_number = sequence;
    message.emit(out).map_err(io::Error::other)
}
