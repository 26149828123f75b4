//! An errand brings another node's reply, is repeated ever more rarely while none comes, and cannot be turned into a flood.

use std::task::Poll;

use neap_core::wire::{Census, CensusBody, Message};
use neap_core::{MAX_REPLY, MAX_REQUEST, Span};

use crate::census::{CHAIN, join};
use crate::net::{Net, id};
use crate::puppet::PUPPET;

#[test]
fn the_longest_request_and_reply_cross_a_chain_however_slow_the_work_is() {
    let mut net = Net::settled(&CHAIN);
    let (request, reply) = (vec![7; MAX_REQUEST], Vec::from_iter((0..MAX_REPLY).map(|it| (it % 251) as u8)));
    let errand = net.nodes[0].router.start_errand(net.now, id(3), request.clone(), Span::secs(10));
    for _ in 0..50 {
        net.run(100);
        assert_eq!(net.nodes[0].router.poll_errand(net.now, errand), Poll::Pending);
    }
    let (asker, heard) = net.nodes[3].router.poll_request().unwrap();
    assert_eq!((asker.node, heard, net.nodes[3].router.poll_request()), (id(0), request, None));
    net.nodes[3].router.reply(net.now, asker, &reply);
    net.run(1_000);
    assert_eq!(net.nodes[0].router.poll_errand(net.now, errand), Poll::Ready(Some(reply)));
}

#[test]
fn a_node_that_takes_no_errands_is_asked_ever_more_rarely_until_the_askers_patience_ends() {
    let mut net = Net::settled(&CHAIN);
    let mut puppet = join(&mut net);
    let began = net.now;
    let errand = net.nodes[0].router.start_errand(began, PUPPET, vec![1], Span::secs(20));
    while net.nodes[0].router.poll_errand(net.now, errand).is_pending() {
        puppet.run(&mut net, 10);
    }
    assert!((Span::secs(20)..Span::millis(20_100)).contains(&(net.now - began)));
    assert_eq!(puppet.heard.iter().filter(|it| matches!(it, Message::Census(_))).count(), 5);
}

#[test]
fn a_request_that_comes_again_before_its_reply_is_not_worked_on_twice() {
    let mut net = Net::settled(&CHAIN);
    let mut puppet = join(&mut net);
    for _ in 0..3 {
        let request =
            Census { from: PUPPET, to: id(3), hops_left: 1, ticket: 7, body: CensusBody::Request(vec![]) };
        puppet.say(&mut net, [Message::Census(request.into())]);
        puppet.run(&mut net, 300);
    }
    assert_eq!(std::iter::from_fn(|| net.nodes[3].router.poll_request()).count(), 1);
}

#[test]
fn a_flood_of_requests_draws_a_bounded_stream_of_replies_and_spares_the_census() {
    let mut net = Net::settled(&CHAIN);
    let (mut puppet, mut replied) = (join(&mut net), 0);
    for ticket in 0..10_000 {
        let request =
            Census { from: PUPPET, to: id(3), hops_left: 1, ticket, body: CensusBody::Request(vec![]) };
        puppet.say(&mut net, [Message::Census(request.into())]);
        puppet.run(&mut net, 1);
        while let Some((asker, _)) = net.nodes[3].router.poll_request() {
            net.nodes[3].router.reply(net.now, asker, &[0; MAX_REPLY]);
            replied += MAX_REPLY;
        }
    }
    assert!((300_000..400_000).contains(&replied), "{replied} bytes in 10 s, and the first 8 s of allowance");
    assert!(net.census(0, false).0.contains_key(&id(3)));
}
