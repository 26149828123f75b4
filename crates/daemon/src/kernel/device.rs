//! Undoes what others do to the TUN device.

use std::collections::BTreeSet;
use std::io;

use ipnet::IpNet;
use neap_config::MAIN_TABLE;
use neap_core::Time;
use netlink_packet_route::address::{AddressAttribute, AddressMessage};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkMessage};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteProtocol, RouteScope, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use super::route_message::{FAMILIES, place, route_to};
use super::{AUDIT_EVERY, KernelThread, MEND_AFTER, Netlink, interfaces, settings};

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

/// The route that the kernel makes for an address with a length.
fn network_route(address: IpNet, device: u32) -> RouteMessage {
    let metric = if address.addr().is_ipv4() { 0 } else { 256 };
    let mut route = route_to(MAIN_TABLE, address.trunc(), RouteType::Unicast, metric);
    route.header.protocol = RouteProtocol::Kernel;
    route.attributes.push(RouteAttribute::Oif(device));
    if address.addr().is_ipv4() {
        route.header.scope = RouteScope::Link;
        route.attributes.push(RouteAttribute::PrefSource(address.addr().into()));
    }
    route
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

    /// Gives the device its settings and its addresses again, the latter in their order.
    pub(super) fn set_up_device(&mut self) -> anyhow::Result<()> {
        let outcome = interfaces::set_up_device(&mut self.requests, self.device, &self.config);
        self.order_addresses()?;
        outcome
    }

    /// Tries again to put the addresses back, as IPv6 may have been off. The first failure has been logged.
    pub(super) fn restore_addresses(&mut self) {
        if interfaces::set_up_device(&mut self.requests, self.device, &self.config).is_ok() {
            settings::apply(&self.config.device);
            self.next_audit = Time(0);
        }
    }

    /// Masquerading ignores a route's source, and would choose a shared IPv6 address, whose answers may go to another node.
    pub(super) fn deprecate_shared_addresses(&mut self) {
        let all = || self.config.addresses.iter().filter(|it| it.addr().is_ipv6());
        let has_own = all().any(|it| !self.shared_addresses.contains(&it.addr()));
        for &address in all().filter(|it| self.interfaces.has(self.device, it.addr())) {
            let is_unfit = has_own && self.shared_addresses.contains(&address.addr());
            if is_unfit != self.interfaces.is_deprecated(self.device, address.addr()) {
                let change = if is_unfit { Netlink::deprecate_address } else { Netlink::add_address };
                // It fails if IPv6 has been turned off, which is dealt with where the address is missed.
                let _ = change(&mut self.requests, self.device, address);
                // Either brings back the route to its network.
                self.device_check =
                    self.device_check.or((!self.split_networks.is_empty()).then_some(Time(0)));
            }
        }
    }

    /// IPv4 masquerades as the device's first address, and a new address comes last. So this moves the shared ones behind
    /// the first of `addresses`.
    pub(super) fn order_addresses(&mut self) -> io::Result<()> {
        let mut own = self.config.addresses.iter().filter(|it| it.addr().is_ipv4());
        let first = own.next().map(IpNet::addr).filter(|it| !self.shared_addresses.contains(it));
        let shared: Vec<_> = own.filter(|it| self.shared_addresses.contains(&it.addr())).collect();
        let Some(first) = first.filter(|_| !shared.is_empty()) else { return Ok(()) };
        let (mut request, mut order) = (AddressMessage::default(), Vec::new());
        (request.header.family, request.header.index) = (AddressFamily::Inet, self.device);
        self.requests.dump(Message::GetAddress(request), |message| {
            let Message::NewAddress(message) = message else { return };
            let local = |it| if let AddressAttribute::Local(address) = it { Some(address) } else { None };
            order.extend(message.attributes.into_iter().find_map(local));
        })?;
        let ahead = &order[..order.iter().position(|&it| it == first).unwrap_or(0)];
        for &address in shared.into_iter().filter(|it| ahead.contains(&it.addr())) {
            // A copy with another length keeps the address, and the routes that name it, in use meanwhile.
            let copy = IpNet::new_assert(address.addr(), if address.prefix_len() == 32 { 31 } else { 32 });
            if self.requests.add_unrouted_address(self.device, copy, false).is_ok() {
                // Only what someone else does to the device can fail these, and that has it set up again.
                let _ = self.requests.delete_address(self.device, address);
                let _ = self.requests.add_address(self.device, address);
                let _ = self.requests.delete_address(self.device, copy);
            }
        }
        Ok(())
    }

    /// A network's pieces come before its route goes.
    pub(super) fn follow_split_networks(&mut self, now: Time) -> io::Result<()> {
        let split = self.routes.split_networks();
        if split == self.split_networks {
            return Ok(());
        }
        self.install_all_routes(now)?;
        self.split_networks = split;
        self.mend_network_routes().map(drop)
    }

    /// Sees that each address's network has the route that the kernel gives it, unless the network is in pieces.
    /// Returns the addresses that lack their own route.
    pub(super) fn mend_network_routes(&mut self) -> io::Result<Vec<IpNet>> {
        let mut present = BTreeSet::new();
        for family in FAMILIES {
            let mut request = RouteMessage::default();
            (request.header.address_family, request.header.protocol) = (family, RouteProtocol::Kernel);
            request.attributes.push(RouteAttribute::Oif(self.device));
            self.requests.dump(Message::GetRoute(request), |message| {
                if let Message::NewRoute(route) = message {
                    present.extend(place(&route).map(|(_, prefix)| prefix));
                }
            })?;
        }
        let mut bare = Vec::new();
        for &address in
            self.config.addresses.iter().filter(|it| self.interfaces.can_use(self.device, it.addr()))
        {
            let (network, route) = (address.trunc(), network_route(address, self.device));
            // A failure means that the address has just gone, and the notice of that leads here again.
            if !present.contains(&address.addr().into()) {
                bare.push(address);
            } else if self.split_networks.contains(&network) {
                if present.remove(&network) {
                    self.requests.change_all([Message::DelRoute(route)])?;
                }
            } else if present.insert(network) {
                self.requests.append_route(route)?;
            }
        }
        Ok(bare)
    }

    /// The kernel makes the route to an address only as the device comes up. So if one has been flushed, this takes the
    /// device down, and the notice of that has it set up again.
    pub(super) fn restore_kernel_routes(&mut self, now: Time) -> io::Result<()> {
        let missing = self.mend_network_routes()?;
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
