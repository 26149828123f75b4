//! [`Health`] on a tunnel that drops packets by their shape.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::Metric;
use crate::link::LAST_RESORT;

const STEP: Span = Span::millis(200);

#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Control,
    Data(usize),
    Padding(usize),
}

struct Tunnel {
    health: Health,
    now: Time,
    rng: ChaCha8Rng,
    /// Each flow's packet size, and its packets a second. The flows send nothing while the link is lossy.
    flows: Vec<(usize, f64)>,
    diagnosis: Diagnosis,
    padding_bytes: usize,
    failures: Vec<Time>,
}

fn hole(shape: Shape) -> f64 {
    f64::from(shape != Shape::Control)
}

impl Tunnel {
    fn new(flows: &[(usize, f64)]) -> Self {
        let (health, rng) = (Health::default(), ChaCha8Rng::seed_from_u64(1));
        let (now, flows) = (Time(0) + Span::secs(100), flows.to_vec());
        Self { health, now, rng, flows, diagnosis: Diagnosis::Path, padding_bytes: 0, failures: Vec::new() }
    }

    fn penalty(&self) -> Metric {
        penalty::of_loss(self.health.priced_loss(), Span::ZERO)
    }

    fn step(&mut self, loss: impl Fn(Shape) -> f64) {
        let (since, until) = (self.now, self.now + STEP);
        let mut shapes = vec![Shape::Control; 1 + 8 * usize::from(self.health.beats_wanted())];
        for &(size, rate) in self.flows.iter().filter(|_| !self.health.is_lossy()) {
            let count = |at: Time| (at.0 as f64 / 1e6 * rate) as usize;
            shapes.extend((count(since)..count(until)).map(|_| Shape::Data(size)));
        }
        while self.health.padding_due() < until {
            let size = self.health.shape();
            self.health.padding_left(self.health.padding_due().max(since), size);
            self.padding_bytes += size;
            shapes.push(Shape::Padding(size));
        }
        let (mut sample, mut padding) = (Sample { began: since, ..Sample::default() }, Tally::default());
        for shape in shapes {
            let one = Tally { packets: 1.0, lost: self.rng.random_bool(loss(shape)).into() };
            sample.all = sample.all + one;
            match shape {
                Shape::Control => {}
                Shape::Padding(_) => padding = padding + one,
                Shape::Data(size) => {
                    sample.data = sample.data + one;
                    sample.lost_size = sample.lost_size.max((one.lost > 0.0).then_some(size));
                }
            }
        }
        self.now = until;
        let sample = Sample { padding, ..sample };
        self.failures.extend(
            self.health.sample(until, &sample, self.diagnosis, false).and_then(|step| step.failed_at),
        );
    }

    /// The seconds until the link is lossy, or sound, if that is within `most`.
    fn until(&mut self, lossy: bool, most: u64, loss: impl Fn(Shape) -> f64) -> Option<f64> {
        let began = self.now;
        while self.health.is_lossy() != lossy {
            if self.now - began >= Span::secs(most) {
                return None;
            }
            self.step(&loss);
        }
        Some((self.now - began).as_secs())
    }
}

#[test]
fn a_black_hole_fails_the_link_for_as_long_as_it_lasts_at_the_cost_of_little_padding() {
    let mut tunnel = Tunnel::new(&[(500, 1000.0)]);
    assert_eq!(tunnel.until(true, 1, hole), Some(0.4));
    assert_eq!(tunnel.until(false, 1000, hole), None);
    assert!(tunnel.penalty() > LAST_RESORT + LAST_RESORT);
    assert!(tunnel.padding_bytes < 260 * 1000);
    assert!(tunnel.until(false, 12, |_| 0.0).is_some());
    assert_eq!(tunnel.penalty(), Metric::ZERO);
}

#[test]
fn a_failure_that_padding_is_the_first_to_show_is_still_news() {
    let (mut health, mut failed) = (Health::default(), None);
    for step in 0..53 {
        let (began, is_dark) = (Time(0) + STEP * step, f64::from(step >= 50));
        let data = Tally { packets: 1000.0, lost: 900.0 * is_dark };
        let padding = Tally { packets: 4.0, lost: 4.0 }.scaled(is_dark);
        let sample = Sample { began, all: data + padding, data, padding, ..Sample::default() };
        failed = failed
            .or(health.sample(began + STEP, &sample, Diagnosis::Path, false).and_then(|step| step.failed_at));
    }
    assert!(health.is_lossy() && failed.is_some(), "{failed:?}");
}

#[test]
fn a_size_hole_that_only_a_thin_flow_meets_is_found_and_only_large_padding_clears_it() {
    let narrow = |shape| f64::from(matches!(shape, Shape::Data(401..) | Shape::Padding(401..)));
    let mut tunnel = Tunnel::new(&[(100, 5000.0), (900, 0.5)]);
    assert!(tunnel.until(true, 4, narrow).is_some());
    assert_eq!((tunnel.health.loss(), tunnel.until(false, 300, narrow)), (1.0, None));
    assert!(tunnel.until(false, 17, |_| 0.0).is_some());
}

#[test]
fn the_penalty_falls_in_steps_as_padding_passes() {
    let (mut tunnel, mut penalties) = (Tunnel::new(&[(500, 1000.0)]), Vec::new());
    tunnel.until(true, 1, hole);
    for _ in 0..50 {
        tunnel.step(|_| 0.0);
        penalties.push(tunnel.penalty());
    }
    penalties.dedup();
    assert!((4..=6).contains(&penalties.len()) && penalties.is_sorted_by(|a, b| a > b), "{penalties:?}");
}

#[test]
fn slight_loss_costs_but_is_no_failure() {
    let mut tunnel = Tunnel::new(&[(500, 1000.0)]);
    assert!(tunnel.until(true, 6, |_| 0.02).is_some());
    assert_eq!(tunnel.until(false, 120, |_| 0.02), None);
    assert!(tunnel.failures.is_empty() && (0.01..0.05).contains(&tunnel.health.loss()));
}

#[test]
fn a_link_that_goes_back_to_losing_just_under_one_in_a_hundred_is_sound_within_a_minute() {
    for seed in 0..100 {
        let mut tunnel = Tunnel { rng: ChaCha8Rng::seed_from_u64(seed), ..Tunnel::new(&[(100, 150.0)]) };
        tunnel.until(true, 60, |_| 0.035).unwrap();
        assert!(tunnel.until(false, 60, |_| 0.009).is_some(), "seed {seed}");
    }
}

#[test]
fn a_spell_of_loss_is_soon_no_longer_shown_even_if_the_traffic_has_gone() {
    let mut tunnel = Tunnel::new(&[(500, 2000.0)]);
    (0..2).for_each(|_| tunnel.step(|_| 0.4));
    assert!(tunnel.health.measured_loss() > 0.3);
    tunnel.flows.clear();
    (0..100).for_each(|_| tunnel.step(|_| 0.0));
    assert_eq!(tunnel.health.measured_loss(), 0.0);
}

#[test]
fn a_steady_loss_of_large_packets_is_not_cleared_by_small_padding() {
    for loss in [0.03, 0.08, 0.15] {
        let large =
            |shape| if matches!(shape, Shape::Data(900..) | Shape::Padding(900..)) { loss } else { 0.0 };
        let mut tunnel = Tunnel::new(&[(1000, 200.0)]);
        tunnel.until(true, 60, large).unwrap();
        assert_eq!(tunnel.until(false, 600, large), None, "at a loss of {loss}");
        assert!(tunnel.until(false, 20, |_| 0.0).is_some(), "after a loss of {loss}");
    }
}

#[test]
fn padding_finds_the_size_of_small_packets_that_are_lost_among_large_ones() {
    let mut health = Health::default();
    for step in 0..300 {
        let now = Time(0) + STEP * step;
        let (pads, size) = (health.padding_due() <= now, health.shape());
        if pads {
            health.padding_left(now, size);
        }
        let padding = Tally { packets: pads.into(), lost: (pads && (250..350).contains(&size)).into() };
        let mut sample = Sample { began: now, all: padding, padding, ..Sample::default() };
        if !health.is_lossy() {
            assert!(step < 10, "the link was not found lossy, or was cleared at step {step}");
            (sample.lost_size, sample.lost_size_by_count) = (Some(960), Some(288));
            (sample.all, sample.data) =
                (padding + Tally { packets: 130.0, lost: 10.0 }, Tally { packets: 130.0, lost: 3.0 });
        }
        health.sample(now + STEP, &sample, Diagnosis::Path, false);
    }
    assert!(health.loss() > 0.5, "{health:?}");
}

#[test]
fn loss_under_one_in_a_hundred_costs_nothing_and_little_padding() {
    for (loss, rate) in [(0.001, 1000.0), (0.008, 1000.0), (0.008, 10.0)] {
        let mut tunnel = Tunnel::new(&[(500, rate)]);
        assert_eq!(tunnel.until(true, 1800, |_| loss), None);
        assert!(tunnel.padding_bytes < 1800 * 500, "{} bytes", tunnel.padding_bytes);
    }
}

#[test]
fn loss_that_our_load_explains_is_not_the_tunnels_unless_nothing_arrives() {
    let mut tunnel = Tunnel::new(&[(500, 1000.0)]);
    (0..3).for_each(|_| tunnel.step(|_| 0.4));
    tunnel.diagnosis = Diagnosis::Congestion;
    assert_eq!(tunnel.until(true, 60, |_| 0.4), None);
    assert_eq!(tunnel.until(true, 1, hole), Some(0.4));
}

#[test]
fn what_the_far_host_drops_unread_is_not_the_tunnels_loss_unless_it_stays_over_half() {
    let mut tunnel = Tunnel { diagnosis: Diagnosis::Unknown, ..Tunnel::new(&[(500, 1000.0)]) };
    assert_eq!(tunnel.until(true, 3, hole), None);
    assert_eq!(tunnel.until(true, 60, |shape| 0.3 * hole(shape)), None);
    assert!(tunnel.until(true, 5, hole).is_some_and(|took| took > 4.0));
}

#[test]
fn heavy_loss_is_found_from_one_long_sample_and_a_short_outage_is_not() {
    let is_lossy = |ms| {
        let (mut health, all) = (Health::default(), Tally { packets: 80.0, lost: 70.0 });
        health.sample(
            Time(0),
            &Sample { length: Span::millis(ms), all, ..Sample::default() },
            Diagnosis::Path,
            false,
        );
        health.is_lossy()
    };
    assert!(is_lossy(2000) && !is_lossy(1200));
}

#[test]
fn loss_that_outlasts_a_trial_of_our_load_counts_from_its_start() {
    let mut tunnel = Tunnel { diagnosis: Diagnosis::Pending, ..Tunnel::new(&[(500, 1000.0)]) };
    assert_eq!(tunnel.until(true, 2, |_| 0.4), None);
    tunnel.diagnosis = Diagnosis::Path;
    assert_eq!(tunnel.until(true, 1, |_| 0.4), Some(0.2));
}

#[test]
fn a_black_hole_that_becomes_mere_loss_soon_ceases_to_be_a_failure() {
    let mut tunnel = Tunnel::new(&[(1200, 1000.0)]);
    tunnel.until(true, 1, hole);
    assert_eq!(tunnel.until(false, 60, hole), None);
    assert!(tunnel.penalty() > FAILED);
    assert_eq!(tunnel.until(false, 5, |shape| 0.2 * hole(shape)), None);
    assert!(tunnel.penalty() < FAILED);
}

#[test]
fn loss_a_little_under_and_a_little_over_one_half_are_told_apart_in_seconds() {
    for (loss, dark) in [(0.42, false), (0.58, true)] {
        for seed in 0..20 {
            let mut tunnel = Tunnel { rng: ChaCha8Rng::seed_from_u64(seed), ..Tunnel::new(&[(500, 50.0)]) };
            (0..35).for_each(|_| tunnel.step(|shape| loss * hole(shape)));
            assert_eq!(tunnel.penalty() > FAILED, dark, "{loss}, seed {seed}");
        }
    }
}

#[test]
fn slight_loss_that_turns_into_a_black_hole_is_noticed_without_data() {
    let mut tunnel = Tunnel::new(&[(500, 1000.0)]);
    tunnel.until(true, 6, |_| 0.05).unwrap();
    tunnel.until(false, 4, hole);
    assert!(tunnel.penalty() > FAILED);
}

#[test]
fn a_hole_costs_more_than_heavy_loss_and_less_than_sure_darkness_and_the_narrower_the_more() {
    let holes = [1280, 1000, 576, 400].map(|fits| hole_penalty(Some(fits)));
    assert!(penalty::of_loss(0.49, Span::ZERO) < holes[0] && holes.is_sorted_by(|a, b| a < b));
    assert!(penalty::of_loss(0.5, Span::ZERO) > FAILED);
    assert!(
        holes[3] < penalty::of_loss(0.55, Span::ZERO)
            && holes[3] + holes[3] < penalty::of_loss(1.0, Span::ZERO)
    );
}

#[test]
fn a_link_that_always_loses_just_under_one_in_a_hundred_returns_from_a_failure() {
    let mut tunnel = Tunnel::new(&[(1200, 1000.0)]);
    for _ in 0..10 {
        tunnel.until(true, 1, hole).unwrap();
        tunnel.until(false, 3, hole);
        assert!(tunnel.until(false, 25, |_| 0.009).is_some());
    }
}

#[test]
fn our_load_does_not_explain_a_lasting_loss_of_over_half() {
    let mut tunnel = Tunnel { diagnosis: Diagnosis::Congestion, ..Tunnel::new(&[(500, 1000.0)]) };
    assert!(tunnel.until(true, 6, |_| 0.7).is_some_and(|after| after > 4.0));
}

/// Many of so thin a load's samples lose under half by chance.
#[test]
fn nor_does_it_explain_a_loss_of_only_just_over_half() {
    let mut tunnel = Tunnel { diagnosis: Diagnosis::Congestion, ..Tunnel::new(&[(500, 150.0)]) };
    assert!(tunnel.until(true, 9, |_| 0.53).is_some());
}

/// Whether a paced link is found lossy within 8 s of congestion. Each sample has 100 packets of data, of which these
/// numbers are `lost` in turn, and so many `hellos` that pass.
fn is_lossy_under_a_pace(lost: &[f64], hellos: f64) -> bool {
    let mut health = Health::default();
    for (step, &lost) in (0..40).zip(lost.iter().cycle()) {
        let (data, all) = (Tally { packets: 100.0, lost }, Tally { packets: 100.0 + hellos, lost });
        let sample = Sample { began: Time(0) + STEP * step, length: STEP, all, data, ..Sample::default() };
        health.sample(sample.ended(), &sample, Diagnosis::Congestion, true);
    }
    health.is_lossy()
}

#[test]
fn a_pace_excuses_a_loss_of_about_half_only_if_that_sometimes_falls_by_more_than_chance() {
    assert!(is_lossy_under_a_pace(&[55.0, 52.0, 57.0, 48.0], 0.0));
    assert!(!is_lossy_under_a_pace(&[60.0, 60.0, 60.0, 32.0], 0.0));
}

#[test]
fn the_hellos_of_a_paced_link_do_not_hide_that_it_loses_over_half_of_its_data() {
    assert!(is_lossy_under_a_pace(&[54.0], 10.0));
}

#[test]
fn a_black_hole_in_a_working_tunnel_is_one_failure_however_long_it_lasts() {
    let mut tunnel = Tunnel::new(&[(500, 1000.0)]);
    assert_eq!(tunnel.until(true, 5, |_| 0.0), None);
    assert_eq!(tunnel.until(true, 1, hole), Some(0.4));
    assert_eq!(tunnel.until(false, 1000, hole), None);
    assert_eq!(tunnel.failures.len(), 1);
}

#[test]
fn loss_of_data_on_a_link_that_was_idle_is_dated_from_the_last_data_that_passed() {
    let mut tunnel = Tunnel::new(&[(500, 1000.0)]);
    tunnel.until(true, 5, |_| 0.0);
    let (idle_from, flows) = (tunnel.now, std::mem::take(&mut tunnel.flows));
    tunnel.until(true, 30, |_| 0.0);
    tunnel.flows = flows;
    tunnel.until(true, 3, |shape| 0.2 * hole(shape)).unwrap();
    assert!(matches!(tunnel.failures[..], [at] if at <= idle_from), "{:?}", tunnel.failures);
}

#[test]
fn a_black_hole_that_ends_with_an_outage_and_leaves_some_loss_is_soon_no_last_resort() {
    for loss in [0.03, 0.05, 0.1] {
        let mut tunnel = Tunnel::new(&[(500, 1000.0)]);
        tunnel.until(true, 1, hole).unwrap();
        tunnel.until(false, 1, hole);
        let (all, length) = (Tally { packets: 1000.0, lost: 990.0 }, Span::secs(20));
        let outage = Sample { began: tunnel.now, length, all, ..Sample::default() };
        tunnel.step(|_| 0.0);
        tunnel.health.sample(tunnel.now, &outage, Diagnosis::Path, false);
        tunnel.until(false, 10, |_| loss);
        assert!(tunnel.penalty() < LAST_RESORT, "at {loss}: {}", tunnel.health.loss());
    }
}

#[test]
fn a_loss_of_over_half_that_an_overload_excused_is_tested_once_the_traffic_has_left() {
    let is_found = |share: f64| {
        let mut tunnel = Tunnel::new(&[(500, 1000.0)]);
        tunnel.diagnosis = Diagnosis::Congestion;
        (0..3).for_each(|_| tunnel.step(|shape| 0.7 * hole(shape)));
        (tunnel.diagnosis, tunnel.flows) = (Diagnosis::Path, Vec::new());
        (tunnel.until(true, 60, |shape| share * hole(shape)), tunnel.padding_bytes)
    };
    assert!(is_found(0.7).0.is_some_and(|after| after < 3.0));
    assert!(matches!(is_found(0.0), (None, ..10_000)));
}
