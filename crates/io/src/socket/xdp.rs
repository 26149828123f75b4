//! Puts the kernel's relay into the drivers of the cards that built-in tunnels use, and decides which tunnels XDP sends by.
//! `tc` relays whatever XDP does not.
//!
//! A card keeps the program until the daemon ends, since attaching or detaching one makes some drivers reset their link.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;

use neap_api::control::XdpStatus;
use neap_api::text::Plain;
use neap_core::{Span, Time};
use neap_host::{Egresses, XdpFeatures};
use neap_plane::Tunnel;
use neap_sys::bpf;

const CHECK_EVERY: Span = Span::secs(1);
/// A longer frame may lie in several buffers.
const USUAL_MTU: u32 = 1500;
/// A tunnel leaves XDP once this share of its data is lost, at so many checks in a row of at least so many packets.
const LOSSY_PERCENT: u64 = 3;
const LOSSY_CHECKS: u32 = 3;
const LEAST_SENT: u64 = 10;
const LEFT_FOR: Span = Span::secs(10);

/// The pause before something that has failed is tried again. It doubles, until that has long been sound.
#[derive(Default)]
struct Backoff {
    until: Time,
    pause: Span,
}

impl Backoff {
    /// The longest pause, as a multiple of the first.
    const GROWTH: u64 = 64;

    fn fail(&mut self, now: Time, first: Span) {
        let is_forgiven = now - self.until > first * Self::GROWTH;
        self.pause = if is_forgiven { first } else { (self.pause * 2).clamp(first, first * Self::GROWTH) };
        self.until = now + self.pause;
    }
}

/// A driver drops in silence what XDP cannot send, so only the far end's counts show that. If the loss is the path's own,
/// the tunnel loses nothing more by taking `tc`.
#[derive(Default)]
pub struct Losses {
    weighed: Time,
    sent: u64,
    lost: u64,
    streak: u32,
    left: Backoff,
}

impl Losses {
    /// Takes the tunnel's totals, and says whether it may use XDP.
    fn allow(&mut self, now: Time, sent: u64, lost: u64) -> bool {
        let (more_sent, more_lost) = (sent.saturating_sub(self.sent), lost.saturating_sub(self.lost));
        if now - self.weighed >= CHECK_EVERY && more_sent >= LEAST_SENT {
            let is_lossy = 100 * more_lost > LOSSY_PERCENT * more_sent && now >= self.left.until;
            self.streak = if is_lossy { self.streak + 1 } else { 0 };
            (self.weighed, self.sent, self.lost) = (now, sent, lost);
            if self.streak == LOSSY_CHECKS {
                self.left.fail(now, LEFT_FOR);
            }
        }
        now >= self.left.until
    }
}

#[derive(Default)]
struct Card {
    link: Option<OwnedFd>,
    /// Why the last attempt to attach the program failed, and the MTU then.
    refusal: Option<(String, u32)>,
    attaching: Backoff,
    /// Why XDP cannot send by it.
    cannot_send: Option<&'static str>,
}

#[derive(Default)]
pub struct Cards {
    by_device: BTreeMap<u32, Card>,
    checked: Time,
    /// What has been found since the last [`Self::end_round`], and the tunnels in it that lose too much.
    status: XdpStatus,
    lossy: usize,
    logged: BTreeSet<String>,
}

impl Cards {
    /// Notes the devices that a tunnel's frames come in and leave by. Says whether XDP is to send those.
    pub fn serve(
        &mut self,
        now: Time,
        tunnel: &Tunnel,
        losses: &mut Losses,
        [uplink, egress]: [Option<u32>; 2],
    ) -> bool {
        let mut card = |device: Option<u32>| {
            let card = self.by_device.entry(device?).or_default();
            card.link.as_ref().map(|_| card.cannot_send)
        };
        self.status.receiving += usize::from(card(uplink).is_some());
        if card(egress) != Some(None) {
            return false;
        }
        let sends = losses.allow(now, tunnel.meter.sent.get().packets, tunnel.meter.lost.load(Relaxed));
        *if sends { &mut self.status.sending } else { &mut self.lossy } += 1;
        sends
    }

    /// Call this after all tunnels have been served. It may wait for the kernel's routing lock.
    pub fn end_round(&mut self, now: Time, program: BorrowedFd<'_>, egresses: &Egresses) -> XdpStatus {
        self.by_device.retain(|&device, _| egresses.name(device).is_some());
        if now - self.checked >= CHECK_EVERY {
            self.checked = now;
            self.check(now, program, egresses);
        }
        let mut status = std::mem::take(&mut self.status);
        for (&device, card) in &self.by_device {
            let problem = card.refusal.as_ref().map(|it| it.0.as_str()).or(card.cannot_send);
            let name = egresses.name(device).unwrap_or_default();
            status.problems.extend(problem.map(|problem| format!("{name}: {problem}")));
        }
        for problem in status.problems.iter().filter(|&it| self.logged.insert(it.clone())) {
            tracing::warn!("xdp: {}; relaying by tc instead", Plain(problem));
        }
        if let lossy @ 1.. = std::mem::take(&mut self.lossy) {
            status.problems.push(format!(
                "onto {lossy} of the tunnels: over {LOSSY_PERCENT}% of the data did not arrive"
            ));
        }
        status
    }

    fn check(&mut self, now: Time, program: BorrowedFd<'_>, egresses: &Egresses) {
        let read = || XdpFeatures::read().unwrap_or_default();
        let mut all = read();
        for (&device, card) in &mut self.by_device {
            let (mtu, features) =
                (egresses.mtu(device).unwrap_or(0), all.get(&device).copied().unwrap_or_default());
            card.link.take_if(|link| bpf::device_of(link).is_none());
            let is_due = now >= card.attaching.until || card.refusal.as_ref().is_some_and(|it| it.1 != mtu);
            if card.link.is_none() && is_due {
                card.attaching.fail(now, CHECK_EVERY);
                let link = match features.redirects() {
                    true => bpf::attach_in_driver(program, device),
                    false => Err(io::ErrorKind::Unsupported.into()),
                };
                card.refusal = link.as_ref().err().map(|error| (explain(error, features, mtu), mtu));
                // Many drivers can send only once they have a program.
                card.link = link.inspect(|_| all = read()).ok();
            }
            card.cannot_send = match all.get(&device).copied().unwrap_or_default() {
                features if !features.sends() => {
                    Some("its driver sends no XDP frames; a veth does once its peer has GRO on")
                }
                features if mtu > USUAL_MTU && !features.sends_jumbo() => {
                    Some("its driver sends no jumbo frames for XDP")
                }
                _ => None,
            };
        }
    }
}

/// The kernel gives a link's creator only a number, and drivers use those loosely.
fn explain(error: &io::Error, features: XdpFeatures, mtu: u32) -> String {
    match error.raw_os_error() {
        None => "its driver has no XDP that can relay; nor has a VLAN, a bridge or a tunnel".into(),
        Some(libc::EBUSY | libc::EEXIST) => "it has another XDP program".into(),
        _ if mtu > USUAL_MTU && !features.receives_jumbo() => {
            format!("its driver has no XDP for an MTU of {mtu}; most take up to 3,498")
        }
        _ => format!(
            "its driver refuses the program: {error}. It may need half as many queues (`ethtool -L`), LRO off or a \
             smaller MTU, and `dmesg` may say which"
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tunnel_leaves_xdp_only_while_it_keeps_losing_and_for_longer_each_time() {
        let left = |percent: fn(u64) -> u64| {
            let (mut losses, mut lost) = (Losses::default(), 0);
            let mut is_left = |&second: &u64| {
                lost += percent(second);
                !losses.allow(Time(0) + Span::secs(second), 100 * second, lost)
            };
            Vec::from_iter((1..40).filter(&mut is_left))
        };
        assert_eq!([left(|_| 3), left(|second| second % 3 * 50)], [[0; 0]; 2]);
        assert_eq!(left(|_| 4), Vec::from_iter((3..13).chain(15..35).chain(37..40)));
    }
}
