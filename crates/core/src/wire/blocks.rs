//! The parts of a poll and a receipt that are about [blocks](crate::BlockId).

use super::codec::{Decoded, Malformed, Reader, Writer};
use super::fields::{list, put_list};
use crate::{
    BlockId, BlockQuery, BlockReport, Histogram, LaneHole, Lanes, Span, StreamCount, StreamId, Survivors,
    Ticks,
};

const DELAY_STEP: Span = Span(50);
const STALL_STEP: Span = Span::millis(1);

/// The block's number shares two bytes with a flag.
fn put_id(id: BlockId, flag: bool, out: &mut Vec<u8>) {
    out.extend((u16::from(flag) << 15 | id.number).to_be_bytes());
    out.varint(id.class);
}

fn id(body: &mut Reader<'_>) -> Decoded<(BlockId, bool)> {
    let bits = u16::from_be_bytes(body.array()?);
    Ok((BlockId { class: body.varint()?, number: bits % BlockId::NUMBERS }, bits >> 15 == 1))
}

/// Moves the sign to the lowest bit, so that a small number of either sign is a short varint.
pub(super) fn zigzag(value: i32) -> u32 {
    (value << 1 ^ value >> 31).cast_unsigned()
}

pub(super) fn unzigzag(bits: u32) -> i32 {
    (bits >> 1).cast_signed() ^ -(bits & 1).cast_signed()
}

pub(super) fn put_count(count: &StreamCount, out: &mut Vec<u8>) {
    out.push(count.id.bits());
    out.varint(count.intact);
}

pub(super) fn count(body: &mut Reader<'_>) -> Decoded<StreamCount> {
    Ok(StreamCount { id: StreamId::from_bits(body.u8()?), intact: body.varint()? })
}

pub(super) fn put_query(query: &BlockQuery, out: &mut Vec<u8>) {
    put_id(query.id, query.is_overdue, out);
    out.varint(query.sent);
}

pub(super) fn query(body: &mut Reader<'_>) -> Decoded<BlockQuery> {
    let (id, is_overdue) = id(body)?;
    Ok(BlockQuery { id, sent: body.varint()?, is_overdue })
}

pub(super) fn put_report(report: &BlockReport, out: &mut Vec<u8>) {
    put_id(report.id, report.survivors.is_some(), out);
    out.varint(report.delivered);
    put_histogram(&report.delays, out);
    out.varint(report.worst.0 / DELAY_STEP.0);
    out.varint(report.stall.0 / STALL_STEP.0);
    out.varint((report.silence + STALL_STEP / 2).0 / STALL_STEP.0);
    out.push(report.resumed.0);
    out.varint(zigzag(report.resumed.1));
    if let Some(survivors) = &report.survivors {
        out.extend(survivors.ticks.0);
        put_list(out, &survivors.streams, put_count);
    }
}

fn report(body: &mut Reader<'_>) -> Decoded<BlockReport> {
    let ((id, has_losses), delivered, delays) = (id(body)?, body.varint()?, histogram(body)?);
    let worst = DELAY_STEP * body.varint::<u32>()?.into();
    let stall = STALL_STEP * body.varint::<u32>()?.into();
    let silence = STALL_STEP * body.varint::<u32>()?.into();
    let (resumed, mut survivors) = ((body.u8()?, unzigzag(body.varint()?)), None);
    if has_losses {
        survivors = Some(Survivors { ticks: Ticks(body.array()?), streams: list(body, count)?, lanes: None });
    }
    Ok(BlockReport { id, delivered, delays, worst, stall, silence, resumed, survivors })
}

/// The lanes of all reports follow the last of them.
pub(super) fn put_lanes(report: &BlockReport, out: &mut Vec<u8>) {
    if let Some(lanes) = report.survivors.as_ref().and_then(|it| it.lanes.as_ref()) {
        out.extend(lanes.delivered.0);
        out.extend(&lanes.counts);
        put_list(out, &lanes.holes, |it, out| out.extend([it.lane, it.first, it.length]));
    }
}

pub(super) fn reports(body: &mut Reader<'_>) -> Decoded<Vec<BlockReport>> {
    let mut reports = list(body, report)?;
    if !body.is_empty() {
        let hole = |body: &mut Reader<'_>| {
            body.array().map(|[lane, first, length]| LaneHole { lane, first, length })
        };
        for survivors in reports.iter_mut().filter_map(|it| it.survivors.as_mut()) {
            let delivered = Ticks(body.array()?);
            let counts = delivered.iter().map(|_| body.u8()).collect::<Decoded<_>>()?;
            survivors.lanes = Some(Lanes { delivered, counts, holes: list(body, hole)? });
        }
    }
    Ok(reports)
}

/// A run of empty buckets is a zero, and then how many more there are.
fn put_histogram(histogram: &Histogram, out: &mut Vec<u8>) {
    out.varint(histogram.first);
    out.varint(histogram.counts.len() as u64);
    for run in histogram.counts.chunk_by(|a, b| a | b == 0) {
        out.varint(run[0].min(u32::MAX.into()));
        if run[0] == 0 {
            out.varint(run.len() as u64 - 1);
        }
    }
}

fn histogram(body: &mut Reader<'_>) -> Decoded<Histogram> {
    let (first, buckets, mut counts) = (body.varint::<u16>()?, body.varint::<u16>()?, Vec::new());
    if first.saturating_add(buckets) > Histogram::BUCKETS {
        return Err(Malformed::Range);
    }
    while counts.len() < buckets.into() {
        let count = body.varint::<u32>()?;
        let end = counts.len() + 1 + if count == 0 { body.varint::<u16>()?.into() } else { 0 };
        if end > buckets.into() {
            return Err(Malformed::Range);
        }
        counts.resize(end, count.into());
    }
    Ok(Histogram { first, counts })
}
