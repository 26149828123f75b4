//! The `tc` block that an operator may put many tunnels' ingress into, so that one filter runs the kernel's relay on all.
//!
//! Linux takes a tcx program off a device in tens of milliseconds, one device at a time, and changes no route meanwhile.
//! With thousands of tunnels on one machine, that is minutes. A block has no such cost.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use netlink_packet_core::DefaultNla;
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::tc::{TcAttribute, TcHandle, TcMessage, TcOption};

use crate::netlink::Netlink;

const BLOCK: u32 = 6327;

fn number(kind: u16, value: u32) -> DefaultNla {
    DefaultNla::new(kind, value.to_ne_bytes().into())
}

fn message(index: u32, parent: u32, handle: u32, kind: &str) -> TcMessage {
    let mut message = TcMessage::with_index(index.cast_signed());
    (message.header.parent, message.header.handle) = (parent.into(), handle.into());
    message.attributes.push(TcAttribute::Kind(kind.into()));
    message
}

/// Does what `tc qdisc add dev DEVICE ingress_block 6327 ingress` does.
pub fn join(netlink: &mut Netlink, device: u32) -> io::Result<()> {
    let mut qdisc = message(device, TcHandle::INGRESS.into(), 0xffff << 16, "ingress");
    qdisc.attributes.push(TcAttribute::IngressBlock(BLOCK));
    netlink.create(Message::NewQdisc(qdisc))
}

/// The devices that are in the block.
pub fn members(netlink: &mut Netlink) -> io::Result<BTreeSet<u32>> {
    let mut devices = BTreeSet::new();
    netlink.dump(Message::GetQdisc(TcMessage::default()), |message| {
        if let Message::NewQdisc(qdisc) = message
            && qdisc.attributes.contains(&TcAttribute::IngressBlock(BLOCK))
        {
            devices.insert(qdisc.header.index.cast_unsigned());
        }
    })?;
    Ok(devices)
}

/// Has the block run this program on IP packets, in place of an earlier daemon's.
pub fn set_program(netlink: &mut Netlink, program: BorrowedFd<'_>) -> io::Result<()> {
    let (any_block, program_file, flags, direct_action) = (u32::MAX, 6, 8, 1);
    // A priority has filters for only one protocol.
    [(BLOCK, libc::ETH_P_IPV6), (BLOCK + 1, libc::ETH_P_IP)].into_iter().try_for_each(
        |(priority, protocol)| {
            let mut filter = message(any_block, BLOCK, 1, "bpf");
            filter.header.info = priority << 16 | u32::from((protocol as u16).to_be());
            let options =
                [number(program_file, program.as_raw_fd().cast_unsigned()), number(flags, direct_action)];
            filter.attributes.push(TcAttribute::Options(options.map(TcOption::Other).into()));
            netlink.change_one(Message::NewFilter(filter))
        },
    )
}
