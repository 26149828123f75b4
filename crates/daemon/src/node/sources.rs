//! Tells the operator of packets that are dropped for their source, as their sender gets no error.

use neap_core::{Span, Time};

use super::Node;
use super::event_log::node_name;

const LINE_EVERY: Span = Span::secs(60);

impl Node {
    /// Names the last such packet, unless its ingress has announced the source since.
    pub(super) fn log_foreign_source(&mut self, now: Time) {
        if let Some((ingress, source)) = self.plane.traffic.take_foreign_source()
            && now >= self.next_source_line
            && !self.directory.table().accepts(self.config.id, ingress, source)
        {
            self.next_source_line = now + LINE_EVERY;
            let why = match self.router.has_current_record(ingress) {
                true => {
                    "which does not speak for that address; \
                     if they are wanted, announce it there, or list it in `accept_sources` here"
                }
                false => "whose present list of prefixes has not reached this node",
            };
            let name = node_name(&self.router, ingress);
            tracing::warn!("dropping packets from {source} that entered at {name}, {why}");
        }
    }
}
