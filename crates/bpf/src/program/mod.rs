//! The program, which sees each packet that arrives on an `interface` tunnel, or on an uplink that brings hop messages.
//!
//! It relays the ordinary packets that are for other nodes, and hands control packets to the control thread. All else goes
//! on, unchanged, through the host's firewall to the daemon's socket. In these modules `None` means just that.
//!
//! The kernel gives a program 512 bytes of stack. So the work is divided among functions that are never inlined and never
//! call each other. Together with any one of them, the main function must stay within that. Linux 6.6 rounds
//! each of the two up to a multiple of 32 bytes, and the newest kernels do not check, so a test of `neap-relay` does.
//! What concerns built-in tunnels is in further programs, the [stages](kernel::Stage), which a node may do without.
//!
//! The program for XDP is the stage that takes hop messages. It relays those that leave by a card that XDP can send by, and
//! passes all else on to the program for `tc`, which then deals with it as ever.
#![cfg_attr(xdp, allow(dead_code))]

mod control;
mod datagram;
mod frame;
mod hops;
#[allow(unsafe_code)]
mod kernel;
mod senders;
mod transit;
mod workspace;

use core::sync::atomic::Ordering::Relaxed;

use self::datagram::Datagram;
use self::kernel::{Action, Packet, Stage};
use crate::{End, Link, State};

/// A datagram from a neighbour that is inside an epoch, or a run of such datagrams.
struct Arrived<'a> {
    state: &'a State,
    number: u32,
    /// The lower half of its counter, if it is a hop message.
    counter: u32,
    link: &'a Link,
    from: End,
    datagram: &'a Datagram,
    now: u64,
}

impl<'a> Arrived<'a> {
    /// It has just come by the link of this number.
    fn new(state: &'a State, number: u32, datagram: &'a Datagram) -> Option<Self> {
        let link = state.link(number)?;
        let now = (kernel::boot_time_ns() / 1000).wrapping_add_signed(state.clock_lead_us.load(Relaxed));
        Some(Self {
            state,
            number,
            counter: 0,
            link,
            from: End::unpack(link.inbound.load(Relaxed)),
            datagram,
            now,
        })
    }
}

fn take(state: &State, packet: Packet) -> Option<Action> {
    let Some(number) = kernel::link_of(packet.device()) else { return packet.go_to(Stage::FromBuiltIn) };
    let mut datagram = Datagram::new(packet);
    let is_whole = datagram.read().is_some();
    if !is_whole && datagram.first_fragment().is_some() && datagram.is_of(state.link(number)?) {
        // The host puts the fragments together for the daemon, and nothing tells whose flow they are of.
        transit::divert_all(&Arrived::new(state, number, &datagram)?);
        return None;
    }
    if !is_whole || !datagram.is_plain {
        return packet.go_to(Stage::FromBuiltIn);
    }
    let arrived @ Arrived { link, from, now, .. } = Arrived::new(state, number, &datagram)?;
    let action = match packet.get(datagram.start)? {
        _ if from.device != packet.device() || !datagram.is_of(link) => None,
        [first @ ..0x80] => control::take(&arrived, first),
        _ => transit::take(&arrived),
    };
    if action.is_none() {
        link.passed_up.store(now, Relaxed);
    }
    action
}
