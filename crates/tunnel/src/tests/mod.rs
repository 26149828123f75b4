//! Whether keys are always renewed, and lost peers found again, over many random pairs in virtual time.

mod clock;
mod holding;
mod hosts;
mod other_addresses;
mod pair;
mod providers;
mod racing;
mod steps;

use neap_config::keys::PrivateKey;
use neap_core::{Span, Time};
use rand::RngExt;

use self::pair::{Pair, Path};

const REPAIR: Span = Span::secs(10);

/// Plays `test` on many pairs. It says what went wrong, if anything did.
fn for_many_pairs(test: impl Fn(&mut Pair) -> Result<(), String>) {
    let seeds = std::env::var("NEAP_SEEDS").map_or(150, |seeds| seeds.parse().unwrap());
    let play = |seed| {
        let mut pair = Pair::new(seed);
        test(&mut pair).err().map(|why| format!("seed {seed}, {:?} each way: {why}", pair.one_way))
    };
    let failed: Vec<_> = (0..seeds).filter_map(play).collect();
    assert!(failed.is_empty(), "{} of {seeds} failed: {:#?}", failed.len(), &failed[..failed.len().min(5)]);
}

fn loses_nothing(pair: &mut Pair, span: Span) -> Result<(), String> {
    let start = pair.now;
    pair.run(span);
    if pair.lost_at < start { Ok(()) } else { Err(format!("loss {:?} into {span:?}", pair.lost_at - start)) }
}

#[test]
fn one_handshake_renews_the_keys_in_time_and_without_loss() {
    for_many_pairs(|pair| {
        pair.run(REPAIR);
        let before = pair.initiations;
        loses_nothing(pair, Span::secs(600))?;
        match (pair.initiations - before, pair.longest_use) {
            (9..=10, longest) if longest < Span::secs(70) => Ok(()),
            (count, longest) => Err(format!("{count} initiations, and keys used for {longest:?}")),
        }
    });
}

#[test]
fn the_shorter_of_two_lives_holds() {
    for_many_pairs(|pair| {
        for end in &mut pair.ends {
            end.life = Span::secs([1, 5, 20, 120][pair.rng.random_range(0..4)]);
        }
        pair.run(REPAIR);
        pair.longest_use = Span::ZERO;
        loses_nothing(pair, Span::secs(40))?;
        let allowed = pair.ends[0].life.min(pair.ends[1].life) + pair.one_way * 4 + Span::millis(400);
        if pair.longest_use <= allowed { Ok(()) } else { Err(format!("used for {:?}", pair.longest_use)) }
    });
}

#[test]
fn lost_repeated_and_late_handshakes_cost_no_data() {
    for_many_pairs(|pair| {
        pair.run(REPAIR);
        for end in &mut pair.ends {
            let loss = [(); 2].map(|_| pair.rng.random_range(0.0..0.4));
            end.path = Path { loss, copies: 0.3, lateness: Span::secs(1), cut: false };
        }
        loses_nothing(pair, Span::secs(600))
    });
}

#[test]
fn ends_that_are_sent_every_handshake_twice_join_without_echoing_each_other() {
    for_many_pairs(|pair| {
        pair.ends.iter_mut().for_each(|end| end.path.copies = 1.0);
        pair.run(REPAIR);
        loses_nothing(pair, REPAIR)?;
        if pair.initiations < 15 { Ok(()) } else { Err(format!("{} initiations", pair.initiations)) }
    });
}

#[test]
fn junk_that_bears_the_peers_address_delays_neither_joining_nor_renewal() {
    for_many_pairs(|pair| {
        pair.ends[pair.rng.random_range(0..2)].is_flooded = true;
        pair.run(REPAIR);
        loses_nothing(pair, Span::secs(300))?;
        if pair.longest_use < Span::secs(80) {
            Ok(())
        } else {
            Err(format!("used for {:?}", pair.longest_use))
        }
    });
}

#[test]
fn the_steps_of_changing_a_key_lose_nothing_however_quickly_they_follow() {
    for_many_pairs(|pair| {
        pair.run(REPAIR);
        let rest = |pair: &mut Pair| {
            let longest = [1, 300_000, 3_000_000, 20_000_000][pair.rng.random_range(0..4)];
            let span = Span(pair.rng.random_range(0..longest));
            loses_nothing(pair, span)
        };
        for _ in 0..3 {
            let (at, next) = (pair.rng.random_range(0..2), PrivateKey::new(pair.rng.random()));
            let (old, new, other) = (pair.key(at), next.public, pair.key(1 - at));
            pair.reload(1 - at, None, &[old, new]);
            rest(pair)?;
            pair.reload(at, Some(next), &[other]);
            rest(pair)?;
            pair.reload(1 - at, None, &[new]);
            rest(pair)?;
        }
        loses_nothing(pair, Span::secs(200))
    });
}

#[test]
fn either_end_alone_can_renew_the_keys() {
    for_many_pairs(|pair| {
        pair.run(REPAIR);
        pair.ends[0].path.loss[pair.rng.random_range(0..2)] = 1.0;
        loses_nothing(pair, Span::secs(600))
    });
}

#[test]
fn handshakes_that_come_to_nothing_spare_the_keys_in_use() {
    for_many_pairs(|pair| {
        pair.run(REPAIR);
        pair.ends.iter_mut().for_each(|end| end.path.loss = [0.0, 1.0]);
        // From the first try, when the keys are 60 s old, until two tries before they expire at 180 s.
        let outage = Span::secs(pair.rng.random_range(50..160));
        loses_nothing(pair, outage)?;
        pair.ends.iter_mut().for_each(|end| end.path = Path::default());
        loses_nothing(pair, Span::secs(200))
    });
}

#[test]
fn after_a_cut_a_pause_or_a_restart_the_ends_are_soon_joined_for_good() {
    for_many_pairs(|pair| {
        for _ in 0..3 {
            let (at, longest) = (pair.rng.random_range(0..2), [5, 200, 600][pair.rng.random_range(0..3)]);
            let lasts = Span::millis(pair.rng.random_range(0..longest * 1000));
            let fault =
                ["cut", "one-way cut", "pause", "restart", "clock set back"][pair.rng.random_range(0..5)];
            pair.ends[at].path.cut = fault != "pause";
            pair.ends[1 - at].path.cut = !matches!(fault, "pause" | "one-way cut");
            if fault == "pause" {
                pair.ends[at].paused_until = pair.now + lasts;
            }
            pair.run(lasts);
            pair.ends.iter_mut().for_each(|end| end.path = Path::default());
            if fault == "clock set back" {
                pair.ends[at].booted = Time(pair.ends[at].booted.0 - Span::secs(3600).0);
            }
            if matches!(fault, "restart" | "clock set back") {
                pair.restart(at);
            }
            pair.run(REPAIR);
            let calm = Span::secs(pair.rng.random_range(1..300));
            loses_nothing(pair, calm).map_err(|why| format!("{fault} at {at} for {lasts:?}: {why}"))?;
        }
        Ok(())
    });
}

#[test]
fn a_cut_that_heals_just_as_the_library_gives_up_is_repaired_in_time() {
    for_many_pairs(|pair| {
        pair.run(REPAIR);
        pair.ends.iter_mut().for_each(|end| end.path.cut = true);
        let lasts = Span::millis(pair.rng.random_range(86_000..93_000));
        pair.run(lasts);
        pair.ends.iter_mut().for_each(|end| end.path.cut = false);
        pair.run(REPAIR);
        loses_nothing(pair, REPAIR)
    });
}
