//! Pools the claims that several routes make at one instant, if their paths differ only in the last tunnel.
//!
//! A pool is one probe. It claims the sum on the shared tunnels, and has a [`Branch`] for each route's last one. Its answer
//! is taken apart again, so that each route gets the probe that it would have got by itself.

use std::collections::BTreeMap;

use crate::LinkId;
use crate::owner::room::FILL;
use crate::wire::{Branch, Claim, Elasticity, Hop, Probe, Purpose};

/// What the claims of one pool have in common. But for the links, the fields are a [`Claim`]'s.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    shared: Vec<LinkId>,
    elasticity: Elasticity,
    pressing: bool,
    hasty: bool,
    fresh: u64,
}

#[derive(Clone, Default)]
pub(super) struct Pools {
    /// The claims that have yet to leave.
    gathering: BTreeMap<Kind, Vec<Probe>>,
    /// The members of each pool that is out, by the ticket of the first, which the pool travels under.
    out: BTreeMap<u16, Vec<Probe>>,
}

fn claim_of(probe: &Probe) -> Claim {
    let Purpose::Reserve(claim) = probe.purpose else { unreachable!("only claims are pooled") };
    claim
}

fn merge(members: &[Probe]) -> Probe {
    let add = |sum: Claim, it: Claim| Claim {
        rate: sum.rate + it.rate,
        least: sum.least.min(it.least),
        oldest: sum.oldest.zip(it.oldest).map(|(a, b)| a.max(b)),
        ..sum
    };
    let claim = members[1..].iter().map(claim_of).fold(claim_of(&members[0]), add);
    let branch = |it: &Probe| {
        let Claim { rate, least, .. } = claim_of(it);
        Branch::Asked { dest: it.dest, link: it.ahead[0], rate, least }
    };
    let branches = members.iter().map(branch).collect();
    Probe { purpose: Purpose::Reserve(claim), branches, ..members[0].clone() }
}

impl Pools {
    /// Keeps the claim until [`Self::close`]. Returns it instead if it cannot be pooled, as shortcuts and bulk flows
    /// are granted by more than their rates.
    pub fn gather(&mut self, probe: Probe) -> Option<Probe> {
        let Claim { elasticity, pressing, hasty, fresh, gain, .. } = claim_of(&probe);
        if gain > 0.0 || elasticity == Elasticity::Bulk || probe.ahead.len() < 2 {
            return Some(probe);
        }
        let shared = probe.ahead[1..].to_vec();
        self.gathering.entry(Kind { shared, elasticity, pressing, hasty, fresh }).or_default().push(probe);
        None
    }

    /// The probes to send for all that has been gathered.
    pub fn close(&mut self) -> Vec<Probe> {
        let mut probes = Vec::new();
        for (Kind { shared, .. }, claims) in std::mem::take(&mut self.gathering) {
            for members in claims.chunks(Branch::most_after(shared.len())) {
                if let [alone] = members {
                    probes.push(alone.clone());
                } else {
                    probes.push(merge(members));
                    self.out.insert(members[0].ticket, members.to_vec());
                }
            }
        }
        probes
    }

    /// Takes apart the answer to a pool, or returns `None` if this is none. Members that it does not answer for come back
    /// as they were gathered, to be sent by themselves: a relay may know no branches, or bar only some of the routes.
    pub fn split(&mut self, answer: &Probe) -> Option<Vec<Probe>> {
        let Purpose::Reserve(Claim { left, .. }) = answer.purpose else { return None };
        let members = self.out.remove(&answer.ticket)?;
        let (shared, fresh) = (members[0].ahead.len() - 1, claim_of(&members[0]).fresh);
        let home = |member: Probe, rate, hops: Vec<Hop>| Probe {
            purpose: Purpose::Reserve(Claim { rate, ..claim_of(&member) }),
            homeward: true,
            hops,
            ..member
        };
        if answer.hops.len() <= shared && left.is_none() {
            return Some(members.into_iter().map(|it| home(it, 0.0, answer.hops.clone())).collect());
        }
        if answer.hops.len() <= shared || answer.branches.len() != members.len() {
            return Some(members);
        }
        // A branch that has no report found the shared tunnels' grant used up, and so was refused by the fullest of those.
        let room = |at: &usize| answer.hops[*at].room(Elasticity::Elastic, FILL) as i64;
        let fullest = (0..shared).filter(|at| fresh >> at & 1 == 1).min_by_key(room).unwrap_or(0);
        let hops = |last: Hop| match last.is_unreported() {
            true => answer.hops[..=fullest].to_vec(),
            false => [&answer.hops[..shared], &[last]].concat(),
        };
        let own = |(member, branch): (Probe, &Branch)| match *branch {
            Branch::Answered { rate, hop } => home(member, rate, hops(hop)),
            Branch::Asked { .. } => member,
        };
        Some(members.into_iter().zip(&answer.branches).map(own).collect())
    }

    /// Forgets the pools whose tickets are no longer awaited.
    pub fn retain(&mut self, is_awaited: impl Fn(u16) -> bool) {
        self.out.retain(|&ticket, _| is_awaited(ticket));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Metric, NodeId};

    const SHARED: [LinkId; 2] = [LinkId(7), LinkId(8)];

    /// A pool of three claims of 10 each, with the probe that leaves for them.
    fn pool() -> (Pools, Probe) {
        let mut pools = Pools::default();
        for ticket in 1..=3 {
            pools.gather(Probe {
                ingress: NodeId(9),
                dest: NodeId(ticket),
                ticket,
                purpose: Purpose::Reserve(Claim::whole(Elasticity::Steady, 10.0, 0b111)),
                packet_size: None,
                has_high: false,
                homeward: false,
                ahead: [LinkId(ticket)].into_iter().chain(SHARED).collect(),
                back: Vec::new(),
                hops: Vec::new(),
                branches: Vec::new(),
            });
        }
        let [probe] = pools.close().try_into().unwrap();
        (pools, probe)
    }

    fn hop(to: u16, capacity: f64) -> Hop {
        Hop { cost: Metric(1), capacity, measured: true, ..Hop::dead(NodeId(to), LinkId(0)) }
    }

    /// For each member that is answered, its grant and the number of tunnels that it has reports of.
    fn answers(hops: Vec<Hop>, branches: Vec<Branch>) -> Vec<Option<(f64, usize)>> {
        let (mut pools, sent) = pool();
        assert_eq!((claim_of(&sent).rate, sent.branches.len()), (30.0, 3));
        let members = pools.split(&Probe { homeward: true, hops, branches, ..sent }).unwrap();
        members.iter().map(|it| it.homeward.then(|| (it.granted(), it.hops.len()))).collect()
    }

    #[test]
    fn each_route_is_refused_by_the_tunnel_that_had_no_room_for_it() {
        let branches = [(10.0, hop(1, 99.0)), (0.0, hop(2, 1.0)), (0.0, hop(3, 0.0).unreported())];
        let branches = branches.map(|(rate, hop)| Branch::Answered { rate, hop }).into();
        let hops = vec![hop(20, 12.0), hop(21, 99.0), hop(1, 0.0)];
        assert_eq!(answers(hops, branches), [Some((10.0, 3)), Some((0.0, 3)), Some((0.0, 1))]);
        assert_eq!(answers(vec![hop(20, 1.0)], Vec::new()), [Some((0.0, 1)); 3]);
    }

    #[test]
    fn routes_claim_by_themselves_if_a_relay_drops_the_branches() {
        assert_eq!(answers(vec![hop(20, 99.0), hop(21, 99.0), hop(1, 99.0)], Vec::new()), [None; 3]);
    }
}
