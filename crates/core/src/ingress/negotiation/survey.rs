//! What a negotiation has learned of the paths that it could use.

use std::collections::BTreeMap;

use crate::ingress::steps::crosses;
use crate::map::{Step, Tunnel};
use crate::{Flow, PathId};

/// The route's flows, and its paths as they were when the survey ended.
#[derive(Clone, Debug, Default)]
pub(super) struct Survey {
    pub(super) flows: Vec<Flow>,
    pub(super) paths: BTreeMap<PathId, Vec<Step>>,
    /// See [`holes::must_stay_away`].
    pub(super) avoids_holes: bool,
}

impl Survey {
    pub fn flows_across(&self, tunnel: Tunnel) -> impl Iterator<Item = &Flow> {
        let crossing =
            Vec::from_iter(self.paths.iter().filter(|(_, path)| crosses(path, tunnel)).map(|(&id, _)| id));
        self.flows.iter().filter(move |flow| crossing.contains(&flow.path))
    }
}
