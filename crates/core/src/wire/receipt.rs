//! The two notices by which an ingress learns what has arrived of its traffic.

use std::num::NonZeroU8;

use super::Era;
use super::blocks::{count, put_count, put_lanes, put_query, put_report, query, reports, unzigzag, zigzag};
use super::codec::{Decoded, Malformed, Reader, Writer};
use super::fields::{MAX_HOPS, list, put_list};
use super::sizes::MAX_SEGMENT;
use crate::{BlockQuery, BlockReports, Histogram, Span, StreamCount, StreamId, Uncounted};

const SILENCE_STEP: Span = Span::millis(125);
const AGE_STEP: Span = Span::millis(125);
const CAUSES: [Uncounted; 3] = [Uncounted::Restart, Uncounted::NoRoom, Uncounted::OldRelay];
/// What a segment holds of a receipt, after the headers of its message and its notice.
const MOST_BYTES: usize = MAX_SEGMENT - 16;

/// To an egress: what has arrived of these streams, flows and blocks?
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Poll {
    /// Under [`Self::NUMBERS`]. The receipt repeats it.
    pub number: u8,
    /// Neither this notice nor its receipt waits for hellos.
    pub urgent: bool,
    pub streams: Vec<StreamId>,
    /// Each flow's [digest](crate::FlowId::digest).
    pub flows: Vec<u16>,
    pub blocks: Vec<BlockQuery>,
    /// The sum of the skews of the links so far. It is `None` once a link has had none.
    pub skew: Option<PathSkew>,
}

/// To an ingress, in answer to its poll.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub number: u8,
    pub urgent: bool,
    /// The egress has run late or could not count, so packets may be missing through no fault of their path.
    pub unsure: bool,
    /// The streams in the poll of which anything has arrived, and that of the packets which have lost their label.
    pub streams: Vec<StreamCount>,
    /// For some of the poll's flows: the index there, and for how long nothing has arrived.
    pub silent: Vec<(u16, Span)>,
    pub reports: BlockReports,
    /// Some reports did not fit.
    pub is_truncated: bool,
    /// `None` if the egress has no virtual clock, or the poll no skew.
    pub clock: Option<FarClock>,
    /// How many tunnels the poll crossed, up to [`Self::MOST_HOPS`]. Version 0.4.1 neither tells nor relays it.
    pub hops: Option<NonZeroU8>,
}

/// What a receipt says of the egress's virtual clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FarClock {
    pub era: Era,
    /// For at least this long it has not jumped.
    pub steady_for: Span,
    /// [`Poll::skew`] as it arrived.
    pub skew: PathSkew,
}

/// How much longer than half its round trip a path seems by its ends' virtual clocks, in two parts of microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PathSkew {
    /// The part that may be real.
    pub asymmetry: i32,
    /// The part that the clocks are known to have made.
    pub slip: i32,
}

impl PathSkew {
    pub(crate) fn plus(self, other: Self) -> Self {
        Self {
            asymmetry: self.asymmetry.saturating_add(other.asymmetry),
            slip: self.slip.saturating_add(other.slip),
        }
    }

    fn encode(self, out: &mut Vec<u8>) {
        out.varint(zigzag(self.asymmetry));
        out.varint(zigzag(self.slip));
    }

    fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        Ok(Self { asymmetry: unzigzag(body.varint()?), slip: unzigzag(body.varint()?) })
    }
}

impl Poll {
    pub const NUMBERS: u8 = 64;
    /// With these bounds, a poll and its receipt each fit a segment.
    pub const MOST_STREAMS: usize = 24;
    pub const MOST_FLOWS: usize = 400;
    pub const MOST_BLOCKS: usize = 24;
    /// A poll that names no stream or flow has room for more blocks.
    pub const MOST_BLOCKS_ALONE: usize = MAX_HOPS;

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.number << 2 | u8::from(self.skew.is_some()) << 1 | u8::from(self.urgent));
        put_list(out, &self.streams, |id, out| out.push(id.bits()));
        out.varint(self.flows.len() as u64);
        out.extend(self.flows.iter().flat_map(|digest| digest.to_be_bytes()));
        put_list(out, &self.blocks, put_query);
        self.skew.inspect(|skew| skew.encode(out));
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (first, streams) = (body.u8()?, list(body, |it| it.u8().map(StreamId::from_bits))?);
        let count: usize = body.varint()?;
        if streams.len() > Self::MOST_STREAMS || count > Self::MOST_FLOWS {
            return Err(Malformed::Range);
        }
        let flows = (0..count).map(|_| body.array().map(u16::from_be_bytes)).collect::<Decoded<_>>()?;
        let (blocks, skew) =
            (list(body, query)?, (first & 2 != 0).then(|| PathSkew::decode(body)).transpose()?);
        if blocks.len() > Self::MOST_BLOCKS && count > 0 {
            return Err(Malformed::Range);
        }
        Ok(Self { number: first >> 2, urgent: first & 1 != 0, streams, flows, blocks, skew })
    }
}

impl Receipt {
    pub const MOST_SILENT: usize = MAX_HOPS;
    pub const MOST_HOPS: u8 = 15;

    /// Leaves out the last reports until the receipt fits a segment. If even the first is too long, it loses its histogram.
    pub(crate) fn truncate(&mut self) {
        let (mut blocks, mut bytes) = (std::mem::take(&mut self.reports.blocks), Vec::new());
        self.encode(&mut bytes);
        let excess = blocks.iter().position(|report| {
            put_report(report, &mut bytes);
            put_lanes(report, &mut bytes);
            bytes.len() > MOST_BYTES
        });
        if excess == Some(0) {
            blocks[0].delays = Histogram::default();
        }
        blocks.truncate(excess.unwrap_or(usize::MAX).max(1));
        (self.reports.blocks, self.is_truncated) = (blocks, excess.is_some());
    }

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.number << 2 | u8::from(self.unsure) << 1 | u8::from(self.urgent));
        put_list(out, &self.streams, put_count);
        put_list(out, &self.silent, |&(index, silence), out| {
            out.varint(index);
            out.push((silence.0 / SILENCE_STEP.0).min(255) as u8);
        });
        let steps = |age: Span| (age.0 / AGE_STEP.0).min((1 << 14) - 1);
        let cause = self.reports.uncounted.map_or(0, |(_, cause)| cause as u8 + 1);
        let hops = self.hops.map_or(0, NonZeroU8::get);
        out.push(hops << 4 | cause << 2 | u8::from(self.clock.is_some()) << 1 | u8::from(self.is_truncated));
        if let Some((age, _)) = self.reports.uncounted {
            out.varint(steps(age));
        }
        if let Some(FarClock { era, steady_for, skew }) = self.clock {
            out.push(era.generation);
            out.node(era.founder);
            out.varint(steps(steady_for));
            skew.encode(out);
        }
        put_list(out, &self.reports.blocks, put_report);
        self.reports.blocks.iter().for_each(|report| put_lanes(report, out));
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (first, streams) = (body.u8()?, list(body, count)?);
        if streams.len() > Poll::MOST_STREAMS + 1 {
            return Err(Malformed::Range);
        }
        let silent = list(body, |it| Ok((it.varint()?, SILENCE_STEP * it.u8()?.into())))?;
        let age =
            |body: &mut Reader<'_>| body.varint::<u16>().map(|steps| AGE_STEP * u64::from(steps % (1 << 14)));
        let (flags, mut uncounted, mut clock) = (body.u8()?, None, None);
        if let Some(cause) = (flags >> 2 & 3).checked_sub(1) {
            uncounted = Some((age(body)?, CAUSES[usize::from(cause)]));
        }
        if flags & 2 != 0 {
            let era = Era { generation: body.u8()?, founder: body.node()? };
            clock = Some(FarClock { era, steady_for: age(body)?, skew: PathSkew::decode(body)? });
        }
        Ok(Self {
            number: first >> 2,
            urgent: first & 1 != 0,
            unsure: first & 2 != 0,
            streams,
            silent,
            reports: BlockReports { blocks: reports(body)?, uncounted },
            is_truncated: flags & 1 != 0,
            clock,
            hops: NonZeroU8::new(flags >> 4),
        })
    }
}
