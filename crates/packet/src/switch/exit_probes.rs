//! Sends the probes of exits. [`ExitProbes`](crate::ExitProbes) makes them.

use neap_core::Priority;

use super::Switch;
use super::hop::Hop;
use crate::header::Header;
use crate::outgoing::Output;
use crate::tenant::Tenancy;
use crate::view::View;

impl Switch {
    /// They are no sender's traffic, so they are not metered as such.
    pub fn probe_exits(&mut self, view: View<'_>, output: &mut impl Output) {
        for (exit, packet) in self.recorder.exit_probes().take_unsent() {
            if let Ok(hop) = Hop::first(view.table, exit, &[]) {
                let header = Header { priority: Priority::High, ..Header::plain(exit) };
                output.send(hop.link, &hop.start(view.table, header, Tenancy::NONE, &packet));
            }
        }
    }
}
