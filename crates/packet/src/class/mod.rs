//! Puts each flow that enters the overlay in a class, which gives its packets their priority.
//!
//! The first configured class that matches wins. Any other flow gets a built-in class by its DSCP.

mod classifier;
mod hidden;
mod index;
mod registry;
mod rule;

pub(crate) use self::classifier::Classifier;
pub use self::hidden::first_hidden;
pub use self::registry::{ClassId, ClassTotal, Classes};
pub use self::rule::{Class, Contradiction, LARGEST_VNI, Match};
