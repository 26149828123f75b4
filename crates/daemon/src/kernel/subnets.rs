//! The networks behind this node, as `announce_table` lists them.
//!
//! The table is read again after any notice that may concern it, because the kernel removes IPv4 routes with
//! their interface or address and tells nobody.

use std::collections::BTreeSet;
use std::io;

use ipnet::IpNet;
use neap_core::{MAX_PREFIXES, Record, Span, Time};
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::route::{RouteAttribute, RouteFlags, RouteMessage, RouteType};

use super::netlink::Netlink;
use super::routes::{FAMILIES, PROTOCOL, place};
use crate::config::Config;

/// Every change goes to every node, so a table that churns is read no more often than this.
const READ_EVERY: Span = Span::secs(1);

#[derive(Default)]
pub struct Subnets {
    found: BTreeSet<IpNet>,
    doubtful: bool,
    next_read: Time,
    overfull: bool,
}

impl Subnets {
    pub fn notice(&mut self, notice: &Message, config: &Config) {
        self.doubtful |= match notice {
            Message::NewRoute(route) | Message::DelRoute(route) => {
                !is_ours(route) && place(route).is_some_and(|(table, _)| Some(table) == config.announce_table)
            }
            _ => config.announce_table.is_some(),
        };
    }

    /// Says that notices were missed.
    pub fn doubt(&mut self) {
        self.doubtful = true;
    }

    pub fn due(&self) -> Time {
        if self.doubtful { self.next_read } else { Time::NEVER }
    }

    pub fn refresh(
        &mut self,
        now: Time,
        netlink: &mut Netlink,
        config: &Config,
        device: u32,
    ) -> io::Result<()> {
        (self.doubtful, self.next_read) = (false, now + READ_EVERY);
        let before = std::mem::take(&mut self.found);
        let Some(table) = config.announce_table else { return Ok(()) };
        // What this node would refuse from others, the default route above all, it does not offer them.
        let configured = config.record().prefixes;
        let room = MAX_PREFIXES - configured.len();
        let mut overfull = false;
        for family in FAMILIES {
            let mut request = RouteMessage::default();
            request.header.address_family = family;
            request.header.kind = RouteType::Unicast;
            request.attributes.push(RouteAttribute::Table(table));
            netlink.dump(Message::GetRoute(request), |message| {
                let Message::NewRoute(route) = message else { return };
                let Some((_, prefix)) = place(&route).filter(|_| leads_out(&route, device)) else { return };
                if config.filter.check(prefix).is_ok() && configured.binary_search(&prefix).is_err() {
                    self.found.insert(prefix);
                    overfull |= self.found.len() > room && self.found.pop_last().is_some();
                }
            })?;
        }
        if overfull && !self.overfull {
            tracing::warn!(
                "announce_table {table}: only the first {room} routes are announced, as a node may have \
                 {MAX_PREFIXES} prefixes; use shorter ones"
            );
        }
        self.overfull = overfull;
        if self.found != before {
            let (new, gone) =
                (self.found.difference(&before).count(), before.difference(&self.found).count());
            tracing::info!("announce_table {table}: announcing {new} more, withdrawing {gone}");
        }
        Ok(())
    }

    /// What the node announces. `config` is that of the last refresh.
    pub fn record(&self, config: &Config) -> Record {
        let mut record = config.record();
        record.prefixes.extend(&self.found);
        record.prefixes.sort_unstable();
        record
    }
}

fn is_ours(route: &RouteMessage) -> bool {
    u8::from(route.header.protocol) == PROTOCOL
}

/// Another daemon may copy our routes into the table, and announcing those would draw traffic into a hole.
fn leads_out(route: &RouteMessage, device: u32) -> bool {
    let into_overlay = |attribute: &RouteAttribute| match attribute {
        RouteAttribute::Oif(index) => *index == device,
        RouteAttribute::MultiPath(hops) => hops.iter().any(|hop| hop.interface_index == device),
        _ => false,
    };
    !route.header.flags.intersects(RouteFlags::LinkDown | RouteFlags::Dead)
        && !route.attributes.iter().any(into_overlay)
}
