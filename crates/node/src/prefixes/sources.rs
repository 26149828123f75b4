//! Tells the operator of packets that are dropped for their source, as their sender gets no error.

use neap_core::{Span, Time};
use neap_packet::PrefixTable;

use crate::context::Context;
use crate::log::node_name;

const LINE_EVERY: Span = Span::secs(60);

#[derive(Default)]
pub struct SourceWarnings {
    next_line: Time,
}

impl SourceWarnings {
    /// Names the last such packet, unless its ingress has announced the source since.
    pub fn review(&mut self, cx: &Context, now: Time, prefixes: &PrefixTable) {
        if let Some((ingress, source)) = cx.plane.traffic.take_foreign_source()
            && now >= self.next_line
            && !prefixes.accepts(cx.config.id, ingress, source)
        {
            self.next_line = now + LINE_EVERY;
            let why = match cx.router.has_current_record(ingress) {
                true => {
                    "which does not speak for that address; \
                     if they are wanted, announce it there, or list it in `accept_sources` here"
                }
                false => "whose present list of prefixes has not reached this node",
            };
            let name = node_name(&cx.router, ingress);
            tracing::warn!("dropping packets from {source} that entered at {name}, {why}");
        }
    }
}
