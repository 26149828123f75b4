//! The host's own routes inside the declared ranges.
//!
//! Such a route wins over a range's, whatever its type. So the overlay's prefixes at or inside it need routes of their own.

use std::collections::BTreeSet;
use std::io;

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::route::{RouteAttribute, RouteMessage};

use super::Routes;
use crate::netlink::Netlink;
use crate::route_message::{Listing, PROTOCOL, place};

impl Routes {
    fn shadow(&self, route: &RouteMessage) -> Option<IpNet> {
        let (table, prefix) = place(route).filter(|_| !self.ranges.is_empty())?;
        let is_hosts = u8::from(route.header.protocol) != PROTOCOL
            && !route.attributes.contains(&RouteAttribute::Oif(self.device));
        (is_hosts && table == MAIN_TABLE && self.is_in_range(prefix)).then_some(prefix)
    }

    /// A new route counts at once. One that goes costs only some needless routes, and so can wait for the next audit.
    pub fn notice(&mut self, notice: &Message) {
        match notice {
            Message::NewRoute(route) => {
                if let Some(prefix) = self.shadow(route).filter(|&it| self.shadows.insert(it)) {
                    self.touch_all(prefix);
                }
            }
            Message::DelRoute(route) => self.has_old_shadows |= self.shadow(route).is_some(),
            _ => {}
        }
    }

    /// Call it when routes may have come or gone without a notice.
    pub fn read_shadows(&mut self, netlink: &mut Netlink) -> io::Result<()> {
        let mut found = BTreeSet::new();
        if self.table == MAIN_TABLE && !self.ranges.is_empty() {
            Listing::of_table(MAIN_TABLE).read(netlink, |route| found.extend(self.shadow(&route)))?;
        }
        let changed = &found ^ &self.shadows;
        (self.shadows, self.has_old_shadows) = (found, false);
        changed.into_iter().for_each(|prefix| self.touch_all(prefix));
        Ok(())
    }
}
