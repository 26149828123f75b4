//! What the switch does for packets that are sealed from end to end.
//!
//! A packet is sealed as it is written, after all else, and opened before all else. So only relays ever see it sealed, and
//! the egress has one gate at which it refuses what is altered, replayed or not sealed at all.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use neap_core::{NodeId, Time};
use neap_header::{Fixed, LARGE_TTL};
use neap_sealing::Refused;

use super::Switch;
use super::messages::{answer, send_unsealed};
use crate::fate::Fate;
use crate::header::{DataPacket, Slots, Trail};
use crate::ip::IpPacket;
use crate::outgoing::Output;
use crate::protection::Carried;
use crate::view::View;
use crate::{icmp, sealed};

#[cold]
fn is_letter(datagram: &mut [u8]) -> bool {
    let Ok(packet) = DataPacket::parse(datagram) else { return false };
    let carrier = IpPacket::parse(packet.inner).ok().filter(|it| Carried::is_in(&packet.header, it));
    carrier.is_some_and(|it| matches!(Carried::read(&it), Some((Carried::Letter, _))))
}

impl Switch {
    /// Whether a datagram from a tunnel must be [opened](Self::open) before anything else is done with it.
    #[inline]
    pub fn must_open(view: View<'_>, datagram: &[u8]) -> bool {
        let Some(keys) = view.keys else { return false };
        let fixed = datagram.first_chunk().copied().and_then(Fixed::read);
        fixed.is_some_and(|it| it.dest() == view.table.me().0 && (it.is_sealed() || !keys.accepts_plain()))
    }

    /// Gives a datagram for this node as it was before its ingress sealed it. That works only once for each packet.
    /// One that was never sealed passes only if it belongs to a handshake.
    pub fn open<'a>(view: View<'_>, sender: NodeId, datagram: &'a mut [u8]) -> Result<&'a mut [u8], Fate> {
        let keys = view.keys.ok_or(Fate::Unopened)?;
        let fixed = datagram.first_chunk().copied().and_then(Fixed::read).ok_or(Fate::Malformed)?;
        if !fixed.is_sealed() {
            return if is_letter(datagram) { Ok(datagram) } else { Err(Fate::Unsealed) };
        }
        let first_on_trail = datagram[Fixed::SIZE..].first_chunk().filter(|_| fixed.visited() > 1);
        let ingress = first_on_trail.map_or(sender, |&id| NodeId(u16::from_be_bytes(id)));
        let opened =
            sealed::open(datagram, |bound, packet, trailer| keys.open(ingress, bound, packet, trailer));
        opened.ok_or(Fate::Malformed)?.map_err(|why| match why {
            Refused::Replayed => Fate::Replayed,
            Refused::Unknown | Refused::Unauthentic => Fate::Unopened,
        })
    }

    /// Sends the messages of the handshakes that make the keys.
    pub fn send_letters(view: View<'_>, output: &mut impl Output) {
        for letter in view.keys.filter(|it| it.has_letters()).into_iter().flat_map(|it| it.take_letters()) {
            send_unsealed(view, letter.dest, &letter.links, &Carried::Letter.wrap(&letter.bytes), output);
        }
    }

    /// A relay cannot quote a sealed packet whose TTL has run out. So it sends the packet back to the ingress, with the
    /// addresses from which that is to answer in its name.
    pub(super) fn return_expired(
        view: View<'_>,
        sender: NodeId,
        packet: &DataPacket<'_>,
        output: &mut impl Output,
    ) {
        let (mut v4, mut v6) = (icmp::V4_DUMMY, Ipv6Addr::UNSPECIFIED);
        for &address in view.addresses.iter().rev() {
            match address {
                IpAddr::V4(address) => v4 = address,
                IpAddr::V6(address) => v6 = address,
            }
        }
        let mut datagram = Vec::new();
        packet.header.encode(Trail::default(), Slots::NONE, &mut datagram);
        datagram.extend_from_slice(packet.inner);
        answer(
            view,
            (packet.trail(sender), packet.header.rule),
            &Carried::Expired(v4, v6).wrap(&datagram),
            output,
        );
    }

    /// Tells the host that its packet has expired at this relay, if the seal proves that it sent one with a low TTL.
    pub(super) fn answer_expired(
        &mut self,
        now: Time,
        view: View<'_>,
        (relay, v4, v6): (NodeId, Ipv4Addr, Ipv6Addr),
        datagram: &[u8],
        output: &mut impl Output,
    ) -> Option<()> {
        let (keys, me, mut datagram) = (view.keys?, view.table.me(), datagram.to_vec());
        let header = DataPacket::parse(&mut datagram).ok()?.header;
        let dest = Some(header.dest).filter(|_| header.ttl < LARGE_TTL && self.errors.allow(now))?;
        let reopen = |bound: &_, packet: &mut _, trailer: &_| {
            keys.reopen(dest, bound, packet, trailer).then_some(()).ok_or(())
        };
        let packet = DataPacket::parse(sealed::open(&mut datagram, reopen)?.ok()?).ok()?;
        let mut inner = IpPacket::parse(packet.inner).ok()?;
        // A relay may not pose as another node.
        let is_its_own = |&it: &IpAddr| view.prefixes.accepts(me, relay, it);
        let addresses = Vec::from_iter([v4.into(), v6.into()].into_iter().filter(is_its_own));
        let relays = inner.ttl().saturating_sub(1);
        inner.catch_up(relays, packet.header.tos);
        icmp::answer(icmp::TIME_EXCEEDED, &inner, &addresses, &mut self.error).then_some(())?;
        let mut error = IpPacket::parse(&mut self.error).ok()?;
        self.recorder.check_leaving(&error)?;
        self.recorder.note_expiry(now, relay, &error);
        error.catch_up(relays, 0);
        output.deliver(&error);
        Some(())
    }
}
