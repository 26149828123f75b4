//! Random well-formed frames and messages, with most fields at or near a limit.

use std::net::IpAddr;

use ipnet::IpNet;
use neap_core::wire::{
    Ack, Adjacency, Age, Annex, Attachment, Body, Branch, Car, Census, CensusBody, Claim, ClockState, Detail,
    Echo, Elasticity, Era, FarClock, FlowGroup, GroupState, Growth, Hello, Hop, Lot, MAX_HOPS, MapPart,
    Members, Message, NodeFacts, Notice, Offer, Packet, Parallel, PathSkew, Poll, Probe, Purpose, Reach,
    Receipt, RecordPart, Release, Request, Scope, ShiftKind, Shifted, StrandedPart, Traits, TunnelFacts,
    TunnelReading, TunnelState, Update, WantMembers, Yield,
};
use neap_core::{
    BlockId, BlockQuery, BlockReport, BlockReports, Condition, CopyCount, Edition, Histogram, Label, LinkId,
    MAX_NAME, Metric, NodeId, Priority, Rate, Roles, Service, Span, StreamCount, StreamId, Survivors, Ticks,
    Uncounted,
};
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

    fn shift_kind(&mut self) -> ShiftKind {
        [ShiftKind::Longer, ShiftKind::Shorter, ShiftKind::Policed][self.up_to(2) as usize]
    }

    pub fn link(&mut self) -> LinkId {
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

    fn u16(&mut self) -> u16 {
        self.up_to(u16::MAX.into()) as u16
    }

    /// Mostly a path that a small network could have, and sometimes the longest.
    fn path_length(&mut self) -> usize {
        (if self.below(4) > 0 { self.below(3) } else { self.up_to(MAX_HOPS as u64 - 1) }) as usize
    }

    pub fn hop(&mut self) -> Hop {
        let cost = Metric(self.u32());
        let (bulk, bulk_flows) = self.maybe(|it| (it.rate(), it.u16().max(1))).unwrap_or_default();
        Hop {
            link: self.link(),
            to: self.node(),
            cost,
            fits: self.maybe(Self::u16),
            capacity: self.rate(),
            measured: self.flag(),
            firm: self.rate(),
            bulk,
            bulk_flows,
            full: self.flag(),
            clearing_harm: self.rate(),
            window: Span::millis(32) * self.up_to(255),
            yields: Yield::default(),
            detail: self.maybe(|it| Detail {
                distance: cost - Metric(it.up_to(1 << 20) as u32),
                back: it.maybe(|it| Metric(it.up_to(1 << 30) as u32)),
                queue: Span(10) * it.up_to(1 << 30),
                relay_delay: Span(10) * it.up_to(1 << 30),
            }),
        }
    }

    pub fn claim(&mut self) -> Claim {
        Claim {
            elasticity: [Elasticity::Steady, Elasticity::Elastic, Elasticity::Bulk, Elasticity::Repair]
                [self.below(4) as usize],
            pressing: self.flag(),
            rate: self.rate(),
            least: self.rate(),
            gain: self.rate(),
            hasty: self.flag(),
            oldest: Age::new(Age::STEP * self.up_to(255)),
            left: Age::new(Age::STEP * self.up_to(255)),
            fresh: self.up_to(u64::MAX),
        }
    }

    fn yields(&mut self) -> Yield {
        self.maybe(|it| Yield { to_high: it.rate() as f32, to_normal: it.rate() as f32 }).unwrap_or_default()
    }

    pub fn branch(&mut self, is_answered: bool) -> Branch {
        match is_answered {
            true => Branch::Answered { rate: self.rate(), hop: self.hop() },
            false => {
                Branch::Asked { dest: self.node(), link: self.link(), rate: self.rate(), least: self.rate() }
            }
        }
    }

    fn probe(&mut self) -> Probe {
        let purposes = [Purpose::Query(self.rate()), Purpose::Survey, Purpose::Refresh, Purpose::Trace];
        let purpose = purposes.get(self.below(7) as usize).copied();
        let (ahead, behind) = (self.path_length(), self.path_length());
        // A probe on its way out has one hop more than it has links home.
        let home = if self.below(4) > 0 { behind } else { self.up_to(behind as u64) as usize };
        let homeward = self.flag();
        Probe {
            ingress: self.node(),
            dest: self.node(),
            ticket: self.u16(),
            purpose: purpose.unwrap_or_else(|| Purpose::Reserve(self.claim())),
            packet_size: (8 * self.below(255) as u16).try_into().ok(),
            has_high: purpose.is_some() && self.flag(),
            homeward,
            branches: self.list(if purpose.is_some() { 0 } else { 4 }, |it| it.branch(homeward)),
            ahead: (0..ahead).map(|_| self.link()).collect(),
            back: (0..home).map(|_| self.link()).collect(),
            hops: (0..=behind)
                .map(|_| Hop { yields: purpose.map(|_| self.yields()).unwrap_or_default(), ..self.hop() })
                .collect(),
        }
    }

    pub fn offer(&mut self) -> Offer {
        Offer {
            link: self.link(),
            dest: self.node(),
            bulk: self.flag(),
            sending: self.rate(),
            growth: self.maybe(|it| Growth {
                rate: if it.flag() { it.rate() } else { -it.rate() },
                seconds: it.rate() as u8,
            }),
            lots: self.list(MAX_HOPS, |it| Lot {
                rate: it.rate(),
                flows: it.u16(),
                value: it.rate(),
                priority: Priority::from_bits(it.below(3) as u8),
            }),
        }
    }

    pub fn release(&mut self) -> Release {
        Release { link: self.link(), dest: self.node(), rate: self.rate(), clearing_harm: self.rate() }
    }

    fn skew(&mut self) -> PathSkew {
        PathSkew { asymmetry: self.u32().cast_signed(), slip: self.u32().cast_signed() }
    }

    fn block(&mut self) -> BlockId {
        BlockId { class: self.u16(), number: self.u16() % BlockId::NUMBERS }
    }

    fn stream_count(&mut self) -> StreamCount {
        StreamCount { id: StreamId::from_bits(self.up_to(255) as u8), intact: self.u32() }
    }

    fn block_report(&mut self) -> BlockReport {
        let mut delays = Histogram::default();
        for (micros, packets) in self.list(8, |it| (it.u32(), it.u16())) {
            delays.add(Span(micros.into()), packets.into());
        }
        BlockReport {
            id: self.block(),
            delivered: self.u32(),
            delays,
            worst: Span(50) * self.u32().into(),
            stall: Span::millis(self.u32().into()),
            silence: Span::millis(self.u32().into()),
            resumed: (self.up_to(255) as u8, self.u32().cast_signed()),
            survivors: self.maybe(|it| Survivors {
                ticks: Ticks([it.up_to(255) as u8; 32]),
                streams: it.list(3, Self::stream_count),
                lanes: Some(neap_core::Lanes {
                    delivered: Ticks([1 << it.up_to(7); 32]),
                    counts: vec![it.up_to(255) as u8; 32],
                    holes: it.list(3, |it| {
                        let [lane, first, length, _] = it.u32().to_le_bytes();
                        neap_core::LaneHole { lane, first, length }
                    }),
                }),
            }),
        }
    }

    fn receipt(&mut self) -> Receipt {
        let age = |it: &mut Self| Span::millis(125) * it.up_to((1 << 14) - 1);
        Receipt {
            number: self.up_to(63) as u8,
            urgent: self.flag(),
            unsure: self.flag(),
            streams: self.list(Poll::MOST_STREAMS + 1, Self::stream_count),
            silent: self.list(Receipt::MOST_SILENT, |it| (it.u16(), Span::millis(125) * it.up_to(255))),
            reports: BlockReports {
                blocks: self.list(3, Self::block_report),
                uncounted: self.maybe(|it| (age(it), Uncounted::OldRelay)),
            },
            is_truncated: self.flag(),
            hops: (self.up_to(Receipt::MOST_HOPS.into()) as u8).try_into().ok(),
            clock: self.maybe(|it| FarClock {
                era: Era { generation: 3, founder: it.node() },
                steady_for: age(it),
                skew: it.skew(),
            }),
        }
    }

    fn notice(&mut self) -> Notice {
        let body = match self.below(12) {
            0 => Body::Report { hop: self.hop(), back: self.list(MAX_HOPS, |it| LinkId(it.up_to(3) as u16)) },
            1 if self.flag() => Body::SolicitCrowd { dests: self.list(255, Self::node), hop: self.hop() },
            1 => Body::Solicit { dest: self.node(), hop: self.hop() },
            2 => Body::Offer(self.offer()),
            3 => Body::Release(self.release()),
            4 => Body::Poll(Poll {
                number: self.up_to(63) as u8,
                urgent: self.flag(),
                streams: self.list(Poll::MOST_STREAMS, |it| StreamId::from_bits(it.up_to(255) as u8)),
                flows: self.list(Poll::MOST_FLOWS, Self::u16),
                blocks: self.list(Poll::MOST_BLOCKS, |it| BlockQuery {
                    id: it.block(),
                    sent: it.u32(),
                    is_overdue: it.flag(),
                }),
                skew: self.maybe(Self::skew),
            }),
            5 => Body::Receipt(self.receipt()),
            6 if self.flag() => Body::Shifted {
                link: self.link(),
                age: Span::millis(64) * self.up_to(255),
                kind: self.shift_kind(),
            },
            6 => Body::Evict { link: self.link(), dest: self.node() },
            7 if self.flag() => Body::Dropped { dest: self.node(), link: self.link(), to: self.node() },
            7 => Body::CopyPoll,
            10 => Body::Stranded { is_over: self.flag() },
            11 => Body::PartStranded(StrandedPart {
                priorities: self.list(3, |it| Priority::from_bits(it.up_to(2) as u8)),
                services: self.list(MAX_HOPS, |it| Service(it.u32())),
                conversations: self.list(MAX_HOPS, Self::u32),
            }),
            8 => Body::CopyCount(CopyCount {
                numbered: self.u32(),
                originals: self.u32(),
                copies: self.u32(),
                delivered: self.u32(),
            }),
            _ => Body::Amend { link: self.link(), dest: self.node(), rate: self.rate() },
        };
        Notice { from: self.node(), to: self.node(), hops_left: self.up_to(255) as u8, body }
    }

    pub fn map_part(&mut self) -> MapPart {
        let adjacency = |it: &mut Self| Adjacency {
            link: it.link(),
            to: it.node(),
            cost: Metric(it.u32()),
            fits: it.maybe(Self::u16),
        };
        let adjacencies = self.list(MAX_HOPS, adjacency);
        let mut part = MapPart {
            node: self.node(),
            first: self.flag(),
            last: self.flag(),
            adjacencies,
            annex: Annex::default(),
        };
        if self.below(4) == 0 {
            let states = [GroupState::Whole, GroupState::Divided, GroupState::CutOff];
            let groups = (0..self.below(4)).map(|_| (self.node(), states[self.below(3) as usize])).collect();
            part.annex = Annex {
                is_own_doing: self.flag(),
                needs_all_routes: self.flag(),
                groups,
                inward: std::mem::take(&mut part.adjacencies),
                wants_traits: self.flag(),
                traits: self.list(4, |it| {
                    (
                        it.link(),
                        Traits {
                            loss_price: Metric(it.u32()),
                            uplink: it.maybe(Self::link),
                            drops_repair: it.flag(),
                        },
                    )
                }),
            };
        }
        part
    }

    pub fn members(&mut self) -> Members {
        let leaves =
            (0..self.up_to(Members::MOST as u64)).map(|_| (self.node(), self.maybe(|it| Edition(it.u32()))));
        let leaves = leaves.collect();
        Members {
            group: self.node(),
            ticket: self.up_to(255) as u8,
            first: self.flag(),
            last: self.flag(),
            leaves,
        }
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
        let roles = self.maybe(|it| Roles {
            addresses: it.up_to(65_535) as u16,
            suspended: it.below(2) == 1,
            drained: it.below(2) == 1,
            ..Roles::default()
        });
        RecordPart {
            node: self.node(),
            edition: Edition(self.u32()),
            name,
            offset,
            total,
            prefixes,
            roles,
            site: None,
            unknown: vec![],
        }
    }

    fn tunnel_facts(&mut self) -> TunnelFacts {
        let reading = self.maybe(|it| TunnelReading {
            metered: false,
            condition: [Condition::Sound, Condition::Lossy, Condition::Suspended][it.below(3) as usize],
            drained: it.flag(),
            shunned: it.flag(),
            relapsing: it.flag(),
            full: it.flag(),
            distance: Metric(it.u32()),
            queue: Span(10) * it.u32().into(),
            loss: it.up_to(10_000) as f64 / 1e4,
            load: it.rate(),
            capacity: it.rate(),
            measured: it.flag(),
            uplink: it.maybe(Self::link),
            out: it.maybe(|it| Metric(it.u32())),
            found: it.flag(),
            parallel: it
                .maybe(|it| Parallel { peer: "p".repeat(it.up_to(32) as usize), key: it.u16() }.into()),
        });
        let down = TunnelState::Down("p".repeat(self.up_to(MAX_NAME as u64) as usize));
        TunnelFacts {
            link: self.link(),
            to: self.maybe(Self::node),
            state: reading.map_or(down, TunnelState::Up),
        }
    }

    /// It fits a segment.
    pub fn census(&mut self) -> Census {
        let facts = self.maybe(|it| NodeFacts {
            has_duplicate: it.below(2) == 1,
            site: "s".repeat(it.up_to(MAX_NAME as u64) as usize),
            drained: it.flag(),
            never_transit: it.flag(),
            host_delay: Span(10) * it.u32().into(),
            versions: it.maybe(|it| neap_core::wire::Versions {
                program: it.maybe(|_| [0, 255, 1]),
                config: it.u32(),
                key: it.maybe(|it| [it.u16() as u8; 6]),
                policy: it.maybe(|it| neap_core::wire::HeldPolicy {
                    version: it.u32().into(),
                    digest: it.u32().into(),
                    is_stored: it.flag(),
                }),
            }),
            tunnels: it.list(7, Self::tunnel_facts),
            flows: it.list(MAX_HOPS, |it| FlowGroup {
                dest: it.node(),
                elastic: it.flag(),
                priority: neap_core::Priority::from_bits(it.up_to(2) as u8),
                protected: it.flag(),
                flows: it.u16(),
                rate: it.rate(),
            }),
        });
        let body = match facts {
            Some(facts) => CensusBody::Answer { part: self.u16(), last: self.flag(), facts },
            None => CensusBody::Question { flows: self.flag() },
        };
        Census {
            from: self.node(),
            to: self.node(),
            hops_left: self.up_to(255) as u8,
            ticket: self.u16(),
            body,
        }
    }

    pub fn message(&mut self) -> Message {
        match (self.message_without_groups(), self.below(6)) {
            (Message::Update(update), 0) => Message::Scoped(Scope::Group, update),
            (Message::Update(update), 1) => Message::Scoped(Scope::Member(self.node()), update),
            (Message::Request(request), 0) => Message::GroupRequest(request),
            (Message::WantRecord(group), 0 | 1) => {
                let digest = self.maybe(|it| it.up_to(u64::MAX));
                Message::WantMembers(WantMembers { group, ticket: self.up_to(255) as u8, digest })
            }
            (Message::Record(_), 0 | 1) => Message::Members(self.members()),
            (Message::EndOfTable, 0 | 1) => {
                let tunnel =
                    Adjacency { link: self.link(), to: self.node(), cost: Metric(self.u32()), fits: None };
                Message::Attachment(Attachment {
                    group: self.node(),
                    insists: self.flag(),
                    sound: self.flag(),
                    tunnel,
                })
            }
            (message, _) => message,
        }
    }

    fn message_without_groups(&mut self) -> Message {
        match self.below(18) {
            0..=2 => {
                let metric = Metric(self.u32());
                Message::Update(Update {
                    dest: self.node(),
                    metric,
                    label: if metric.is_finite() { self.label() } else { Label::UNSET },
                    settle: Span::millis(64) * self.up_to(127),
                    after_failure: self.up_to(1) == 1,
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
            8 if self.flag() => Message::Shifted(Shifted {
                age: Span::millis(64) * self.up_to(255),
                kind: self.shift_kind(),
                are_groups: self.flag(),
                dests: self.list(MAX_HOPS, Self::node),
            }),
            8 => Message::Clash { dest: self.node(), hops: self.up_to(255) as u8 },
            9 => Message::TrainReport(Reach { least: self.u32().into(), most: self.u32().into() }),
            10 => Message::Subscribe { node: self.node(), digest: self.maybe(Self::u32) },
            11 => Message::Map(self.map_part()),
            12..=14 => Message::Notice(self.notice().into()),
            _ => Message::Probe(self.probe().into()),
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
            ping: self.flag(),
            suspects: self.flag(),
            stands_in: self.flag(),
            hello: self.maybe(|it| Hello {
                stamp: echo.map_or(it.u32(), |echo| echo.arrived.wrapping_add(held)),
                patience: Span::millis(25) * it.up_to(255),
                grace: Span::millis(25) * it.up_to(255),
                stand_in: it.maybe(|it| Span::millis(25) * it.up_to(255)),
                metered: false,
                saturated: it.flag(),
                drained: it.flag(),
                overrun: it.flag(),
                clock: it.maybe(|it| ClockState {
                    era: Era {
                        generation: it.below(Era::GENERATIONS.into()) as u8,
                        founder: NodeId(1 + it.below(9) as u16),
                    },
                    shift: it.u32(),
                    steady: it.flag(),
                    skewed: it.flag(),
                }),
                late: it.flag(),
                deaf: it.below(8) == 0,
                host_delay: Span(it.up_to(u64::MAX)),
                echo,
            }),
            ack: self.maybe(|it| Ack { next: it.up_to(u64::MAX), later: it.u32() }),
            train: self.maybe(|it| Car { train: it.up_to(255) as u8, zeros: it.below(20) as usize }),
            ..Packet::default()
        }
    }
}
