//! Flows that send a burst every few seconds, and so seem to have ended for most of the time.

use neap_core::{Span, Time};

use crate::network::Network;
use crate::restarts::narrow;

/// The way by node 2 becomes far shorter, but has no room for the load that keeps the vector on the direct tunnel.
#[test]
fn flows_that_send_in_bursts_take_a_far_shorter_path() {
    let slow_flows = |pause: Span| {
        let mut network = Network::new(3, &[(2, 3)]);
        network.plug_delayed(&[(1, 3, 30), (1, 2, 50)]);
        narrow(&mut network, 1, 2, 3.0, 50);
        network.start_all();
        network.load(1, 3, "10.9.0.3", 1, 4.0);
        let flows = [(); 6].map(|()| network.stream(1, 3, 4));
        flows.into_iter().for_each(|it| network[it].every = Span::millis(10));
        for turn in 0..140 {
            if turn == 15 {
                network.wire(1, 2).delay = Span::millis(1);
                network.wire(2, 1).delay = Span::millis(1);
            }
            network[flows[turn % 6]].next = network.now + pause;
            network.run_for(Span::millis(600));
        }
        flows
            .iter()
            .filter(|&&it| network[it].arrived.values().last().unwrap().delay > Span::millis(20))
            .count()
    };
    assert_eq!(slow_flows(Span::ZERO), 0);
    assert_eq!(slow_flows(Span::millis(3550)), 0);
}

/// A flow's bursts: how many packets of 1,200 bytes each has, the gap between those, and the pause before the next.
#[derive(Clone, Copy, Debug)]
struct Pattern(u64, Span, Span);

/// The first is 120 kB at 6 Mbit/s every 5.3 s. All overflow a line of 2 Mbit/s, and none fills it on average.
const PATTERNS: [Pattern; 6] = [
    Pattern(100, Span(1600), Span::millis(5140)),
    Pattern(100, Span(1600), Span::millis(1540)),
    Pattern(100, Span(1600), Span::millis(9100)),
    Pattern(60, Span(1000), Span::millis(3240)),
    Pattern(40, Span(250), Span::millis(260)),
    Pattern(400, Span(2500), Span::millis(3700)),
];

/// Node 1 reaches node 3 directly, or by node 2 over a line of `mbit`. Node 4 lies behind node 1.
struct Case {
    from: usize,
    mbit: f64,
    direct_ms: u64,
    /// When the way by node 2 becomes far shorter, or zero if it always was.
    shortens_s: u64,
    /// A steady load that is too much for the line, and so keeps the vector off it.
    has_load: bool,
}

impl Case {
    const SHORTCUT: Self = Self { from: 1, mbit: 2.0, direct_ms: 30, shortens_s: 12, has_load: false };

    /// The packets lost between these two seconds, and the delay of the last one.
    fn play(&self, Pattern(packets, every, pause): Pattern, [from_s, until_s]: [u64; 2]) -> (usize, Span) {
        let mut network = Network::new(4, &[(2, 3), (4, 1)]);
        network.plug_delayed(&[
            (1, 3, self.direct_ms),
            (1, 2, if self.shortens_s == 0 { 1 } else { self.direct_ms + 20 }),
        ]);
        narrow(&mut network, 1, 2, self.mbit, 50);
        network.start_all();
        network.converge();
        if self.has_load {
            network.load(1, 3, "10.9.0.3", 1, 3.0);
        }
        let (flow, began, mut excused) = (network.stream(self.from, 3, 1200), network.now, 0);
        network[flow].every = every;
        let lost = |network: &Network| network[flow].sent.len() - network[flow].arrived_since(0).count();
        while network.now - began < Span::secs(until_s) {
            if network.now - began >= Span::secs(self.shortens_s) {
                [(1, 2), (2, 1)].into_iter().for_each(|(a, b)| network.wire(a, b).delay = Span::millis(1));
            }
            network.run_for(every * packets);
            network[flow].next = network.now + pause + every;
            network.run_for(pause);
            if network.now - began < Span::secs(from_s) {
                excused = lost(&network);
            }
        }
        (lost(&network) - excused, network[flow].arrived.values().last().unwrap().delay)
    }

    fn loses_nothing(&self, during_s: [u64; 2]) {
        assert_eq!(PATTERNS.map(|pattern| self.play(pattern, during_s).0), [0; PATTERNS.len()]);
    }
}

#[test]
fn no_flow_is_moved_onto_a_line_that_its_bursts_overflow() {
    Case::SHORTCUT.loses_nothing([0, 100]);
}

#[test]
fn for_a_great_gain_only_short_bursts_try_it_and_they_give_it_up() {
    let far = Case { direct_ms: 200, ..Case::SHORTCUT };
    assert_eq!([0, 1, 2, 5].map(|it| far.play(PATTERNS[it], [0, 100]).0), [0; 4]);
    assert_eq!([3, 4].map(|it| far.play(PATTERNS[it], [260, 340]).0), [0; 2]);
}

#[test]
fn nor_does_a_relay_move_it_there() {
    Case { from: 4, ..Case::SHORTCUT }.loses_nothing([0, 100]);
}

#[test]
fn nor_does_it_get_a_detour_there() {
    Case { has_load: true, ..Case::SHORTCUT }.loses_nothing([0, 60]);
}

#[test]
fn a_flow_takes_a_shortcut_that_has_room_for_its_bursts() {
    for pattern in PATTERNS {
        let (lost, delay) = Case { mbit: 20.0, ..Case::SHORTCUT }.play(pattern, [0, 50]);
        assert!(lost == 0 && delay < Span::millis(20), "{pattern:?}: {lost} lost, {delay:?}");
    }
}

#[test]
fn a_flow_leaves_the_shortest_path_for_good_if_its_bursts_overflow_that() {
    [1, 4]
        .into_iter()
        .for_each(|from| Case { from, shortens_s: 0, ..Case::SHORTCUT }.loses_nothing([30, 170]));
}

#[test]
#[should_panic(expected = "known issue: bursts are forgotten after 10 s")]
fn so_it_does_if_its_bursts_are_rare() {
    let case = Case { shortens_s: 0, ..Case::SHORTCUT };
    let lost = |Pattern(packets, every, _)| case.play(Pattern(packets, every, Span::secs(15)), [60, 170]).0;
    assert_eq!(PATTERNS.map(lost), [0; PATTERNS.len()], "known issue: bursts are forgotten after 10 s");
}

/// A video flow sends 30 packets a second, and a key frame of so many packets every 2 s. Its way by node 2 is a line of
/// 4 Mbit/s, which takes `at_first_ms` and from 12 s on 1 ms.
#[derive(Clone, Copy, Debug)]
struct Video {
    key_frame: u64,
    direct_ms: u64,
    at_first_ms: u64,
    queue_ms: u64,
    from: usize,
    /// A steady flow of 500 small packets a second shares its route.
    has_company: bool,
    /// The share that the line loses by chance.
    loss: f64,
    is_protected: bool,
    /// Its sender restarts after so many key frames.
    restart: Option<u64>,
}

impl Video {
    const FAR: Self = Self {
        key_frame: 38,
        direct_ms: 200,
        at_first_ms: 300,
        queue_ms: 200,
        from: 1,
        has_company: false,
        loss: 0.0,
        is_protected: false,
        restart: None,
    };

    /// The median delay at the end, the number of key frames that were not whole, and the sender's changes.
    fn play(self, seconds: u64) -> (Span, usize, String) {
        let mut network = Network::new(4, &[(2, 3), (4, 1)]);
        network.plug_delayed(&[(1, 3, self.direct_ms), (1, 2, self.at_first_ms)]);
        narrow(&mut network, 1, 2, 4.0, self.queue_ms);
        if self.loss > 0.0 {
            network.lose_at_random(1, 2, self.loss);
        }
        if self.is_protected {
            network[self.from].config +=
                "[[class]]\nname = 'video'\nmatch = [{ ports = [5000] }]\nprotect = true\n";
        }
        network.start_all();
        network.run_for(Span::secs(10));
        if self.has_company {
            let steady = network.stream(self.from, 3, 40);
            network[steady].every = Span::millis(2);
        }
        let flow = network.stream(self.from, 3, 1200);
        for frame in 0..seconds / 2 {
            if Some(frame) == self.restart {
                network[flow].next = Time::NEVER;
                network.restart(self.from);
            }
            if frame == 6 {
                [(1, 2), (2, 1)].into_iter().for_each(|(a, b)| network.wire(a, b).delay = Span::millis(1));
            }
            for (packets, every) in [(self.key_frame, Span(20)), (60, Span::millis(33))] {
                (network[flow].next, network[flow].every) = (network.now + every, every);
                network.run_for(every * packets);
            }
        }
        let sent = network[flow].sent.len();
        network.run_for(Span::secs(1));
        let arrival = |number| network[flow].arrived.get(&number);
        let mut delays = Vec::from_iter((sent - 500..sent).filter_map(arrival).map(|it| it.delay));
        delays.sort();
        let mut damaged = Vec::from_iter((0..sent).filter(|&it| arrival(it).is_none()));
        damaged.dedup_by_key(|it| *it as u64 / (self.key_frame + 60));
        (delays[delays.len() / 2], damaged.len(), network[self.from].change_log.clone())
    }

    /// It is on the short way, unless that has lately passed for overloaded. It never leaves for another reason.
    fn is_fast_and_whole(self) {
        let (delay, damaged, changes) = self.play(140);
        let slow_way = if self.from == 1 { " 3" } else { " 1,3" };
        let left =
            Vec::from_iter(changes.lines().filter(|it| it.contains("detour 3") && it.ends_with(slow_way)));
        let is_fast = delay < Span::millis(20) || !left.is_empty();
        let is_only_shed = left.iter().all(|it| it.contains("spill"));
        assert!(is_fast && is_only_shed && damaged == 0, "{self:?}: {delay:?}, {damaged} damaged\n{changes}");
    }

    /// It may lose packets for one hold, and for as long as the way out takes to be measured.
    fn ends_on_the_far_way(self) {
        let (delay, damaged, _) = self.play(300);
        let is_far = delay >= Span::millis(self.direct_ms);
        assert!(is_far && damaged < 50, "{self:?}: {delay:?}, {damaged} damaged");
    }
}

#[test]
fn a_flow_takes_a_far_shorter_path_on_which_its_bursts_only_queue() {
    [10, 38, 50].into_iter().for_each(|key_frame| Video { key_frame, ..Video::FAR }.is_fast_and_whole());
    Video { from: 4, has_company: true, ..Video::FAR }.is_fast_and_whole();
}

#[test]
fn a_flow_stays_on_a_far_shorter_path_on_which_its_bursts_only_queue() {
    let near = Video { direct_ms: 45, at_first_ms: 1, ..Video::FAR };
    [10, 38, 50].into_iter().for_each(|key_frame| Video { key_frame, ..near }.is_fast_and_whole());
    Video { from: 4, has_company: true, ..near }.is_fast_and_whole();
}

#[test]
#[should_panic(expected = "known issue: the queue of a burst passes for an overload")]
fn nor_is_it_shed_from_there() {
    for key_frame in 36..56 {
        let (_, damaged, changes) =
            Video { key_frame, direct_ms: 45, at_first_ms: 1, ..Video::FAR }.play(140);
        assert!(!changes.contains("spill"), "known issue: the queue of a burst passes for an overload");
        assert_eq!(damaged, 0);
    }
}

/// The two tests of flows whose bursts only queue, with no allowance for being shed.
#[test]
#[should_panic(expected = "known issue: a flow that was shed ends on the slow way")]
fn so_it_always_ends_on_the_short_way() {
    for key_frame in [10].into_iter().chain(38..58) {
        for (direct_ms, at_first_ms) in [(200, 300), (45, 1)] {
            let video = Video { key_frame, direct_ms, at_first_ms, ..Video::FAR };
            let (delay, damaged, changes) = video.play(140);
            let issue =
                if changes.contains("spill") { "known issue: a flow that was shed" } else { "a flow" };
            assert!(delay < Span::millis(20), "{issue} ends on the slow way: {video:?}");
            assert!(damaged == 0 || key_frame > 50, "{video:?}");
        }
    }
}

#[test]
fn a_flow_gives_up_a_far_shorter_path_for_good_if_that_loses_its_bursts() {
    let shallow = Video { queue_ms: 50, ..Video::FAR };
    shallow.ends_on_the_far_way();
    Video { from: 4, has_company: true, ..shallow }.ends_on_the_far_way();
}

#[test]
#[should_panic(expected = "known issue: every line is taken to queue for 50 ms")]
fn small_bursts_leave_a_line_with_a_still_smaller_queue() {
    for key_frame in 13..25 {
        let (delay, damaged, _) = Video { key_frame, queue_ms: 15, at_first_ms: 1, ..Video::FAR }.play(200);
        assert!(delay < Span::millis(210));
        assert!(damaged < 50, "known issue: every line is taken to queue for 50 ms");
    }
}

#[test]
fn a_protected_flow_tries_no_such_path() {
    let (_, damaged, changes) = Video { queue_ms: 30, is_protected: true, ..Video::FAR }.play(140);
    assert_eq!(damaged, 0, "{changes}");
}

#[test]
#[should_panic(expected = "known issue: a restart forgets a failed trial")]
fn a_restart_repeats_no_trial() {
    let [once, again] =
        [None, Some(110)].map(|restart| Video { queue_ms: 30, restart, ..Video::FAR }.play(300).1);
    assert!(again < once + 5, "known issue: a restart forgets a failed trial");
}

#[test]
fn so_it_does_where_it_began() {
    let shallow = Video { queue_ms: 50, at_first_ms: 1, ..Video::FAR };
    shallow.ends_on_the_far_way();
    Video { direct_ms: 45, has_company: true, ..shallow }.ends_on_the_far_way();
}

#[test]
#[should_panic(expected = "known issue: a flow's loss is priced by its share of the stream")]
fn so_it_does_beside_a_steady_flow_if_the_other_way_is_far_longer() {
    let (delay, damaged, _) =
        Video { queue_ms: 50, at_first_ms: 1, has_company: true, ..Video::FAR }.play(300);
    let is_whole = delay < Span::millis(210) && damaged < 75;
    assert!(is_whole, "known issue: a flow's loss is priced by its share of the stream: {damaged} damaged");
}

#[test]
#[should_panic(expected = "known issue: only a flow's own bursts can show how deep a queue is")]
fn no_flow_loses_packets_by_trying_a_shorter_path() {
    let (delay, damaged, _) = Video { queue_ms: 50, ..Video::FAR }.play(140);
    assert!(delay < Span::millis(210));
    assert_eq!(damaged, 0, "known issue: only a flow's own bursts can show how deep a queue is");
}

#[test]
#[should_panic(expected = "known issue: a small gain is worth no trial")]
fn a_flow_whose_bursts_would_only_queue_takes_a_path_that_gains_under_50_ms() {
    let video = |key_frame| Video { key_frame, direct_ms: 45, at_first_ms: 70, ..Video::FAR };
    video(10).is_fast_and_whole();
    let (delay, damaged, changes) = video(50).play(140);
    assert_eq!(damaged, 0);
    assert!(
        delay < Span::millis(20) || changes.contains("spill"),
        "known issue: a small gain is worth no trial"
    );
}

#[test]
#[should_panic(expected = "known issue: a line's own loss passes for that of the bursts")]
fn a_flow_whose_bursts_only_queue_keeps_a_far_shorter_path_that_loses_a_little() {
    let delay = |key_frame| Video { key_frame, has_company: true, loss: 0.006, ..Video::FAR }.play(260).0;
    assert!(delay(10) < Span::millis(20));
    assert!(delay(38) < Span::millis(20), "known issue: a line's own loss passes for that of the bursts");
}
