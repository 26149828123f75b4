//! Hands control packets straight to the control thread, so that they wake no forwarding thread.
//!
//! A hello is answered with a count of the data that came before it, so it must not overtake any. While the daemon has
//! yet to read something from the link, control packets follow that through the socket. One in each second goes there
//! anyway. So a tunnel is given up if the host's firewall closes it, and a forwarding thread's delay is still measured.

use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::Relaxed;

use super::Arrived;
use super::datagram::{Aligned, Datagram};
use super::kernel::{self, Action, IS_XDP};
use crate::Link;
use crate::records::{Arrival, LONGEST_CONTROL, is_for_router, is_prompt};

/// Most control packets fit a record of this many bytes.
const SHORT: usize = 192;
const BY_SOCKET_EVERY_US: u64 = 1_000_000;

pub fn take(arrived: &Arrived<'_>, first: u8) -> Option<Action> {
    let Arrived { link, datagram, .. } = arrived;
    if datagram.is_run() {
        super::transit::divert_all(arrived);
        return None;
    }
    let caught_up = link.caught_up.load(Relaxed);
    let may_overtake = is_for_router(first)
        && link.passed_up.load(Relaxed) < caught_up
        && arrived.now.saturating_sub(caught_up) < BY_SOCKET_EVERY_US;
    if may_overtake && !is_witness(arrived) && datagram.verify().is_some() && post(arrived, first).is_some() {
        return Some(Action::Drop);
    }
    stamp(link, datagram, 0);
    None
}

/// The host's packets come without times, so a forwarding thread learns of its own stalls from the tunnels' datagrams.
/// While the host sends, a few control packets go by the socket for that.
fn is_witness(&Arrived { state, now, .. }: &Arrived<'_>) -> bool {
    let since = |time: &AtomicU64| now.saturating_sub(time.load(Relaxed));
    let is_due = since(&state.host_sent) < BY_SOCKET_EVERY_US
        && since(&state.witnessed) >= state.witness_gap.load(Relaxed);
    if is_due {
        state.witnessed.store(now, Relaxed);
    }
    is_due
}

/// Notes what had been relayed from the link before the datagram of this number, which goes to the socket.
#[inline(never)]
pub fn stamp(link: &Link, datagram: &Datagram, number: usize) {
    let (mut start, (at, length)) = (Aligned::<{ Link::STAMPED_BYTES }>::ZERO, datagram.place(number));
    if datagram.packet.load(at, &mut start.0, length).is_some() {
        link.stamp(&start.0, IS_XDP);
    }
}

#[inline(never)]
fn post(&Arrived { link, from, datagram, now, .. }: &Arrived<'_>, first: u8) -> Option<()> {
    let (relayed, received) = (link.relayed_in.get(), link.received_by_daemon.get());
    let arrival = Arrival {
        device: from.device,
        length: datagram.length as u32,
        at_us: now,
        data: [relayed[0] + received[0], relayed[1] + received[1]],
        addresses: datagram.addresses(),
    };
    let (packet, start, length) = (datagram.packet, datagram.start, datagram.length);
    if length <= SHORT {
        return kernel::post::<SHORT>(arrival, is_prompt(first), |room| packet.load(start, room, length));
    }
    let fill = |room: &mut [u8; LONGEST_CONTROL]| packet.load(start, room, length);
    (length <= LONGEST_CONTROL).then(|| kernel::post(arrival, is_prompt(first), fill))?
}
