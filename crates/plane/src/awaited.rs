//! The restarts that packets may wait for, and for how long.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use neap_core::{LinkId, NodeId, Port, Span, Table, Time};
use neap_header::Rule;
use neap_packet::{DataPacket, STALE_AFTER, ShortTag};

/// How long packets wait for a node that is restarting. Its keeper waits 3.5 s, and then the routes must come back.
pub const RESTART_WAIT: Span = Span::secs(4);

/// Whose restart packets may wait for.
#[derive(Default, PartialEq)]
pub struct Awaited {
    /// This node has just restarted, and may not have heard of every route and prefix yet. Or it is stopping.
    pub own: bool,
    /// Until then the host's packets wait for any node, as one that began to stop meanwhile could not say so. Packets
    /// for the host wait as long for their link's epoch and their source's record.
    pub any_until: Time,
    /// The nodes that have said that they may stop, until a moment after they are lost, and all that are `held`.
    pub nodes: BTreeSet<NodeId>,
    /// Those of them that may be restarting, and when each is given up. Their packets wait until then, for
    /// [`RESTART_WAIT`] at most. Others wait for a second.
    pub restarting: BTreeMap<NodeId, Time>,
    /// Those of them that have asked for a pause, or seem to have just said goodbye. Any route to one is about to
    /// be lost, and a packet that took it might find that the only way back is along its trail. After a restart, also
    /// the nodes that so far have only a poor route.
    pub held: BTreeSet<NodeId>,
    /// Some node is restarting, or has just done so. A path that a rule allows may come back later than the first route.
    pub paths: bool,
    /// The links whose neighbours have asked for a pause. Paths that are not the vector's must keep off them too.
    pub paused: BTreeSet<LinkId>,
    /// The links on which such a node has just begun a new epoch, if they were a good way to it.
    pub back: BTreeSet<LinkId>,
    /// The epochs that awaited neighbours have just ended, each with its port and the time of its end here.
    pub ended: BTreeMap<LinkId, (Port, Time)>,
    /// The tables of the last second, the latest first. A drain turns routes round while packets are under way, and
    /// those go on as they would have.
    pub earlier: Vec<Arc<Table>>,
}

impl Awaited {
    /// The sender of data that reached this host `at` that time in its own epoch, if that has ended since. On an interface
    /// the goodbye is multicast, so it takes another receive queue than the data before it, and may be read first.
    #[cold]
    pub(crate) fn sender_before_goodbye(&self, link: LinkId, tag: ShortTag, at: Time) -> Option<NodeId> {
        let &(port, end) = self.ended.get(&link)?;
        (tag == port.inbound.into() && at <= end).then_some(port.neighbour)
    }

    /// Whether a packet that must keep to its path has a node that is awaited on it, this one or the next.
    pub(crate) fn holds_up(&self, packet: &DataPacket<'_>) -> bool {
        packet.header.rule != Rule::AnyPath && (self.own || self.nodes.contains(&packet.next_node()))
    }

    /// How long a packet may wait for this node. A daemon that has just started may not know whose an address is.
    pub(crate) fn patience(&self, now: Time, is_the_hosts: bool, dest: Option<NodeId>) -> Span {
        let announced = dest.map_or_else(|| self.restarting.values().max(), |it| self.restarting.get(&it));
        let given_up = announced.copied().max(is_the_hosts.then_some(self.any_until));
        given_up.map_or(STALE_AFTER, |at| (at - now).clamp(STALE_AFTER, RESTART_WAIT))
    }
}

#[cfg(test)]
mod tests {
    use neap_core::{Capabilities, EpochTag};

    use super::*;

    #[test]
    fn an_ended_epoch_admits_only_its_own_data_that_had_arrived_by_then() {
        let (inbound, outbound) = (EpochTag(7), EpochTag(8));
        let port = Port {
            neighbour: NodeId(2),
            inbound,
            outbound,
            capabilities: Capabilities::OURS,
            is_metered: false,
        };
        let awaited = Awaited { ended: [(LinkId(1), (port, Time(100)))].into(), ..Awaited::default() };
        let admits =
            |(link, tag, at)| awaited.sender_before_goodbye(LinkId(link), ShortTag(tag), Time(at)).is_some();
        assert_eq!(
            [(1, 7, 100), (1, 7, 101), (1, 8, 100), (2, 7, 100)].map(admits),
            [true, false, false, false]
        );
    }

    #[test]
    fn a_new_daemons_packets_outwait_the_restart_of_a_node_that_could_not_announce_it() {
        let awaited = Awaited { own: true, any_until: Time(0) + RESTART_WAIT, ..Awaited::default() };
        for dest in [None, Some(NodeId(2))] {
            let patience = |second| awaited.patience(Time(0) + Span::secs(second), true, dest);
            assert_eq!([0, 2, 9].map(patience), [RESTART_WAIT, Span::secs(2), STALE_AFTER]);
        }
    }
}
