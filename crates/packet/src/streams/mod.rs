//! Counts the packets of each stream at its ingress and its egress, so that paths can be checked from end to end.
//!
//! Each forwarding thread counts in a [`Counter`] of its own, and adds to the shared totals once in a batch. Only
//! a thread's first packet of a stream allocates, or can wait for a lock.

mod counter;
mod ends;
mod last_seen;
mod lengths;
mod table;

pub(crate) use self::counter::Counter;
pub(crate) use self::ends::Ends;
