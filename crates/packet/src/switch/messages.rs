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
    if Switch::send_own(view, dest, packet, output) == Fate::NoKey {
        output.await_key(dest, packet);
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
    send(view, (dest, None), links, packet, output);
}

fn send(
    view: View<'_>,
    (dest, key): (NodeId, Option<&SealingKey>),
    links: &[LinkId],
    packet: &[u8],
    output: &mut impl Output,
) {
    if let Ok(hop) = Hop::first(view.table, dest, links) {
        let header = Header { priority: Priority::High, ..Header::plain(dest) };
        output.send(hop.link, &hop.start(view.table, header, Tenancy::NONE, (packet, key)));
    }
}

impl Switch {
    pub fn probe_exits(&mut self, view: View<'_>, output: &mut impl Output) {
        for (exit, packet) in self.recorder.exit_probes().take_unsent() {
            send_or_wait(view, exit, &packet, output);
        }
    }

    /// Sends a packet of this node's own, unless it must wait for a key. One that has no route is given up.
    pub fn send_own(view: View<'_>, dest: NodeId, packet: &[u8], output: &mut impl Output) -> Fate {
        match view.key_for(dest) {
            Ok(key) => send(view, (dest, key), &[], packet, output),
            Err(Fate::NoKey) => return Fate::NoKey,
            Err(_) => {}
        }
        Fate::Ignored
    }
}
