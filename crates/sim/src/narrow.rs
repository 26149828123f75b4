//! What the daemon does for control packets on a tunnel that drops large ones: it finds a size that passes, and cuts
//! them to that. Its probes for that are answered at once here, and take no room.

use neap_core::Time;
use neap_packet::pieces;
use neap_packet::sizing::{self, Sizing};
use smallvec::{SmallVec, smallvec};

use crate::wire::HEADER_BYTES;

#[derive(Clone, Default)]
pub struct Narrow(Option<Box<Sizing>>);

impl Narrow {
    /// The sizes on the tunnel of the packets that carry a datagram.
    pub fn sizes(&mut self, now: Time, datagram: &[u8], max_bytes: Option<usize>) -> SmallVec<[usize; 1]> {
        let whole = smallvec![datagram.len() + HEADER_BYTES];
        let Some(max_bytes) = max_bytes else {
            self.0 = None;
            return whole;
        };
        if !neap_core::is_control(datagram) {
            return whole;
        }
        let (sizing, mut answers) = (self.0.get_or_insert_default(), Vec::new());
        sizing.poll(now, datagram.len(), |probe| {
            answers.extend(sizing::answer(probe).filter(|_| probe.len() + HEADER_BYTES <= max_bytes));
        });
        answers.iter().for_each(|answer| sizing.answered(answer));
        let Some(limit) = sizing.limit().filter(|&limit| datagram.len() > limit) else { return whole };
        pieces::cut(datagram, 0, limit).map(|piece| piece.size() + HEADER_BYTES).collect()
    }
}
