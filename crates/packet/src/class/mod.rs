//! Puts each flow that enters the overlay in a class, which gives its packets their priority.
//!
//! The first configured class that matches wins. Any other flow gets a built-in class by its DSCP.

mod classifier;
mod hidden;
mod index;
mod registry;
mod rule;

use neap_core::Priority;

pub(crate) use self::classifier::Classifier;
pub use self::hidden::first_hidden;
pub use self::registry::{ClassId, ClassTotal, Classes};
pub use self::rule::{Contradiction, LARGEST_VNI, Match};

/// A class as it is configured.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Class {
    pub name: String,
    /// A flow must meet one of these.
    pub matches: Vec<Match>,
    pub priority: Priority,
    /// Its losses are repaired, at a cost in bytes.
    pub protect: bool,
}
