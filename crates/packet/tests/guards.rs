//! A guard goes only on its owner's word. These tests judge by what the directory tells the kernel.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;
use neap_core::{MAX_PREFIXES, Metric, NodeId, Record, Roles, Time};
use neap_packet::{Change, Directory, Filter, Guards, Recollection, Refusal};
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

/// A node's name, the last byte of its address, and its token.
type Machine = (&'static str, u32, Option<u64>);

fn record((name, address, token): Machine, networks: &[IpNet], lost: &[IpNet]) -> Record {
    let (suspended, lost) = (!lost.is_empty(), Some(lost.iter().copied().collect()));
    let roles = Some(Roles { addresses: 1, suspended, lost, token, ..Roles::default() });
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
            let (prefixes, addresses) = (old.prefixes(node), &guards.latest.owner.addresses);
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

/// Whether the LAN is guarded after records of these machines with one id, each with the LAN or without it.
fn is_guarded_after(records: &[(Machine, bool)]) -> bool {
    let mut host = Host::new();
    for &(machine, has_lan) in records {
        host.hear(GATEWAY, Some(&record(machine, &[net(LAN)][..has_lan.into()], &[])));
    }
    host.covers(net(LAN))
}

#[test]
fn a_twin_lifts_nothing_even_if_it_has_announced_the_prefix_itself() {
    let gateway = ("gate", 4, Some(1));
    let (with_copied_disk, with_same_name) = (("new", 5, Some(1)), ("gate", 5, Some(2)));
    let (with_same_address, without_token) = (("new", 4, Some(2)), ("new", 5, None));
    for twin in [("new", 5, Some(2)), with_copied_disk, with_same_name, with_same_address, without_token] {
        assert!(is_guarded_after(&[(gateway, true), (twin, false)]), "{twin:?}");
        assert!(is_guarded_after(&[(gateway, true), (twin, true), (twin, false)]), "{twin:?}");
        assert!(!is_guarded_after(&[(gateway, true), (twin, false), (gateway, false)]), "{twin:?}");
    }
}

#[test]
fn a_node_keeps_its_say_through_a_new_name_a_new_address_or_a_relay_that_drops_its_token() {
    for later in [("other", 4, Some(1)), ("gate", 5, Some(1)), ("gate", 4, None)] {
        assert!(!is_guarded_after(&[(("gate", 4, Some(1)), true), (later, false)]), "{later:?}");
    }
}

#[test]
fn a_node_that_has_lost_its_state_or_is_renamed_without_a_token_withdraws_only_what_it_has_announced_since() {
    for later in [("gate", 4, Some(2)), ("other", 4, None)] {
        let before = (("gate", 4, Some(1)), true);
        assert!(is_guarded_after(&[before, (later, false)]), "{later:?}");
        assert!(!is_guarded_after(&[before, (later, true), (later, false)]), "{later:?}");
    }
}

#[test]
fn what_a_twin_has_displaced_goes_to_no_exit_and_is_not_the_twins_to_send_from() {
    let (mut host, inside) = (Host::new(), [192, 168, 4, 1].into());
    host.hear(NodeId(9), Some(&record(("exit", 9, None), &[net("0.0.0.0/0")], &[])));
    host.hear(GATEWAY, Some(&record(("gate", 4, None), &[net(LAN)], &[])));
    host.hear(GATEWAY, Some(&record(("new", 5, None), &[], &[])));
    assert_eq!(host.0.table().lookup(inside), None);
    assert!(!host.0.table().accepts(NodeId(1), GATEWAY, inside));
}

#[test]
fn a_standby_does_not_withdraw_for_a_gateway_whose_record_has_expired() {
    let (mut host, standby) = (Host::new(), ("standby", 5, None));
    host.hear(GATEWAY, Some(&record(("gate", 4, None), &[net(LAN)], &[])));
    host.hear(GATEWAY, None);
    host.hear(NodeId(5), Some(&record(standby, &[net(LAN)], &[])));
    host.hear(NodeId(5), Some(&record(standby, &[], &[])));
    assert!(host.covers(net(LAN)));
    host.0.forget(GATEWAY, |_, _| true);
    host.hear(GATEWAY, None);
    assert!(!host.covers(net(LAN)));
}

#[test]
fn of_the_hosts_reasons_to_refuse_a_prefix_only_its_operators_rules_lift_the_guard() {
    use Refusal::*;
    for (why, stays) in
        [(Attached, true), (Endpoint, true), (Origin, true), (NotAccepted, false), (Protected, false)]
    {
        let (mut host, record) = (Host::new(), record(("gate", 4, None), &[net(LAN), net("0.0.0.0/0")], &[]));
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
        node.hear(GATEWAY, Some(&record(("gate", 4, None), &[running, lan].concat(), &lost)));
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
        has_token: bool,
    },
    Expires {
        machine: usize,
    },
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let networks = || btree_set(0_u8..6, 0..4);
    let says = (0_usize..5, networks(), networks(), any::<bool>())
        .prop_map(|(machine, networks, lost, has_token)| Step::Says { machine, networks, lost, has_token });
    prop_oneof![6 => says, 1 => (0_usize..5).prop_map(|machine| Step::Expires { machine }), 1 => Just(Step::Restart)]
}

proptest! {
    /// Five machines share two ids.
    #[test]
    fn exactly_what_some_machine_has_announced_and_not_withdrawn_is_guarded(steps in vec(step(), 1..40)) {
        let network = |number: &u8| IpNet::new_assert([192, 168, *number, 0].into(), 24);
        let id = |machine| NodeId(2 + machine as u16 % 2);
        let (mut node, mut owned) = (Host::new(), [const { BTreeSet::<IpNet>::new() }; 5]);
        for step in steps {
            match step {
                Step::Says { machine, networks, lost, has_token } => {
                    let who = (["a", "b", "c", "d", "e"][machine], machine as u32, has_token.then_some(machine as u64));
                    let [networks, lost] = [networks, lost].map(|it| Vec::from_iter(it.iter().map(network)));
                    let record = record(who, &networks, &lost);
                    owned[machine].retain(|it| lost.contains(it));
                    owned[machine].extend(&record.prefixes);
                    node.hear(id(machine), Some(&record));
                }
                Step::Expires { machine } => node.hear(id(machine), None),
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
        let mut guards = Guards::default().hear(&Record { prefixes: Vec::from_iter(all.clone()), ..Record::default() });
        guards.merge(&idle, may_guard);
        let after: BTreeSet<_> = guards.prefixes().collect();
        prop_assert!(all.iter().all(|it| after.iter().any(|guard| guard.contains(it))));
        prop_assert!(after.iter().all(|&it| may_guard(it)) && served.iter().all(|it| after.contains(it)));
        prop_assert!(after.len() <= served.len() + idle.len().div_ceil(2).max(12));
    }
}
