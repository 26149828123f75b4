//! What a daemon and its clients say to each other on the control socket, and the units and text in which they say it.

pub mod control;
pub mod findings;
pub mod map;
pub mod text;
pub mod units;
