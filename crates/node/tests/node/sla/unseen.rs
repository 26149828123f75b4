//! Loss that the blocks alone do not show: the sender's own faults, refusals, and far ends that change.

use super::*;

/// The game has gone on into a second minute.
fn settled_line() -> (Network, StreamId) {
    let (mut network, game) = line_to_a_network();
    network.run_for(Span::secs(40));
    (network, game)
}

#[test]
fn a_crash_of_the_sender_gives_no_figure_that_is_too_low() {
    for (down_ms, loses_its_disk) in
        [300, 2000, 8000, 100_000].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut network, game) = settled_line();
        network.crash(1);
        network.run_for(Span::millis(down_ms));
        if loses_its_disk {
            (network[1].disk.file, network[1].sla_dir) = (None, Some(tempfile::tempdir().unwrap()));
        }
        network.start(1);
        network.run_for(Span::secs(20));
        let (row, _) = finish(&mut network, game);
        assert_right_or_unknown(&network, game, &row);
    }
}

#[test]
fn loss_that_is_unreported_when_the_sender_restarts_is_not_left_out() {
    let (mut network, game) = settled_line();
    network.wire(2, 3).drop_if(is_data);
    network.run_for(Span::secs(2));
    network.restart(1);
    network.run_for(Span::secs(7));
    network.wire(2, 3).drop_if(|_| false);
    network.run_for(Span::secs(20));
    let (row, _) = finish(&mut network, game);
    assert_right_or_unknown(&network, game, &row);
    assert_eq!(row.packets + row.unknown_packets, network[game].sent.len() as u64);
}

#[test]
fn a_stall_of_the_sender_gives_no_figure_that_is_too_low() {
    for stall_ms in [80, 250, 700, 1500, 3000, 8000, 40_000] {
        let (mut network, game) = settled_line();
        network.stall(1, Span::millis(stall_ms));
        network.run_for(Span::secs(20));
        let (row, _) = finish(&mut network, game);
        assert_right_or_unknown(&network, game, &row);
    }
}

#[test]
fn nor_does_a_stall_of_all_nodes_at_once() {
    for stall_ms in [300, 700, 1500] {
        let (mut network, game) = line_with(|network| {
            [(1, 2), (2, 1), (2, 3), (3, 2)]
                .into_iter()
                .for_each(|(from, to)| network.wire(from, to).delay = Span(30));
        });
        network.run_for(network[game].next - network.now + Span::millis(1));
        [2, 3].into_iter().for_each(|node| network[node].is_stalled = true);
        // What is under way would tell when the stall began.
        network[game].next = network.now + Span::millis(20);
        network.run_for(Span::millis(15));
        network.stall(1, Span::millis(stall_ms));
        [2, 3].into_iter().for_each(|node| network[node].is_stalled = false);
        network.run_for(Span::secs(20));
        let (row, lacking) = finish(&mut network, game);
        assert_right_or_unknown(&network, game, &row);
        assert!(lacking.contains(&Reason::HostLate), "{lacking:?}");
    }
}

#[test]
fn the_wait_for_a_stalled_sender_is_part_of_the_delay() {
    let (mut network, game) = line();
    network.stall(1, Span::millis(300));
    network.run_for(Span::secs(5));
    let (row, _) = finish(&mut network, game);
    assert!(row.worst_ms.is_some_and(|it| (240.0..=330.0).contains(&it)), "{row:?}");
    assert_right_or_unknown(&network, game, &row);
}

/// Has a node run with one part of its configuration replaced.
pub fn slip(network: &mut Network, node: usize, [right, wrong]: [&str; 2], span: Span) {
    let config = network[node].config.clone();
    network[node].config = config.replacen(right, wrong, 1);
    assert_ne!(network[node].config, config);
    network.reload(node);
    network.run_for(span);
    network[node].config = config;
    network.reload(node);
}

pub const UNANNOUNCED: [&str; 2] = ["announce = ['10.5.0.0/24']", ""];
pub const NOT_ALLOWED: [&str; 2] = ["", "may_announce = { by_id = ['10.9.0.0/16', 'fd00:9::/64'] }\n"];
pub const OTHER_TENANT: [&str; 2] = ["", "tenant = [{ name = 'acme', prefixes = ['10.5.0.0/24'] }]\n"];

#[test]
fn a_network_that_a_slip_refuses_gives_no_figure_that_is_too_low() {
    for (node, change) in [(3, UNANNOUNCED), (1, NOT_ALLOWED), (1, OTHER_TENANT), (3, OTHER_TENANT)] {
        for lasts_ms in [300, 10_000, 100_000] {
            let (mut network, game) = settled_line();
            slip(&mut network, node, change, Span::millis(lasts_ms));
            network.run_for(Span::secs(20));
            let (row, _) = finish(&mut network, game);
            assert!(lost(&network, game) > lasts_ms / 40, "{change:?} at {node} lost nothing");
            assert_right_or_unknown(&network, game, &row);
            assert!(row.loss.is_some() || change != OTHER_TENANT, "{row:?}");
        }
    }
}

#[test]
fn a_network_that_is_seldom_used_is_lacking_while_it_is_refused() {
    let (mut network, game) = settled_line();
    network[game].every = Span::secs(40);
    network.run_for(Span::secs(70));
    slip(&mut network, 3, UNANNOUNCED, Span::secs(30));
    assert!(finish(&mut network, game).1.contains(&Reason::Refused));
}

#[test]
fn a_flow_that_begins_while_its_far_end_is_long_dead_is_not_called_lossless() {
    let (mut network, game) = line_after(
        |_| {},
        |network| {
            network.crash(3);
            network.run_for(Span::secs(60));
        },
    );
    network.start(3);
    network.run_for(Span::secs(20));
    let (row, _) = finish(&mut network, game);
    assert_right_or_unknown(&network, game, &row);
}

#[test]
fn a_flow_that_is_first_tried_during_an_outage_is_not_called_lossless() {
    for (begins_s, outage_s, gives_up) in [(4, 8, false), (4, 8, true), (4, 30, true), (15, 30, true)] {
        let mut tried = None;
        let (mut network, later) = line_after(
            |_| {},
            |network| {
                network.crash(3);
                network.run_for(Span::secs(begins_s));
                let game = *tried.insert(network.stream(1, 3, 100));
                network[game].every = Span::millis(20);
                network.run_for(Span::secs(3));
                if gives_up {
                    network[game].next = Time::NEVER;
                }
                network.run_for(Span::secs(outage_s - begins_s - 3));
                network.start(3);
                network.run_for(Span::secs(20));
            },
        );
        let (game, others) = (tried.unwrap(), network[later].sent.len());
        (network[game].next, network[later].next) = (network.now, Time::NEVER);
        network.run_for(Span::secs(1));
        network[game].next = Time::NEVER;
        network.run_for(Span::secs(15));
        let rows = ask(&network, "lon").rows;
        let (lost, sent) = (lost(&network, game), network[game].sent.len() + others);
        let is_counted = rows.iter().map(|it| it.lost + it.unknown_packets).sum::<u64>() >= lost;
        assert!(
            lost >= 150 && (is_counted || rows.iter().all(|it| it.most_loss.is_none())),
            "{lost} of {sent}: {rows:?}"
        );
        assert!(is_counted || outage_s > 8, "{rows:?}");
    }
}

#[test]
fn a_dead_gateway_whose_network_another_serves_leaves_its_sites_loss_known() {
    let (mut network, game) = line_with(|network| {
        network.configure(2, "site = 'lon'");
        [2, 3].into_iter().for_each(|it| network.configure(it, "announce = ['10.5.0.0/24']"));
        network.plug((1, "to3"), (3, "to1"));
    });
    network[game].next = Time::NEVER;
    network.stop(1);
    network[1].disk.file = None;
    network.start(1);
    network.run_for(Span::secs(70));
    (network[game].address, network[game].next) = ("10.5.0.1".parse().unwrap(), network.now);
    network.run_for(Span::secs(20));
    assert_eq!(network.server_of(1, "10.5.0.1"), 3);
    network.crash(3);
    network.run_for(Span::secs(240));
    let Sla { lacking, .. } = ask(&network, "lon");
    assert!(
        lacking.iter().all(|it| ![Reason::Refused, Reason::Unreachable].contains(&it.reason)),
        "{lacking:?}"
    );
}

#[test]
fn a_node_keeps_its_figures_when_its_site_name_or_network_changes() {
    let (mut network, game) = settled_line();
    cut_for(&mut network, Span::secs(1));
    network.run_for(Span::secs(15));
    network[3].config = network[3].config.replace("'lon'", "'ams'").replace("node3", "renamed");
    network.reload(3);
    network.run_for(Span::secs(15));
    network[game].next = Time::NEVER;
    network.run_for(Span::secs(15));
    network[3].config = network[3].config.replace(UNANNOUNCED[0], "");
    network.configure(2, UNANNOUNCED[0]);
    [2, 3].into_iter().for_each(|it| network.reload(it));
    for is_dead in [false, true] {
        if is_dead {
            network.crash(3);
            network.restart(1);
        }
        network.run_for(Span::secs(15));
        for destination in ["3", "node3", "renamed", "10.9.0.3", "10.5.0.1"] {
            let told: u64 = ask(&network, destination).rows.iter().map(|it| it.lost).sum();
            assert_eq!(told, lost(&network, game), "{destination}");
        }
    }
}

#[test]
fn a_sparse_flows_outage_is_a_gap() {
    let (mut network, game) = line();
    network[game].every = Span::secs(5);
    network.run_for(Span::secs(32));
    network.wire(2, 3).drop_if(is_data);
    network.run_for(Span::secs(15));
    network.wire(2, 3).drop_if(|_| false);
    network.run_for(Span::secs(20));
    let (row, _) = finish(&mut network, game);
    assert_gap(&network, game, &row);
}

#[test]
fn a_far_end_that_does_not_report_has_no_loss_beside_a_short_cut() {
    let (mut network, game) = line_with(|network| network.wire(2, 3).alter(strip_label));
    cut_for(&mut network, Span::secs(2));
    network.run_for(Span::secs(30));
    let (row, _) = finish(&mut network, game);
    assert_right_or_unknown(&network, game, &row);
}

#[test]
fn packets_that_tenants_refuse_are_a_trouble_of_that_host() {
    for node in [1, 3] {
        let (mut network, _) = settled_line();
        network[node].troubles.clear();
        slip(&mut network, node, OTHER_TENANT, Span::secs(3));
        assert!(!network[node].troubles.is_empty(), "node {node} read no trouble");
    }
}

#[test]
fn why_counts_the_packets_that_the_far_end_refuses_as_lost() {
    let (mut network, _) = settled_line();
    network.configure(3, OTHER_TENANT[1]);
    network.reload(3);
    network.run_for(Span::secs(20));
    let why = network.why(1, "10.5.0.1").unwrap();
    let delivery = &why.paths[0].deliveries[0];
    assert!(delivery.sent > 0 && delivery.refused == delivery.sent, "{delivery:?}");
    let words = format!(": {0} of {0} packets lost", delivery.sent);
    assert!(neap_cli::tables::paths(&why).contains(&words));
}

#[test]
fn each_flow_of_a_class_has_its_own_gaps_and_neither_its_pauses_nor_a_shared_cut_lengthen_them() {
    for (dark_ms, cut_ms) in [(0, 500), (300, 0), (5000, 500)] {
        let (mut network, game) =
            line_with(|network| network[1].config = network[1].config.replace("'5000'", "'5000-5009'"));
        let others = [2, 700].map(|every_ms| {
            let other = network.stream(1, 3, 500);
            network[other].every = Span::millis(every_ms);
            other
        });
        network.run_for(Span::secs(3));
        cut_for(&mut network, Span::millis(cut_ms));
        network[others[1]].next = network.now + Span::secs(8);
        network.run_for(Span::secs(5));
        network.wire(1, 2).drop_if(|it| is_data(it) && it.bytes.len() < 500);
        network.run_for(Span::millis(dark_ms));
        network.wire(1, 2).drop_if(|_| false);
        network.run_for(Span::secs(8));
        others.into_iter().for_each(|it| network[it].next = Time::NEVER);
        let (row, _) = finish(&mut network, game);
        let seen = longest_gap_ms(&network, game);
        assert!(row.longest_gap_ms.is_some_and(|it| (it - seen).abs() <= 45.0), "{seen} ms: {row:?}");
    }
}

#[test]
fn a_network_that_is_narrowed_is_lacking_if_either_half_was_in_use() {
    for half in ["10.5.0.0/25", "10.5.0.128/25"] {
        let (mut network, _) = line_to_a_network();
        network.stream_to(1, 3, "10.5.0.200");
        network.run_for(Span::secs(20));
        network[3].config = network[3].config.replace("10.5.0.0/24", half);
        network.reload(3);
        network.run_for(Span::secs(20));
        assert_eq!(network.status(1).lost_destinations, 1, "with only {half} left");
    }
}

#[test]
fn another_nodes_wider_prefix_is_no_stand_in_for_a_dead_gateway() {
    let mut network = Network::new(3, &[(1, 2), (1, 3)]);
    network.configure(2, "announce = ['10.5.0.0/16']");
    network.configure(3, "announce = ['10.5.0.0/24']");
    network.start_all();
    network.stream_to(1, 3, "10.5.0.1");
    network.run_for(Span::secs(20));
    network.crash(3);
    network.run_for(Span::secs(20));
    assert_eq!(network.status(1).lost_destinations, 1);
}

#[test]
fn a_part_that_is_cut_out_of_the_middle_of_a_network_is_lacking_only_if_it_was_in_use() {
    let (second_cut, third_cut) = ("'10.5.0.0/26', '10.5.0.128/25'", "'10.5.0.0/25', '10.5.0.192/26'");
    let (all, some) = (&[30, 100, 150, 220, 250][..], &[30, 150, 220, 250][..]);
    for (hosts, rest, lost) in [(all, second_cut, 1), (all, third_cut, 1), (some, second_cut, 0)] {
        let (mut network, _) = line_to_a_network();
        hosts.iter().for_each(|host| _ = network.stream_to(1, 3, &format!("10.5.0.{host}")));
        network.run_for(Span::secs(20));
        network[3].config = network[3].config.replace("'10.5.0.0/24'", rest);
        network.reload(3);
        for restarts in [false, true] {
            if restarts {
                network.restart(1);
            }
            network.run_for(Span::secs(20));
            assert_eq!(network.status(1).lost_destinations, lost, "{hosts:?}");
        }
    }
}

#[test]
fn an_address_keeps_its_figures_when_its_part_of_a_network_moves_to_another_site() {
    let (mut network, game) = settled_line();
    finish(&mut network, game);
    network.configure(2, "announce = ['10.5.0.0/28']");
    network.reload(2);
    network.run_for(Span::secs(15));
    let told: u64 = ask(&network, "10.5.0.1").rows.iter().map(|it| it.lost).sum();
    assert!(told > 0 && told == lost(&network, game), "{told} are told");
}

#[test]
fn a_node_that_has_lost_its_disk_calls_no_minute_complete_while_its_guards_refuse_packets() {
    let (mut network, game) = settled_line();
    network.crash(3);
    network.run_for(Span::secs(30));
    network.crash(1);
    (network[1].disk.file, network[1].sla_dir) = (None, Some(tempfile::tempdir().unwrap()));
    network.start(1);
    let lacks_the_present = |network: &Network| {
        let Answer::Sla(sla) = network[1].sla.answer(&Query::default(), |_| unreachable!()) else { panic!() };
        sla.lacking.iter().any(|it| it.until == sla.until)
    };
    network.run_for(Span::secs(150));
    assert!(network[game].errors > 7000 && lacks_the_present(&network));
    network.restart(1);
    network.run_for(Span::secs(150));
    assert!(lacks_the_present(&network));
    network.start(3);
    network.run_for(Span::secs(120));
    assert!(!lacks_the_present(&network));
}

#[test]
fn a_dead_node_is_still_known_after_a_restart_until_it_is_forgotten() {
    let (mut network, _) = line();
    network.crash(3);
    network.run_for(Span::secs(30));
    network.restart(1);
    network.run_for(Span::secs(10));
    assert_eq!((network.status(1).reachable, network.status(1).known), (1, 2));
    network.ask(1, Request::Forget { node: "node3".into() });
    assert_eq!(network.status(1).known, 1);
}

#[test]
fn an_address_keeps_its_figures_when_its_network_is_forgotten_or_has_long_been_gone() {
    for is_forgotten in [true, false] {
        let (mut network, game) = settled_line();
        finish(&mut network, game);
        if is_forgotten {
            network.stop(3);
            network.run_for(Span::secs(30));
            network.ask(1, Request::Forget { node: "node3".into() });
            network.run_for(Span::secs(5));
        } else {
            network[3].config = network[3].config.replace(UNANNOUNCED[0], "");
            network.reload(3);
            network.run_for(Span::secs(3700));
        }
        let told: u64 = ask(&network, "10.5.0.1").rows.iter().map(|it| it.lost).sum();
        assert!(told > 0 && told == lost(&network, game), "{told} are told");
    }
}

#[test]
fn packets_that_the_senders_seal_stops_give_no_figure_that_is_too_low() {
    let (mut network, game) = line();
    network.run_for(Span::secs(5));
    // The daemon sees none of them, and learns only their number.
    network[game].next = network.now + Span::secs(20);
    network.run_for(Span::secs(20));
    let faults = neap_host::Faults { seal_drops: 1000, ..Default::default() };
    network.give(1, neap_node::Input::Facts(neap_host::Facts { faults, ..Default::default() }.into()));
    network.run_for(Span::secs(5));
    let (row, lacking) = finish(&mut network, game);
    assert_eq!((row.loss, row.longest_gap_ms, lacking), (None, None, vec![Reason::Refused]));
}

/// How the p99 that `neap sla` gives compares with the receiver's, if a node often stands still for 15 ms.
fn share_of_the_true_p99(node: usize) -> f64 {
    let (mut network, game) = line();
    network[game].every = Span::millis(5);
    for _ in 0..60 {
        network.stall(node, Span::millis(15));
        network.run_for(Span::millis(307));
    }
    let (row, _) = finish(&mut network, game);
    let mut delays = Vec::from_iter(network[game].arrived.values().map(|it| it.delay));
    delays.sort();
    row.most_p99_ms.unwrap() / (delays[delays.len() * 99 / 100].as_secs() * 1e3)
}

#[test]
fn short_stalls_of_a_relay_or_the_far_end_are_in_the_p99() {
    assert!([2, 3].map(share_of_the_true_p99).iter().all(|it| (0.95..1.05).contains(it)));
}

#[test]
#[should_panic(expected = "known issue: the sender's short stalls are not in the p99")]
fn so_are_those_of_the_sender() {
    assert!(share_of_the_true_p99(1) > 0.9, "known issue: the sender's short stalls are not in the p99");
}

#[test]
#[should_panic(expected = "known issue: loss to a network that was withdrawn before its first use")]
fn traffic_that_begins_to_a_network_that_is_already_withdrawn_is_not_called_lossless() {
    let (mut network, game) = line_with(|network| network.configure(3, UNANNOUNCED[0]));
    set_withdrawn(&mut network, true);
    network.run_for(Span::secs(20));
    let tried = network.stream_to(1, 3, "10.5.0.1");
    network.run_for(Span::secs(20));
    network[tried].next = Time::NEVER;
    finish(&mut network, game);
    assert!(network[tried].arrived.is_empty());
    let sla = ask(&network, "lon");
    assert!(
        !sla.lacking.is_empty() || sla.rows.iter().any(|it| it.lost > 0),
        "known issue: loss to a network that was withdrawn before its first use"
    );
}
