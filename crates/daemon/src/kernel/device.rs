//! Undoes what others do to the TUN device.

use std::collections::BTreeSet;
use std::io;

use ipnet::IpNet;
use neap_core::Time;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkMessage};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteProtocol};

use super::route_message::{FAMILIES, place};
use super::{AUDIT_EVERY, KernelThread, MEND_AFTER, interfaces, settings};

/// Whether the notice says that the device may have lost routes that are not ours, or lost ours in silence.
pub fn is_disturbed_by(notice: &Message, device: u32) -> bool {
    match notice {
        Message::NewLink(link) => link.header.index == device && !link.header.flags.contains(LinkFlags::Up),
        Message::DelRoute(route) => {
            route.header.protocol == RouteProtocol::Kernel
                && route.attributes.contains(&RouteAttribute::Oif(device))
        }
        _ => false,
    }
}

impl KernelThread {
    /// Our rules and the operator's firewall know the device by its name.
    pub(super) fn restore_name(&mut self) {
        if self.interfaces.name(self.device).is_some_and(|name| name != self.config.device) {
            let name = vec![LinkAttribute::IfName(self.config.device.clone())];
            // Linux before 6.2 renames only what is down, as it still is then.
            match self.requests.bring_up(self.device, name) {
                Ok(()) => tracing::warn!("{} was renamed: giving it its name back", self.config.device),
                Err(error) => tracing::warn!("cannot give {} its name back: {error}", self.config.device),
            }
        }
    }

    /// Tries again to put the addresses back, as IPv6 may have been off. The first failure has been logged.
    pub(super) fn restore_addresses(&mut self) {
        if interfaces::set_up_device(&mut self.requests, self.device, &self.config).is_ok() {
            settings::apply(&self.config.device);
            self.next_audit = Time(0);
        }
    }

    /// The kernel makes the routes to an address and to its network only as the device comes up. So if one has been
    /// flushed, this takes the device down, and the notice of that has it set up again.
    pub(super) fn restore_kernel_routes(&mut self, now: Time) -> io::Result<()> {
        let usable =
            self.config.addresses.iter().filter(|it| self.interfaces.can_use(self.device, it.addr()));
        let mut missing: BTreeSet<_> = usable.flat_map(|it| [IpNet::from(it.addr()), it.trunc()]).collect();
        for family in FAMILIES {
            let mut request = RouteMessage::default();
            (request.header.address_family, request.header.protocol) = (family, RouteProtocol::Kernel);
            request.attributes.push(RouteAttribute::Oif(self.device));
            self.requests.dump(Message::GetRoute(request), |message| {
                if let Message::NewRoute(route) = message {
                    place(&route).map(|(_, prefix)| missing.remove(&prefix));
                }
            })?;
        }
        let (allowed, rest) = self.next_bounce;
        if missing.is_empty() {
            self.next_bounce = (now, MEND_AFTER);
        } else if now < allowed {
            self.device_check = Some(allowed);
        } else if let Some(prefix) = missing.first() {
            // Taking the device down is itself a reason to look again, so tries that do not help grow rare.
            self.next_bounce = (now + rest, AUDIT_EVERY.min(rest * 2));
            tracing::warn!("the kernel's route to {prefix} is gone: setting {} up again", self.config.device);
            let mut link = LinkMessage::default();
            (link.header.index, link.header.change_mask) = (self.device, LinkFlags::Up);
            self.requests.change_all([Message::SetLink(link)])?;
        }
        Ok(())
    }
}
