//! How tenants share a queue whose tunnel takes a thousand packets a second.

use neap_core::Priority::{self, High, Low, Normal};
use neap_core::{NodeId, Span, Time};
use neap_packet::{FlowLabel, FlowProtocol, FlowQueue, Offer, Tenant, TenantRules};

use crate::tenants::tenant;

const TCP: FlowProtocol = FlowProtocol::Tcp;
const UDP: FlowProtocol = FlowProtocol::Other;

#[derive(Clone, Copy)]
struct Flow {
    tenant: Option<usize>,
    priority: Priority,
    protocol: FlowProtocol,
    per_second: u64,
}

fn flow(tenant: usize, priority: Priority, protocol: FlowProtocol, per_second: u64) -> Flow {
    Flow { tenant: Some(tenant), priority, protocol, per_second }
}

/// Each flow comes from a sender of its own. Gives the waits of each one's packets that left in the third second.
fn play(weights: &[u16], flows: &[Flow]) -> (FlowQueue, Vec<Vec<Span>>) {
    let weighted = |(at, &weight): (usize, _)| Tenant { weight, ..tenant(&at.to_string(), &[], &[]) };
    let rules = TenantRules::new(&weights.iter().enumerate().map(weighted).collect::<Vec<_>>());
    let (mut queue, mut waits) = (FlowQueue::new(Time(0), 0), vec![Vec::new(); flows.len()]);
    let mut unaccounted = 0;
    for now in (1..50_000).map(|tick| Time(tick * 100)) {
        for (at, flow) in flows.iter().enumerate().filter(|_| now.0 < 3_000_000) {
            let count = |time: u64| (time + 7919 * at as u64) * flow.per_second / 1_000_000;
            for _ in count(now.0 - 100)..count(now.0) {
                let label = FlowLabel { protocol: flow.protocol, hash: at as u16 };
                let offer = Offer::new(NodeId(1 + at as u16), flow.priority, 1000, label);
                let mut datagram = [at as u64, now.0].map(u64::to_be_bytes).concat();
                datagram.resize(1000, 0);
                queue.push(now, 1e6, offer.of(rules.tenancy(flow.tenant)), &mut datagram);
                unaccounted += 1;
            }
        }
        queue.release(now, 1e6, |datagram| {
            let [at, sent] = [0, 1].map(|word| u64::from_be_bytes(datagram.as_chunks().0[word]));
            waits[at as usize].extend((now.0 / 1_000_000 == 2).then(|| now - Time(sent)));
            unaccounted -= 1;
        });
    }
    assert!(queue.is_empty() && queue.totals().dropped.packets == unaccounted);
    (queue, waits)
}

#[track_caller]
fn assert_gets(waits: &[Vec<Span>], expected: usize) {
    let got: usize = waits.iter().map(Vec::len).sum();
    assert!(got.abs_diff(expected) <= 12, "{got} for {expected}");
}

#[test]
fn no_number_of_senders_and_no_mark_or_protocol_takes_another_tenants_share() {
    for (priority, protocol) in [(Normal, TCP), (High, TCP), (Normal, UDP), (High, UDP)] {
        for (own, each) in [(Normal, 200), (Low, 25)] {
            let flows = [vec![flow(0, own, TCP, 700)], vec![flow(1, priority, protocol, each); 32]].concat();
            let (queue, waits) = play(&[2, 1], &flows);
            assert_eq!(queue.totals().bulk_weight, Some(if protocol == TCP { 3.0 } else { 2.0 }));
            assert_gets(&waits[..1], 667);
            assert_gets(&waits[1..], 333);
        }
    }
}

#[test]
fn what_a_tenant_leaves_is_shared_by_weight_and_traffic_of_no_tenant_weighs_one() {
    let flood = flow(1, Normal, UDP, 2000);
    let (_, waits) = play(&[10_000, 3], &[flow(0, Normal, UDP, 200), flood, Flow { tenant: None, ..flood }]);
    [200, 600, 200].into_iter().enumerate().for_each(|(at, share)| assert_gets(&waits[at..=at], share));
}

#[test]
fn priorities_divide_a_tenants_own_share_whatever_another_sends() {
    let flood = flow(1, High, UDP, 3000);
    let (_, waits) = play(&[1, 1], &[flow(0, High, UDP, 900), flow(0, Normal, UDP, 900), flood]);
    [250, 250, 500].into_iter().enumerate().for_each(|(at, share)| assert_gets(&waits[at..=at], share));
    let (_, waits) =
        play(&[1, 1], &[vec![flow(0, Normal, UDP, 300), flood], vec![flow(0, Normal, TCP, 100); 8]].concat());
    assert_gets(&waits[..1], 300);
}

#[test]
fn a_call_does_not_wait_out_the_turns_that_its_tenants_backup_has_earned_for_others() {
    let backups = (0..20).map(|tenant| flow(tenant, Normal, TCP, 100));
    let (_, waits) =
        play(&[1; 20], &[flow(0, Normal, UDP, 20)].into_iter().chain(backups).collect::<Vec<_>>());
    assert!(waits[0].len() == 20 && waits[0].iter().all(|&it| it <= Span::millis(2)), "{:?}", waits[0]);
}

#[test]
fn admission_learns_that_another_tenants_bulk_does_not_make_way() {
    let unyielding =
        |firm| play(&[1, 1], &[flow(0, Normal, UDP, firm), flow(1, Normal, TCP, 800)]).0.totals().unyielding;
    assert_eq!(unyielding(400).total(), 0.0);
    assert!(unyielding(700).to_any > 5e5);
}

#[test]
fn a_tenants_only_bulk_flow_may_queue_for_longer_beside_another_tenants() {
    // The flow is slightly too fast for what it gets, so its queue grows until CoDel drops from it.
    let longest = |flows: &[Flow]| *play(&[1, 1], flows).1[0].iter().max().unwrap();
    assert!(longest(&[flow(0, Normal, TCP, 1010)]) < Span::millis(22));
    assert!(longest(&[flow(0, Normal, TCP, 505), flow(1, Normal, UDP, 900)]) > Span::millis(27));
}
