//! The TUN device's name, settings and addresses, and the undoing of what others do to them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_config::{Config, MAIN_TABLE};
use neap_core::{Span, Time};
use netlink_packet_route::address::{AddressAttribute, AddressMessage};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkMessage};
use netlink_packet_route::route::{RouteAttribute, RouteMessage, RouteProtocol, RouteScope, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use super::backoff;
use super::interfaces::{self, Interface, Interfaces};
use super::netlink::Netlink;
use super::route_message::{Listing, place, route_to};
use super::settings;

/// By then every node has a route to a new address.
pub const KNOWN_AFTER: Span = Span::secs(3);
/// How often an address that the device refuses is tried again.
const RETRY_EVERY: Span = Span::millis(750);
const LONGEST_BETWEEN_BOUNCES: Span = Span::secs(60);

/// What the device's methods work with.
pub struct Setting<'a> {
    pub netlink: &'a mut Netlink,
    pub config: &'a Config,
    pub interfaces: &'a Interfaces,
}

#[derive(Default)]
pub struct Device {
    /// It is 0, which no interface has, while the host is guarded without a daemon.
    pub index: u32,
    /// Its addresses that other nodes have too.
    pub shared: BTreeSet<IpAddr>,
    /// Those that a reload added, and when.
    new: BTreeMap<IpAddr, Time>,
    last_seen: Option<Interface>,
    /// It was last seen without one of its addresses, and when to try again to add them.
    retry: Option<Time>,
    /// When to see whether it has lost the routes that the kernel gave it.
    route_check: Option<Time>,
    /// The networks of its addresses whose route by the kernel has been taken away. `None` at the start.
    split_networks: Option<BTreeSet<IpNet>>,
    /// When it may next be taken down to get those routes back, and how long to wait after that.
    next_bounce: (Time, Span),
    /// It has been set up again, and so may have lost our routes.
    needs_audit: bool,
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

impl Device {
    pub fn new(index: Option<u32>) -> Self {
        Self { index: index.unwrap_or(0), next_bounce: (Time(0), backoff::LONGEST), ..Self::default() }
    }

    pub fn exists(&self) -> bool {
        self.index != 0
    }

    /// When to call [`Self::check`].
    pub fn due(&self) -> Time {
        self.retry.into_iter().chain(self.route_check).fold(Time::NEVER, Time::min)
    }

    /// Returns whether the device may have lost our routes in silence.
    pub fn notice(&mut self, now: Time, notice: &Message) -> bool {
        let is_disturbed = match notice {
            Message::NewLink(link) => {
                link.header.index == self.index && !link.header.flags.contains(LinkFlags::Up)
            }
            Message::DelRoute(route) => {
                route.header.protocol == RouteProtocol::Kernel
                    && route.attributes.contains(&RouteAttribute::Oif(self.index))
            }
            // One that was put back may have gone again already.
            Message::DelAddress(address) if address.header.index == self.index => {
                self.retry = None;
                false
            }
            _ => false,
        };
        if is_disturbed {
            self.route_check = Some(now + backoff::LONGEST);
        }
        is_disturbed
    }

    /// Says that addresses have just been added, whose notices are still to come.
    pub fn await_addresses(&mut self, now: Time) {
        self.retry = Some(now + RETRY_EVERY);
    }

    pub fn add_new(&mut self, now: Time, addresses: BTreeSet<IpAddr>) {
        self.new.extend(addresses.into_iter().map(|address| (address, now)));
    }

    /// The last choices for a source. An answer to a shared address may go to another node, and one to a new address
    /// may take a default route.
    pub fn unfit(&mut self, now: Time) -> BTreeSet<IpAddr> {
        self.new.retain(|_, added| now - *added < KNOWN_AFTER);
        self.shared.iter().chain(self.new.keys()).copied().collect()
    }

    pub fn set_shared(&mut self, addresses: BTreeSet<IpAddr>, mut setting: Setting) -> io::Result<()> {
        self.shared = addresses;
        self.deprecate_shared_addresses(&mut setting);
        self.order_addresses(setting)
    }

    /// Says whether that is a change, after which [`Self::mend_network_routes`] is needed.
    pub fn set_split_networks(&mut self, networks: BTreeSet<IpNet>) -> bool {
        self.exists() && self.split_networks.replace(networks) != self.split_networks
    }

    fn split_networks(&self) -> impl Iterator<Item = &IpNet> {
        self.split_networks.iter().flatten()
    }

    /// Says that the kernel may have brought back its route to a network that is in pieces.
    pub fn doubt_network_routes(&mut self, now: Time) {
        if self.split_networks().next().is_some() {
            self.route_check.get_or_insert(now);
        }
    }

    pub fn take_need_of_audit(&mut self) -> bool {
        std::mem::take(&mut self.needs_audit)
    }

    /// Sets the device up again if it is not `found` as it should be.
    pub fn follow(&mut self, now: Time, found: Option<Interface>, mut setting: Setting) {
        let Setting { config, interfaces, .. } = setting;
        self.restore_name(&mut setting);
        self.deprecate_shared_addresses(&mut setting);
        // Taking the device down costs it its routes and IPv6 addresses, and its MTU sizes our buffers.
        let is_bare = !config.addresses.iter().all(|it| interfaces.has(self.index, it.addr()));
        let has_lost_address = is_bare && self.retry.is_none();
        self.retry = is_bare.then(|| self.retry.unwrap_or(now + RETRY_EVERY));
        if has_lost_address || found.is_some_and(|it| !it.running || it.mtu != u32::from(config.mtu)) {
            tracing::warn!("{} was taken down or changed: setting it up again", config.device);
        }
        let before = std::mem::replace(&mut self.last_seen, found);
        if found.is_some() && (has_lost_address || before.is_some() && before != found) {
            // An MTU that was too small for IPv6 has cost the device its settings for that.
            settings::apply(&config.device);
            let outcome = interfaces::set_up_device(setting.netlink, self.index, config);
            if let Err(error) = self.order_addresses(setting).map_err(Into::into).and(outcome) {
                tracing::warn!("{error:#}");
            }
            self.needs_audit = true;
        }
    }

    /// Does what is due.
    pub fn check(&mut self, now: Time, setting: Setting) -> io::Result<()> {
        // IPv6 may have been off. The first failure has been logged.
        if self.retry.is_some_and(|due| now >= due) {
            self.retry = Some(now + RETRY_EVERY);
            if interfaces::set_up_device(setting.netlink, self.index, setting.config).is_ok() {
                settings::apply(&setting.config.device);
                self.needs_audit = true;
            }
        }
        if self.route_check.take_if(|due| now >= *due).is_some() {
            self.restore_kernel_routes(now, setting)?;
        }
        Ok(())
    }

    /// Our rules and the operator's firewall know the device by its name.
    fn restore_name(&self, setting: &mut Setting) {
        if setting.interfaces.name(self.index).is_some_and(|name| name != setting.config.device) {
            let name = vec![LinkAttribute::IfName(setting.config.device.clone())];
            // Linux before 6.2 renames only what is down, as it still is then.
            match setting.netlink.bring_up(self.index, name) {
                Ok(()) => tracing::warn!("{} was renamed: giving it its name back", setting.config.device),
                Err(error) => tracing::warn!("cannot give {} its name back: {error}", setting.config.device),
            }
        }
    }

    /// Masquerading ignores a route's source, and would choose a shared IPv6 address, whose answers may go to another node.
    fn deprecate_shared_addresses(&mut self, setting: &mut Setting) {
        let (config, index) = (setting.config, self.index);
        let all = || config.addresses.iter().filter(|it| it.addr().is_ipv6());
        let has_own = all().any(|it| !self.shared.contains(&it.addr()));
        for &address in all().filter(|it| setting.interfaces.has(index, it.addr())) {
            let is_unfit = has_own && self.shared.contains(&address.addr());
            if is_unfit != setting.interfaces.is_deprecated(self.index, address.addr()) {
                let change = if is_unfit { Netlink::deprecate_address } else { Netlink::add_address };
                // It fails if IPv6 has been turned off, which is dealt with where the address is missed.
                let _ = change(setting.netlink, self.index, address);
                // Either brings back the route to its network.
                self.doubt_network_routes(Time(0));
            }
        }
    }

    /// IPv4 masquerades as the device's first address, and a new address comes last. So this moves the shared ones behind
    /// the first of `addresses`.
    pub fn order_addresses(&self, setting: Setting) -> io::Result<()> {
        let mut own = setting.config.addresses.iter().filter(|it| it.addr().is_ipv4());
        let first = own.next().map(IpNet::addr).filter(|it| !self.shared.contains(it));
        let shared: Vec<_> = own.filter(|it| self.shared.contains(&it.addr())).collect();
        let Some(first) = first.filter(|_| !shared.is_empty()) else { return Ok(()) };
        let (mut request, mut order) = (AddressMessage::default(), Vec::new());
        (request.header.family, request.header.index) = (AddressFamily::Inet, self.index);
        setting.netlink.dump(Message::GetAddress(request), |message| {
            let Message::NewAddress(message) = message else { return };
            let local = |it| if let AddressAttribute::Local(address) = it { Some(address) } else { None };
            order.extend(message.attributes.into_iter().find_map(local));
        })?;
        let ahead = &order[..order.iter().position(|&it| it == first).unwrap_or(0)];
        for &address in shared.into_iter().filter(|it| ahead.contains(&it.addr())) {
            // A copy with another length keeps the address, and the routes that name it, in use meanwhile.
            let copy = IpNet::new_assert(address.addr(), if address.prefix_len() == 32 { 31 } else { 32 });
            if setting.netlink.add_unrouted_address(self.index, copy, false).is_ok() {
                // Only what someone else does to the device can fail these, and that has it set up again.
                let _ = setting.netlink.delete_address(self.index, address);
                let _ = setting.netlink.add_address(self.index, address);
                let _ = setting.netlink.delete_address(self.index, copy);
            }
        }
        Ok(())
    }

    /// Sees that each address's network has the route that the kernel gives it, unless the network is in pieces.
    /// Returns the addresses that lack their own route.
    pub fn mend_network_routes(&self, setting: &mut Setting) -> io::Result<Vec<IpNet>> {
        let mut present = BTreeSet::new();
        Listing::of_kernel_on(self.index)
            .read(setting.netlink, |route| present.extend(place(&route).map(|it| it.1)))?;
        let mut bare = Vec::new();
        for &address in
            setting.config.addresses.iter().filter(|it| setting.interfaces.can_use(self.index, it.addr()))
        {
            let (network, route) = (address.trunc(), network_route(address, self.index));
            // A failure means that the address has just gone, and the notice of that leads here again.
            if !present.contains(&address.addr().into()) {
                bare.push(address);
            } else if self.split_networks().any(|&it| it == network) {
                if present.remove(&network) {
                    setting.netlink.change_all([Message::DelRoute(route)])?;
                }
            } else if present.insert(network) {
                setting.netlink.append_route(route)?;
            }
        }
        Ok(bare)
    }

    /// The kernel makes the route to an address only as the device comes up. So if one has been flushed, this takes the
    /// device down, and the notice of that has it set up again.
    fn restore_kernel_routes(&mut self, now: Time, mut setting: Setting) -> io::Result<()> {
        let missing = self.mend_network_routes(&mut setting)?;
        let (allowed, rest) = self.next_bounce;
        if missing.is_empty() {
            self.next_bounce = (now, backoff::LONGEST);
        } else if now < allowed {
            self.route_check = Some(allowed);
        } else if let Some(prefix) = missing.first() {
            // Taking the device down is itself a reason to look again, so tries that do not help grow rare.
            self.next_bounce = (now + rest, LONGEST_BETWEEN_BOUNCES.min(rest * 2));
            tracing::warn!(
                "the kernel's route to {prefix} is gone: setting {} up again",
                setting.config.device
            );
            let mut link = LinkMessage::default();
            (link.header.index, link.header.change_mask) = (self.index, LinkFlags::Up);
            setting.netlink.change_all([Message::SetLink(link)])?;
        }
        Ok(())
    }
}
