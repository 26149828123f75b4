//! Sends the packets that this node makes itself: carriers, and the probes of exits that [`ExitProbes`](crate::ExitProbes)
//! makes. They are no sender's traffic, so they are not metered as such.

use neap_core::{LinkId, NodeId, Priority};
use neap_sealing::SealingKey;

use super::Switch;
use super::hop::Hop;
use crate::fate::Fate;
use crate::header::Header;
use crate::outgoing::Output;
use crate::protection::Carried;
use crate::tenant::Tenancy;
use crate::view::View;

/// Sends a message and its `rest` to another node.
pub(super) fn tell(view: View<'_>, dest: NodeId, message: Carried, rest: &[u8], output: &mut impl Output) {
    send_or_wait(view, dest, &message.wrap(rest), output);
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
    _ = send(view, (dest, None), links, packet, output);
}

fn send(
    view: View<'_>,
    (dest, key): (NodeId, Option<&SealingKey>),
    links: &[LinkId],
    packet: &[u8],
    output: &mut impl Output,
) -> Result<(), Fate> {
    let (hop, header) =
        (Hop::first(view.table, dest, links)?, Header { priority: Priority::High, ..Header::plain(dest) });
    output.send(hop.link, &hop.start(view.table, header, Tenancy::NONE, (packet, key)));
    Ok(())
}

impl Switch {
    pub fn probe_exits(&mut self, view: View<'_>, output: &mut impl Output) {
        for (exit, packet) in self.recorder.exit_probes().take_unsent() {
            send_or_wait(view, exit, &packet, output);
        }
    }

    /// Sends a packet of this node's own, unless it lacks a key or a route.
    pub fn send_own(
        view: View<'_>,
        dest: NodeId,
        packet: &[u8],
        output: &mut impl Output,
    ) -> Result<(), Fate> {
        send(view, (dest, view.key_for(dest)?), &[], packet, output)
    }
}
