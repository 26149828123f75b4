//! Tells `neap apply` where this host is outside the overlay.

use neap_api::control::errand::Underlay;

use super::view::View;
use crate::peers::Overlay;

/// Four lists of this length fit a reply to another node.
const MOST_LISTED: usize = 150;

impl View<'_> {
    pub fn underlay(&self) -> Underlay {
        let filter = self.prefixes.filter();
        let exposed = self.host.tunnel_ends.iter().copied().filter(|&it| filter.check(it.into()).is_ok());
        Underlay {
            addresses: self.prefixes.host_addresses().take(MOST_LISTED).collect(),
            on_uplinks: self.host.on_uplinks.iter().copied().take(MOST_LISTED).collect(),
            tunnel_ends: exposed.take(MOST_LISTED).collect(),
            kept_outside: filter.protect.iter().chain(&filter.attached).copied().take(MOST_LISTED).collect(),
        }
    }
}
