//! The node's counts of packets, by what became of them.

use std::ops::Deref;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_api::control::DataCounters;
use neap_packet::Fate;
use neap_tunnel::Refused;

use crate::backend::Dropped;

pub fn bump(counter: &AtomicU64, by: usize) {
    counter.fetch_add(by as u64, Relaxed);
}

/// What has become of all packets since the start.
#[derive(Default)]
pub struct Totals(DataCounters<AtomicU64>);

impl Deref for Totals {
    type Target = DataCounters<AtomicU64>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Totals {
    pub fn refuse(&self, why: Refused) {
        bump(if why == Refused::Replayed { &self.replay_drops } else { &self.unauthentic_drops }, 1);
    }

    pub fn add(&self, Dropped { refused, late, .. }: Dropped) {
        let counts = [(&self.send_drops, refused), (&self.stale_drops, late)];
        counts.into_iter().filter(|&(_, more)| more > 0).for_each(|(counter, more)| bump(counter, more));
    }

    pub(crate) fn count(&self, fate: Fate, packets: usize) {
        let counter = match fate {
            Fate::Originated => &self.originated,
            Fate::Relayed => &self.relayed,
            Fate::Delivered => &self.delivered,
            Fate::Ignored => return,
            Fate::Malformed => &self.malformed_drops,
            Fate::Stale => &self.stale_drops,
            Fate::NoRoute => &self.no_route_drops,
            Fate::NoTransit => &self.no_transit_drops,
            Fate::Revisit => &self.guard_drops,
            Fate::Expired => &self.ttl_drops,
            Fate::NotOurs => &self.not_ours_drops,
            Fate::ForeignSource => &self.source_drops,
            Fate::Forbidden => &self.tenant_drops,
            Fate::Disallowed | Fate::Pending => &self.rule_drops,
            Fate::LinkLocal => &self.link_local_drops,
            Fate::Eliminated => &self.eliminated,
            Fate::CopyDropped => &self.copy_drops,
            Fate::NoSession => &self.session_drops,
            Fate::NoKey => &self.key_drops,
            Fate::Unsealed => &self.unsealed_drops,
            Fate::Unopened => &self.unopened_drops,
            Fate::Replayed => &self.replay_drops,
            Fate::Congested => &self.congestion_drops,
        };
        bump(counter, packets);
    }

    pub fn read(&self) -> DataCounters {
        DataCounters {
            originated: self.originated.load(Relaxed),
            relayed: self.relayed.load(Relaxed),
            delivered: self.delivered.load(Relaxed),
            eliminated: self.eliminated.load(Relaxed),
            copy_drops: self.copy_drops.load(Relaxed),
            session_drops: self.session_drops.load(Relaxed),
            key_drops: self.key_drops.load(Relaxed),
            unsealed_drops: self.unsealed_drops.load(Relaxed),
            unopened_drops: self.unopened_drops.load(Relaxed),
            guard_drops: self.guard_drops.load(Relaxed),
            no_route_drops: self.no_route_drops.load(Relaxed),
            no_transit_drops: self.no_transit_drops.load(Relaxed),
            ttl_drops: self.ttl_drops.load(Relaxed),
            not_ours_drops: self.not_ours_drops.load(Relaxed),
            source_drops: self.source_drops.load(Relaxed),
            tenant_drops: self.tenant_drops.load(Relaxed),
            rule_drops: self.rule_drops.load(Relaxed),
            link_local_drops: self.link_local_drops.load(Relaxed),
            congestion_drops: self.congestion_drops.load(Relaxed),
            stale_drops: self.stale_drops.load(Relaxed),
            malformed_drops: self.malformed_drops.load(Relaxed),
            stranger_drops: self.stranger_drops.load(Relaxed),
            unauthentic_drops: self.unauthentic_drops.load(Relaxed),
            replay_drops: self.replay_drops.load(Relaxed),
            nested_drops: self.nested_drops.load(Relaxed),
            overload_drops: self.overload_drops.load(Relaxed),
            checksum_drops: self.checksum_drops.load(Relaxed),
            pace_drops: self.pace_drops.load(Relaxed),
            piece_drops: self.piece_drops.load(Relaxed),
            send_drops: self.send_drops.load(Relaxed),
            device_errors: self.device_errors.load(Relaxed),
            device_drops: self.device_drops.load(Relaxed),
            lost_in_tunnels: self.lost_in_tunnels.load(Relaxed),
        }
    }
}
