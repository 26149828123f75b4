//! Takes the host's packets into the overlay, and writes their headers.

use neap_core::{LinkId, NodeId, PathLabel, RuleId, Time};

use super::Switch;
use super::hop::Hop;
use crate::border::Server;
use crate::dissect::Dissection;
use crate::fate::Fate;
use crate::header::{Header, Slots};
use crate::ip::IpPacket;
use crate::options::{Options, Stamp};
use crate::outgoing::{Outgoing, Output};
use crate::rules::{Allowed, Keeping};
use crate::view::View;
use crate::{icmp, mss};

impl Switch {
    /// Takes an IP packet from the host.
    pub fn ingress(
        &mut self,
        now: Time,
        view: View<'_>,
        packet: &mut [u8],
        output: &mut impl Output,
    ) -> Fate {
        let Ok(mut inner) = IpPacket::parse(packet) else { return Fate::Malformed };
        let Some(tenancy) =
            self.recorder.check_entering(view, &mut inner).filter(|_| !view.rules.awaits_policy)
        else {
            if matches!(self.border.enter(view, &inner), Err(Fate::Ignored)) {
                return Fate::Ignored;
            }
            self.recorder.note_refusal(&inner);
            self.count_unsent(now, view, packet);
            return Fate::Forbidden;
        };
        mss::clamp(&mut inner, view.tcp_mtu);
        let dissection = Dissection::of(&inner);
        let class = self.recorder.classify(&dissection, tenancy);
        let rule = match self.rule_of(now, view, &inner, (tenancy, class)) {
            Ok(rule) => rule,
            Err(fate) => return fate,
        };
        let dest = match self.destination_by(now, view, &inner, rule) {
            Ok(dest) => dest,
            Err(Fate::NoRoute) if self.recorder.holds(&inner) => return Fate::Ignored,
            Err(fate) => return fate,
        };
        // A packet that lacks both a path and a key waits for them side by side.
        let (paths, key) = match self.paths(now, view.table, dest, rule) {
            Err(fate) if fate != Fate::Pending => return fate,
            paths => match (paths, view.key_for(dest)) {
                (Ok(paths), Ok(key)) => (paths, key),
                (Err(fate), _) | (_, Err(fate)) => return fate,
            },
        };
        if !tenancy.is_none() {
            self.recorder.allow_errors(&inner);
        }
        let mut placed = self.recorder.place(now, dest, &dissection, (class, rule), paths.detours);
        let (mut path, mut room) = (placed.path, None);
        let mut protection = class
            .is_protected()
            .then(|| self.protect(now, view, paths, (&mut placed, &mut path), (&inner, key.is_some())));
        let links = paths.slots(placed.links, || paths.way(path), &mut room);
        let (hop, metered) = (
            Hop::first(view.table, dest, links, paths.binding),
            paths.metered_tunnels(view.table, dest, path),
        );
        if !placed.links.is_empty() {
            self.recorder.count_detour(hop.is_ok_and(|hop| hop.on_detour));
        }
        let mut hop = match hop {
            Ok(hop) => hop,
            Err(fate) => return fate,
        };
        // A path has one relay fewer than it has hops, so this has a slot to spare until the next poll finds a change.
        if let (Slots::Empty(room @ 1..), Some(hops)) = (&mut hop.slots, self.recorder.hops_to(dest)) {
            *room = hops.get().into();
        }
        let (path, stamp) = self.recorder.count_departure(now, &placed, tenancy, &inner);
        let mut room = [0; Stamp::SIZE];
        let mut options = stamp.map_or(Options::NONE, |stamp| stamp.write(&mut room));
        if let Some(all) = &mut protection {
            all.add(options);
            options = all.as_options();
        }
        let header = Header {
            tag: hop.tag,
            dest,
            priority: placed.class.priority(),
            path,
            tos: inner.tos(),
            ttl: inner.ttl(),
            rule: paths.binding,
            flow: self.recorder.label_flow(&dissection),
            tenant: tenancy.number,
            options,
            is_sealed: key.is_some(),
        };
        let packet = hop.start(view.table, header, tenancy, (inner.bytes(), key));
        let size = self.send(now, hop.link, &packet, output);
        self.recorder.count_tenant(tenancy, size);
        self.recorder.count_metered((tenancy, class), metered, size);
        self.recorder.count_flow(now, placed, &dissection, size);
        if placed.class.is_protected() {
            self.follow_with_copy(now, view, (paths, &placed), (&packet, size), output);
        }
        if let Some(test) = paths.detours.and_then(|it| it.test.as_ref())
            && (test.flow == Some(placed.flow)
                || placed.is_first() && dissection.kinds(header.priority).any(|it| test.or_any.contains(&it)))
        {
            let mut room = None;
            let links = paths.slots(&test.links, || Some(&test.way), &mut room);
            self.test_path(now, view, links, (&packet, &inner), output);
        }
        Fate::Originated
    }

    /// Sends the likeness of a packet along `links`, if a [`PathTest`](neap_core::PathTest) is due for one.
    #[cold]
    fn test_path(
        &mut self,
        now: Time,
        view: View<'_>,
        links: &[LinkId],
        (model, inner): (&Outgoing<'_>, &IpPacket<'_>),
        output: &mut impl Output,
    ) {
        let options = model.header.options.for_test();
        let header = Header { path: PathLabel::TEST, options: options.as_options(), ..model.header };
        if !self.recorder.count_test(now, header, inner) {
            return;
        }
        let mut bytes = inner.bytes().to_vec();
        if let Ok(hop @ Hop { on_detour: true, .. }) = Hop::first(view.table, header.dest, links, header.rule)
            && let Ok(mut blank) = IpPacket::parse(&mut bytes)
        {
            self.recorder.count_detour(true);
            blank.replace_payload(now.0);
            output.send(hop.link, &hop.start(view.table, header, model.tenancy, (blank.bytes(), model.key)));
        }
    }

    /// The node that a packet from the host is for. With an anycast address, that is the node which has its connection.
    pub fn destination(&mut self, now: Time, view: View<'_>, packet: &IpPacket<'_>) -> Result<NodeId, Fate> {
        let rule = self.find_rule(now, view, packet)?;
        self.destination_by(now, view, packet, rule)
    }

    #[inline]
    fn destination_by(
        &mut self,
        now: Time,
        view: View<'_>,
        packet: &IpPacket<'_>,
        rule: RuleId,
    ) -> Result<NodeId, Fate> {
        let (mut server, allowed) = (self.border.enter(view, packet)?, Allowed { table: view.table, rule });
        if rule >= RuleId::FIRST_FREE {
            server = self.allowed_server(now, view, (server, packet.destination()), allowed)?;
        }
        self.recorder.note_anycast(now, server.is_from_anycast, packet);
        if server.is_from_anycast {
            self.recorder.note_end(view.table.me(), packet);
        }
        let server = self.recorder.node_or_standby(now, view, server, packet);
        Ok(match server {
            // What this node serves itself must not start a new trail to another.
            Server { node, is_anycast: true, .. } if node != view.table.me() => {
                let anycast = view.prefixes.anycast(packet.destination());
                if anycast.is_some_and(|it| it.is_undecided && !self.recorder.is_running(now, it, packet)) {
                    return Err(Fate::NoRoute);
                }
                let found = anycast.map_or(Some(node), |it| {
                    self.recorder.anycast_node(now, (it, node), Keeping { view, rule }, packet)
                });
                found.ok_or(Fate::NoRoute)?
            }
            server => server.node,
        })
    }

    /// The priority that a packet of the host's will have, and its terms if they bind it.
    pub fn standing_of(&mut self, packet: &mut [u8]) -> Option<(neap_core::Priority, Option<crate::Terms>)> {
        let packet = IpPacket::parse(packet).ok()?;
        let whose = self.recorder.identify(&packet)?;
        Some((whose.1.priority(), Some(self.recorder.terms(&packet, whose)).filter(|it| it.are_binding())))
    }

    /// Counts a packet of the host's as lost, because it is dropped here without having been sent.
    pub fn count_unsent(&mut self, now: Time, view: View<'_>, packet: &mut [u8]) {
        if let Ok(inner) = IpPacket::parse(packet)
            && view.prefixes.lookup(inner.destination()) != Some(view.table.me())
        {
            self.recorder.count_unsent(now, view, &inner);
        }
    }

    /// Takes a packet from the host that found no route, and tells its sender if nobody has that address.
    /// During a repair senders only lose packets.
    pub fn refuse(&mut self, now: Time, view: View<'_>, packet: &mut [u8], output: &mut impl Output) {
        let Ok(inner) = IpPacket::parse(packet) else { return };
        let address = inner.destination();
        let unused = view.prefixes.lookup(address).is_none_or(|node| node == view.table.me());
        // The error comes from that address, as the host would drop one that claimed to be from itself.
        if unused
            && !view.prefixes.awaits(address)
            && self.errors.allow(now)
            && icmp::answer(icmp::HOST_UNREACHABLE, &inner, &[address], &mut self.error)
            && let Ok(error) = IpPacket::parse(&mut self.error)
        {
            output.deliver(&error);
        }
    }
}
