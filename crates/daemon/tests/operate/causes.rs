//! "Why was this game slow?" Each test stages one cause, and asks `neap history` at the game's ingress alone.
//!
//! The game runs from node 1 to node 4 and back. Node 5 is a bystander, beside node 2.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use neap_api::control::history::Direction::{self, Back, Out};
use neap_api::control::history::Event;
use neap_api::control::reading::TunnelReading;
use neap_cli::history::journey::{Journey, Sighting};
use neap_core::{Condition, DownReason};
use nix::sys::signal::Signal;

use crate::{Process, World, together};

const CHAIN: [(usize, usize); 4] = [(1, 2), (2, 3), (3, 4), (2, 5)];
/// The bystander now joins 2 and 4 too, but the game does not go that way until it must.
const RING: [(usize, usize); 5] = [(1, 2), (2, 3), (3, 4), (2, 5), (5, 4)];
const SERVER: &str = "10.9.0.4";

struct Game<'a> {
    world: &'a World,
    address: &'static str,
    since: Timestamp,
    /// A node and tunnel that may be overloaded too, as a result.
    narrow: Option<(u16, Option<&'static str>)>,
    _ping: Option<Process>,
}

impl<'a> Game<'a> {
    fn start(world: &'a World, address: &'static str) -> Self {
        let ping = world.spawn(1, &format!("exec ping -q -i 0.004 -s 100 {address}"));
        world.until("the game runs", || world.counters(1).delivered > 300);
        Self { world, address, since: Timestamp::now(), narrow: None, _ping: Some(ping) }
    }

    /// A game that is over.
    fn past(world: &'a World, since: Timestamp) -> Self {
        Self { world, address: SERVER, since, narrow: None, _ping: None }
    }

    fn ask(&self, options: &str) -> String {
        self.world.neap(1, &format!("history --all {}:9000 {options}", self.address))
    }

    fn journey(&self, time: &str) -> Journey {
        serde_json::from_str(&self.ask(&format!("--json {time}"))).unwrap()
    }

    /// Waits for the trouble at a node and perhaps its tunnel, on one way or on any, and checks the words for it.
    /// A busy machine may add stalls, but nothing else may be blamed.
    #[track_caller]
    fn blames(
        &self,
        place: (u16, Option<&str>),
        way: Option<Direction>,
        words: &str,
        is_it: impl Fn(&Event) -> bool,
    ) {
        let (since, mut troubles) = (format!("--since {}", self.since), Vec::new());
        let is_there = |it: &Sighting| (it.at.id, it.entry.tunnel.as_deref()) == place;
        self.world.until(words, || {
            thread::sleep(Duration::from_millis(300));
            troubles =
                self.journey(&since).along.into_iter().filter(|it| it.trouble && !it.standing).collect();
            troubles.iter().any(|it| is_there(it) && is_it(&it.entry.event))
        });
        let text = self.ask(&since);
        eprintln!("{text}");
        let found = troubles.iter().find(|it| is_there(it) && is_it(&it.entry.event)).unwrap();
        assert!(way.is_none() || found.way == way, "{found:?}");
        let listed = text.split_once("TROUBLE").unwrap().1;
        assert!(listed.lines().any(|it| it.contains(&format!(" node{} ", place.0)) && it.contains(words)));
        let needs_staging = |it: &&Sighting| {
            matches!(
                it.entry.event,
                Event::Overload { .. } | Event::Drain { .. } | Event::Anycast { .. } | Event::Stopped
            )
        };
        let is_staged =
            |it: &Sighting| is_there(it) || Some((it.at.id, it.entry.tunnel.as_deref())) == self.narrow;
        assert!(troubles.iter().filter(needs_staging).all(is_staged), "{troubles:?}");
    }
}

fn ring() -> World {
    let world = World::running(5, &RING);
    world.route_without(4, "to5");
    // So that it stays so, however noisy the delays are.
    world.neap(5, "drain --wait 0");
    world.until("the way is by 3", || {
        world.neap(2, "why node4").contains("All traffic, by to3")
            && world.neap(4, "why node1").contains("All traffic, by to3")
    });
    world
}

fn is_loss(event: &Event) -> bool {
    matches!(event, Event::Loss { .. })
}

#[test]
fn loss_on_the_last_hop_is_no_change_of_path_and_stays_the_answer_while_it_lasts() {
    let _together = together();
    let world = World::running(5, &CHAIN);
    let game = Game::start(&world, SERVER);
    world.firewall(4, "input", "iifname to3 numgen random mod 100 < 8 drop");
    game.blames((3, Some("to4")), Some(Out), "loss from", is_loss);
    let own = || game.ask("--local");
    world
        .until("the ingress has seen the metric rise", || own().contains("stayed, and the metric went from"));
    assert!(!own().contains("path changed"), "{}", own());

    let is_blamed = |time: String, standing| {
        game.journey(&time)
            .along
            .iter()
            .any(|it| it.trouble && it.standing == standing && is_loss(&it.entry.event))
    };
    assert!(is_blamed(format!("--since {}", Timestamp::now()), true));
    assert!(is_blamed(format!("--at {}", game.since), false));
    let before_the_start = game.ask("--at 1h");
    assert!(before_the_start.contains("No trouble was found, but the answer is incomplete."));
    assert!(before_the_start.contains("node3 has no history from before"), "{before_the_start}");
}

#[test]
fn loss_on_the_way_back_and_not_that_of_a_bystander() {
    let _together = together();
    let world = World::filtering_at(2, 5, &CHAIN);
    let (game, _other) = (Game::start(&world, SERVER), world.spawn(2, "exec ping -q -i 0.004 10.9.0.5"));
    world.firewall(5, "input", "iifname to2 numgen random mod 100 < 8 drop");
    world.until("the bystander's loss is known", || {
        world.neap(2, "history --all --tunnel to5").contains("loss from")
    });
    world.firewall(2, "input", "iifname to3 numgen random mod 100 < 8 drop");
    game.blames((3, Some("to2")), Some(Back), "loss from", is_loss);
    assert!(!game.ask("").contains("node5"));
}

/// Makes the tunnel from `owner` narrow, and overloads it from one node to another. The flood must be named first.
fn overload(owner: usize, next: usize, from: usize, to: usize, way: Direction) {
    let _together = together();
    let world = World::running(5, &CHAIN);
    world.run(owner, &format!("tc qdisc add dev to{next} root tbf rate 3mbit burst 4kb latency 50ms"));
    let game = Game::start(&world, SERVER);
    let flood = world.iperf3(from, to, &format!("10.9.0.{to}"), 5201, "-u -b 6M -l 1000 -t 90");
    let words = format!("heaviest: node{from} to node{to} at ");
    let is_whole = |event: &Event| {
        matches!(event, Event::Overload { offered_mbit, capacity_mbit, senders, .. }
            if *offered_mbit > 5.0 && *capacity_mbit < 4.5 && senders.len() == 2 && senders[0].mbit > 4.0)
    };
    game.blames((owner as u16, Some(&format!("to{next}"))), Some(way), &words, is_whole);
    world.until("the map shows the loss", || {
        let map = world.neap(1, "map --full");
        let loss =
            |line: &str| line.split_whitespace().find_map(|it| it.strip_suffix('%')?.parse::<f64>().ok());
        map.lines().any(|line| {
            line.contains("overloaded") && loss(line).is_some_and(|it| (35.0..75.0).contains(&it))
        })
    });
    drop(flood);
    world.until("it is over", || game.ask("").contains("has room again"));
    assert!(!game.ask("").contains("is dropped"), "only drops that were counted are told");
}

#[test]
fn a_bystander_overloads_a_middle_hop() {
    overload(2, 3, 5, 3, Out);
}

#[test]
fn a_bystander_overloads_the_way_back() {
    overload(3, 2, 3, 5, Back);
}

#[test]
fn loss_on_a_hop_that_only_a_detour_takes() {
    let _together = together();
    let world = World::filtering_at(3, 4, &[(1, 4), (1, 2), (2, 3), (3, 4)]);
    world.route_without(1, "to2");
    world.run(1, "tc qdisc add dev to4 root tbf rate 4mbit burst 4kb latency 50ms");
    let _flood = world.iperf3(1, 4, SERVER, 5201, "-u -b 500k -P 12 -l 500 -t 90");
    world.until("flows are on the detour", || world.neap(1, "flows").contains("node2 > node3 > node4"));
    // Flows can leave before the capacity is known, and the history then has only their move and no overload.
    world.until("the overload is over", || {
        let (peers, told) = (world.peers(1), world.neap(1, "history --all --tunnel to4"));
        let has_room =
            peers.iter().any(|it| it.interface == "to4" && it.load_mbit < 3.8 && it.queue_ms < 5.0);
        let has_settled = world.status(1).unwrap().uptime_s > 5.0;
        told.contains("has room again") || has_room && has_settled && !told.contains("offered")
    });
    let game = Game { narrow: Some((1, Some("to4"))), ..Game::start(&world, SERVER) };
    world.firewall(3, "input", "iifname to2 numgen random mod 100 < 8 drop");
    game.blames((2, Some("to3")), Some(Out), "loss from", is_loss);
}

#[test]
fn a_silent_cut_is_not_taken_for_a_faster_path() {
    let _together = together();
    let world = ring();
    let game = Game::start(&world, SERVER);
    world.firewall(4, "input", "iifname to3 drop");
    world.firewall(3, "input", "iifname to4 drop");
    let is_down = |it: &Event| *it == Event::Down { reason: DownReason::Silent };
    game.blames((3, Some("to4")), Some(Out), "down: it went silent", is_down);
    assert!(!game.ask(&format!("--since {}", game.since)).contains("faster path"));
}

/// With a way round of about equal length, traffic leaves before the tunnel is given up.
#[test]
fn a_cut_that_traffic_evades_at_once_is_not_either() {
    let _together = together();
    let world = World::running(4, &[(1, 2), (2, 4), (1, 3), (3, 4)]);
    let game = Game::start(&world, SERVER);
    // Noise moves the route now and then in its first seconds, so the relay is picked and silenced in one moment.
    let relay = usize::from(world.peers(1).iter().max_by_key(|it| it.routes).unwrap().neighbour_id.unwrap());
    world.pause(relay);
    let game = Game { since: Timestamp::now() - SignedDuration::from_millis(20), ..game };
    game.blames((1, Some(&format!("to{relay}"))), None, "down: ", |it| matches!(it, Event::Down { .. }));
    let text = game.ask(&format!("--local --since {}", game.since));
    assert!(text.contains(&format!("lost or fell silent: from node{relay} > ")), "{text}");
}

#[test]
fn a_relay_crashes() {
    let _together = together();
    let mut world = World::prepared(5, &CHAIN, |world| world.keep_state(3));
    let since = Game::start(&world, SERVER).since;
    world.crash(3);
    world.until("it is missed", || world.status(1).unwrap().reachable == 2);
    Game::past(&world, since)
        .blames((2, Some("to3")), Some(Out), "down: it went silent", |it| matches!(it, Event::Down { .. }));
    assert!(world.neap(1, "history node4").contains("Nothing from node3: it is unreachable."));
    world.start(3);
    world.converge();
    let game = Game::past(&world, since);
    game.blames((3, None), None, "started", |it| matches!(it, Event::Started { .. }));
}

#[test]
fn a_relay_is_drained() {
    let _together = together();
    let world = ring();
    let game = Game::start(&world, SERVER);
    world.neap(3, "drain --force --wait 0");
    game.blames((3, None), None, "drained", |it| *it == Event::Drain { drained: true });
}

#[test]
fn the_service_moves_to_another_anycast_node() {
    let _together = together();
    let with_service = |config: &str| config.replace("addresses = [", "addresses = ['10.9.9.9', ");
    let world = World::running(5, &CHAIN);
    let plain = world.read(5, "toml");
    world.reload(5, &with_service(&plain)).unwrap();
    world.until("5 serves it", || world.routes_to(1, "10.9.9.9"));
    // So that 5 keeps it, however noisy the delays are.
    world.reload(4, &format!("drained = true\n{}", with_service(&world.read(4, "toml")))).unwrap();
    world.until("4 stands by", || world.neap(1, "why 10.9.9.9").contains("So does node4"));
    let game = Game::start(&world, "10.9.9.9");
    world.reload(5, &plain).unwrap();
    let words = "now served by node4, and no longer by node5";
    game.blames((1, None), Some(Out), words, |it| matches!(it, Event::Anycast { .. }));
}

#[test]
fn a_relay_is_short_of_processor_time() {
    let _together = together();
    let world = World::running(5, &CHAIN);
    let game = Game::start(&world, SERVER);
    let (starving, fed) = mpsc::channel::<()>();
    let daemon = world.thread(3, "neap");
    thread::spawn(move || {
        while fed.try_recv() == Err(mpsc::TryRecvError::Empty) {
            for (signal, ms) in [(Signal::SIGSTOP, 35), (Signal::SIGCONT, 10)] {
                let _ = nix::sys::signal::kill(daemon, signal);
                thread::sleep(Duration::from_millis(ms));
            }
        }
    });
    game.blames((3, None), None, "for a processor", |it| matches!(it, Event::HostDelay { .. }));
    drop(starving);
}

#[test]
fn other_peoples_traffic_fills_a_queue_under_the_tunnel() {
    let _together = together();
    let world = World::prepared(5, &CHAIN, |world| {
        world.run(2, "ip address add 192.168.23.2/24 dev to3");
        world.run(3, "ip address add 192.168.23.3/24 dev to2");
        world.run(2, "tc qdisc add dev to3 root tbf rate 20mbit burst 16kb latency 100ms");
    });
    let game = Game::start(&world, SERVER);
    // The kernel lets each stream put only a few packets into its own host's queue.
    let _other = world.iperf3(2, 3, "192.168.23.3", 5201, "-P 8 -t 90");
    game.blames(
        (2, Some("to3")),
        None,
        "queue from",
        |it| matches!(it, Event::Queue { to_ms, .. } if *to_ms > 8.0),
    );
}

#[test]
fn a_firewall_drops_the_games_packets_and_passes_hellos() {
    let _together = together();
    let world = World::filtering_at(3, 5, &CHAIN);
    let game = Game::start(&world, SERVER);
    world.firewall(3, "input", "iifname to2 meta l4proto udp @th,64,1 1 drop");
    let is_lossy = |it: &Event| matches!(it, Event::Condition { condition: Condition::Lossy, .. });
    game.blames((2, Some("to3")), Some(Out), "of some packets", is_lossy);
}

#[test]
fn the_path_under_a_tunnel_grows_longer() {
    let _together = together();
    let mut world = World::new(4, &CHAIN[..2]);
    CHAIN[..2].iter().for_each(|&(a, b)| world.plug(a, b));
    let delay_ms = world.plug_delayed(3, 4, 1);
    (1..=4).for_each(|node| world.start(node));
    world.converge();
    let game = Game::start(&world, SERVER);
    delay_ms.store(40, Relaxed);
    let is_step = |it: &Event| matches!(it, Event::Delay { to_ms, .. } if (30.0..60.0).contains(to_ms));
    game.blames((3, Some("far4")), Some(Out), "delay ", is_step);
    // A busy machine may add short queues.
    let is_queue = |it: &Sighting| matches!(it.entry.event, Event::Queue { to_ms: 30.0.., .. });
    let Journey { along, .. } = game.journey(&format!("--since {}", game.since));
    assert!(!along.iter().any(|it| it.entry.tunnel.as_deref() == Some("far4") && is_queue(it)), "{along:?}");
}

fn reads(is_it: fn(&TunnelReading) -> bool) -> impl Fn(&Event) -> bool {
    move |event| matches!(event, Event::TunnelReading { reading, .. } if is_it(reading))
}

#[test]
fn a_spike_and_a_loss_that_make_no_step_show_in_the_readings() {
    let _together = together();
    let mut world = World::new(4, &CHAIN[..2]);
    CHAIN[..2].iter().for_each(|&(a, b)| world.plug(a, b));
    let delay_ms = world.plug_delayed(3, 4, 1);
    world.let_firewall_see_transit(2);
    (1..=4).for_each(|node| world.start(node));
    world.converge();
    let game = Game::start(&world, SERVER);
    world.firewall(2, "input", "iifname to1 numgen inc mod 200 == 0 drop");
    delay_ms.store(60, Relaxed);
    thread::sleep(Duration::from_millis(800));
    delay_ms.store(1, Relaxed);
    game.blames((3, Some("far4")), Some(Out), "a round trip of", reads(|it| it.excess_ms > 100.0));
    game.blames((1, Some("to2")), Some(Out), " packets", reads(|it| (0.001..0.01).contains(&it.loss)));
    assert!(world.counters(1).lost_in_tunnels > 0);
    assert!(game.ask("").contains("WORST DELAY"));
}

#[test]
fn the_far_end_refuses_the_games_source() {
    let _together = together();
    let world = World::running(4, &CHAIN[..3]);
    let game = Game::start(&world, SERVER);
    world.run(1, "ip address add 192.0.2.77/32 dev lo");
    let _refused = world.spawn(1, &format!("exec ping -q -i 0.02 -I 192.0.2.77 {SERVER}"));
    let is_told = |it: &Event| matches!(it, Event::HostReading { reading, .. } if reading.refused >= 20);
    game.blames((4, None), None, "refused for their addresses or rules: ", is_told);
    let other = world.neap(1, "history --all fd00:9::4");
    assert!(!other.contains("refused for") && !other.contains("packets dropped"), "{other}");
}

#[test]
fn bulk_fills_a_tunnel() {
    let _together = together();
    let world = World::running(4, &CHAIN[..3]);
    world.run(2, "tc qdisc add dev to3 root tbf rate 10mbit burst 4kb latency 50ms");
    let game = Game { narrow: Some((2, Some("to3"))), ..Game::start(&world, SERVER) };
    let _bulk = world.iperf3(2, 3, "10.9.0.3", 5201, "-P 4 -t 90");
    game.blames((2, Some("to3")), Some(Out), "% full, at", reads(TunnelReading::is_full));
}

#[test]
fn the_ingress_stalls_and_its_device_overflows() {
    let _together = together();
    let world = World::running(4, &CHAIN[..3]);
    let game = Game::start(&world, SERVER);
    world.run(1, "ip link set neap0 txqueuelen 10");
    let dropped = || {
        let shown: serde_json::Value =
            serde_json::from_str(&world.run(1, "ip -s -j link show neap0")).unwrap();
        shown[0]["stats64"]["tx"]["dropped"].as_u64().unwrap()
    };
    world.pause(1);
    world.run(1, &format!("bash -c 'for _ in {{1..100}}; do echo > /dev/udp/{SERVER}/9; done'"));
    let lost = dropped();
    world.signal(1, Signal::SIGCONT);
    let counted = world.counters(1).device_drops;
    assert!(lost >= 90 && (lost..=dropped()).contains(&counted), "{counted} of {lost}");
    let is_told = |it: &Event| matches!(it, Event::HostReading { reading, .. } if reading.dropped >= 90);
    game.blames((1, None), None, "packets dropped: ", is_told);
}

#[test]
fn loss_by_another_gateway_of_either_network_is_no_all_clear() {
    let _together = together();
    let mut world = World::new(3, &[(1, 2), (1, 3)]);
    for gateway in [2, 3] {
        world.plug(1, gateway);
        world.run(
            gateway,
            "ip link add lan type veth peer name machine; ip link set machine up; ip link set lan up",
        );
        world.run(gateway, &format!("ip address add 10.7.0.{gateway}/24 dev lan"));
        world.configure(gateway, "announce = ['10.7.0.0/24']");
    }
    (1..=3).for_each(|node| world.start(node));
    world.converge();
    world.neap(3, "drain --force --wait 0");
    world.until("node 2 serves the network", || world.attempt(1, "ping -c1 -W1 10.7.0.2").is_ok());
    let since = Timestamp::now();
    let _replies = world.spawn(3, "exec ping -q -i 0.004 -I 10.7.0.3 10.9.0.1");
    world.firewall(1, "input", "iifname to3 numgen random mod 100 < 8 drop");
    for (node, destination) in [(1, "10.7.0.9"), (2, "10.9.0.1")] {
        world.until("the other gateway is named", || {
            let answer = world.neap(node, &format!("history {destination} --json --since {since}"));
            let Journey { along, gaps, .. } = serde_json::from_str(&answer).unwrap();
            // A busy machine may give the usual way a trouble, which is no all-clear either.
            along.iter().any(|it| it.trouble) || gaps.iter().any(|it| it.ends_with("ask on node3."))
        });
    }
}
