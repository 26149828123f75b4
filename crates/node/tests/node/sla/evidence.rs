//! The fleet's figures after records have been lost, misdated or moved, beside what the receivers saw.

use std::ops::Range;

use jiff::Timestamp;
use neap_api::control::fleet_sla::FleetSla;
use rand::seq::IndexedRandom;

use super::*;

const HUB: usize = 4;
const MINUTE: Span = Span::secs(60);

/// Nodes 1 and 2 of `fra` and node 3 of `ams` each send a game to the hub. The games have begun before a whole minute.
struct Star {
    network: Network,
    games: [StreamId; 3],
    /// Each sender's sites, with the time from which its records name them.
    sites: [Vec<(Time, &'static str)>; 3],
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Loss,
    Restart,
    Crash,
    Reinstall,
    NewId,
    Move,
    ClockAhead(i64),
    FailingDisk,
}

fn wall(time: Time) -> Timestamp {
    Timestamp::from_microsecond((time + Span::secs(1_800_000_000)).0 as i64).unwrap()
}

fn minute_after(time: Time) -> Time {
    Time(time.0.next_multiple_of(MINUTE.0))
}

impl Star {
    fn new() -> Self {
        let mut network = Network::new(4, &[(1, HUB), (2, HUB), (3, HUB)]);
        for (node, site) in (1..).zip(["fra", "fra", "ams", "lon"]) {
            network.configure(node, &format!("site = '{site}'"));
            network.keep_state(node);
            network[node].sla_dir = Some(tempfile::tempdir().unwrap());
        }
        network.start_all();
        network.run_for(Span::secs(30));
        let games = [1, 2, 3].map(|node| network.stream(node, HUB, 100));
        games.iter().for_each(|&game| network[game].every = Span::millis(50));
        let mut star = Self { network, games, sites: ["fra", "fra", "ams"].map(|it| vec![(Time(0), it)]) };
        star.end_the_minute();
        star
    }

    fn end_the_minute(&mut self) -> Time {
        self.network.run_for(minute_after(self.network.now) - self.network.now);
        self.network.now
    }

    /// A whole minute, in which node 2 loses a tenth of its packets.
    fn lossy_minute(&mut self) -> Range<Time> {
        let start = self.end_the_minute();
        self.network.run_for(Span::secs(10));
        self.play(2, Fault::Loss, Span::secs(30));
        let end = self.end_the_minute();
        self.network.run_for(Span::secs(20));
        start..end
    }

    fn play(&mut self, node: usize, fault: Fault, span: Span) {
        let network = &mut self.network;
        match fault {
            Fault::Loss => {
                let mut seen = 0;
                network.wire(node, HUB).drop_if(move |it| {
                    seen += usize::from(is_data(it));
                    is_data(it) && seen % 5 == 0
                });
                network.run_for(span);
                network.wire(node, HUB).drop_if(|_| false);
            }
            Fault::Restart => network.restart(node),
            Fault::Crash | Fault::Reinstall | Fault::NewId => {
                network.crash(node);
                network.run_for(span);
                if !matches!(fault, Fault::Crash) {
                    (network[node].disk.file, network[node].sla_dir) =
                        (None, Some(tempfile::tempdir().unwrap()));
                }
                if let Fault::NewId = fault {
                    let id =
                        network[node].config.lines().find(|it| it.starts_with("id = ")).unwrap().to_owned();
                    network[node].config = network[node].config.replacen(&id, &format!("{id}0"), 1);
                }
                network.start(node);
            }
            Fault::Move => {
                let sites = &mut self.sites[node - 1];
                let from = sites.last().unwrap().1;
                let to = if from == "fra" { "ams" } else { "fra" };
                network[node].config = network[node].config.replace(&format!("'{from}'"), &format!("'{to}'"));
                network.reload(node);
                sites.push((minute_after(network.now), to));
            }
            Fault::ClockAhead(seconds) => {
                network.stop(node);
                network[node].wall_ahead_s = seconds;
                network.start(node);
            }
            Fault::FailingDisk => {
                let dir = network[node].sla_dir.as_ref().unwrap().path().to_owned();
                let aside = dir.with_extension("aside");
                std::fs::rename(&dir, &aside).unwrap();
                std::fs::write(&dir, "").unwrap();
                network.run_for(span);
                network.crash(node);
                std::fs::remove_file(&dir).unwrap();
                std::fs::rename(&aside, &dir).unwrap();
                network.start(node);
            }
        }
        self.network.run_for(Span::secs(5));
    }

    fn report(&mut self, span: &Range<Time>) -> FleetSla {
        let query = Query { since: Some(wall(span.start)), until: Some(wall(span.end)), ..Query::default() };
        let job =
            self.network.spawn(HUB, move |daemon| neap_cli::fleet_sla::gather(daemon, &query, &|_, _| {}));
        self.network.finish(job).unwrap()
    }

    /// The share of the packets from that site that never arrived.
    fn true_loss(&self, span: &Range<Time>, site: &str) -> f64 {
        let (mut sent, mut lost) = (0, 0);
        for (&game, sites) in self.games.iter().zip(&self.sites) {
            let is_there = |time: &Time| sites.iter().rfind(|it| it.0 <= *time).unwrap().1 == site;
            let game = &self.network[game];
            for (number, _) in game.sent.iter().enumerate().filter(|it| span.contains(it.1) && is_there(it.1))
            {
                (sent, lost) = (sent + 1, lost + u32::from(!game.arrived.contains_key(&number)));
            }
        }
        f64::from(lost) / f64::from(sent)
    }

    /// Gives the sites whose loss is proven, or the first figure that is wrong.
    fn proven(&mut self, span: &Range<Time>) -> Result<Vec<String>, String> {
        let rows = self.report(span).rows;
        for it in &rows {
            let truth = self.true_loss(span, &it.from_site);
            // A packet that is sent as a minute ends may count in either.
            let slack = 1e-4 + 2.0 / it.row.packets as f64;
            if it.row.loss.is_some_and(|loss| (loss - truth).abs() > truth / 10.0 + slack)
                || it.row.most_loss.is_some_and(|most| most < truth - slack)
            {
                return Err(format!("the loss from {} in {span:?} was {truth}: {:?}", it.from_site, it.row));
            }
        }
        Ok(rows.into_iter().filter(|it| it.row.loss.is_some()).map(|it| it.from_site).collect())
    }
}

#[test]
fn records_that_went_with_a_disk_or_an_id_are_named_as_missing() {
    for fault in [Fault::Reinstall, Fault::NewId] {
        let mut star = Star::new();
        let lossy = star.lossy_minute();
        assert_eq!(star.proven(&lossy).unwrap(), ["ams", "fra"]);
        star.play(2, fault, Span::secs(1));
        assert_eq!(star.proven(&lossy).unwrap(), ["ams"]);
        assert_eq!(star.report(&lossy).unheard, ["node2"]);
        let later = star.lossy_minute();
        if let Fault::Reinstall = fault {
            assert_eq!(star.proven(&later).unwrap(), ["ams", "fra"]);
        }
    }
}

#[test]
fn a_node_that_is_new_in_the_span_casts_no_doubt() {
    let mut star = Star::new();
    let end = star.lossy_minute().end;
    let report = star.report(&(Time(0)..end));
    assert!(report.first_records.len() == 4 && report.unheard.is_empty(), "{report:?}");
    assert_eq!(star.proven(&(Time(0)..end)).unwrap(), ["ams", "fra"]);
}

#[test]
fn nor_does_one_that_crashes_in_its_first_minute_before_it_has_had_traffic() {
    let mut network = Network::new(HUB, &[(1, HUB), (2, HUB), (3, HUB)]);
    (1..=HUB).for_each(|node| network[node].sla_dir = Some(tempfile::tempdir().unwrap()));
    network.start_all();
    network.run_for(Span::secs(12));
    network.crash(1);
    network.start(1);
    network.run_for(Span::secs(30));
    let query = Query { since: Some(wall(Time(0))), ..Query::default() };
    let job = network.spawn(HUB, move |daemon| neap_cli::fleet_sla::gather(daemon, &query, &|_, _| {}));
    assert_eq!(network.finish(job).unwrap().unheard, [""; 0]);
}

#[test]
fn nor_does_one_whose_clock_is_ahead_of_its_neighbours_as_it_first_starts() {
    for (node, ahead_s, set_after_s) in [(1, 6, 8), (1, 6, 70), (1, 100, 8), (HUB, -6, 70)] {
        let mut network = Network::new(HUB, &[(1, HUB), (2, HUB), (3, HUB)]);
        (1..=HUB).for_each(|node| network[node].sla_dir = Some(tempfile::tempdir().unwrap()));
        network[node].wall_ahead_s = ahead_s;
        (2..=HUB).for_each(|node| network.start(node));
        network.run_for(Span::secs(30));
        network.start(1);
        network.run_for(Span::secs(set_after_s));
        network[node].wall_ahead_s = 0;
        network.run_for(Span::secs(180));
        let query = Query { since: Some(wall(Time(0))), ..Query::default() };
        let job = network.spawn(HUB, move |daemon| neap_cli::fleet_sla::gather(daemon, &query, &|_, _| {}));
        let why_unheard = network.finish(job).unwrap().why_unheard;
        assert!(why_unheard.is_empty(), "node {node}, {ahead_s} s for {set_after_s} s: {why_unheard:?}");
        if ahead_s == 100 {
            let [since, until] = [1020, 1080].map(|it| Some(wall(Time(0) + Span::secs(it))));
            let query = Query { since, until, ..Query::default() };
            let job =
                network.spawn(HUB, move |daemon| neap_cli::fleet_sla::gather(daemon, &query, &|_, _| {}));
            assert_eq!(network.finish(job).unwrap().unheard, ["node1"]);
        }
    }
}

#[test]
fn the_minutes_of_a_wrong_clock_prove_nothing_even_after_it_has_been_set() {
    for seconds in [120, -120, 20, 3600] {
        let mut star = Star::new();
        star.network.run_for(Span::secs(180));
        star.play(2, Fault::ClockAhead(seconds), Span::ZERO);
        star.network.run_for(Span::secs(180));
        let lossy = star.lossy_minute();
        star.network.run_for(Span::secs(180));
        assert_eq!(star.proven(&lossy).unwrap(), ["ams"], "{seconds} s");
        star.play(2, Fault::ClockAhead(0), Span::ZERO);
        assert_eq!(star.proven(&lossy).unwrap(), ["ams"], "{seconds} s");
    }
}

#[test]
fn past_traffic_stays_with_the_site_where_it_entered() {
    let mut star = Star::new();
    let before = star.lossy_minute();
    star.play(2, Fault::Move, Span::ZERO);
    let after = star.lossy_minute();
    // The last span has a whole hour, whose summary is of both sites.
    star.games.iter().for_each(|&game| star.network[game].next = Time::NEVER);
    star.network.run_for(Span::secs(2600));
    for span in [before.start..after.end, before, after, Time(0)..Time(0) + Span::secs(3600)] {
        assert_eq!(star.proven(&span).unwrap(), ["ams", "fra"]);
    }
}

#[test]
fn no_figure_of_the_fleet_is_wrong_through_random_faults() {
    use Fault::*;
    const RUNS: u64 = 12;
    let faults = [Loss, Loss, Loss, Restart, Crash, Reinstall, NewId, Move, FailingDisk];
    let faults = [&faults[..], &[-70, 0, 130].map(ClockAhead)].concat();
    let seed: u64 = std::env::var("NEAP_SEED").map_or(0, |it| it.parse().unwrap());
    for run in seed * RUNS..(seed + 1) * RUNS {
        let (mut rng, mut star, mut played) = (ChaCha8Rng::seed_from_u64(run), Star::new(), Vec::new());
        let start = star.network.now;
        star.lossy_minute();
        for _ in 0..rng.random_range(0..5) {
            let (node, fault) = (rng.random_range(1..=3), *faults.choose(&mut rng).unwrap());
            let span = Span::millis(*[300, 8000, 25_000, 70_000].choose(&mut rng).unwrap());
            played.push((star.network.now, node, fault, span));
            star.play(node, fault, span);
            star.network.run_for(Span::millis(rng.random_range(0..70_000)));
        }
        let end = star.end_the_minute();
        star.network.run_for(Span::secs(90));
        let minutes = (start.0..end.0).step_by(MINUTE.0 as usize).map(|it| Time(it)..Time(it) + MINUTE);
        for span in minutes.chain(std::iter::once(start..end)) {
            let proven = star.proven(&span).unwrap_or_else(|why| panic!("run {run}, {played:?}: {why}"));
            let is_sound = played.iter().all(|it| matches!(it.2, Loss));
            assert!(!is_sound || proven == ["ams", "fra"], "run {run}, {played:?}: {proven:?} in {span:?}");
        }
    }
}
