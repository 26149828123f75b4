//! The two notices by which an ingress learns what has arrived of its traffic.

use super::codec::{Decoded, Malformed, Reader, Writer};
use super::fields::{MAX_HOPS, list, put_list};
use crate::{Span, Stamps, StreamCount, StreamId};

const SILENCE_STEP: Span = Span::millis(125);
const DELAY_STEP: Span = Span(50);

/// To an egress: what has arrived of these streams and flows?
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Poll {
    /// Under 64. The receipt repeats it.
    pub number: u8,
    /// Neither this notice nor its receipt waits for hellos.
    pub urgent: bool,
    pub streams: Vec<StreamId>,
    /// Each flow's [digest](crate::FlowId::digest).
    pub flows: Vec<u16>,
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
}

impl Poll {
    /// With these bounds, a poll and its receipt each fit a segment.
    pub const MOST_STREAMS: usize = 24;
    pub const MOST_FLOWS: usize = 400;

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.number << 2 | u8::from(self.urgent));
        put_list(out, &self.streams, |id, out| out.push(id.bits()));
        out.varint(self.flows.len() as u64);
        out.extend(self.flows.iter().flat_map(|digest| digest.to_be_bytes()));
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (first, streams) = (body.u8()?, list(body, |it| it.u8().map(StreamId::from_bits))?);
        let count: usize = body.varint()?;
        if streams.len() > Self::MOST_STREAMS || count > Self::MOST_FLOWS {
            return Err(Malformed::Range);
        }
        let flows = (0..count).map(|_| body.array().map(u16::from_be_bytes)).collect::<Decoded<_>>()?;
        Ok(Self { number: first >> 2, urgent: first & 1 != 0, streams, flows })
    }
}

impl Receipt {
    pub const MOST_SILENT: usize = MAX_HOPS;

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.number << 2 | u8::from(self.unsure) << 1 | u8::from(self.urgent));
        put_list(out, &self.streams, put_count);
        put_list(out, &self.silent, |&(index, silence), out| {
            out.varint(index);
            out.push((silence.0 / SILENCE_STEP.0).min(255) as u8);
        });
    }

    pub(super) fn decode(body: &mut Reader<'_>) -> Decoded<Self> {
        let (first, streams) = (body.u8()?, list(body, count)?);
        if streams.len() > Poll::MOST_STREAMS + 1 {
            return Err(Malformed::Range);
        }
        let silent = list(body, |it| Ok((it.varint()?, SILENCE_STEP * it.u8()?.into())))?;
        Ok(Self { number: first >> 2, urgent: first & 1 != 0, unsure: first & 2 != 0, streams, silent })
    }
}

fn put_count(count: &StreamCount, out: &mut Vec<u8>) {
    out.push(u8::from(count.stamps.is_some()) << 7 | count.id.bits());
    out.varint(count.intact);
    if let Some(stamps) = count.stamps {
        out.varint(stamps.missing);
        // This is the count of packets since the stamp, which is shorter than the stamp's number.
        out.varint(count.intact.wrapping_add(stamps.missing).wrapping_sub(stamps.number));
        out.u32(stamps.least_delay);
        for span in [stamps.mean_excess, stamps.most_excess, stamps.longest_gap] {
            out.varint((span.0 / DELAY_STEP.0).min((1 << 21) - 1));
        }
    }
}

fn count(body: &mut Reader<'_>) -> Decoded<StreamCount> {
    let (first, intact, mut stamps) = (body.u8()?, body.varint::<u32>()?, None);
    if first & 0x80 != 0 {
        let (missing, since, least_delay) = (body.varint()?, body.varint()?, body.u32()?);
        let mut span = || body.varint::<u64>().map(|steps| DELAY_STEP * steps.min((1 << 21) - 1));
        stamps = Some(Stamps {
            number: intact.wrapping_add(missing).wrapping_sub(since),
            missing,
            least_delay,
            mean_excess: span()?,
            most_excess: span()?,
            longest_gap: span()?,
        });
    }
    Ok(StreamCount { id: StreamId::from_bits(first), intact, stamps })
}
