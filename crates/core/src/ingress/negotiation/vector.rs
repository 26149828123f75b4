//! Before the distance vector takes a better next hop, claims room along the new path for all the traffic
//! that would follow it.

use super::claims::fresh;
use crate::ingress::probes::{Probes, steps};
use crate::ingress::route::Route;
use crate::ingress::steps::links;
use crate::map::Step;
use crate::node::Node;
use crate::wire::{Claim, Elasticity, Hop, Probe, Purpose};
use crate::{LinkId, NodeId, PathId};

#[derive(Clone, Debug)]
pub(super) struct Reroute {
    dest: NodeId,
    link: LinkId,
    /// The ticket of the latest probe along the new path.
    pub ticket: u16,
    /// The reports in the latest probe that came back.
    hops: Option<Vec<Hop>>,
    pub granted: bool,
}

impl Reroute {
    /// Sends a probe through `link`, to learn which tunnels the path through that next hop crosses.
    pub fn explore(node: &mut Node<'_>, probes: &mut Probes, dest: NodeId, link: LinkId) -> Self {
        let ticket = probes.send(node, (dest, None), vec![link], Purpose::Query(0.0));
        Self { dest, link, ticket, hops: None, granted: false }
    }

    pub fn hear(&mut self, probe: &Probe) {
        if probe.ticket == self.ticket {
            (self.hops, self.granted) = (Some(probe.hops.clone()), probe.granted() > 0.0);
        }
    }

    pub fn path(&self, me: NodeId) -> Option<Vec<Step>> {
        self.hops.as_ref().map(|hops| steps(me, hops))
    }

    /// Claims room on the tunnels of the new path that the `present` path does not cross. Returns the claim's
    /// ticket, or `None` if the new path is unknown.
    pub fn claim(&mut self, node: &mut Node<'_>, probes: &mut Probes, present: &[Step]) -> Option<u16> {
        self.granted = false;
        let (to, rate) = (self.path(node.me())?, node.vector_rate(self.dest));
        // A group's traffic parts before the last tunnel.
        let shared = to.len().saturating_sub(node.routes.followed_group(self.dest).is_some().into());
        let (elasticity, fresh) = (Elasticity::Steady, fresh(present, &to[..shared]));
        let claim = Claim {
            elasticity,
            pressing: false,
            hasty: false,
            rate: rate.max(1.0),
            least: rate,
            gain: 0.0,
            fresh,
        };
        self.ticket = probes.send(node, (self.dest, None), links(&to), Purpose::Reserve(claim));
        Some(self.ticket)
    }

    /// Changes the next hop. Returns false if the hold or the feasibility condition has come to forbid that.
    pub fn take(&self, node: &mut Node<'_>, route: &mut Route) -> bool {
        let switched = node.routes.switch(node.now, self.dest, self.link);
        if switched {
            route.confirm(node, PathId::VECTOR, node.now, self.hops.as_deref().unwrap_or_default());
        }
        switched
    }
}
