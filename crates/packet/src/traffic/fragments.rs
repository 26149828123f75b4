//! Finds the flow of a fragment. Only a datagram's first fragment has the ports, so it leaves word for the others.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::FlowId;

use crate::IpPacket;
use crate::ip::mix;

/// A datagram's fragments come back to back, so few datagrams are under way at once.
const SLOTS: usize = 512;

/// What tells which datagram a fragment is of.
#[derive(Clone, Copy)]
pub struct Fragment {
    /// The datagram's, and then its two hosts'. A fragment that has overtaken the first goes with the last flow between
    /// them to send any.
    keys: [u64; 2],
    is_first: bool,
}

impl Fragment {
    pub fn of(packet: &IpPacket<'_>) -> Option<Self> {
        let transport = Some(packet.transport()).filter(|it| it.fragment)?;
        let hosts = packet.hash_with(0);
        Some(Self {
            keys: [mix(hosts, transport.identification.into()), hosts],
            is_first: !transport.bytes.is_empty(),
        })
    }
}

/// Each slot has the upper half of a key, and then a flow. A later key simply takes the slot.
pub struct Fragments([AtomicU64; SLOTS]);

impl Fragments {
    pub fn new() -> Self {
        Self([const { AtomicU64::new(0) }; SLOTS])
    }

    pub fn flow_of(&self, packet: &IpPacket<'_>) -> FlowId {
        let transport = packet.transport();
        let own = packet.hash_with(transport.protocol_and_ports()) as u32;
        let fragment = transport.fragment.then(|| Fragment::of(packet)).flatten();
        FlowId(fragment.map_or(own, |fragment| self.share(fragment, own)))
    }

    /// Gives a fragment the word of its datagram's first one, which leaves its `own`.
    pub fn share(&self, Fragment { keys, is_first }: Fragment, own: u32) -> u32 {
        let mut slots = keys.into_iter().map(|key| (&self.0[key as usize % SLOTS], key >> 32));
        if !is_first {
            let find =
                |(slot, key): (&AtomicU64, _)| Some(slot.load(Relaxed)).filter(|word| word >> 32 == key);
            return slots.find_map(find).unwrap_or(keys[1]) as u32;
        }
        slots.for_each(|(slot, key)| slot.store(key << 32 | u64::from(own), Relaxed));
        own
    }
}
