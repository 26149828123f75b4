//! Remembers answers that depend only on a packet's two addresses, since searching prefixes costs more than that.

use crate::ip::{IpPacket, mix};

#[derive(Clone, Copy, PartialEq, Eq)]
struct Question {
    addresses: [u64; 4],
    /// The caller's context, and the IP version.
    context: u64,
}

/// The last two answers whose addresses have the same hash.
type Place<A> = [Option<(Question, A)>; 2];

pub(crate) struct PairCache<A, const PLACES: usize>(Box<[Place<A>]>);

impl<A: Copy, const PLACES: usize> PairCache<A, PLACES> {
    pub fn new() -> Self {
        Self(vec![[None; 2]; PLACES].into())
    }

    /// The `context`, of up to 63 bits, stands for all else that the answer depends on.
    #[inline(always)]
    pub fn recall(&mut self, context: u64, packet: &IpPacket<'_>, work_out: impl FnOnce() -> A) -> A {
        let addresses @ [a, b, c, d] = packet.address_words();
        let question = Question { addresses, context: context << 1 | u64::from(packet.is_v4()) };
        let place =
            &mut self.0[mix(a ^ b.rotate_left(32), (c ^ d.rotate_left(32)).swap_bytes()) as usize % PLACES];
        match *place {
            [Some((asked, answer)), _] | [_, Some((asked, answer))] if asked == question => answer,
            _ => {
                let answer = work_out();
                *place = [Some((question, answer)), place[0]];
                answer
            }
        }
    }
}
