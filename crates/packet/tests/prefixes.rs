//! Which prefixes are accepted, and which node serves each.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};
use std::time::{Duration, Instant};

use ipnet::IpNet;
use neap_core::{MAX_FOREIGN_PREFIXES, MAX_PREFIXES, Metric, NodeId, Record, Roles, Span, Time};
use neap_packet::{Change, ConflictKind, Directory, Filter, Recollection, Refusal};
use proptest::collection::vec;
use proptest::prelude::*;

fn net(text: &str) -> IpNet {
    text.parse().unwrap()
}

#[test]
fn by_default_no_neighbour_takes_the_internet_or_the_hosts_networks() {
    let filter = Filter { attached: vec![net("10.1.0.0/16")], ..Filter::default() };
    for public in ["0.0.0.0/0", "128.0.0.0/1", "8.8.8.8/32", "::/0", "2000::/3", "2a00::1/128"] {
        assert_eq!(filter.check(net(public)), Err(Refusal::NotAccepted), "{public}");
    }
    assert_eq!(filter.check(net("10.1.0.1/32")), Err(Refusal::Attached));
    assert_eq!(filter.check(net("10.1.0.0/16")), Err(Refusal::Attached));
    for private in ["10.0.0.0/8", "10.2.0.1/32", "fd00:7e::1/128"] {
        assert_eq!(filter.check(net(private)), Ok(()), "{private}");
    }
}

#[test]
fn protected_and_unroutable_prefixes_are_refused_whatever_is_accepted() {
    let accept = Some(vec![net("0.0.0.0/0"), net("::/0")]);
    let filter = Filter { accept, protect: vec![net("9.9.9.0/24")], ..Filter::default() };
    assert_eq!(filter.check(net("8.8.8.8/32")), Ok(()));
    assert_eq!(filter.check(net("9.9.9.9/32")), Err(Refusal::Protected));
    assert_eq!(filter.check(net("9.0.0.0/8")), Err(Refusal::Protected));
    assert_eq!(filter.check(net("fe80::1/128")), Err(Refusal::Unroutable));
}

const LOST: u32 = u32::MAX;
/// What a drain adds to a metric, and what a tunnel that drops all data does.
const DRAIN: u32 = 30_000_000;
const DARK: u32 = 724_000_000;

/// Says which of two gateways serves at a time, given their metrics. The second may be drained.
fn two_gateways(is_drained: bool) -> impl FnMut(u64, [u32; 2]) -> Option<u16> {
    let mut directory = Directory::new(NodeId(9));
    for (node, drained) in [(0, false), (1, is_drained)] {
        let (prefixes, roles) = (vec![net("10.0.0.0/8")], Some(Roles { drained, ..Roles::default() }));
        directory.set_record(NodeId(node), Some(&Record { prefixes, roles, ..Record::default() }), |_| true);
    }
    move |seconds, metrics| {
        directory.touch_shared();
        let metric = |node: NodeId| Metric(metrics[usize::from(node.0)]);
        directory.refresh(Time(0) + Span::secs(seconds), metric, |_, _| {});
        directory.table().lookup([10, 0, 0, 1].into()).map(|node| node.0)
    }
}

#[test]
fn a_gateway_whose_path_has_failed_is_left_at_once_and_not_taken_again_within_the_minute() {
    let mut serves = two_gateways(false);
    assert_eq!(serves(0, [5_000, 30_000]), Some(0));
    assert_eq!(serves(20, [DARK, 30_000]), Some(1));
    assert_eq!(serves(25, [5_000, 30_000]), Some(1));
    assert_eq!(serves(30, [5_000, DARK]), Some(0), "the hold yields to a failure");
    assert_eq!(serves(31, [DARK + 9_000, DARK]), Some(0), "but only for a path that has not failed");
    assert_eq!(serves(89, [50_000, 5_000]), Some(0));
    assert_eq!(serves(90, [50_000, 5_000]), Some(1));
}

#[test]
fn a_drain_that_is_undone_brings_back_a_sender_for_whom_both_nodes_are_equally_near() {
    let serves_after = |seconds: u64, stopping, metric| {
        let mut directory = Directory::new(NodeId(9));
        let mut announce = |node, at, drained: bool, metrics: [u32; 2]| {
            let roles = Some(Roles { drained, stopping: drained && stopping, ..Roles::default() });
            let record = Record { prefixes: vec![net("10.0.0.0/8")], roles, ..Record::default() };
            directory.set_record(NodeId(node), Some(&record), |_| true);
            directory.refresh(Time(0) + Span::secs(at), |it| Metric(metrics[usize::from(it.0)]), |_, _| {});
            directory.table().lookup([10, 0, 0, 1].into()).unwrap().0
        };
        assert_eq!([0, 1].map(|node| announce(node, 0, false, [1_000, 1_200])), [0, 0]);
        assert_eq!(announce(0, 100, true, [1_000, 1_200]), 1);
        announce(0, 100 + seconds, false, [metric, 1_200])
    };
    assert_eq!([1_000, 1_400, 3_000].map(|metric| serves_after(20, false, metric)), [0, 0, 1]);
    // A restart is no reason to break connections again.
    assert_eq!([serves_after(2, true, 1_000), serves_after(600, false, 1_000)], [1, 0]);
}

#[test]
fn a_sender_goes_back_to_its_gateway_when_a_relays_drain_is_undone() {
    let mut serves = two_gateways(false);
    assert_eq!(serves(0, [4_000, 15_000]), Some(0));
    assert_eq!(serves(100, [DRAIN + 4_000, 15_000]), Some(1));
    assert_eq!(serves(106, [4_000, 15_000]), Some(0));
    assert_eq!(serves(110, [2 * DRAIN + 4_000, 15_000]), Some(1), "a second drain does not wait either");
    assert_eq!(serves(116, [4_000, 15_000]), Some(0));
    assert_eq!(serves(120, [40_000, 15_000]), Some(0), "the return has started the hold");
}

#[test]
fn a_path_that_is_shunned_lossy_or_perhaps_dark_does_not_pass_for_a_drained_one() {
    for penalty in [DRAIN / 2, DRAIN + 700_000, 3 * DRAIN] {
        let mut serves = two_gateways(false);
        assert_eq!(serves(0, [4_000, 15_000]), Some(0));
        assert_eq!(serves(100, [penalty + 4_000, 15_000]), Some(1));
        assert_eq!(serves(159, [4_000, 15_000]), Some(1));
    }
}

#[test]
fn a_drained_gateway_is_better_than_one_whose_path_has_failed() {
    let mut serves = two_gateways(true);
    assert_eq!(serves(0, [50_000, DRAIN]), Some(0));
    assert_eq!(serves(20, [DARK, DRAIN]), Some(1));
}

#[test]
fn a_last_resort_on_the_way_to_all_gateways_hides_no_gain() {
    let mut serves = two_gateways(false);
    assert_eq!(serves(0, [LOST, DRAIN + 80_000]), Some(1));
    assert_eq!(serves(20, [DRAIN + 3_000, DRAIN + 80_000]), Some(0));
}

#[test]
fn the_nearest_announcer_serves_without_flapping() {
    let mut serves = two_gateways(false);
    assert_eq!(serves(0, [50_000, LOST]), Some(0));
    assert_eq!(serves(1, [50_000, 10_000]), Some(1), "a nearer node appears");
    assert_eq!(serves(20, [9_000, 10_000]), Some(1), "a small gain moves nothing");
    assert_eq!(serves(21, [5_000, 10_000]), Some(0), "a clear one does, and starts the hold");
    assert_eq!(serves(80, [50_000, 10_000]), Some(0));
    assert_eq!(serves(81, [50_000, 10_000]), Some(1));
    assert_eq!(serves(82, [50_000, LOST]), Some(0), "a loss never waits");
    assert_eq!(serves(83, [LOST, LOST]), None);
}

#[test]
fn a_withdrawn_prefix_is_refused_at_once_but_a_lost_nodes_is_only_unreachable() {
    for (after, expected) in [(Some(Vec::new()), Change::Suspended), (None, Change::Unreachable)] {
        let (mut directory, mut changes) = (Directory::new(NodeId(1)), Vec::new());
        for prefixes in [Some(vec![net("10.0.0.0/8")]), after] {
            directory.set_prefixes(NodeId(2), prefixes);
            directory.refresh(Time(0), |_| Metric(1), |_, change| changes.push(change));
        }
        assert_eq!(changes, [Change::Remote, expected]);
    }
}

#[test]
fn what_this_node_has_just_withdrawn_is_not_sent_to_another_until_its_packets_are_gone() {
    for other in ["10.1.0.0/16", "10.0.0.0/8"] {
        let mut directory = Directory::new(NodeId(1));
        directory.set_prefixes(NodeId(2), Some(vec![net(other)]));
        let mut serves = |seconds, own: &[&str]| {
            let now = Time(0) + Span::secs(seconds);
            let prefixes = own.iter().copied().map(net).collect();
            directory.set_own_record(now, &Record { prefixes, ..Record::default() });
            directory.touch_shared();
            directory.refresh(now, |_| Metric(1), |_, _| {});
            directory.table().lookup([10, 1, 0, 1].into()).map(|node| node.0)
        };
        let own = ["10.1.0.0/16"];
        assert_eq!([serves(0, &own), serves(5, &[]), serves(6, &own)], [Some(1), None, Some(1)]);
        assert_eq!([serves(7, &[]), serves(8, &[]), serves(9, &[])], [None, None, Some(2)]);
    }
}

#[test]
fn thousands_of_announcers_of_nested_prefixes_take_linear_time() {
    let nested: Vec<_> = (8..128).map(|length| net(&format!("fd00::/{length}"))).collect();
    let (mut directory, nodes, start) = (Directory::new(NodeId(1)), (2..8000).map(NodeId), Instant::now());
    for _edition in 0..2 {
        nodes.clone().for_each(|node| directory.set_prefixes(node, Some(nested.clone())));
        directory.refresh(Time(0), |_| Metric(1), |_, _| {});
    }
    assert!(nodes.clone().all(|node| nested.iter().all(|&prefix| directory.may_serve(node, prefix))));
    directory.set_prefixes(NodeId(9000), Some(vec![net("fd00::1/128")]));
    let (shared, others): (Vec<_>, Vec<_>) =
        directory.conflicts().into_iter().partition(|it| it.kind == ConflictKind::Shared);
    assert_eq!(shared.len(), nested.len());
    assert!(others.iter().map(|it| (it.prefix, it.other.0)).eq([(nested[119], NodeId(9000))]));
    // It takes a second or two. Comparing each announcer with the others would take 10^11 steps.
    assert!(start.elapsed() < Duration::from_secs(60), "{:?}", start.elapsed());
}

#[test]
fn suspended_prefixes_count_against_the_cap_and_the_longest_lists_are_merged() {
    let (mut directory, mut guarded) = (Directory::new(NodeId(1)), BTreeSet::new());
    let suspended =
        Record { roles: Some(Roles { suspended: true, ..Roles::default() }), ..Record::default() };
    let last = (MAX_FOREIGN_PREFIXES / MAX_PREFIXES + 100) as u16;
    let hosts = |node: u16| {
        let host = move |number| Ipv4Addr::from(10 << 24 | u32::from(node) << 12 | (3 * number) as u32);
        (0..if node == 2 { 3 } else { MAX_PREFIXES })
            .map(move |number| IpNet::from(IpAddr::from(host(number))))
    };
    for node in 2..=last {
        directory.set_prefixes(NodeId(node), Some(hosts(node).collect()));
        directory.set_record(NodeId(node), Some(&suspended), |_| true);
        directory.refresh(
            Time(0),
            |_| Metric(1),
            |prefix, change| match change {
                Change::Gone => _ = guarded.remove(&prefix),
                _ => _ = guarded.insert(prefix),
            },
        );
        assert!(guarded.len() <= MAX_FOREIGN_PREFIXES, "{} after node {node}", guarded.len());
    }
    assert!(guarded.len() > MAX_FOREIGN_PREFIXES - MAX_PREFIXES);
    assert_eq!(directory.suspended(NodeId(2)).len(), 3);
    let is_guarded =
        |host| std::iter::successors(Some(host), IpNet::supernet).any(|it| guarded.contains(&it));
    assert!((2..=last).flat_map(hosts).all(is_guarded));
}

proptest! {
    #[test]
    fn lookups_agree_with_a_search_of_every_record(
        steps in vec((1_u16..6, any::<bool>(), prop::option::of(vec((0_u8..16, 28_u8..=32), 0..4))), 1..30),
    ) {
        let address = |host| IpAddr::from([10, 0, 0, host]);
        let mut directory = Directory::new(NodeId(1));
        let mut model = BTreeMap::<NodeId, (bool, Vec<IpNet>)>::new();
        for (node, reachable, prefixes) in steps {
            let prefixes: Option<Vec<_>> =
                prefixes.map(|all| all.iter().map(|&(host, length)| IpNet::new_assert(address(host), length)).collect());
            model.insert(NodeId(node), (reachable || node == 1, prefixes.clone().unwrap_or_default()));
            directory.set_prefixes(NodeId(node), prefixes);
            directory.refresh(Time(0), |node| if model[&node].0 { Metric(1) } else { Metric::INFINITE }, |_, _| {});
            for address in (0..16).map(address) {
                let longest = |node: &NodeId| {
                    let (reachable, prefixes) = &model[node];
                    prefixes.iter().filter(|prefix| *reachable && prefix.contains(&address)).map(IpNet::prefix_len).max()
                };
                let found = directory.table().lookup(address);
                prop_assert_eq!(found.map(|node| longest(&node)), model.keys().filter_map(longest).max().map(Some));
            }
        }
    }
}

#[test]
fn an_exit_that_keeps_failing_is_awaited_for_no_longer_than_one_that_fails_once() {
    let mut directory = Directory::new(NodeId(9));
    (0..2).for_each(|node| directory.set_prefixes(NodeId(node), Some(vec![net("0.0.0.0/0")])));
    let mut serves = |seconds, first: u32| {
        directory.touch_shared();
        let metric = |node: NodeId| Metric(if node.0 == 0 { first } else { 30_000 });
        directory.refresh(Time(0) + Span::secs(seconds), metric, |_, _| {});
        directory.table().lookup([20, 0, 0, 1].into()).unwrap().0
    };
    for restart in [100, 200] {
        assert_eq!([serves(restart - 1, 5_000), serves(restart, LOST), serves(restart + 3, 5_000)], [0; 3]);
    }
    assert_eq!([serves(204, LOST), serves(206, LOST)], [0, 1]);
}

/// Says which of three exits serves at a time, given their metrics.
fn three_exits() -> impl FnMut(u64, [u32; 3]) -> u16 {
    let mut directory = Directory::new(NodeId(9));
    (0..3).for_each(|node| directory.set_prefixes(NodeId(node), Some(vec![net("0.0.0.0/0")])));
    move |seconds, metrics| {
        directory.touch_shared();
        let metric = |node: NodeId| Metric(metrics[usize::from(node.0)]);
        directory.refresh(Time(0) + Span::secs(seconds), metric, |_, _| {});
        directory.table().lookup([20, 0, 0, 1].into()).unwrap().0
    }
}

#[test]
fn an_exit_is_not_charged_with_the_absence_of_the_one_before() {
    let mut serves = three_exits();
    assert_eq!(serves(0, [2_000, 5_000, 20_000]), 0);
    assert_eq!([100, 104, 105].map(|at| serves(at, [LOST, 5_000, 20_000])), [0, 1, 1]);
    assert_eq!([112, 115].map(|at| serves(at, [LOST, LOST, 20_000])), [1, 1]);
    assert_eq!(serves(116, [LOST, LOST, 20_000]), 2);
}

#[test]
fn an_exit_is_left_only_for_a_gain_that_outlasts_a_relays_restart() {
    let mut serves = three_exits();
    assert_eq!(serves(0, [4_000, 6_500, LOST]), 0);
    for restart in [100, 120] {
        assert_eq!(serves(restart, [DRAIN + 4_000, 6_500, LOST]), 0);
        assert_eq!([1, 9].map(|after| serves(restart + after, [10_000, 6_500, LOST])), [0, 0]);
        assert_eq!(serves(restart + 10, [4_000, 6_500, LOST]), 0);
    }
    assert_eq!([200, 211, 212].map(|at| serves(at, [10_000, 6_500, LOST])), [0, 0, 1]);
    assert_eq!(serves(300, [10_000, DARK, LOST]), 0, "a failure never waits");
}

#[test]
fn a_standby_exit_that_was_away_only_briefly_is_no_newcomer() {
    let mut serves = three_exits();
    assert_eq!(serves(0, [4_000, 6_500, LOST]), 0);
    assert_eq!([100, 106].map(|at| serves(at, [4_000, LOST, LOST])), [0, 0]);
    assert_eq!([serves(107, [4_000, 6_500, LOST]), serves(111, [10_000, 6_500, LOST])], [0, 0]);
    assert_eq!([200, 212].map(|at| serves(at, [10_000, LOST, LOST])), [0, 0]);
    assert_eq!(serves(213, [10_000, 6_500, LOST]), 1, "after a long absence it is one");
    assert_eq!([300, 304].map(|at| serves(at, [10_000, LOST, LOST])), [1, 0]);
    assert_eq!(serves(313, [10_000, 6_500, LOST]), 1, "and so is one that had to be left");
}

#[test]
fn an_exit_that_returns_is_taken_at_once_though_another_has_just_gone() {
    let mut serves = three_exits();
    assert_eq!(serves(0, [LOST, 20_000, 40_000]), 1);
    assert_eq!([serves(100, [LOST, 20_000, LOST]), serves(104, [2_000, 20_000, LOST])], [1, 0]);
}

#[test]
fn an_exit_is_not_charged_with_an_outage_that_took_all_exits() {
    let mut serves = three_exits();
    assert_eq!(serves(0, [4_000, 22_000, LOST]), 0);
    assert_eq!([serves(100, [LOST; 3]), serves(103, [4_000, 22_000, LOST])], [0, 0]);
    assert_eq!([106, 109, 110].map(|at| serves(at, [LOST, 22_000, LOST])), [0, 0, 1]);
}

/// A new daemon remembers two nodes with one address, and has heard only of the first, which is drained.
fn first_heard_is_drained(other_was_reachable: bool) -> Directory {
    let (mut directory, address) = (Directory::new(NodeId(9)), [net("10.53.0.1/32")]);
    directory.inherit(Time(0), address[0], true);
    for (node, was_reachable) in [(0, true), (1, other_was_reachable)] {
        let known = Recollection { prefixes: &address, addresses: &[], suspended: &[], was_reachable };
        directory.recall(NodeId(node), known, |_| Ok(()));
    }
    let roles = Some(Roles { drained: true, ..Roles::default() });
    directory.set_record(
        NodeId(0),
        Some(&Record { prefixes: address.into(), roles, ..Record::default() }),
        |_| true,
    );
    directory
}

#[test]
fn a_new_daemon_takes_no_drained_node_while_another_may_yet_be_heard_of() {
    let serves = |directory: &mut Directory, seconds| {
        directory.touch_shared();
        directory.refresh(Time(0) + Span::secs(seconds), |_| Metric(5_000), |_, _| {});
        directory.table().lookup([10, 53, 0, 1].into()).map(|node| node.0)
    };
    let mut directory = first_heard_is_drained(true);
    assert_eq!(serves(&mut directory, 0), None);
    directory.set_prefixes(NodeId(1), Some(vec![net("10.53.0.1/32")]));
    assert_eq!(serves(&mut directory, 1), Some(1));

    let mut directory = first_heard_is_drained(true);
    assert_eq!([3, 4].map(|at| serves(&mut directory, at)), [None, Some(0)], "the other has died meanwhile");
    assert_eq!(serves(&mut first_heard_is_drained(false), 0), Some(0), "the other had died before");
}

#[test]
fn a_new_daemon_keeps_its_exit_though_that_is_stopping() {
    let (mut directory, all) = (Directory::new(NodeId(9)), net("0.0.0.0/0"));
    directory.inherit(Time(0), all, true);
    directory.resume_choice(all, NodeId(0));
    let roles = Some(Roles { drained: true, stopping: true, ..Roles::default() });
    directory.set_record(
        NodeId(0),
        Some(&Record { prefixes: vec![all], roles, ..Record::default() }),
        |_| true,
    );
    directory.set_prefixes(NodeId(1), Some(vec![all]));
    directory.refresh(Time(0), |node| Metric(if node.0 == 0 { DRAIN + 3_000 } else { 31_000 }), |_, _| {});
    assert_eq!(directory.table().lookup([20, 0, 0, 1].into()), Some(NodeId(0)));
}

#[test]
fn a_new_daemon_does_not_begin_the_wait_for_a_lost_exit_again() {
    let all = net("0.0.0.0/0");
    for has_its_record in [false, true] {
        let mut directory = Directory::new(NodeId(9));
        directory.inherit(Time(0), all, true);
        directory.resume_choice(all, NodeId(0));
        directory.resume_wait(Time(0), NodeId(0), Span::secs(3));
        let known = Recollection { prefixes: &[all], addresses: &[], suspended: &[], was_reachable: false };
        directory.recall(NodeId(0), known, |_| Ok(()));
        (u16::from(!has_its_record)..2)
            .for_each(|node| directory.set_prefixes(NodeId(node), Some(vec![all])));
        let is_left = [0, 1, 2].map(|seconds| {
            directory.touch_shared();
            let metric = |node: NodeId| if node.0 == 0 { Metric::INFINITE } else { Metric(31_000) };
            directory.refresh(Time(0) + Span::secs(seconds), metric, |_, _| {});
            directory.table().lookup([20, 0, 0, 1].into()) == Some(NodeId(1))
        });
        assert_eq!(is_left, [false, false, true]);
    }
}
