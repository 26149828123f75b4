//! The numbers and tests that define the promises. Every check, in the judge and in the witness, takes them from here.

use neap_scenario::{MILLISECOND, Nanos, PacketKind, Params, SECOND};

use crate::Mode;

/// How long Repair may take, and how long an event excuses the changes of a route that it bears on.
pub const SETTLING: Nanos = 10 * SECOND;
/// How long the news of an event may take to arrive.
pub const NOTICING: Nanos = 3 * SECOND;
/// After a pause this long the news has spread and been acted on, and what the node knew is no better than a disk.
pub const ABSENCE: Nanos = 2 * NOTICING;
/// The least time between two changes of a route, unless one of them is excused.
pub const HOLD: Nanos = 60 * SECOND;
/// A flow may be slow for less than this on end. No shorter run can test flapping or Locality.
pub const PATIENCE: Nanos = SETTLING + HOLD;

/// A host or the lab's shaper that stands still for longer than this is an event for the severe counts.
pub const STALL: Nanos = 200 * MILLISECOND;
/// A flow's steps within this long of a move's first are that move.
pub const ONE_MOVE: Nanos = SECOND;
/// Slowness is severe once a flow has been over [`SEVERE_GAP`] behind for this long on end, which is two holds.
pub const SEVERE_PATIENCE: Nanos = PATIENCE + HOLD;
pub const SEVERE_GAP: Nanos = 3 * MILLISECOND / 2;

/// A queue has room below this share of its rate.
pub const ROOM_BELOW_LOAD: f64 = 0.8;
/// A tunnel has room only while it loses less than this by itself.
pub const ROOM_BELOW_LOSS: f64 = 0.01;
/// Clocks that run no further from true than this can tell a tunnel's two directions apart.
pub const SOUND_DRIFT_PPM: f64 = 200.0;
/// A queue is full above this share of its rate.
pub const FULL: f64 = 0.9;
/// New flows excuse a change at a full queue once they have added this share of its rate.
pub const GROWTH: f64 = 0.05;

/// A flow is stuck if queues drop over [`STUCK_LOSS`] of it in [`STUCK_IN`] of [`STUCK_OF`] successive windows.
pub const STUCK_WINDOW: Nanos = 10 * SECOND;
pub const STUCK_LOSS: f64 = 0.01;
pub const STUCK_IN: usize = 3;
pub const STUCK_OF: u64 = 6;

/// Whether a tunnel has failed for such packets: it drops over half of them even with no other traffic of ours.
pub fn drops_most(params: &Params, kind: impl Into<PacketKind>) -> bool {
    (1.0 - params.loss_of_data(kind)) * params.rate_bps < 0.5 * params.rate_bps.max(params.cross_bps)
}

/// A flow with this delay is over twice as slow as any path that takes less than the result.
pub fn twice_as_fast(mode: Mode, delay: Nanos) -> Nanos {
    let resolution = if mode == Mode::Sim { MILLISECOND / 5 } else { MILLISECOND };
    delay.div_ceil(2).min(delay.saturating_sub(resolution))
}
