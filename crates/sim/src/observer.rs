//! What a run tells its caller on the way.

use std::ops::ControlFlow;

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

/// Watches a run beside the judge.
pub trait Observer {
    /// A break ends the scenario there.
    fn progress(&mut self, progress: Progress) -> ControlFlow<()>;
    /// What a flow or a direction of a tunnel has carried. Each is told twice in a virtual second, and a flow also
    /// when its delay moves.
    fn flow(&mut self, _: &Sample) {}
    fn tunnel(&mut self, _: &TunnelSample) {}
}

impl<F: FnMut(Progress)> Observer for F {
    fn progress(&mut self, progress: Progress) -> ControlFlow<()> {
        self(progress);
        ControlFlow::Continue(())
    }
}
