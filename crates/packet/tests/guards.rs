//! A guard goes only on the operator's word. These tests judge by what the directory tells the kernel.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;
use neap_core::{MAX_PREFIXES, Metric, NodeId, Record, Roles, Span, Time};
use neap_packet::{Change, Directory, Filter, Guards, LINGER, Recollection, Refusal};
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;

fn net(text: &str) -> IpNet {
    text.parse().unwrap()
}

fn host(number: u32) -> IpNet {
    IpAddr::from(Ipv4Addr::from(10 << 24 | number)).into()
}

const LAN: &str = "192.168.4.0/24";
const GATEWAY: NodeId = NodeId(4);

/// A node's name, and the last byte of its address.
type Machine = (&'static str, u32);

fn record((name, address): Machine, networks: &[IpNet], lost: &[IpNet]) -> Record {
    let (suspended, lost) = (!lost.is_empty(), Some(lost.iter().copied().collect()));
    let roles = Some(Roles { addresses: 1, suspended, lost, ..Roles::default() });
    Record { name: name.into(), prefixes: [&[host(address)], networks].concat(), roles, ..Record::default() }
}

/// A directory, and the guards that a kernel would have from it.
struct Host(Directory, BTreeSet<IpNet>);

impl Host {
    fn new() -> Self {
        Self(Directory::new(NodeId(1)), BTreeSet::new())
    }

    fn hear(&mut self, node: NodeId, record: Option<&Record>) {
        self.0.set_record(node, record, |_| true);
        self.refresh();
    }

    fn refresh(&mut self) {
        let follow = |prefix, change| match change {
            Change::Gone => _ = self.1.remove(&prefix),
            _ => _ = self.1.insert(prefix),
        };
        self.0.refresh(Time(0), |_| Metric(1), follow);
    }

    fn restart(&mut self) {
        let old = std::mem::replace(&mut self.0, Directory::new(NodeId(1)));
        for node in old.guarded_nodes() {
            let guards = old.guards(node).unwrap();
            self.0.restore_guards(node, guards.clone());
            let (prefixes, addresses) = (old.prefixes(node), &guards.addresses);
            let known =
                Recollection { prefixes, addresses, suspended: old.suspended(node), was_reachable: true };
            self.0.recall(node, known, |_| Ok(()));
        }
        self.1.clear();
        self.refresh();
    }

    fn covers(&self, prefix: IpNet) -> bool {
        std::iter::successors(Some(prefix), IpNet::supernet).any(|it| self.1.contains(&it))
    }
}

#[test]
fn a_withdrawn_prefix_keeps_its_guard_unless_a_range_has_it() {
    for (range, stays) in [("192.168.0.0/16", false), (LAN, false), ("192.168.4.0/25", true)] {
        let mut host = Host::new();
        host.0.set_space(&[], &[net(range)].into());
        host.hear(NodeId(9), Some(&record(("exit", 9), &[net("0.0.0.0/0")], &[])));
        host.hear(GATEWAY, Some(&record(("gate", 4), &[net(LAN)], &[])));
        host.hear(GATEWAY, Some(&record(("gate", 4), &[], &[])));
        assert_eq!(host.1.contains(&net(LAN)), stays, "{range}");
        assert_eq!(host.0.table().lookup([192, 168, 4, 1].into()), None);
    }
}

#[test]
fn a_prefix_keeps_its_guard_when_it_leaves_the_policy() {
    let (mut host, listed) = (Host::new(), net("192.168.5.0/24"));
    host.0.set_listed([listed].into());
    host.refresh();
    host.0.set_listed(BTreeSet::new());
    host.refresh();
    assert!(host.1.contains(&listed));
}

#[test]
fn the_senders_to_a_lost_prefix_in_a_range_get_errors_only_once_a_repair_is_overdue() {
    let (mut host, inside) = (Host::new(), [192, 168, 4, 1].into());
    host.0.set_space(&[], &[net("192.168.0.0/16")].into());
    host.hear(GATEWAY, Some(&record(("gate", 4), &[net(LAN)], &[])));
    host.0.touch(GATEWAY);
    for (since, is_awaited) in [(Span::ZERO, true), (LINGER - Span(1), true), (LINGER, false)] {
        host.0.end_lingering(Time(0) + since);
        host.0.refresh(Time(0) + since, |_| Metric::INFINITE, |_, _| {});
        assert_eq!(host.0.table().awaits(inside), is_awaited);
    }
}

#[test]
fn what_a_twin_has_displaced_goes_to_no_exit_and_is_not_the_twins_to_send_from() {
    let (mut host, inside) = (Host::new(), [192, 168, 4, 1].into());
    host.hear(NodeId(9), Some(&record(("exit", 9), &[net("0.0.0.0/0")], &[])));
    host.hear(GATEWAY, Some(&record(("gate", 4), &[net(LAN)], &[])));
    host.hear(GATEWAY, Some(&record(("new", 5), &[], &[])));
    assert_eq!(host.0.table().lookup(inside), None);
    assert!(!host.0.table().accepts(NodeId(1), GATEWAY, inside));
}

#[test]
fn of_the_hosts_reasons_to_refuse_a_prefix_only_its_operators_rules_lift_the_guard() {
    use Refusal::*;
    for (why, stays) in
        [(Attached, true), (Endpoint, true), (Origin, true), (NotAccepted, false), (Protected, false)]
    {
        let (mut host, record) = (Host::new(), record(("gate", 4), &[net(LAN), net("0.0.0.0/0")], &[]));
        host.hear(GATEWAY, Some(&record));
        host.0.set_checked_record(GATEWAY, Some(&record), |_| Err(why));
        host.refresh();
        assert_eq!(host.1.len(), if stays { 3 } else { 0 }, "{why:?}");
    }
}

#[test]
fn containers_that_come_and_go_for_ever_stay_guarded_by_a_bounded_list_that_keeps_clear_of_protect() {
    let (mut node, protected) = (Host::new(), host(1 << 16 | 20_001));
    node.0.set_filter(&Filter { protect: vec![protected], ..Filter::default() });
    let containers: Vec<_> = (0..20_000).map(|it| host((1 << 16) + 2 * it)).collect();
    for (round, running) in containers.chunks(500).enumerate() {
        let lost = [&containers[..round * 500], &[net(LAN)]].concat();
        let lan = &[net(LAN)][..(round == 0).into()];
        node.hear(GATEWAY, Some(&record(("gate", 4), &[running, lan].concat(), &lost)));
        assert!(node.1.len() <= 3 * MAX_PREFIXES);
    }
    assert!(containers.iter().all(|&it| node.covers(it)) && node.1.contains(&net(LAN)));
    assert!(!node.covers(protected) && !node.covers(host(2 << 16)));
}

#[derive(Clone, Debug)]
enum Step {
    /// A machine announces some networks and has lost others. It withdraws the rest.
    Says {
        machine: usize,
        networks: BTreeSet<u8>,
        lost: BTreeSet<u8>,
    },
    Expires {
        machine: usize,
    },
    /// The operator has all that is on an id's account forgotten.
    Forgotten {
        machine: usize,
    },
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let networks = || btree_set(0_u8..6, 0..4);
    let says = (0_usize..5, networks(), networks()).prop_map(|(machine, networks, lost)| Step::Says {
        machine,
        networks,
        lost,
    });
    prop_oneof![6 => says, 1 => (0_usize..5).prop_map(|machine| Step::Expires { machine }), 1 => Just(Step::Restart),
        1 => (0_usize..5).prop_map(|machine| Step::Forgotten { machine })]
}

proptest! {
    /// Five machines share two ids.
    #[test]
    fn exactly_what_some_machine_has_announced_since_it_was_forgotten_is_guarded(steps in vec(step(), 1..40)) {
        let network = |number: &u8| IpNet::new_assert([192, 168, *number, 0].into(), 24);
        let id = |machine| NodeId(2 + machine as u16 % 2);
        let (mut node, mut owned) = (Host::new(), [const { BTreeSet::<IpNet>::new() }; 2]);
        for step in steps {
            match step {
                Step::Says { machine, networks, lost } => {
                    let who = (["a", "b", "c", "d", "e"][machine], machine as u32);
                    let [networks, lost] = [networks, lost].map(|it| Vec::from_iter(it.iter().map(network)));
                    let record = record(who, &networks, &lost);
                    owned[machine % 2].extend(&record.prefixes);
                    node.hear(id(machine), Some(&record));
                }
                Step::Expires { machine } => node.hear(id(machine), None),
                Step::Forgotten { machine } => {
                    owned[machine % 2].clear();
                    node.0.forget(id(machine), |_| true);
                    node.hear(id(machine), None);
                }
                Step::Restart => node.restart(),
            }
            prop_assert_eq!(&node.1, &owned.iter().flatten().copied().collect());
        }
    }

    #[test]
    fn merging_uncovers_nothing_and_uses_only_what_may_be_guarded(
        prefixes in btree_set((0_u32..4096, 24_u8..=32), 0..200),
        protected in 0_u32..4096,
    ) {
        let sized = |(number, length)| IpNet::new_assert(host(number).addr(), length).trunc();
        let may_guard = |it: IpNet| !it.contains(&host(protected));
        let all: BTreeSet<_> = prefixes.into_iter().map(sized).filter(|&it| may_guard(it)).collect();
        let (served, idle): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.prefix_len() == 30);
        let mut guards = Guards { prefixes: all.clone(), ..Guards::default() };
        guards.merge(&idle, may_guard);
        let after: BTreeSet<_> = guards.all().collect();
        prop_assert!(all.iter().all(|it| after.iter().any(|guard| guard.contains(it))));
        prop_assert!(after.iter().all(|&it| may_guard(it)) && served.iter().all(|it| after.contains(it)));
        prop_assert!(after.len() <= served.len() + idle.len().div_ceil(2).max(12));
    }
}
