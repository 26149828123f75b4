//! Requests to the kernel's routing tables, many at a time, and its notices of change.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_CREATE, NLM_F_DUMP, NLM_F_REPLACE, NLM_F_REQUEST, NetlinkBuffer,
    NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_sys::{Socket, SocketAddr};

/// Requests per system call. If all of them fail, the errors still fit the socket's buffer.
pub const MAX_REQUESTS: usize = 128;

pub struct Netlink {
    socket: Socket,
    buffer: Vec<u8>,
}

impl Netlink {
    /// `groups` is a mask of the `RTMGRP_` notices to hear. Use a socket for notices or requests, not both.
    pub fn open(groups: i32) -> io::Result<Self> {
        let socket = Socket::new(libc::NETLINK_ROUTE)?;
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
        let mut requests = requests.into_iter().zip(0..).peekable();
        let (mut bytes, mut last) = (Vec::new(), None);
        while let Some((request, position)) = requests.next() {
            let creates = matches!(request, Message::NewRoute(_) | Message::NewAddress(_));
            // Failures are always answered, so one acknowledgement, of the last request, ends the batch.
            let ack = if requests.peek().is_none() { NLM_F_ACK } else { 0 };
            encode(
                request,
                ack | if creates { NLM_F_CREATE | NLM_F_REPLACE } else { 0 },
                position,
                &mut bytes,
            )?;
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

    pub fn dump(&mut self, request: Message, mut each: impl FnMut(Message)) -> io::Result<()> {
        let mut bytes = Vec::new();
        encode(request, NLM_F_DUMP, 0, &mut bytes)?;
        self.socket.send(&bytes, 0)?;
        loop {
            for answer in self.read(0)? {
                match answer.payload {
                    NetlinkPayload::InnerMessage(message) => each(message),
                    NetlinkPayload::Error(error) => return Err(error.to_io()),
                    _ => return Ok(()),
                }
            }
        }
    }

    /// Passes on the notices that are waiting. Returns false if the kernel dropped some.
    pub fn notices(&mut self, mut each: impl FnMut(Message)) -> io::Result<bool> {
        let mut complete = true;
        loop {
            match self.read(libc::MSG_DONTWAIT) {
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
        Ok(frames.filter_map(|frame| NetlinkMessage::parse_buffer(&frame).ok()))
    }
}

impl AsFd for Netlink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn encode(request: Message, flags: u16, sequence: u32, out: &mut Vec<u8>) -> io::Result<()> {
    let mut message = NetlinkMessage::from(request);
    message.header.flags = NLM_F_REQUEST | flags;
    message.header.sequence_number = sequence;
    message.emit(out).map_err(io::Error::other)
}
