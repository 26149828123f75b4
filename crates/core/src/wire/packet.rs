//! A control packet: a version, an epoch tag and any of a few frames.

use super::Capabilities;
use super::clock::ClockState;
use super::codec::{Decoded, Malformed, Reader, Writer};
use super::sizes::MAX_CONTROL_PACKET;
use crate::{EpochTag, NodeId, Span};

pub(super) const VERSION: u8 = 0x10;
const VERSION_MASK: u8 = 0xf0;
/// A flag: the packet needs an answer or changes routes, so it should not wait for the receiver's next tick.
pub(super) const PROMPT: u8 = 0x01;
/// A flag: the packet is a *ping*, whose sender wants an answer now. If it has a hello, so must the answer.
/// Otherwise any packet will do. `docs/wire/protocol.md` calls this flag *probe*.
const PING: u8 = 0x02;
/// A flag: the sender has heard nothing from the receiver for longer than is usual.
const SUSPECTS: u8 = 0x04;
/// A flag: the packet is a stand-in's beat. Those overtake hellos that are waiting to be sent, so neither end counts them.
const STANDS_IN: u8 = 0x08;

pub(super) const GREETING: u8 = 1;
const HELLO: u8 = 2;
const ACK: u8 = 3;
const SEGMENT: u8 = 4;
const TRAIN: u8 = 5;
const FILLER: u8 = 6;
/// This frame only makes a beat unlike the others, so it is not decoded.
const NUMBER: u8 = 7;
/// The type of the optional item after a hello's fields, which describes the sender's virtual clock.
const CLOCK: u8 = 1;
/// The type of the optional item after that, which has the grace of the sender's stand-in.
const STAND_IN: u8 = 2;
/// The type of the last optional item, which is empty and says that the tunnel is metered.
const METERED: u8 = 3;

/// Whether a datagram is a control packet. Those start with a byte under 0x80; the rest are data.
pub fn is_control(datagram: &[u8]) -> bool {
    datagram.first().is_none_or(|&first| first < 0x80)
}

/// Whether a control packet can wait, in order, until the router's next deadline. Most hellos can.
pub fn can_wait(datagram: &[u8]) -> bool {
    datagram.first().is_none_or(|&first| first & (VERSION_MASK | PROMPT) != VERSION | PROMPT)
}

/// A decoded control packet. One with no frames at all is a *beat*, which only shows that the sender is alive.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Packet<'a> {
    /// Absent until the sender is inside an epoch.
    pub tag: Option<EpochTag>,
    pub ping: bool,
    pub suspects: bool,
    /// It is a stand-in's beat, which neither end counts.
    pub stands_in: bool,
    pub greeting: Option<Greeting>,
    pub hello: Option<Hello>,
    pub ack: Option<Ack>,
    pub segment: Option<Segment<'a>>,
    pub train: Option<Car>,
    /// The number of meaningless bytes in a packet that is sent only to load the link.
    pub filler: Option<usize>,
}

/// Half of the exchange that starts an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Greeting {
    pub node: NodeId,
    pub nonce: u64,
    /// The nonce last heard from the other end, or zero.
    pub echo: u64,
    pub capabilities: Capabilities,
}

/// The regular, timestamped frame by which the two ends measure a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// The sender's clock, in wrapping microseconds.
    pub stamp: u32,
    /// How long a silence of the sender shows that it is gone. It travels in steps of 25 ms.
    pub patience: Span,
    /// Extra silence to allow for, because the sender is short of processor time. It travels in steps of 25 ms.
    pub grace: Span,
    /// The sender's host has run late, or has just started. Otherwise its grace is only a precaution.
    pub late: bool,
    /// The sender has a stand-in that beats while its hellos are late, and that needs only this much grace.
    pub stand_in: Option<Span>,
    /// The sender's own traffic is queueing on the link.
    pub saturated: bool,
    pub drained: bool,
    pub metered: bool,
    /// The sender has stopped hearing the receiver.
    pub deaf: bool,
    /// How long packets wait for a processor in the sender. The receiver compares this with its own delay,
    /// and adds nothing to a cost: a slow sender puts the delay into its own metrics.
    pub host_delay: Span,
    /// The sender has lately dropped data that it had no time to read.
    pub overrun: bool,
    pub echo: Option<Echo>,
    pub clock: Option<ClockState>,
}

/// What was true when the other end's latest hello arrived (RFC 9616, 3.1, with counts added).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Echo {
    /// That hello's own stamp.
    pub stamp: u32,
    /// The clock of the echo's sender when that hello arrived, in wrapping microseconds.
    pub arrived: u32,
    /// Data and control packets received before it, wrapping.
    pub packets: u32,
    /// Data received before it, in wrapping units of [`Echo::UNIT`] bytes.
    pub volume: u32,
    /// The [`Padding`](super::Padding) among those packets, wrapping, if the sender counts it.
    pub padding: Option<u32>,
}

impl Echo {
    pub const UNIT: u64 = 16;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    /// Every segment before this one has arrived.
    pub next: u64,
    /// Bit `i` is set if segment `next + i` has arrived too.
    pub later: u32,
}

/// A numbered piece of the reliable stream of messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment<'a> {
    pub number: u64,
    /// The time since the messages were written, in whole milliseconds. It tells the receiver how old the
    /// news in a retransmission is.
    pub age: Span,
    /// Nobody waits for the segment. It may be read at the receiver's next tick, and acknowledged with its next hello.
    pub can_wait: bool,
    pub messages: &'a [u8],
}

/// One packet of a back-to-back train that tests the link's capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Car {
    pub train: u8,
    /// The number of meaningless bytes that make the packet large.
    pub zeros: usize,
}

const PATIENCE_STEP: Span = Span::millis(25);

impl<'a> Packet<'a> {
    pub fn is_car_or_filler(&self) -> bool {
        self.train.is_some() || self.filler.is_some()
    }

    /// Whether a datagram is a control packet with a hello and no greeting. This does not decode it.
    pub fn begins_with_hello(datagram: &[u8]) -> bool {
        matches!(datagram, [first, _, _, _, _, HELLO, ..] if first & VERSION_MASK == VERSION)
    }

    /// Gives a datagram with this number in it, if it is a beat.
    pub fn number_beat(datagram: &[u8], number: impl FnOnce() -> [u8; 2]) -> Option<Vec<u8>> {
        matches!(datagram, [first, _, _, _, _] if first & VERSION_MASK == VERSION).then(|| {
            let mut numbered = datagram.to_vec();
            numbered.item(NUMBER, |out| out.extend(number()));
            numbered
        })
    }

    pub fn is_numbered_beat(datagram: &[u8]) -> bool {
        matches!(datagram, [first, _, _, _, _, NUMBER, ..] if first & VERSION_MASK == VERSION)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let deaf = self.hello.is_some_and(|hello| hello.deaf);
        let prompt =
            self.ping || deaf || self.greeting.is_some() || self.segment.is_some_and(|it| !it.can_wait);
        out.clear();
        out.push(
            VERSION
                | if prompt { PROMPT } else { 0 }
                | if self.ping { PING } else { 0 }
                | if self.suspects { SUSPECTS } else { 0 }
                | if self.stands_in { STANDS_IN } else { 0 },
        );
        out.u32(self.tag.map_or(0, |tag| tag.0));
        if let Some(greeting) = self.greeting {
            out.item(GREETING, |out| {
                out.node(greeting.node);
                out.u64(greeting.nonce);
                out.u64(greeting.echo);
                out.varint(greeting.capabilities.0);
            });
        }
        if let Some(hello) = self.hello {
            out.item(HELLO, |out| hello.encode(out));
        }
        if let Some(ack) = self.ack {
            out.item(ACK, |out| {
                out.varint(ack.next);
                out.varint(ack.later);
            });
        }
        if let Some(segment) = self.segment {
            out.item(SEGMENT, |out| {
                out.varint(segment.number);
                out.varint(segment.age.0 / 1000);
                out.extend_from_slice(segment.messages);
            });
        }
        if let Some(car) = self.train {
            out.item(TRAIN, |out| {
                out.push(car.train);
                out.resize(out.len() + car.zeros, 0);
            });
        }
        if let Some(bytes) = self.filler {
            out.item(FILLER, |out| out.resize(out.len() + bytes, 0));
        }
    }

    /// Unknown frames, and bytes after the known fields of a frame, are skipped: later versions may add both.
    pub fn decode(datagram: &'a [u8]) -> Decoded<Self> {
        let mut reader = Reader(datagram);
        let first = reader.u8()?;
        if first & VERSION_MASK != VERSION {
            return Err(Malformed::Version);
        }
        if datagram.len() > MAX_CONTROL_PACKET {
            return Err(Malformed::Range);
        }
        let tag = Some(EpochTag(reader.u32()?)).filter(|tag| tag.0 != 0);
        let [ping, suspects, stands_in] = [PING, SUSPECTS, STANDS_IN].map(|flag| first & flag != 0);
        let mut packet = Packet { tag, ping, suspects, stands_in, ..Packet::default() };
        while !reader.is_empty() {
            let (kind, mut body) = reader.item()?;
            match kind {
                GREETING => {
                    let (node, nonce, echo) = (body.node()?, body.u64()?, body.u64()?);
                    let capabilities = Capabilities(body.varint::<u64>().unwrap_or(0) as u16);
                    packet.greeting = Some(Greeting { node, nonce, echo, capabilities });
                }
                HELLO => packet.hello = Some(Hello::decode(body)?),
                ACK => packet.ack = Some(Ack { next: body.varint()?, later: body.varint()? }),
                SEGMENT => {
                    let (number, age) = (body.varint()?, Span::millis(1) * body.varint()?);
                    packet.segment =
                        Some(Segment { number, age, can_wait: first & PROMPT == 0, messages: body.0 });
                }
                TRAIN => packet.train = Some(Car { train: body.u8()?, zeros: body.0.len() }),
                FILLER => packet.filler = Some(body.0.len()),
                _ => {}
            }
        }
        Ok(packet)
    }
}

impl Hello {
    fn encode(&self, out: &mut Vec<u8>) {
        let padding = self.echo.and_then(|echo| echo.padding);
        let slow = self.host_delay > Span::ZERO;
        let flags = [
            self.echo.is_some(),
            self.saturated,
            self.drained,
            self.late,
            self.deaf,
            padding.is_some(),
            slow,
            self.overrun,
        ];
        out.push(flags.into_iter().rfold(0, |bits, flag| bits << 1 | u8::from(flag)));
        out.push(self.patience.0.div_ceil(PATIENCE_STEP.0).min(255) as u8);
        let steps = |grace: Span| (grace.0 / PATIENCE_STEP.0).min(255) as u8;
        out.push(steps(self.grace));
        out.u32(self.stamp);
        if let Some(echo) = self.echo {
            [echo.stamp, echo.arrived, echo.packets, echo.volume]
                .into_iter()
                .for_each(|field| out.u32(field));
        }
        if let Some(count) = padding {
            out.varint(count);
        }
        if slow {
            out.varint(self.host_delay.0);
        }
        self.clock.iter().for_each(|clock| out.item(CLOCK, |out| clock.encode(out)));
        self.stand_in.iter().for_each(|&grace| out.item(STAND_IN, |out| out.push(steps(grace))));
        if self.metered {
            out.item(METERED, |_| {});
        }
    }

    fn decode(mut body: Reader<'_>) -> Decoded<Self> {
        let flags = body.u8()?;
        let mut hello = Self {
            patience: PATIENCE_STEP * body.u8()?.into(),
            grace: PATIENCE_STEP * body.u8()?.into(),
            stamp: body.u32()?,
            saturated: flags & 2 != 0,
            drained: flags & 4 != 0,
            late: flags & 8 != 0,
            deaf: flags & 16 != 0,
            overrun: flags & 128 != 0,
            echo: match flags & 1 {
                0 => None,
                _ => Some(Echo {
                    stamp: body.u32()?,
                    arrived: body.u32()?,
                    packets: body.u32()?,
                    volume: body.u32()?,
                    padding: if flags & 32 != 0 { Some(body.varint()?) } else { None },
                }),
            },
            host_delay: Span(if flags & 64 != 0 { body.varint()? } else { 0 }),
            clock: None,
            stand_in: None,
            metered: false,
        };
        // Any other trailing bytes come from a later version, and are ignored.
        while let Ok((kind, mut item)) = body.item() {
            match kind {
                CLOCK => hello.clock = Some(ClockState::decode(&mut item)?),
                STAND_IN => hello.stand_in = Some(PATIENCE_STEP * item.u8()?.into()),
                METERED => hello.metered = true,
                _ => break,
            }
        }
        Ok(hello)
    }
}
