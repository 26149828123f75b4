//! Finds out which tunnels lie along a route, and how full they are.
//!
//! A node asks its neighbour, which asks its own next hops and puts its link in front of what they saw. Answers
//! are shared for a moment, so when a herd looks along one route, one question crosses each tunnel.
//!
//! A distance vector shows only the path that each neighbour has chosen. So a question may ask for room instead.
//! Each node on the chosen path then also looks through its other neighbours, and answers with the shortest way
//! that has room and that it could be steered onto. A deep question has those neighbours do the same.

use std::collections::{BTreeMap, BTreeSet};

use super::Node;
use super::plan::{delay, has_room};

use crate::routes::{Haste, margin};
use crate::wire::{Basis, Hop, Look, MAX_HOPS, Message, Scope, Sight};
use crate::{LinkId, Metric, NodeId, Rate, Span, Time};

/// How long an answer is shared.
const FRESH_FOR: Span = Span::millis(150);
/// How long a question waits for its answer. It allows for a retransmission on the longest of paths.
pub(super) const SURVEY_WITHIN: Span = Span::secs(3);
/// The most questions and answers kept at once.
const MOST_KEPT: usize = 8192;
/// The other neighbours through which a node looks for room on someone else's behalf.
const DETOURS: usize = 5;

/// What a neighbour has said so far in answer to one question.
#[derive(Clone)]
struct Beyond {
    missing: u64,
    sights: Vec<Sight>,
    until: Time,
}

/// A look through one link, of which only some buckets are of interest.
#[derive(Clone)]
struct Lead {
    link: LinkId,
    scope: Scope,
    buckets: u64,
}

/// A neighbours' question that is being looked into.
#[derive(Clone)]
struct Inquiry {
    askers: BTreeSet<LinkId>,
    leads: Vec<Lead>,
    /// Each way found, with what it counts as in the choice between them.
    found: Vec<(Metric, Sight)>,
    until: Time,
}

#[derive(Clone, Default)]
pub(super) struct Surveyor {
    beyond: BTreeMap<(Look, LinkId), Beyond>,
    inquiries: BTreeMap<Look, Inquiry>,
    /// The capacity last seen on any tunnel: the best guess at one that never filled.
    pub typical_capacity: Rate,
}

impl Surveyor {
    /// The paths of all buckets from this link on. If they are not known yet, the neighbour is asked.
    pub fn look(&mut self, node: &mut Node<'_>, look: Look, id: LinkId) -> Option<Vec<Sight>> {
        let link = node.links[id.index()].as_ref();
        let Some((link, mut hop)) = link.and_then(|link| Some((link, link.hop(node.now, id)?))) else {
            return Some(Vec::new());
        };
        let stops = match look.scope {
            // A question would wait in an overloaded link's queue, and be lost with the traffic.
            Scope::InUse => hop.excess > 0.0 || link.is_overloaded(),
            Scope::Room(demand) if !has_room(&[hop], demand) => return Some(Vec::new()),
            Scope::Room(_) | Scope::Whole => false,
        };
        if stops || hop.to == look.dest {
            self.note(&[hop]);
            hop.delay = hop.delay + node.routes.beyond(look.dest, id);
            return Some(vec![Sight { look, buckets: u64::MAX, hops: vec![hop] }]);
        }
        let Some(beyond) = self.beyond.get(&(look, id)).filter(|beyond| node.now < beyond.until) else {
            if self.beyond.len() < MOST_KEPT {
                let beyond =
                    Beyond { missing: u64::MAX, sights: Vec::new(), until: node.now + SURVEY_WITHIN };
                self.beyond.insert((look, id), beyond);
                node.routes.post(node.now, id, Message::Look(look));
            }
            return None;
        };
        let extend = |sight: &Sight| {
            let hops = match sight.hops.len() {
                1..MAX_HOPS => [hop].into_iter().chain(sight.hops.iter().copied()).collect(),
                _ => vec![Hop { delay: Metric::INFINITE, ..hop }],
            };
            Sight { hops, ..*sight }
        };
        (beyond.missing == 0).then(|| beyond.sights.iter().map(extend).collect())
    }

    fn note(&mut self, hops: &[Hop]) {
        if let Some(hop) = hops.iter().rfind(|hop| matches!(hop.basis, Basis::Learned | Basis::Shared)) {
            self.typical_capacity = hop.size;
        }
    }

    /// `free` gives the buckets that could be steered.
    pub fn hear_look(
        &mut self,
        node: &mut Node<'_>,
        from: LinkId,
        look: Look,
        free: impl Fn(&Node<'_>) -> u64,
    ) {
        if let Some(inquiry) = self.inquiries.get_mut(&look).filter(|inquiry| node.now < inquiry.until) {
            inquiry.askers.insert(from);
        } else if self.inquiries.len() < MOST_KEPT {
            let (leads, until) = (leads(node, look, free), node.now + SURVEY_WITHIN);
            self.inquiries.insert(look, Inquiry { askers: [from].into(), leads, found: Vec::new(), until });
        }
        self.pursue(node, look);
    }

    /// Says whether the sight completes an answer.
    pub fn hear_sight(&mut self, node: &mut Node<'_>, from: LinkId, mut sight: Sight) -> bool {
        self.note(&sight.hops);
        let look = sight.look;
        let Some(beyond) = self.beyond.get_mut(&(look, from)) else { return false };
        sight.buckets &= beyond.missing;
        if sight.buckets == 0 {
            return false;
        }
        beyond.missing &= !sight.buckets;
        beyond.sights.push(sight);
        if beyond.missing != 0 {
            return false;
        }
        beyond.until = node.now + FRESH_FOR;
        for look in self.inquiries_about(look.dest) {
            self.pursue(node, look);
        }
        true
    }

    fn inquiries_about(&self, dest: NodeId) -> Vec<Look> {
        let looks = self.inquiries.range(Look { dest, scope: Scope::InUse }..).map(|(&look, _)| look);
        looks.take_while(|look| look.dest == dest).collect()
    }

    /// Takes in what has been seen along an inquiry's leads, and answers once none is left.
    fn pursue(&mut self, node: &mut Node<'_>, look: Look) {
        let Some(mut inquiry) = self.inquiries.remove(&look) else { return };
        let me = node.routes.me();
        inquiry.leads.retain(|lead| {
            let Some(sights) = self.look(node, Look { scope: lead.scope, ..look }, lead.link) else {
                return true;
            };
            for Sight { buckets, hops, .. } in sights {
                let mut weight = delay(&hops);
                if let Scope::Room(demand) = look.scope {
                    if !weight.is_finite() || !has_room(&hops, demand) || hops.iter().any(|hop| hop.to == me)
                    {
                        continue;
                    } else if lead.scope != look.scope {
                        // A neighbour that is steered too can make itself feasible then.
                        let feasible =
                            node.routes.candidate(look.dest, lead.link).is_some_and(|it| it.feasible);
                        if !feasible && lead.scope == Scope::InUse {
                            // It can be offered next time.
                            node.routes.ask_to_use(node.now, look.dest, lead.link, Haste::Answer);
                            continue;
                        }
                        weight = weight + margin(weight);
                    }
                }
                inquiry.found.push((weight, Sight { look, buckets: buckets & lead.buckets, hops }));
            }
            false
        });
        if !inquiry.leads.is_empty() {
            self.inquiries.insert(look, inquiry);
            return;
        }
        inquiry.found.sort_by_key(|found| found.0);
        let none = Sight { look, buckets: u64::MAX, hops: Vec::new() };
        for &link in &inquiry.askers {
            let asker = node.routes.table.ports[link.index()].map(|port| port.neighbour);
            let of_use = |sight: &&Sight| {
                !matches!(look.scope, Scope::Room(_)) || sight.hops.iter().all(|hop| Some(hop.to) != asker)
            };
            let mut left = u64::MAX;
            for sight in inquiry.found.iter().map(|found| &found.1).filter(of_use).chain([&none]) {
                let buckets = sight.buckets & left;
                left &= !buckets;
                if buckets != 0 {
                    node.routes.post(node.now, link, Message::Sight(Sight { buckets, ..sight.clone() }));
                }
            }
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.beyond.retain(|_, beyond| now < beyond.until);
        self.inquiries.retain(|_, inquiry| now < inquiry.until);
    }
}

/// Where to look for the answer to a question.
fn leads(node: &Node<'_>, Look { dest, scope }: Look, free: impl Fn(&Node<'_>) -> u64) -> Vec<Lead> {
    let Some(hops) = node.routes.table.next_hops(dest) else { return Vec::new() };
    let mut leads: Vec<_> = hops.shares().map(|(link, buckets)| Lead { link, scope, buckets }).collect();
    if let Scope::Room(demand) = scope {
        let free = free(node);
        let detours = node.routes.varied_candidates(dest).into_iter().map(|it| Lead {
            link: it.link,
            scope: demand.beyond_detour(),
            buckets: free & !hops.on(it.link),
        });
        leads.extend(detours.filter(|lead| lead.buckets != 0).take(DETOURS));
    }
    leads
}
