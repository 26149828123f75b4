//! Reads the host and each tunnel that carries traffic once a second, for the history's readings.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use jiff::SignedDuration;
use neap_api::control::DataCounters;
use neap_api::control::history::{Entry, Event};
use neap_api::control::reading::{HostReading, TunnelReading};
use neap_api::control::sla::Reason;
use neap_api::units::MBIT;
use neap_core::{LinkId, Span, Time, Usage};

use super::observed::{Observed, rounded};
use crate::context::Context;
use crate::peers::Peers;

const READ_EVERY: Span = Span::secs(1);
/// A packet's delay and loss show only in later hellos, so a tunnel is read for this long after its last packet.
const BUSY_FOR: Span = Span::secs(3);
/// A shorter wait harmed nobody if no tunnel carried anything. A longer one may be why none did.
const LONG_WAIT: Span = Span::secs(1);
/// The device keeps no times. If datagrams have waited this long to be read, so may the packets there.
pub(super) const LATE: Span = Span::millis(100);

/// The running counts at the last reading.
pub struct Gauges {
    read: Time,
    tunnels: BTreeMap<LinkId, Counts>,
    /// The packets that the host had taken from its device or given to it.
    through_device: u64,
    /// The device outlives a daemon, so its count is `None` until it has been read once.
    pub device_drops: Option<u64>,
    /// The sum of what the kernel has reported.
    pub seal_drops: u64,
    /// The host's refusals, the seal's, and the other drops but the device's.
    drops: [u64; 3],
    /// Why packets may have fared worse in the device than their stamps show.
    pub troubles: BTreeSet<Reason>,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    /// Tells the peer from an earlier one on the same link.
    serial: u64,
    sent: u64,
    received: u64,
    dropped: u64,
    busy_until: Time,
}

fn millis(span: Span) -> f64 {
    rounded(span.as_secs() * 1e3)
}

fn fullness(usage: Usage) -> Option<f64> {
    let Usage { offered, capacity, measured, .. } = usage.without_hint();
    (measured && capacity > 0.0).then(|| rounded(offered / capacity))
}

/// The packets that the host has dropped to somebody's harm: for their addresses, and for other reasons.
/// Every counter is named, so that a new one must be judged.
fn harmful_drops(totals: &DataCounters) -> [u64; 2] {
    let &DataCounters {
        overload_drops,
        stale_drops,
        send_drops,
        guard_drops,
        no_transit_drops,
        not_ours_drops,
        source_drops,
        tenant_drops,
        session_drops,
        key_drops,
        unsealed_drops,
        nested_drops,
        device_errors,
        // These cost no packet.
        originated: _,
        relayed: _,
        delivered: _,
        eliminated: _,
        copy_drops: _,
        // Stray packets and traceroutes end so all the time. If real traffic does, its ingress notes the loss.
        no_route_drops: _,
        ttl_drops: _,
        unopened_drops: _,
        link_local_drops: _,
        // Those of the host's own packets are counted apart. A relay's mean that a tunnel has failed, which is told anyway.
        rule_drops: _,
        // If these were a peer's data, the reading of its tunnel has them as lost.
        congestion_drops: _,
        malformed_drops: _,
        stranger_drops: _,
        unauthentic_drops: _,
        replay_drops: _,
        checksum_drops: _,
        piece_drops: _,
        pace_drops: _,
        lost_in_tunnels: _,
        // The kernel is asked for these.
        device_drops: _,
    } = totals;
    let failed = overload_drops + stale_drops + send_drops + session_drops + nested_drops + device_errors;
    [
        not_ours_drops + source_drops + tenant_drops,
        failed + guard_drops + no_transit_drops + key_drops + unsealed_drops,
    ]
}

impl Gauges {
    pub fn new(now: Time, device_drops: Option<u64>) -> Self {
        Self {
            read: now,
            tunnels: BTreeMap::new(),
            through_device: 0,
            device_drops,
            seal_drops: 0,
            drops: [0; 3],
            troubles: BTreeSet::new(),
        }
    }

    pub fn are_due(&self, now: Time) -> bool {
        now - self.read >= READ_EVERY
    }

    /// The readings since the last call: the host's, and the tunnels'.
    pub fn read(
        &mut self,
        cx: &mut Context,
        now: Time,
        peers: &Peers,
        is_drained: bool,
    ) -> (Entry, Vec<Entry>) {
        let hellos = peers.iter().map(|(link, _)| cx.router.take_observed(link)).collect();
        let seen = Observed::new(cx, now, peers);
        let lasted = now - std::mem::replace(&mut self.read, now);
        let (end, lasted_s) = (seen.time, lasted.as_secs());
        let time = end.checked_sub(SignedDuration::from_secs_f64(lasted_s)).unwrap_or(end);
        let tunnels = self.read_tunnels(seen, hellos);
        let entry = |(link, reading)| Entry {
            time,
            tunnel: Some(seen.peers.get(link).name.clone()),
            node: seen.router.last_neighbour(link).map(|id| seen.named(id)),
            event: Event::TunnelReading { lasted_s, reading },
        };
        let tunnels = Vec::from_iter(tunnels.into_iter().map(entry));
        let reading = self.read_host(seen, !tunnels.is_empty(), is_drained);
        let host = Entry { time, tunnel: None, node: None, event: Event::HostReading { lasted_s, reading } };
        (host, tunnels)
    }

    fn read_tunnels(
        &mut self,
        seen: Observed<'_>,
        hellos: Vec<neap_core::Observed>,
    ) -> Vec<(LinkId, TunnelReading)> {
        let now = seen.now;
        let (mut readings, mut uplinks) = (Vec::new(), BTreeMap::new());
        for ((link, peer), observed) in seen.peers.iter().zip(hellos) {
            seen.plane.totals.lost_in_tunnels.fetch_add(observed.lost, Relaxed);
            peer.meter.lost.fetch_add(observed.lost, Relaxed);
            let counts = self.tunnels.entry(link).or_default();
            if counts.serial != peer.serial {
                *counts = Counts { serial: peer.serial, ..Counts::default() };
            }
            let before = *counts;
            (counts.sent, counts.received) =
                (peer.meter.sent.get().packets, peer.meter.received.get().packets);
            if (counts.sent, counts.received, observed.lost) != (before.sent, before.received, 0) {
                counts.busy_until = now + BUSY_FOR;
            }
            if now >= counts.busy_until {
                continue;
            }
            counts.dropped = peer.meter.backlog.totals().dropped.packets;
            let dropped = counts.dropped.saturating_sub(before.dropped);
            let own = seen.router.usage(now, link).unwrap_or_default();
            let uplink = own
                .uplink
                .and_then(|id| *uplinks.entry(id).or_insert_with(|| seen.router.uplink_usage(now, id)));
            let reading = TunnelReading {
                round_trip_ms: observed.longest_round_trip.map(millis),
                excess_ms: millis(observed.excess),
                packets: counts.sent.saturating_sub(before.sent) + dropped,
                lost: observed.lost + dropped,
                loss: 0.0,
                mbit: rounded(own.offered / MBIT),
                fullness: uplink.into_iter().chain([own]).filter_map(fullness).reduce(f64::max),
                drained: peer.drained,
            };
            readings.push((link, reading));
        }
        readings
    }

    fn read_host(&mut self, seen: Observed<'_>, carries_traffic: bool, is_drained: bool) -> HostReading {
        let totals = seen.plane.totals.read();
        let [refused, failed] = harmful_drops(&totals);
        let refused = refused + seen.plane.traffic.rule_totals.dropped_packets();
        let drops = [refused, self.seal_drops, failed + seen.plane.socket_drops()];
        let before = std::mem::replace(&mut self.drops, drops);
        let [refused, sealed, mut dropped] = [0, 1, 2].map(|at| drops[at].saturating_sub(before[at]));
        // The seal does not say whose packets it has stopped.
        let refused_flows =
            (refused > 0).then(|| seen.plane.traffic.refused.take()).flatten().filter(|_| sealed == 0);
        // The device drops nothing unless it is in use, so an idle node reads no file.
        let through_device =
            totals.originated + totals.delivered + totals.stale_drops + totals.no_route_drops;
        let is_used = std::mem::replace(&mut self.through_device, through_device) != through_device;
        if is_used || self.device_drops.is_none() {
            let drops = seen.device_drops();
            let new = self.device_drops.replace(drops).map_or(0, |before| drops.saturating_sub(before));
            self.troubles.extend((new > 0).then_some(Reason::HostDrops));
            dropped += new;
        }
        let wait = Some(seen.plane.waits.take_longest()).filter(|&wait| carries_traffic || wait >= LONG_WAIT);
        self.troubles.extend((is_used && wait >= Some(LATE)).then_some(Reason::HostLate));
        HostReading {
            wait_ms: wait.map_or(0.0, millis),
            host_delay_ms: millis(seen.router.host_delay()),
            dropped: dropped + refused + sealed,
            refused: refused + sealed,
            refused_flows,
            drained: is_drained,
        }
    }
}
