//! Lets a datagram's fragments fare alike. Only the first has the ports, so it leaves word for the others.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::ip::{IpView, mix};

/// A datagram's fragments come back to back, so few datagrams are under way at once.
const SLOTS: usize = 512;

/// What tells which datagram a fragment is of.
#[derive(Clone, Copy)]
pub struct Fragment {
    /// The datagram's, and then its two hosts'. A fragment that has overtaken the first goes with the last flow between
    /// them to send any.
    keys: [u32; 2],
    is_first: bool,
}

impl Fragment {
    pub fn of(packet: IpView<'_>) -> Option<Self> {
        let transport = Some(packet.transport()).filter(|it| it.fragment)?;
        let hosts = packet.hash_with(0);
        Some(Self {
            keys: [mix(hosts, transport.identification.into()) as u32, hosts as u32],
            is_first: !transport.bytes.is_empty(),
        })
    }
}

/// Each slot has a key, and then the word that was left for it. A later key simply takes the slot. The slots are
/// made for the first fragment.
pub struct Fragments(LazyLock<Box<[AtomicU64; SLOTS]>>);

impl Fragments {
    pub fn new() -> Self {
        Self(LazyLock::new(|| Box::new([const { AtomicU64::new(0) }; SLOTS])))
    }

    /// Gives a later fragment the word that its datagram's first one left, and any other packet its `own`.
    /// A packet inside VXLAN or Geneve may be a fragment at both `levels`, of which the inner comes first.
    #[inline]
    pub fn share(&self, levels: [Option<Fragment>; 2], own: u32) -> u32 {
        let own = levels[0].map_or(own, |inner| self.share_one(inner, own));
        levels[1].map_or(own, |outer| self.share_one(outer, own))
    }

    fn share_one(&self, Fragment { keys, is_first }: Fragment, own: u32) -> u32 {
        let mut slots = keys.into_iter().map(|key| (&self.0[key as usize % SLOTS], u64::from(key)));
        if !is_first {
            let find =
                |(slot, key): (&AtomicU64, _)| Some(slot.load(Relaxed)).filter(|word| word >> 32 == key);
            return slots.find_map(find).map_or(own, |word| word as u32);
        }
        slots.for_each(|(slot, key)| slot.store(key << 32 | u64::from(own), Relaxed));
        own
    }
}
