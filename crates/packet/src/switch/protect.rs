//! What the switch does for protected packets, at the ingress and at the egress.
//! [`Sessions`](crate::Sessions) keeps their state.

use neap_core::{Detours, LinkId, NodeId, PathId, Protection, Time};

use super::Switch;
use super::hop::Hop;
use super::messages::tell;
use super::rules::Paths;
use crate::fate::Fate;
use crate::header::{DataPacket, Header, Slots};
use crate::ip::IpPacket;
use crate::options::{Options, OptionsBuffer};
use crate::outgoing::{Outgoing, Output};
use crate::protection::{Arrival, Carried, DelayedCopy};
use crate::queue::STALE_AFTER;
use crate::tenant::Tenancy;
use crate::traffic::Placement;
use crate::view::View;

/// The ingress.
impl Switch {
    /// Gives the options of a packet of a protected class. If its own path leads nowhere, it takes that of the copies.
    /// If it gets no copy, it keeps off a lossy path as an unprotected packet would. `path` follows such a change, while the
    /// flow keeps its own.
    #[inline(never)]
    pub(super) fn protect<'a>(
        &self,
        now: Time,
        view: View<'_>,
        paths: Paths<'a>,
        (placed, path): (&mut Placement<'a>, &mut PathId),
        (inner, is_sealed): (&IpPacket<'_>, bool),
    ) -> OptionsBuffer {
        let (dest, protection) = (placed.dest, paths.detours.and_then(Detours::copies));
        let has_way = Hop::first(view.table, dest, placed.links, paths.binding).is_ok();
        if !has_way && let Some((second, links)) = protection.and_then(|it| it.apart()) {
            (*path, placed.links) = (*second, links);
        }
        let has_paths = protection.is_some() && has_way;
        // A seal shows damage by itself. Checksums also seem wrong if they cover more than we read, such as the last stop
        // of a routing header.
        let is_unchecked = has_paths && (is_sealed || inner.is_damaged());
        let (request, sequence) =
            self.recorder.sessions().outbound.next(now, (dest, placed.class), has_paths);
        if let Some(detours) = paths.detours.filter(|_| sequence.is_none() && has_way)
            && detours.protection.as_ref().is_some_and(|it| it.lossy == Some(placed.path))
        {
            (*path, placed.links) = detours.path(detours.newborn(placed.class.priority()));
        }
        let mut options = OptionsBuffer::default();
        sequence.inspect(|&it| options.add_sequence(it));
        request.inspect(|&it| options.add_request(it));
        if is_unchecked && sequence.is_some() {
            options.add_unchecked();
        }
        options
    }

    /// Follows a packet of a protected class, which had this size on its tunnel, with its copy.
    #[inline(never)]
    pub(super) fn follow_with_copy(
        &mut self,
        now: Time,
        view: View<'_>,
        (paths, placed): (Paths<'_>, &Placement<'_>),
        (original, size): (&Outgoing<'_>, usize),
        output: &mut impl Output,
    ) {
        let copy_size = original.header.options.for_copy().and_then(|options| {
            let header = Header { options: options.as_options(), ..original.header };
            let Protection { second: (path, links), is_sole, is_staggered, .. } = paths.detours?.copies()?;
            let mut room = None;
            let links = paths.slots(links, || paths.way(*path), &mut room);
            let header = Header { path: if *is_sole { header.path } else { path.label() }, ..header };
            if *is_sole || *is_staggered {
                let (&link, rest) = links.split_first().filter(|(_, rest)| rest.len() <= Slots::MOST)?;
                let copy = Outgoing { header, slots: Slots::Chosen(rest), ..*original };
                let mut datagram = Vec::with_capacity(size);
                // It is sealed only as it leaves.
                Outgoing { header: Header { is_sealed: false, ..header }, key: None, ..copy }
                    .encode(&mut datagram);
                let is_kept = self.recorder.sessions().delayed.add(now, DelayedCopy { link, datagram });
                return is_kept.then(|| (size + copy.size()).saturating_sub(original.size()));
            }
            self.send_copy(now, view, header, links, original.payload, output)
        });
        if let Some((size, protection)) = copy_size.zip(paths.detours.and_then(Detours::copies)) {
            let metered = paths.metered_tunnels(view.table, placed.dest, protection.second.0);
            self.recorder.count_metered((original.tenancy, placed.class), metered, size);
        }
        self.recorder.sessions().outbound.count((placed.dest, placed.class), size, copy_size);
    }

    /// Sends the copies that were held back and [are due](crate::Sessions::due). Says how many there were.
    pub fn send_delayed(&mut self, now: Time, view: View<'_>, output: &mut impl Output) -> usize {
        let (mut copies, mut links) = (self.recorder.sessions().delayed.take(now), Vec::new());
        for (due, DelayedCopy { link, datagram }) in &mut copies {
            if now - *due < STALE_AFTER
                && let Ok(DataPacket { header, slots, inner, .. }) = DataPacket::parse(datagram)
            {
                links.clear();
                links.extend([*link].into_iter().chain(slots.words()));
                self.send_copy(now, view, header, &links, inner, output);
            }
        }
        copies.len()
    }

    /// Gives the copy's size on the tunnel, if it was sent.
    fn send_copy(
        &mut self,
        now: Time,
        view: View<'_>,
        header: Header<'_>,
        links: &[LinkId],
        payload: &[u8],
        output: &mut impl Output,
    ) -> Option<usize> {
        let hop = Hop::first(view.table, header.dest, links, header.rule).ok().filter(|hop| hop.on_detour)?;
        let payload = (payload, view.key_for(header.dest).ok()?);
        // Copies use only what all tenants leave of a tunnel.
        Some(self.send(now, hop.link, &hop.start(view.table, header, Tenancy::NONE, payload), output))
    }
}

/// The egress.
impl Switch {
    /// Acts on the options of a packet that the host would accept. Gives its fate, if the host is not to have it.
    #[inline(never)]
    pub(super) fn eliminate(
        &mut self,
        now: Time,
        view: View<'_>,
        ingress: NodeId,
        options: Options<'_>,
        inner: &IpPacket<'_>,
        output: &mut impl Output,
    ) -> Option<Fate> {
        let inbound = &self.recorder.sessions().inbound;
        if let Some(sequence) = options.sequence() {
            // A damaged packet must not use up the number that its twin needs.
            if !options.is_unchecked() && inner.is_damaged() {
                return Some(Fate::Malformed);
            }
            match inbound.admit(now, ingress, sequence) {
                Arrival::First => {}
                Arrival::Surplus => return Some(Fate::Eliminated),
                Arrival::Unknown => {
                    if self.refusals.allow(now) {
                        let refusal = Carried::Refusal { egress: view.table.me(), session: sequence.session };
                        tell(view, ingress, refusal, &[], output);
                    }
                    return Some(Fate::NoSession);
                }
            }
        }
        self.grant_session(now, view, ingress, options, output);
        None
    }

    /// Answers the request that a packet may bear. That is for all flows of its class, so it holds even if the packet
    /// itself is refused.
    pub(super) fn grant_session(
        &self,
        now: Time,
        view: View<'_>,
        ingress: NodeId,
        options: Options<'_>,
        output: &mut impl Output,
    ) {
        let inbound = &self.recorder.sessions().inbound;
        if let Some(report) = options.request().and_then(|it| inbound.answer(now, ingress, it)) {
            tell(view, ingress, Carried::Report(report), &[], output);
        }
    }
}
