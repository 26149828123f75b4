//! The encodings that probes, notices and the map share.

use super::codec::{Decoded, Malformed, Reader, Writer};
use crate::{LinkId, Rate, Span};

/// The longest path that can be probed, which is the longest that a TTL of 64 allows.
pub const MAX_HOPS: usize = 64;

/// Rates on the wire are rounded by up to 0.4%. A grant or a relief counts as whole from this share on, so
/// that rounding neither costs a flow its path nor moves one flow too many.
pub(crate) const ROUNDING: f64 = 0.99;

/// Rates travel as the upper 16 bits of an `f32` less its sign, rounded up, which keeps them to 0.4%.
pub(super) fn put_rate(out: &mut Vec<u8>, rate: Rate) {
    let bits = (rate.clamp(0.0, 1e15).abs() as f32).to_bits().div_ceil(1 << 15);
    out.extend_from_slice(&(bits as u16).to_be_bytes());
}

pub(super) fn rate(body: &mut Reader<'_>) -> Decoded<Rate> {
    let rate = f32::from_bits(u32::from(u16::from_be_bytes(body.array()?)) << 15);
    if rate.is_finite() { Ok(rate.into()) } else { Err(Malformed::Range) }
}

/// Ages are rounded up to this.
const AGE_STEP: Span = Span::millis(64);

pub(super) fn put_age(out: &mut Vec<u8>, age: Span) {
    out.push(u8::try_from(age.0.div_ceil(AGE_STEP.0)).unwrap_or(u8::MAX));
}

pub(super) fn age(body: &mut Reader<'_>) -> Decoded<Span> {
    Ok(AGE_STEP * body.u8()?.into())
}

pub(super) fn link(body: &mut Reader<'_>) -> Decoded<LinkId> {
    body.varint().map(LinkId)
}

pub(super) fn put_list<T>(out: &mut Vec<u8>, items: &[T], put: impl Fn(&T, &mut Vec<u8>)) {
    debug_assert!(items.len() <= MAX_HOPS);
    out.push(items.len() as u8);
    items.iter().for_each(|item| put(item, out));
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

/// Writes a link's number and, if the link drops large packets, the size of the largest that it carries.
pub(super) fn put_sized_link(out: &mut Vec<u8>, link: LinkId, fits: Option<u16>) {
    out.varint(u32::from(link.0) << 1 | u32::from(fits.is_some()));
    fits.into_iter().for_each(|fits| out.varint(fits));
}

pub(super) fn sized_link(body: &mut Reader<'_>) -> Decoded<(LinkId, Option<u16>)> {
    let number = body.varint::<u32>()?;
    let link = LinkId(u16::try_from(number >> 1).map_err(|_| Malformed::Range)?);
    Ok((link, (number & 1 == 1).then(|| body.varint()).transpose()?))
}
