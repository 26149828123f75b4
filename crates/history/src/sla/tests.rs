use std::fs;
use std::ops::Range;
use std::path::Path;

use neap_api::control::Answer;
use neap_api::control::fleet_sla::{About, Question};
use neap_api::control::sla::{OTHER, Query, Reason, Sla};
use neap_core::Span;

use super::totals::*;
use super::*;

/// The tests' minutes count from the start of this hour.
const HOUR: i64 = 500_000;

fn at(minute: i64) -> Timestamp {
    Timestamp::from_second((HOUR * 60 + minute) * 60).unwrap()
}

fn figures(packets: u64, delay_ms: u64) -> Figures {
    let mut figures = Figures { packets, worst_us: delay_ms * 1000, ..Figures::default() };
    figures.delays.add(Span::millis(delay_ms), packets);
    figures
}

/// An update for a whole minute, which comes at its end.
fn update(minute: i64, rows: impl IntoIterator<Item = (String, String, Figures)>) -> Update {
    let figures = rows.into_iter().map(|(site, class, figures)| (at(minute), site, class, figures)).collect();
    Update { time: at(minute + 1), watched: Span::secs(60), figures, ..Update::default() }
}

/// Sends 100 packets in each minute. They take 10 ms, and 80 ms in every fiftieth minute.
fn run(store: &Store, minutes: Range<i64>) {
    for minute in minutes {
        store.note(update(
            minute,
            [("lon".into(), "games".into(), figures(100, if minute % 50 == 7 { 80 } else { 10 }))],
        ));
        store.save(false);
    }
}

fn open(dir: &Path) -> Store {
    Store::new(Some(dir.join("sla")))
}

fn ask(store: &Store, minutes: Range<i64>) -> Sla {
    let query = Query { since: Some(at(minutes.start)), until: Some(at(minutes.end)), ..Query::default() };
    store.read(&query, None).unwrap()
}

/// The packets, and the spans that are lacking.
fn counted(store: &Store, minutes: Range<i64>) -> (u64, Vec<[i64; 2]>) {
    let Sla { rows, lacking, .. } = ask(store, minutes);
    let spans = lacking.iter().map(|it| [it.since, it.until].map(|time| minute_of(time) - HOUR * 60));
    (rows.iter().map(|it| it.packets).sum(), spans.collect())
}

#[test]
fn a_span_has_the_percentiles_of_all_its_packets_with_summaries_or_without() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    run(&store, 0..200);
    let delays = |minutes| {
        ask(&store, minutes)
            .rows
            .pop()
            .map(|it| [it.p50_ms, it.p99_ms, it.worst_ms].map(|ms| ms.unwrap().round()))
    };
    assert_eq!([0..200, 8..57, 7..8].map(delays), [[10.0, 80.0, 80.0], [10.0; 3], [80.0; 3]].map(Some));
    let summarised = ask(&store, 30..190).rows;
    fs::remove_file(store.files.as_ref().unwrap().summary(HOUR + 1)).unwrap();
    assert_eq!((ask(&store, 30..190).rows, counted(&store, 30..190)), (summarised, (16_000, vec![])));
}

#[test]
fn idle_minutes_are_complete_and_those_without_a_daemon_are_lacking() {
    let dir = tempfile::tempdir().unwrap();
    run(&open(dir.path()), 0..10);
    let store = open(dir.path());
    store.note(update(130, []));
    run(&store, 131..140);
    assert_eq!(counted(&store, -5..140), (1900, vec![[-5, 0], [10, 130]]));
}

#[test]
fn a_crash_keeps_the_minute_under_way_and_never_counts_it_twice() {
    for is_closed in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let (store, file) = (open(dir.path()), dir.path().join("sla/open"));
        let awaited = [("lon".into(), at(0))].into();
        store.note(Update { awaited, ..update(0, [("lon".into(), "games".into(), figures(7, 10))]) });
        store.save(false);
        if is_closed {
            let left_over = fs::read(&file).unwrap();
            store.note(update(1, []));
            store.save(false);
            fs::write(&file, left_over).unwrap();
        }
        let store = open(dir.path());
        run(&store, 2..3);
        assert_eq!(counted(&store, 0..1), (7, if is_closed { vec![] } else { vec![[0, 1]] }));
    }
}

#[test]
fn a_torn_or_damaged_frame_costs_only_its_own_minute() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    let file = store.files.as_ref().unwrap().minutes(HOUR);
    run(&store, 0..5);
    let mut bytes = fs::read(&file).unwrap();
    bytes[20] ^= 1;
    fs::write(&file, &bytes[..bytes.len() - 9]).unwrap();
    run(&store, 5..10);
    assert_eq!(counted(&store, 0..10), (800, vec![[0, 1], [4, 5]]));
}

#[test]
fn minutes_wait_in_memory_while_the_disk_fails() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("sla"), "").unwrap();
    let store = open(dir.path());
    run(&store, 0..70);
    assert!(ask(&store, 0..70).unsaved.is_some() && counted(&store, 0..70) == (7000, vec![]));
    fs::remove_file(dir.path().join("sla")).unwrap();
    run(&store, 70..71);
    assert_eq!(ask(&store, 0..70).unsaved, None);
    let store = open(dir.path());
    run(&store, 71..72);
    assert_eq!(counted(&store, 0..72), (7200, vec![]));
}

#[test]
fn steps_of_the_clock_lose_nothing_and_only_the_37th_day_is_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    for minutes in [0..130, 9_000_000..9_000_002, -9_000_002..-9_000_000, 50..140] {
        run(&store, minutes);
    }
    assert_eq!(counted(&store, 0..140), (22_000, vec![]));
    (3..=36 * 24).for_each(|hour| run(&store, hour * 60..hour * 60 + 1));
    run(&store, 36 * 24 * 60 + 60..36 * 24 * 60 + 61);
    assert_eq!([0..60, 60..120].map(|minutes| counted(&store, minutes).0), [0, 12_000]);
}

#[test]
fn every_class_to_every_site_stays_within_the_bounds_and_keeps_the_busiest_apart() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    let row = |it: u64| {
        (format!("site{}", it % 300), format!("class{}", it / 300), figures(1 + it % 97, it * it % 251))
    };
    let rows =
        Vec::from_iter((0..300_000).map(row).chain([("lon".into(), "games".into(), figures(5000, 10))]));
    let packets: u64 = rows.iter().map(|it| it.2.packets).sum();
    store.note(update(0, rows));
    store.save(false);
    assert!(
        files::length(&store.files.as_ref().unwrap().minutes(HOUR)).unwrap() <= record::MOST_BYTES as u64
    );
    let Sla { rows, lacking, .. } = ask(&store, 0..1);
    assert_eq!(counted(&store, 0..1).0, packets);
    assert!(rows.iter().any(|it| it.site == "lon" && it.packets == 5000) && rows[0].site == OTHER);
    assert!(lacking.iter().any(|it| it.reason == Reason::TooMany && it.site.as_deref() == Some("site7")));
    let series = store.series();
    assert_eq!((series.len(), series.iter().map(|it| it.packets).sum()), (81, packets));
}

#[test]
fn a_stored_frame_of_the_first_version_is_read() {
    let record = records(include_bytes!("version-1.minutes")).nth(7).unwrap();
    let figures = &record.totals.sites["lon"].classes["games"];
    assert_eq!((record.minute, record.watched_us), (HOUR * 60 + 7, 60_000_000));
    assert_eq!((figures.packets, figures.delays.packets(), figures.worst_us), (100, 100, 80_000));
}

#[test]
fn the_last_releases_files_give_the_figures_that_it_gave() {
    let (dir, released) = (tempfile::tempdir().unwrap(), Path::new("../daemon/tests/released/d18e2f61"));
    for file in fs::read_dir(released.join("history-1/sla")).unwrap().map(Result::unwrap) {
        fs::write(dir.path().join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
    }
    let then: Sla = serde_json::from_slice(&fs::read(released.join("sla.json")).unwrap()).unwrap();
    let store = Store::new(Some(dir.path().into()));
    store.note(Update { time: then.until + jiff::SignedDuration::from_mins(10), ..Update::default() });
    let query = Query { since: Some(then.since), until: Some(then.until), ..Query::default() };
    let [now, then] = [store.read(&query, None).unwrap(), then].map(|sla| {
        let figures =
            sla.rows.into_iter().map(|it| (it.site, it.class, it.packets, it.lost, it.p99_ms, it.worst_ms));
        Vec::from_iter(figures)
    });
    assert!(then.len() > 2);
    assert_eq!(now, then);
}

#[test]
fn a_gap_that_may_have_been_longer_is_unknown_from_the_files_too_until_a_longer_one_is_measured() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    for (minute, longest_gap_ms, possible_gap_ms) in [(0, 100, 4000), (60, 5000, 0)] {
        let figures = Figures { longest_gap_ms, possible_gap_ms, ..figures(100, 10) };
        store.note(update(minute, [("lon".into(), "games".into(), figures)]));
        run(&store, minute + 1..minute + 60);
    }
    store.save(true);
    let store = open(dir.path());
    run(&store, 120..121);
    let gaps = [0..1, 0..60, 1..60, 0..61].map(|minutes| ask(&store, minutes).rows[0].longest_gap_ms);
    assert_eq!(gaps, [None, None, Some(0.0), Some(5000.0)]);
}

#[test]
fn a_file_that_cannot_be_read_or_written_costs_only_its_own_hour_and_is_named() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    let files = store.files.as_ref().unwrap();
    [files.minutes(HOUR), files.summary(HOUR + 1)].iter().for_each(|it| fs::create_dir_all(it).unwrap());
    run(&store, 50..130);
    assert_eq!(counted(&store, 50..130), (8000, vec![]));
    let store = open(dir.path());
    run(&store, 130..131);
    assert_eq!(counted(&store, 0..131), (7100, vec![[0, 60]]));
    assert!(ask(&store, 0..131).unreadable.concat().contains("500000.minutes"));
}

#[test]
fn a_minute_without_a_daemon_makes_the_loss_of_an_hour_unknown_and_not_that_of_ten_days() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    run(&store, 0..30);
    run(&store, 31..10 * 24 * 60);
    let rows = [-5..30, 0..60, 0..10 * 24 * 60].map(|minutes| ask(&store, minutes).rows.remove(0));
    assert_eq!(rows.each_ref().map(|it| it.loss), [Some(0.0), None, Some(0.0)]);
    assert_eq!(rows.map(|it| it.longest_gap_ms), [Some(0.0), None, None]);
}

/// As version 0.4.0 wrote it, with nothing behind the record.
fn old_frame(record: &record::Record) -> Vec<u8> {
    let body = miniz_oxide::deflate::compress_to_vec(&postcard::to_stdvec(record).unwrap(), 3);
    let [length, checksum] = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
    [&b"NSLA\x01"[..], &length, &checksum, &body].concat()
}

#[test]
fn an_old_summary_casts_no_doubt_on_the_minutes_before_the_first_record() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    run(&store, 57..70);
    let file = store.files.as_ref().unwrap().summary(HOUR);
    let summary = records(&fs::read(&file).unwrap()).next().unwrap();
    fs::write(file, old_frame(&summary)).unwrap();
    let query = Query { since: Some(at(0)), until: Some(at(70)), ..Query::default() };
    assert_eq!(store.share("fra", &query).unwrap().lacking()[&Reason::TenantsMixed], 3);
}

/// 0.4.0 marked such a minute, and did not count the packets that had no report.
#[test]
fn a_minute_in_which_version_0_4_0_restarted_proves_no_loss() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    run(&store, 0..9);
    let mut record = records(include_bytes!("version-1.minutes")).nth(7).unwrap();
    record.totals.lack("lon", Reason::Restart, record.minute);
    fs::write(store.files.as_ref().unwrap().minutes(HOUR), old_frame(&record)).unwrap();
    let Sla { rows, lacking, .. } = ask(&store, 7..8);
    assert_eq!((rows[0].packets, lacking[0].reason), (100, Reason::Restart));
    assert_ne!(rows[0].most_loss, Some(0.0));
}

#[test]
fn the_last_releases_minutes_are_lacking_for_a_tenant_and_for_nobody_else() {
    let (dir, released) = (tempfile::tempdir().unwrap(), Path::new("../daemon/tests/released/d18e2f61"));
    for file in fs::read_dir(released.join("history-1/sla")).unwrap().map(Result::unwrap) {
        fs::write(dir.path().join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
    }
    let then: Sla = serde_json::from_slice(&fs::read(released.join("sla.json")).unwrap()).unwrap();
    let store = Store::new(Some(dir.path().into()));
    store.note(Update { time: then.until + jiff::SignedDuration::from_mins(10), ..Update::default() });
    for tenant in [None, Some("acme".into())] {
        let query = Query { since: Some(then.since), until: Some(then.until), tenant, destination: None };
        let is_mixed =
            store.read(&query, None).unwrap().lacking.iter().any(|it| it.reason == Reason::TenantsMixed);
        let mut fleet = FleetSum::default();
        fleet.add("node", Share::unpack(&store.share("fra", &query).unwrap().pack()).unwrap());
        let fleet = fleet.finish(query.tenant.is_some());
        assert_eq!(fleet.rows.is_empty(), query.tenant.is_some());
        assert_eq!(fleet.lacking.values().any(|it| it.contains_key(&Reason::TenantsMixed)), is_mixed);
        assert_eq!(is_mixed, query.tenant.is_some());
    }
}

fn copy(gateway: &Store, member: &Store, is_leaving: bool) {
    let neighbour = Neighbour { id: 9, site: "fra".into(), since: at(0), is_member: true };
    let time = [gateway, member].map(|it| it.recent.lock().time).into_iter().max();
    gateway.recent.lock().time = time.unwrap();
    gateway
        .copy_from(&neighbour, is_leaving, |copied| Ok(member.addition(copied.as_ref()).unwrap()))
        .unwrap();
}

/// The packets in the gateway's copies, and whether any are in doubt.
fn in_copies(gateway: &Store, minutes: Range<i64>) -> (u64, bool) {
    let query = Query { since: Some(at(minutes.start)), until: Some(at(minutes.end)), ..Query::default() };
    let held = Holding::unpack(&gateway.holdings(gateway.span(&query).unwrap())).unwrap();
    let mut sum = FleetSum::default();
    sum.add(
        "former",
        gateway.share_of_copies("fra", &query, &Vec::from_iter(held.iter().map(|it| it.mark))).unwrap(),
    );
    let rows = sum.finish(false).rows;
    (rows.iter().map(|it| it.row.packets).sum(), rows.iter().any(|it| it.row.most_loss.is_none()))
}

#[test]
fn a_gateways_copy_catches_up_with_a_member_and_outlasts_it_for_as_long_as_the_gateways_own() {
    let dirs = [(); 3].map(|_| tempfile::tempdir().unwrap());
    let [gateway, member, idle] = dirs.each_ref().map(|it| open(it.path()));
    for minutes in [10..11, 11..50, 50..200, 200..201] {
        run(&member, minutes.clone());
        run(&gateway, minutes.clone());
        idle.note(update(minutes.start, []));
        idle.save(false);
        [&member, &member, &idle].into_iter().for_each(|it| copy(&gateway, it, false));
        assert_eq!(in_copies(&gateway, 0..minutes.end), (100 * (minutes.end - 10) as u64, false));
    }
    let marks = || gateway.files.as_ref().unwrap().marks().count();
    run(&gateway, 201..300);
    assert_eq!(
        (marks(), in_copies(&gateway, 0..300), in_copies(&gateway, 70..125)),
        (1, (19_100, false), (5500, false))
    );
    assert_eq!(in_copies(&gateway, 250..300), (0, false));
    (5..files::KEPT_HOURS as i64 + 3).for_each(|hour| run(&gateway, 60 * hour..60 * hour + 1));
    assert_eq!(in_copies(&gateway, 0..300).0, 8100);
    (3..7)
        .map(|it| 60 * (files::KEPT_HOURS as i64 + it))
        .for_each(|minute| run(&gateway, minute..minute + 1));
    assert_eq!(marks(), 0);
}

#[test]
fn a_member_that_falls_silent_while_it_sends_leaves_a_doubt_and_one_that_leaves_does_not() {
    for is_leaving in [false, true] {
        let dirs = [(); 2].map(|_| tempfile::tempdir().unwrap());
        let [gateway, member] = dirs.each_ref().map(|it| open(it.path()));
        run(&member, 0..3);
        let (time, awaited) = (at(3) + jiff::SignedDuration::from_secs(20), [("lon".into(), at(3))].into());
        member.note(Update {
            time,
            watched: Span::secs(20),
            awaited,
            ..update(3, [("lon".into(), "games".into(), figures(7, 10))])
        });
        copy(&gateway, &member, is_leaving);
        run(&gateway, 0..10);
        assert_eq!(in_copies(&gateway, 0..10), (307, !is_leaving));
    }
}

#[test]
fn packets_of_unknown_delay_may_have_been_the_slowest() {
    let p99 = |unknown_packets| {
        let (store, mut all) = (Store::new(None), Figures { unknown_packets, ..figures(9950, 10) });
        all.merge(&figures(50, 80));
        store.note(update(0, [("lon".into(), "games".into(), all)]));
        let row = ask(&store, 0..1).rows.remove(0);
        [row.p99_ms, row.most_p99_ms].map(|it| it.map(|ms| (ms / 10.0).round() as u8))
    };
    assert_eq!([0, 70, 110].map(p99), [[Some(1), Some(1)], [Some(1), Some(8)], [Some(1), None]]);
}

#[test]
fn a_member_that_leaves_within_its_first_minute_lacks_none_before_it() {
    let dirs = [(); 2].map(|_| tempfile::tempdir().unwrap());
    let [gateway, member] = dirs.each_ref().map(|it| open(it.path()));
    member.note(Update {
        time: at(19) + jiff::SignedDuration::from_secs(40),
        watched: Span::secs(20),
        ..update(19, [("lon".into(), "games".into(), figures(7, 10))])
    });
    copy(&gateway, &member, true);
    run(&gateway, 0..30);
    assert_eq!(in_copies(&gateway, 0..30), (7, false));
    let query = Query { since: Some(at(0)), until: Some(at(30)), ..Query::default() };
    let marks = Vec::from_iter(gateway.files.as_ref().unwrap().marks());
    let by_site = gateway.share_of_copies("fra", &query, &marks).unwrap().by_site;
    assert_eq!(super::rows::lacking_minutes(by_site["fra"].sites.values()), 0);
}

#[test]
fn an_answer_is_summed_up_once_however_often_it_is_asked_for_and_whatever_gateways_ask_meanwhile() {
    let dir = tempfile::tempdir().unwrap();
    let (store, mut shares) = (open(dir.path()), Shares::default());
    run(&store, 0..5);
    let query = Query { since: Some(at(0)), until: Some(at(10)), ..Query::default() };
    let mut ask = |number, about| {
        let question = Question { number, query: query.clone(), about };
        let wanted = Wanted { site: "fra".into(), question, bytes: 0..usize::MAX };
        let Answer::SlaPart(Some(part)) = shares.part(&store, &wanted) else { panic!("it is refused") };
        assert_eq!(part.bytes.0.len(), part.length);
        part.checksum
    };
    let first = ask(0, About::Own);
    run(&store, 5..10);
    (1..20).for_each(|number| _ = ask(number, About::Files(None)));
    assert_eq!(ask(0, About::Own), first);
    assert_ne!(ask(20, About::Own), first);
}

#[test]
fn a_member_whose_disk_fails_does_not_pass_for_one_without_traffic() {
    let dirs = [(); 2].map(|_| tempfile::tempdir().unwrap());
    fs::write(dirs[1].path().join("sla"), "").unwrap();
    let [gateway, member] = dirs.each_ref().map(|it| open(it.path()));
    run(&member, 0..3);
    copy(&gateway, &member, true);
    run(&gateway, 0..10);
    assert_eq!(in_copies(&gateway, 0..10), (300, false));
}

#[test]
fn a_member_with_a_new_id_has_its_records_and_not_those_that_lay_under_that_id() {
    let dir = tempfile::tempdir().unwrap();
    let [old, new] = ["history-7", "history-9"].map(|it| dir.path().join(it));
    run(&open(&old), 0..5);
    run(&open(&new), 0..2);
    // The second call is that of a daemon which ended before it had noted its new id.
    for _ in 0..2 {
        crate::move_archive(&old, &new).unwrap();
        let store = open(&new);
        store.note(update(5, []));
        assert_eq!(counted(&store, 0..5), (500, vec![]));
    }
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);
}

#[test]
fn records_that_name_no_site_stay_with_the_first_one_that_later_records_name() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    run(&store, 0..200);
    for minute in 200..400 {
        store.note(Update { site: if minute < 300 { "fra" } else { "ams" }.into(), ..update(minute, []) });
        store.save(false);
    }
    let query = Query { since: Some(at(10)), until: Some(at(20)), ..Query::default() };
    assert!(store.share("ams", &query).unwrap().by_site.keys().eq(["fra"]));
}

#[test]
fn records_keep_their_mark_whatever_becomes_of_its_file() {
    for damaged in [&[][..], &[7; 8]] {
        let dir = tempfile::tempdir().unwrap();
        let store = open(dir.path());
        run(&store, 0..3);
        fs::write(dir.path().join("sla/mark"), damaged).unwrap();
        assert_eq!(open(dir.path()).mark(true), store.mark(false));
    }
}

#[test]
fn a_copy_gets_all_later_minutes_of_a_member_that_has_lost_some() {
    let dirs = [(); 2].map(|_| tempfile::tempdir().unwrap());
    let [gateway, member] = dirs.each_ref().map(|it| open(it.path()));
    let file = member.files.as_ref().unwrap().minutes(HOUR);
    run(&member, 0..3);
    let on_the_disk = fs::read(&file).unwrap();
    run(&member, 3..5);
    copy(&gateway, &member, false);
    fs::write(&file, on_the_disk).unwrap();
    let member = open(dirs[1].path());
    for minute in 5..10 {
        run(&member, minute..minute + 1);
        copy(&gateway, &member, minute == 9);
    }
    run(&gateway, 10..20);
    assert_eq!(in_copies(&gateway, 0..20), (1000, false));
}

#[test]
fn a_finished_minute_is_flushed_if_it_had_traffic() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    store.note(update(0, []));
    store.save(false);
    assert_eq!(store.take_unflushed(), [].into());
    run(&store, 1..2);
    assert_eq!(store.take_unflushed(), [store.files.as_ref().unwrap().minutes(HOUR)].into());
}
