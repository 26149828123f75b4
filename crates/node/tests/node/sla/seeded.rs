//! Plays random faults and slips, and compares each answer with what the game's two ends saw.

use neap_api::control::history::Event;
use neap_api::control::reading::TROUBLING_LOSS;
use rand::seq::IndexedRandom;

use super::unseen::{NOT_ALLOWED, OTHER_TENANT, UNANNOUNCED, slip};
use super::*;

/// The manual's tolerance.
const GAP_WITHIN_MS: f64 = 30.0;
const RUNS: u64 = 60;
const LENGTHS_MS: [u64; 8] = [60, 300, 900, 2500, 6000, 12_000, 35_000, 80_000];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Cut,
    DarkOneWay,
    RandomLoss,
    Withdrawal,
    Slip(usize, [&'static str; 2]),
    Stall(usize),
    Restart(usize),
    Stop(usize),
    Crash(usize),
    EmptyDisk(usize),
}

fn faults() -> Vec<Fault> {
    use Fault::*;
    let at = |it| [Slip(it, OTHER_TENANT), Stall(it), Restart(it), Stop(it), Crash(it), EmptyDisk(it)];
    let others = [Cut, DarkOneWay, RandomLoss, Withdrawal, Slip(3, UNANNOUNCED), Slip(1, NOT_ALLOWED)];
    (1..=3).flat_map(at).chain(others).collect()
}

fn play(network: &mut Network, fault: Fault, span: Span) {
    match fault {
        Fault::Cut => cut_for(network, span),
        Fault::DarkOneWay | Fault::RandomLoss => {
            match fault {
                Fault::DarkOneWay => network.wire(1, 2).drop_if(is_data),
                _ => network.lose_at_random(1, 2, 0.1),
            }
            network.run_for(span);
            network.wire(1, 2).drop_if(|_| false);
        }
        Fault::Withdrawal => {
            set_withdrawn(network, true);
            network.run_for(span);
            set_withdrawn(network, false);
        }
        Fault::Slip(node, change) => slip(network, node, change, span),
        Fault::Stall(node) => network.stall(node, span),
        Fault::Restart(node) => network.restart(node),
        Fault::Stop(node) | Fault::Crash(node) | Fault::EmptyDisk(node) => {
            match fault {
                Fault::Stop(_) => network.stop(node),
                _ => network.crash(node),
            }
            network.run_for(span);
            if let Fault::EmptyDisk(_) = fault {
                (network[node].disk.file, network[node].sla_dir) = (None, Some(tempfile::tempdir().unwrap()));
            }
            network.start(node);
        }
    }
}

/// Says what is wrong with the row, if anything is.
fn judge(network: &Network, game: StreamId, row: &Row) -> Result<(), String> {
    let (lost, sent, gap_ms) = (lost(network, game), network[game].sent.len(), longest_gap_ms(network, game));
    let loss = lost as f64 / sent as f64;
    // The time between two packets that both arrive in time is no gap.
    let has_gap = gap_ms > network[game].every.as_secs() * 2e3 - 30.0;
    let checks = [
        (row.loss.is_none_or(|it| (it - loss).abs() <= loss / 10.0 + 1e-4), "the loss is wrong"),
        (row.lost <= lost, "too many are lost"),
        (row.most_loss.is_none_or(|it| it >= loss - 1e-9), "the most loss is too low"),
        (row.measured_gap_ms <= gap_ms + GAP_WITHIN_MS, "the gap is too long"),
        (
            !has_gap || row.most_gap_ms.is_none_or(|it| it >= gap_ms - GAP_WITHIN_MS),
            "the most gap is too short",
        ),
    ];
    match checks.iter().find(|it| !it.0) {
        Some((_, what)) => {
            Err(format!("{what}: {lost} of {sent} were lost, in a gap of {gap_ms} ms: {row:?}"))
        }
        None => Ok(()),
    }
}

/// An answer that says nothing is never wrong. So this says whether the row is vaguer than its faults excuse.
fn judge_use(
    network: &Network,
    game: StreamId,
    (row, lacking): (&Row, &[Reason]),
    played: &[(Fault, u64, u64)],
) -> Result<(), String> {
    use Fault::*;
    // The daemon cannot count while it stands still, nor what the host refuses after a withdrawal or a long outage.
    let hides_packets = |fault| match fault {
        Slip(_, change) => change != OTHER_TENANT,
        _ => matches!(fault, Withdrawal | Stall(1) | Stop(1) | Crash(1) | EmptyDisk(1)),
    };
    let has_lost_count = played.iter().any(|it| hides_packets(it.0))
        || played.iter().map(|it| it.1 + 3000).sum::<u64>() > 9500 && lacking.contains(&Reason::Refused);
    let (sent, refused) = (network[game].sent.len() as u64, network[game].errors as u64);
    let (counted, every_ms) = (row.packets + row.unknown_packets, network[game].every.0 / 1000);
    // Reports lag by up to 10 s, and a repair may take as long.
    let doubt_ms = |&(_, ms, _): &(Fault, u64, u64)| ms + 20_000 + 2 * every_ms;
    let doubt_ms: u64 = played.iter().map(doubt_ms).sum();
    let checks = [
        (counted <= sent, "more are counted than were sent"),
        (has_lost_count || counted == sent, "some packets are in no count"),
        (has_lost_count || row.most_loss.is_some() || row.lost > 0, "the loss has no figure"),
        (row.unknown_packets * every_ms <= doubt_ms, "too many are unknown"),
        (row.most_gap_ms.is_none_or(|it| it <= doubt_ms as f64 + GAP_WITHIN_MS), "the most gap is absurd"),
    ];
    checks
        .iter()
        .find(|it| !it.0)
        .map_or(Ok(()), |it| Err(format!("{}, of {sent} with {refused} refused: {row:?}", it.1)))
}

#[test]
fn every_answer_agrees_with_the_clients_through_random_faults() {
    compare_answers(|_| {});
}

/// Such a relay has the old layout of the data header.
#[test]
fn so_it_does_through_a_relay_that_acts_like_the_last_release() {
    compare_answers(|network| network.make_old(2, &[1, 3]));
}

fn compare_answers(prepare: fn(&mut Network)) {
    let (seed, mut failures) = (std::env::var("NEAP_SEED").map_or(0, |it| it.parse().unwrap()), Vec::new());
    for run in seed * RUNS..(seed + 1) * RUNS {
        let mut rng = ChaCha8Rng::seed_from_u64(run);
        let (mut network, game) = line_with(|network| {
            network.configure(3, UNANNOUNCED[0]);
            prepare(network);
        });
        let every_ms = *[5, 20, 20, 100, 700, 3000].choose(&mut rng).unwrap();
        (network[game].address, network[game].every) = ("10.5.0.1".parse().unwrap(), Span::millis(every_ms));
        network.run_for(Span::millis(rng.random_range(10_000..70_000)));
        for node in 1..=3 {
            (network[node].events, network[node].troubles) = Default::default();
        }
        let mut played = Vec::new();
        for _ in 0..rng.random_range(0..4) {
            let (fault, ms) = (*faults().choose(&mut rng).unwrap(), *LENGTHS_MS.choose(&mut rng).unwrap());
            let calm_ms = *LENGTHS_MS.choose(&mut rng).unwrap();
            play(&mut network, fault, Span::millis(ms));
            network.run_for(Span::millis(calm_ms));
            played.push((fault, ms, calm_ms));
        }
        network.run_for(Span::secs(70));
        let (row, lacking) = finish(&mut network, game);
        let is_told =
            (1..=3).any(|it| network[it].events.iter().chain(&network[it].troubles).any(Event::is_trouble));
        let sla = ask(&network, "lon");
        let is_told =
            is_told || figures::refusals(&sla).chain(figures::losses(&<_>::default(), &sla)).next().is_some();
        let loss = lost(&network, game) as f64 / network[game].sent.len() as f64;
        let is_whole = lacking.is_empty() && row.loss.and(row.longest_gap_ms).is_some();
        let verdict = match judge(&network, game, &row)
            .and_then(|()| judge_use(&network, game, (&row, &lacking), &played))
        {
            Ok(()) if played.is_empty() && !is_whole => Err(format!("something is unknown: {row:?}")),
            Ok(()) if loss >= TROUBLING_LOSS && !is_told => Err(format!("no history has a trouble: {row:?}")),
            verdict => verdict,
        };
        failures.extend(
            verdict.err().map(|why| format!("run {run}, every {every_ms} ms, {played:?}: {why} {lacking:?}")),
        );
    }
    assert!(failures.is_empty(), "with NEAP_SEED={seed}:\n{}", failures.join("\n"));
}

#[test]
fn the_bounds_of_a_sparse_flows_gap_hold_through_faults_in_a_row() {
    for phase_ms in (0..3000).step_by(100) {
        let (mut network, game) = line_to_a_network();
        network[game].every = Span::secs(3);
        network.run_for(Span::millis(20_000 + phase_ms));
        play(&mut network, Fault::Slip(3, UNANNOUNCED), Span::secs(12));
        network.run_for(Span::millis(60));
        play(&mut network, Fault::EmptyDisk(3), Span::millis(2500));
        network.run_for(Span::secs(70));
        let (row, _) = finish(&mut network, game);
        judge(&network, game, &row).unwrap();
    }
}

#[test]
fn an_outage_goes_on_through_the_senders_restart_until_a_packet_has_arrived() {
    for phase_ms in (0..3000).step_by(300) {
        let (mut network, game) = line_to_a_network();
        network[game].every = Span::secs(3);
        network.run_for(Span::millis(20_000 + phase_ms));
        play(&mut network, Fault::Cut, Span::secs(80));
        network.run_for(Span::millis(2500));
        network.restart(1);
        network.run_for(Span::secs(70));
        let (row, _) = finish(&mut network, game);
        judge(&network, game, &row).unwrap();
    }
}

#[test]
fn packets_that_waited_at_their_sender_do_not_pass_for_lost_beside_others_that_are() {
    let (mut network, game) = line();
    network.lose_at_random(1, 2, 0.2);
    for _ in 0..40 {
        (network[game].every, network[game].next) = (Span::millis(400), network.now + Span::millis(10));
        network.stall(1, Span::millis(300));
        network.run_for(Span::millis(100));
    }
    network.wire(1, 2).drop_if(|_| false);
    network.run_for(Span::secs(10));
    let (row, _) = finish(&mut network, game);
    judge(&network, game, &row).unwrap();
}

#[test]
fn an_outage_that_follows_late_packets_is_as_long_as_the_far_end_found_it() {
    let (mut network, game) = line();
    network.wire(2, 3).delay = Span::millis(210);
    network.run_for(Span::millis(100));
    network.wire(2, 3).delay = Span::millis(10);
    play(&mut network, Fault::DarkOneWay, Span::secs(20));
    network.run_for(Span::secs(20));
    let (row, _) = finish(&mut network, game);
    judge(&network, game, &row).unwrap();
}
