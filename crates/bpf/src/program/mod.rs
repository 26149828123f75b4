//! The program, which sees each packet that arrives on an `interface` tunnel.
//!
//! It relays the ordinary packets that are for other nodes, and hands control packets to the control thread. All else goes
//! on, unchanged, through the host's firewall to the daemon's socket. In these modules `None` means just that.
//!
//! The kernel gives a program 512 bytes of stack. So the work is divided among functions that are never inlined and never
//! call each other. Together with any one of them, the main function must stay within that.

mod control;
mod datagram;
#[allow(unsafe_code)]
mod kernel;
mod senders;
mod transit;

use core::sync::atomic::Ordering::Relaxed;

use self::datagram::Datagram;
use self::kernel::{Action, Packet};
use crate::{End, Link, State};

/// A datagram from a neighbour that is inside an epoch, or a run of such datagrams.
struct Arrived<'a> {
    state: &'a State,
    link: &'a Link,
    from: End,
    datagram: &'a Datagram,
    now: u64,
}

fn take(state: &State, packet: Packet) -> Option<Action> {
    let mut datagram = Datagram::new(packet);
    datagram.read()?;
    let link = state.link(kernel::link_of(packet.device())?)?;
    let from = End::unpack(link.inbound.load(Relaxed));
    let now = (kernel::boot_time_ns() / 1000).wrapping_add_signed(state.clock_lead_us.load(Relaxed));
    let arrived = Arrived { state, link, from, datagram: &datagram, now };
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
