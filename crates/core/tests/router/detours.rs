//! The life of a detour.

use neap_core::{Flow, FlowId, LinkId, PathId, Priority, Sender, Span, Time};

use crate::net::{Net, id};

#[test]
fn a_detour_whose_failure_is_never_reported_is_dropped_within_seven_seconds() {
    for wait_ms in [4000, 5000, 6000] {
        let mut net = Net::settled(&[(0, 1, 2), (0, 2, 8), (2, 1, 8)]);
        net.busy = true;
        let (dest, path) = (id(1), PathId::VECTOR);
        let flow = |nth| Flow {
            dest,
            id: FlowId(nth),
            path,
            rate: 2.5e5,
            began: Time(0),
            elastic: false,
            priority: Priority::Normal,
            protected: false,
            rule: <_>::default(),
            largest: 1000,
            bursts: None,
            services: None,
        };
        net.nodes[0].plane.flows = (0..4).map(flow).collect();
        net.nodes[0].plane.senders = vec![Sender {
            ingress: id(0),
            dest,
            priority: Priority::Normal,
            repair: false,
            began: Time(0),
            rate: 1e6,
        }];
        net.nodes[0].router.set_capacity(net.now, LinkId(0), Some(1e6));
        let has_detour = |net: &Net| net.nodes[0].router.table().detours(dest).is_some();
        net.run_until(10_000, has_detour);
        net.run(wait_ms);
        assert!(has_detour(&net));

        let (end, failed) = (net.end(2, 0), net.now);
        net.tunnel(end).loses_probes = true;
        net.run_until(20_000, |net| !has_detour(net));
        assert!(net.now - failed <= Span::secs(7), "{:?}", net.now - failed);
    }
}
