//! Measures the judge's own cost on a scenario: `cargo run --release --example throughput SCENARIO`.
//!
//! It feeds four samples a second for every running flow and one for every tunnel direction. Every hundredth flow is
//! reported as slow, so that the search for a path with room is measured too.

use std::time::Instant;

use neap_judge::{Delays, Judge, Mode, Sample, Setup, TunnelSample};
use neap_scenario::{SECOND, Scenario};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let scenario =
        Scenario::load(std::env::args().nth(1).ok_or("name a scenario")?).map_err(|e| e.to_string())?;
    let started = Instant::now();
    let setup = Setup {
        mode: Mode::Sim,
        subject: "none".into(),
        seed: 0,
        packet_bytes: 500,
        sees_tables: true,
        delays: Delays::OneWay,
    };
    let mut judge = Judge::new(&scenario, setup);
    let (span, mut samples) = (SECOND / 4, 0u64);
    for at in (0..scenario.duration).step_by(span as usize) {
        for flow in (0..scenario.flows.len()).filter(|&flow| scenario.flows[flow].runs_at(at)) {
            let delay = Some(if flow % 100 == 0 { SECOND } else { 0 });
            judge.sample(Sample { flow, at, span, sent_bits: 1e5, delivered_bits: 1e5, delay });
            samples += 1;
        }
        for dir in (0..scenario.dirs()).filter(|_| at % SECOND == 0) {
            judge.tunnel_sample(TunnelSample { dir, at, span: SECOND, offered_bits: 1e8, queue_delay: 0 });
        }
    }
    let report = judge.finish();
    let (events, slow) = (scenario.events.len(), report.slow_flows);
    println!("{samples} samples, {events} events, {slow} slow flows: {:.2?}", started.elapsed());
    Ok(())
}
