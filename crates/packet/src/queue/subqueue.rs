//! One flow's packets, and what is done about those that wait too long.
//!
//! TCP and heavy QUIC flows are *elastic*, and are held back by CoDel (RFC 8289), with a mark if they ask for one. Other traffic
//! is not expected to slow down, so what waits too long is simply dropped.

use neap_core::{BULK_SHARE, Rate, Span, Time};

use super::offer::Offer;
use super::store::{Ends, Store};

/// The least that may be sent in one turn: a full packet.
pub(super) const QUANTUM: i32 = 1500;
pub(super) const FEW_PACKETS: u64 = 8 * QUANTUM as u64;
/// Three times CoDel's usual target and twice its interval. Tunnels cross oceans, and only bulk waits this long.
const TARGET: Span = Span::millis(15);
const INTERVAL: Span = Span::millis(200);
/// How long a packet that is not elastic may wait in a burst, and once its subqueue has stood for [`BURST_LASTS`].
pub(super) const BURST_WAIT: Span = Span::millis(100);
pub const LONGEST_WAIT: Span = Span::millis(30);
const BURST_LASTS: Span = Span::secs(1);
/// Data that waited this long sat out a pause, and the epoch that it came in is probably over.
pub const STALE_AFTER: Span = Span::secs(1);

#[derive(Default)]
pub(super) struct Subqueue {
    pub ends: Ends,
    pub packets: usize,
    pub deficit: i32,
    pub listed: bool,
    /// When it joined the end of the old subqueues.
    pub queued: Time,
    pub elastic: bool,
    /// Since when every packet has waited longer than [`TARGET`].
    standing: Option<Time>,
    signals: u32,
    next_signal: Time,
    /// Bytes since the last census, and whether that found the flow to be bulk.
    pub recent: u64,
    pub bulk: bool,
}

impl Subqueue {
    /// Counts a packet, and says whether it is bulk, given `all` the bytes that the queue was lately offered.
    pub fn offered(&mut self, packet: Offer, size: usize, all: f64) -> bool {
        self.recent += size as u64;
        self.elastic = packet.id.is_tcp() || packet.is_quic && (self.bulk || !self.is_sparse());
        self.elastic && self.bulk || self.takes_much_of(all)
    }

    /// Whether it has sent only a few packets since the last census.
    pub fn is_sparse(&self) -> bool {
        self.recent <= FEW_PACKETS
    }

    fn takes_much_of(&self, all: f64) -> bool {
        self.elastic && !self.is_sparse() && self.recent as f64 > BULK_SHARE * all
    }

    /// Gives the bytes since the last census, if the flow is bulk.
    pub fn take_census(&mut self, all: f64) -> Option<u64> {
        self.bulk = self.takes_much_of(all);
        Some(std::mem::take(&mut self.recent)).filter(|_| self.bulk)
    }

    /// Takes the first packet that is not to be dropped.
    pub fn take(&mut self, now: Time, rate: Rate, store: &mut Store) -> Option<usize> {
        loop {
            let (slot, since) = store.pop(&mut self.ends)?;
            self.packets -= 1;
            if since >= store.stale_before && self.keeps(now, now - since, rate, store, slot) {
                return Some(slot);
            }
            store.count_drop(store.size(slot));
        }
    }

    fn keeps(&mut self, now: Time, waited: Span, rate: Rate, store: &mut Store, slot: usize) -> bool {
        // Light flows can keep the heaviest waiting while the queue as a whole is short. Then no drop is needed.
        let short = (store.held.memory() as f64) < (FEW_PACKETS as f64).min(rate * LONGEST_WAIT.as_secs());
        if short && !self.elastic {
            return true;
        }
        // Among many sparse flows each packet is alone in its subqueue, and yet waits behind all the others.
        let crowded = !self.elastic
            && waited.as_secs() * rate > FEW_PACKETS as f64
            && waited.as_secs() * if self.is_sparse() { store.blur() } else { 1.0 } > BURST_WAIT.as_secs();
        if crowded {
            return false;
        }
        let patience = if self.elastic { store.patience } else { 1.0 };
        // On a slow tunnel even a lone packet waits long, and dropping it would shorten nothing.
        self.standing = (waited.as_secs() > patience * TARGET.as_secs() && self.packets > 0)
            .then(|| self.standing.unwrap_or(now));
        match self.standing.map(|since| now - since) {
            None => true,
            Some(stood) if self.elastic => !self.signal_is_due(now, stood) || store.mark_congested(slot),
            Some(stood) => waited <= if stood < BURST_LASTS { BURST_WAIT } else { LONGEST_WAIT },
        }
    }

    /// CoDel's control law: the longer the subqueue stands, the closer the signals.
    fn signal_is_due(&mut self, now: Time, stood: Span) -> bool {
        if stood < INTERVAL || now < self.next_signal {
            return false;
        }
        // Each interval that has passed without a signal halves the count.
        let rested = ((now - self.next_signal).0 / INTERVAL.0).min(31);
        self.signals = (self.signals >> rested).saturating_add(1);
        self.next_signal = now + Span((INTERVAL.0 as f64 / f64::from(self.signals).sqrt()) as u64);
        true
    }
}
