//! Answers `neap why`: finds the node that is meant, traces the paths to it, and recalls how they came about.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_api::control::flows::Sender;
use neap_api::control::{Alternative, Announcer, Answer, Change, Explanation, Hop, TracedPath};
use neap_api::text::Plain;
use neap_api::units::{MBIT, millis};
use neap_core::{CandidateView, LinkId, NodeId, PathId, Priority, RuleId, Span, Steering, Time, wire};
use neap_packet::{Wish, is_default};

use super::flows::Pattern;
use super::rules::Ruled;
use super::view::View;
use crate::context::Context;
use crate::interface::ClientId;
use crate::records::RouteChange;
use crate::rules::Rules;

/// After this the answer goes without the hops that are still unknown.
const TRACE_WITHIN: Span = Span::secs(2);

/// The tunnels of each path whose trace has come back.
type Seen = BTreeMap<PathId, Vec<wire::Hop>>;

/// So many of the flows that were asked about are listed.
const LISTED: usize = 20;

#[derive(Clone, Copy)]
pub struct Question {
    dest: NodeId,
    /// The address that was asked about, if one was, and the prefix that it matched.
    address: Option<IpAddr>,
    prefix: Option<IpNet>,
    flows: Option<Pattern>,
    /// If an address was asked about, the sender that is meant, and the rule of its traffic.
    sender: Option<(IpAddr, Ruled)>,
    /// The prefix is shared, and no flow shows which of its nodes the rule leads to.
    may_have_substitute: bool,
}

impl Question {
    /// What a packet of this traffic would wish for next.
    fn wishes(&self, rules: &Rules) -> Vec<Wish> {
        let terms = self.sender.map(|it| it.1.terms);
        let rule = terms.and_then(|it| rules.id(it)).filter(|&it| it >= RuleId::FIRST_FREE);
        let next = |rule| match self.prefix.filter(|_| self.may_have_substitute) {
            Some(prefix) => Wish::Substitute(rule, prefix),
            None => Wish::Path(rule, self.dest),
        };
        terms.map(Wish::Rule).into_iter().chain(rule.map(next)).collect()
    }

    /// Takes up the rule's choice of node, once that has been made.
    fn follow_substitute(&mut self, rules: &Rules) {
        let rule = self.sender.and_then(|(_, it)| rules.id(it.terms)).filter(|_| self.may_have_substitute);
        if let Some(chosen) = rule.zip(self.prefix).and_then(|(rule, it)| rules.substitute(rule, it)) {
            (self.dest, self.may_have_substitute) = (chosen.node.unwrap_or(self.dest), false);
        }
    }
}

pub struct PendingWhy {
    pub client: ClientId,
    question: Question,
    seen: Seen,
    until: Time,
}

impl PendingWhy {
    /// Says whether every path's trace has come back.
    fn trace(&mut self, cx: &mut Context, now: Time, rules: &mut Rules) -> bool {
        self.question.follow_substitute(rules);
        let dest = self.question.dest;
        let rule = self.question.sender.map(|(_, it)| rules.id(it.terms));
        self.question.wishes(rules).into_iter().for_each(|wish| rules.grant(cx, now, wish));
        if self.question.may_have_substitute {
            return false;
        }
        let is_ready = |rule| !matches!(cx.router.table().steering(dest, rule), Steering::Pending);
        let mut is_complete = rule.is_none_or(|it| it.is_some_and(is_ready));
        let vector = cx.router.table().next_hop(dest).map(|_| PathId::VECTOR);
        for path in vector.into_iter().chain(cx.detour_views(now, dest).iter().map(|it| it.id)) {
            if !self.seen.contains_key(&path) {
                let hops = cx.router.trace(now, dest, path);
                is_complete &= hops.is_some();
                self.seen.extend(hops.map(|hops| (path, hops)));
            }
        }
        is_complete
    }
}

/// The questions that wait for their traces.
#[derive(Default)]
pub struct Whys(Vec<PendingWhy>);

impl Whys {
    pub fn add(&mut self, now: Time, client: ClientId, question: Question) {
        self.0.push(PendingWhy { client, question, seen: Seen::new(), until: now + TRACE_WITHIN });
    }

    /// Gives the questions that are to be answered now.
    pub fn poll(&mut self, cx: &mut Context, now: Time, rules: &mut Rules) -> Vec<PendingWhy> {
        self.0.extract_if(.., |pending| pending.trace(cx, now, rules) || now >= pending.until).collect()
    }
}

impl View<'_> {
    pub fn explain_traced(&self, now: Time, pending: &PendingWhy) -> Answer {
        self.explain(now, pending.question, &pending.seen)
    }

    pub fn explain_locally(&self, now: Time, destination: &str, sender: &Sender) -> Answer {
        let question = self.question(now, destination, sender);
        question.map_or_else(Answer::refused, |question| self.explain(now, question, &Seen::new()))
    }

    /// A question about flows is about the node that the heaviest of them goes to.
    pub fn question(&self, now: Time, destination: &str, sender: &Sender) -> Result<Question, String> {
        let (pattern, destination) = Pattern::parse(destination, sender)?;
        let destination = self.wrapper_destination(now, pattern).unwrap_or(destination);
        let (dest, prefix) = self.find(&destination)?;
        let address = prefix.and(neap_config::prefix(&destination).ok()).map(|it| it.addr());
        let flows = Some(pattern).filter(Pattern::picks_flows);
        let serves = |node| prefix.is_some_and(|it| self.prefixes.directory().prefixes(node).contains(&it));
        let running = Vec::from_iter(flows.into_iter().flat_map(|it| self.placed_flows(now, Some(dest), it)));
        let heaviest = running
            .iter()
            .filter(|flow| serves(flow.dest) && self.cx.router.metric(flow.dest).is_finite())
            .max_by(|a, b| a.rate.total_cmp(&b.rate));
        // The flow's own source may be one inside VXLAN, which tenants do not go by.
        let sender = match heaviest.or(running.first()) {
            Some(flow) => {
                Some((flow.headers.outer_addresses()[0], self.ruled(&flow.headers, Some(flow.class))))
            }
            None => address.and_then(|to| {
                let from = pattern.source().or_else(|| self.likely_source(to))?;
                Some((from, self.ruled(&pattern.example([from, to]), None)))
            }),
        };
        let may_have_substitute = heaviest.is_none()
            && dest != self.cx.config.id
            && sender.is_some_and(|(_, it)| it.terms.are_binding())
            && prefix.is_some_and(|it| self.prefixes.directory().servers(it).nth(1).is_some());
        let dest = heaviest.map_or(dest, |flow| flow.dest);
        let mut question = Question { dest, address, prefix, flows, sender, may_have_substitute };
        question.follow_substitute(self.rules);
        Ok(question)
    }

    /// Every node that has a name, this one first.
    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        std::iter::once(self.cx.config.id).chain(self.cx.router.records().map(|(node, _)| node))
    }

    /// The node that the text means, and for an address the prefix that leads there.
    pub fn find(&self, text: &str) -> Result<(NodeId, Option<IpNet>), String> {
        let named = |same: fn(&str, &str) -> bool| -> Vec<_> {
            self.nodes()
                .filter(|&node| self.cx.router.record(node).is_some_and(|it| same(&it.name, text)))
                .collect()
        };
        let exact = named(|a, b| a == b);
        let mut nodes = if exact.is_empty() { named(str::eq_ignore_ascii_case) } else { exact };
        // A rebuilt node takes over the name of the one that it replaces.
        let is_past =
            |node: &NodeId| self.prefixes.is_revoked(*node) || self.prefixes.forgotten().contains(node);
        if !nodes.iter().all(is_past) {
            nodes.retain(|node| !is_past(node));
        }
        match nodes[..] {
            [node] => return Ok((node, None)),
            [a, b, ..] => return Err(format!("nodes {a} and {b} are both `{}`; give an id", Plain(text))),
            [] => {}
        }
        let known = |node: &NodeId| {
            self.cx.router.record(*node).is_some() || self.records.recent_changes(*node).next().is_some()
        };
        if let Some(node) = text.parse().ok().map(NodeId).filter(known) {
            return Ok((node, None));
        }
        let Ok(address) = neap_config::prefix(text).map(|prefix| prefix.addr()) else {
            return Err(format!(
                "`{}` is no known node's name or id, nor an address; see `neap routes`",
                Plain(text)
            ));
        };
        let serving = self.prefixes.directory().table().lookup(address);
        let matches =
            self.nodes().filter(|&node| serving.is_none_or(|serving| serving == node)).flat_map(|node| {
                self.prefixes
                    .directory()
                    .prefixes(node)
                    .iter()
                    .filter(|it| it.contains(&address))
                    .map(move |&it| (node, it))
            });
        // A reachable exit node that does not serve the address is being kept from it by a guard.
        let is_kept =
            |node, prefix| serving.is_none() && is_default(prefix) && self.cx.routed.contains(&node);
        let matches = matches.filter(|&(node, prefix)| !is_kept(node, prefix));
        let found = matches.max_by_key(|(_, prefix)| prefix.prefix_len());
        found.map(|(node, prefix)| (node, Some(prefix))).ok_or_else(|| self.explain_unserved(address))
    }

    /// Why no node gets the traffic for an address, and what becomes of it.
    fn explain_unserved(&self, address: IpAddr) -> String {
        let records = self.cx.router.records().filter(|it| !self.prefixes.forgotten().contains(&it.0));
        let claims = records.flat_map(|(node, record)| {
            let prefixes = record.prefixes.iter().chain(self.prefixes.directory().suspended(node));
            let unserved =
                move |it: &&IpNet| it.contains(&address) && !self.prefixes.directory().may_serve(node, **it);
            prefixes.filter(unserved).map(move |&prefix| (node, Plain(&record.name), prefix))
        });
        let listed = self.cx.config.policy.iter().flat_map(|policy| policy.prefixes());
        let listed = listed.filter(|(_, it)| it.contains(&address) && !is_default(*it));
        let listed = listed.max_by_key(|(_, prefix)| prefix.prefix_len());
        let cause = match claims.max_by_key(|(_, _, prefix)| prefix.prefix_len()) {
            None if let Some(name) = self.prefixes.revoked_owner(address) => {
                format!("{address} belongs to {}, which is revoked", Plain(name))
            }
            None => match self.prefixes.former_owner(address) {
                Some((name, prefix)) if listed.is_none() => {
                    format!("{} has withdrawn {prefix}, which has not been forgotten here", Plain(name))
                }
                _ if let Some((member, prefix)) = listed => {
                    format!(
                        "the policy gives {prefix} to {}, which has not announced it",
                        Plain(&member.name)
                    )
                }
                _ => format!("no node announces {address}"),
            },
            Some((node, name, prefix)) => match self.prefixes.refusal(node, prefix) {
                Some(why) => format!("{name} announces {prefix}, which is refused here: {why}"),
                None => format!("{name} has lost its way to {prefix}"),
            },
        };
        let ranges = self.cx.config.sealed_ranges();
        let guards = self
            .host
            .guards
            .iter()
            .chain(&ranges)
            .chain(&self.cx.config.addresses)
            .filter(|it| it.contains(&address))
            .filter(|it| {
                !(self.host.declared.bare.contains(it) && self.host.declared.leaves(address.into()))
            });
        let (lifted, kept): (Vec<IpNet>, Vec<_>) =
            guards.partition(|&it| !ranges.contains(it) && self.prefixes.is_left_to_host(*it));
        let is_guarded =
            !kept.is_empty() || lifted.is_empty() && self.prefixes.directory().table().awaits(address);
        match is_guarded && !self.prefixes.filter().is_attached(address) {
            true => format!("{cause}; its traffic is refused, so that it takes no default route"),
            false => format!("{cause}, so the host's own routes apply"),
        }
    }

    fn explain(&self, now: Time, question: Question, seen: &Seen) -> Answer {
        let Question { dest, address, prefix, sender, .. } = question;
        let picked = question.flows.map(|pattern| self.placed_flows(now, Some(dest), pattern));
        let ruled = sender.map(|it| it.1).filter(|it| self.rules.id(it.terms) != Some(RuleId::OVERFLOW));
        let allowed = ruled
            .map_or(Some(RuleId::OVERFLOW), |it| self.rules.id(it.terms))
            .and_then(|it| self.detours_of(dest, it));
        let is_bound = ruled.is_some_and(|it| it.terms.are_binding());
        let taken: Option<Vec<_>> = picked.as_ref().map(|flows| {
            flows.iter().filter(|it| it.dest == dest && it.link.is_some()).map(|it| it.path).collect()
        });
        let is_asked_for = |id: PathId| match taken.as_deref() {
            None => !is_bound || allowed.is_some_and(|it| it.paths.iter().any(|path| path.0 == id)),
            Some([]) => {
                let priority = sender.map_or(Priority::Normal, |it| it.1.class.priority());
                allowed.map_or(id == PathId::VECTOR && !is_bound, |it| id == it.path(it.newborn(priority)).0)
            }
            Some(paths) => paths.contains(&id),
        };
        let view = self.cx.router.route_view(now, dest);
        let rivals = self.nodes().filter(|&node| {
            node != dest
                && prefix.is_some_and(|prefix| self.prefixes.directory().prefixes(node).contains(&prefix))
        });
        let announcer = |node: NodeId| Announcer {
            id: node.0,
            name: self.cx.name(node),
            drained: self.cx.router.record(node).and_then(|it| it.roles).is_some_and(|it| it.drained),
            fails_check: prefix.is_some_and(|it| self.prefixes.directory().is_failing_exit(node, it)),
            metric_ms: millis(self.cx.router.metric(node)),
        };
        let (flows, detours) = (self.flows_by_path(now), self.cx.detour_views(now, dest));
        let vector = self.cx.router.table().next_hop(dest).map(|link| (PathId::VECTOR, link, None));
        let others = detours.iter().enumerate().map(|(index, it)| (it.id, it.link, Some(index)));
        let path = |(id, link, detour)| TracedPath {
            interface: self.peers.get(link).name.clone(),
            detour,
            traffic: self.own_traffic(&flows, dest, id),
            hops: seen.get(&id).into_iter().flatten().map(|hop| self.hop(hop)).collect(),
            deliveries: self.deliveries(now, dest, id),
        };
        Answer::Explained(Box::new(Explanation {
            id: dest.0,
            name: self.cx.name(dest),
            local: dest == self.cx.config.id,
            prefix,
            address,
            diverted: None,
            wayless: prefix
                .zip(self.cx.router.record(dest))
                .is_some_and(|(it, record)| record.wayless().contains(&it)),
            forbidden: sender.zip(address).and_then(|((from, _), to)| self.tenants_refusal(from, to)),
            rule: ruled.map(|it| self.ruling(dest, it)),
            dropped_by_rules: self.dropped_by_rules(now, Some(dest)),
            sealing: self.sealing.session(self.cx, now, dest),
            other_announcers: rivals.map(announcer).collect(),
            metric_ms: millis(self.cx.router.metric(dest)),
            host_delay_ms: self.cx.router.host_delay().as_secs() * 1e3,
            held_for_s: view.as_ref().map_or(0.0, |view| view.held_for.as_secs()),
            paths: vector.into_iter().chain(others).filter(|it| is_asked_for(it.0)).map(path).collect(),
            flows: picked.map(|flows| self.heaviest_flows(now, flows, Some(LISTED))),
            detours: detours.iter().map(|it| self.detour(&flows, dest, it)).collect(),
            dark_paths: (self.cx.router.dark_paths(dest).iter())
                .map(|path| path.iter().map(|&node| self.cx.name(node)).collect())
                .collect(),
            repairs: self.repairs(None, |node, _| node == dest),
            alternatives: view
                .iter()
                .flat_map(|view| &view.candidates)
                .filter_map(|it| self.alternative(now, dest, it))
                .collect(),
            changes: self.records.recent_changes(dest).map(|entry| self.change(now, entry)).collect(),
        }))
    }

    fn change(&self, now: Time, entry: &RouteChange) -> Change {
        let [left, joined] =
            entry.paths.as_deref().map_or([&[][..]; 2], |it| it.each_ref().map(Vec::as_slice));
        let via: Vec<_> = match joined {
            [] => entry.next_hop.into_iter().collect(),
            _ => joined.iter().filter_map(|path| path.first().copied().or(entry.next_hop)).collect(),
        };
        Change {
            ago_s: (now - entry.at).as_secs(),
            cause: entry.cause,
            moved_traffic: entry.traffic,
            via: self.cx.names(&via),
            left: left.iter().map(|path| self.cx.names(path)).collect(),
            joined: joined.iter().map(|path| self.cx.names(path)).collect(),
        }
    }

    pub fn parallel_name(&self, link: LinkId) -> Option<String> {
        let (_, peer) = self.peers.iter().find(|it| it.0 == link)?;
        let far_end = self.cx.router.last_neighbour(link)?;
        let is_parallel = |other| other != link && self.cx.router.last_neighbour(other) == Some(far_end);
        self.peers.iter().any(|it| is_parallel(it.0)).then(|| peer.name.clone())
    }

    fn hop(&self, hop: &wire::Hop) -> Hop {
        let out_ms = hop.detail.and_then(|detail| millis(detail.distance));
        let back_ms = hop.detail.and_then(|detail| millis(detail.back?));
        Hop {
            id: hop.to.0,
            name: self.cx.name(hop.to),
            link: hop.link.0,
            peer: None,
            distance_ms: out_ms.map(|out| out.midpoint(back_ms.unwrap_or(out))),
            out_ms: back_ms.and(out_ms),
            back_ms,
            queue_ms: hop.detail.map(|detail| detail.queue.as_secs() * 1e3),
            relay_delay_ms: hop.detail.map_or(0.0, |detail| detail.relay_delay.as_secs() * 1e3),
            load_mbit: (hop.firm + hop.bulk) / MBIT,
            bulk_mbit: hop.bulk / MBIT,
            capacity_mbit: hop.measured.then_some(hop.capacity / MBIT),
            overloaded: hop.full,
            metered: hop.cost.metered_tunnels() > 0,
            last_resort: hop.cost.without_last_resorts().1,
        }
    }

    fn alternative(&self, now: Time, dest: NodeId, candidate: &CandidateView) -> Option<Alternative> {
        let neighbour = self.cx.router.table().port(candidate.link)?.neighbour;
        let view = self.cx.router.link_view(now, candidate.link);
        Some(Alternative {
            interface: self.peers.get(candidate.link).name.clone(),
            neighbour_id: neighbour.0,
            neighbour_name: self.cx.name(neighbour),
            metric_ms: millis(candidate.metric),
            relay_delay_ms: if neighbour == dest { 0.0 } else { view.neighbour_delay.as_secs() * 1e3 },
            relapsing_for_s: view.relapsing_for.as_secs(),
            metered: candidate.metric.metered_tunnels() > 0,
            last_resort: candidate.metric.without_last_resorts().1,
            standing: candidate.standing,
        })
    }
}
