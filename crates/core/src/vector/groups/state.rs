//! What a node knows of the groups, as a relay, a gateway or a leaf.

use std::collections::{BTreeMap, BTreeSet};

use crate::vector::slots::Slot;
use crate::wire::GroupState;
use crate::{Edition, LinkId, NodeId, Span, Time};

/// A group is divided once it has seemed so for this long. A gateway that has just died or started seems cut off too.
pub(super) const DIVIDED_AFTER: Span = Span::secs(2);

/// What a node knows of one group.
#[derive(Clone, Debug, Default)]
pub(in crate::vector) struct Group {
    pub slot: Slot,
    /// The members that the group's route leads to, with the editions of their records.
    pub members: BTreeMap<NodeId, Edition>,
    /// The list has come. The group is not announced before, since packets for its members could not be relayed.
    pub known: bool,
    /// The link on which the list is subscribed to, and that subscription's ticket.
    pub source: Option<LinkId>,
    pub ticket: u8,
    /// The parts of a whole list that have come so far.
    pub(super) partial: Option<BTreeMap<NodeId, Edition>>,
    /// This node originates the group's route.
    pub originated: bool,
    /// It does, or once did.
    pub(super) is_local: bool,
    /// How many metered tunnels its route crosses, as the table has it for the members.
    pub metered_tunnels: u32,
}

/// A node's place in the groups, as this node sees it.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub(in crate::vector) struct Membership {
    /// The group that lists the node, or last did.
    pub group: Option<NodeId>,
    /// How many groups list it.
    pub listings: u8,
    /// Its route follows the group's.
    pub follows: bool,
    /// Some neighbour may still believe that this node announces a route to it.
    pub offered: bool,
    /// Its own route is still in use but has been retracted, so that it can follow the group's.
    pub retiring: bool,
}

#[derive(Clone, Debug, Default)]
pub(in crate::vector) struct Groups {
    pub all: BTreeMap<NodeId, Group>,
    /// The groups that this node is a gateway of.
    pub served: BTreeMap<NodeId, Gateway>,
    /// Those that were open when the last run stopped, until this run serves them.
    pub were_open: BTreeSet<NodeId>,
    /// The groups that have lately been without a next hop, and since when.
    pub unrouted: BTreeMap<NodeId, Time>,
    /// The leaves that have lately left a group, and until when they may not count as members of another.
    pub departures: BTreeMap<(Slot, NodeId), Time>,
    /// The members whose own routes wait to be retired, and when each may be at the earliest.
    pub surplus: BTreeMap<Slot, Time>,
    /// This leaf has had to leave its group, and joins none before this time.
    pub next_join: Time,
    /// When all this leaf's tunnels were last short enough for a group.
    pub(super) fitted: Time,
    /// When this leaf last had no two gateways that announce one group and cannot reach each other.
    pub(super) undivided: Time,
    /// The neighbours that this leaf has had since it joined its group.
    pub(super) acquainted: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, Default)]
pub(in crate::vector) struct Gateway {
    /// The leaves that this node reaches as members of the group, directly or by another of its gateways.
    pub leaves: BTreeSet<Slot>,
    /// The members that the group's metric has failed to describe. They are remembered while the group is open, when
    /// the other gateways no longer announce them as members.
    pub(super) outliers: BTreeSet<NodeId>,
    /// Since when the group has seemed divided.
    pub(super) troubled: Option<Time>,
    /// Some gateway that seems alive is cut off from this one.
    pub(super) is_cut_off: bool,
    /// Such a gateway has said so too, or a member's packets are being lost. So there is no need to wait for signs of a death.
    pub(super) is_confirmed: bool,
    /// Until when a member counts as just lost, or as reached only by a way that has just gone bad.
    pub(super) stranded_until: Time,
    /// The number of the group that this node's members are asked to change to.
    pub(super) new_number: Option<NodeId>,
    /// Since when the group's metric has been out of date.
    pub(super) outdated: Option<Time>,
    pub open_until: Option<Time>,
    pub lingers_until: Option<Time>,
}

impl Gateway {
    pub(super) fn state(&self, now: Time) -> GroupState {
        match self.troubled {
            Some(since) if self.is_confirmed || now - since >= DIVIDED_AFTER => GroupState::Divided,
            Some(_) if self.is_cut_off && now < self.stranded_until => GroupState::CutOff,
            _ => GroupState::Whole,
        }
    }
}
