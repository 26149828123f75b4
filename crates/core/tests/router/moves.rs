//! How often, and when, routes move to a better next hop.

use neap_core::wire::Message;
use neap_core::{Cause, Event, Span};

use crate::net::{Net, id};
use crate::puppet::{Puppet, update};

pub const SITES: usize = 6;
pub const SITE: usize = 8;

/// Sites that are full meshes inside. Their first nodes are a full mesh too, and so are their second ones.
pub fn sites() -> Net {
    let pairs = |count| (0..count).flat_map(move |a| (a + 1..count).map(move |b| (a, b)));
    let inside = (0..SITES).flat_map(|site| {
        pairs(SITE).map(move |(a, b)| (site * SITE + a, site * SITE + b, (2 + b) as u64 / 2))
    });
    let between = (0..2).flat_map(|gateway| {
        pairs(SITES).map(move |(a, b)| {
            (a * SITE + gateway, b * SITE + gateway, (20 + 3 * (a + b + 4 * gateway)) as u64)
        })
    });
    let mut net = Net::settled(&inside.chain(between).collect::<Vec<_>>());
    net.nodes.iter_mut().for_each(|node| node.events.clear());
    net
}

/// Node 1 is the gateway of a mesh whose other nodes are each further from it than the one before. Its way to node 0
/// gets longer, but stays the best.
#[test]
fn a_route_that_gets_worse_tries_no_neighbour_that_shares_the_trouble() {
    let mesh = (1..10).flat_map(|a| (a + 1..10).map(move |b| (a, b, if a == 1 { b as u64 } else { 9 })));
    let mut net =
        Net::settled(&[(0, 1, 5), (0, 10, 3), (10, 1, 20)].into_iter().chain(mesh).collect::<Vec<_>>());
    net.nodes.iter_mut().for_each(|node| node.events.clear());
    let link = net.end(1, 0).1;
    net.nodes[1].router.set_carrier(net.now, link, false);
    net.run(10_000);
    for node in 2..10 {
        assert_eq!(net.path(node, 0).unwrap(), [node, 1, 10, 0]);
        assert!(!net.nodes[node].events.iter().any(|it| matches!(it, Event::Route { .. })), "node {node}");
    }
}

/// Has a thousand routes move together, and at once makes the next hop that they left better again by `gain`
/// microseconds in 10 ms. Returns how many routes move back in each second.
fn returns_after_the_hold(gain: u32) -> Vec<usize> {
    let mut net = Net::new(&[]);
    let mut puppets = [Puppet::join(&mut net, 0), Puppet::join(&mut net, 0)];
    let mut moves = |net: &mut Net, puppet: usize, metric, seconds| {
        puppets[puppet]
            .say(net, (1_000..2_000).map(|dest| update(dest, metric)).chain([Message::EndOfTable]));
        let second = |_| {
            let end = net.now + Span::secs(1);
            while net.now < end {
                net.step();
                puppets.iter_mut().for_each(|puppet| puppet.catch_up(net));
            }
            let is_move =
                |it: &Event| matches!(it, Event::Route { dest, cause: Cause::Better } if *dest != id(0));
            net.nodes[0].events.drain(..).filter(is_move).count()
        };
        (0..seconds).map(second).collect::<Vec<_>>()
    };
    moves(&mut net, 0, 20_000, 15);
    assert_eq!(moves(&mut net, 1, 10_000, 2).iter().sum::<usize>(), 1_000);
    moves(&mut net, 0, 10_000 - gain, 100)
}

#[test]
fn holds_that_began_together_do_not_end_together_for_a_small_gain() {
    let by_second = returns_after_the_hold(500);
    assert_eq!((by_second[..58].iter().sum::<usize>(), by_second.iter().sum::<usize>()), (0, 1_000));
    assert!(by_second.iter().all(|&moves| moves <= 50), "{by_second:?}");
}

#[test]
fn a_large_gain_is_taken_as_soon_as_the_hold_ends() {
    assert_eq!(returns_after_the_hold(5_000)[58..61].iter().sum::<usize>(), 1_000);
}
