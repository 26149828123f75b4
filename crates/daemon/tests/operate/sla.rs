//! `neap sla` beside a game's own record of its packets.

use std::net::UdpSocket;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use neap_api::control::sla::{Reason, Row, Sla};
use nix::sys::signal::Signal;

use crate::{Load, World, alone, together};

const PACKETS: u32 = 500;
const EVERY: Duration = Duration::from_millis(20);

fn sla(world: &World) -> Sla {
    serde_json::from_str(&world.neap(1, "sla node2 --json")).unwrap()
}

/// Sends the packets from node 1 to node 2. Gives the milliseconds at which each of those that arrived left and did so.
fn play(world: &World, meanwhile: impl FnOnce()) -> Vec<[f64; 2]> {
    let [client, server] =
        [1, 2].map(|node| world.within(node, || UdpSocket::bind("0.0.0.0:27000").unwrap()));
    server.set_read_timeout(Some(Duration::from_secs(4))).unwrap();
    let began = Instant::now();
    let clock = || began.elapsed().as_secs_f64() * 1e3;
    thread::scope(|scope| {
        scope.spawn(|| {
            for number in 0..PACKETS {
                thread::sleep((EVERY * number).saturating_sub(began.elapsed()));
                client.send_to(&clock().to_le_bytes(), "10.9.0.2:27000").unwrap();
            }
        });
        let record = scope.spawn(|| {
            let mut sent = [0; 8];
            Vec::from_iter(std::iter::from_fn(|| {
                server.recv(&mut sent).ok().map(|_| [f64::from_le_bytes(sent), clock()])
            }))
        });
        meanwhile();
        record.join().unwrap()
    })
}

#[test]
fn the_figures_agree_with_a_games_record_through_a_spike_bursts_and_a_cut_and_outlast_a_restart() {
    let _alone = alone();
    let mut world = World::new(2, &[]);
    let delay_ms = world.plug_delayed(1, 2, 40);
    world.keep_state(1);
    world.configure(1, "class = [{ name = 'games', match = [{ protocol = 'udp', ports = ['27000'] }] }]");
    world.configure(2, "site = 'lon'");
    (1..=2).for_each(|node| world.start(node));
    world.converge();
    world.until("the clocks are in step", || world.status(2).unwrap().uptime_s > 4.0);

    let record = play(&world, || {
        delay_ms.store(200, Relaxed);
        thread::sleep(Duration::from_millis(500));
        delay_ms.store(40, Relaxed);
        for rule in ["numgen inc mod 40 < 5 drop", "drop"] {
            world.firewall(2, "input", &format!("iifname to1 {rule}"));
            thread::sleep(Duration::from_millis(1500));
        }
        world.firewall(2, "input", "accept");
    });
    world.until("all is reported", || sla(&world).awaited_since.is_none());
    let row = sla(&world).rows.into_iter().find(|it| (&*it.site, &*it.class) == ("lon", "games")).unwrap();
    assert_eq!((row.packets, row.packets - row.lost), (PACKETS.into(), record.len() as u64));
    let gap = record.windows(2).map(|pair| pair[1][1] - pair[0][1]).fold(0.0, f64::max);
    assert!(gap > 1000.0 && (row.longest_gap_ms.unwrap() - gap).abs() <= 30.0, "{gap} ms: {row:?}");
    let mut delays = Vec::from_iter(record.iter().map(|[sent, arrived]| arrived - sent));
    delays.sort_by(f64::total_cmp);
    for (share, told) in [(0.5, row.p50_ms), (0.99, row.p99_ms), (1.0, row.worst_ms)] {
        let seen = delays[(delays.len() as f64 * share).ceil() as usize - 1];
        assert!((told.unwrap() - seen).abs() <= seen / 20.0, "{seen} ms at {share}: {row:?}");
    }

    assert!(world.neap(1, "history --all").lines().nth(2).unwrap().starts_with("lon "));
    let count =
        format!("neap_sla_delay_seconds_count{{far_site=\"lon\",class=\"games\"}} {}\n", record.len());
    assert!(world.neap(1, "metrics").contains(&count));
    assert!(world.try_neap(1, "sla lom").unwrap_err().contains("lom"));

    world.signal(1, Signal::SIGTERM);
    assert!(world.reap(1));
    world.start(1);
    world.converge();
    let Sla { rows, lacking, unsaved, .. } = sla(&world);
    assert!(
        rows.contains(&Row { lacking_minutes: rows[0].lacking_minutes, ..row }) && unsaved.is_none(),
        "{rows:?}"
    );
    assert!(lacking.iter().all(|it| matches!(it.reason, Reason::Down | Reason::HostLate)), "{lacking:?}");
}

#[test]
fn a_minute_in_which_packets_waited_unseen_for_a_paused_daemon_is_lacking() {
    let _together = together();
    let world = World::chain(2);
    let _load = Load::start(&world, 1, "10.9.0.2");
    world.pause(1);
    thread::sleep(Duration::from_millis(400));
    world.signal(1, Signal::SIGCONT);
    world.until("it says so", || sla(&world).lacking.iter().any(|it| it.reason == Reason::HostLate));
}

#[test]
fn the_wait_for_a_paused_daemon_is_part_of_the_delay_or_of_the_gap() {
    let _together = together();
    let world = World::chain(2);
    let _load = Load::start(&world, 1, "10.9.0.2");
    world.until("delays are measured", || sla(&world).rows.iter().any(|it| it.worst_ms.is_some()));
    // Gives the row after a pause, and how long that may have been on a busy machine.
    let pause = |ms| {
        let began = std::time::Instant::now();
        world.pause(1);
        thread::sleep(Duration::from_millis(ms));
        world.signal(1, Signal::SIGCONT);
        world.status(1).unwrap();
        let (most_ms, resumed) =
            (began.elapsed().as_secs_f64() * 1e3, jiff::Timestamp::now() + Duration::from_secs(1));
        world.until("the pause is reported", || sla(&world).awaited_since > Some(resumed));
        (sla(&world).rows.remove(0), most_ms)
    };
    let (row, most_ms) = pause(300);
    assert!(row.worst_ms.is_some_and(|it| (270.0..most_ms + 300.0).contains(&it)), "{most_ms} ms: {row:?}");
    // This one ends the tunnel's epoch. Each packet that it held must show as that late, or as lost.
    let (row, _) = pause(1000);
    let dropped = world.status(1).unwrap().counters.data;
    let dropped = dropped.stale_drops + dropped.no_route_drops;
    assert!(row.worst_ms >= Some(900.0) || dropped > 0, "{row:?}");
    assert!(
        row.lost + row.unknown_packets >= dropped * 9 / 10 && (dropped == 0 || row.loss != Some(0.0)),
        "{dropped} were dropped: {row:?}"
    );
    assert!(row.most_gap_ms >= Some(900.0) && row.longest_gap_ms.is_none_or(|it| it >= 900.0), "{row:?}");
}

/// Each datagram's fragments come to exactly one full read of the device.
#[test]
fn a_pause_after_a_full_read_of_the_device_is_no_delay() {
    let _alone = alone();
    let world = World::prepared(2, &[(1, 2)], |world| world.keep_state(1));
    world.until("the clocks are in step", || world.status(2).unwrap().uptime_s > 4.0);
    let [client, _server] =
        [1, 2].map(|node| world.within(node, || UdpSocket::bind("0.0.0.0:27000").unwrap()));
    world.signal(1, Signal::SIGSTOP);
    thread::sleep(Duration::from_millis(20));
    client.send_to(&[0; 49_000], "10.9.0.2:27000").unwrap();
    world.signal(1, Signal::SIGCONT);
    thread::sleep(Duration::from_secs(3));
    client.send_to(&[0], "10.9.0.2:27000").unwrap();
    let rows = || world.try_neap(1, "sla node2 --json").map_or(Vec::new(), |_| sla(&world).rows);
    world.until("all is reported", || rows().iter().any(|it| it.packets >= 38));
    assert!(rows().iter().all(|it| it.worst_ms < Some(1000.0)), "{:?}", rows());
}
