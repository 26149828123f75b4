//! Takes away what Neap has left on a host.

use std::io;

use anyhow::Context;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::link::{LinkAttribute, LinkMessage};
use netlink_packet_route::route::RouteAttribute;
use netlink_packet_route::tc::{TcAttribute, TcHandle, TcMessage};

use crate::interfaces::{DEVICE_GROUP, Interfaces};
use crate::netlink::Netlink;
use crate::nftables::Deed;
use crate::route_message::{FAMILIES, Listing};
use crate::rules;
use crate::steering::Filter;

/// Removes the routes, the rules, the devices, the settings and the seal. No daemon may run.
pub fn lift() -> anyhow::Result<()> {
    let deed = Deed::borrow().context("cannot delete the nftables table")?;
    let (mut netlink, mut interfaces) = (Netlink::open(0)?, Interfaces::default());
    let mut deletions = deletions_of(&mut netlink, Listing::OURS)?;
    deletions
        .extend(rules::list(&mut netlink)?.into_iter().filter(rules::has_our_protocol).map(Message::DelRule));
    if let Some(error) = netlink.change_all(deletions)? {
        return Err(error).context("cannot delete Neap's routes and rules");
    }
    interfaces.reload(&mut netlink)?;
    let named = interfaces.indices().filter_map(|index| Some((index, interfaces.name(index)?)));
    for (index, name) in named.chain([(0, "default")]) {
        let present = Filter::read(name);
        let outcome = present.change(&mut netlink, (index, name), present.original());
        outcome.with_context(|| format!("cannot restore rp_filter and src_valid_mark on {name}"))?;
    }
    let mut devices = LinkMessage::default();
    devices.attributes.push(LinkAttribute::Group(DEVICE_GROUP));
    match netlink.change_one(Message::DelLink(devices)) {
        Err(error) if error.raw_os_error() == Some(libc::ENODEV) => {}
        outcome => outcome.context("cannot delete Neap's devices")?,
    }
    deed.map_or(Ok(()), Deed::give_up).context("cannot delete the nftables table")
}

fn deletions_of(netlink: &mut Netlink, listing: Listing) -> io::Result<Vec<Message>> {
    let mut deletions = Vec::new();
    listing.read(netlink, |mut route| {
        // The kernel lists flags, such as that of a dead route, which it takes in no request.
        route.header.flags = Default::default();
        route.attributes.retain(|it| !matches!(it, RouteAttribute::CacheInfo(_)));
        deletions.push(Message::DelRoute(route));
    })?;
    Ok(deletions)
}

/// Removes what only release 0.4.1 used: the routes in two tables, and its filters.
pub fn remove_outdated(netlink: &mut Netlink) -> io::Result<()> {
    for (family, table) in FAMILIES.into_iter().zip([632_899_996, 632_899_997]) {
        let deletions = deletions_of(netlink, Listing { family: Some(family), ..Listing::of_table(table) })?;
        netlink.change_all(deletions)?;
    }
    remove_filters(netlink)
}

/// Without that release's nftables table, its `tc` filters would drop packets. Their qdisc goes too, unless it has others.
fn remove_filters(netlink: &mut Netlink) -> io::Result<()> {
    let mut qdiscs = Vec::new();
    netlink.dump(Message::GetQdisc(TcMessage::default()), |message| {
        if let Message::NewQdisc(it) = message
            && it.attributes.contains(&TcAttribute::Kind("clsact".into()))
        {
            qdiscs.push(it.header);
        }
    })?;
    let message = |header| {
        let mut message = TcMessage::default();
        message.header = header;
        message
    };
    for qdisc in qdiscs {
        let (mut deletions, mut has_others) = (Vec::new(), false);
        for side in [TcHandle::MIN_EGRESS, TcHandle::MIN_INGRESS] {
            let mut request = TcMessage::default();
            (request.header.index, request.header.parent) =
                (qdisc.index, (u32::from(qdisc.parent.major) << 16 | u32::from(side)).into());
            netlink.dump(Message::GetFilter(request), |found| match found {
                Message::NewFilter(it) if [6327, 6328].contains(&(it.header.info >> 16)) => {
                    deletions.push(Message::DelFilter(message(it.header)))
                }
                _ => has_others = true,
            })?;
        }
        deletions.extend((!deletions.is_empty() && !has_others).then(|| Message::DelQdisc(message(qdisc))));
        netlink.change_all(deletions)?;
    }
    Ok(())
}
