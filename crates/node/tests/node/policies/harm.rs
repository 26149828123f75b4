//! `neap apply` asks for `--force` whenever a policy may cut live traffic off, and not otherwise.

use neap_cli::apply::Reason;
use neap_cli::check::Verdict;
use neap_core::Span;

use super::Fleet;

const LAN: &str = "config.announce = ['10.1.0.0/24']";

#[test]
fn a_node_that_has_not_heard_the_fleet_cuts_nothing_off() {
    let faults: [fn(&mut Fleet); 4] = [
        |fleet| {
            [4, 1].into_iter().for_each(|node| fleet.network.crash(node));
            fleet.network.start(1);
        },
        |fleet| {
            [4, 1].into_iter().for_each(|node| fleet.network.crash(node));
            (fleet.network[1].disk.file, fleet.network[1].disk.policy) = (None, None);
            fleet.network.start(1);
        },
        |fleet| {
            [2, 4].into_iter().for_each(|peer| fleet.set_cut(1, peer, true));
            fleet.network.run_for(Span::secs(30));
        },
        |fleet| {
            fleet.set_cut(2, 3, true);
            fleet.network.run_for(Span::secs(5));
            fleet.set_cut(2, 3, false);
        },
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        let mut fleet = Fleet::running(4, &[(1, 2), (2, 3), (1, 4)], true);
        fleet.set(3, LAN);
        fleet.applied("");
        fault(&mut fleet);
        fleet.unset(LAN);
        let report = fleet.apply_on(1, "");
        assert!(!report.applied, "fault {number}");
        assert!(report.error.unwrap().contains("10.1.0.0/24"), "fault {number}");
    }
}

#[test]
fn a_node_that_is_alone_takes_a_harmless_policy() {
    let mut fleet = Fleet::new(2, &[(1, 2)], true);
    fleet.network.start(1);
    fleet.lacking("");
    fleet.set(2, LAN);
    fleet.lacking("");
}

/// What `neap apply` objects to, if the lines about the tenants acme and bolt change so. Node 3 is an exit.
fn objections(before: [&str; 2], after: [&str; 2]) -> String {
    let tenants = |[acme, bolt]: [&str; 2]| {
        format!(
            "[[tenant]]\nname = 'acme'\nprefixes = ['10.1.0.0/16']\n{acme}\n\
             [[tenant]]\nname = 'bolt'\nprefixes = ['10.2.0.0/16']\n{bolt}\n"
        )
    };
    let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], true);
    fleet.set(2, LAN);
    fleet.set(3, "config.announce = ['10.2.0.0/24', '0.0.0.0/0']");
    fleet.inventory += &tenants(before);
    fleet.network.start_all();
    fleet.applied("");
    fleet.inventory = fleet.inventory.replace(&tenants(before), &tenants(after));
    fleet.apply_on(1, "--check").hazards.join("\n")
}

#[test]
fn a_change_of_tenants_that_would_refuse_live_traffic_must_be_meant() {
    let bolt = "may_reach = ['10.1.0.0/16']";
    for (before, after, words) in [
        (["vni = [100, 101]", "vni = 200"], ["vni = 101", "vni = [100, 200]"], "VNI 100"),
        (
            ["may_reach = ['10.2.0.0/16', '0.0.0.0/0']", bolt],
            ["may_reach = ['0.0.0.0/0']", bolt],
            "10.2.0.0/16",
        ),
        (["may_reach = ['198.51.100.0/24']", ""], ["", ""], "198.51.100.0/24"),
        (["may_reach = ['0.0.0.0/0']", ""], ["may_reach = ['0.0.0.0/1']", ""], "0.0.0.0/0"),
    ] {
        let objections = objections(before, after);
        assert!(objections.contains(words), "{after:?}: {objections}");
    }
}

#[test]
fn a_change_of_tenants_that_refuses_nothing_live_needs_no_force() {
    let bolt = "may_reach = ['10.1.0.0/16']";
    for (before, after) in [
        (["vni = 100", "vni = 200"], ["vni = ['100-109']", "vni = 200"]),
        (["may_reach = ['10.2.0.0/16']", bolt], ["may_reach = ['10.2.0.0/17', '10.2.128.0/17']", bolt]),
        (["may_reach = ['10.2.0.0/16']", ""], ["", ""]),
        (["may_reach = ['2a00::/16']", ""], ["", "[[tenant]]\nname = 'cato'\nprefixes = ['10.3.0.0/16']"]),
    ] {
        assert_eq!(objections(before, after), "", "{after:?}");
    }
}

#[test]
fn a_network_that_leaves_the_default_route_must_be_meant() {
    let mut fleet = Fleet::running(2, &[(1, 2)], true);
    fleet.set(2, "config.announce_via_default = ['10.1.0.0/24']");
    fleet.applied("");
    fleet.unset("_via_default");
    assert!(fleet.refused("").contains("10.1.0.0/24"));
}

#[test]
fn allowing_a_prefix_that_would_divert_traffic_must_be_meant() {
    let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], true);
    fleet.set(2, LAN);
    fleet.network.configure(3, "announce = ['10.1.0.0/25']");
    fleet.network.start_all();
    fleet.applied("");
    fleet.set(3, "may_announce = ['10.1.0.0/16']");
    for node in [1, 3] {
        let hazards = fleet.apply_on(node, "--check").hazards;
        assert_eq!(
            hazards,
            ["10.1.0.0/25 at node3 would draw traffic from 10.1.0.0/24, which is live at node2"]
        );
    }
}

#[test]
fn giving_a_tenant_a_vni_that_another_is_using_must_be_meant() {
    let mut fleet = Fleet::new(3, &[(1, 2), (2, 3)], true);
    fleet.inventory += "[[tenant]]\nname = 'acme'\nprefixes = ['10.9.0.2/31']\n";
    fleet.network.start_all();
    fleet.applied("");
    // A UDP datagram from node 2 to node 3.
    let udp = |port: u16, payload: &[u8]| {
        let [whole, inner] = [28, 8].map(|headers| (headers + payload.len() as u16).to_be_bytes());
        let header = [0x45, 0, whole[0], whole[1], 0, 0, 0, 0, 64, 17, 0, 0, 10, 9, 0, 2, 10, 9, 0, 3];
        [&header[..], &[9, 9], &port.to_be_bytes(), &inner, &[0, 0], payload].concat()
    };
    let wrapped = udp(4789, &[&[8, 0, 0, 0, 0, 0, 100, 0][..], &[2; 12], &[8, 0], &udp(9, &[])].concat());
    for (vni, hazards) in [(101, 0), (100, 1)] {
        for _ in 0..20 {
            fleet.network[2].io.send_from_host(wrapped.clone());
            fleet.network.run_for(Span::millis(50));
        }
        let bolt = format!("[[tenant]]\nname = 'bolt'\nvni = {vni}\n");
        fleet.inventory += &bolt;
        assert_eq!(fleet.apply_on(1, "--check").hazards.len(), hazards);
        fleet.unset(&bolt);
    }
}

/// Both nodes have been reloaded for a first policy, which allows node 2's LAN and does not list it.
fn taking_up_a_policy(stays_in_the_file: bool) -> Fleet {
    let (mut fleet, line) = (Fleet::new(2, &[(1, 2)], false), "announce = ['10.1.0.0/24']");
    (1..=2).for_each(|node| fleet.trust(node, None));
    fleet.network.configure(2, line);
    fleet.network.start_all();
    if !stays_in_the_file {
        fleet.network[2].config = fleet.network[2].config.replace(line, "");
    }
    for node in 1..=2 {
        fleet.trust(node, Some("a"));
        fleet.network.reload(node);
    }
    fleet.set(2, "may_announce = ['10.1.0.0/16']");
    fleet
}

#[test]
fn a_first_policy_that_lacks_a_network_which_has_left_a_nodes_file_must_be_meant() {
    for stays_in_the_file in [false, true] {
        let mut fleet = taking_up_a_policy(stays_in_the_file);
        for node in 1..=2 {
            let hazards = fleet.apply_on(node, "--check").hazards.concat();
            assert_eq!(hazards.contains("10.1.0.0/24 is live at node2"), !stays_in_the_file, "{hazards}");
        }
        fleet.set(2, if stays_in_the_file { "" } else { LAN });
        fleet.applied("");
        assert_eq!(fleet.network.server_of(1, "10.1.0.7"), 2);
    }
}

#[test]
fn so_it_must_if_that_node_cannot_be_asked() {
    let mut fleet = taking_up_a_policy(false);
    fleet.network.wire(1, 2).alter(|it| crate::tenants::relays::garble(&mut it.bytes, "carried"));
    let report = fleet.apply_on(1, "");
    assert_eq!((report.applied, report.verdict), (false, Some(Verdict::Unknown)));
    assert_eq!(report.doubts, ["these did not say which networks have left their files: node2"]);
}

#[test]
fn a_revocation_that_no_node_has_needs_no_lifting() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], true);
    fleet.set(3, "revoked = true");
    fleet.refused("");
    fleet.unset("revoked = true");
    fleet.applied("");
}

#[test]
fn a_network_that_is_live_beyond_a_partition_is_not_cut_off() {
    let mut fleet = Fleet::running(4, &[(1, 2), (2, 3), (3, 4)], true);
    fleet.set(4, LAN);
    fleet.applied("");
    fleet.unset(LAN);
    fleet.refused("");
    fleet.set_cut(2, 3, true);
    fleet.network.run_for(Span::secs(15));
    assert!(fleet.refused("").contains("does not hear node3, node4; if they are running, 10.1.0.0/24"));
    fleet.inventory = Fleet::new(2, &[(1, 2)], true).inventory;
    fleet.applied("");
}

#[test]
fn a_node_that_has_just_started_cuts_off_nothing_that_another_may_announce() {
    let mut fleet = Fleet::new(3, &[(1, 2), (1, 3)], true);
    fleet.network.configure(2, "announce = ['10.1.7.0/24']");
    fleet.set(2, "may_announce = ['10.1.0.0/16']");
    fleet.network.start_all();
    fleet.applied("");
    [3, 1].into_iter().for_each(|node| fleet.network.crash(node));
    fleet.network.start(1);
    fleet.unset("'10.1.0.0/16'");
    assert!(fleet.refused("").contains("10.1.7.0/24"));
}

#[test]
fn nor_is_one_that_only_a_node_without_transit_reaches() {
    let mut fleet = Fleet::running(3, &[(1, 2), (2, 3)], true);
    fleet.set(3, LAN);
    fleet.applied("");
    fleet.network.crash(2);
    fleet.network[2].config.insert_str(0, "transit = false\n");
    fleet.network.start(2);
    fleet.network.run_for(Span::secs(20));
    fleet.unset(LAN);
    assert!(fleet.refused("").contains("does not hear node3; if they are running, 10.1.0.0/24"));
}

#[test]
fn a_node_that_has_just_stopped_is_not_said_to_refuse_a_revocation() {
    let mut fleet = Fleet::running(3, &[(1, 2), (1, 3)], true);
    fleet.network.stop(2);
    fleet.set(3, "revoked = true");
    assert_eq!(fleet.lacking("--force --wait 1"), [(2, Reason::Unreachable)]);
}

#[test]
fn taking_a_network_from_a_gateway_is_unsafe_if_it_sends_through_that_and_else_unknown() {
    for (router, verdict, verb) in [(2, Verdict::Unknown, "may send"), (3, Verdict::Unsafe, "sends")] {
        let mut fleet = Fleet::running(3, &[(1, 2), (1, 3)], true);
        fleet.set(2, LAN);
        let without_the_third = fleet.inventory.clone();
        fleet.set(3, LAN);
        fleet.applied("");
        let stream = fleet.network.stream(router, 1, 100);
        (fleet.network[stream].source, fleet.network[stream].every) = ([10, 1, 0, 9].into(), Span::secs(3));
        fleet.network.run_for(Span::secs(5));
        fleet.inventory = without_the_third;
        let report = fleet.apply_on(1, "");
        assert_eq!((report.applied, report.verdict), (false, Some(verdict)));
        assert_eq!(report.hazards, [format!("10.1.0.0/24 {verb} through node3, and that would be refused")]);
    }
}

#[test]
fn a_quiet_network_may_send_through_any_of_its_gateways() {
    for (prefix, hazards) in [("10.1.0.0/24", 1), ("10.1.0.9/32", 1), ("0.0.0.0/0", 0)] {
        let (mut fleet, line) =
            (Fleet::running(3, &[(1, 2), (1, 3)], true), format!("config.announce = ['{prefix}']"));
        fleet.set(2, &line);
        let without_the_third = fleet.inventory.clone();
        fleet.set(3, &line);
        fleet.applied("");
        fleet.network.run_for(Span::secs(5));
        fleet.inventory = without_the_third;
        let report = fleet.apply_on(1, "");
        assert_eq!((report.applied, report.hazards.len()), (hazards == 0, hazards), "{prefix}");
        assert!(report.hazards.iter().all(|it| it.starts_with(&format!("{prefix} may send through node3"))));
    }
}

#[test]
fn so_may_its_quiet_machines_while_others_send_through_another() {
    let mut fleet = Fleet::running(3, &[(1, 2), (1, 3)], true);
    fleet.set(2, LAN);
    let without_the_third = fleet.inventory.clone();
    fleet.set(3, LAN);
    fleet.applied("");
    for (router, seconds) in [(2, 1), (3, 60)] {
        let stream = fleet.network.stream(router, 1, 100);
        fleet.network[stream].source = [10, 1, 0, router as u8].into();
        fleet.network[stream].every = Span::secs(seconds);
    }
    fleet.network.run_for(Span::secs(30));
    fleet.inventory = without_the_third;
    assert!(!fleet.apply_on(1, "").applied);
}

/// The LAN has the gateways 2 and 3, and sends through one. The inventory no longer gives it to node 3.
fn with_a_shared_lan(router: usize, every: Span) -> Fleet {
    let mut fleet = Fleet::running(3, &[(1, 2), (1, 3)], true);
    fleet.set(2, LAN);
    let without_the_third = fleet.inventory.clone();
    fleet.set(3, LAN);
    fleet.applied("");
    let stream = fleet.network.stream(router, 1, 100);
    (fleet.network[stream].source, fleet.network[stream].every) = ([10, 1, 0, 9].into(), every);
    fleet.network.run_for(Span::secs(30));
    fleet.inventory = without_the_third;
    fleet
}

#[test]
fn nor_is_a_quiet_one_taken_from_its_router() {
    assert!(!with_a_shared_lan(3, Span::secs(60)).apply_on(1, "").applied);
}

#[test]
fn nor_is_a_part_of_one_given_to_only_one_of_its_gateways() {
    let with_part = "config.announce = ['10.1.0.0/24', '10.1.0.0/25']";
    let mut fleet = with_a_shared_lan(2, Span::millis(100));
    fleet.set(3, with_part);
    let error = fleet.refused("");
    assert!(
        error.contains("10.1.0.0/25 at node3 would draw traffic from 10.1.0.0/24, which is live at node2")
    );

    fleet.inventory = fleet.inventory.replace(LAN, with_part);
    fleet.applied("");
    let stream = fleet.network.stream(2, 1, 100);
    fleet.network[stream].source = [10, 1, 0, 9].into();
    fleet.network.run_for(Span::secs(5));
    assert_eq!(fleet.network.lost(&[stream]), 0);
}

#[test]
fn an_address_inside_a_live_lan_must_be_meant_unless_it_is_a_gateways() {
    for (node, hazards) in [(4, 1), (1, 1), (2, 0)] {
        let mut fleet = with_a_shared_lan(2, Span::millis(100));
        fleet.set(3, LAN);
        fleet.inventory += "[[node]]\nname = 'node4'\n#4\n[[tunnel]]\na = 'node1'\nb = 'node4'\n";
        fleet.set(node, "config.addresses = ['10.1.0.53/32']");
        let found = fleet.apply_on(1, "--check").hazards;
        assert_eq!(found.iter().filter(|it| it.starts_with("10.1.0.53/32 at")).count(), hazards, "{found:?}");
        fleet.apply_on(1, "--force --wait 1");
        fleet.set(1, "config.announce = ['10.2.0.0/24']");
        assert!(fleet.apply_on(1, "--check").hazards.iter().all(|it| !it.contains("10.1.0.53")));
    }
}
