//! What a negotiation has learned of the paths that it could use.

use std::collections::BTreeMap;

use crate::map::Step;
use crate::{Flow, PathId};

/// The route's flows, and its paths as they were when the survey ended.
#[derive(Clone, Debug, Default)]
pub(super) struct Survey {
    pub(super) flows: Vec<Flow>,
    pub(super) paths: BTreeMap<PathId, Vec<Step>>,
    /// See [`holes::must_stay_away`].
    pub(super) avoids_holes: bool,
}
