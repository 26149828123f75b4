//! The figures of `neap sla`, beside what a game's two ends saw for themselves.

mod evidence;
mod fleet;
mod flows;
mod forbidden;
pub mod probes;
pub mod repeats;
mod seeded;
mod unseen;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use neap_api::control::sla::{Query, Reason, Row, Sla};
use neap_api::control::{Answer, Request, history};
use neap_cli::history::figures;
use neap_core::{Span, Time};
use neap_io::memory::Datagram;
use neap_packet::DataPacket;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::dark_paths::{remove_receipts, strip_label};
use crate::network::{HostClock, Network, StreamId};
use crate::restarts::narrow;

/// Node 1 sends a game of 50 packets a second to node 3, which is in `lon` and 20 ms away.
/// The game begins only after `earlier`.
fn line_after(
    configure: impl FnOnce(&mut Network),
    earlier: impl FnOnce(&mut Network),
) -> (Network, StreamId) {
    let mut network = Network::new(3, &[(1, 2), (2, 3)]);
    for (from, to) in [(1, 2), (2, 1), (2, 3), (3, 2)] {
        network.wire(from, to).delay = Span::millis(10);
    }
    network.configure(3, "site = 'lon'");
    network[1].config += "[[class]]\nname = 'games'\nmatch = [{ protocol = 'udp', ports = ['5000'] }]\n";
    network.keep_state(1);
    network[1].sla_dir = Some(tempfile::tempdir().unwrap());
    configure(&mut network);
    network.start_all();
    network.run_for(Span::secs(30));
    earlier(&mut network);
    let game = network.stream(1, 3, 100);
    network[game].every = Span::millis(20);
    network.run_for(Span::secs(10));
    (network, game)
}

fn line_with(configure: impl FnOnce(&mut Network)) -> (Network, StreamId) {
    line_after(configure, |_| {})
}

fn line() -> (Network, StreamId) {
    line_with(|_| {})
}

fn unsynchronise(network: &mut Network) {
    network[1].clock = HostClock { ahead_us: 987_654_321, fast_ppm: 0 };
    network[2].clock = HostClock { ahead_us: 5_555_555, fast_ppm: 60 };
    network[3].clock = HostClock { ahead_us: 0, fast_ppm: 200 };
}

/// It leaves out the minute in which the daemons started.
fn ask(network: &Network, destination: &str) -> Sla {
    let since = Some(jiff::Timestamp::from_second(1_800_001_020).unwrap());
    let site_of = |it: &str| network[1].read(network.now, &Request::Whereabouts { destination: it.into() });
    match network[1]
        .sla
        .answer(&Query { destination: Some(destination.into()), since, ..Query::default() }, site_of)
    {
        Answer::Sla(sla) => sla,
        other => panic!("{}", serde_json::to_string(&other).unwrap()),
    }
}

fn reasons(sla: &Sla) -> Vec<Reason> {
    BTreeSet::from_iter(sla.lacking.iter().map(|it| it.reason)).into_iter().collect()
}

/// Ends the game, and gives its row and why any minutes are lacking.
fn finish(network: &mut Network, game: StreamId) -> (Row, Vec<Reason>) {
    network[game].next = Time::NEVER;
    network.run_for(Span::secs(15));
    let sla = ask(network, "node3");
    assert_eq!(sla.awaited_since, None);
    (sla.rows.iter().find(|it| (&*it.site, &*it.class) == ("lon", "games")).unwrap().clone(), reasons(&sla))
}

fn is_data(datagram: &Datagram) -> bool {
    neap_packet::contents(&mut datagram.bytes.clone()).is_ok()
}

fn cut_for(network: &mut Network, span: Span) {
    [(2, 3), (3, 2)].into_iter().for_each(|(from, to)| network.wire(from, to).drop_if(|_| true));
    network.run_for(span);
    [(2, 3), (3, 2)].into_iter().for_each(|(from, to)| network.wire(from, to).drop_if(|_| false));
}

fn lost(network: &Network, game: StreamId) -> u64 {
    (network[game].sent.len() - network[game].arrived.len()) as u64
}

#[track_caller]
fn assert_delays(network: &Network, game: StreamId, row: &Row) {
    let mut delays = Vec::from_iter(network[game].arrived.values().map(|it| it.delay));
    delays.sort();
    for (share, told) in [(0.5, row.p50_ms), (0.99, row.p99_ms), (1.0, row.worst_ms)] {
        let seen = delays[(delays.len() as f64 * share).ceil() as usize - 1].as_secs() * 1e3;
        assert!((told.unwrap() - seen).abs() <= (seen / 20.0).max(1.0), "{seen} ms at {share}: {row:?}");
    }
}

#[track_caller]
fn assert_gap(network: &Network, game: StreamId, row: &Row) {
    let seen = longest_gap_ms(network, game);
    assert!(row.longest_gap_ms.is_some_and(|it| (it - seen).abs() <= 30.0), "a gap of {seen} ms: {row:?}");
}

fn longest_gap_ms(network: &Network, game: StreamId) -> f64 {
    let mut arrivals = Vec::from_iter(
        network[game].arrived.iter().map(|(&number, it)| network[game].sent[number] + it.delay),
    );
    arrivals.sort();
    arrivals.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap().as_secs() * 1e3
}

#[track_caller]
fn assert_exact(network: &Network, game: StreamId, row: &Row) {
    assert_eq!((row.packets, row.lost), (network[game].sent.len() as u64, lost(network, game)), "{row:?}");
    assert_delays(network, game, row);
    assert_gap(network, game, row);
}

#[test]
fn spikes_and_a_lasting_rise_in_one_direction_are_measured_by_unsynchronised_clocks() {
    for lasts_ms in [30, 900, 40_000] {
        let (mut network, game) = line_with(unsynchronise);
        network.wire(2, 3).delay = Span::millis(90);
        network.run_for(Span::millis(lasts_ms));
        network.wire(2, 3).delay = Span::millis(10);
        network.run_for(Span::secs(20));
        let (row, lacking) = finish(&mut network, game);
        assert_exact(&network, game, &row);
        assert_eq!((lacking, row.skewed_packets > 0), (vec![], lasts_ms > 1000));
    }
}

#[test]
pub fn bursts_of_loss_are_counted_exactly_and_the_senders_pause_is_no_gap() {
    let (mut network, game) = line_with(unsynchronise);
    for burst_ms in [20, 140, 300, 60] {
        network.wire(1, 2).drop_if(is_data);
        network.run_for(Span::millis(burst_ms));
        network.wire(1, 2).drop_if(|_| false);
        network.run_for(Span::millis(3850));
    }
    let (before, _) = finish(&mut network, game);
    assert_exact(&network, game, &before);
    network.wire(1, 2).drop_if(is_data);
    network[game].next = network.now;
    network.run_for(Span::millis(30));
    network.wire(1, 2).drop_if(|_| false);
    network.run_for(Span::secs(3));
    let (after, lacking) = finish(&mut network, game);
    assert_eq!((after.lost, after.longest_gap_ms, lacking), (before.lost + 2, before.longest_gap_ms, vec![]));
}

#[test]
fn a_protected_class_has_its_loss_before_and_after_repair_and_the_delays_of_what_was_delivered() {
    let (mut network, game) = line_with(|network| network[1].config += "protect = true\n");
    let (originals, mut rng) = (Rc::new(Cell::new(0)), ChaCha8Rng::seed_from_u64(1));
    let dropped = originals.clone();
    network.wire(1, 2).drop_if(move |datagram| {
        let drops = rng.random_bool(0.1);
        let is_original = DataPacket::parse(&mut datagram.bytes.clone())
            .is_ok_and(|it| it.header.options.stamp().is_some() && !it.header.options.is_copy());
        dropped.update(|count| count + u64::from(drops && is_original));
        drops
    });
    network.run_for(Span::secs(60));
    let (row, lacking) = finish(&mut network, game);
    assert_exact(&network, game, &row);
    assert_eq!((row.lost_before_repair, lacking), (originals.get(), vec![]));
    assert!((1..row.lost_before_repair / 4).contains(&row.lost), "{row:?}");
}

#[test]
fn a_cut_is_measured_with_a_way_round_or_without() {
    for has_way_round in [true, false] {
        let (mut network, game) = line_with(|network| {
            unsynchronise(network);
            if has_way_round {
                network.plug((1, "to3"), (3, "to1"));
                [(1, 3), (3, 1)]
                    .into_iter()
                    .for_each(|(from, to)| network.wire(from, to).delay = Span::millis(90));
            }
        });
        cut_for(&mut network, Span::secs(6));
        network.run_for(Span::secs(10));
        let (row, lacking) = finish(&mut network, game);
        assert_exact(&network, game, &row);
        assert!(row.lost > 5 && lacking.is_empty() == has_way_round, "{row:?} {lacking:?}");
    }
}

#[test]
fn the_wait_in_the_ingresss_own_queue_and_its_drops_are_included() {
    let (mut network, game) = line();
    narrow(&mut network, 1, 2, 4.0, 50);
    (network[game].size, network[game].every) = (1000, Span::millis(1));
    network.run_for(Span::secs(20));
    assert!(network.peer(1, "to2").pace_drops > 1000);
    let (row, _) = finish(&mut network, game);
    assert_exact(&network, game, &row);
}

#[test]
fn a_long_outage_is_lacking_although_the_host_refuses_the_packets() {
    let (mut network, game) = line();
    cut_for(&mut network, Span::secs(300));
    assert!(network[game].errors > 10_000 && ask(&network, "lon").lacking_minutes == 6);
    network.run_for(Span::secs(10));
    let (row, lacking) = finish(&mut network, game);
    assert!((300_000.0..300_300.0).contains(&row.longest_gap_ms.unwrap()) && row.lost > 450, "{row:?}");
    assert_gap(&network, game, &row);
    assert_delays(&network, game, &row);
    assert_eq!(lacking, [Reason::Unreachable, Reason::NoReport, Reason::Refused]);
    assert_eq!((row.loss, row.loss_before_repair), (None, None));
}

/// The loss is within a tenth and the gap within 30 ms, or they are unknown.
#[track_caller]
fn assert_right_or_unknown(network: &Network, game: StreamId, row: &Row) {
    let loss = lost(network, game) as f64 / network[game].sent.len() as f64;
    assert!(row.loss.is_none_or(|it| (it - loss).abs() <= loss / 10.0), "a loss of {loss}: {row:?}");
    assert!(row.lost <= lost(network, game) && row.measured_gap_ms <= longest_gap_ms(network, game) + 30.0);
    if row.longest_gap_ms.is_some() {
        assert_gap(network, game, row);
    }
}

const OUTAGES_MS: [u64; 7] = [300, 2000, 8000, 11_000, 30_000, 62_000, 100_000];

#[test]
fn a_cut_of_any_length_has_its_gap_and_no_loss_that_is_too_low() {
    for (outage_ms, every_ms) in OUTAGES_MS.into_iter().flat_map(|it| [(it, 20), (it, 700)]) {
        let (mut network, game) = line_with(unsynchronise);
        network[game].every = Span::millis(every_ms);
        network.run_for(Span::secs(3));
        cut_for(&mut network, Span::millis(outage_ms + every_ms));
        network.run_for(Span::secs(20));
        let (row, _) = finish(&mut network, game);
        assert_gap(&network, game, &row);
        assert_right_or_unknown(&network, game, &row);
        assert_eq!(row.loss.is_some(), outage_ms < 10_000, "{row:?}");
    }
}

#[test]
fn a_far_end_that_crashes_or_withdraws_its_network_gives_no_figure_that_is_too_low() {
    for (outage_ms, crashes) in OUTAGES_MS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (mut network, game) = line_to_a_network();
        if crashes {
            network.crash(3);
            network.run_for(Span::millis(outage_ms));
            network.start(3);
        } else {
            set_withdrawn(&mut network, true);
            network.run_for(Span::millis(outage_ms));
            set_withdrawn(&mut network, false);
        }
        network.run_for(Span::secs(20));
        let (row, _) = finish(&mut network, game);
        assert_right_or_unknown(&network, game, &row);
    }
}

/// The game goes to a network behind node 3, and has lost a few packets already.
fn line_to_a_network() -> (Network, StreamId) {
    let (mut network, game) = line_with(|network| network.configure(3, "announce = ['10.5.0.0/24']"));
    network[game].address = "10.5.0.1".parse().unwrap();
    cut_for(&mut network, Span::millis(50));
    network.run_for(Span::secs(10));
    (network, game)
}

fn set_withdrawn(network: &mut Network, is_withdrawn: bool) {
    network[3].has_lost_its_networks = is_withdrawn;
    network.reload(3);
}

#[test]
fn a_withdrawn_network_stays_lacking_after_a_restart() {
    let (mut network, _) = line_to_a_network();
    set_withdrawn(&mut network, true);
    network.run_for(Span::secs(20));
    assert_eq!(network.status(1).lost_destinations, 1);
    network.restart(1);
    network.run_for(Span::secs(20));
    assert_eq!(network.status(1).lost_destinations, 1);
}

#[test]
fn one_flows_outage_is_a_gap_beside_another_flow_of_its_class() {
    let (mut network, game) =
        line_with(|network| network[1].config = network[1].config.replace("'5000'", "'5000', '5001'"));
    let other = network.stream(1, 3, 500);
    network.wire(1, 2).drop_if(|it| is_data(it) && it.bytes.len() < 500);
    network.run_for(Span::millis(300));
    network.wire(1, 2).drop_if(|_| false);
    network.run_for(Span::secs(1));
    network[other].next = Time::NEVER;
    let (row, _) = finish(&mut network, game);
    assert_eq!(row.lost, 15);
    assert!(row.longest_gap_ms >= Some(290.0), "{row:?}");
}

#[test]
fn packets_with_a_low_ttl_are_counted() {
    let (mut network, game) = line();
    finish(&mut network, game);
    (network[game].ttl, network[game].next) = (31, network.now);
    network.run_for(Span::secs(1));
    let (row, _) = finish(&mut network, game);
    let counted = (row.packets + row.unknown_packets) as usize;
    assert_eq!(counted, network[game].sent.len());
}

#[test]
fn a_dead_far_end_stays_lacking_after_a_restart_until_it_is_forgotten() {
    let (mut network, _) = line();
    network.crash(3);
    network.run_for(Span::secs(30));
    network.restart(1);
    network.run_for(Span::secs(270));
    assert_eq!(ask(&network, "lon").lacking_minutes, 6);
    assert_eq!(network.status(1).lost_destinations, 1);
    network.ask(1, Request::Forget { node: "node3".into() });
    network.run_for(Span::secs(180));
    assert_eq!(ask(&network, "lon").lacking_minutes, 6);
}

#[test]
fn restarts_of_the_egress_neither_invent_loss_nor_hide_it() {
    for crashes in [false, true] {
        let (mut network, game) = line();
        for pause_ms in [300, 4100, 7700, 12_000] {
            if crashes {
                network.crash(3)
            } else {
                network.stop(3)
            }
            network.start(3);
            network.run_for(Span::millis(pause_ms));
        }
        let (row, lacking) = finish(&mut network, game);
        assert_eq!(row.packets + row.unknown_packets, network[game].sent.len() as u64);
        assert!((row.lost..=row.lost + row.unknown_packets).contains(&lost(&network, game)), "{row:?}");
        assert!(lacking.contains(&Reason::Restart) && row.packets > row.unknown_packets, "{row:?}");
    }
}

#[test]
fn a_step_of_any_hosts_clock_makes_delays_unknown_and_never_wrong() {
    for (node, step_us) in [1, 2, 3].into_iter().flat_map(|node| [(node, 4000), (node, 70_000)]) {
        let (mut network, game) = line_with(unsynchronise);
        network[node].clock.ahead_us += step_us;
        network.run_for(Span::secs(60));
        let (row, lacking) = finish(&mut network, game);
        assert_exact(&network, game, &row);
        assert!(lacking == [Reason::ClocksUnsteady] && row.timed_packets > row.packets / 2, "{row:?}");
    }
}

#[test]
fn a_relay_that_sets_its_clock_through_a_queue_leaves_delays_right() {
    for queued in [[(1, 2), (3, 2)], [(2, 1), (2, 3)], [(1, 2), (2, 3)]] {
        let (mut network, game) = line_after(
            |_| {},
            |network| {
                network.crash(2);
                queued.into_iter().for_each(|(from, to)| network.wire(from, to).delay = Span::millis(14));
                network.start(2);
                network.run_for(Span::secs(4));
                queued.into_iter().for_each(|(from, to)| network.wire(from, to).delay = Span::millis(10));
                network.run_for(Span::secs(30));
            },
        );
        let (row, _) = finish(&mut network, game);
        assert_delays(&network, game, &row);
    }
}

#[test]
fn a_relay_that_restarts_between_clocks_that_have_slipped_leaves_delays_right() {
    let (mut network, game) = line_after(
        |_| {},
        |network| {
            network.crash(2);
            network[3].clock.ahead_us += 2000;
            network.start(2);
            network.run_for(Span::secs(30));
        },
    );
    let (row, _) = finish(&mut network, game);
    assert_delays(&network, game, &row);
}

#[test]
fn the_delay_of_a_tunnel_that_has_always_been_longer_one_way_is_given_as_an_estimate() {
    let (mut network, game) = line_with(|network| network.wire(2, 3).delay = Span::millis(30));
    let row = finish(&mut network, game).0;
    assert!((row.p50_ms.unwrap() - 40.0).abs() <= row.estimated_within_ms.unwrap(), "{row:?}");
}

#[test]
fn an_old_relay_is_named_and_loses_nothing() {
    let (mut network, game) = line_with(|network| network.wire(2, 3).alter(strip_label));
    let (row, lacking) = finish(&mut network, game);
    assert_eq!((row.loss, row.p99_ms, row.longest_gap_ms), (None, None, None));
    assert_eq!((row.unknown_packets, lacking), (network[game].sent.len() as u64, vec![Reason::OldVersion]));
}

/// Nothing tells such a far end from one whose reports are lost, so it is awaited for a minute.
#[test]
fn a_far_end_that_never_reports_is_awaited_and_then_named_and_never_has_a_figure() {
    let (mut network, game) = line_with(|network| network.wire(3, 2).alter(remove_receipts));
    network[game].next = Time::NEVER;
    for _ in 0..60 {
        let sla = ask(&network, "node3");
        assert!(sla.awaited_since.is_some() || !sla.lacking.is_empty());
        assert!(
            sla.rows
                .iter()
                .all(|it| (it.lost, it.loss, it.p99_ms, it.longest_gap_ms) == (0, None, None, None))
        );
        network.run_for(Span::secs(1));
    }
    let (row, lacking) = finish(&mut network, game);
    assert_eq!((row.loss, row.p99_ms, row.longest_gap_ms), (None, None, None));
    assert_eq!((row.unknown_packets, lacking), (network[game].sent.len() as u64, vec![Reason::NoReport]));
}

#[test]
fn loss_in_part_of_a_minute_keeps_the_history_from_clearing_that_part_and_no_other() {
    let (mut network, game) = line();
    network.run_for(Time(0) + Span::secs(1080 + 35) - network.now);
    network.lose_at_random(1, 2, 0.1);
    network.run_for(Span::secs(15));
    network.wire(1, 2).drop_if(|_| false);
    network.run_for(Span::secs(120));
    finish(&mut network, game);
    let has_loss = |seconds: [i64; 2]| {
        let [since, until] = seconds.map(|it| jiff::Timestamp::from_second(1_800_001_080 + it).ok());
        figures::parts(&history::Query { since, until, ..<_>::default() }).iter().any(|part| {
            let query = Query { since: part.since, until: part.until, ..Query::default() };
            let Answer::Sla(sla) = network[1].sla.answer(&query, |_| unreachable!()) else { panic!() };
            !figures::losses(part, &sla).is_empty()
        })
    };
    assert_eq!([[10, 130], [-50, 45], [40, 44], [0, 60]].map(has_loss), [true; 4]);
    assert_eq!([[55, 130], [-50, 30], [5, 25]].map(has_loss), [false; 3]);
}

#[test]
fn hundreds_of_classes_to_one_node_are_each_counted() {
    let (mut network, game) = line_with(|network| {
        for port in 5001..5300 {
            network[1].config += &format!(
                "[[class]]\nname = 'c{port}'\nmatch = [{{ protocol = 'udp', ports = ['{port}'] }}]\n"
            );
        }
    });
    let others = Vec::from_iter((1..300).map(|_| network.stream(1, 3, 100)));
    others.iter().for_each(|&stream| network[stream].every = Span::millis(500));
    network.run_for(Span::millis(89_900));
    others.iter().for_each(|&stream| network[stream].next = Time::NEVER);
    assert_eq!(finish(&mut network, game).1, []);
    assert_eq!(
        ask(&network, "10.9.0.3").rows.iter().filter(|it| (it.timed_packets, it.lost) == (180, 0)).count(),
        299
    );
}

#[test]
fn full_size_packets_are_measured_when_only_they_are_lost() {
    let (mut network, game) = line();
    for is_lossy in [false, true, false] {
        network.wire(2, 3).drop_if(move |it| is_lossy && is_data(it) && it.bytes.len() > 1350);
        for size in [1322, 100, 1315, 100, 100].repeat(10) {
            network[game].size = size;
            network.run_for(Span::millis(20));
        }
    }
    let (row, lacking) = finish(&mut network, game);
    assert_exact(&network, game, &row);
    assert_eq!((row.lost, row.unknown_packets, lacking), (20, 0, vec![]));
}

#[test]
fn a_network_that_its_gateway_withdraws_makes_minutes_lacking_only_if_it_was_in_use() {
    for is_used in [false, true] {
        let (mut network, game) = line_with(|network| network.configure(3, "announce = ['10.5.0.0/24']"));
        let other = network.stream_to(1, 3, if is_used { "10.5.0.1" } else { "10.9.0.3" });
        for is_lost in [false, true, false] {
            set_withdrawn(&mut network, is_lost);
            network.run_for(Span::secs(20));
            assert_eq!(network.status(1).lost_destinations, usize::from(is_lost && is_used));
        }
        network[other].next = Time::NEVER;
        let lacking = if is_used { vec![Reason::Unreachable, Reason::Refused] } else { vec![] };
        assert_eq!(finish(&mut network, game).1, lacking);
    }
}

#[test]
fn a_dead_far_end_shows_as_loss_and_a_gap_while_its_last_report_is_still_awaited() {
    let (mut network, game) = line();
    network.crash(3);
    network.run_for(Span::secs(9));
    let row = ask(&network, "lon").rows.remove(0);
    // The open block, the time since the last update, and the time until the route went are not counted yet.
    assert!(row.lost + 200 >= lost(&network, game) && row.longest_gap_ms >= Some(5000.0), "{row:?}");
}

#[test]
fn no_loss_is_not_claimed_beside_packets_that_may_all_have_been_lost() {
    let (mut network, game) = line();
    network[game].next = Time::NEVER;
    network.run_for(Span::secs(10));
    assert_eq!(ask(&network, "lon").rows[0].loss, Some(0.0));
    network.crash(3);
    network.run_for(Span::secs(20));
    let row = ask(&network, "lon").rows.remove(0);
    assert_eq!((row.loss, row.loss_before_repair, row.longest_gap_ms), (None, None, None));
}

#[test]
fn minutes_lack_while_the_far_end_shares_its_id() {
    let mut network = Network::new(5, &[(1, 2), (2, 3), (2, 4), (4, 5)]);
    network[5].config = network[5].config.replace("id = 5", "id = 3");
    network[1].sla_dir = Some(tempfile::tempdir().unwrap());
    (1..=4).for_each(|node| network.start(node));
    network.run_for(Span::secs(30));
    network.stream(1, 3, 100);
    network.run_for(Span::secs(60));
    let marked = |network: &Network| {
        let lacking = ask(network, "node3").lacking.into_iter();
        lacking.filter(|it| it.reason == Reason::DuplicateId).map(|it| it.until).max()
    };
    assert_eq!(marked(&network), None);

    // The twin is heard on a border that the sender is not on.
    network.start(5);
    network.run_for(Span::secs(60));
    assert!(marked(&network).is_some());
    network.stop(5);
    network.run_for(Span::secs(150));
    let last = marked(&network);
    network.run_for(Span::secs(120));
    assert_eq!(marked(&network), last);
}

#[test]
fn what_a_session_loses_with_its_dead_anycast_node_is_not_booked_to_the_next() {
    let mut network = Network::new(4, &[(1, 2), (2, 3)]);
    network.plug_delayed(&[(2, 4, 10)]);
    [3, 4].into_iter().for_each(|node| network.add_address(node, "10.53.0.1"));
    network[1].sla_dir = Some(tempfile::tempdir().unwrap());
    network.start_all();
    network.run_for(Span::secs(30));
    let streams = [network.stream_to(1, 3, "10.53.0.1"), network.stream(1, 4, 100)];
    network.run_for(Span::secs(10));
    network.crash(3);
    network.run_for(Span::secs(15));
    streams.into_iter().for_each(|it| network[it].next = Time::NEVER);
    network.run_for(Span::secs(70));
    let booked = ["node3", "node4"].map(|it| ask(&network, it).rows.remove(0));
    assert_eq!(booked[1].lost, 0, "{booked:?}");
    let most = booked[0].lost + booked[0].unknown_packets;
    assert!((booked[0].lost..=most).contains(&lost(&network, streams[0])), "{booked:?}");
}
