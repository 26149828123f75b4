//! Asks connection tracking where the host's firewall has sent connections. Their sockets show only the new address.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr};

use netlink_packet_netfilter::conntrack::{ConntrackAttribute, ConntrackMessage, IPTuple, ProtoTuple, Tuple};
use netlink_packet_netfilter::{
    NetfilterHeader, NetfilterMessage, NetfilterMessageInner, NetfilterProtoFamily,
};

use crate::dump::dump;

/// For each connection that was meant for one of these sorted `addresses` and has got another, its new destination
/// and its source. Fails on a kernel without connection tracking.
pub fn redirects(addresses: &[IpAddr]) -> io::Result<BTreeSet<[SocketAddr; 2]>> {
    let mut found = BTreeSet::new();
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
            && let Some(([_, meant], reply)) = ends(call).zip(ends(reply))
            && meant != reply[0]
            && addresses.binary_search(&meant.ip()).is_ok()
        {
            found.insert(reply);
        }
    })?;
    Ok(found)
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
