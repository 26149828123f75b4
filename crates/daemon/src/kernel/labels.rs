//! The IPv6 address labels that keep a rule for one of the host's addresses from passing a guard by.
//!
//! When a socket without a source meets an `unreachable` route, IPv6 picks a source from any interface and looks again.
//! If a rule sends that source elsewhere, the packet leaves there. The kernel prefers a source whose label is the
//! destination's (RFC 6724), and after a failed lookup it labels the destination without regard to any interface. So every
//! interface but the device gets labels of its own, and the source is then an address of the overlay's. A lookup that
//! succeeds labels the destination by its interface, and so chooses as it did before.

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv6Addr;

use ipnet::Ipv6Net;
use netlink_packet_route::addrlabel::{AddrLabelAttribute, AddrLabelMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use super::netlink::Netlink;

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

/// An interface, a prefix and its label there.
type Label = (u32, (Ipv6Net, u32));

#[derive(Default)]
pub struct Labels {
    /// `None` if the kernel must be asked.
    present: Option<BTreeSet<Label>>,
}

impl Labels {
    pub fn invalidate(&mut self) {
        self.present = None;
    }

    /// Labels the `outside` interfaces and the device, or nothing if there are none.
    pub fn mend(&mut self, netlink: &mut Netlink, device: u32, outside: &[u32]) -> io::Result<()> {
        let others = outside.iter().flat_map(|&index| OUTSIDE.map(|label| (index, label)));
        let wanted: BTreeSet<_> =
            others.chain([(device, INSIDE), FAILED].into_iter().filter(|_| !outside.is_empty())).collect();
        let present = self.present.take().map_or_else(|| read(netlink, device), Ok)?;
        // The overlay's labels come last and go first, as its addresses would otherwise suit other interfaces too.
        let is_inside = |label: &&Label| label.0 == device || **label == FAILED;
        let (inside, others): (Vec<_>, Vec<_>) = wanted.difference(&present).partition(is_inside);
        // One that fails is the operator's own, or is for an interface that has just gone.
        netlink.change_all(others.into_iter().chain(inside).map(write).map(Message::NewAddrLabel))?;
        let (inside, others): (Vec<_>, Vec<_>) = present.difference(&wanted).partition(is_inside);
        netlink.change_all(inside.into_iter().chain(others).map(write).map(Message::DelAddrLabel))?;
        self.present = Some(wanted);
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
            0 => &[FAILED.1][..],
            _ if index == device => &[INSIDE],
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
