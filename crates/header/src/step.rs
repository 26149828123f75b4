//! Decides which link a packet leaves by. The daemon, the simulator and the kernel's relay all run this code.
//!
//! Loop freedom rests on one rule here: a packet is never sent to a node on its *trail*, the list of visited nodes that
//! it carries. The check uses only the packet and the one port that it then leaves by, so it needs no timing, and holds
//! however old the rest of the [`Routes`] is.

use crate::Rule;

/// What a node forwards by. Links and nodes are given by their numbers.
pub trait Routes {
    /// Whatever the caller needs for sending on a link.
    type Port;

    /// The link that the distance vector gives.
    fn next_hop(&self, dest: u16) -> Option<u16>;

    /// The neighbour at the link's far end, and a port that leads to no other node. A link that has only just come up
    /// takes no waypoints.
    fn port(&self, link: u16, is_waypoint: bool) -> Option<(u16, Self::Port)>;

    /// Whether either end of the link says that it is metered.
    fn is_metered(&self, link: u16) -> bool;
}

/// A packet's way to the next node.
#[derive(Clone, Copy)]
pub struct Hop<Port> {
    pub link: u16,
    pub port: Port,
    /// The link is the packet's waypoint. Otherwise the packet loses any waypoints that it had.
    pub on_detour: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    NoRoute,
    /// The next hop is on the trail.
    Revisit,
    /// The packet would have to leave its waypoints or break its rule, and may not.
    Strays,
    Expired,
}

/// Chooses a packet's link. It falls back on the vector if its `waypoint` is down, or leads back onto its trail.
#[inline(always)]
pub fn choose<R: Routes>(
    routes: &R,
    dest: u16,
    waypoint: Option<u16>,
    is_on_trail: impl Fn(u16) -> bool,
) -> Result<Hop<R::Port>, Refusal> {
    let by = |link: Option<u16>, on_detour| {
        let link = link.ok_or(Refusal::NoRoute)?;
        let (neighbour, port) = routes.port(link, on_detour).ok_or(Refusal::NoRoute)?;
        if is_on_trail(neighbour) { Err(Refusal::Revisit) } else { Ok(Hop { link, port, on_detour }) }
    };
    by(waypoint, true).or_else(|_| by(routes.next_hop(dest), false))
}

/// What a relay reads of a packet that it has admitted.
pub struct Transit<F> {
    pub dest: u16,
    /// The link that this node's slot names.
    pub waypoint: Option<u16>,
    pub rule: Rule,
    /// The node that the packet must go to next, if it is bound.
    pub next_node: u16,
    pub is_copy_or_test: bool,
    /// The number of nodes that it has visited, and its TTL at the ingress.
    pub visited: usize,
    pub ttl: u8,
    /// Says whether a node is among those, the neighbour that sent it included.
    pub is_on_trail: F,
}

/// Decides about another node's packet. The caller must have opened its restart gate.
#[inline(always)]
pub fn relay<R: Routes>(routes: &R, packet: Transit<impl Fn(u16) -> bool>) -> Result<Hop<R::Port>, Refusal> {
    let is_bound = packet.rule != Rule::AnyPath;
    let is_barred = |node| is_bound && node != packet.next_node || (packet.is_on_trail)(node);
    let hop = choose(routes, packet.dest, packet.waypoint, is_barred);
    let hop = hop.map_err(|refusal| if is_bound { Refusal::Strays } else { refusal })?;
    // A copy has room only on its own path, and a test that arrived by another would vouch for the wrong tunnels.
    let keeps_to_waypoints = is_bound || packet.waypoint.is_some() && packet.is_copy_or_test;
    match () {
        () if keeps_to_waypoints && !hop.on_detour => Err(Refusal::Strays),
        () if packet.rule == Rule::BoundUnmetered && routes.is_metered(hop.link) => Err(Refusal::Strays),
        () if packet.visited >= packet.ttl.into() => Err(Refusal::Expired),
        () => Ok(hop),
    }
}
