//! Pins the wire format with literal bytes, round trips and random input.

use neap_core::wire::{
    Ack, Adjacency, Annex, Attachment, Body, Branch, Capabilities, Car, Census, CensusBody, Claim,
    ClockState, Detail, Echo, Elasticity, Era, FarClock, FlowGroup, Greeting, GroupState, Growth, Hello, Hop,
    Lot, MAX_HOPS, MAX_SEGMENT, Malformed, MapPart, Members, Message, NodeFacts, Notice, Offer, Packet,
    Padding, Parallel, PathSkew, Poll, Probe, Purpose, Reach, Receipt, RecordPart, Release, Request, Scope,
    Segment, ShiftKind, Shifted, Traits, TunnelFacts, TunnelReading, TunnelState, Update, WantMembers, Yield,
};
use neap_core::{
    BlockId, BlockQuery, BlockReport, BlockReports, Condition, CopyCount, Edition, EpochTag, Histogram,
    Label, LinkId, MAX_CONTROL_PACKET, MAX_NAME, Metric, NodeId, Priority, Roles, Span, StreamCount,
    StreamId, Uncounted, can_wait, is_control,
};
use proptest::prelude::*;

use crate::dice::Dice;
use crate::reparse::{decode, packet_bytes, parse_every_way, segment_bytes};

fn hex(text: &str) -> Vec<u8> {
    let digits = text.replace(' ', "");
    (0..digits.len()).step_by(2).map(|at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap()).collect()
}

const NODE: NodeId = NodeId(0x0102);
const CLOCK: ClockState =
    ClockState { era: Era { generation: 3, founder: NODE }, shift: 9, steady: false, skewed: true };
const HELLO: Hello = Hello {
    stand_in: None,
    metered: false,
    stamp: 0x0a0b_0c0d,
    patience: Span::millis(200),
    grace: Span::millis(50),
    saturated: false,
    drained: false,
    late: false,
    deaf: false,
    overrun: false,
    clock: None,
    host_delay: Span::ZERO,
    echo: None,
};
const ECHO: Echo = Echo { stamp: 1, arrived: 2, packets: 3, volume: 4, padding: None };
const UPDATE: Update = Update {
    dest: NODE,
    metric: Metric(100),
    label: Label::new(0, 5),
    settle: Span::ZERO,
    after_failure: false,
    edition: None,
};
const HOP: Hop = Hop {
    link: LinkId(3),
    to: NODE,
    cost: Metric(9),
    fits: None,
    capacity: 2.0,
    measured: true,
    firm: 1.0,
    bulk: 0.0,
    bulk_flows: 0,
    full: false,
    clearing_harm: 0.0,
    window: Span::ZERO,
    yields: Yield { to_high: 0.0, to_normal: 0.0 },
    detail: None,
};
const FULL_HOP: Hop = Hop {
    measured: false,
    bulk: 0.5,
    bulk_flows: 2,
    full: true,
    clearing_harm: 4.0,
    window: Span::millis(64),
    detail: Some(Detail {
        distance: Metric(7),
        back: Some(Metric(3)),
        queue: Span(50),
        relay_delay: Span(60),
    }),
    ..HOP
};

fn probe(purpose: Purpose) -> Probe {
    let (ahead, back, hops) = (vec![LinkId(1), LinkId(2)], Vec::new(), vec![HOP]);
    Probe {
        ingress: NodeId(9),
        dest: NODE,
        ticket: 7,
        purpose,
        packet_size: None,
        has_high: false,
        homeward: false,
        ahead,
        back,
        hops,
        branches: Vec::new(),
    }
}

/// A claim for several routes, of which only one is written.
fn pooled(homeward: bool, branch: Branch) -> Message {
    let claim = Purpose::Reserve(Claim::whole(Elasticity::Steady, 2.0, 5));
    Message::Probe(Probe { homeward, branches: vec![branch], ..probe(claim) }.into())
}

fn notice(body: Body) -> Message {
    Message::Notice(Notice { from: NodeId(9), to: NODE, hops_left: 64, body }.into())
}

fn census(body: CensusBody) -> Message {
    Message::Census(Census { from: NodeId(9), to: NODE, hops_left: 64, ticket: 7, body }.into())
}

fn block_report() -> BlockReport {
    let (id, mut delays) = (BlockId { class: 5, number: 0x123 }, Histogram::default());
    delays.add(Span(300), 99);
    delays.add(Span(700), 1);
    BlockReport {
        id,
        delivered: 100,
        delays,
        worst: Span(700),
        stall: Span::millis(3),
        silence: Span::millis(20),
        resumed: (9, -1),
        survivors: None,
    }
}

fn facts() -> NodeFacts {
    let reading = TunnelReading {
        condition: Condition::Lossy,
        full: true,
        distance: Metric(9),
        queue: Span(30),
        loss: 0.01,
        load: 1.0,
        capacity: 2.0,
        measured: true,
        uplink: Some(LinkId(1)),
        out: Some(Metric(8)),
        parallel: Some(Parallel { peer: "x".into(), key: 0x0a0b }.into()),
        ..TunnelReading::default()
    };
    let tunnels = vec![
        TunnelFacts { link: LinkId(3), to: Some(NODE), state: TunnelState::Up(reading) },
        TunnelFacts { link: LinkId(4), to: None, state: TunnelState::Down("w".into()) },
    ];
    let flows = vec![FlowGroup {
        dest: NODE,
        elastic: true,
        priority: <_>::default(),
        protected: false,
        flows: 2,
        rate: 4.0,
    }];
    NodeFacts {
        has_duplicate: false,
        site: "ab".into(),
        drained: true,
        never_transit: true,
        host_delay: Span(50),
        tunnels,
        flows,
        versions: None,
    }
}

fn packets() -> Vec<(Packet<'static>, &'static str)> {
    let beat = || Packet { tag: Some(EpochTag(0xaabb_ccdd)), ..Packet::default() };
    let greeting = Some(Greeting { node: NODE, nonce: 5, echo: 6, capabilities: Capabilities(0x81) });
    let full = Hello { saturated: true, drained: true, echo: Some(ECHO), ..HELLO };
    let counted = Some(Echo { padding: Some(5), ..ECHO });
    let troubled = Hello { deaf: true, overrun: true, host_delay: Span(300), echo: counted, ..HELLO };
    let segment = Some(Segment { number: 128, age: Span::millis(3), can_wait: false, messages: &[2, 0] });
    vec![
        (beat(), "10 aabbccdd"),
        (Packet { ping: true, ..beat() }, "13 aabbccdd"),
        (Packet { ping: true, suspects: true, ..beat() }, "17 aabbccdd"),
        (Packet { stands_in: true, ..beat() }, "18 aabbccdd"),
        (
            Packet { hello: Some(Hello { stand_in: Some(Span::millis(75)), ..HELLO }), ..beat() },
            "10 aabbccdd 02 0a 00 08 02 0a0b0c0d 02 01 03",
        ),
        (
            Packet { hello: Some(Hello { metered: true, ..HELLO }), ..beat() },
            "10 aabbccdd 02 09 00 08 02 0a0b0c0d 03 00",
        ),
        (
            Packet { greeting, ..Packet::default() },
            "11 00000000 01 14 0102 0000000000000005 0000000000000006 8101",
        ),
        (Packet { hello: Some(HELLO), ..beat() }, "10 aabbccdd 02 07 00 08 02 0a0b0c0d"),
        (
            Packet { hello: Some(Hello { clock: Some(CLOCK), ..HELLO }), ..beat() },
            "10 aabbccdd 02 10 00 08 02 0a0b0c0d 01 07 0e 0102 00000009",
        ),
        (
            Packet { hello: Some(full), ..beat() },
            "10 aabbccdd 02 17 07 08 02 0a0b0c0d 00000001 00000002 00000003 00000004",
        ),
        (
            Packet { hello: Some(troubled), ..beat() },
            "11 aabbccdd 02 1a f1 08 02 0a0b0c0d 00000001 00000002 00000003 00000004 05 ac02",
        ),
        (Packet { ack: Some(Ack { next: 300, later: 6 }), ..beat() }, "10 aabbccdd 03 03 ac02 06"),
        (Packet { segment, ..beat() }, "11 aabbccdd 04 05 8001 03 0200"),
        (Packet { train: Some(Car { train: 9, zeros: 3 }), ..beat() }, "10 aabbccdd 05 04 09 000000"),
        (Packet { filler: Some(3), ..beat() }, "10 aabbccdd 06 03 000000"),
    ]
}

fn messages() -> Vec<(Message, &'static str)> {
    let full =
        Update { label: Label::new(3, 5), settle: Span::millis(64), edition: Some(Edition(9)), ..UPDATE };
    let prefixes = vec!["10.0.0.0/8".parse().unwrap(), "fd00::/16".parse().unwrap()];
    let part = RecordPart {
        node: NODE,
        edition: Edition(9),
        name: "ab".into(),
        offset: 48,
        total: 50,
        prefixes,
        roles: None,
        site: None,
        unknown: vec![],
    };
    let outward = |purpose| Message::Probe(probe(purpose).into());
    let claim = |elasticity, pressing| {
        outward(Purpose::Reserve(Claim {
            elasticity,
            pressing,
            hasty: false,
            oldest: None,
            left: None,
            rate: 2.0,
            least: 1.0,
            gain: 0.5,
            fresh: 5,
        }))
    };
    let yielding = Hop { yields: Yield { to_high: 1.0, to_normal: 0.5 }, ..HOP };
    let (back, hops) = (vec![LinkId(300)], vec![HOP, FULL_HOP]);
    let homeward = Probe { homeward: true, ahead: Vec::new(), back, hops, ..probe(Purpose::Trace) };
    let (link, dest, lots) =
        (LinkId(3), NODE, vec![Lot { rate: 2.0, flows: 2, value: 4.0, priority: Priority::Normal }]);
    let refusal = Offer::none(link, dest);
    let offer =
        Offer { bulk: true, sending: 4.0, growth: Some(Growth { rate: -1.0, seconds: 9 }), lots, ..refusal };
    let map = |first, last, adjacencies| {
        Message::Map(MapPart { node: NODE, first, last, adjacencies, annex: Annex::default() })
    };
    let (group, tunnel) = (NodeId(7), Adjacency { link, to: NodeId(8), cost: Metric(100), fits: None });
    let annex = Annex {
        needs_all_routes: true,
        groups: vec![(group, GroupState::Divided)],
        inward: vec![tunnel],
        ..Annex::default()
    };
    let traits =
        vec![(link, Traits { loss_price: Metric(100), uplink: Some(LinkId(2)), drops_repair: true })];
    let with_traits = Annex { wants_traits: true, traits, ..Annex::default() };
    let leaves = vec![(NODE, Some(Edition(9))), (NodeId(8), None)];
    vec![
        (Message::Scoped(Scope::Group, UPDATE), "20 07 0000 0102 9403 0a"),
        (Message::Scoped(Scope::Member(group), UPDATE), "20 07 0007 0102 9403 0a"),
        (
            Message::GroupRequest(Request { dest: group, bound: Label::new(3, 5), repair: true, relays: 2 }),
            "21 05 0007 0b 03 05",
        ),
        (
            Message::Attachment(Attachment { group, insists: true, sound: true, tunnel }),
            "22 07 0007 03 06 0008 64",
        ),
        (
            Message::WantMembers(WantMembers { group, ticket: 5, digest: Some(6) }),
            "23 0c 0007 05 01 0000000000000006",
        ),
        (Message::WantMembers(WantMembers { group, ticket: 5, digest: None }), "23 04 0007 05 00"),
        (
            Message::Members(Members { group, ticket: 5, first: false, last: true, leaves }),
            "24 0b 0007 05 02 02 0102 0a 0008 00",
        ),
        (
            Message::Map(MapPart { node: NODE, first: false, last: true, adjacencies: Vec::new(), annex }),
            "11 0e 0102 06 00 01 01 0007 01 01 06 0008 64",
        ),
        (
            Message::Map(MapPart {
                node: NODE,
                first: false,
                last: true,
                adjacencies: Vec::new(),
                annex: with_traits,
            }),
            "11 0c 0102 06 00 06 00 00 01 03 03 64 02",
        ),
        (Message::Update(UPDATE), "01 05 0102 9403 0a"),
        (Message::Update(full), "01 0b 0102 9703 0b 03 02 00000009"),
        (
            Message::Update(Update { metric: Metric::INFINITE, label: Label::UNSET, ..UPDATE }),
            "01 03 0102 00",
        ),
        (Message::EndOfTable, "02 00"),
        (
            Message::Request(Request { dest: NODE, bound: Label::new(3, 5), repair: true, relays: 2 }),
            "03 05 0102 0b 03 05",
        ),
        (Message::WantRecord(NODE), "04 02 0102"),
        (
            Message::Record(part),
            "05 22 0102 00000009 02 6162 30 32 02 89 0a000000 10 fd000000000000000000000000000000",
        ),
        (Message::Clash { dest: NODE, hops: 64 }, "06 03 0102 40"),
        (
            Message::Shifted(Shifted {
                age: Span::millis(3200),
                kind: ShiftKind::Shorter,
                are_groups: false,
                dests: vec![NODE],
            }),
            "0c 05 32 01 01 0102",
        ),
        (Message::Subscribe { node: NODE, digest: Some(9) }, "10 07 0102 01 00000009"),
        (Message::Subscribe { node: NODE, digest: None }, "10 03 0102 00"),
        (
            map(true, false, vec![Adjacency { link, to: NodeId(9), cost: Metric(300), fits: None }]),
            "11 09 0102 01 01 06 0009 ac02",
        ),
        (
            map(true, true, vec![Adjacency { link, to: NodeId(9), cost: Metric(300), fits: Some(400) }]),
            "11 0b 0102 03 01 07 9003 0009 ac02",
        ),
        (map(false, true, Vec::new()), "11 04 0102 02 00"),
        (outward(Purpose::Query(2.0)), "12 16 00 0009 0102 07 8000 02 01 02 00 01 01 06 0102 09 8000 7f00"),
        (outward(Purpose::Survey), "12 14 02 0009 0102 07 02 01 02 00 01 01 06 0102 09 8000 7f00"),
        (outward(Purpose::Refresh), "12 14 06 0009 0102 07 02 01 02 00 01 01 06 0102 09 8000 7f00"),
        (
            claim(Elasticity::Steady, false),
            "12 1b 08 0009 0102 07 8000 7f00 7e00 05 02 01 02 00 01 01 06 0102 09 8000 7f00",
        ),
        (
            claim(Elasticity::Elastic, true),
            "12 1b 0e 0009 0102 07 8000 7f00 7e00 05 02 01 02 00 01 01 06 0102 09 8000 7f00",
        ),
        (
            claim(Elasticity::Bulk, false),
            "12 1b 10 0009 0102 07 8000 7f00 7e00 05 02 01 02 00 01 01 06 0102 09 8000 7f00",
        ),
        (
            Message::Probe(Probe { has_high: true, hops: vec![yielding], ..probe(Purpose::Survey) }.into()),
            "12 1b 02 0009 0102 07 02 01 02 00 01 01 06 0102 09 8000 7f00 00 01 00 7f00 7e00",
        ),
        (
            Message::Probe(homeward.into()),
            "12 27 05 0009 0102 07 00 01 ac02 02 01 06 0102 09 8000 7f00 3e 06 0102 09 8000 7f00 7e00 02 8100 02 02 04 05 06",
        ),
        (
            notice(Body::Report { hop: HOP, back: vec![link] }),
            "13 11 0009 0102 40 00 01 06 0102 09 8000 7f00 01 03",
        ),
        (notice(Body::Solicit { dest, hop: HOP }), "13 11 0009 0102 40 01 0102 01 06 0102 09 8000 7f00"),
        (
            notice(Body::SolicitCrowd { dests: vec![dest, NodeId(9)], hop: HOP }),
            "13 14 0009 0102 40 1e 01 06 0102 09 8000 7f00 02 0102 0009",
        ),
        (
            pooled(false, Branch::Asked { dest, link, rate: 2.0, least: 1.0 }),
            "12 27 08 0009 0102 07 8000 8000 0000 05 02 01 02 00 01 01 06 0102 09 8000 7f00 00000000 01 8000 7f00 0102 03",
        ),
        (
            pooled(true, Branch::Answered { rate: 2.0, hop: HOP }),
            "12 2b 09 0009 0102 07 8000 8000 0000 05 02 01 02 00 01 01 06 0102 09 8000 7f00 00000000 01 8000 01 06 0102 09 8000 7f00",
        ),
        (notice(Body::Offer(offer)), "13 17 0009 0102 40 02 0102 03 0000 8100 07 7f00 09 01 8000 02 8100"),
        (
            notice(Body::Offer(Offer {
                lots: vec![Lot { rate: 2.0, flows: 2, value: 4.0, priority: Priority::Low }],
                ..refusal.clone()
            })),
            "13 15 0009 0102 40 02 0102 03 0000 0000 08 01 8000 02 8100 02",
        ),
        (notice(Body::Offer(refusal)), "13 0f 0009 0102 40 02 0102 03 0000 0000 00 00"),
        (
            notice(Body::Release(Release { link, dest, rate: 2.0, clearing_harm: 4.0 })),
            "13 0d 0009 0102 40 03 0102 03 8000 8100",
        ),
        (notice(Body::Evict { link, dest }), "13 09 0009 0102 40 0c 0102 03"),
        (
            notice(Body::Dropped { dest: NodeId(7), link, to: NodeId(8) }),
            "13 0b 0009 0102 40 20 0007 03 0008",
        ),
        (
            notice(Body::Shifted { link, age: Span::millis(3200), kind: ShiftKind::Policed }),
            "13 09 0009 0102 40 16 03 32 04",
        ),
        (notice(Body::TurnedBack { ticket: 7, back: vec![link] }), "13 09 0009 0102 40 0f 07 01 03"),
        (notice(Body::CopyPoll), "13 06 0009 0102 40 0d"),
        (
            notice(Body::CopyCount(CopyCount { numbered: 9, originals: 7, copies: 6, delivered: 8 })),
            "13 0a 0009 0102 40 0e 09 07 06 08",
        ),
        (notice(Body::Amend { link, dest, rate: 1.0 }), "13 0b 0009 0102 40 04 0102 03 7f00"),
        (
            notice(Body::Poll(Poll {
                number: 2,
                urgent: true,
                streams: vec![StreamId::from_bits(0x21)],
                flows: vec![0x0a0b],
                blocks: vec![BlockQuery {
                    id: BlockId { class: 5, number: 0x123 },
                    sent: 100,
                    is_overdue: true,
                }],
                skew: Some(PathSkew { asymmetry: -1, slip: 1 }),
            })),
            "13 13 0009 0102 40 05 0b 01 21 01 0a0b 01 8123 05 64 01 02",
        ),
        (
            notice(Body::Receipt(Receipt {
                number: 2,
                urgent: false,
                unsure: true,
                streams: vec![StreamCount { id: StreamId::from_bits(0x21), intact: 100 }],
                silent: vec![(5, Span::secs(2))],
                reports: BlockReports {
                    blocks: vec![block_report()],
                    uncounted: Some((Span::secs(1), Uncounted::Restart)),
                },
                is_truncated: true,
                hops: 6.try_into().ok(),
                clock: Some(FarClock {
                    era: Era { generation: 1, founder: dest },
                    steady_for: Span::secs(3),
                    skew: PathSkew { asymmetry: 2, slip: 0 },
                }),
            })),
            "13 25 0009 0102 40 06 0a 01 21 64 01 05 10 67 08 01 0102 18 04 00 01 0123 05 64 02 04 63 00 01 01 0e 03 14 09 01",
        ),
        (census(CensusBody::Question { flows: true }), "18 07 0009 0102 40 07 02"),
        (
            census(CensusBody::Answer { part: 1, last: true, facts: facts() }),
            "18 2b 0009 0102 40 07 0f 01 02 6162 05 02 03 0102 e3 09 03 64 7f00 8000 01 03 08 01 78 0a0b 04 0000 00 01 77 01 0102 05 8100",
        ),
        (census(CensusBody::Request(vec![0xab])), "1c 09 0009 0102 40 07 00 01 ab"),
        (
            census(CensusBody::Reply { part: 2, last: true, bytes: vec![0xab] }),
            "1c 0a 0009 0102 40 07 03 02 01 ab",
        ),
        (Message::TrainReport(Reach { least: 300.0, most: f64::INFINITY }), "08 03 ac02 00"),
        (Message::TrainReport(Reach { least: 300.0, most: 301.0 }), "08 04 ac02 ae02"),
    ]
}

#[test]
fn frames_have_these_bytes() {
    for (packet, text) in packets() {
        assert_eq!(packet_bytes(&packet), hex(text), "{packet:?}");
        assert_eq!(Packet::decode(&hex(text)).as_ref(), Ok(&packet));
        assert!(is_control(&hex(text)));
        assert_eq!(can_wait(&hex(text)), text.starts_with("10") || packet.stands_in);
    }
}

#[test]
fn a_segment_that_can_wait_does_not_wake_the_neighbour() {
    let segment = Some(Segment { number: 1, age: Span::ZERO, can_wait: true, messages: &[2, 0] });
    let packet = Packet { tag: Some(EpochTag(7)), segment, ..Packet::default() };
    let bytes = packet_bytes(&packet);
    assert!(can_wait(&bytes));
    assert_eq!(Packet::decode(&bytes), Ok(packet));
}

#[test]
fn messages_have_these_bytes() {
    for (message, text) in messages() {
        assert_eq!(segment_bytes(std::slice::from_ref(&message)), hex(text), "{message:?}");
        assert_eq!(decode(&hex(text)), Ok(vec![message]));
    }
}

#[test]
fn updates_share_one_item() {
    let (mut out, mut updates) = (Vec::new(), [(None, UPDATE); 2].into_iter());
    Update::encode_run(&mut out, MAX_SEGMENT, || updates.next());
    assert_eq!(out, hex("01 0a 0102 9403 0a 0102 9403 0a"));
    assert_eq!(decode(&out), Ok(vec![Message::Update(UPDATE); 2]));
}

/// Adds a field to the item at the end of `bytes`, whose length is at `length_at`.
fn with_new_field(mut bytes: Vec<u8>, length_at: usize) -> Vec<u8> {
    bytes[length_at] += 2;
    [bytes, vec![0xff, 0xff]].concat()
}

#[test]
fn what_a_later_version_adds_is_skipped() {
    let unknown = hex("63 03 ffffff");
    for (packet, text) in packets() {
        let bytes = hex(text);
        assert_eq!(Packet::decode(&[&bytes[..5], &unknown, &bytes[5..]].concat()).as_ref(), Ok(&packet));
        if packet.greeting.is_some() || packet.hello.is_some() || packet.ack.is_some() {
            assert_eq!(Packet::decode(&with_new_field(bytes, 6)), Ok(packet));
        }
    }
    let unknown_kinds = hex("12 07 7e 0009 0102 07 ff 13 07 0009 0102 40 7e ff");
    for (message, text) in messages() {
        assert_eq!(decode(&[&unknown[..], &unknown_kinds, &hex(text)].concat()), Ok(vec![message.clone()]));
        if !matches!(message, Message::Update(_) | Message::Scoped(..)) {
            assert_eq!(decode(&with_new_field(hex(text), 1)), Ok(vec![message]));
        }
    }
}

#[test]
fn the_claims_looks_sights_and_invitations_of_earlier_releases_are_skipped() {
    let claim = "07 16 00 0009 07 0102 05 01 ac02 02 01 02 8000 7f00 8100 7e00 00";
    let bytes = hex(&format!("{claim} 09 03 0102 00 0a 06 0102 40 00 00 00 0b 04 0102 05 00 02 00"));
    assert_eq!(decode(&bytes), Ok(vec![Message::EndOfTable]));
}

#[test]
fn bad_input_is_refused_with_its_reason() {
    assert_eq!(Packet::decode(&[]), Err(Malformed::Truncated));
    assert_eq!(Packet::decode(&hex("20 aabbccdd")), Err(Malformed::Version));
    assert_eq!(Packet::decode(&[0x10; MAX_CONTROL_PACKET + 1]), Err(Malformed::Range));
    for (what, text) in [
        ("node zero", "04 02 0000"),
        ("a varint over 64 bits", "08 0a ffffffffffffffffff7f"),
        ("a rank over 32 bits", "03 08 0102 8080808020 00"),
        ("a name that is not UTF-8", "05 0b 0102 00000009 01 ff 00 00 00"),
        ("an IPv4 prefix of 33 bits", "05 0f 0102 00000009 00 00 01 01 a2 0a000000"),
        ("a path of 65 hops", "12 07 02 0009 0102 07 41"),
        ("a way home as long as the path", "12 09 02 0009 0102 07 00 00 00"),
        ("an infinite rate", "13 0b 0009 0102 40 04 0102 03 ff00"),
    ] {
        assert_eq!(decode(&hex(text)), Err(Malformed::Range), "{what}");
    }
    for (_, text) in messages() {
        let bytes = hex(text);
        (1..bytes.len()).for_each(|len| assert_eq!(decode(&bytes[..len]), Err(Malformed::Truncated)));
    }
}

#[test]
fn the_longest_messages_fit_a_segment() {
    let label = Label::new(u32::MAX, u32::MAX);
    let update = Update {
        metric: Metric(u32::MAX - 1),
        label,
        settle: Span::secs(60),
        edition: Some(Edition(1)),
        ..UPDATE
    };
    assert!(segment_bytes(&[Message::Update(update)]).len() - 2 <= Update::MAX_LEN);
    for limit in MAX_SEGMENT - Update::MAX_LEN..=MAX_SEGMENT {
        for scopes in [[None; 2], [None, Some(Scope::Group)], [Some(Scope::Member(NODE)); 2]] {
            let (mut out, mut scopes) = (Vec::new(), scopes.into_iter().cycle());
            Update::encode_run(&mut out, limit, || Some((scopes.next()?, update)));
            assert!((limit - 2 * Update::MAX_LEN..=limit).contains(&out.len()));
        }
    }

    let (name, prefixes) = ("n".repeat(MAX_NAME), vec!["fd00::1/128".parse().unwrap(); RecordPart::PREFIXES]);
    let part = RecordPart {
        node: NODE,
        edition: Edition(1),
        name,
        offset: u16::MAX,
        total: u16::MAX,
        prefixes,
        roles: Some(Roles {
            addresses: u16::MAX,
            suspended: true,
            lost: Some(neap_core::PrefixDigest([0xff; 32])),
            drained: true,
            drained_tunnels: u8::MAX,
            wayless: u16::MAX,
            has_duplicate: true,
            translated: u16::MAX,
            has_table: true,
            stopping: true,
            tenants: Some(u64::MAX),
            sealing_run: Some(u32::MAX),
            rules: Some(u32::MAX),
        }),
        site: Some("s".repeat(MAX_NAME)),
        unknown: vec![],
    };
    // These are relayed, so whatever a neighbour can send must fit, or it would block the outbox for ever.
    // A probe grows on its way, and `a_probe_that_outgrows_a_segment_blocks_nothing` covers that.
    let (link, cost) = (LinkId(u16::MAX), Metric::INFINITE);
    let adjacencies = vec![Adjacency { link, to: NODE, cost, fits: Some(u16::MAX) }; MAX_HOPS];
    let map =
        Message::Map(MapPart { node: NODE, first: true, last: true, adjacencies, annex: Annex::default() });
    let lots = vec![Lot { rate: 1.0, flows: u16::MAX, value: 1.0, priority: Priority::Low }; MAX_HOPS];
    let offer = Offer {
        link,
        dest: NODE,
        bulk: true,
        sending: 1.0,
        growth: Some(Growth { rate: 1.0, seconds: 9 }),
        lots,
    };
    for message in [Message::Record(part), map, notice(Body::Offer(offer))] {
        assert!(segment_bytes(&[message]).len() <= MAX_SEGMENT);
    }
}

#[test]
fn the_longest_segment_fits_a_packet_beside_every_other_frame() {
    let packet = Packet {
        greeting: Some(Greeting { node: NODE, nonce: 1, echo: 1, capabilities: Capabilities(u16::MAX) }),
        hello: Some(Hello { echo: Some(ECHO), clock: Some(CLOCK), ..HELLO }),
        ack: Some(Ack { next: u64::MAX, later: u32::MAX }),
        segment: Some(Segment {
            number: u64::MAX,
            age: Span::secs(1 << 40),
            can_wait: false,
            messages: &[0; MAX_SEGMENT],
        }),
        ..Packet::default()
    };
    assert_eq!(Packet::decode(&packet_bytes(&packet)), Ok(packet));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10_000))]

    #[test]
    fn everything_survives_a_round_trip(seed: u64) {
        let mut dice = Dice::new(seed);
        let messages = vec![dice.message(), dice.message()];
        let bytes = segment_bytes(&messages);
        prop_assert_eq!(decode(&bytes), Ok(messages));

        let messages = &bytes[..bytes.len().min(MAX_SEGMENT)];
        let segment = Segment { number: dice.up_to(u64::MAX), age: Span::millis(dice.up_to(1 << 40)), can_wait: false, messages };
        let packet = Packet { segment: Some(segment), ..dice.frames(0) };
        let bytes = packet_bytes(&packet);
        // A full segment beside every other frame at its longest is more than a packet may be.
        let expected = if bytes.len() <= MAX_CONTROL_PACKET { Ok(packet) } else { Err(Malformed::Range) };
        prop_assert_eq!(Packet::decode(&bytes), expected);
    }

    #[test]
    fn a_census_survives_a_round_trip(seed: u64) {
        let messages = vec![Message::Census(Dice::new(seed).census().into())];
        prop_assert_eq!(decode(&segment_bytes(&messages)), Ok(messages));
    }

    #[test]
    fn rates_are_kept_to_four_parts_in_a_thousand(rate in 1.0..1e13) {
        let sent = Message::Probe(Probe { hops: vec![Hop { capacity: rate, ..HOP }], ..probe(Purpose::Refresh) }.into());
        let received = decode(&segment_bytes(&[sent])).unwrap();
        let [Message::Probe(probe)] = &received[..] else { panic!("{received:?}") };
        prop_assert!((probe.hops[0].capacity / rate - 1.0).abs() < 0.004);
    }

    #[test]
    fn random_bytes_never_panic_a_parser(kind in 0..20u8, body in prop::collection::vec(any::<u8>(), 0..128)) {
        let item = [vec![kind, body.len() as u8], body.clone()].concat();
        for bytes in [[hex("10 aabbccdd"), item.clone()].concat(), item, body] {
            parse_every_way(&bytes);
        }
    }

    #[test]
    fn damaged_input_never_panics_a_parser(seed: u64, damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
        let mut dice = Dice::new(seed);
        for mut bytes in [segment_bytes(&[dice.message()]), packet_bytes(&dice.frames(0))] {
            damage.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
            parse_every_way(&bytes);
        }
    }
}

#[test]
fn a_records_roles_follow_its_prefixes_and_other_items_there_are_kept() {
    let (name, roles) = (String::new(), Some(Roles { addresses: 2, suspended: true, ..Roles::default() }));
    let part = RecordPart {
        node: NODE,
        edition: Edition(9),
        name,
        offset: 0,
        total: 0,
        prefixes: vec![],
        roles,
        site: None,
        unknown: vec![],
    };
    let (expected, mut found) = ([Message::Record(part)], Vec::new());
    assert_eq!(segment_bytes(&expected), [5, 13, 1, 2, 0, 0, 0, 9, 0, 0, 0, 0, 1, 1, 5]);
    Message::decode_all(&[5, 16, 1, 2, 0, 0, 0, 9, 0, 0, 0, 0, 99, 1, 7, 1, 1, 5], &mut found).unwrap();
    let [Message::Record(mut part)] = expected else { unreachable!() };
    assert_eq!(found, [Message::Record(RecordPart { unknown: vec![99, 1, 7], ..part.clone() })]);
    part.roles.as_mut().unwrap().drained = true;
    let drained = [5, 14, 1, 2, 0, 0, 0, 9, 0, 0, 0, 0, 1, 2, 5, 1];
    assert_eq!(segment_bytes(&[Message::Record(part.clone())]), drained);
    let roles = part.roles.as_mut().unwrap();
    (roles.has_table, roles.lost) = (true, Some(neap_core::PrefixDigest([7; 32])));
    let bytes = segment_bytes(&[Message::Record(part)]);
    assert_eq!(bytes[2..], [&drained[2..], &[14, 32], &[7; 32]].concat());
    // Version 0.4.1 has these two items, and gets them through any relay.
    let items = [3, 8, 0, 0, 0, 0, 0, 0, 1, 7, 4, 5, 145, 10, 1, 0, 0];
    let mut found = Vec::new();
    Message::decode_all(&[&[5, 14 + items.len() as u8], &drained[2..], &items].concat(), &mut found).unwrap();
    assert_eq!(segment_bytes(&found)[drained.len()..], items);
}

#[test]
fn a_records_site_is_an_item_after_its_prefixes() {
    let (name, site) = (String::new(), Some("fra".into()));
    let part = RecordPart {
        node: NODE,
        edition: Edition(9),
        name,
        offset: 0,
        total: 0,
        prefixes: vec![],
        roles: None,
        site,
        unknown: vec![],
    };
    let (expected, mut found) = ([Message::Record(part)], Vec::new());
    let bytes = [5, 16, 1, 2, 0, 0, 0, 9, 0, 0, 0, 0, 2, 4, 3, b'f', b'r', b'a'];
    assert_eq!(segment_bytes(&expected), bytes);
    Message::decode_all(&bytes, &mut found).unwrap();
    assert_eq!(found, expected);
}

#[test]
fn padding_has_these_bytes_and_is_no_control_packet() {
    let (tag, mut datagram) = (EpochTag(0xaabb_ccdd), Vec::new());
    Padding { tag, sender: NODE, number: 5, length: 50 }.encode(&mut datagram);
    let (header, ip) = ("80 00 aabbccdd 0000 01 0102", "4500 0027 0000 4000 4011 bab5 c0000008 c0000008");
    assert_eq!(datagram, hex(&format!("{header} {ip} 0009 0009 0013 0000 aabbccdd 00000005 000000")));
    assert!(!is_control(&datagram) && can_wait(&datagram));
    assert_eq!(Padding::tag_of(&datagram[..Padding::PREFIX]), Some(tag));
    assert_eq!(Padding::tag_of(&hex("80 00 aabbccdd 0001 01 0102")), None);
}

#[test]
fn a_greeting_that_ends_after_its_nonces_has_no_capabilities() {
    let datagram = hex("11 00000000 01 12 0102 0000000000000005 0000000000000006");
    assert_eq!(Packet::decode(&datagram).unwrap().greeting.unwrap().capabilities, Capabilities(0));
}
