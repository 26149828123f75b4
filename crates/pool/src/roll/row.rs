//! What a node knows of one of the pools' ids.

use std::sync::Arc;

use neap_config::policy::Pool;
use neap_core::{NodeId, Span};

use crate::seat::Seat;

pub struct Row {
    pub generation: u64,
    /// The highest that the id is known to have had. It is above `generation` if an earlier holder has outlasted a later one.
    pub highest: u64,
    /// There is none if only another node has told of the holder.
    pub seat: Option<Arc<Seat>>,
    /// The policy honours the seat.
    pub is_honoured: bool,
    /// The holder has given the seat back, or its name has been given to another server. That is never undone.
    pub has_left: bool,
    /// Since the holder was last heard, or said that it leaves. Time in which this node stood still does not count.
    pub silent: Span,
    pub gone_after: Span,
    /// This node has been stopped or paused since it last had news of the holder, which may have been silent for longer.
    pub is_unsure: bool,
    /// This node has itself heard the holder run, since it was last stopped or paused.
    pub has_run: bool,
    /// This node is a gateway of the pool, and so saves the row.
    pub is_own: bool,
    /// The roll's revision when such a row last changed, other than by ageing.
    pub revised: u64,
}

impl Row {
    pub fn new(me: NodeId, pool: &Pool, generation: u64) -> Self {
        Self {
            generation,
            highest: generation,
            seat: None,
            is_honoured: true,
            has_left: false,
            silent: Span::ZERO,
            gone_after: pool.gone_after(),
            is_unsure: false,
            has_run: false,
            is_own: pool.gateways.contains(&me),
            revised: 0,
        }
    }

    pub fn is_gone(&self) -> bool {
        self.silent >= self.gone_after
    }

    pub fn is_present(&self) -> bool {
        self.is_honoured && !self.has_left && !self.is_gone()
    }

    pub fn is_for(&self, seat: &Seat) -> bool {
        self.generation == seat.generation && self.seat.as_deref().is_none_or(|it| it == seat)
    }

    pub fn outranks(&self, generation: u64) -> bool {
        self.generation >= generation
            && !self.is_gone()
            && self.seat.as_ref().is_none_or(|it| it.is_authentic())
    }

    /// Of two members with one name, the one that has the lesser of these keeps it.
    pub fn rank(&self) -> (bool, bool, u64) {
        (self.has_left, !self.has_run, self.generation)
    }
}
