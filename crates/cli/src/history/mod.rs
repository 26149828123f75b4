//! What `neap history` asks of the daemons, and how it reads the times that an operator types.

pub mod figures;
pub mod journey;
pub mod time;
