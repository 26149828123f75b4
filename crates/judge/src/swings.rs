//! Swings: a flow goes back to a path that it left under a minute ago, and no event anywhere explains it.

use std::ops::Range;

use neap_scenario::{FlowIx, Nanos, to_seconds};

use crate::excuse::Record;
use crate::paths::Path;
use crate::tally::{Tally, flow_name, path_name};
use crate::terms::{HOLD, NOTICING, ONE_MOVE};
use crate::track::{Step, Track};

/// The steps of one flow that come within [`ONE_MOVE`] of the first.
struct Move<'a> {
    when: Range<Nanos>,
    left: &'a Path,
    taken: &'a Path,
    /// It left a path that had failed for the flow, or was its first retreat from a policer.
    forced: bool,
}

fn moves<'a>(record: &Record, flow: FlowIx, track: &'a Track) -> Vec<Move<'a>> {
    let (timeline, mut policers_met) = (record.timeline, Vec::new());
    let mut moves: Vec<Move> = Vec::new();
    let steps = track.steps.iter().filter(|step| step.when.end <= timeline.scenario.duration);
    for Step { when, first_sent, left, taken } in steps {
        let given_up = left.dirs().filter(|&dir| taken.dirs().all(|kept| kept != dir));
        let forced = record.retreats(&mut policers_met, given_up.clone(), when)
            || given_up.into_iter().any(|dir| timeline.has_failed(dir, timeline.kind(flow), when.start))
            || track.fell(&(when.start.saturating_sub(NOTICING)..*first_sent));
        match moves.last_mut().filter(|first| when.start < first.when.end + ONE_MOVE) {
            Some(first) => (first.taken, first.forced) = (taken, first.forced || forced),
            None => moves.push(Move { when: when.clone(), left, taken, forced }),
        }
    }
    moves.retain(|it| it.left != it.taken);
    moves
}

/// Only the swings that are certain, where packets leave the time of a move open.
pub fn count(record: &Record, tracks: &[Track]) -> Tally {
    let (scenario, mut swings) = (record.timeline.scenario, Tally::default());
    for (flow, track) in tracks.iter().enumerate().filter(|(_, track)| track.steps.len() > 1) {
        let moves = moves(record, flow, track);
        for (index, back) in moves.iter().enumerate().filter(|(_, back)| !back.forced) {
            let gap = |away: &Move| back.when.end - 1 - away.when.start;
            let mut lately = moves[..index].iter().rev().take_while(|away| gap(away) < HOLD);
            let away = lately.find(|away| away.left == back.taken);
            if let Some(away) = away.filter(|away| record.is_calm(&(away.when.start..back.when.end))) {
                swings.add(back.when.end - 1, || {
                    let path = path_name(scenario, &Vec::from_iter(back.taken.nodes(scenario)));
                    let (name, gap_s) = (flow_name(scenario, flow), to_seconds(gap(away)));
                    format!("{name} swung back to {path}, which it had left {gap_s:.3} s before")
                });
            }
        }
    }
    swings
}
