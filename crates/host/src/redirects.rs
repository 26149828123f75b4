//! Asks connection tracking where the host's firewall has sent connections. Their sockets show only the new address.

use std::io;
use std::net::{IpAddr, SocketAddr};

use netlink_packet_netfilter::conntrack::{
    ConntrackAttribute, ConntrackMessage, IPTuple, ProtoInfo, ProtoInfoTCP, ProtoTuple, Tuple,
};
use netlink_packet_netfilter::{
    NetfilterHeader, NetfilterMessage, NetfilterMessageInner, NetfilterProtoFamily,
};

use crate::dump::dump;

/// Tracking's numbers for the states of TCP in which data may still pass: from SYN_RECV to LAST_ACK.
const OPEN: std::ops::RangeInclusive<u8> = 2..=6;

/// An open TCP connection that the host has translated. Each pair is its near end and its far end.
pub struct Redirect {
    pub as_called: [SocketAddr; 2],
    pub as_translated: [SocketAddr; 2],
}

/// Those that were meant for one of these sorted `addresses`. Fails on a kernel without connection tracking.
pub fn redirects(addresses: &[IpAddr]) -> io::Result<Vec<Redirect>> {
    let mut found = Vec::new();
    if addresses.is_empty() {
        return Ok(found);
    }
    let header = NetfilterHeader::new(NetfilterProtoFamily::Unspec, 0, 0);
    let request = NetfilterMessage::new(header, ConntrackMessage::Get(Vec::new()));
    dump(libc::NETLINK_NETFILTER, request.into(), |answer: NetfilterMessage| {
        let NetfilterMessageInner::Conntrack(ConntrackMessage::New(attributes)) = answer.inner else {
            return;
        };
        if let [ConntrackAttribute::CtaTupleOrig(call), ConntrackAttribute::CtaTupleReply(reply), ..] =
            &attributes[..]
            && let Some(([caller, meant], reply)) = ends(call).zip(ends(reply))
            && meant != reply[0]
            && addresses.binary_search(&meant.ip()).is_ok()
            && attributes.iter().any(is_open)
        {
            found.push(Redirect { as_called: [meant, caller], as_translated: reply });
        }
    })?;
    Ok(found)
}

fn is_open(attribute: &ConntrackAttribute) -> bool {
    let ConntrackAttribute::CtaProtoInfo(info) = attribute else { return false };
    let [ProtoInfo::TCP(tcp)] = &info[..] else { return false };
    matches!(tcp[..], [ProtoInfoTCP::State(state), ..] if OPEN.contains(&state))
}

/// The source and the destination of one direction.
fn ends(tuple: &[Tuple]) -> Option<[SocketAddr; 2]> {
    let [Tuple::Ip(addresses), Tuple::Proto(ports), ..] = tuple else { return None };
    let [IPTuple::SourceAddress(from), IPTuple::DestinationAddress(to)] = addresses[..] else { return None };
    let [_, ProtoTuple::SourcePort(from_port), ProtoTuple::DestinationPort(to_port)] = ports[..] else {
        return None;
    };
    Some([(from, from_port).into(), (to, to_port).into()])
}
