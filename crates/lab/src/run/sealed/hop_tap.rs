//! Stands in the middle of one direction's hop keys, as the [wiretap](crate::run::wiretap) does for WireGuard's.
//!
//! Each daemon agrees on a secret with the lab, by the offers and answers that it meant for the other. A message keeps its
//! index and its counter, and only its header is masked anew.

use std::collections::VecDeque;
use std::ops::Range;

use boringtun::x25519::{PublicKey, StaticSecret};
use neap_tunnel::{HopCipher, hop_front};

/// How an offer and an answer begin. The offered key follows, and in an answer the answering key and the index.
pub const OFFER: [u8; 2] = [0x72, 0x81];
pub const ANSWER: [u8; 2] = [0x73, 0x81];
/// A receiver keeps no more secrets either.
const KEPT: usize = 4;

type Share = [u8; 32];

struct Secret {
    index: u32,
    senders: HopCipher,
    receivers: HopCipher,
}

/// The newest of each come first.
#[derive(Default)]
pub struct HopTap {
    /// The keys that the sender has offered, each with the lab's that stands in for it.
    offers: VecDeque<(Share, Share)>,
    secrets: VecDeque<Secret>,
}

/// It follows from the sender's key, so an offer that is repeated stays the same.
fn stand_in(offered: Share) -> StaticSecret {
    offered.into()
}

impl HopTap {
    pub fn pass_offer(&mut self, offer: &mut [u8]) -> Option<()> {
        let share: &mut Share = offer[OFFER.len()..].first_chunk_mut()?;
        let pair = (*share, PublicKey::from(&stand_in(*share)).to_bytes());
        self.offers.retain(|it| *it != pair);
        self.offers.push_front(pair);
        self.offers.truncate(KEPT);
        *share = pair.1;
        Some(())
    }

    pub fn pass_answer(&mut self, answer: &mut [u8]) -> Option<()> {
        let (&[ours, answered], &index) =
            (answer[ANSWER.len()..].as_chunks().0.first_chunk()?, answer.last_chunk()?);
        let (offered, _) = *self.offers.iter().find(|it| it.1 == ours)?;
        let shared = |theirs: Share| stand_in(offered).diffie_hellman(&theirs.into()).to_bytes();
        let (index, receivers) = (u32::from_le_bytes(index), HopCipher::new(answer, &shared(answered)));
        answer[ANSWER.len()..][..2 * size_of::<Share>()].copy_from_slice([offered, ours].as_flattened());
        self.secrets.retain(|it| it.index != index);
        self.secrets.push_front(Secret {
            index,
            senders: HopCipher::new(answer, &shared(offered)),
            receivers,
        });
        self.secrets.truncate(KEPT);
        Some(())
    }

    /// Unmasks the sender's message, and says where its datagram lies.
    pub fn reveal(&self, message: &mut [u8]) -> Option<Range<usize>> {
        let front = hop_front(message)?;
        self.secrets.iter().find(|it| it.index == front.index)?.senders.reveal(front, message)
    }

    /// Masks such a message for the receiver.
    pub fn conceal(&self, message: &mut [u8]) -> Option<()> {
        let front = hop_front(message)?;
        self.secrets.iter().find(|it| it.index == front.index).map(|it| it.receivers.conceal(front, message))
    }
}
