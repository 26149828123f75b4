//! The forwarding table. [`neap_header::step`] decides by it, and has the rule that loop freedom rests on.

use std::collections::BTreeMap;
use std::sync::Arc;

use neap_header::step::{self, Hop, Refusal, Routes};

use crate::{
    ByPriority, Capabilities, EpochTag, FlowId, FlowKind, LinkId, Metered, NodeId, PathId, Priority, Rate,
    Rule, RuleId, Span, Steering,
};

/// The paths that an ingress has to one destination besides the vector's, and which of its flows take them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Detours {
    /// Each path's waypoints: for every node on it but the last, that node's number for the link to take.
    pub paths: Vec<(PathId, Vec<LinkId>)>,
    /// The flows that have been moved since they began, in order of their ids.
    pub moved: Vec<(FlowId, PathId)>,
    pub births: ByPriority<Births>,
    /// For each kind of flow that some path drops, the only paths on which new ones may start, the best first.
    pub refuges: Vec<(FlowKind, PathId)>,
    /// The paths that have a quota. A path's load is counted while no new flow may take it too, or it would seem empty
    /// when it opened again.
    pub metered: Vec<PathId>,
    pub test: Option<PathTest>,
    /// Without it, protected flows send no repair packets and are placed like any other.
    pub protection: Option<Protection>,
    /// The path of every flow that has no other. It is the vector's, unless these are the detours of a [`Rule`] that
    /// has a path of its own.
    pub home: PathId,
    /// A flow that is on the vector's path stays there, even if the home is another.
    pub allows_vector: bool,
    /// More about the paths, that of the copies included. Only a bound rule's paths and metered ones are listed.
    pub ways: Vec<(PathId, Way)>,
    /// What the other rules allow of all this, in order, where that differs. `None` is for one that allows no path.
    pub ruled: Vec<(RuleId, Option<Detours>)>,
}

/// Where a path's waypoints lead.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Way {
    /// The node that each waypoint leads to. A relay may give a link's number to another tunnel at any time.
    pub nodes: Vec<NodeId>,
    pub metered_tunnels: u8,
}

/// Where a route's new flows of one priority start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Births {
    /// The paths, the best first, each with its *quota*: no flow starts on it while the route sends that many bytes a
    /// second there, of all priorities together. If there are none, flows start on the vector's path.
    pub paths: Vec<(PathId, Option<u64>)>,
    /// The bytes a second that a new flow counts for against a quota, until its packets show its real rate.
    pub expected: u64,
}

impl Births {
    pub fn best(&self) -> PathId {
        self.paths.first().map_or(PathId::VECTOR, |it| it.0)
    }
}

/// How a route's protected flows are sent. Their originals are ordinary flows, and their repair packets have been granted room.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Protection {
    /// The path on which a new protected flow starts, whatever [`Detours::births`] says.
    pub first: Option<PathId>,
    /// The originals' path, if it loses packets. A packet that gets no copy takes [`Detours::newborn`] instead.
    pub lossy: Option<PathId>,
    /// The path on which the copies have room, with its waypoints. It is not among [`Detours::paths`].
    pub second: (PathId, Vec<LinkId>),
    /// The originals take that path too, so each copy follows its original after a delay.
    pub is_sole: bool,
    /// Original and copy would cross some tunnel together, so the copy has that delay too.
    pub is_staggered: bool,
    /// The path only stands by. Copies have no room on it yet, or it is drained, and none is sent.
    pub is_standby: bool,
}

impl Protection {
    /// The second path, unless it is the sole one.
    pub fn apart(&self) -> Option<&(PathId, Vec<LinkId>)> {
        (!self.is_sole).then_some(&self.second)
    }
}

/// Tests a path without trusting it with traffic. Now and then a packet of the flow is followed by one with the same
/// headers and size but only noise for content, which takes these links. The egress only counts it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PathTest {
    pub links: Vec<LinkId>,
    pub way: Way,
    pub flow: Option<FlowId>,
    /// The first packet of any flow of these kinds serves as well. Short flows end before a test does.
    pub or_any: Vec<FlowKind>,
}

impl PathTest {
    /// The least time between two of its packets.
    pub const EVERY: Span = Span::millis(200);
    /// What each of them counts for against the node's allowance of test traffic.
    pub(crate) const COUNTED_BYTES: usize = 1500;
}

impl Detours {
    /// The protection, if copies are to be sent.
    pub fn copies(&self) -> Option<&Protection> {
        self.protection.as_ref().filter(|it| !it.is_standby)
    }

    /// The best path for a new flow of this priority, were no quota reached.
    pub fn newborn(&self, priority: Priority) -> PathId {
        self.births[priority].best()
    }

    /// The path on which a new flow starts: the first that is within its quota, and does not drop any of its `kinds`.
    /// `load` gives all that the route sends on a path.
    pub fn place(
        &self,
        priority: Priority,
        mut kinds: impl Iterator<Item = FlowKind>,
        load: impl Fn(PathId) -> Rate,
    ) -> PathId {
        let (kind, refuge) =
            kinds.find_map(|kind| self.refuges.iter().copied().find(|it| it.0 == kind)).unzip();
        let has_room = |&&(path, quota): &&(PathId, Option<u64>)| {
            kind.is_none_or(|kind| self.refuges.contains(&(kind, path)))
                && quota.is_none_or(|quota| load(path) < quota as Rate)
        };
        let with_room = self.births[priority].paths.iter().find(has_room).map(|it| it.0);
        with_room.or(refuge).unwrap_or(self.newborn(priority))
    }

    pub fn has_moved(&self, flow: FlowId) -> bool {
        self.moved.binary_search_by_key(&flow, |&(flow, _)| flow).is_ok()
    }

    /// The path that a flow takes now, and that path's waypoints. `last` is the path that the flow's last
    /// packet took, or on which a new flow was [placed](Self::place).
    pub fn path_of(&self, flow: FlowId, last: PathId) -> (PathId, &[LinkId]) {
        let id = match self.moved.binary_search_by_key(&flow, |&(flow, _)| flow) {
            Ok(index) => self.moved[index].1,
            Err(_) => last,
        };
        self.path(id)
    }

    /// The detour of this id with its waypoints, or else the [home](Self::home) path.
    pub fn path(&self, id: PathId) -> (PathId, &[LinkId]) {
        let find = |id| self.paths.iter().find(|(known, _)| *known == id).map(|(_, links)| (id, &links[..]));
        let is_left = id != PathId::VECTOR || !self.allows_vector;
        find(id).or_else(|| find(self.home).filter(|_| is_left)).unwrap_or((PathId::VECTOR, &[]))
    }

    /// See [`Self::ways`].
    pub fn way(&self, id: PathId) -> Option<&Way> {
        self.ways.iter().find(|(known, _)| *known == id).map(|(_, way)| way)
    }
}

/// What the forwarding plane must know of a link that is inside an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Port {
    pub neighbour: NodeId,
    /// The tag that the neighbour's packets must carry.
    pub inbound: EpochTag,
    /// The tag to put on packets for the neighbour.
    pub outbound: EpochTag,
    /// What the neighbour said in its greeting that it can do.
    pub capabilities: Capabilities,
    /// One end or both say that the tunnel is metered.
    pub is_metered: bool,
}

/// What to do with a data packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// This node is the destination.
    Deliver,
    /// Add this node to the trail and send the packet on.
    Send {
        link: LinkId,
        tag: EpochTag,
        /// True if the link is the packet's next waypoint, and its other waypoints travel on with it. If
        /// false, the packet loses any waypoints that it had.
        on_detour: bool,
    },
    NoRoute,
    /// The next hop is on the packet's trail.
    Revisit,
    /// This node has not yet heard its neighbours' tables, so it relays nothing.
    NoTransit,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Entry {
    next_hop: Option<LinkId>,
    /// On the vector's path.
    metered_tunnels: u8,
    detours: Option<Arc<Detours>>,
}

/// Destinations are stored in pages of this many, which snapshots share. A change then copies only one page.
const PAGE: usize = 64;
type Page = [Entry; PAGE];

/// Everything that the forwarding decision needs. A clone is a cheap snapshot for other threads.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Table {
    me: NodeId,
    pub(crate) transit: bool,
    pub(crate) ports: Vec<Option<Port>>,
    /// Links whose neighbour has yet to send its table in this epoch, or has fallen silent. No waypoint leads onto them.
    pub(crate) unheard: Vec<LinkId>,
    /// Each link's pace in bytes a second, up to the last link that has been paced. Zero means that it is not paced.
    paces: Vec<u64>,
    pages: Vec<Option<Arc<Page>>>,
    /// The caller's own rules.
    rules: Arc<BTreeMap<RuleId, Rule>>,
    #[cfg(feature = "sabotage")]
    pub(crate) ignore_trail: bool,
}

impl Table {
    pub fn new(me: NodeId) -> Self {
        Self {
            me,
            transit: false,
            ports: Vec::new(),
            unheard: Vec::new(),
            paces: Vec::new(),
            pages: Vec::new(),
            rules: Arc::default(),
            #[cfg(feature = "sabotage")]
            ignore_trail: false,
        }
    }

    pub fn me(&self) -> NodeId {
        self.me
    }

    /// Whether this node relays other nodes' packets.
    pub fn transit(&self) -> bool {
        self.transit
    }

    pub fn port(&self, link: LinkId) -> Option<Port> {
        *self.ports.get(link.index())?
    }

    /// The link's port, if waypoints may lead onto the link.
    pub fn open_port(&self, link: LinkId) -> Option<Port> {
        self.port(link).filter(|_| !self.unheard.contains(&link))
    }

    pub fn open_ports(&self) -> impl Iterator<Item = (LinkId, Port)> {
        (0..).map(LinkId).take(self.ports.len()).filter_map(|link| Some((link, self.open_port(link)?)))
    }

    /// The highest rate at which data may be let into the link, sized as in [`Count`](crate::Count). The rest
    /// waits in the node.
    pub fn pace(&self, link: LinkId) -> Option<Rate> {
        self.paces.get(link.index()).filter(|&&pace| pace != 0).map(|&pace| pace as Rate)
    }

    /// Returns whether the pace has changed.
    pub(crate) fn set_pace(&mut self, link: LinkId, pace: Option<Rate>) -> bool {
        let pace = pace.map_or(0, |pace| (pace as u64).max(1));
        if pace != 0 && self.paces.len() <= link.index() {
            self.paces.resize(link.index() + 1, 0);
        }
        self.paces.get_mut(link.index()).is_some_and(|old| std::mem::replace(old, pace) != pace)
    }

    /// Whether a data packet with this tag belongs to the link's present epoch. Drop it if not.
    pub fn admits(&self, link: LinkId, tag: EpochTag) -> bool {
        self.port(link).is_some_and(|port| port.inbound == tag)
    }

    fn entry(&self, dest: NodeId) -> Option<&Entry> {
        let id = usize::from(dest.0);
        Some(&self.pages.get(id / PAGE)?.as_ref()?[id % PAGE])
    }

    fn entry_mut(&mut self, dest: NodeId) -> &mut Entry {
        let id = usize::from(dest.0);
        if self.pages.len() <= id / PAGE {
            self.pages.resize(id / PAGE + 1, None);
        }
        let empty =
            || Arc::new([const { Entry { next_hop: None, metered_tunnels: 0, detours: None } }; PAGE]);
        &mut Arc::make_mut(self.pages[id / PAGE].get_or_insert_with(empty))[id % PAGE]
    }

    /// The vector's next hop.
    pub fn next_hop(&self, dest: NodeId) -> Option<LinkId> {
        self.entry(dest)?.next_hop
    }

    /// The destinations that have another next hop than in an `earlier` table of this router's.
    pub fn changed_next_hops(&self, earlier: &Self) -> impl Iterator<Item = NodeId> {
        let page = |table: &Self, number| table.pages.get(number).and_then(Option::as_ref).map(Arc::as_ptr);
        let pages = (0..self.pages.len().max(earlier.pages.len()))
            .filter(move |&it| page(self, it) != page(earlier, it));
        let dests = pages.flat_map(|number| number * PAGE..(number + 1) * PAGE).map(|id| NodeId(id as u16));
        dests.filter(|&dest| self.next_hop(dest) != earlier.next_hop(dest))
    }

    pub(crate) fn set_next_hop(&mut self, dest: NodeId, link: Option<LinkId>) {
        self.entry_mut(dest).next_hop = link;
    }

    /// In a snapshot, routes packets for the link's neighbour over the link, whatever their route. They
    /// end at that neighbour, so they cannot loop.
    pub fn lead_to_neighbour(&mut self, link: LinkId) {
        if let Some(port) = self.port(link) {
            self.set_next_hop(port.neighbour, Some(link));
        }
    }

    /// In a snapshot, lets no waypoint lead onto the link.
    pub fn close_to_waypoints(&mut self, link: LinkId) {
        self.unheard.push(link);
    }

    /// The detours to `dest`, which apply only to packets that enter the overlay at this node. Without any,
    /// all flows follow the vector.
    pub fn detours(&self, dest: NodeId) -> Option<&Detours> {
        self.entry(dest)?.detours.as_deref()
    }

    /// The same for the flows of any rule.
    #[inline]
    pub fn steering(&self, dest: NodeId, id: RuleId) -> Steering<'_> {
        let all = self.detours(dest);
        if id == RuleId::OVERFLOW {
            return Steering::Free(all);
        }
        let Some(rule) = self.rule(id) else { return Steering::Forbidden };
        let id = if rule.follows_vector() && rule.metered == Metered::Failure { RuleId::FAILURE } else { id };
        let own =
            all.and_then(|all| Some(&all.ruled[all.ruled.binary_search_by_key(&id, |it| it.0).ok()?].1));
        match own {
            Some(Some(detours)) if rule.is_bound() => Steering::Bound(detours),
            Some(Some(detours)) => Steering::Free(Some(detours)),
            None if rule.follows_vector() => Steering::Free(all),
            None if rule.admits(self.me) && rule.admits(dest) => Steering::Pending,
            _ => Steering::Forbidden,
        }
    }

    pub(crate) fn has_rules(&self) -> bool {
        !self.rules.is_empty()
    }

    pub fn rule(&self, id: RuleId) -> Option<&Rule> {
        static OVERFLOW: Rule = Rule { metered: Metered::Overflow, nodes: None, barred: None };
        static FAILURE: Rule = Rule { metered: Metered::Failure, nodes: None, barred: None };
        match id {
            RuleId::OVERFLOW => Some(&OVERFLOW),
            RuleId::FAILURE => Some(&FAILURE),
            _ => self.rules.get(&id),
        }
    }

    /// Returns whether the rules have changed. One that has is left without paths, until the ingress has checked them.
    pub(crate) fn set_rules(&mut self, rules: BTreeMap<RuleId, Rule>) -> bool {
        let old = std::mem::replace(&mut self.rules, rules.into());
        let changed = Vec::from_iter(old.keys().copied().filter(|id| old.get(id) != self.rules.get(id)));
        let is_outdated =
            |detours: &&mut Arc<Detours>| detours.ruled.iter().any(|it| changed.contains(&it.0));
        for page in self.pages.iter_mut().flatten().filter(|_| !changed.is_empty()) {
            let all = Arc::make_mut(page).iter_mut().filter_map(|entry| entry.detours.as_mut());
            all.filter(is_outdated)
                .for_each(|it| Arc::make_mut(it).ruled.retain(|it| !changed.contains(&it.0)));
        }
        !changed.is_empty() || old.len() != self.rules.len()
    }

    /// How many metered tunnels the vector's path crosses. For a detour, see [`Detours::way`].
    pub fn metered_tunnels(&self, dest: NodeId) -> u8 {
        self.entry(dest).map_or(0, |entry| entry.metered_tunnels)
    }

    /// Returns whether the count has changed.
    pub(crate) fn set_metered_tunnels(&mut self, dest: NodeId, count: u32) -> bool {
        let has_changed = u32::from(self.metered_tunnels(dest)) != count;
        if has_changed {
            self.entry_mut(dest).metered_tunnels = count as u8;
        }
        has_changed
    }

    pub(crate) fn set_detours(&mut self, dest: NodeId, detours: Option<Detours>) {
        self.entry_mut(dest).detours = detours.map(Arc::new);
    }

    /// Whether a packet would leave its waypoints here, and [go on](Self::forward) by the vector. The copy of a protected
    /// packet is dropped instead. It has been granted room on its own path only, and the vector's is often its original's.
    /// So is a [`PathTest`]'s packet, whose arrival would vouch for tunnels that it never crossed.
    pub fn strays(
        &self,
        dest: NodeId,
        waypoint: Option<LinkId>,
        trail: impl Iterator<Item = NodeId> + Clone,
    ) -> bool {
        matches!(self.forward(dest, waypoint, trail), Verdict::Send { on_detour: false, .. })
    }

    /// Decides what to do with a packet. `trail` lists the nodes that it visited before this one, and is
    /// empty at the ingress.
    ///
    /// A packet falls back on the vector if its next `waypoint` is down, has only just come up, or leads back
    /// onto its trail.
    pub fn forward(
        &self,
        dest: NodeId,
        waypoint: Option<LinkId>,
        trail: impl Iterator<Item = NodeId> + Clone,
    ) -> Verdict {
        if dest == self.me {
            return Verdict::Deliver;
        }
        if !self.transit && trail.clone().next().is_some() {
            return Verdict::NoTransit;
        }
        let is_on_trail = |neighbour| {
            let is_on_trail = trail.clone().any(|node| node.0 == neighbour);
            #[cfg(feature = "sabotage")]
            let is_on_trail = is_on_trail && !self.ignore_trail;
            is_on_trail
        };
        match step::choose(self, dest.0, waypoint.map(|link| link.0), is_on_trail) {
            Ok(Hop { link, port: tag, on_detour }) => Verdict::Send { link: LinkId(link), tag, on_detour },
            Err(Refusal::Revisit) => Verdict::Revisit,
            Err(_) => Verdict::NoRoute,
        }
    }
}

impl Routes for Table {
    /// The tag to send with.
    type Port = EpochTag;

    #[inline]
    fn next_hop(&self, dest: u16) -> Option<u16> {
        self.next_hop(NodeId(dest)).map(|link| link.0)
    }

    #[inline]
    fn port(&self, link: u16, is_waypoint: bool) -> Option<(u16, EpochTag)> {
        let port = if is_waypoint { self.open_port(LinkId(link)) } else { self.port(LinkId(link)) }?;
        Some((port.neighbour.0, port.outbound))
    }

    #[inline]
    fn is_metered(&self, link: u16) -> bool {
        self.port(LinkId(link)).is_some_and(|port| port.is_metered)
    }
}
