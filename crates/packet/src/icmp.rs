//! ICMP and ICMPv6 errors (RFC 792, RFC 4443).

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::filter::is_routable;
use crate::ip::{IpPacket, IpView, Transport, Turned, V4_HEADER, V6_HEADER, checksum};

pub(crate) const ICMP: u8 = 1;
const IGMP: u8 = 2;
pub(crate) const ICMP_V6: u8 = 58;
const ICMP_HEADER: usize = 8;
const TTL: u8 = 64;
/// The source of errors from a node that has no IPv4 address (RFC 7600, section 4.8).
pub(crate) const V4_DUMMY: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 8);

/// An error's type and code in each IP version.
#[derive(Clone, Copy)]
pub(crate) struct Error {
    v4: [u8; 2],
    v6: [u8; 2],
}

/// With this `traceroute` lists the overlay's nodes.
pub(crate) const TIME_EXCEEDED: Error = Error { v4: [11, 0], v6: [3, 0] };
const TOO_BIG: Error = Error { v4: [3, 4], v6: [2, 0] };
pub(crate) const HOST_UNREACHABLE: Error = Error { v4: [3, 1], v6: [1, 3] };

/// Whether the packet tells a host of the routers, neighbours or multicast groups on its own link.
#[inline]
pub(crate) fn is_link_message(packet: &IpPacket<'_>) -> bool {
    let transport = packet.transport();
    matches!(
        (transport.protocol, transport.bytes.first()),
        // Redirects and router discovery.
        (ICMP, Some(5 | 9 | 10))
            | (IGMP, _)
            // Multicast listeners, neighbour discovery with its inverse and secure forms, and multicast routers.
            | (ICMP_V6, Some(130..=137 | 141..=143 | 148 | 149 | 151..=153))
    )
}

/// Whether the packet tells why another was dropped. Any router on that one's way may send it, and nothing answers it.
pub(crate) fn is_error(packet: &IpPacket<'_>) -> bool {
    let transport = packet.transport();
    !transport.fragment && begins_error(packet.view(), &transport)
}

#[inline]
fn begins_error(packet: IpView<'_>, transport: &Transport<'_>) -> bool {
    let kind = (packet.is_v4(), transport.protocol, transport.bytes.first());
    matches!(kind, (true, ICMP, Some(3 | 11 | 12)) | (false, ICMP_V6, Some(1..=4)))
}

/// The start of the packet that an error is about. A first fragment counts, since the host will act on it.
#[inline]
pub(crate) fn quote<'a>(packet: &'a IpPacket<'_>) -> Option<IpView<'a>> {
    quote_in(packet.view())
}

#[inline]
pub(crate) fn quote_in(packet: IpView<'_>) -> Option<IpView<'_>> {
    let transport = Some(packet.into_transport()).filter(|it| begins_error(packet, it))?;
    IpView::starting(transport.bytes.get(ICMP_HEADER..)?)
}

/// The source and destination of the [`quote`].
#[inline]
pub(crate) fn quoted_addresses(packet: &IpPacket<'_>) -> Option<[IpAddr; 2]> {
    quote(packet).map(|quote| [quote.source(), quote.destination()])
}

pub(crate) fn is_too_big(packet: &IpPacket<'_>) -> bool {
    is_error(packet)
        && packet.transport().bytes.starts_with(if packet.is_v4() { &TOO_BIG.v4 } else { &TOO_BIG.v6 })
}

/// Puts zeros in an error's quote after so many bytes, which must be an even number.
pub(crate) fn blank_quote_after(error: &mut IpPacket<'_>, kept: usize) {
    if let Some(([_, _, high, low, ..], rest)) =
        error.transport_mut().split_at_mut_checked(ICMP_HEADER + kept)
    {
        [*high, *low] = checksum(&[&[!*high, !*low], &checksum(&[rest])]);
        rest.fill(0);
    }
}

/// Whether the packet is an error that means the same from any sender. With "time exceeded" the sender is the news.
pub(crate) fn is_error_from_anywhere(packet: &IpPacket<'_>) -> bool {
    let [time_exceeded, _] = if packet.is_v4() { TIME_EXCEEDED.v4 } else { TIME_EXCEEDED.v6 };
    is_error(packet) && packet.transport().bytes[0] != time_exceeded
}

/// The packet that has expired, if this one says so.
#[inline]
pub(crate) fn expired_packet<'a>(packet: &'a IpPacket<'_>) -> Option<IpView<'a>> {
    let (protocol, kind) =
        if packet.is_v4() { (ICMP, TIME_EXCEEDED.v4) } else { (ICMP_V6, TIME_EXCEEDED.v6) };
    let transport =
        Some(packet.transport()).filter(|it| it.protocol == protocol && it.bytes.starts_with(&kind))?;
    IpView::starting(transport.bytes.get(ICMP_HEADER..)?)
}

/// Gives a message another source of the same IP version.
pub(crate) fn set_source(message: &mut IpPacket<'_>, source: IpAddr) {
    // Only ICMPv6's checksum covers the addresses.
    if let (IpAddr::V6(old), IpAddr::V6(new)) = (message.source(), source)
        && let [_, _, high, low, ..] = message.transport_mut()
    {
        [*high, *low] = checksum(&[&[!*high, !*low], &(!old).octets(), &new.octets()]);
    }
    message.set_source(source);
}

pub(crate) fn is_icmp(packet: &IpPacket<'_>) -> bool {
    matches!(packet.transport().protocol, ICMP | ICMP_V6)
}

/// A packet that goes the error's way, and is of the connection that it quotes.
pub(crate) fn turn_quote<'a>(error: &IpPacket<'_>, out: &'a mut Turned) -> Option<IpPacket<'a>> {
    let quote = error.transport().bytes.get(ICMP_HEADER..).filter(|_| is_error(error))?;
    IpView::starting(quote)?.turn(out)
}

/// Writes the answer to `dropped` over `out`, from one of `own`. Returns false if none may be sent.
pub(crate) fn answer(error: Error, dropped: &IpPacket<'_>, own: &[IpAddr], out: &mut Vec<u8>) -> bool {
    if !may_answer(dropped) {
        return false;
    }
    out.clear();
    let to = dropped.source();
    match (own.iter().find(|from| from.is_ipv4() == to.is_ipv4()), to) {
        (Some(&IpAddr::V4(from)), IpAddr::V4(to)) => write_v4(error, from, to, dropped.bytes(), out),
        (Some(&IpAddr::V6(from)), IpAddr::V6(to)) => write_v6(error, from, to, dropped.bytes(), out),
        (_, IpAddr::V4(to)) => write_v4(error, V4_DUMMY, to, dropped.bytes(), out),
        (_, IpAddr::V6(_)) => return false,
    }
    true
}

/// No error answers another error, a later fragment or a source that is not one host (RFC 1812, 4.3.2.7).
fn may_answer(packet: &IpPacket<'_>) -> bool {
    let transport = packet.transport();
    let answerable = match (transport.protocol, transport.bytes.first()) {
        (_, None) => !transport.fragment,
        (ICMP, Some(kind)) => !matches!(kind, 3 | 4 | 5 | 11 | 12),
        (ICMP_V6, Some(&kind)) => kind >= 128,
        _ => true,
    };
    answerable && is_routable(packet.source().into())
}

fn write_v4(error: Error, from: Ipv4Addr, to: Ipv4Addr, dropped: &[u8], out: &mut Vec<u8>) {
    let quote = &dropped[..dropped.len().min(576 - V4_HEADER - ICMP_HEADER)];
    let [high, low] = ((V4_HEADER + ICMP_HEADER + quote.len()) as u16).to_be_bytes();
    out.extend([0x45, 0xc0, high, low, 0, 0, 0x40, 0, TTL, ICMP, 0, 0]);
    out.extend(from.octets().into_iter().chain(to.octets()));
    let sum = checksum(&[out]);
    out[10..12].copy_from_slice(&sum);
    append_message(error.v4, quote, &[], out);
}

fn write_v6(error: Error, from: Ipv6Addr, to: Ipv6Addr, dropped: &[u8], out: &mut Vec<u8>) {
    let quote = &dropped[..dropped.len().min(1280 - V6_HEADER - ICMP_HEADER)];
    let [high, low] = ((ICMP_HEADER + quote.len()) as u16).to_be_bytes();
    out.extend([0x60, 0, 0, 0, high, low, ICMP_V6, TTL]);
    out.extend(from.octets().into_iter().chain(to.octets()));
    let pseudo_header = [&out[8..], &[high, low, 0, ICMP_V6]].concat();
    append_message(error.v6, quote, &pseudo_header, out);
}

fn append_message([kind, code]: [u8; 2], quote: &[u8], pseudo_header: &[u8], out: &mut Vec<u8>) {
    let start = out.len();
    out.extend([kind, code, 0, 0, 0, 0, 0, 0]);
    out.extend_from_slice(quote);
    let sum = checksum(&[pseudo_header, &out[start..]]);
    out[start + 2..start + 4].copy_from_slice(&sum);
}
