use proptest::prelude::*;

use super::*;

fn at(seconds: u64) -> Time {
    Time(0) + Span::secs(seconds)
}

fn after(routes: &mut Routes, seconds: u64, prefix: IpNet) -> Option<Want> {
    routes.sweep(at(seconds));
    routes.wanted.get(&prefix).copied()
}

#[test]
fn an_unreachable_prefix_lingers_and_is_then_guarded_for_good() {
    let (mut routes, prefix) = (Routes::new(1, MAIN_TABLE), "10.1.0.0/24".parse().unwrap());
    routes.set(at(0), prefix, Change::Unreachable);
    assert_eq!(after(&mut routes, 9, prefix), Some(Want::Lingering(at(0))));
    assert_eq!(after(&mut routes, 10, prefix), Some(Want::Guarded(at(0))));
    assert_eq!(after(&mut routes, 4000, prefix), Some(Want::Guarded(at(0))));
    routes.set(at(4000), "10.2.0.0/24".parse().unwrap(), Change::Remote);
    assert_eq!(after(&mut routes, 400 * 24 * 3600, prefix), Some(Want::Guarded(at(0))));
}

#[test]
fn a_guard_gives_way_to_a_shorter_prefix_for_as_long_as_that_is_reachable() {
    let (mut routes, prefix) = (Routes::new(1, MAIN_TABLE), "10.1.0.0/24".parse().unwrap());
    routes.set(at(0), "10.0.0.0/8".parse().unwrap(), Change::Remote);
    routes.set(at(0), prefix, Change::Unreachable);
    for second in [9, 10, 11] {
        after(&mut routes, second, prefix);
        routes.plan();
        assert_eq!(fate(&routes.present, prefix), Some(Kind::Device(0)));
    }
    routes.set(at(12), "10.0.0.0/8".parse().unwrap(), Change::Gone);
    routes.plan();
    assert_eq!(fate(&routes.present, prefix), Some(Kind::Guard(0)));
}

#[test]
fn a_guard_that_is_being_lifted_draws_nothing_however_often_it_is_touched() {
    let [wide, inner] = ["0.0.0.0/0", "10.1.0.0/24"].map(|it| it.parse().unwrap());
    let mut routes = Routes::new(1, MAIN_TABLE);
    routes.set(at(0), wide, Change::Suspended);
    routes.plan();
    routes.set(at(1), inner, Change::Suspended);
    for _ in 0..2 {
        routes.set(at(1), wide, Change::Gone);
        routes.plan();
        assert_eq!(Vec::from_iter(routes.kinds(wide)), [Kind::Guard(0)]);
    }
    routes.plan();
    assert_eq!(routes.kinds(wide).count(), 0);
}

fn host(number: u8) -> IpNet {
    IpAddr::from([10, 0, 0, number]).into()
}

/// What the longest match among `routes` does with an address.
fn fate(routes: &BTreeSet<(IpNet, Kind)>, address: IpNet) -> Option<Kind> {
    let kinds = [Kind::Device(0), Kind::Borrowed(0), Kind::Guard(0)];
    let kind =
        outwards(address).find_map(|it| kinds.into_iter().find(|&kind| routes.contains(&(it, kind))))?;
    Some(if kind.is_device() { Kind::Device(0) } else { kind })
}

fn large_network() -> Routes {
    let mut routes = Routes::new(1, MAIN_TABLE);
    (0..=255).for_each(|number| routes.set(at(1), host(number), Change::Remote));
    assert_eq!(routes.due(), at(1) + GATHER.0);
    assert_eq!(routes.plan().1.len(), 32);
    routes
}

/// A node takes its start for a restart only if some prefix has led into the device.
#[test]
fn the_last_runs_prefixes_have_led_into_the_device_if_their_range_has() {
    let (range, outside) = (IpNet::new_assert(host(0).addr(), 26), host(200));
    for has_route in [true, false] {
        let mut routes = Routes::new(1, MAIN_TABLE);
        routes.declare([range].into(), [range].into(), BTreeSet::new());
        if has_route {
            routes.await_node(at(0), range);
        }
        let claimed = [host(2), outside].into_iter().collect();
        routes.recall(at(0), &crate::Inheritance { claimed, ..Default::default() }, &[]);
        assert_eq!(routes.inherited(), [(host(2), has_route), (outside, false)].into());
    }
}

#[test]
fn a_block_is_taken_apart_without_a_gap_for_those_that_stay() {
    let mut routes = large_network();
    let mut kernel = routes.present.clone();
    routes.set(at(2), host(7), Change::Gone);
    while routes.backlog() > 0 {
        for (route, add) in routes.plan().1 {
            if add {
                kernel.insert(route)
            } else {
                kernel.remove(&route)
            };
            assert!((0..16).all(|n| n == 7 || fate(&kernel, host(n)) == Some(Kind::Device(0))));
        }
    }
    assert_eq!(fate(&kernel, host(7)), None);
}

proptest! {
    #[test]
    fn an_address_that_is_in_two_lists_in_a_row_is_routed_throughout(
        lists in prop::collection::vec(prop::collection::btree_set((0_u8..64, 26_u8..=32), 0..12), 2..6)
    ) {
        let (mut routes, mut kernel, mut before) = (Routes::new(1, MAIN_TABLE), BTreeSet::new(), BTreeSet::new());
        for list in lists {
            let list: BTreeSet<_> = list.into_iter().map(|(number, length)| IpNet::new_assert(host(number).addr(), length).trunc()).collect();
            before.difference(&list).for_each(|&prefix| routes.set(at(1), prefix, Change::Gone));
            list.iter().for_each(|&prefix| routes.set(at(1), prefix, Change::Remote));
            let is_in = |list: &BTreeSet<IpNet>, address: &IpNet| list.iter().any(|it| it.contains(address));
            let staying: Vec<_> = (0..64).map(host).filter(|it| is_in(&before, it) && is_in(&list, it)).collect();
            while routes.backlog() > 0 {
                for (route, add) in routes.plan().1 {
                    _ = if add { kernel.insert(route) } else { kernel.remove(&route) };
                    prop_assert!(staying.iter().all(|&it| fate(&kernel, it).is_some()), "after {:?}", route);
                }
            }
            prop_assert_eq!(kernel.iter().map(|it| it.0).collect::<BTreeSet<_>>(), list.clone());
            before = list;
        }
    }

    #[test]
    fn blocks_treat_every_address_as_separate_routes_would(
        steps in prop::collection::vec((0_u8..48, prop::sample::select(vec![32, 32, 32, 30, 28]), 0..5_usize), 1..60)
    ) {
        let mut routes = large_network();
        for (second, (number, length, step)) in (2..).step_by(6).zip(steps) {
            let prefix = IpNet::new_assert(host(number).addr(), length).trunc();
            let changes = [Change::Remote, Change::Remote, Change::Unreachable, Change::Gone];
            let Some(&change) = changes.get(step) else { continue };
            routes.set(at(second), prefix, change);
            routes.sweep(at(second));
            while routes.backlog() > 0 {
                routes.plan();
            }
            let is_awaited = |want: &Want| matches!(want, Want::Lingering(since) if at(second) < *since + AWAIT);
            let served = |prefix: &IpNet| routes.wanted.iter().any(|(it, want)| (*want == Want::Routed || is_awaited(want)) && it.contains(prefix));
            let kind = |prefix, want: &Want| if matches!(want, Want::Guarded(_)) && !served(prefix) { Kind::Guard(0) } else { Kind::Device(0) };
            let separate = routes.wanted.iter().map(|(prefix, want)| (*prefix, kind(prefix, want))).collect();
            for address in (0..64).map(host) {
                prop_assert_eq!(fate(&routes.present, address), fate(&separate, address), "{}", address);
            }
        }
    }
}

proptest! {
    #[test]
    fn the_way_outwards_misses_no_prefix_that_is_wanted_or_served(
        known in prop::collection::vec((any::<u8>(), 22..=32u8, any::<bool>()), 0..30),
        number: u8,
    ) {
        let mut routes = Routes::new(1, MAIN_TABLE);
        for (number, length, is_served) in known {
            let prefix = IpNet::new_assert(host(number).addr(), length).trunc();
            match is_served {
                true => _ = routes.served.insert(prefix),
                false => _ = routes.wanted.insert(prefix, Want::Routed),
            }
        }
        let is_known = |it: &IpNet| routes.has(*it) || routes.served.contains(it);
        prop_assert!(routes.known_outwards(host(number)).filter(is_known).eq(outwards(host(number)).filter(is_known)));
    }
}

proptest! {
    /// The range is the /26. A step's last number picks a change, a route of the host's, or a change of the ranges.
    #[test]
    fn a_range_leads_all_that_is_reachable_into_the_device_with_no_more_routes_than_the_hosts_own_need(
        steps in prop::collection::vec((0_u8..64, 26_u8..=32, 0..8_usize), 1..40)
    ) {
        let (range, mut routes) = (IpNet::new_assert(host(0).addr(), 26), Routes::new(1, MAIN_TABLE));
        routes.declare([range].into(), [range].into(), BTreeSet::new());
        let mut kernel = BTreeSet::new();
        let is_drawn = |routes: &Routes, kernel: &BTreeSet<_>, prefix: IpNet| {
            let first = outwards(prefix).find(|&it| routes.declared.routes.contains(&it) || kernel.contains(&(it, Kind::Guard(0))));
            first.is_some_and(|it| kernel.contains(&(it, Kind::Device(0))) || kernel.contains(&(it, Kind::Borrowed(0))))
        };
        for (second, (number, length, step)) in (2..).step_by(6).zip(steps) {
            let prefix = IpNet::new_assert(host(number).addr(), length).trunc();
            let changes = [Change::Remote, Change::Remote, Change::Remote, Change::Unreachable, Change::Suspended, Change::Gone];
            let live = |routes: &Routes| BTreeSet::from_iter(routes.guards().filter(|it| routes.wanted[it] == Want::Routed));
            let before = live(&routes);
            match step {
                ..6 => routes.set(at(second), prefix, changes[step]),
                6 if routes.declared.routes.insert(prefix) => routes.touch_all(prefix),
                _ => {
                    let ranges = &BTreeSet::from([range]) - &routes.declared.ranges;
                    routes.declare(ranges.clone(), ranges, BTreeSet::new());
                }
            }
            routes.sweep(at(second));
            let staying = Vec::from_iter((&before & &live(&routes)).into_iter().filter(|&it| is_drawn(&routes, &kernel, it)));
            while routes.backlog() > 0 {
                for (route, add) in routes.plan().1 {
                    _ = if add { kernel.insert(route) } else { kernel.remove(&route) };
                    prop_assert!(staying.iter().all(|&it| is_drawn(&routes, &kernel, it)), "after {:?}", route);
                }
            }
            prop_assert!(live(&routes).into_iter().all(|it| is_drawn(&routes, &kernel, it) && routes.is_routed(it)));
            if !routes.declared.ranges.is_empty() {
                let is_needed = |prefix| prefix == range || outwards(prefix).any(|it| routes.declared.routes.contains(&it));
                prop_assert!(kernel.contains(&(range, Kind::Guard(0))) && kernel.iter().all(|it| is_needed(it.0)));
            }
        }
    }
}
