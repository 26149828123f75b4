//! What the distance vector keeps for one link.

use std::collections::BTreeMap;

use super::outbox::Outbox;
use super::slots::Slot;
use crate::wire::{Attachment, RecordPart};
use crate::{Edition, Metric, NodeId, Time};

/// What this layer keeps for one link.
#[derive(Clone, Debug)]
pub(super) struct Peer {
    pub(super) in_epoch: bool,
    /// The link's cost. It is infinite outside an epoch, and while the link is suspended.
    pub(super) cost: Metric,
    /// The link has been silent for unusually long. See [`evade`].
    pub(super) suspect: bool,
    /// The link is closely watched, and has not missed a beat.
    pub(super) just_heard: bool,
    /// The largest packet that the link carries, if it drops larger ones.
    pub(super) fits: Option<u16>,
    /// The end of the settling window that the latest change of this link itself opened.
    pub(super) settle_until: Time,
    /// The end of the latest such window in which the link came up or its cost fell.
    pub(super) mended_until: Time,
    pub(super) outbox: Outbox,
    /// The parts of a record that have arrived so far, joined.
    pub(super) partial: Option<RecordPart>,
    /// The editions that the neighbour last named for destinations that this node has since forgotten. The
    /// neighbour names an edition only once in an epoch, and may not have forgotten the destination.
    pub(super) former_editions: BTreeMap<NodeId, Edition>,
    /// The leaves that the neighbour announces as members of a group, with that group.
    pub(super) scopes: BTreeMap<Slot, NodeId>,
    /// Between a gateway and a leaf, what the gateway last said of the tunnel.
    pub(super) attachment: Option<Attachment>,
    /// This leaf holds its table back until the neighbour has proposed a group.
    pub(super) awaits_proposal: bool,
}

impl Peer {
    pub(super) fn down() -> Self {
        Self {
            in_epoch: false,
            cost: Metric::INFINITE,
            suspect: false,
            just_heard: false,
            fits: None,
            settle_until: Time(0),
            mended_until: Time(0),
            outbox: Outbox::new(),
            partial: None,
            former_editions: BTreeMap::new(),
            scopes: BTreeMap::new(),
            attachment: None,
            awaits_proposal: false,
        }
    }

    pub(super) fn is_up(&self) -> bool {
        self.in_epoch
    }
}
