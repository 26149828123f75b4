//! What the neighbours of a node make of its orderly restart.

use neap_core::{Metric, Span};

use crate::net::{Net, id};

/// Restarts node 0, which may first tell node 1. Gives the highest price of their link in the second after that.
fn price_after_restart(net: &mut Net, is_announced: bool) -> Metric {
    let (end, now) = (net.end(1, 0), net.now);
    if is_announced {
        net.nodes[1].router.expect_restart(end.1, now + Span::secs(5));
    }
    net.nodes[0].router.leave(now);
    net.nodes[0].router.say_goodbye(now);
    net.run(50);
    net.restart(0, id(0));
    let price = |_| {
        net.step();
        net.view(end).price
    };
    (0..1_000).map(price).max().unwrap()
}

#[test]
fn a_link_is_avoided_only_after_restarts_that_were_not_announced() {
    let mut net = Net::settled(&[(0, 1, 5), (1, 2, 5)]);
    net.busy = true;
    net.run(1_000);
    for _ in 0..5 {
        assert!(!price_after_restart(&mut net, true).without_last_resorts().1);
        net.assert_routed();
    }
    assert!(price_after_restart(&mut net, false).without_last_resorts().1);
    assert_eq!(net.view(net.end(1, 0)).shunned_for, Span::ZERO, "that was its first failure");
}
