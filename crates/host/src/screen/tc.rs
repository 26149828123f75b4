//! Puts the screen's filters on the interfaces' `clsact` qdiscs.

use std::collections::BTreeMap;
use std::io;

use netlink_packet_core::DefaultNla;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::tc::{TcAttribute, TcHandle, TcMessage, TcOption};

use super::Filters;
use super::program::Program;
use crate::netlink::Netlink;
use crate::nftables::Version;

const CLSACT: &str = "clsact";
/// The place of that qdisc, which an `ingress` qdisc may have taken.
const HOOK: TcHandle = TcHandle::CLSACT;

/// Makes these the only filters of ours. One that fails does not keep the others from being written.
/// `made` hears of each interface that is given its qdisc.
pub fn write(netlink: &mut Netlink, filters: &Filters, mut made: impl FnMut(u32)) -> io::Result<()> {
    let mut has_clsact = BTreeMap::new();
    netlink.dump(Message::GetQdisc(TcMessage::default()), |message| {
        if let Message::NewQdisc(it) = message
            && it.header.parent == HOOK
        {
            has_clsact
                .insert(it.header.index as u32, it.attributes.contains(&TcAttribute::Kind(CLSACT.into())));
        }
    })?;
    let places =
        has_clsact.iter().filter(|it| *it.1).flat_map(|it| Version::BOTH.map(|version| (*it.0, version)));
    netlink
        .change_all(places.filter(|it| !filters.contains_key(it)).map(|it| Message::DelFilter(filter(it))))?;
    let mut add = |place: (u32, Version), program| {
        match has_clsact.get(&place.0) {
            Some(true) => {}
            Some(false) => return Err(io::Error::other("it has an ingress qdisc; use clsact in its place")),
            None => {
                let mut qdisc = message(place.0, HOOK, CLSACT);
                qdisc.header.handle = (u32::from(HOOK.major) << 16).into();
                netlink.create(Message::NewQdisc(qdisc))?;
                has_clsact.insert(place.0, true);
                made(place.0);
            }
        }
        netlink.change_one(Message::NewFilter(running(filter(place), program)))
    };
    let outcomes = Vec::from_iter(filters.iter().map(|(&place, program)| add(place, program)));
    outcomes.into_iter().collect()
}

fn message(index: u32, parent: TcHandle, kind: &str) -> TcMessage {
    let mut message = TcMessage::default();
    (message.header.index, message.header.parent) = (index as _, parent);
    message.attributes.push(TcAttribute::Kind(kind.into()));
    message
}

fn filter((index, version): (u32, Version)) -> TcMessage {
    let mut message =
        message(index, (u32::from(HOOK.major) << 16 | u32::from(TcHandle::MIN_EGRESS)).into(), "bpf");
    let (preference, protocol) = version.pick((6327, libc::ETH_P_IP), (6328, libc::ETH_P_IPV6));
    message.header.info = preference << 16 | u32::from((protocol as u16).to_be());
    message
}

fn running(mut filter: TcMessage, program: &Program) -> TcMessage {
    // These are `TCA_BPF_OPS_LEN`, `TCA_BPF_OPS`, and `TCA_BPF_FLAGS` with the flag that makes the result the verdict.
    let options = [
        (4, (program.len() as u16).to_ne_bytes().into()),
        (5, program.iter().flat_map(|it| it.bytes()).collect()),
        (8, 1_u32.to_ne_bytes().into()),
    ];
    filter.header.handle = 1.into();
    filter.attributes.push(TcAttribute::Options(
        options.map(|(kind, value)| TcOption::Other(DefaultNla::new(kind, value))).into(),
    ));
    filter
}
