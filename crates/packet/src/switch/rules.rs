//! What the switch does for packets that have a [rule about paths](crate::rules).
//!
//! A *bound* packet is one whose rule forbids some paths. Its ingress names every node that it is to visit, and each relay
//! checks the next one. So the relays need no word of classes, tenants or tags, and no stale table can lead it astray.

use std::net::IpAddr;

use neap_core::{Detours, LinkId, Metered, NodeId, PathId, RuleId, Steering, Table, Time, Way};
use neap_header::{EMPTY_SLOT, Rule};
use smallvec::SmallVec;

use super::Switch;
use crate::border::Server;
use crate::class::ClassId;
use crate::fate::Fate;
use crate::header::Trail;
use crate::ip::IpPacket;
use crate::rules::{Allowed, Wish};
use crate::tenant::Tenancy;
use crate::view::View;

/// This node's link for a packet, and then the slots that it leaves with.
pub(super) type Links = SmallVec<[LinkId; 12]>;

/// The paths that a rule has to one destination.
#[derive(Clone, Copy)]
pub(super) struct Paths<'a> {
    pub detours: Option<&'a Detours>,
    /// What the header is to say.
    pub binding: Rule,
}

impl<'a> Paths<'a> {
    pub fn way(self, path: PathId) -> Option<&'a Way> {
        self.detours?.way(path)
    }

    /// Gives a path's links as a packet is to have them. For a bound one they are written into the `room`.
    #[inline(always)]
    pub fn slots<'b>(
        self,
        links: &'b [LinkId],
        way: impl FnOnce() -> Option<&'a Way>,
        room: &'b mut Option<Links>,
    ) -> &'b [LinkId] {
        match self.binding {
            Rule::AnyPath => links,
            _ => room
                .insert(way().map(|way| with_names(links.iter().copied(), &way.nodes)).unwrap_or_default()),
        }
    }

    /// How many metered tunnels the path crosses.
    #[inline(always)]
    pub fn metered_tunnels(self, table: &Table, dest: NodeId, path: PathId) -> u8 {
        match path {
            PathId::VECTOR => table.metered_tunnels(dest),
            _ => self.way(path).map_or(0, |way| way.metered_tunnels),
        }
    }
}

/// Adds the names that [the relays read](neap_header::Fixed::next_node_offset). Each link leads to one of the `nodes`.
#[inline(never)]
fn with_names(links: impl Iterator<Item = LinkId>, nodes: &[NodeId]) -> Links {
    links.chain(nodes.iter().skip(1).rev().skip(1).map(|node| LinkId(node.0))).collect()
}

/// Any link by which a bound packet may go to this neighbour. An unmetered one comes first.
#[cold]
pub(super) fn link_to(table: &Table, neighbour: NodeId, binding: Rule) -> Option<LinkId> {
    let links = table.open_ports().filter(|(_, port)| port.neighbour == neighbour);
    let (link, port) = links.min_by_key(|(_, port)| port.is_metered)?;
    (binding != Rule::BoundUnmetered || !port.is_metered).then_some(link)
}

/// The way back along a bound packet's trail, which its rule has allowed. Each relay finds the link to the next node itself.
pub(super) fn way_back(table: &Table, trail: Trail<'_>, binding: Rule) -> Links {
    let mut nodes = Vec::from_iter(trail.nodes());
    nodes.reverse();
    let Some(first) = nodes.first().and_then(|&it| link_to(table, it, binding)) else { return Links::new() };
    with_names([first].into_iter().chain(nodes[1..].iter().map(|_| LinkId(EMPTY_SLOT))), &nodes)
}

impl Switch {
    /// The rule of a packet whose tenant and class have just been found.
    #[inline(always)]
    pub(super) fn rule_of(
        &mut self,
        now: Time,
        view: View<'_>,
        packet: &IpPacket<'_>,
        whose: (Tenancy, ClassId),
    ) -> Result<RuleId, Fate> {
        let terms = self.recorder.terms(packet, whose);
        if let Some(rule) = view.rules.id(terms) {
            return Ok(rule);
        }
        let fate = self.recorder.wish(now, Wish::Rule(terms));
        if terms.are_binding() { Err(fate) } else { Ok(RuleId::default()) }
    }

    /// The same for a packet that is not being sent now. One that the tenants refuse has the usual rule.
    pub(super) fn find_rule(
        &mut self,
        now: Time,
        view: View<'_>,
        packet: &IpPacket<'_>,
    ) -> Result<RuleId, Fate> {
        let whose = self.recorder.identify(packet);
        whose.map_or(Ok(RuleId::default()), |whose| self.rule_of(now, view, packet, whose))
    }

    #[inline(always)]
    pub(super) fn paths<'a>(
        &self,
        now: Time,
        table: &'a Table,
        dest: NodeId,
        rule: RuleId,
    ) -> Result<Paths<'a>, Fate> {
        match rule {
            RuleId::OVERFLOW => Ok(Paths { detours: table.detours(dest), binding: Rule::AnyPath }),
            _ => self.own_paths(now, table, dest, rule),
        }
    }

    #[inline(never)]
    fn own_paths<'a>(
        &self,
        now: Time,
        table: &'a Table,
        dest: NodeId,
        rule: RuleId,
    ) -> Result<Paths<'a>, Fate> {
        match table.steering(dest, rule) {
            Steering::Free(detours) => Ok(Paths { detours, binding: Rule::AnyPath }),
            Steering::Bound(detours) => {
                let is_unmetered = table.rule(rule).is_none_or(|rule| rule.metered == Metered::Never);
                Ok(Paths {
                    detours: Some(detours),
                    binding: if is_unmetered { Rule::BoundUnmetered } else { Rule::Bound },
                })
            }
            _ if dest == table.me() => Err(Fate::NoRoute),
            Steering::Forbidden if (Allowed { table, rule }).bars(dest) => Err(Fate::Disallowed),
            _ if table.next_hop(dest).is_none() => Err(Fate::NoRoute),
            _ => {
                let fate = self.recorder.wish(now, Wish::Path(rule, dest));
                // A rule that forbids nothing is no reason to wait.
                let usual = Paths { detours: table.detours(dest), binding: Rule::AnyPath };
                table.rule(rule).filter(|rule| !rule.is_bound()).map(|_| usual).ok_or(fate)
            }
        }
    }

    /// Gives a packet another of its prefix's nodes, if its rule has a substitute for the usual one.
    #[inline(never)]
    pub(super) fn allowed_server(
        &self,
        now: Time,
        view: View<'_>,
        (server, address): (Server, IpAddr),
        allowed: Allowed<'_>,
    ) -> Result<Server, Fate> {
        let me = view.table.me();
        if server.node != me
            && view.table.rule(allowed.rule).is_some_and(|rule| rule.is_bound() && rule.admits(me))
            && let Some(prefix) = view.prefixes.shared_prefix(address)
        {
            let substitute = view.rules.substitutes.get(&(allowed.rule, prefix));
            let substitute =
                substitute.ok_or_else(|| self.recorder.wish(now, Wish::Substitute(allowed.rule, prefix)))?;
            substitute.note_use();
            if let Some(node) = substitute.node {
                return Ok(Server { node, standby: None, ..server });
            }
        }
        Ok(Server { standby: server.standby.filter(|&node| !allowed.bars(node)), ..server })
    }

    /// Counts a packet of the host's for its class and tenant, if its rule is why it is dropped.
    #[cold]
    pub fn count_disallowed(&mut self, now: Time, view: View<'_>, packet: &mut [u8]) {
        if let Ok(inner) = IpPacket::parse(packet) {
            self.recorder.count_disallowed(now, view.prefixes.lookup(inner.destination()), &inner);
        }
    }
}
