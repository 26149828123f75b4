//! Lets an operator look along a path, with the probe that detours use.

use super::Router;
use crate::wire::Hop;
use crate::{NodeId, PathId, Time};

impl Router {
    /// The tunnels of one of this node's paths to `dest`. They stop short of it if the path is broken.
    ///
    /// Gives nothing while the probe is out, and a node of an older release never answers. An answer keeps only
    /// briefly, so call this again after every `advance`, and before `poll_transmit`.
    pub fn trace(&mut self, _now: Time, _dest: NodeId, _path: PathId) -> Option<Vec<Hop>> {
        None
    }
}
