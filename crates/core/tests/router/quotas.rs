//! The quotas by which the forwarding plane places new flows.

use neap_core::{Flow, FlowId, LinkId, PathId, Priority, Sender, Time};

use crate::net::{Net, id};

#[test]
fn a_route_with_a_detour_has_a_quota_on_its_narrow_path() {
    let mut net = Net::settled(&[(0, 1, 2), (0, 2, 8), (2, 1, 8)]);
    // Every tunnel carries 1 MB a second, and on the direct one that is node 0's own.
    net.busy = true;
    let (dest, path) = (id(1), PathId::VECTOR);
    let flow = |nth| Flow {
        dest,
        id: FlowId(nth),
        path,
        rate: 5e4,
        began: Time(0),
        elastic: false,
        priority: Priority::Normal,
        protected: false,
        rule: <_>::default(),
        largest: 1000,
        bursts: None,
        services: None,
    };
    net.nodes[0].plane.flows = (0..20).map(flow).collect();
    net.nodes[0].plane.senders = vec![Sender {
        ingress: id(0),
        dest,
        priority: Priority::Normal,
        repair: false,
        began: Time(0),
        rate: 1e6,
    }];
    net.nodes[0].router.set_capacity(net.now, LinkId(0), Some(1e6));
    net.run_until(10_000, |net| net.nodes[0].router.table().detours(dest).is_some());

    net.nodes[0].router.set_capacity(net.now, LinkId(0), Some(1.5e6));
    net.run(5_000);
    let detours = net.nodes[0].router.table().detours(dest).unwrap();
    let [(PathId::VECTOR, Some(quota)), (next, _)] = detours.births.normal.paths[..] else {
        panic!("{detours:?}")
    };
    assert!((1_150_000..1_380_000).contains(&quota) && next == detours.paths[0].0, "{detours:?}");
}
