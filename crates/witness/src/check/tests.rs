//! A made-up record that keeps every promise, and for each check a doctored copy that it alone must catch.
//!
//! One flow goes from `a` to `d` by `b` in 20 ms; the way by `c` takes 60. `b` is down from 20 to 40 s.

use std::ops::Range;

use super::*;
use crate::payload::tracer_destination;
use crate::plan::{Node, Tunnel};
use crate::record::Event;
use crate::time::{Micros, SECOND};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const D: usize = 3;
const MS: Micros = 1000;

pub fn plan() -> Plan {
    let text = r#"
        node = [
            { name = "a", overlay = "10.0.0.1", underlay = "192.0.2.1" },
            { name = "b", overlay = "10.0.0.2", underlay = "192.0.2.2" },
            { name = "c", overlay = "10.0.0.3", underlay = "192.0.2.3" },
            { name = "d", overlay = "10.0.0.4", underlay = "192.0.2.4" },
        ]
        tunnel = [{ a = "a", b = "b" }, { a = "b", b = "d" }, { a = "a", b = "c" }, { a = "c", b = "d" }]
        udp = [{ from = ["a"], to = ["d"], bytes = 100, per_second = 1 }]
    "#;
    Plan::parse(text).unwrap()
}

struct Run {
    plan: Plan,
    faults: String,
    records: Vec<Record>,
}

impl Run {
    /// In the `slow` seconds the flow goes by `c` though it need not, and in the `dark` ones it is lost.
    fn new(slow: Range<i64>, dark: Range<i64>) -> Self {
        let mut run = Self {
            plan: plan(),
            faults: r#"fault = [{ what = "pause", from = 20, until = 40, down = ["b"] }]"#.into(),
            records: (A..=D).map(|node| Record { node, events: vec![] }).collect(),
        };
        for second in 0..200 {
            let sent = second * SECOND;
            for (a, b, ms) in [(A, B, 10), (B, D, 10), (A, C, 30), (C, D, 30)] {
                run.add(b, sent + ms * MS, Event::Beacon { from: a, sent });
                run.add(a, sent + ms * MS, Event::Beacon { from: b, sent });
            }
            run.add(A, sent, Event::Sent { flow: 0 });
            let (via, ms) =
                if slow.contains(&second) || (20..40).contains(&second) { (C, 60) } else { (B, 20) };
            if !dark.contains(&second) {
                run.add(D, sent + ms * MS, Event::Got { flow: 0, sent, relays: 1 });
                run.add(A, sent + ms * MS, Event::Hop { flow: 0, sent, ttl: 1, node: via });
                run.add(D, sent + ms * MS, Event::Hop { flow: 0, sent, ttl: 2, node: D });
            }
        }
        run.add(B, 70 * SECOND, Event::Tracer { from: A, source: A });
        run.add(D, 70 * SECOND, Event::Tracer { from: B, source: A });
        run.add(A, 40 * SECOND, Event::Resumed { from: B, after: 45 * MS });
        run.add(A, 50 * SECOND, Event::Sealed { packets: 1000 });
        run
    }

    fn honest() -> Self {
        Self::new(0..0, 20..21)
    }

    fn add(&mut self, node: usize, at: Micros, event: Event) {
        let events = &mut self.records[node].events;
        events.insert(events.partition_point(|(then, _)| *then <= at), (at, event));
    }

    fn with(mut self, node: usize, at: Micros, event: Event) -> Self {
        self.add(node, at, event);
        self
    }

    /// Has the small marked packets cross between `a` and `b`, each way, throughout these milliseconds.
    fn passing_marks(self, millis: Range<Micros>) -> Self {
        millis.step_by(100).fold(self, |run, ms| {
            run.with(A, ms * MS, Event::Marked { from: B }).with(B, ms * MS, Event::Marked { from: A })
        })
    }

    /// Adds a packet to the flow.
    fn packet(self, sent: Micros, delay: Micros, relays: u8) -> Self {
        self.with(A, sent, Event::Sent { flow: 0 }).with(
            D,
            sent + delay,
            Event::Got { flow: 0, sent, relays },
        )
    }

    /// Replaces the flow in these seconds with 20 packets a second and no probes. `fate` takes the time of sending, and
    /// gives the delay and the relays of a packet that arrives.
    fn stream(mut self, seconds: Range<i64>, fate: impl Fn(Micros) -> Option<(Micros, u8)>) -> Self {
        let during = seconds.start * SECOND..seconds.end * SECOND;
        for record in &mut self.records {
            record.events.retain(|(at, event)| match event {
                Event::Sent { .. } => !during.contains(at),
                Event::Got { sent, .. } | Event::Hop { sent, .. } => !during.contains(sent),
                _ => true,
            });
        }
        for sent in during.step_by(50 * MS as usize) {
            self = match fate(sent) {
                Some((delay, relays)) => self.packet(sent, delay, relays),
                None => self.with(A, sent, Event::Sent { flow: 0 }),
            };
        }
        self
    }

    fn findings(&self) -> Vec<Finding> {
        all(&self.plan, &self.plan.parse_faults(&self.faults).unwrap(), &self.records)
    }

    #[track_caller]
    fn breaks(&self, promises: &[&str]) {
        let findings = self.findings();
        let broken: Vec<_> = findings.iter().filter(|f| !f.breaches.is_empty()).map(|f| f.promise).collect();
        assert_eq!(broken, promises);
        assert_eq!(exit_code(&findings), u8::from(!promises.is_empty()));
    }
}

#[test]
fn an_honest_record_passes_and_an_empty_or_partial_one_does_not() {
    let mut run = Run::honest();
    run.breaks(&[]);
    run.records.remove(C);
    assert_eq!(exit_code(&run.findings()), 3);
    run.records.clear();
    assert!(run.findings().iter().all(|finding| !finding.judged));
}

#[test]
fn a_revisit_is_caught_by_tracer_ttl_or_probes() {
    Run::honest().with(A, 70 * SECOND + MS, Event::Tracer { from: B, source: A }).breaks(&["loop freedom"]);
    Run::honest().packet(70_500 * MS, 40 * MS, 3).breaks(&["loop freedom"]);
    let back = |run: Run, sent| run.with(A, sent, Event::Hop { flow: 0, sent, ttl: 3, node: A });
    back(Run::honest(), 70 * SECOND).breaks(&[]);
    back(back(Run::honest(), 70 * SECOND), 71 * SECOND).breaks(&["loop freedom"]);
}

#[test]
fn padding_of_a_tracers_size_is_no_revisit_but_a_tracer_that_arrives_after_one_is() {
    // In this slot `a` sends its tracer to `d`.
    let crossing = |steps: &[[usize; 2]]| {
        let step =
            |run: Run, &[from, to]: &[usize; 2]| run.with(to, 80_100 * MS, Event::Tracer { from, source: A });
        steps.iter().fold(Run::honest(), step)
    };
    crossing(&[[A, B], [B, D], [D, B]]).breaks(&[]);
    crossing(&[[A, B], [B, A], [B, D]]).breaks(&[]);
    crossing(&[[A, B], [B, A], [A, B], [B, D]]).breaks(&["loop freedom"]);
    crossing(&[[A, B], [B, A], [A, C], [C, D]]).breaks(&["loop freedom"]);
    crossing(&[[A, B], [B, A]]).breaks(&["loop freedom"]);
}

#[test]
fn a_cycle_that_a_tracer_which_arrived_cannot_have_reached_is_padding() {
    let step = |from| Event::Tracer { from, source: A };
    let cycle = || Run::honest().with(B, 80_300 * MS, step(C)).with(C, 80_310 * MS, step(B));
    cycle().with(D, 80_100 * MS, step(A)).breaks(&[]);
    cycle().breaks(&["loop freedom"]);
    cycle().with(D, 80_100 * MS, step(A)).with(B, 80_320 * MS, step(C)).breaks(&["loop freedom"]);
    cycle().with(B, 80_100 * MS, step(A)).with(D, 80_320 * MS, step(B)).breaks(&["loop freedom"]);
}

#[test]
fn bundles_are_no_loop_and_hide_none() {
    let [tracer, bundle] =
        [|from| Event::Tracer { from, source: A }, |from| Event::Lookalike { from, source: A }];
    let bundles = |run: Run, ms| run.with(A, ms * MS, bundle(B)).with(B, ms * MS, bundle(A));
    let busy = || (80_000..80_400).step_by(50).fold(Run::honest(), bundles);
    let marked_at = |seconds: [Micros; 2]| {
        seconds.into_iter().fold(busy(), |run, second| {
            let run = run.with(A, second * SECOND, Event::Tracer { from: B, source: B });
            run.with(B, second * SECOND, tracer(A))
        })
    };
    let marking = || marked_at([78, 82]).passing_marks(78_000..82_000);
    // For a second no mark crosses, so the bundles of that second may be a tracer.
    let lapse = marked_at([78, 82]).passing_marks(78_000..79_700).passing_marks(80_700..82_000);
    assert_eq!(exit_code(&lapse.findings()), 3);
    // The marks were taken off for half a minute, so a tracer that went back and forth would look just so.
    marked_at([65, 95]).breaks(&["loop freedom"]);
    marking().breaks(&[]);
    marking().with(B, 80_100 * MS, tracer(A)).with(A, 80_110 * MS, tracer(B)).breaks(&["loop freedom"]);
    // The way from `b` to `a` never passes a mark, so the step back looks like any bundle.
    busy().with(B, 80_100 * MS, tracer(A)).breaks(&["loop freedom"]);
}

#[test]
fn a_loop_is_caught_or_not_judged_while_a_path_takes_marks_off_for_a_moment() {
    let [tracer, unmarked] =
        [|from| Event::Tracer { from, source: A }, |from| Event::Lookalike { from, source: A }];
    // In this slot `a` sends its tracer to `d`. It goes to `b` and back, and then by `c`.
    let looping = || {
        let marked = [76, 84].into_iter().fold(Run::honest(), |run, second| {
            run.with(A, second * SECOND, Event::Tracer { from: B, source: B }).with(
                B,
                second * SECOND,
                tracer(A),
            )
        });
        let steps = [(B, unmarked(A)), (A, unmarked(B)), (C, tracer(A)), (D, tracer(C))];
        steps.into_iter().fold(marked, |run, (node, event)| run.with(node, 80_100 * MS, event))
    };
    assert_eq!(exit_code(&looping().findings()), 3);
    // Marks that pass meanwhile make the two messages bundles, unless something else speaks against that.
    let looping = || looping().passing_marks(76_000..84_000);
    looping().breaks(&[]);
    let left = |to| Event::TracerLeft { to, source: A };
    looping().with(A, 80_090 * MS, left(B)).with(B, 80_100 * MS, left(A)).breaks(&["loop freedom"]);
    // The hosts take the marks off messages of the tracers' sizes alone, which shows only in that other tracers arrive without having been seen.
    let crossed = |run: Run, (from, to)| {
        let at =
            (81_000..83_000).step_by(400).map(|ms| ms * MS).find(|&at| tracer_destination(from, at, 4) == to);
        let (sent, source) = (at.unwrap(), from);
        run.with(to, sent, Event::Lookalike { from, source }).with(
            to,
            sent,
            Event::TracerArrived { source, sent },
        )
    };
    let findings = [(A, B), (B, A)].into_iter().fold(looping(), crossed).findings();
    assert_eq!((exit_code(&findings), findings[0].promise, findings[0].judged), (3, "loop freedom", false));
}

#[test]
fn a_loop_is_not_passed_while_both_its_hosts_take_marks_off_and_no_tracer_gets_through() {
    let marked = [76, 84].into_iter().fold(Run::honest(), |run, second| {
        let run = run.with(A, second * SECOND, Event::Tracer { from: B, source: B });
        run.with(B, second * SECOND, Event::Tracer { from: A, source: A })
    });
    // The tracer goes from `a` to `b` and back, and is dropped there.
    let step = |from| Event::Lookalike { from, source: A };
    let findings = marked.with(B, 80_100 * MS, step(A)).with(A, 80_110 * MS, step(B)).findings();
    assert_ne!(exit_code(&findings), 0);
}

#[test]
fn a_slow_clock_does_not_put_a_tracer_into_the_slot_before() {
    let step = |from| Event::Tracer { from, source: A };
    // One tracer goes from `b` to `d`, and the next from `d` to `b`, whose clock is 90 ms slow.
    let mut run = Run::honest().with(D, 80_500 * MS, step(B)).with(B, 80_880 * MS, step(D));
    run.records[B].events.iter_mut().for_each(|(at, _)| *at -= 90 * MS);
    for (_, event) in run.records.iter_mut().flat_map(|record| &mut record.events) {
        if let Event::Beacon { from: B, sent } = event {
            *sent -= 90 * MS;
        }
    }
    run.breaks(&[]);
}

#[test]
fn early_or_stale_transit_is_caught() {
    let drifted = Run::honest().with(D, 30 * SECOND, Event::Beacon { from: B, sent: 30 * SECOND + 15 * MS });
    drifted.with(D, 40 * SECOND, Event::Resumed { from: B, after: 0 }).breaks(&["safe restart"]);
    Run::honest().with(D, 40 * SECOND, Event::Resumed { from: B, after: 5 * MS }).breaks(&["safe restart"]);
    Run::honest().packet(20_500 * MS, 19_500 * MS, 1).breaks(&["safe restart"]);
}

#[test]
fn a_slow_repair_is_caught_unless_the_ends_were_cut_apart() {
    Run::new(0..0, 20..30).breaks(&[]);
    Run::new(0..0, 190..200).breaks(&[]);
    Run::new(0..0, 180..200).breaks(&["repair"]);
    let mut run = Run::new(0..0, 20..31);
    run.breaks(&["repair"]);
    run.faults = run.faults.replace("down", r#"sides = [["a"], ["c"]], down"#);
    assert_eq!(exit_code(&run.findings()), 3, "nothing broke, but no flow was hit");
}

/// While `b` is down, one packet in half a second arrives with so many relays, except in the `dark` seconds.
fn thinned(relays: u8, dark: Range<i64>) -> Run {
    let arrives = |sent| sent % (500 * MS) == 0 && !dark.contains(&(sent / SECOND));
    Run::honest().stream(20..40, |sent| arrives(sent).then_some((60 * MS, relays)))
}

#[test]
fn a_full_tunnel_that_is_the_only_way_is_no_darkness_though_it_drops_every_probe() {
    let tight = |mut run: Run| {
        run.plan.tunnels[2].tight = true;
        run
    };
    thinned(1, 0..0).breaks(&["repair"]);
    tight(thinned(1, 0..0)).breaks(&[]);
    tight(thinned(1, 25..36)).breaks(&["repair"]);
    tight(thinned(1, 20..31)).breaks(&["repair"]);
}

#[test]
fn a_packet_every_few_seconds_through_a_tight_tunnel_is_no_lasting_path() {
    for every in [1500 * MS, 5 * SECOND] {
        let mut run =
            Run::honest().stream(20..40, |sent| ((sent - 20 * SECOND) % every == 0).then_some((60 * MS, 1)));
        run.plan.tunnels[2].tight = true;
        run.breaks(&["repair"]);
    }
}

#[test]
fn a_tight_tunnel_that_has_died_excuses_nothing() {
    let arrives = |sent| sent < 45 * SECOND || sent % (500 * MS) == 0;
    let mut run = Run::honest().stream(20..100, |sent| arrives(sent).then_some((20 * MS, 1)));
    run.plan.tunnels[2].tight = true;
    run.faults = run.faults.replace("}]", r#"}, { what = "kill", from = 45, until = 100, down = ["c"] }]"#);
    run.breaks(&["repair"]);
}

#[test]
fn crossing_a_one_way_cut_shows_no_tight_tunnel() {
    let mut run = Run::honest().stream(20..40, |sent| (sent % (500 * MS) == 0).then_some((20 * MS, 1)));
    run.faults =
        r#"fault = [{ what = "one way", from = 20, until = 23, sides = [["a"], ["b", "c"]] }]"#.into();
    run.breaks(&["repair"]);
}

#[test]
fn a_gap_that_ends_on_another_path_is_a_repair_though_it_began_on_a_tight_tunnel() {
    let mut run = Run::honest().stream(10..40, |sent| match sent / MS {
        ..20_000 => Some((20 * MS, 0)),
        20_000..20_600 => None,
        _ => Some((60 * MS, 1)),
    });
    run.plan.tunnels.push(Tunnel { ends: [A, D], tight: true });
    let said: String = run.findings().iter().map(Finding::to_string).collect();
    assert!(said.contains("pause at 20.0 s: p50 0.600 s"), "{said}");
}

#[test]
fn a_tight_tunnel_excuses_only_the_losses_of_a_flow_whose_relays_show_that_it_is_there() {
    for (relays, broken) in [(0, &[][..]), (1, &["repair"])] {
        let mut run = thinned(relays, 0..0);
        run.plan.tunnels.push(Tunnel { ends: [A, D], tight: true });
        run.breaks(broken);
    }
}

#[test]
fn a_fault_that_ends_a_record_is_charged_with_the_flows_that_it_hit() {
    let mut run = Run::honest();
    let events = std::mem::take(&mut run.records[B].events).into_iter();
    let (before, mut after): (Vec<_>, Vec<_>) = events.partition(|(at, _)| *at < 20 * SECOND);
    after.retain(|(at, _)| *at >= 40 * SECOND);
    run.records[B].events = before;
    run.add(B, 20 * SECOND - 50 * MS, Event::Sealed { packets: 1 });
    run.records.push(Record { node: B, events: after });
    run.breaks(&[]);
    let said: String = run.findings().iter().map(Finding::to_string).collect();
    assert!(said.contains("pause at 20.0 s: p50 1.000 s"), "{said}");
}

#[test]
fn two_changes_in_a_steady_minute_are_caught() {
    Run::new(60..115, 0..0).breaks(&["bounded flapping"]);
    Run::new(60..121, 0..0).breaks(&[]);
    Run::new(42..55, 0..0).breaks(&[]);
}

#[test]
fn a_slow_path_is_caught_whatever_the_clocks_say_unless_the_fast_one_is_tight() {
    for (slow, broken) in [(0..0, &[][..]), (40..200, &["locality"])] {
        for skew in [-50 * MS, 0, 50 * MS] {
            let mut run = Run::new(slow.clone(), 0..0);
            run.records[D].events.iter_mut().for_each(|(at, _)| *at += skew);
            for (_, event) in run.records.iter_mut().flat_map(|record| &mut record.events) {
                if let Event::Beacon { from: D, sent } = event {
                    *sent += skew;
                }
            }
            run.breaks(broken);
            run.plan.tunnels[0].tight = true;
            run.breaks(&[]);
        }
    }
}

/// With `a` and `d` also joined by a tunnel of `direct_ms`, the flow has so many relays and takes `quick_ms`, but three
/// packets in four take `more_ms` longer. The way by `b` takes 2 ms, and `d` is busy.
fn unevenly(direct_ms: Micros, relays: u8, quick_ms: Micros, more_ms: Micros) -> Run {
    let delay = |sent| (quick_ms + if sent % (200 * MS) == 0 { 0 } else { more_ms }) * MS;
    let mut run = Run::honest().stream(50..200, |sent| Some((delay(sent), relays)));
    run.plan.tunnels.push(Tunnel { ends: [A, D], tight: false });
    run.faults = run.faults.replace("}]", r#"}, { what = "load", from = 50, until = 200, busy = ["d"] }]"#);
    for record in &mut run.records {
        for (at, event) in &mut record.events {
            match *event {
                Event::Beacon { from, sent } if from == B || record.node == B => *at = sent + MS,
                Event::Got { sent, .. } if sent < 50 * SECOND => *at = sent + 2 * MS,
                _ => {}
            }
        }
        record.events.sort_by_key(|event| event.0);
    }
    for sent in (0..200).map(|second| second * SECOND) {
        run.add(D, sent + direct_ms * MS, Event::Beacon { from: A, sent });
        run.add(A, sent + direct_ms * MS, Event::Beacon { from: D, sent });
    }
    run
}

#[test]
fn a_flow_on_the_fastest_tunnel_is_not_blamed_for_its_busy_hosts() {
    unevenly(1, 0, 1, 5).breaks(&[]);
    unevenly(3, 0, 3, 5).breaks(&[]);
}

#[test]
fn locality_is_also_reported_without_what_busy_hosts_are_forgiven() {
    let notes =
        unevenly(1, 0, 1, 5).findings().into_iter().find(|it| it.promise == "locality").unwrap().notes;
    assert!(
        notes[0].starts_with("0 of") && notes[1].starts_with("without the allowance for busy hosts: 1 of"),
        "{notes:?}"
    );
}

#[test]
fn a_flow_between_idle_hosts_is_forgiven_nothing() {
    Run { faults: Run::honest().faults, ..unevenly(1, 0, 1, 5) }.breaks(&["locality"]);
}

#[test]
fn busy_hosts_excuse_no_standing_queue_long_wait_relay_or_slower_tunnel() {
    unevenly(1, 0, 4, 5).breaks(&["locality"]);
    unevenly(1, 0, 1, 15).breaks(&["locality"]);
    unevenly(1, 1, 2, 0).breaks(&[]);
    unevenly(1, 1, 2, 5).breaks(&["locality"]);
    unevenly(4, 0, 4, 0).breaks(&[]);
    unevenly(4, 0, 4, 5).breaks(&["locality"]);
}

#[test]
fn a_flow_that_delivers_nothing_is_slower_than_any_path() {
    Run::new(0..0, 100..200).breaks(&["repair", "locality"]);
}

#[test]
fn a_fault_excuses_only_the_routes_that_it_bears_on() {
    let with_fault = |fields: &str| {
        let mut run = Run::new(60..115, 0..0);
        run.plan.nodes.push(Node { name: "e".into(), ..run.plan.nodes[D] });
        run.plan.tunnels.push(Tunnel { ends: [D, D + 1], tight: false });
        run.records.push(Record {
            node: D + 1,
            events: [0, 200 * SECOND].map(|at| (at, Event::Sealed { packets: 1 })).into(),
        });
        run.faults =
            run.faults.replace("}]", &format!("}}, {{ what = 'more', from = 110, until = 112{fields} }}]"));
        run
    };
    with_fault(", down = ['e']").breaks(&["bounded flapping"]);
    with_fault(", sides = [['c'], ['d']]").breaks(&[]);
    with_fault("").breaks(&[]);
}

#[test]
fn a_tunnel_that_the_beacons_show_to_have_slowed_is_no_faster_path() {
    let mut run = Run::new(50..200, 0..0);
    run.breaks(&["locality"]);
    for (at, event) in &mut run.records[B].events {
        if matches!(event, Event::Beacon { sent, .. } if *sent >= 50 * SECOND) {
            *at += 60 * MS;
        }
    }
    for (at, event) in run.records.iter_mut().flat_map(|record| &mut record.events) {
        if matches!(event, Event::Beacon { from: B, sent } if *sent >= 50 * SECOND) {
            *at += 60 * MS;
        }
    }
    run.breaks(&[]);
}

#[test]
fn a_copied_invented_stray_or_damaged_packet_is_caught() {
    let (sent, what) = (70 * SECOND, String::new());
    for (node, event) in [
        (D, Event::Got { flow: 0, sent, relays: 1 }),
        (D, Event::Got { flow: 0, sent: sent + 1, relays: 1 }),
        (C, Event::Got { flow: 0, sent: 199 * SECOND, relays: 0 }),
        (C, Event::Misdelivered { what: what.clone() }),
        (D, Event::Corrupt { what }),
    ] {
        let at = if let Event::Got { sent, .. } = event { sent } else { sent };
        Run::honest().with(node, at + 25 * MS, event).breaks(&["integrity"]);
    }
}

#[test]
fn overtaking_is_caught_unless_the_flow_moved() {
    Run::honest().packet(99_990 * MS, 40 * MS, 1).breaks(&["order"]);
    Run::honest().packet(99_990 * MS, 40 * MS, 2).breaks(&[]);
    Run::new(40..100, 0..0).packet(99_990 * MS, 60 * MS, 1).breaks(&[]);
}

#[test]
fn a_leak_is_caught() {
    Run::honest()
        .with(B, 70 * SECOND, Event::Clear { what: String::new() })
        .breaks(&["nothing in the clear"]);
}
