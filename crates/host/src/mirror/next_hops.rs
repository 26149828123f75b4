//! The kernel's next-hop objects. With `nexthop_compat_mode = 0`, a route that uses one tells only its id.
//!
//! The netlink library has no types for their messages, so the few attributes that matter are read here.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;

use netlink_packet_core::{DefaultMessage, NlasIterator};
use netlink_packet_route::RouteNetlinkMessage as Message;

use crate::netlink::Netlink;

const RTM_NEWNEXTHOP: u16 = 104;
const RTM_DELNEXTHOP: u16 = 105;
const RTM_GETNEXTHOP: u16 = 106;
const NHA_ID: u16 = 1;
const NHA_GROUP: u16 = 2;
const NHA_OIF: u16 = 5;
const NHA_GATEWAY: u16 = 6;
/// The sizes of `struct nhmsg`, and of `struct nexthop_grp`, which begins with a member's id.
const HEADER: usize = 8;
const MEMBER: usize = 8;

/// An interface and a gateway.
pub type Hop = (Option<u32>, Option<IpAddr>);

/// It is either one hop, or a group of objects that are not groups.
#[derive(Default)]
struct Object {
    hop: Hop,
    members: Vec<u32>,
}

#[derive(Default)]
pub struct NextHops(BTreeMap<u32, Object>);

impl NextHops {
    pub fn read(&mut self, netlink: &mut Netlink) -> io::Result<()> {
        let (request, mut fresh) = (DefaultMessage::new(RTM_GETNEXTHOP, vec![0; HEADER]), Self::default());
        if netlink.dump(Message::Other(request), |message| fresh.notice(&message))? {
            self.0.clear();
        }
        self.0.append(&mut fresh.0);
        Ok(())
    }

    pub fn is_about_one(notice: &Message) -> bool {
        matches!(notice, Message::Other(it) if [RTM_NEWNEXTHOP, RTM_DELNEXTHOP].contains(&it.message_type()))
    }

    pub fn notice(&mut self, notice: &Message) {
        let Message::Other(message) = notice else { return };
        match (message.message_type(), parse(message.payload())) {
            (RTM_NEWNEXTHOP, Some((id, object))) => _ = self.0.insert(id, object),
            (RTM_DELNEXTHOP, Some((id, _))) => _ = self.0.remove(&id),
            _ => {}
        }
    }

    /// Where the object leads. There is none if it has gone.
    pub fn hops(&self, id: u32) -> Vec<Hop> {
        match self.0.get(&id) {
            Some(Object { hop, members }) if members.is_empty() => vec![*hop],
            Some(group) => group.members.iter().filter_map(|id| Some(self.0.get(id)?.hop)).collect(),
            None => Vec::new(),
        }
    }
}

fn parse(payload: &[u8]) -> Option<(u32, Object)> {
    let number = |bytes: &[u8]| Some(u32::from_ne_bytes(*bytes.first_chunk()?));
    let (mut id, mut object) = (None, Object::default());
    for attribute in NlasIterator::new(payload.get(HEADER..)?).ok()? {
        let value = attribute.value();
        match attribute.kind() {
            NHA_ID => id = number(value),
            NHA_GROUP => object.members = value.chunks(MEMBER).filter_map(number).collect(),
            NHA_OIF => object.hop.0 = number(value),
            NHA_GATEWAY => {
                let ipv4 = <[u8; 4]>::try_from(value).map(IpAddr::from);
                object.hop.1 = ipv4.or(<[u8; 16]>::try_from(value).map(IpAddr::from)).ok();
            }
            _ => {}
        }
    }
    Some((id?, object))
}
