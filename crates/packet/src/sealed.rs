//! The payload of a packet that is sealed from end to end. [`neap_sealing`] has the keys.
//!
//! It starts with the seal's *mark*, which names the session and counts its packets. Then come the encrypted IP packet and
//! the tag. The tag also vouches for all of the header that no relay may change. The key stands for the ingress.

use std::ops::Range;

use neap_header::{Fixed, SEAL_MARK, WORD};
use neap_sealing::{SealingKey, TRAILER, Trailer};

/// What sealing adds to a packet.
pub const OVERHEAD: usize = TRAILER;
const TAG: usize = TRAILER - SEAL_MARK;
/// A seal binds at most so many bytes. That leaves options twice the room that an ingress has a use for.
const MOST_BOUND: usize = 72;

/// Where the parts of a sealed datagram lie.
struct Layout {
    fixed: Fixed,
    /// The tenant and the options. The mark follows them.
    named: Range<usize>,
}

impl Layout {
    #[inline]
    fn of(datagram: &[u8]) -> Option<Self> {
        let fixed = Fixed::read(*datagram.first_chunk()?)?;
        let start = fixed.options_offset();
        let options = if fixed.has_options() { 1 + usize::from(*datagram.get(start)?) } else { 0 };
        Some(Self { fixed, named: start - WORD * usize::from(fixed.has_tenant())..start + options })
    }

    /// Calls `cipher` with what the seal binds, the mark, the packet and the tag.
    #[inline]
    fn split<T>(
        &self,
        datagram: &mut [u8],
        cipher: impl FnOnce(&[u8], &mut [u8; SEAL_MARK], &mut [u8], &mut [u8; TAG]) -> T,
    ) -> Option<T> {
        let (header, payload) = datagram.split_at_mut_checked(self.named.end)?;
        let (mark, rest) = payload.split_first_chunk_mut()?;
        let (packet, tag) = rest.split_last_chunk_mut()?;
        let (fixed, mut room) = (self.fixed.bound(), [0; MOST_BOUND]);
        let bound = room.get_mut(..fixed.len() + self.named.len())?;
        bound[..fixed.len()].copy_from_slice(&fixed);
        bound[fixed.len()..].copy_from_slice(&header[self.named.start..]);
        Some(cipher(bound, mark, packet, tag))
    }
}

/// Appends the sealed `packet` to a header that has been written to `out` from `start` on.
#[inline(never)]
pub(crate) fn append(key: &SealingKey, packet: &[u8], out: &mut Vec<u8>, start: usize) {
    out.extend_from_slice(&[0; SEAL_MARK]);
    out.extend_from_slice(packet);
    out.extend_from_slice(&[0; TAG]);
    let datagram = &mut out[start..];
    let sealed = Layout::of(datagram).and_then(|layout| {
        layout.split(datagram, |bound, mark, packet, tag| {
            let trailer = key.seal(bound, packet);
            mark.copy_from_slice(&trailer[..SEAL_MARK]);
            tag.copy_from_slice(&trailer[SEAL_MARK..]);
        })
    });
    sealed.expect("an ingress writes a valid header, with few options");
}

/// Opens a sealed datagram in place, and gives the part of it that is then the same packet unsealed. `decrypt` gets what
/// the seal binds, the packet and its trailer. There is no outcome if the datagram has no room for a seal.
#[inline]
pub(crate) fn open<E>(
    datagram: &mut [u8],
    decrypt: impl FnOnce(&[u8], &mut [u8], &Trailer) -> Result<(), E>,
) -> Option<Result<&mut [u8], E>> {
    let layout = Layout::of(datagram).filter(|it| it.fixed.is_sealed())?;
    let outcome = layout.split(datagram, |bound, mark, packet, tag| {
        let mut trailer = [0; TRAILER];
        trailer[..SEAL_MARK].copy_from_slice(mark);
        trailer[SEAL_MARK..].copy_from_slice(tag);
        decrypt(bound, packet, &trailer)
    })?;
    Some(outcome.map(|()| {
        datagram[..Fixed::SIZE].copy_from_slice(&layout.fixed.opened().bytes());
        datagram.copy_within(..layout.named.end, SEAL_MARK);
        let end = datagram.len() - TAG;
        &mut datagram[SEAL_MARK..end]
    }))
}
