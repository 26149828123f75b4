//! Hands the host the packets that have reached this node.

use neap_core::{NodeId, Time};
use neap_header::Rule;

use super::Switch;
use crate::fate::Fate;
use crate::header::{DataPacket, Header, Trail};
use crate::ip::IpPacket;
use crate::mss;
use crate::outgoing::Output;
use crate::protection::Carried;
use crate::traffic::Arrived;
use crate::view::View;

impl Switch {
    #[inline(always)]
    pub(super) fn egress(
        &mut self,
        now: Time,
        view: View<'_>,
        sender: NodeId,
        packet: DataPacket<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let (header, ingress, relays) = (packet.header, packet.ingress(sender), packet.relays());
        if header.is_sealed {
            return Fate::Unopened;
        }
        let trail = packet.trail(sender);
        let Ok(mut inner) = IpPacket::parse(packet.inner) else { return Fate::Malformed };
        if header.options.has_unknown_critical() {
            return Fate::Malformed;
        }
        if Carried::is_in(&header, &inner) {
            self.open_carrier(now, view, ingress, (trail, header.rule), &inner, output);
            return Fate::Ignored;
        }
        let fate = match header.is_test() {
            true => Fate::Ignored,
            false => self.deliver(now, view, (ingress, relays), &header, &mut inner, output),
        };
        self.recorder.count_arrival(now, Arrived { ingress, header, packet: &inner, fate });
        fate
    }

    /// Acts on a packet that is only a message to this node.
    #[cold]
    fn open_carrier(
        &mut self,
        now: Time,
        view: View<'_>,
        from: NodeId,
        came_by: (Trail<'_>, Rule),
        carrier: &IpPacket<'_>,
        output: &mut impl Output,
    ) {
        let outbound = &self.recorder.sessions().outbound;
        match Carried::read(carrier) {
            Some((Carried::Report(report), _)) => outbound.take_report(from, report),
            Some((Carried::Refusal { egress, session }, _)) => outbound.end(egress, session),
            Some((Carried::Questions(address), rest)) => {
                self.answer(now, view, (from, address), came_by, rest, output)
            }
            Some((Carried::Answers, rest)) => self.take_answers(now, from, rest),
            Some((Carried::Expired(v4, v6), rest)) => {
                _ = self.answer_expired(now, view, (from, v4, v6), rest, output)
            }
            Some((Carried::Letter, rest)) => view.keys.into_iter().for_each(|keys| keys.post(from, rest)),
            None => {}
        }
    }

    /// Judges again a packet that has arrived here, and was refused for its source. Its arrival is counted already.
    pub fn redeliver(
        &mut self,
        now: Time,
        view: View<'_>,
        sender: NodeId,
        packet: DataPacket<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let (header, ingress, relays) = (packet.header, packet.ingress(sender), packet.relays());
        let Ok(mut inner) = IpPacket::parse(packet.inner) else { return Fate::Malformed };
        let fate = self.deliver(now, view, (ingress, relays), &header, &mut inner, output);
        self.recorder.count_second_try(now, Arrived { ingress, header, packet: &inner, fate });
        fate
    }

    /// A packet that is refused stays as it is, as it may wait and be tried again.
    #[inline]
    fn deliver(
        &mut self,
        now: Time,
        view: View<'_>,
        (ingress, relays): (NodeId, u8),
        header: &Header<'_>,
        inner: &mut IpPacket<'_>,
        output: &mut impl Output,
    ) -> Fate {
        let tenancy = self.recorder.check_leaving(inner).ok_or(Fate::Forbidden);
        let (tenancy, server) =
            match tenancy.and_then(|it| Ok((it, self.border.leave(view, ingress, inner)?))) {
                Ok(accepted) => accepted,
                Err(fate) => {
                    self.recorder.note_refusal(inner);
                    self.grant_session(now, view, ingress, header.options, output);
                    return fate;
                }
            };
        if header.options.is_protected()
            && let Some(fate) = self.eliminate(now, view, ingress, header.options, inner, output)
        {
            return fate;
        }
        if self.recorder.exit_probes().is_awaiting() && self.recorder.exit_probes().take_answer(inner) {
            return Fate::Delivered;
        }
        inner.catch_up(relays, header.tos);
        if !tenancy.is_none() {
            self.recorder.allow_errors(inner);
        }
        self.recorder.note_anycast(now, server.is_anycast, inner);
        if server.is_anycast {
            self.recorder.serve(now, view, ingress, inner);
        }
        self.recorder.note_end(ingress, inner);
        mss::clamp(inner, view.tcp_mtu);
        output.deliver(inner);
        Fate::Delivered
    }
}
