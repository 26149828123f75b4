//! What admission is told of a link or a shared uplink: how much it may carry, and how much it is offered.

use crate::{LinkId, Rate};

/// Names a bottleneck that several of this node's links share, by the lowest id among those links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct UplinkId(pub LinkId);

/// A rate that a link has been shown to carry.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Shown {
    pub rate: Rate,
    /// If false, `rate` is only a lower bound.
    pub exact: bool,
}

/// The capacity and the load of one direction of a link, or of a shared uplink as a whole.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    /// The rate that our traffic may use, after other people's traffic has been taken off.
    pub capacity: Rate,
    /// A lower figure than `capacity` for grants to fill, if other traffic or an unexplained queue seems to
    /// leave less.
    pub left: Option<Rate>,
    /// The bottleneck's whole rate, other people's traffic included. It is never under `capacity`.
    pub line_rate: Rate,
    /// If false, `capacity` is only a lower bound, and a load above it is no overload.
    pub measured: bool,
    /// Set if `capacity` is only a hint from the configuration or the state file. It has what was measured.
    pub beside_hint: Option<Shown>,
    /// A measurement is due or under way, so `capacity` may be better known in a moment.
    pub measuring: bool,
    /// Traffic has just run into a policer that was not known. Routes may retreat from it in spite of their hold.
    pub policed: bool,
    /// The neighbour is heard, but none of our hellos has reached it for about a second.
    pub is_unechoed: bool,
    /// All the traffic that is offered, including any that our own queue then drops.
    pub offered: Rate,
    /// The part of `offered` that is bulk, which takes whatever it is given.
    pub bulk: Rate,
    /// How many bulk flows there are, counted as if all were of one size.
    pub bulk_flows: f64,
    /// The uplink that the link shares with others, if any. The link's traffic must fit that too.
    pub uplink: Option<UplinkId>,
}

impl Usage {
    /// The usage to report to people, in which no hint passes for a measurement.
    pub fn without_hint(self) -> Self {
        let Some(Shown { rate, exact }) = self.beside_hint else { return self };
        Self { capacity: rate, measured: exact, beside_hint: None, ..self }
    }

    /// The rate that grants may fill.
    pub fn room(&self) -> Rate {
        self.capacity.min(self.left.unwrap_or(Rate::INFINITY))
    }
}
