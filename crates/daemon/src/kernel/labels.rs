//! The IPv6 address labels that keep a rule for one of the host's addresses from passing a guard by.
//!
//! When a socket without a source meets an `unreachable` route, IPv6 picks a source from any interface and looks again.
//! If a rule sends that source elsewhere, the packet leaves there. The kernel prefers a source whose label is the
//! destination's (RFC 6724), and after a failed lookup it labels the destination without regard to any interface. So every
//! interface but the device gets labels of its own, and the source is then an address of the overlay's. A lookup that
//! succeeds labels the destination by its interface, and so chooses as it did before.
//!
//! A host that has no IPv6 address in the overlay gets a [`DECOY`] with that label, which no rule is for.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv6Addr};

use ipnet::{IpNet, Ipv6Net};
use netlink_packet_route::addrlabel::{AddrLabelAttribute, AddrLabelMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use super::interfaces::Interfaces;
use super::netlink::Netlink;
use super::routes::Routes;
use super::rules::Rules;

const GLOBAL: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::UNSPECIFIED, 0);
const UNIQUE_LOCAL: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::new(0xfc00, 0, 0, 0, 0, 0, 0, 0), 7);
/// The half of those that is in use. The kernel's own table has no entry this long, so ours need not replace one.
const ASSIGNED: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 0), 8);
/// The numbers of our UDP ports.
const OUTSIDE: [(Ipv6Net, u32); 3] = [(GLOBAL, 6327), (UNIQUE_LOCAL, 6328), (ASSIGNED, 6328)];
/// The kernel's label for global addresses, which the overlay's get too.
const INSIDE: (Ipv6Net, u32) = (UNIQUE_LOCAL, 1);
/// So does a unique local destination that has no interface.
const FAILED: Label = (0, (ASSIGNED, 1));

/// It is in the retired ORCHID range, which the kernel prefers for nothing but its label. It is on `lo`, as one on the
/// device would be preferred for the overlay's traffic.
pub const DECOY: Ipv6Addr = Ipv6Addr::new(0x2001, 0x10, 0, 0, 0, 0, 0, 0x78);
const DECOY_LABEL: Label = (0, (Ipv6Net::new_assert(DECOY, 128), 1));
const LOOPBACK: u32 = 1;

/// An interface, a prefix and its label there.
type Label = (u32, (Ipv6Net, u32));

/// The source that is to be picked after a failed lookup.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Source {
    /// Any will do.
    #[default]
    Any,
    Overlay,
    Decoy,
}

impl Source {
    /// `addresses` are those that the device has.
    pub fn needed(addresses: &[IpNet], rules: &Rules, routes: &Routes, interfaces: &Interfaces) -> Self {
        let has_address = || interfaces.addresses_outside(0).any(|it| it.is_ipv6());
        match rules.has_ipv6_source_rule() {
            true if addresses.iter().any(|it| it.addr().is_ipv6()) => Self::Overlay,
            true if routes.has_ipv6() && has_address() => Self::Decoy,
            _ => Self::Any,
        }
    }
}

#[derive(Default)]
pub struct Labels {
    pub source: Source,
    /// `None` if the kernel must be asked.
    present: Option<BTreeSet<Label>>,
    has_failed: bool,
}

impl Labels {
    pub fn invalidate(&mut self) {
        self.present = None;
    }

    /// Makes the labels and the decoy what [`Self::source`] needs.
    pub fn mend(&mut self, netlink: &mut Netlink, device: u32, interfaces: &Interfaces) -> io::Result<()> {
        let (decoy, has_decoy) = (IpNet::from(IpAddr::from(DECOY)), interfaces.has(LOOPBACK, DECOY.into()));
        if has_decoy && self.source != Source::Decoy {
            // Its notice may be still to come.
            let _ = netlink.delete_address(LOOPBACK, decoy);
        }
        let mut wanted = match self.source {
            Source::Any => BTreeSet::new(),
            Source::Overlay => [FAILED, (device, INSIDE)].into(),
            Source::Decoy => [FAILED, DECOY_LABEL].into(),
        };
        if self.source == Source::Decoy && interfaces.name(device).is_some() {
            // The kernel knows a label by its prefix alone, so the device is not given one for that of `INSIDE`.
            wanted.extend([OUTSIDE[0], OUTSIDE[2]].map(|label| (device, label)));
        }
        let others = interfaces.indices().filter(|&index| index != device && self.source != Source::Any);
        wanted.extend(others.flat_map(|index| OUTSIDE.map(|label| (index, label))));
        let present = self.present.take().map_or_else(|| read(netlink, device), Ok)?;
        // The overlay's labels come last and go first, as its addresses would otherwise suit other interfaces too.
        let is_inside = |(_, (_, label)): &&Label| *label == INSIDE.1;
        let (inside, others): (Vec<_>, Vec<_>) = wanted.difference(&present).partition(is_inside);
        // One that fails is the operator's own, or is for an interface that has just gone.
        netlink.change_all(others.into_iter().chain(inside).map(write).map(Message::NewAddrLabel))?;
        let (inside, others): (Vec<_>, Vec<_>) = present.difference(&wanted).partition(is_inside);
        netlink.change_all(inside.into_iter().chain(others).map(write).map(Message::DelAddrLabel))?;
        self.present = Some(wanted);
        // The kernel avoids a deprecated source before it looks at labels, so the decoy is as fit as the host's best address.
        let is_deprecated = !interfaces.has_preferred_ipv6();
        if self.source == Source::Decoy
            && (!has_decoy || is_deprecated != interfaces.is_deprecated(LOOPBACK, DECOY.into()))
            && let Err(error) = netlink.add_unrouted_address(LOOPBACK, decoy, is_deprecated)
            && !std::mem::replace(&mut self.has_failed, true)
        {
            tracing::warn!(
                "IPv6 may pass a guard by: cannot put {decoy} on lo: {error}; add an IPv6 address to `addresses`"
            );
        }
        Ok(())
    }
}

fn read(netlink: &mut Netlink, device: u32) -> io::Result<BTreeSet<Label>> {
    let (mut request, mut found) = (AddrLabelMessage::default(), BTreeSet::new());
    request.header.family = AddressFamily::Inet6;
    netlink.dump(Message::GetAddrLabel(request), |message| {
        let Message::NewAddrLabel(message) = message else { return };
        let index = message.header.index;
        let ours = match index {
            0 => &[FAILED.1, DECOY_LABEL.1][..],
            _ if index == device => &[INSIDE, OUTSIDE[0], OUTSIDE[2]],
            _ => &OUTSIDE,
        };
        let is_it = |&label: &Label| {
            let own = write(&label);
            own.header.prefix_len == message.header.prefix_len
                && own.attributes.iter().all(|it| message.attributes.contains(it))
        };
        found.extend(ours.iter().map(|&label| (index, label)).filter(is_it));
    })?;
    // Alone, it is the operator's.
    if found.len() == 1 {
        found.remove(&FAILED);
    }
    Ok(found)
}

fn write(&(index, (prefix, label)): &Label) -> AddrLabelMessage {
    let mut message = AddrLabelMessage::default();
    message.header.family = AddressFamily::Inet6;
    (message.header.index, message.header.prefix_len) = (index, prefix.prefix_len());
    message.attributes = vec![AddrLabelAttribute::Address(prefix.addr()), AddrLabelAttribute::Label(label)];
    message
}
