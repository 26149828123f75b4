//! Finds the flow of a fragment. Only a datagram's first fragment has the ports, so it leaves word for the others.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::FlowId;

use crate::IpPacket;
use crate::ip::mix;

/// A datagram's fragments come back to back, so few datagrams are under way at once.
const SLOTS: usize = 512;

/// Each slot has the upper half of a key, and then a flow. A later key simply takes the slot.
pub struct Fragments([AtomicU64; SLOTS]);

impl Fragments {
    pub fn new() -> Self {
        Self([const { AtomicU64::new(0) }; SLOTS])
    }

    pub fn flow_of(&self, packet: &IpPacket<'_>) -> FlowId {
        let transport = packet.transport();
        let own = packet.hash_with(transport.protocol_and_ports()) as u32;
        if !transport.fragment {
            return FlowId(own);
        }
        // A fragment that has overtaken the first goes with the last flow between the two hosts to send any.
        let hosts = packet.hash_with(0);
        let keys = [mix(hosts, transport.identification.into()), hosts];
        let mut slots = keys.into_iter().map(|key| (&self.0[key as usize % SLOTS], key >> 32));
        if transport.bytes.is_empty() {
            let find =
                |(slot, key): (&AtomicU64, _)| Some(slot.load(Relaxed)).filter(|word| word >> 32 == key);
            return FlowId(slots.find_map(find).unwrap_or(hosts) as u32);
        }
        slots.for_each(|(slot, key)| slot.store(key << 32 | u64::from(own), Relaxed));
        FlowId(own)
    }
}
