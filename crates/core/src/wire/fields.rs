//! The encodings that sights and claims share.

use super::codec::{Decoded, Malformed, Reader, Writer};
use crate::Rate;

/// The longest path that can be surveyed or claimed, which is the longest that a TTL of 64 allows.
pub const MAX_HOPS: usize = 64;

/// Rates travel as the upper 16 bits of an `f32` less its sign, rounded up, which keeps them to 0.4%.
pub(super) fn put_rate(out: &mut Vec<u8>, rate: Rate) {
    let bits = (rate.clamp(0.0, 1e15).abs() as f32).to_bits().div_ceil(1 << 15);
    out.extend_from_slice(&(bits as u16).to_be_bytes());
}

pub(super) fn rate(body: &mut Reader<'_>) -> Decoded<Rate> {
    let rate = f32::from_bits(u32::from(u16::from_be_bytes(body.array()?)) << 15);
    if rate.is_finite() { Ok(rate.into()) } else { Err(Malformed::Range) }
}

pub(super) fn list<T>(
    body: &mut Reader<'_>,
    item: impl Fn(&mut Reader<'_>) -> Decoded<T>,
) -> Decoded<Vec<T>> {
    match usize::from(body.u8()?) {
        len @ ..=MAX_HOPS => (0..len).map(|_| item(body)).collect(),
        _ => Err(Malformed::Range),
    }
}
