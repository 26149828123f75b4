//! Random well-formed frames and messages, with most fields at or near a limit.

use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::wire::{
    Ack, Basis, Car, Claim, Deal, Demand, Echo, Hello, Hop, Invitation, Look, MAX_HOPS, Message, Need,
    Packet, Reach, RecordPart, Request, Scope, Sight, Update,
};
use neap_core::{Edition, Label, LinkId, MAX_NAME, Metric, NodeId, Rate, Roles, Span};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    pub fn below(&mut self, limit: u64) -> u64 {
        self.0.random_range(0..limit)
    }

    pub fn flag(&mut self) -> bool {
        self.0.random()
    }

    fn maybe<T>(&mut self, make: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.flag().then(|| make(self))
    }

    pub fn up_to(&mut self, most: u64) -> u64 {
        match self.below(6) {
            0 | 1 => self.below(4).min(most),
            2 => most.saturating_sub(self.below(4)),
            3 => most.saturating_sub(self.below(1 << 16)),
            4 => self.0.random_range(0..=most) >> self.below(u64::from((most | 1).ilog2()) + 1),
            _ => self.0.random_range(0..=most),
        }
    }

    fn u32(&mut self) -> u32 {
        self.up_to(u32::MAX.into()) as u32
    }

    /// Mostly one of the nodes of a small network.
    pub fn node(&mut self) -> NodeId {
        NodeId(1 + if self.below(8) > 0 { self.below(8) } else { self.up_to(65_534) } as u16)
    }

    fn link(&mut self) -> LinkId {
        LinkId(if self.flag() { self.below(4) } else { self.up_to(65_535) } as u16)
    }

    fn label(&mut self) -> Label {
        Label::new(self.u32(), self.u32())
    }

    /// One that the wire carries exactly.
    pub fn rate(&mut self) -> Rate {
        f32::from_bits((self.up_to(u64::from(1e15f32.to_bits() >> 15)) as u32) << 15).into()
    }

    fn list<T>(&mut self, most: usize, item: impl Fn(&mut Self) -> T) -> Vec<T> {
        (0..self.up_to(most as u64)).map(|_| item(self)).collect()
    }

    pub fn hop(&mut self) -> Hop {
        Hop {
            link: self.link(),
            to: self.node(),
            delay: Metric(self.u32()),
            basis: [Basis::Proven, Basis::Assumed, Basis::Learned][self.below(3) as usize],
            size: self.rate(),
            load: self.rate(),
            excess: self.rate(),
            detail: None,
        }
    }

    fn claim(&mut self) -> Claim {
        let deal = match [Need::Wish, Need::Spill, Need::LastChance].get(self.below(5) as usize) {
            Some(&need) => Deal::Grant {
                need,
                assumed: self.rate(),
                step: self.rate(),
                steered: self.flag(),
                gain: Metric(self.u32()),
            },
            None if self.flag() => Deal::Release { harm: self.up_to(u64::MAX) },
            None => {
                let detour = Metric(self.u32());
                [Deal::Amend, Deal::Sound, Deal::Steer { gain: detour }, Deal::MakeWay { detour }]
                    [self.below(4) as usize]
            }
        };
        Claim {
            claimant: self.node(),
            ticket: self.u32(),
            dest: self.node(),
            buckets: self.up_to(u64::MAX),
            homeward: self.flag(),
            back: self.list(MAX_HOPS, Self::link),
            ahead: self.list(MAX_HOPS, Self::link),
            rate: self.rate(),
            least: self.rate(),
            deal,
        }
    }

    fn look(&mut self) -> Look {
        let mut demand = Demand::new(self.rate(), self.flag());
        demand.deep = self.flag();
        Look {
            dest: self.node(),
            scope: [Scope::InUse, Scope::Whole, Scope::Room(demand)][self.below(3) as usize],
        }
    }

    pub fn sight(&mut self, look: Look) -> Sight {
        Sight { look, buckets: self.up_to(u64::MAX), hops: self.list(MAX_HOPS, Self::hop) }
    }

    fn prefix(&mut self) -> IpNet {
        let (address, most) = match self.flag() {
            true => (IpAddr::from(self.0.random::<[u8; 4]>()), 32),
            false => (IpAddr::from(self.0.random::<[u8; 16]>()), 128),
        };
        IpNet::new(address, self.up_to(most) as u8).unwrap()
    }

    fn record_part(&mut self) -> RecordPart {
        let prefixes = self.list(RecordPart::PREFIXES, Self::prefix);
        let whole = (0, prefixes.len() as u16);
        let (offset, total) =
            self.maybe(|it| (it.up_to(65_535) as u16, it.up_to(65_535) as u16)).unwrap_or(whole);
        let name = "n".repeat(self.up_to(MAX_NAME as u64) as usize);
        let roles =
            self.maybe(|it| Roles { addresses: it.up_to(65_535) as u16, suspended: it.below(2) == 1 });
        RecordPart { node: self.node(), edition: Edition(self.u32()), name, offset, total, prefixes, roles }
    }

    pub fn message(&mut self) -> Message {
        match self.below(15) {
            0..=2 => {
                let metric = Metric(self.u32());
                Message::Update(Update {
                    dest: self.node(),
                    metric,
                    label: if metric.is_finite() { self.label() } else { Label::UNSET },
                    settle: Span::millis(32) * self.up_to(255),
                    edition: self.maybe(|it| Edition(it.u32())),
                })
            }
            3 | 4 => Message::Request(Request {
                dest: self.node(),
                bound: self.label(),
                repair: self.flag(),
                relays: self.up_to(127) as u8,
            }),
            5 => Message::EndOfTable,
            6 => Message::WantRecord(self.node()),
            7 => Message::Record(self.record_part()),
            8 => Message::Clash { dest: self.node(), hops: self.up_to(255) as u8 },
            9 => Message::TrainReport(Reach { least: self.u32().into(), most: self.u32().into() }),
            10 => Message::Look(self.look()),
            11 => {
                let look = self.look();
                Message::Sight(self.sight(look))
            }
            12 => Message::Invitation(Invitation {
                dest: self.node(),
                buckets: self.up_to(u64::MAX),
                leave: self.maybe(|it| (it.node(), Metric(it.u32()))),
            }),
            _ => Message::Claim(self.claim().into()),
        }
    }

    /// Any frames but a greeting and a segment. A hello's echo may quote `stamp`.
    pub fn frames(&mut self, stamp: u32) -> Packet<'static> {
        let echo = self.maybe(|it| Echo {
            stamp: it.maybe(Self::u32).unwrap_or(stamp),
            arrived: it.u32(),
            packets: it.u32(),
            volume: it.u32(),
            padding: it.maybe(Self::u32),
        });
        let held = self.up_to(500_000) as u32;
        Packet {
            probe: self.flag(),
            hello: self.maybe(|it| Hello {
                stamp: echo.map_or(it.u32(), |echo| echo.arrived.wrapping_add(held)),
                patience: Span::millis(25) * it.up_to(255),
                grace: Span::millis(25) * it.up_to(255),
                saturated: it.flag(),
                drained: it.flag(),
                reads_ecn: it.flag(),
                deaf: it.below(8) == 0,
                host_delay: Span(it.up_to(u64::MAX)),
                echo,
            }),
            ack: self.maybe(|it| Ack { next: it.up_to(u64::MAX), later: it.u32() }),
            train: self.maybe(|it| Car { train: it.up_to(255) as u8, padding: it.below(20) as usize }),
            ..Packet::default()
        }
    }
}
