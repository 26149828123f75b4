//! Which nodes keep their running connections to an anycast address, whichever is chosen for new ones.
//!
//! An anycast address is a single address that several nodes announce, or have announced. A network is not treated so:
//! its gateways lead to the same hosts, and waiting for a lost one would only delay the standby.

use neap_core::{NodeId, Span, Time};
use smallvec::SmallVec;

/// A node that is lost keeps its connections for this long. That covers a daemon that is down for 3 s and then finds its
/// neighbours, and still moves the connections of a dead node well within the 10 s of repair.
pub const GRACE: Span = Span::secs(5);

/// How long a silent connection is remembered if it is open TCP.
pub(crate) const REMEMBER_OPEN: Span = Span::secs(24 * 3600);

/// How a node stands with the address at present.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    Serving,
    /// It is unreachable, or its path loses most of its data, or this node has not yet heard what it announces.
    Absent,
    Withdrawn,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Anycast {
    /// The last node that was chosen for new connections.
    pub chosen: NodeId,
    /// When this node began to note the address's connections.
    pub since: Time,
    /// The node that it had until then, which has the flows that were running.
    pub first: NodeId,
    /// The node of the connections that were idle then. It is the same, unless this node had only just started.
    pub former: NodeId,
    /// This node had been running for a while when the address got its second node. If it serves the address, it may so
    /// have idle connections of which it has no note.
    pub had_one_node: bool,
    /// This node has restarted, and awaits the address's nodes until this time.
    pub restarted_until: Time,
    /// Until then any flow may be an old one, as the last run did not list them all.
    pub lacks_flows: bool,
    /// This node has only just started, and awaits a node before it chooses. Only known connections may go on meanwhile.
    pub is_undecided: bool,
    /// The nodes that keep their connections, in order, and until when.
    keepers: SmallVec<[(NodeId, Time); 2]>,
}

impl Anycast {
    pub fn new(now: Time, former: NodeId, had_one_node: bool) -> Self {
        let keepers = [(former, now + GRACE)].into_iter().collect();
        Self {
            chosen: former,
            since: now,
            first: former,
            former,
            had_one_node,
            restarted_until: Time(0),
            lacks_flows: false,
            is_undecided: false,
            keepers,
        }
    }

    /// After a restart, the nodes that had connections are awaited as if they had just been lost.
    pub fn restored(now: Time, chosen: NodeId, former: NodeId, others: impl Iterator<Item = NodeId>) -> Self {
        let mut anycast = Self { former, restarted_until: now + GRACE, ..Self::new(now, chosen, false) };
        anycast.keepers.extend(others.chain([former]).map(|node| (node, now + GRACE)));
        anycast.sort_keepers();
        anycast
    }

    /// A node that `is_starting` hears of the announcers in any order. Without a saved state, its best guess is that
    /// the connections from before its start are at the node that it chooses in the end.
    pub fn choose(&mut self, node: NodeId, is_starting: bool) {
        self.chosen = node;
        if is_starting && self.restarted_until == Time(0) {
            self.former = node;
        }
    }

    fn sort_keepers(&mut self) {
        self.keepers.sort_unstable();
        self.keepers.dedup_by_key(|it| it.0);
    }

    pub fn keepers(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.keepers.iter().filter(move |it| now < it.1).map(|it| it.0)
    }

    pub fn keeps(&self, now: Time, node: NodeId) -> bool {
        self.keepers.binary_search_by_key(&node, |it| it.0).is_ok_and(|index| now < self.keepers[index].1)
    }

    /// Whether the node is away, and still awaited.
    pub fn awaits(&self, node: NodeId) -> bool {
        self.keepers.iter().any(|&(keeper, until)| keeper == node && until != Time::NEVER)
    }

    pub fn review(
        &mut self,
        now: Time,
        announcers: impl Iterator<Item = NodeId>,
        standing: impl Fn(NodeId) -> Standing,
    ) {
        self.keepers.retain(|(node, until)| {
            *until = (*until).min(now + GRACE);
            standing(*node) == Standing::Absent && now < *until
        });
        let serving = announcers.filter(|&node| standing(node) == Standing::Serving);
        self.keepers.extend(serving.map(|node| (node, Time::NEVER)));
        self.sort_keepers();
    }
}
