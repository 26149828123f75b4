//! A neighbour that completes the handshake and then talks nonsense brings a counter, never a crash, a flood or
//! unbounded memory, and leaves no lasting harm.

use neap_core::wire::{
    Claim, Deal, Demand, Greeting, Hop, Invitation, Look, Message, Need, Packet, Reach, RecordPart, Request,
    Scope, Segment, Sight,
};
use neap_core::{Edition, Label, LinkId, MAX_PREFIXES, Metric, NodeId, Span};

use crate::dice::Dice;
use crate::net::{MOST_BYTES_A_SECOND, Net, id, record};
use crate::puppet::{PUPPET, Puppet, update};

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
        Message::Look(look) => {
            let rest = Sight {
                look,
                buckets: u64::MAX,
                hops: vec![dice.hop(), Hop { to: look.dest, ..dice.hop() }],
            };
            vec![Message::Sight(dice.sight(look)), Message::Sight(rest)]
        }
        Message::Claim(claim) => {
            vec![Message::Claim(Claim { homeward: true, rate: dice.rate(), ..*claim }.into())]
        }
        _ => Vec::new(),
    }
}

fn talk_nonsense(seed: u64) {
    let ((mut net, mut puppet), mut dice) = (victim(), Dice::new(seed));
    net.busy = dice.flag();
    let gap = 1 + dice.below(40);
    for _ in 0..8_000 / gap {
        let mut messages = vec![dice.message()];
        for heard in std::mem::take(&mut puppet.heard) {
            messages.extend(false_answers(&mut dice, heard));
        }
        puppet.say(&mut net, messages);
        if dice.below(8) == 0 {
            let segment =
                Segment { number: dice.up_to(u64::MAX), age: Span(dice.up_to(u64::MAX)), messages: &[] };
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

fn claim(ticket: u32, link: LinkId, deal: Deal) -> Message {
    let (claimant, dest, back, ahead) = (PUPPET, id(3), Vec::new(), vec![link]);
    let claim = Claim {
        claimant,
        ticket,
        dest,
        buckets: 1,
        homeward: false,
        back,
        ahead,
        rate: 1.0,
        least: 0.0,
        deal,
    };
    Message::Claim(claim.into())
}

#[test]
fn a_flood_of_claims_and_looks_is_absorbed() {
    flood(|net, puppet, count| {
        let deals = [
            Deal::Grant {
                need: Need::LastChance,
                assumed: 0.0,
                step: 1e9,
                steered: false,
                gain: Metric::ZERO,
            },
            Deal::Release { harm: 0 },
        ];
        for _ in 0..5 {
            puppet.say(net, deals.map(|deal| claim(count, LinkId(0), deal)));
            puppet.say(
                net,
                [id(3), id(count as usize)].map(|dest| Message::Look(Look { dest, scope: Scope::InUse })),
            );
        }
    });
}

#[test]
fn a_flood_of_looks_for_room_and_invitations_is_absorbed() {
    flood(|net, puppet, count| {
        for step in 0..5 {
            let scope = Scope::Room(Demand::new(
                f64::from((count * 5 + step) % 160).exp2().sqrt().sqrt(),
                count % 2 == 0,
            ));
            let invitation =
                Invitation { dest: id(3), buckets: u64::MAX, leave: Some((PUPPET, Metric(1_000_000))) };
            puppet.say(net, [Message::Look(Look { dest: id(3), scope }), Message::Invitation(invitation)]);
            puppet.say(net, [claim(count, LinkId(0), Deal::Steer { gain: Metric(1_000_000) })]);
        }
    });
}

#[test]
fn a_flood_of_train_reports_buys_no_trains() {
    flood(|net, puppet, count| {
        if count % 700 == 0 {
            let grant = claim(
                count,
                puppet.end.1,
                Deal::Grant { need: Need::Wish, assumed: 1e9, step: 0.0, steered: false, gain: Metric::ZERO },
            );
            let report = |rate| Message::TrainReport(Reach { least: rate, most: rate });
            puppet.say(net, [grant, report(1e12), report(0.0)]);
        }
        assert_eq!(net.tunnel(puppet.end).cars, 0);
    });
}

#[test]
fn a_flood_of_probes_is_not_amplified() {
    flood(|net, puppet, _| {
        (0..50).for_each(|_| puppet.send(net, Packet { probe: true, ..Packet::default() }))
    });
}

#[test]
fn a_flood_of_greetings_is_not_amplified() {
    let mut dice = Dice::new(0);
    flood(|net, puppet, _| {
        for _ in 0..20 {
            let greeting = Some(Greeting { node: dice.node(), nonce: dice.up_to(u64::MAX), echo: 0 });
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
    let part = RecordPart { node, edition, name, offset: 0, total: 0, prefixes: Vec::new(), roles: None };
    puppet.heard.clear();
    puppet.say(&mut net, [Message::Record(part), Message::Update(route)]);
    puppet.run(&mut net, 30_000);
    assert!(puppet.heard.contains(&Message::WantRecord(node)));
}
