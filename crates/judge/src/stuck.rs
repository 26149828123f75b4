//! No herding: which steady flows kept losing packets to queues, policers or pacing beside a path with room.

use std::ops::Range;

use neap_scenario::{FlowIx, FlowKind, Nanos, SECOND, Scenario, to_seconds};

use crate::Mode;
use crate::room::{Room, Stay};
use crate::tally::flow_name;
use crate::terms::{STUCK_IN, STUCK_LOSS, STUCK_OF, STUCK_WINDOW};
use crate::timeline::Timeline;
use crate::track::Track;

/// For each flow, the seconds in which it lost anything, and how many seconds' worth.
pub struct Drops {
    mode: Mode,
    flows: Vec<Vec<(u32, f32)>>,
}

fn window(second: u32) -> u64 {
    u64::from(second) * SECOND / STUCK_WINDOW
}

/// The window at whose end a flow is stuck, given in order those in which it lost too much.
fn stuck_in(windows: &[u64]) -> Option<u64> {
    windows
        .array_windows::<STUCK_IN>()
        .find(|bad| bad[STUCK_IN - 1] - bad[0] < STUCK_OF)
        .map(|bad| bad[STUCK_IN - 1])
}

/// How many flows run in enough windows to get stuck.
pub fn judged(scenario: &Scenario) -> usize {
    let steady = scenario.flows.iter().filter(|flow| flow.kind == FlowKind::Steady);
    let windows =
        steady.map(|flow| flow.start / STUCK_WINDOW..flow.stop.min(scenario.duration).div_ceil(STUCK_WINDOW));
    windows.filter(|windows| windows.clone().count() >= STUCK_IN).count()
}

impl Drops {
    pub fn new(scenario: &Scenario, mode: Mode) -> Self {
        Self { mode, flows: vec![Vec::new(); scenario.flows.len()] }
    }

    pub fn add(&mut self, flow: FlowIx, at: Nanos, lost_s: f64) {
        let (seconds, second) = (&mut self.flows[flow], (at / SECOND) as u32);
        let place = seconds.iter().rposition(|entry| entry.0 <= second).map_or(0, |earlier| earlier + 1);
        match seconds[..place].last_mut().filter(|entry| entry.0 == second) {
            Some(entry) => entry.1 += lost_s as f32,
            None => seconds.insert(place, (second, lost_s as f32)),
        }
    }

    /// When the flow was found to be stuck, and that in words. Only the loss at times that `count` does.
    pub fn assess(
        &self,
        timeline: &Timeline,
        room: &mut Room,
        flow: FlowIx,
        track: &Track,
        mut count: impl FnMut(&Range<Nanos>) -> bool,
    ) -> Option<(Nanos, String)> {
        // Most flows are cleared without a search for room.
        stuck_in(&self.bad_windows(timeline, flow, track, |_| true))?;
        let beside_room =
            |stay: &Stay| count(&stay.during) && room.with_room(stay, &track.paths, Nanos::MAX).is_some();
        let end = (stuck_in(&self.bad_windows(timeline, flow, track, beside_room))? + 1) * STUCK_WINDOW;
        let name = flow_name(timeline.scenario, flow);
        Some((
            end,
            format!("{name} had lost over 1% to queues in three of six 10 s, beside a path with room"),
        ))
    }

    /// The windows in which queues dropped too much of the flow, in the seconds that `count`.
    fn bad_windows(
        &self,
        timeline: &Timeline,
        index: FlowIx,
        track: &Track,
        mut count: impl FnMut(&Stay) -> bool,
    ) -> Vec<u64> {
        let flow = &timeline.scenario.flows[index];
        let running = |from: Nanos, span: Nanos| {
            from.max(flow.start)..(from + span).min(flow.stop).min(timeline.scenario.duration)
        };
        let mut dropped_s = |&(second, lost_s): &(u32, f32)| {
            let during = running(Nanos::from(second) * SECOND, SECOND);
            // What a dark flow loses is Repair's concern.
            if during.is_empty() || track.was_dark(&during) {
                return 0.0;
            }
            let span_s = to_seconds(during.end - during.start);
            // A fluid's loss includes that of the tunnels themselves.
            let by_tunnels =
                if self.mode == Mode::Sim { track.worst_loss(timeline, index, &during) } else { 0.0 };
            let dropped_s = (f64::from(lost_s) - by_tunnels * span_s).max(0.0);
            let delivered_bps = flow.rate_bps * (1.0 - f64::from(lost_s) / span_s).max(0.0);
            if dropped_s > 0.0 && count(&Stay { flow: index, during, delivered_bps }) {
                dropped_s
            } else {
                0.0
            }
        };
        let bad = |seconds: &[(u32, f32)]| {
            let (window, dropped_s) = (window(seconds[0].0), seconds.iter().map(&mut dropped_s).sum::<f64>());
            let during = running(window * STUCK_WINDOW, STUCK_WINDOW);
            (dropped_s > STUCK_LOSS * to_seconds(during.end.saturating_sub(during.start))).then_some(window)
        };
        self.flows[index].chunk_by(|x, y| window(x.0) == window(y.0)).filter_map(bad).collect()
    }
}
