//! The few route-netlink requests that the lab makes, in the namespace in which the socket was opened.

use std::net::IpAddr;

use anyhow::Result;
use netlink_packet_core::{
    Emitable, NLM_F_ACK, NLM_F_CREATE, NLM_F_DUMP, NLM_F_REPLACE, NLM_F_REQUEST, NetlinkMessage,
    NetlinkPayload,
};
use netlink_packet_route::address::{AddressAttribute, AddressMessage};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkMessage};
use netlink_packet_route::route::{RouteMessage, RouteProtocol};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};
use netlink_sys::{Socket, SocketAddr};

pub struct Netlink(Socket);

impl Netlink {
    pub fn open() -> Result<Self> {
        let socket = Socket::new(libc::NETLINK_ROUTE)?;
        socket.connect(&SocketAddr::new(0, 0))?;
        Ok(Self(socket))
    }

    pub fn bring_up(&self, interface: u32, mtu: u32, queue: u32) -> Result<()> {
        let mut link = LinkMessage::default();
        link.header.index = interface;
        link.header.flags = LinkFlags::Up;
        link.header.change_mask = LinkFlags::Up;
        link.attributes.extend([LinkAttribute::Mtu(mtu), LinkAttribute::TxQueueLen(queue)]);
        self.request(Message::SetLink(link), NLM_F_ACK).map(drop)
    }

    pub fn set_address(&self, interface: u32, address: IpAddr, prefix_len: u8) -> Result<()> {
        let mut message = AddressMessage::default();
        message.header.family = if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 };
        message.header.index = interface;
        message.header.prefix_len = prefix_len;
        message.attributes.push(AddressAttribute::Local(address));
        self.request(Message::NewAddress(message), NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE).map(drop)
    }

    /// The routes of both families that `protocol` has installed.
    pub fn routes(&self, protocol: RouteProtocol) -> Result<Vec<RouteMessage>> {
        let replies = self.request(Message::GetRoute(RouteMessage::default()), NLM_F_DUMP)?;
        let routes = replies.into_iter().filter_map(|reply| match reply {
            Message::NewRoute(route) if route.header.protocol == protocol => Some(route),
            _ => None,
        });
        Ok(routes.collect())
    }

    pub fn delete_route(&self, route: RouteMessage) -> Result<()> {
        self.request(Message::DelRoute(route), NLM_F_ACK).map(drop)
    }

    fn request(&self, message: Message, flags: u16) -> Result<Vec<Message>> {
        let mut request = NetlinkMessage::from(message);
        request.header.flags = NLM_F_REQUEST | flags;
        let mut bytes = Vec::new();
        request.emit(&mut bytes)?;
        self.0.send(&bytes, 0)?;

        let mut replies = Vec::new();
        loop {
            let (datagram, _) = self.0.recv_from_full()?;
            let mut rest = &datagram[..];
            while !rest.is_empty() {
                let reply = NetlinkMessage::<Message>::deserialize(rest)?;
                rest = rest.get((reply.header.length as usize).next_multiple_of(4)..).unwrap_or_default();
                match reply.payload {
                    NetlinkPayload::InnerMessage(inner) => replies.push(inner),
                    NetlinkPayload::Error(error) if !error.is_ack() => return Err(error.to_io().into()),
                    _ => return Ok(replies),
                }
            }
        }
    }
}
