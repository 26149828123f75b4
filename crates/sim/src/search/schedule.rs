//! Draws a spell of overlapping faults for a network.

use neap_scenario::file::{Disk, EventEntry, ScenarioFile, TunnelEntry, Verb};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::peak::PORTS;
use super::random::{pick, round, spread};

const YEAR_S: f64 = 365.0 * 86_400.0;
/// The chance that a single fault is never undone.
const LASTING: f64 = 0.1;
/// The first kinds of fault are those that silence a node or a tunnel. The rest leave it working in part.
const HARD_KINDS: usize = 8;

struct Schedule<'a> {
    file: &'a ScenarioFile,
    rng: &'a mut ChaCha8Rng,
    /// The longest that a fault lasts.
    longest_s: f64,
    /// When each node is running again after its last fault.
    free_at: Vec<f64>,
    events: Vec<EventEntry>,
}

/// Adds a fault that begins at some time.
type Fault = fn(&mut Schedule, f64);

pub fn draw(file: &ScenarioFile, rng: &mut ChaCha8Rng) -> Vec<EventEntry> {
    // Each schedule has only some kinds of fault, which finds more than every schedule having all of them.
    let all: [Fault; 14] = [
        |schedule, at| schedule.crash(at),
        |schedule, at| schedule.crash_loop(at),
        |schedule, at| schedule.stop(at),
        |schedule, at| schedule.pause(at),
        |schedule, at| schedule.neighbours_fail(at),
        |schedule, at| schedule.cut(at),
        |schedule, at| schedule.flapping_tunnel(at),
        |schedule, at| schedule.partition(at),
        |schedule, at| schedule.underlay(at),
        |schedule, at| schedule.hole(at),
        |schedule, at| schedule.heavy_loss(at),
        |schedule, at| schedule.delay_spike(at),
        |schedule, at| schedule.squeeze(at),
        |schedule, at| schedule.throttle(at),
    ];
    let all = pick(rng, &[&all[..HARD_KINDS], &all[HARD_KINDS..], &all, &all]);
    draw_from(all, 30.0, file, rng)
}

/// A few faults, most of them of the kinds that pick some flows or that come again and again.
pub fn draw_with_relapses(file: &ScenarioFile, rng: &mut ChaCha8Rng) -> Vec<EventEntry> {
    let all: [Fault; 8] = [
        |schedule, at| schedule.blocked_port(at),
        |schedule, at| schedule.damaging_relay(at),
        |schedule, at| schedule.stalling_relay(at),
        |schedule, at| schedule.slow_crash_loop(at),
        |schedule, at| schedule.crash(at),
        |schedule, at| schedule.stop(at),
        |schedule, at| schedule.cut(at),
        |schedule, at| schedule.underlay(at),
    ];
    draw_from(&all, 5.0, file, rng)
}

/// Fewer than `most` faults, of some of `all` the kinds.
fn draw_from(all: &[Fault], most: f64, file: &ScenarioFile, rng: &mut ChaCha8Rng) -> Vec<EventEntry> {
    let count = rng.random_range(1..=all.len());
    let kinds: Vec<_> = all.sample(rng, count).copied().collect();
    let (first, spell) = (rng.random_range(0.0..15.0), spread(rng, 0.5, 40.0));
    let mut times: Vec<_> =
        (0..spread(rng, 1.0, most) as usize).map(|_| rng.random_range(0.0..spell)).collect();
    times.sort_by(f64::total_cmp);

    let longest_s = pick(rng, &[1.0, 5.0, 5.0, 20.0, 20.0, 20.0, 20.0, 300.0]);
    let mut schedule =
        Schedule { file, rng, longest_s, free_at: vec![-1.0; file.nodes.len()], events: Vec::new() };
    for time in times {
        pick(schedule.rng, &kinds)(&mut schedule, first + time);
    }
    schedule.events.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    schedule.events
}

/// For some seconds that end by `until_s`, the one stage that all tunnels share has only a part of its rate.
pub fn shortage(file: &ScenarioFile, until_s: f64, rng: &mut ChaCha8Rng) -> Vec<EventEntry> {
    let (lasts_s, part) = (spread(rng, 1.0, 15.0), rng.random_range(0.3..0.8));
    let at = rng.random_range(0.0..until_s - lasts_s);
    let set = |(at, part): (f64, f64)| {
        file.tunnels.iter().map(move |tunnel| EventEntry {
            rate_mbit: Some(round(part * tunnel.rate_mbit)),
            max_pps: tunnel.max_pps.map(|pps| Some(round(part * pps))),
            ..on_tunnel(at, Verb::Set, &tunnel.a, &tunnel.b)
        })
    };
    [(at, part), (at + lasts_s, 1.0)].into_iter().flat_map(set).collect()
}

impl<'a> Schedule<'a> {
    fn crash(&mut self, at: f64) {
        let (node, until) = (self.any_node(), self.perhaps_until(at));
        self.fail_node(node, Verb::Kill, at, until);
    }

    fn crash_loop(&mut self, mut at: f64) {
        let (node, lives_s) = (self.any_node(), spread(self.rng, 0.02, 4.0));
        for _ in 0..self.rng.random_range(2..10) {
            let until = at + spread(self.rng, 0.005, 1.0);
            self.fail_node(node, Verb::Kill, at, Some(until));
            at = until + lives_s * self.rng.random_range(0.5..1.5);
        }
    }

    /// A node lives for long enough between its crashes to draw traffic back.
    fn slow_crash_loop(&mut self, at: f64) {
        let (node, period_s) = (self.any_node(), spread(self.rng, 8.0, 45.0));
        for nth in 0..self.rng.random_range(3..6) {
            let at = at + period_s * f64::from(nth);
            let until = at + spread(self.rng, 0.2, 4.0);
            self.fail_node(node, Verb::Kill, at, Some(until));
        }
    }

    fn stop(&mut self, at: f64) {
        let (node, until) = (self.any_node(), self.perhaps_until(at));
        self.fail_node(node, Verb::Stop, at, until);
    }

    fn pause(&mut self, at: f64) {
        let (node, until) = (self.any_node(), self.perhaps_until(at));
        self.fail_node(node, Verb::Pause, at, until);
    }

    /// Neighbours pause or crash at once, and come back together or each in its own time.
    fn neighbours_fail(&mut self, at: f64) {
        let (verb, together) = (pick(self.rng, &[Verb::Pause, Verb::Pause, Verb::Kill]), self.rng.random());
        let (size, common) = (self.rng.random_range(2..=5), self.until(at));
        for node in self.cluster(size) {
            let until = if together { common } else { self.until(at) };
            self.fail_node(node, verb, at, Some(until));
        }
    }

    fn cut(&mut self, at: f64) {
        let (tunnel, until) = (self.any_tunnel(), self.perhaps_until(at));
        self.fail_tunnel(tunnel, at, until, 0.3);
    }

    fn flapping_tunnel(&mut self, mut at: f64) {
        let (tunnel, period_s) = (self.any_tunnel(), spread(self.rng, 0.1, 4.0));
        for _ in 0..self.rng.random_range(3..12) {
            let until = at + period_s * self.rng.random_range(0.1..0.9);
            self.fail_tunnel(tunnel, at, Some(until), 0.2);
            at += period_s;
        }
    }

    fn partition(&mut self, at: f64) {
        let (file, until) = (self.file, self.until(at));
        let size = self.rng.random_range(1..file.nodes.len());
        let side = self.cluster(size);
        let inside = |name: &String| side.iter().any(|&node| file.nodes[node].name == *name);
        for tunnel in file.tunnels.iter().filter(|tunnel| inside(&tunnel.a) != inside(&tunnel.b)) {
            self.fail_tunnel(tunnel, at, Some(until), 0.1);
        }
    }

    /// One property of a tunnel changes, and perhaps changes back.
    fn underlay(&mut self, at: f64) {
        let (tunnel, until) = (self.any_tunnel(), self.perhaps_until(at));
        let rng = &mut *self.rng;
        match rng.random_range(0..5) {
            0 | 1 => {
                let delay_ms = round((tunnel.delay_ms * spread(rng, 0.1, 20.0)).clamp(0.1, 330.0));
                self.set(tunnel, at, until, |event| &mut event.delay_ms, [delay_ms, tunnel.delay_ms]);
            }
            2 => {
                let loss = [spread(rng, 0.001, 0.1), tunnel.loss.unwrap_or(0.0)];
                self.set(tunnel, at, until, |event| &mut event.loss, loss);
            }
            3 => {
                let jitter_ms = [spread(rng, 0.1, 20.0), tunnel.jitter_ms.unwrap_or(0.0)];
                self.set(tunnel, at, until, |event| &mut event.jitter_ms, jitter_ms);
            }
            _ => {
                let rate_mbit = [spread(rng, 5.0, 1_000.0), tunnel.rate_mbit];
                for tunnel in self.on_same_queue(tunnel) {
                    self.set(tunnel, at, until, |event| &mut event.rate_mbit, rate_mbit);
                }
            }
        }
    }

    /// Hellos pass, while all data is dropped in one direction, or all large packets in both.
    fn hole(&mut self, at: f64) {
        let (tunnel, until) = (self.any_tunnel(), self.perhaps_until(at));
        if self.rng.random_bool(0.6) {
            let tunnel = self.either_way(tunnel);
            self.set(&tunnel, at, until, |event| &mut event.data_loss, [1.0, 0.0]);
        } else {
            let max_bytes = Some(pick(self.rng, &[400, 576, 1_000, 1_280]));
            self.set(tunnel, at, until, |event| &mut event.max_bytes, [max_bytes, None]);
        }
    }

    fn blocked_port(&mut self, at: f64) {
        let (tunnel, until, port) = (self.any_tunnel(), self.long_until(at), pick(self.rng, &PORTS));
        let tunnel = self.either_way(tunnel);
        self.set(&tunnel, at, until, |event| &mut event.blocked_port, [Some(port), None]);
    }

    /// A node damages all the data that it sends.
    fn damaging_relay(&mut self, at: f64) {
        let (file, node, until) = (self.file, self.any_node(), self.long_until(at));
        let ways = file.tunnels.iter().flat_map(|it| [(&it.a, &it.b), (&it.b, &it.a)]);
        for (a, b) in ways.filter(|way| *way.0 == file.nodes[node].name) {
            let tunnel = TunnelEntry { a: a.clone(), b: b.clone(), ..<_>::default() };
            self.set(&tunnel, at, until, |event| &mut event.damages, [true, false]);
        }
    }

    fn heavy_loss(&mut self, at: f64) {
        let (tunnel, until, loss) = (self.any_tunnel(), self.perhaps_until(at), spread(self.rng, 0.1, 0.9));
        if self.rng.random() {
            self.set(tunnel, at, until, |event| &mut event.loss, [loss, tunnel.loss.unwrap_or(0.0)]);
        } else {
            let tunnel = self.either_way(tunnel);
            self.set(&tunnel, at, until, |event| &mut event.data_loss, [loss, 0.0]);
        }
    }

    fn delay_spike(&mut self, at: f64) {
        let (tunnel, until) = (self.any_tunnel(), at + spread(self.rng, 0.05, 1.0));
        let delay_ms = [round(tunnel.delay_ms + spread(self.rng, 50.0, 400.0)), tunnel.delay_ms];
        self.set(tunnel, at, Some(until), |event| &mut event.delay_ms, delay_ms);
    }

    /// Other people's traffic takes most or all of a tunnel, or a policer replaces its queue.
    fn squeeze(&mut self, at: f64) {
        let (tunnel, until) = (self.any_tunnel(), self.perhaps_until(at));
        if self.rng.random_bool(0.7) {
            let cross_mbit = round(tunnel.rate_mbit * self.rng.random_range(0.7..1.3));
            let before_mbit = tunnel.cross_mbit.unwrap_or(0.0);
            self.set(tunnel, at, until, |event| &mut event.cross_mbit, [cross_mbit, before_mbit]);
        } else {
            for tunnel in self.on_same_queue(tunnel) {
                self.set(tunnel, at, until, |event| &mut event.policed, [true, tunnel.policed.is_some()]);
            }
        }
    }

    fn throttle(&mut self, at: f64) {
        let (node, until) = (self.any_node(), self.perhaps_until(at));
        let period_ms = pick(self.rng, &[10.0, 50.0, 100.0, 100.0]);
        let run_ms = round(period_ms * self.rng.random_range(0.05..0.9));
        self.set_throttle(node, at, until, [run_ms, period_ms]);
    }

    /// A node stands still for a moment every few seconds.
    fn stalling_relay(&mut self, at: f64) {
        let (node, until) = (self.any_node(), self.long_until(at));
        let (stall_ms, period_ms) = (spread(self.rng, 30.0, 300.0), spread(self.rng, 1_000.0, 10_000.0));
        self.set_throttle(node, at, until, [round(period_ms - stall_ms), period_ms]);
    }

    fn set_throttle(&mut self, node: usize, at: f64, until: Option<f64>, [run_ms, period_ms]: [f64; 2]) {
        for (at, run_ms) in [(at, run_ms)].into_iter().chain(until.map(|until| (until, period_ms))) {
            let event = self.on_node(round(at), Verb::Throttle, node);
            self.events.push(EventEntry { run_ms: Some(run_ms), period_ms: Some(period_ms), ..event });
        }
    }

    /// Gives a tunnel's field the first value, and then the second if there is an end.
    fn set<T>(
        &mut self,
        tunnel: &TunnelEntry,
        at: f64,
        until: Option<f64>,
        field: fn(&mut EventEntry) -> &mut Option<T>,
        values: [T; 2],
    ) {
        for (at, value) in [at].into_iter().chain(until).zip(values) {
            let mut event = on_tunnel(at, Verb::Set, &tunnel.a, &tunnel.b);
            *field(&mut event) = Some(value);
            self.events.push(event);
        }
    }

    fn on_node(&self, at_s: f64, verb: Verb, node: usize) -> EventEntry {
        EventEntry { at_s, verb, node: Some(self.file.nodes[node].name.clone()), ..<_>::default() }
    }

    fn fail_node(&mut self, node: usize, verb: Verb, at: f64, until: Option<f64>) {
        let (at, until) = (round(at), until.map(round));
        if self.free_at[node] >= at {
            return;
        }
        self.free_at[node] = until.unwrap_or(f64::INFINITY);
        self.events.push(self.on_node(at, verb, node));
        let Some(until) = until else { return };
        self.events.push(match verb {
            Verb::Pause => self.on_node(until, Verb::Resume, node),
            _ => EventEntry {
                disk: Some(pick(self.rng, &[Disk::Kept, Disk::Empty, Disk::Old])),
                clock_offset_s: Some(pick(
                    self.rng,
                    &[0.0, 0.0, -3_600.0, 61.0, -10.0 * YEAR_S, 10.0 * YEAR_S],
                )),
                ..self.on_node(until, Verb::Start, node)
            },
        });
    }

    fn fail_tunnel(&mut self, tunnel: &TunnelEntry, at: f64, until: Option<f64>, one_way: f64) {
        let TunnelEntry { a, b, .. } = &self.either_way(tunnel);
        let one_way = self.rng.random_bool(one_way).then_some(true);
        self.events.push(EventEntry { one_way, ..on_tunnel(at, Verb::Cut, a, b) });
        self.events.extend(until.map(|until| on_tunnel(until, Verb::Mend, a, b)));
    }

    /// A random node and those nearest to it.
    fn cluster(&mut self, size: usize) -> Vec<usize> {
        let (nodes, mut cluster) = (&self.file.nodes, vec![self.any_node()]);
        let index = |name: &String| nodes.iter().position(|node| node.name == *name);
        let edges: Vec<_> =
            self.file.tunnels.iter().filter_map(|tunnel| index(&tunnel.a).zip(index(&tunnel.b))).collect();
        let mut next = 0;
        while let Some(&node) = cluster.get(next) {
            for (from, to) in edges.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
                if from == node && cluster.len() < size && !cluster.contains(&to) {
                    cluster.push(to);
                }
            }
            next += 1;
        }
        cluster
    }

    fn any_node(&mut self) -> usize {
        self.rng.random_range(0..self.file.nodes.len())
    }

    fn any_tunnel(&mut self) -> &'a TunnelEntry {
        &self.file.tunnels[self.rng.random_range(0..self.file.tunnels.len())]
    }

    /// Just the tunnel's ends, in either order.
    fn either_way(&mut self, tunnel: &TunnelEntry) -> TunnelEntry {
        let (a, b) = pick(self.rng, &[(&tunnel.a, &tunnel.b), (&tunnel.b, &tunnel.a)]);
        TunnelEntry { a: a.clone(), b: b.clone(), ..<_>::default() }
    }

    /// The tunnel, and those that must change their rate or policer with it. A network has one uplink at most.
    fn on_same_queue(&self, tunnel: &'a TunnelEntry) -> Vec<&'a TunnelEntry> {
        let shares = |tunnel: &&TunnelEntry| tunnel.uplink.is_some() || tunnel.uplink_back.is_some();
        if shares(&tunnel) { self.file.tunnels.iter().filter(shares).collect() } else { vec![tunnel] }
    }

    fn until(&mut self, at: f64) -> f64 {
        at + spread(self.rng, 0.05, self.longest_s)
    }

    /// Half of these faults last for good, and the others for long enough to be found.
    fn long_until(&mut self, at: f64) -> Option<f64> {
        self.rng.random_bool(0.5).then(|| at + spread(self.rng, 5.0, 60.0))
    }

    fn perhaps_until(&mut self, at: f64) -> Option<f64> {
        (!self.rng.random_bool(LASTING)).then(|| self.until(at))
    }
}

pub fn on_tunnel(at: f64, verb: Verb, a: &str, b: &str) -> EventEntry {
    EventEntry { at_s: round(at), verb, a: Some(a.into()), b: Some(b.into()), ..EventEntry::default() }
}
