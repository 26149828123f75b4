//! A neighbour that completes the handshake and then talks nonsense brings a counter, never a crash, a flood or
//! unbounded memory, and leaves no lasting harm.

use neap_core::wire::{
    Adjacency, Body, Claim, Elasticity, Greeting, Hop, Lot, MAX_HOPS, MAX_SEGMENT, MapPart, Members, Message,
    Notice, Offer, Packet, Probe, Purpose, Reach, RecordPart, Release, Request, Segment, WantMembers,
};
use neap_core::{Edition, Label, LinkId, MAX_PREFIXES, Metric, NodeId, Priority, Span};

use crate::dice::Dice;
use crate::net::{MOST_BYTES_A_SECOND, Net, id, record};
use crate::puppet::{PUPPET, Puppet, update};
use crate::reparse::segment_bytes;

/// A triangle with a tail, and the puppet beside node 0.
fn victim() -> (Net, Puppet) {
    let mut net = Net::settled(&[(0, 1, 2), (1, 2, 3), (0, 2, 4), (2, 3, 1)]);
    let puppet = Puppet::join(&mut net, 0);
    (net, puppet)
}

#[track_caller]
fn assert_no_flood(net: &Net) {
    assert!(net.most_bytes_a_second() <= MOST_BYTES_A_SECOND, "{} bytes", net.most_bytes_a_second());
}

/// Cuts the puppet off. After `ms` the real nodes must have each other's routes and records, and no other route.
#[track_caller]
fn assert_recovers(mut net: Net, puppet: &Puppet, ms: u64) {
    net.set_cut(puppet.end, true);
    net.run(ms);
    net.assert_routed();
    for (index, node) in net.nodes.iter().enumerate() {
        let invented = (5..=u16::MAX).find(|&dest| node.router.route_view(net.now, NodeId(dest)).is_some());
        assert_eq!(invented, None, "at node {index}");
        assert!((0..4).all(|other| node.router.record(id(other)) == Some(&record(other as u16, 1))));
        assert_eq!(node.router.counters().link_downs > 0, index == 0, "only the puppet's link went down");
    }
    assert_no_flood(&net);
}

/// Answers that match what the router asked, so that it acts on what they say.
fn false_answers(dice: &mut Dice, question: Message) -> Vec<Message> {
    match question {
        Message::Subscribe { node, .. } => {
            vec![Message::Map(MapPart { node, first: true, last: true, ..dice.map_part() })]
        }
        Message::WantMembers(WantMembers { group, ticket, .. }) => {
            vec![Message::Members(Members { group, ticket, first: true, last: true, ..dice.members() })]
        }
        Message::Probe(mut probe) if probe.hops.len() < MAX_HOPS => {
            probe.hops.push(Hop { to: probe.dest, ..dice.hop() });
            if let Purpose::Reserve(claim) = &mut probe.purpose {
                claim.rate = dice.rate();
                probe.branches.fill_with(|| dice.branch(true));
            }
            vec![Message::Probe(Probe { homeward: true, ..*probe }.into())]
        }
        Message::Notice(heard) => {
            let body = match heard.body {
                Body::Solicit { dest, hop } => Body::Offer(Offer { link: hop.link, dest, ..dice.offer() }),
                Body::SolicitCrowd { hop, .. } => {
                    Body::Offer(Offer { link: hop.link, dest: heard.to, ..dice.offer() })
                }
                Body::Offer(Offer { link, dest, .. }) => {
                    Body::Release(Release { link, dest, ..dice.release() })
                }
                Body::Release(Release { link, dest, .. }) => Body::Amend { link, dest, rate: dice.rate() },
                _ => return Vec::new(),
            };
            vec![notice(heard.to, heard.from, body)]
        }
        _ => Vec::new(),
    }
}

fn talk_nonsense(seed: u64) {
    let ((mut net, mut puppet), mut dice) = (victim(), Dice::new(seed));
    if dice.flag() {
        net.start_flows();
    }
    let gap = 1 + dice.below(40);
    for _ in 0..8_000 / gap {
        let mut messages = vec![dice.message()];
        for heard in std::mem::take(&mut puppet.heard) {
            messages.extend(false_answers(&mut dice, heard));
        }
        messages.retain(|message| segment_bytes(std::slice::from_ref(message)).len() <= MAX_SEGMENT);
        puppet.say(&mut net, messages);
        if dice.below(8) == 0 {
            let segment = Segment {
                number: dice.up_to(u64::MAX),
                age: Span(dice.up_to(u64::MAX)),
                can_wait: false,
                messages: &[],
            };
            let frames = dice.frames(puppet.echo.map_or(0, |echo| echo.stamp));
            puppet.send(&mut net, Packet { segment: Some(segment), ..frames });
        }
        puppet.run(&mut net, gap);
    }
    assert!(net.nodes[0].router.counters().nonsense > 0);
    assert!(net.memory(0) < 4 << 20, "{} bytes", net.memory(0));
    assert_recovers(net, &puppet, 10_000);
}

#[test]
fn random_nonsense_does_no_lasting_harm() {
    let seeds = std::env::var("NONSENSE_SEEDS").map_or(60, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        talk_nonsense(seed);
    }
}

#[test]
fn a_metric_next_to_infinity_is_still_retracted() {
    let (mut net, mut puppet) = victim();
    for metric in [1, u32::MAX - 10_000] {
        puppet.say(&mut net, [update(99, metric)]);
        puppet.run(&mut net, 500);
    }
    assert!(net.nodes[1].router.metric(NodeId(99)).is_finite());
    assert_recovers(net, &puppet, 10_000);
}

#[test]
fn a_forged_high_seqno_is_overtaken_within_the_repair_time() {
    let (mut net, mut puppet) = victim();
    let Message::Update(mut forged) = update(id(3).0, 0) else { unreachable!() };
    forged.label = Label::new(u32::MAX - 1, 0);
    puppet.say(&mut net, [Message::Update(forged)]);
    puppet.run(&mut net, 3_000);
    assert_eq!(net.path(0, 3), None, "the forgery drew the route");
    assert_recovers(net, &puppet, 10_000);
}

#[test]
fn every_id_at_once_costs_bounded_memory_and_bytes() {
    let (mut net, mut puppet) = victim();
    puppet.say(&mut net, (5..=u16::MAX).map(|dest| update(dest, 1_000)));
    puppet.run(&mut net, 8_000);
    assert!((5..=u16::MAX).all(|dest| net.nodes[3].router.metric(NodeId(dest)).is_finite()));
    assert!(net.memory(0) < 16 << 20, "{} bytes", net.memory(0));
    assert_recovers(net, &puppet, 10_000);
}

/// Acts every millisecond for four seconds.
fn flood(mut act: impl FnMut(&mut Net, &mut Puppet, u32)) {
    let (mut net, mut puppet) = victim();
    for count in 0..4_000 {
        act(&mut net, &mut puppet, count);
        puppet.run(&mut net, 1);
        puppet.heard.clear();
    }
    let cars = net.nodes.iter().flat_map(|node| &node.plane.tunnels).map(|tunnel| tunnel.cars);
    assert_eq!(cars.sum::<usize>(), 0, "with no train, the byte limit covers all that was sent");
    assert!(net.memory(0) < 4 << 20, "{} bytes", net.memory(0));
    assert_recovers(net, &puppet, 10_000);
}

#[test]
fn a_flood_of_requests_is_absorbed() {
    flood(|net, puppet, count| {
        let request = |n| {
            Message::Request(Request {
                dest: id(n as usize % 4),
                bound: Label::new(count * 50 + n, 0),
                repair: true,
                relays: n as u8,
            })
        };
        puppet.say(net, (0..50).map(request));
    });
}

#[test]
fn a_flood_of_wishes_for_a_large_record_is_absorbed() {
    flood(|net, puppet, count| {
        net.nodes[0]
            .router
            .set_record(net.now, record(0, if count < 3_999 { MAX_PREFIXES as u16 } else { 1 }));
        puppet.say(net, vec![Message::WantRecord(id(0)); 50]);
    });
}

fn notice(from: NodeId, to: NodeId, body: Body) -> Message {
    Message::Notice(Notice { from, to, hops_left: u8::MAX, body }.into())
}

/// A probe that has crossed one tunnel, the puppet's.
fn probe(ingress: NodeId, ticket: u16, purpose: Purpose, ahead: Vec<LinkId>) -> Probe {
    let hops = vec![Hop { cost: Metric(1), ..Hop::dead(id(0), LinkId(0)) }];
    Probe {
        ingress,
        dest: id(3),
        ticket,
        purpose,
        packet_size: None,
        has_high: false,
        homeward: false,
        ahead,
        back: Vec::new(),
        hops,
        branches: Vec::new(),
    }
}

/// It is so small that no tunnel has to be measured for it.
const SLIGHT: Claim = Claim {
    elasticity: Elasticity::Bulk,
    pressing: true,
    hasty: true,
    oldest: None,
    left: None,
    rate: 0.0,
    least: 0.0,
    gain: 0.0,
    fresh: u64::MAX,
};

#[test]
fn a_flood_of_probes_from_ever_new_ingresses_is_absorbed() {
    flood(|net, puppet, count| {
        for step in 0..5 {
            let number = (count * 5 + step) as u16;
            let purposes = [
                Purpose::Survey,
                Purpose::Refresh,
                Purpose::Trace,
                Purpose::Query(0.0),
                Purpose::Reserve(SLIGHT),
            ];
            let probes = purposes.map(|purpose| probe(NodeId(5 + number), number, purpose, Vec::new()));
            puppet.say(net, probes.map(|probe| Message::Probe(probe.into())));
        }
    });
}

#[test]
fn a_flood_of_claims_that_each_want_a_measurement_is_absorbed() {
    [1, MAX_HOPS - 2].into_iter().for_each(flood_with_claims);
}

fn flood_with_claims(hops: usize) {
    let (mut net, mut puppet) = victim();
    for count in 0..4_000_u16 {
        let claim = |step: u16| {
            let (number, rate) = (count * 5 + step, f64::from(count % 160).exp2().sqrt().sqrt());
            let claim =
                Claim { elasticity: Elasticity::Steady, pressing: step.is_multiple_of(2), rate, ..SLIGHT };
            let mut probe = probe(NodeId(5 + number), number, Purpose::Reserve(claim), Vec::new());
            (probe.hops, probe.back) = (probe.hops.repeat(hops), vec![LinkId(0); hops - 1]);
            Message::Probe(probe.into())
        };
        puppet.say(&mut net, (0..5).map(claim));
        puppet.run(&mut net, 1);
        puppet.heard.clear();
        assert!(count % 100 != 0 || net.memory(0) < 4 << 20, "{} bytes, with {hops} hops", net.memory(0));
    }
    assert_recovers(net, &puppet, 10_000);
}

#[test]
fn a_flood_of_probes_that_circle_is_absorbed() {
    flood(|net, puppet, count| {
        // Nodes 0 and 1 each know the other by their first link.
        let circling = probe(PUPPET, count as u16, Purpose::Refresh, vec![LinkId(0); MAX_HOPS]);
        puppet.say(net, [Message::Probe(circling.into())]);
    });
}

#[test]
fn a_probe_that_outgrows_a_segment_blocks_nothing() {
    let (mut net, mut puppet) = victim();
    let wide = Hop {
        cost: Metric(1 << 30),
        bulk: 1.0,
        bulk_flows: u16::MAX,
        clearing_harm: 1.0,
        ..Hop::dead(id(0), LinkId(999))
    };
    let mut long = probe(PUPPET, 0, Purpose::Trace, Vec::new());
    let fits = |probe: &Probe| segment_bytes(&[Message::Probe(probe.clone().into())]).len() <= MAX_SEGMENT;
    while fits(&long) {
        puppet.say(&mut net, [Message::Probe(long.clone().into())]);
        long.hops.push(wide);
        long.back.push(LinkId(999));
    }
    assert!(long.hops.len() < MAX_HOPS);
    puppet.say(&mut net, [update(99, 1)]);
    puppet.run(&mut net, 1_000);
    assert!(net.nodes[3].router.metric(NodeId(99)).is_finite());
    puppet.heard.clear();
    puppet.say(&mut net, [Message::Probe(probe(PUPPET, 1, Purpose::Trace, Vec::new()).into())]);
    puppet.run(&mut net, 1_000);
    assert!(puppet.heard.iter().any(|it| matches!(it, Message::Probe(probe) if probe.is_whole())));
    assert_recovers(net, &puppet, 10_000);
}

#[test]
fn a_flood_of_notices_is_absorbed() {
    flood(|net, puppet, count| {
        for step in 0..5 {
            let (from, to) = (NodeId(5 + (count * 5 + step) as u16), id(step as usize % 4));
            let (link, dest) = (LinkId(count as u16 % 4), from);
            let lots = vec![Lot { rate: 1e6, flows: 1, value: 1.0, priority: Priority::Normal }; 8];
            let hop = Hop { cost: Metric(1), full: true, ..Hop::dead(id(1), link) };
            let bodies = [
                Body::Report { hop, back: vec![LinkId(0); 64] },
                Body::Solicit { dest, hop },
                Body::SolicitCrowd { dests: vec![dest, id(3)], hop },
                Body::Offer(Offer { sending: 1e9, lots, ..Offer::none(link, dest) }),
                Body::Release(Release { link, dest, rate: 1e9, clearing_harm: 0.0 }),
                Body::Amend { link, dest, rate: 0.0 },
            ];
            puppet.say(net, bodies.map(|body| notice(from, to, body)));
        }
    });
}

#[test]
fn a_flood_of_subscriptions_and_endless_lists_is_absorbed() {
    flood(|net, puppet, count| {
        let subscribe = |n| Message::Subscribe { node: NodeId(1 + (n % 65_535) as u16), digest: Some(count) };
        puppet.say(net, (0..4).chain(count * 20..count * 20 + 20).map(subscribe));
        let adjacencies =
            vec![Adjacency { link: LinkId(0), to: id(1), cost: Metric(count), fits: None }; MAX_HOPS];
        let (first, last) = (count % 100 == 0, count % 300 == 50);
        puppet.say(
            net,
            [
                update(PUPPET.0, 0),
                Message::Map(MapPart { node: PUPPET, first, last, adjacencies, annex: <_>::default() }),
            ],
        );
    });
}

#[test]
fn a_flood_of_train_reports_buys_no_trains() {
    flood(|net, puppet, count| {
        if count % 700 == 0 {
            let claim = Purpose::Reserve(Claim { elasticity: Elasticity::Steady, rate: 1e9, ..SLIGHT });
            let back_to_the_puppet = probe(PUPPET, count as u16, claim, vec![puppet.end.1]);
            let report = |rate| Message::TrainReport(Reach { least: rate, most: rate });
            puppet.say(net, [Message::Probe(back_to_the_puppet.into()), report(1e12), report(0.0)]);
        }
        assert_eq!(net.tunnel(puppet.end).cars, 0);
    });
}

#[test]
fn a_flood_of_pings_is_not_amplified() {
    flood(|net, puppet, _| {
        (0..50).for_each(|_| puppet.send(net, Packet { ping: true, ..Packet::default() }))
    });
}

#[test]
fn a_flood_of_greetings_is_not_amplified() {
    let mut dice = Dice::new(0);
    flood(|net, puppet, _| {
        for _ in 0..20 {
            let greeting = Some(Greeting {
                node: dice.node(),
                nonce: dice.up_to(u64::MAX),
                echo: 0,
                capabilities: neap_core::Capabilities::OURS,
            });
            puppet.send(net, Packet { greeting, ..dice.frames(0) });
        }
    });
}

#[test]
fn new_epochs_do_not_renew_the_byte_budget() {
    let (mut net, mut puppet) = victim();
    let mut source = Puppet::join(&mut net, 1);
    source.say(&mut net, (5..5_000).map(|dest| update(dest, 1_000)));
    for _ in 0..100 {
        puppet.start_again(&mut net);
        puppet.run(&mut net, 20);
        source.run(&mut net, 1);
    }
    assert!(net.nodes[0].router.counters().link_downs > 50);
    assert_no_flood(&net);
}

#[test]
fn a_segment_that_cannot_be_read_ends_the_epoch() {
    let (mut net, mut puppet) = victim();
    puppet.say(&mut net, [update(99, 1)]);
    puppet.run(&mut net, 100);
    assert!(net.nodes[0].router.metric(NodeId(99)).is_finite());
    puppet.send_segment(&mut net, &[1, 200]);
    net.step();
    assert_eq!(net.nodes[0].router.counters().malformed, 1);
    assert!(!net.nodes[0].router.metric(NodeId(99)).is_finite());
}

#[test]
fn repair_still_works_after_a_request_for_the_last_seqno() {
    let mut net = Net::settled(&[(0, 1, 2), (1, 2, 2), (2, 3, 2), (0, 3, 20)]);
    let mut puppet = Puppet::join(&mut net, 1);
    let bound = Label::new(u32::MAX, 2);
    puppet.say(&mut net, [Message::Request(Request { dest: id(0), bound, repair: true, relays: 0 })]);
    puppet.run(&mut net, 1_000);
    net.set_cut(puppet.end, true);
    net.run(120_000);
    net.set_cut(net.end(0, 1), true);
    net.run_until(2_000, |net| net.unrouted().is_none());
    assert!(net.nodes.iter().any(|node| node.router.counters().nonsense > 0));
}

#[test]
fn an_edition_that_comes_back_is_fetched_again() {
    let (mut net, mut puppet) = victim();
    let Message::Update(mut route) = update(99, 1) else { unreachable!() };
    route.edition = Some(Edition(1));
    puppet.say(&mut net, [Message::Update(route)]);
    puppet.run(&mut net, 100);
    // The edition went to 2 and back to 1 before an update left, and the answer fell in between.
    let (node, edition, name) = (route.dest, Edition(2), String::new());
    let part = RecordPart {
        node,
        edition,
        name,
        offset: 0,
        total: 0,
        prefixes: Vec::new(),
        roles: None,
        site: None,
        unknown: vec![],
    };
    puppet.heard.clear();
    puppet.say(&mut net, [Message::Record(part), Message::Update(route)]);
    puppet.run(&mut net, 30_000);
    assert!(puppet.heard.contains(&Message::WantRecord(node)));
}
