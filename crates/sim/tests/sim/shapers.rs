//! Flows that have left a shaper do not move back into it, although trains pass it on its tokens.

use serde_json::{Value, json};

use crate::{flow, run, scenario};

/// The seconds' worth of the shaper's rate that are lost. Sixteen flows offer it 144% of that rate, through tunnels to
/// these `ends`, and each has a free detour.
fn lost(duration_s: u32, mbit: f64, bucket_ms: u32, ends: &[&str]) -> f64 {
    let wide = |a, b| json!({"a": a, "b": b, "delay_ms": 15, "rate_mbit": 10_000});
    let shaped = |b| {
        json!({"a": "a", "b": b, "delay_ms": 15, "rate_mbit": mbit, "bucket_ms": bucket_ms,
            "buffer_ms": bucket_ms + 100, "uplink": "site"})
    };
    let tunnels = ends.iter().flat_map(|&end| [shaped(end), wide("r", end)]).chain([wide("a", "r")]);
    let flows = ends.iter().cycle().take(16).map(|end| {
        let mut flow = flow("a", end, 0.09 * mbit);
        flow["start_s"] = json!(14);
        flow
    });
    run(&scenario(duration_s, tunnels.collect(), flows.collect::<Value>(), json!([]))).lost_gbit * 1e3 / mbit
}

#[test]
fn nobody_moves_back_into_a_shaper() {
    for (mbit, bucket_ms) in [(5.0, 16), (50.0, 16), (500.0, 3), (500.0, 1000)] {
        let lost = lost(150, mbit, bucket_ms, &["y"]);
        assert!(lost < 1.0, "{lost} s at {mbit} Mbit/s with {bucket_ms} ms");
    }
}

#[test]
fn nor_into_one_that_two_tunnels_share() {
    for (mbit, bucket_ms) in [(5.0, 100), (50.0, 16), (500.0, 3), (50.0, 1000)] {
        let lost = lost(150, mbit, bucket_ms, &["y", "z"]);
        assert!(lost < 1.0, "{lost} s at {mbit} Mbit/s with {bucket_ms} ms");
    }
}

/// Filler cannot reach this limit, so nothing meets it again until it has begun to creep.
#[test]
fn nor_when_the_limit_is_ten_minutes_old() {
    let lost = lost(740, 2500.0, 100, &["y"]);
    assert!(lost < 1.0, "{lost} s");
}
