//! What a run tells its caller on the way.

use neap_judge::{Sample, TunnelSample};
use neap_scenario::Nanos;

/// How far a run has come. It is told about ten times in a virtual second.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    /// The nodes were started this long ago, and routes are still missing.
    Converging(Nanos),
    /// The scenario's time.
    Running(Nanos),
}

/// What a flow or a direction of a tunnel has carried. Each is told twice in a virtual second, as the judge is.
pub enum Observation<'a> {
    Flow(&'a Sample),
    Tunnel(&'a TunnelSample),
}
