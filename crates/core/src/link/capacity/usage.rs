//! What admission is told of a link or a shared uplink: how much it may carry, and how much it is offered.

use crate::{LinkId, Rate};

/// Names a bottleneck that several of this node's links share, by the lowest of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct UplinkId(pub LinkId);

/// One direction of a link, or a shared uplink as a whole.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    /// What our traffic may use, other people's having been taken off.
    pub capacity: Rate,
    /// What grants may fill, if other traffic or an unexplained queue leaves less than `capacity`.
    pub left: Option<Rate>,
    /// The bottleneck's whole rate, other people's traffic included. It is never under `capacity`.
    pub line_rate: Rate,
    /// If not, `capacity` is only a lower bound, and a load above it is no overload.
    pub measured: bool,
    /// A measurement is due or under way, so `capacity` may be better known in a moment.
    pub measuring: bool,
    /// Traffic has just run into a policer that was not known. Routes may retreat from it in spite of their hold.
    pub policed: bool,
    /// All that is offered, with what our own queue then drops.
    pub offered: Rate,
    /// The part of `offered` that is bulk, which takes whatever it is given.
    pub bulk: Rate,
    /// How many bulk flows there are, counted as if all were of one size.
    pub bulk_flows: f64,
    /// The link's traffic must fit this uplink too.
    pub uplink: Option<UplinkId>,
}

impl Usage {
    /// What grants may fill.
    pub fn room(&self) -> Rate {
        self.capacity.min(self.left.unwrap_or(Rate::INFINITY))
    }
}
