//! Sends the packets that this node makes itself: carriers, and the probes of exits that [`ExitProbes`](crate::ExitProbes)
//! makes. They are no sender's traffic, so they are not metered as such.

use neap_core::{LinkId, NodeId, Priority, RuleId, Time};
use neap_header::Rule;
use neap_sealing::SealingKey;

use super::Switch;
use super::hop::Hop;
use super::rules::{Paths, way_back};
use crate::fate::Fate;
use crate::header::{Header, Trail};
use crate::ip::IpPacket;
use crate::outgoing::Output;
use crate::protection::Carried;
use crate::tenant::Tenancy;
use crate::view::View;

/// Sends a message and its `rest` to another node.
pub(super) fn tell(view: View<'_>, dest: NodeId, message: Carried, rest: &[u8], output: &mut impl Output) {
    send_or_wait(view, dest, &message.wrap(rest), output);
}

/// Sends the answer to a packet that has come by this `trail`. That to a bound one goes back the same way, or not at all.
pub(super) fn answer(
    view: View<'_>,
    (trail, binding): (Trail<'_>, Rule),
    packet: &[u8],
    output: &mut impl Output,
) {
    let Some(dest) = trail.nodes().next() else { return };
    if binding == Rule::AnyPath {
        send_or_wait(view, dest, packet, output);
    } else if let Ok(key) = view.key_for(dest) {
        _ = send(view, (dest, key), (&way_back(view.table, trail, binding), binding), packet, output);
    }
}

fn send_or_wait(view: View<'_>, dest: NodeId, packet: &[u8], output: &mut impl Output) {
    if let Err(lack) = Switch::send_own(view, dest, packet, output) {
        output.keep(dest, packet, lack);
    }
}

/// This is only for the messages by which two nodes get their keys.
pub(super) fn send_unsealed(
    view: View<'_>,
    dest: NodeId,
    links: &[LinkId],
    packet: &[u8],
    output: &mut impl Output,
) {
    // The handshake repeats what finds no route.
    _ = send(view, (dest, None), (links, Rule::AnyPath), packet, output);
}

fn send(
    view: View<'_>,
    (dest, key): (NodeId, Option<&SealingKey>),
    (links, rule): (&[LinkId], Rule),
    packet: &[u8],
    output: &mut impl Output,
) -> Result<(), Fate> {
    let (hop, header) = (
        Hop::first(view.table, dest, links, rule)?,
        Header { priority: Priority::High, rule, ..Header::plain(dest) },
    );
    output.send(hop.link, &hop.start(view.table, header, Tenancy::NONE, (packet, key)));
    Ok(())
}

impl Switch {
    /// A probe has one of this node's addresses, and so the rule that the host's like packet would have.
    pub fn probe_exits(&mut self, now: Time, view: View<'_>, output: &mut impl Output) {
        for (exit, mut packet) in self.recorder.exit_probes().take_unsent() {
            if let Ok(Ok(rule)) = IpPacket::parse(&mut packet).map(|it| self.find_rule(now, view, &it)) {
                self.send_by_rule(now, view, (exit, rule), &packet, output);
            }
        }
    }

    /// Sends a packet of this node's own that is repeated anyway, so a bound one waits neither for its path nor for a key.
    pub(super) fn send_by_rule(
        &self,
        now: Time,
        view: View<'_>,
        (dest, rule): (NodeId, RuleId),
        packet: &[u8],
        output: &mut impl Output,
    ) {
        if view.table.rule(rule).is_some_and(|rule| !rule.is_bound()) {
            send_or_wait(view, dest, packet, output);
        } else if let Ok(paths @ Paths { detours: Some(detours), binding }) =
            self.paths(now, view.table, dest, rule)
            && let Ok(key) = view.key_for(dest)
        {
            let ((path, links), mut room) = (detours.path(detours.newborn(Priority::High)), None);
            _ = send(
                view,
                (dest, key),
                (paths.slots(links, || paths.way(path), &mut room), binding),
                packet,
                output,
            );
        }
    }

    /// Sends a packet of this node's own, unless it lacks a key or a route.
    pub fn send_own(
        view: View<'_>,
        dest: NodeId,
        packet: &[u8],
        output: &mut impl Output,
    ) -> Result<(), Fate> {
        send(view, (dest, view.key_for(dest)?), (&[], Rule::AnyPath), packet, output)
    }
}
