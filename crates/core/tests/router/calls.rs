//! Flows that are over before any look at the meter finds them running.

use neap_core::{Ended, Flow, FlowId, LinkId, PathId, Priority, Sender, Span, Time};

use crate::net::{Net, id};

/// Node 0 sends node 1 a stream over a tunnel of 30 ms. The way through node 2 has just fallen to 2 ms, but is too
/// narrow for the stream.
fn stream_beside_a_narrow_shortcut() -> Net {
    let mut net = Net::settled(&[(0, 1, 30), (0, 2, 40), (2, 1, 1)]);
    let (dest, rate) = (id(1), 4e7);
    let stream = Flow {
        dest,
        id: FlowId(0),
        path: PathId::VECTOR,
        rate,
        began: Time(0),
        elastic: false,
        priority: Priority::Normal,
        protected: false,
        rule: <_>::default(),
        largest: 1000,
        bursts: None,
        services: None,
    };
    net.nodes[0].plane.flows = vec![stream];
    net.nodes[0].plane.senders = vec![Sender {
        ingress: id(0),
        dest,
        priority: Priority::Normal,
        repair: false,
        began: Time(0),
        rate,
    }];
    net.nodes[0].router.set_capacity(net.now, LinkId(1), Some(2.5e7));
    for end in [net.end(0, 2), net.end(2, 0)] {
        net.tunnel(end).delay = Span::millis(1);
    }
    net
}

/// Makes a call of one packet, waits for `gap_s`, and returns the path that the call took.
fn call(net: &mut Net, gap_s: u64) -> PathId {
    let (dest, at) = (id(1), net.now);
    let path = net.nodes[0]
        .router
        .table()
        .detours(dest)
        .map_or(PathId::VECTOR, |it| it.newborn(neap_core::Priority::Normal));
    net.nodes[0].plane.ended = vec![Ended { dest, path, flows: 1, rate: 100.0, at, paused: None }];
    net.run(gap_s.min(10) * 1000);
    net.nodes[0].plane.ended.clear();
    net.run(gap_s.saturating_sub(10) * 1000);
    path
}

#[test]
fn sparse_calls_take_a_far_shorter_path_that_a_stream_beside_them_does_not_fit() {
    for gap_s in [8, 70] {
        let mut net = stream_beside_a_narrow_shortcut();
        net.run(10_000);
        let paths: Vec<_> = (0..8).map(|_| call(&mut net, gap_s)).collect();
        assert!(paths[1..].iter().all(|&path| path != PathId::VECTOR && path == paths[1]), "{paths:?}");
        assert_eq!(net.path(0, 1), Some(vec![0, 1]));
    }
}

#[test]
fn a_detour_for_calls_goes_once_they_have_long_ceased() {
    let mut net = stream_beside_a_narrow_shortcut();
    net.run(10_000);
    call(&mut net, 10);
    assert!(net.nodes[0].router.table().detours(id(1)).is_some());
    net.run_until(620_000, |net| net.nodes[0].router.table().detours(id(1)).is_none());
}
