//! Virtual clocks on a network of bare links, whose nodes' own clocks are whatever a test likes.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// A node's own clock less true time, in microseconds, by true seconds.
type Error = Box<dyn Fn(f64) -> f64>;

struct Host {
    error: Error,
    /// `None` stands for a node that has no virtual clock.
    clock: Option<Clock>,
    links: Vec<Skew>,
}

/// A tunnel's two ends, each as a node and a link, and the delay from each end in microseconds.
struct Tunnel {
    ends: [(usize, usize); 2],
    delays: [i64; 2],
    cut: bool,
}

struct Net {
    seconds: f64,
    hosts: Vec<Host>,
    tunnels: Vec<Tunnel>,
    rng: ChaCha8Rng,
    /// A link that is settled is sampled only every two seconds.
    rests: bool,
}

impl Net {
    /// A ring with so many chords, lengths of 0.2 to 100 ms that differ by direction, and cheap wandering clocks.
    fn new(seed: u64, nodes: usize, chords: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut host = |_| {
            let (origin, ppm) = (rng.random_range(1e9..1e13), rng.random_range(-200.0..200.0));
            let pace = rng.random_range(20.0..200.0);
            let error = Box::new(move |s: f64| origin + ppm * s + 4.0 * pace * (s / pace).sin());
            Host { error, clock: Some(Clock::default()), links: Vec::new() }
        };
        let mut hosts: Vec<Host> = (0..nodes).map(&mut host).collect();
        let mut tunnel = |index| {
            let (a, step) = (index % nodes, if index < nodes { 1 } else { rng.random_range(2..nodes - 1) });
            let ends = [a, (a + step) % nodes].map(|node: usize| {
                hosts[node].links.push(Skew::default());
                (node, hosts[node].links.len() - 1)
            });
            let (half, share) = (200.0 * 500f64.powf(rng.random()), rng.random_range(-0.3..0.3));
            Tunnel { ends, delays: [1.0 + share, 1.0 - share].map(|it| (half * it) as i64), cut: false }
        };
        let tunnels = (0..nodes + chords).map(&mut tunnel).collect();
        Self { seconds: 0.0, hosts, tunnels, rng, rests: false }
    }

    fn read(&self, node: usize) -> Time {
        Time((self.seconds * 1e6 + (self.hosts[node].error)(self.seconds)) as u64)
    }

    fn run(&mut self, seconds: u32) -> &mut Self {
        for step in 0..seconds as usize * 5 {
            self.seconds += 0.2;
            for (index, side) in (0..self.tunnels.len()).flat_map(|index| [(index, 0), (index, 1)]) {
                let Tunnel { ends, delays, cut } = self.tunnels[index];
                let ((near, link), (far, far_link)) = (ends[side], ends[1 - side]);
                let [out, back] =
                    [side, 1 - side].map(|it| delays[it] + self.rng.random_range(0..20 + delays[it] / 100));
                let (now, base) = (self.read(near), Span((delays[0] + delays[1]) as u64));
                let outbound = self.read(far).0.wrapping_sub(now.0).wrapping_add(out as u64) as u32;
                let exchange =
                    Exchange { outbound, rtt: Span((out + back) as u64), base, jitter: base / 400 };
                let far_now = self.read(far);
                let theirs = self.hosts[far].links[far_link].tell(far_now, self.rests);
                let skew = &mut self.hosts[near].links[link];
                if cut {
                    skew.end_epoch();
                } else if !self.rests || !skew.is_settled(now) || (step + index + 5 * side) % 10 == 0 {
                    skew.sample(now, exchange, theirs);
                }
            }
            for node in 0..self.hosts.len() {
                let (now, Host { clock, links, .. }) = (self.read(node), &mut self.hosts[node]);
                if let Some(clock) = clock {
                    clock.tick(now, Span::ZERO, NodeId(node as u16 + 1), links.iter_mut());
                }
            }
        }
        self
    }

    fn skew(&self, tunnel: &Tunnel, side: usize) -> Option<i32> {
        let ((node, link), half) = (tunnel.ends[side], (tunnel.delays[0] + tunnel.delays[1]) / 2);
        self.hosts[node].links[link].get(Span(half as u64))
    }

    fn skews(&self) -> Vec<Option<i32>> {
        self.tunnels.iter().flat_map(|tunnel| [0, 1].map(|side| self.skew(tunnel, side))).collect()
    }

    /// The most that a path chosen by the costs is truly longer than the best, in microseconds.
    fn worst_excess(&self, without: Option<usize>) -> i64 {
        let count = self.hosts.len();
        let shortest = |by_cost: bool| {
            let mut paths = vec![vec![(1 << 40, 1 << 40); count]; count];
            for tunnel in self.tunnels.iter().filter(|it| it.ends.iter().all(|end| Some(end.0) != without)) {
                for side in 0..2 {
                    let (delay, half) = (tunnel.delays[side], (tunnel.delays[0] + tunnel.delays[1]) / 2);
                    let cost = half + i64::from(self.skew(tunnel, side).unwrap_or(0)) + 20;
                    let path = &mut paths[tunnel.ends[side].0][tunnel.ends[1 - side].0];
                    *path = (if by_cost { cost } else { delay }, delay).min(*path);
                }
            }
            for (via, a, b) in (0..count.pow(3)).map(|i| (i / count / count, i / count % count, i % count)) {
                let (first, second) = (paths[a][via], paths[via][b]);
                paths[a][b] = paths[a][b].min((first.0 + second.0, first.1 + second.1));
            }
            (0..count).for_each(|node| paths[node][node] = (0, 0));
            paths.concat()
        };
        shortest(true).iter().zip(shortest(false)).map(|(chosen, best)| chosen.1 - best.1).max().unwrap()
    }

    #[track_caller]
    fn assert_best_paths(&self, without: Option<usize>) {
        let excess = self.worst_excess(without);
        assert!(excess < 1_500, "{excess} µs too long at {:.0} s", self.seconds);
    }

    fn spoil(&mut self, node: usize, fault: impl Fn(f64) -> f64 + 'static) {
        let (old, began) = (std::mem::replace(&mut self.hosts[node].error, Box::new(|_| 0.0)), self.seconds);
        self.hosts[node].error = Box::new(move |s| old(s) + fault(s - began));
    }

    fn links_of(&self, node: usize) -> impl Iterator<Item = Option<i32>> {
        let touching = self.tunnels.iter().filter(move |it| it.ends.iter().any(|end| end.0 == node));
        touching.flat_map(|tunnel| [0, 1].map(|side| self.skew(tunnel, side)))
    }
}

/// Meshes that have found their best paths, which half the round trip would not.
fn meshes() -> impl Iterator<Item = Net> {
    (0..).map(|seed| Net::new(seed, 24, 8)).filter(|net| net.worst_excess(None) > 3_000).take(8).map(
        |mut net| {
            net.run(8).assert_best_paths(None);
            net.run(22);
            net
        },
    )
}

#[test]
fn an_hour_of_drift_and_wander_changes_no_skew() {
    for rests in [false, true] {
        let mut ring = Net::new(1, 60, 0);
        ring.run(30).assert_best_paths(None);
        for mut net in meshes().chain([ring]) {
            let before = net.skews();
            net.rests = rests;
            for _ in 0..360 {
                assert_eq!(net.run(10).skews(), before, "at {:.0} s, resting: {rests}", net.seconds);
            }
        }
    }
}

#[test]
fn links_whose_directions_are_alike_keep_half_the_round_trip() {
    let mut net = Net::new(3, 24, 30);
    net.tunnels.iter_mut().for_each(|tunnel| tunnel.delays[1] = tunnel.delays[0]);
    assert!(net.run(60).skews().iter().all(Option::is_none));
}

#[test]
fn a_clock_that_steps_either_way_leaves_the_paths_as_they_were() {
    for mut net in meshes() {
        for step in [5e3, -5e3, 3e8, -7e4] {
            net.spoil(5, move |_| step);
            (0..80).for_each(|_| net.run(1).assert_best_paths(None));
        }
    }
}

#[test]
fn a_clock_that_races_or_keeps_stepping_costs_only_its_own_links_their_skews() {
    let faults: [fn(f64) -> f64; 3] = [|s| 1e4 * s, |s| -3e3 * s, |s| 5e4 * (s / 7.0).floor()];
    for (mut net, fault) in meshes().zip(faults.into_iter().cycle()) {
        net.spoil(5, fault);
        net.run(60);
        for _ in 0..60 {
            net.run(5).assert_best_paths(Some(5));
            assert!(net.links_of(5).all(|skew| skew.is_none()));
        }
    }
}

#[test]
fn a_neighbour_without_a_virtual_clock_gets_half_the_round_trip() {
    let mut net = Net::new(2, 24, 8);
    net.hosts[5].clock = None;
    net.run(10).assert_best_paths(Some(5));
    assert!(net.links_of(5).all(|skew| skew.is_none()));
}

#[test]
fn a_node_that_restarts_years_off_finds_its_place() {
    for mut net in meshes() {
        net.spoil(0, |_| 1.234_567e14);
        net.hosts[0].clock = Some(Clock::default());
        net.hosts[0].links.fill(Skew::default());
        for (node, link) in
            net.tunnels.iter().filter(|it| it.ends.iter().any(|end| end.0 == 0)).flat_map(|it| it.ends)
        {
            net.hosts[node].links[link].end_epoch();
        }
        net.run(5).assert_best_paths(None);
    }
}

#[test]
fn halves_that_have_drifted_apart_for_ten_minutes_come_together() {
    for mut net in meshes() {
        net.tunnels.iter_mut().for_each(|it| it.cut = (it.ends[0].0 < 12) != (it.ends[1].0 < 12));
        net.run(600).tunnels.iter_mut().for_each(|it| it.cut = false);
        (0..10).for_each(|_| net.run(6).assert_best_paths(None));
    }
}

#[test]
fn a_change_in_one_direction_is_followed_even_if_the_round_trip_stays() {
    for mut net in meshes() {
        net.tunnels[3].delays[0] += 60_000;
        net.run(6).assert_best_paths(None);
        net.run(30).tunnels[3].delays.reverse();
        net.run(30).assert_best_paths(None);
    }
}
