//! A census brings every node's facts, costs nothing otherwise, and cannot be turned against the network.

use neap_core::wire::{
    Census, CensusBody, Hop, Message, NodeFacts, Probe, Purpose, RecordPart, TunnelFacts, TunnelState, Update,
};
use neap_core::{Answers, Edition, LinkId, LocalNames, Metric, NodeId, PathId, Span};

use crate::dice::Dice;
use crate::net::{MOST_BYTES_A_SECOND, Net, id};
use crate::puppet::{PUPPET, Puppet, update};

pub const CHAIN: [(usize, usize, u64); 3] = [(0, 1, 5), (1, 2, 40), (2, 3, 5)];

fn message(from: NodeId, to: NodeId, ticket: u16, body: CensusBody) -> Message {
    Message::Census(Census { from, to, hops_left: u8::MAX, ticket, body }.into())
}

/// A part of an answer that nearly fills a segment.
fn bulky(part: u16) -> CensusBody {
    let tunnel = TunnelFacts { link: LinkId(0), to: None, state: TunnelState::Down("0123456789".into()) };
    CensusBody::Answer {
        part,
        last: false,
        facts: NodeFacts { tunnels: vec![tunnel; 64], ..NodeFacts::default() },
    }
}

fn answered(answers: &Answers) -> Vec<u16> {
    answers.keys().map(|node| node.0).collect()
}

/// The puppet beside node 3, as a node with a route and a name.
pub fn join(net: &mut Net) -> Puppet {
    let mut puppet = Puppet::join(net, 3);
    let (Message::Update(route), edition) = (update(PUPPET.0, 0), Edition(1)) else { unreachable!() };
    puppet.say(net, [Message::Update(Update { edition: Some(edition), ..route }), Message::EndOfTable]);
    puppet.run(net, 300);
    let (name, prefixes) = ("puppet".into(), Vec::new());
    let record = RecordPart {
        node: PUPPET,
        edition,
        name,
        offset: 0,
        total: 0,
        prefixes,
        roles: None,
        site: None,
        unknown: vec![],
    };
    puppet.say(net, [Message::Record(record)]);
    puppet.run(net, 2_000);
    puppet
}

#[test]
fn every_node_tells_of_its_tunnels_and_on_request_of_its_flows() {
    let mut net = Net::settled(&[(0, 1, 5), (1, 2, 40), (2, 3, 5), (1, 3, 60)]);
    let (unplugged, cut) = (net.open(3).1, net.end(3, 1));
    let names = LocalNames {
        site: "lon".into(),
        peers: [(unplugged, "wg-new".into())].into(),
        ..LocalNames::default()
    };
    net.nodes[3].router.set_local_names(names);
    net.set_cut(cut, true);
    net.start_flows();
    net.run(5_000);

    let (answers, took) = net.census(0, false);
    assert_eq!(answered(&answers), [1, 2, 3, 4]);
    assert!(took < Span::millis(150), "{took:?} for a round trip of 100 ms");
    let NodeFacts { site, tunnels, flows, .. } = &answers[&id(3)];
    assert_eq!((site.as_str(), flows.len()), ("lon", 0));
    let ends: Vec<_> = tunnels.iter().map(|it| (it.to, matches!(it.state, TunnelState::Up(_)))).collect();
    assert_eq!(ends, [(Some(id(2)), true), (Some(id(1)), false), (None, false)]);
    assert_eq!(tunnels[2].state, TunnelState::Down("wg-new".into()));
    let TunnelState::Up(reading) = &tunnels[0].state else { unreachable!() };
    assert!(
        (5_000..5_600).contains(&reading.distance.0) && (0.9e6..1.1e6).contains(&reading.load),
        "{reading:?}"
    );

    let flows = net.census(0, true).0.remove(&id(3)).unwrap().flows;
    let to_first =
        flows.iter().filter(|it| it.dest == id(0)).map(|it| (it.elastic, it.flows, (it.rate / 1e5).round()));
    assert_eq!(to_first.collect::<Vec<_>>(), [(false, 2, 2.0), (true, 1, 1.0)]);
}

#[test]
fn both_ends_give_each_of_several_tunnels_between_them_the_same_key() {
    let mut net = Net::settled(&[(0, 1, 5), (0, 1, 20), (1, 2, 5)]);
    let answers = net.census(0, false).0;
    let keys = |node| {
        let key = |it: &TunnelFacts| match &it.state {
            TunnelState::Up(reading) => reading.parallel.as_ref().map(|it| it.key),
            TunnelState::Down(_) => panic!("{it:?}"),
        };
        answers[&id(node)].tunnels.iter().map(key).collect::<Vec<_>>()
    };
    let [Some(first), Some(second)] = keys(0)[..] else { panic!("{answers:?}") };
    assert_ne!(first, second);
    assert_eq!(keys(1), [Some(first), Some(second), None]);
}

#[test]
fn a_hub_answers_in_many_parts() {
    let mut net = Net::settled(&CHAIN);
    let peers = (0..300).map(|_| (net.open(3).1, "p".repeat(100))).collect();
    net.nodes[3].router.set_local_names(LocalNames { site: "s".repeat(63), peers, ..LocalNames::default() });
    assert_eq!(net.census(0, false).0[&id(3)].tunnels.len(), 301);
}

#[test]
fn a_hub_with_the_most_peers_and_the_longest_names_answers_too() {
    let mut net = Net::settled(&CHAIN);
    let peers = (0..4095).map(|_| (net.open(3).1, "p".repeat(63))).collect();
    net.nodes[3].router.set_local_names(LocalNames { site: "s".repeat(63), peers, ..LocalNames::default() });
    assert_eq!(net.census(0, false).0.get(&id(3)).map(|it| it.tunnels.len()), Some(4096));
}

#[test]
fn a_silent_node_is_given_up_and_one_that_missed_the_question_is_asked_again() {
    let mut net = Net::settled(&CHAIN);
    let mut puppet = join(&mut net);
    let is_census = |it: &&Message| matches!(it, Message::Census(_));
    assert_eq!(puppet.heard.iter().filter(is_census).count(), 0, "nobody has asked");
    for answers_at in [None, Some(2)] {
        let (began, mut questions) = (net.now, 0);
        net.nodes[0].router.start_census(began, false);
        let answers = loop {
            puppet.run(&mut net, 1);
            for heard in std::mem::take(&mut puppet.heard) {
                let Message::Census(question) = heard else { continue };
                questions += 1;
                let body = CensusBody::Answer { part: 0, last: true, facts: NodeFacts::default() };
                let ticket = question.ticket + u16::from(Some(questions) != answers_at);
                puppet.say(&mut net, [message(PUPPET, id(0), ticket, body)]);
            }
            if let Some(answers) = net.poll_census(0) {
                break answers;
            }
            assert!(net.now - began < Span::millis(1_500));
        };
        assert_eq!((questions, answers.len()), (2, 4 + usize::from(answers_at.is_some())));
    }
}

#[test]
fn a_node_that_has_just_died_costs_only_the_first_wait() {
    let mut net = Net::settled(&CHAIN);
    net.set_cut(net.end(2, 3), true);
    let (answers, took) = net.census(0, false);
    assert_eq!(answered(&answers), [1, 2, 3]);
    assert!(took < Span::millis(900), "{took:?}");
}

#[test]
fn an_operator_who_asks_without_a_pause_is_always_answered() {
    let mut net = Net::settled(&[(0, 1, 1)]);
    (0..40).for_each(|_| assert_eq!(answered(&net.census(0, true).0), [1, 2]));
}

#[test]
fn a_flood_of_questions_draws_few_answers() {
    let mut net = Net::settled(&CHAIN);
    let mut puppet = join(&mut net);
    for ticket in 0..4_000 {
        let question = |node| message(PUPPET, id(node), ticket, CensusBody::Question { flows: true });
        puppet.say(&mut net, (0..40).map(|count| question(count % 4)));
        puppet.run(&mut net, 1);
    }
    let from = |node| {
        puppet.heard.iter().filter(|it| matches!(it, Message::Census(it) if it.from == id(node))).count()
    };
    assert!((0..4).all(|node| (16..=26).contains(&from(node))), "{:?}", [0, 1, 2, 3].map(from));
    assert!(net.memory(3) < 1 << 20 && net.most_bytes_a_second() <= MOST_BYTES_A_SECOND);
}

#[test]
fn an_answer_without_end_is_cut_off() {
    let mut net = Net::settled(&CHAIN);
    let mut puppet = join(&mut net);
    net.nodes[3].router.start_census(net.now, false);
    puppet.run(&mut net, 20);
    let Some(Message::Census(question)) = puppet.heard.drain(..).find(|it| matches!(it, Message::Census(_)))
    else {
        panic!("it was not asked");
    };
    for part in 0..40_000 {
        puppet.say(&mut net, [message(PUPPET, id(3), question.ticket, bulky(part))]);
    }
    assert!(net.memory(3) < 100 << 20, "{} bytes", net.memory(3));
    puppet.run(&mut net, 2_000);
    assert_eq!(answered(&net.poll_census(3).unwrap()), [1, 2, 3, 4]);
}

#[test]
fn an_answer_larger_than_any_node_gives_is_refused_and_takes_no_others_room() {
    for (parts, restarts, is_taken) in [(64, 1, true), (65, 1, false), (64, 300, true)] {
        let mut net = Net::settled(&CHAIN);
        let mut puppet = join(&mut net);
        net.nodes[3].router.start_census(net.now, false);
        puppet.run(&mut net, 20);
        let Some(Message::Census(question)) =
            puppet.heard.drain(..).find(|it| matches!(it, Message::Census(_)))
        else {
            panic!("it was not asked");
        };
        let end = CensusBody::Answer { part: parts, last: true, facts: NodeFacts::default() };
        for body in (0..restarts).flat_map(|_| 0..parts).map(bulky).chain([end]) {
            puppet.say(&mut net, [message(PUPPET, id(3), question.ticket, body)]);
        }
        puppet.run(&mut net, 200);
        let answers = net.poll_census(3).expect("nobody is waited for");
        assert_eq!((answers.len(), answers.contains_key(&PUPPET)), (4 + usize::from(is_taken), is_taken));
    }
}

/// The longest that a probe takes along a chain and back, and a retraction along it, in several tries.
fn probe_and_repair_times(middle_ms: u64, flooded: bool) -> [Span; 2] {
    let mut net = Net::settled(&[(0, 1, 5), (1, 2, middle_ms), (2, 3, 5)]);
    let (mut puppet, dests) = (join(&mut net), 90..98);
    puppet.say(&mut net, dests.clone().map(|dest| update(dest, 1)));
    let mut until = |net: &mut Net, retracted: Option<u16>, done: &dyn Fn(&mut Net) -> bool| {
        let began = net.now;
        retracted.into_iter().for_each(|dest| puppet.say(net, [update(dest, u32::MAX)]));
        while !done(net) {
            if flooded {
                puppet.say(net, [message(PUPPET, id(0), 0, bulky(1))]);
            }
            puppet.run(net, 1);
            assert!(net.now - began < Span::secs(5));
        }
        net.now - began
    };
    let mut longest = [Span::ZERO; 2];
    for dest in dests {
        let rested = net.now + Span::millis(2_000 + 37 * u64::from(dest % 8));
        until(&mut net, None, &|net| net.now >= rested);
        let traced = |net: &mut Net| net.nodes[3].router.trace(net.now, id(0), PathId::VECTOR).is_some();
        let retracted = |net: &mut Net| !net.nodes[0].router.metric(NodeId(dest)).is_finite();
        longest[0] = longest[0].max(until(&mut net, None, &traced));
        longest[1] = longest[1].max(until(&mut net, Some(dest), &retracted));
    }
    assert_eq!(net.most_bytes_a_second() > 150_000, flooded);
    assert!(net.memory(3) < 1 << 20 && net.most_bytes_a_second() <= MOST_BYTES_A_SECOND);
    longest
}

/// The byte budget limits the flood on the shorter tunnel, and the window on the longer.
#[test]
fn probes_and_repairs_pass_a_flood_of_answers() {
    for middle_ms in [40, 200] {
        let [calm, flooded] = [false, true].map(|flooded| probe_and_repair_times(middle_ms, flooded));
        assert!(
            (0..2).all(|which| flooded[which] <= calm[which] + Span::millis(2)),
            "{flooded:?} against {calm:?}"
        );
    }
}

#[test]
fn random_questions_and_answers_do_no_harm() {
    let (mut net, mut dice) = (Net::settled(&CHAIN), Dice::new(1));
    let mut puppet = join(&mut net);
    for _ in 0..3_000 {
        puppet.say(&mut net, [Message::Census(dice.census().into())]);
        puppet.run(&mut net, 1);
    }
    assert!(net.nodes.iter().all(|node| node.router.counters().malformed == 0));
    net.set_cut(puppet.end, true);
    net.run(10_000);
    net.assert_routed();
    assert_eq!(answered(&net.census(0, true).0), [1, 2, 3, 4]);
}

#[test]
fn a_steady_stream_of_probes_does_not_starve_a_census() {
    let mut net = Net::settled(&CHAIN);
    let mut puppet = join(&mut net);
    for ticket in 0..140 {
        let hops = vec![Hop { cost: Metric(1), ..Hop::dead(id(3), LinkId(0)) }];
        let (purpose, ahead, back) = (Purpose::Survey, Vec::new(), Vec::new());
        let probe = Probe {
            ingress: PUPPET,
            dest: id(0),
            ticket,
            purpose,
            packet_size: None,
            has_high: false,
            homeward: false,
            ahead,
            back,
            hops,
            branches: Vec::new(),
        };
        puppet.say(&mut net, [Message::Probe(probe.into())]);
        puppet.run(&mut net, 10);
        if ticket == 100 {
            net.nodes[0].router.start_census(net.now, false);
        }
    }
    assert!(
        puppet.heard.iter().any(|it| matches!(it, Message::Census(_))),
        "the question has crossed the chain"
    );
}

#[test]
fn a_node_that_returns_during_a_census_is_asked_too() {
    let mut net = Net::settled(&[(0, 1, 400), (0, 2, 1)]);
    let end = net.end(0, 2);
    net.nodes[0].router.set_carrier(net.now, end.1, false);
    net.run(3_000);
    assert!(!net.nodes[0].router.metric(id(2)).is_finite());
    net.nodes[0].router.set_carrier(net.now, end.1, true);
    assert_eq!(answered(&net.census(0, false).0), [1, 2, 3]);
}

/// All answers come through one tunnel, and together they are several times what its queue holds.
#[test]
fn many_large_answers_all_reach_an_asker_with_one_tunnel() {
    let hubs = (2..22).map(|hub| (1, hub, 2));
    let leaves = (22..400).map(|leaf| (2 + leaf % 20, leaf, 2));
    let mut net = Net::settled(&Vec::from_iter([(0, 1, 2)].into_iter().chain(hubs).chain(leaves)));
    for leaf in 22..400 {
        let peers = (0..40).map(|_| (net.open(leaf).1, "p".repeat(63))).collect();
        net.nodes[leaf].router.set_local_names(LocalNames {
            site: "s".into(),
            peers,
            ..LocalNames::default()
        });
    }
    net.run(5_000);
    for flows in [true, false] {
        let (answers, took) = net.census(0, flows);
        assert_eq!(answers.len(), 400, "after {took:?}");
    }
}
