//! Answers `neap why`: finds the node that is meant, surveys the paths to it, and recalls how they came about.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::SyncSender;

use ipnet::IpNet;
use neap_core::wire::{self, Basis, Sight};
use neap_core::{CandidateView, Cause, LinkId, NodeId, Span, Table, Time};

use super::Node;
use super::answers::{bucket_list, millis};
use crate::config::{self, MBIT};
use crate::control::{Alternative, Announcer, Answer, Change, Explanation, Hop, TracedPath};
use crate::text::Plain;

/// After this the answer goes without the hops that are still unknown.
const SURVEY_WITHIN: Span = Span::secs(2);
const REMEMBERED: usize = 8;

struct Entry {
    at: Time,
    cause: Cause,
    traffic: bool,
    /// Padded with zeros, which are no node's id.
    via: [u16; 3],
}

/// Each destination's last few changes, the latest first.
#[derive(Default)]
pub struct History(BTreeMap<NodeId, VecDeque<Entry>>);

impl History {
    pub fn note(&mut self, at: Time, dest: NodeId, cause: Cause, traffic: bool, table: &Table) {
        let hops = table.next_hops(dest).filter(|_| cause != Cause::Lost);
        let mut via =
            hops.into_iter().flat_map(|hops| hops.shares()).filter_map(|(link, _)| table.port(link));
        let via = [(); 3].map(|()| via.next().map_or(0, |port| port.neighbour.0));
        let entries = self.0.entry(dest).or_default();
        entries.truncate(REMEMBERED - 1);
        entries.push_front(Entry { at, cause, traffic, via });
    }
}

/// What lies beyond each link that has answered.
type Seen = BTreeMap<LinkId, Vec<Sight>>;

pub struct Inquiry {
    dest: NodeId,
    prefix: Option<IpNet>,
    seen: Seen,
    until: Time,
    reply: SyncSender<Answer>,
}

impl Node {
    pub(super) fn inquire(&mut self, now: Time, destination: &str, reply: SyncSender<Answer>) {
        match self.find(destination.trim()) {
            Ok((dest, prefix)) => {
                let until = now + SURVEY_WITHIN;
                self.inquiries.push(Inquiry { dest, prefix, seen: Seen::new(), until, reply });
                self.pursue_inquiries(now);
            }
            Err(why) => drop(reply.send(Answer::refused(why))),
        }
    }

    pub(super) fn pursue_inquiries(&mut self, now: Time) {
        for mut inquiry in std::mem::take(&mut self.inquiries) {
            let mut complete = true;
            for (link, _) in self.shares(inquiry.dest) {
                if !inquiry.seen.contains_key(&link) {
                    let sights = self.router.trace(now, inquiry.dest, link);
                    complete &= sights.is_some();
                    inquiry.seen.extend(sights.map(|sights| (link, sights)));
                }
            }
            if complete || now >= inquiry.until {
                let _ = inquiry.reply.send(self.explain(now, inquiry.dest, inquiry.prefix, &inquiry.seen));
            } else {
                self.inquiries.push(inquiry);
            }
        }
    }

    pub(super) fn explain_locally(&self, now: Time, destination: &str) -> Answer {
        let found = self.find(destination.trim());
        found.map_or_else(Answer::refused, |(dest, prefix)| self.explain(now, dest, prefix, &Seen::new()))
    }

    fn shares(&self, dest: NodeId) -> Vec<(LinkId, u64)> {
        self.router.table().next_hops(dest).into_iter().flat_map(|hops| hops.shares()).collect()
    }

    /// Every node that has a name, this one first.
    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        std::iter::once(self.config.id).chain(self.router.records().map(|(node, _)| node))
    }

    fn name(&self, node: NodeId) -> String {
        self.router.record(node).map_or_else(|| format!("node {node}"), |record| record.name.clone())
    }

    /// The node that the text means, and for an address the prefix that leads there.
    fn find(&self, text: &str) -> Result<(NodeId, Option<IpNet>), String> {
        let named = |same: fn(&str, &str) -> bool| -> Vec<_> {
            self.nodes()
                .filter(|&node| self.router.record(node).is_some_and(|it| same(&it.name, text)))
                .collect()
        };
        let exact = named(|a, b| a == b);
        match if exact.is_empty() { named(str::eq_ignore_ascii_case) } else { exact }[..] {
            [node] => return Ok((node, None)),
            [a, b, ..] => return Err(format!("nodes {a} and {b} are both `{}`; give an id", Plain(text))),
            [] => {}
        }
        let known = |node: &NodeId| self.router.record(*node).is_some() || self.history.0.contains_key(node);
        if let Some(node) = text.parse().ok().map(NodeId).filter(known) {
            return Ok((node, None));
        }
        let Ok(address) = config::prefix(text).map(|prefix| prefix.addr()) else {
            return Err(format!(
                "`{}` is no known node's name or id, nor an address; see `neap routes`",
                Plain(text)
            ));
        };
        let serving = self.directory.table().lookup(address);
        let matches =
            self.nodes().filter(|&node| serving.is_none_or(|serving| serving == node)).flat_map(|node| {
                self.directory
                    .prefixes(node)
                    .iter()
                    .filter(|it| it.contains(&address))
                    .map(move |&it| (node, it))
            });
        if let Some((node, prefix)) = matches.max_by_key(|(_, prefix)| prefix.prefix_len()) {
            return Ok((node, Some(prefix)));
        }
        let refused = self.router.records().find_map(|(node, record)| {
            let prefix = record.prefixes.iter().find(|prefix| prefix.contains(&address))?;
            let why = self.filter.check(*prefix).err()?;
            Some(format!("{} announces {prefix}, which is refused here: {why}", Plain(&self.name(node))))
        });
        Err(refused.unwrap_or_else(|| format!("no node announces {address}, so the host's own routes apply")))
    }

    fn explain(&self, now: Time, dest: NodeId, prefix: Option<IpNet>, seen: &Seen) -> Answer {
        let view = self.router.route_view(now, dest);
        let rivals = self.nodes().filter(|&node| {
            node != dest && prefix.is_some_and(|prefix| self.directory.prefixes(node).contains(&prefix))
        });
        let announcer = |node: NodeId| Announcer {
            id: node.0,
            name: self.name(node),
            metric_ms: millis(self.router.metric(node)),
        };
        let change = |entry: &Entry| Change {
            ago_s: (now - entry.at).as_secs(),
            cause: entry.cause,
            moved_traffic: entry.traffic,
            via: entry.via.iter().filter(|&&id| id != 0).map(|&id| self.name(NodeId(id))).collect(),
        };
        let mut paths: Vec<_> = self
            .shares(dest)
            .into_iter()
            .flat_map(|(link, share)| {
                self.paths(dest, link, share, seen.get(&link).map_or(&[], Vec::as_slice))
            })
            .collect();
        paths.sort_by_key(|path| std::cmp::Reverse(path.buckets.len()));
        Answer::Explained(Box::new(Explanation {
            id: dest.0,
            name: self.name(dest),
            local: dest == self.config.id,
            prefix,
            other_announcers: rivals.map(announcer).collect(),
            metric_ms: millis(self.router.metric(dest)),
            held_for_s: view.as_ref().map_or(0.0, |view| view.held_for.as_secs()),
            paths,
            alternatives: view
                .iter()
                .flat_map(|view| &view.candidates)
                .filter_map(|it| self.alternative(it))
                .collect(),
            changes: self.history.0.get(&dest).into_iter().flatten().map(change).collect(),
        }))
    }

    /// The paths of the buckets in `share`, which leave by `link`.
    fn paths(&self, dest: NodeId, link: LinkId, share: u64, sights: &[Sight]) -> Vec<TracedPath> {
        let path = |buckets, hops: &[wire::Hop]| TracedPath {
            interface: self.peers.get(link).name.clone(),
            buckets: bucket_list(buckets),
            hops: hops
                .iter()
                .enumerate()
                .map(|(at, hop)| self.hop(hop, at + 1 == hops.len() && hop.to != dest))
                .collect(),
        };
        let unseen = sights.iter().fold(share, |left, sight| left & !sight.buckets);
        let parts =
            sights.iter().map(|sight| (sight.buckets & share, &sight.hops[..])).chain([(unseen, &[][..])]);
        parts.filter(|(buckets, _)| *buckets != 0).map(|(buckets, hops)| path(buckets, hops)).collect()
    }

    /// Where a survey stops short, its last delay stands for all the rest of the way, or is infinite if there is none.
    fn hop(&self, hop: &wire::Hop, stops_short: bool) -> Hop {
        Hop {
            id: hop.to.0,
            name: self.name(hop.to),
            distance_ms: hop.detail.and_then(|detail| millis(detail.distance)),
            queue_ms: hop.detail.map(|detail| detail.queue.as_secs() * 1e3),
            load_mbit: hop.load / MBIT,
            capacity_mbit: matches!(hop.basis, Basis::Learned | Basis::Shared).then_some(hop.size / MBIT),
            overloaded: hop.excess > 0.0 || stops_short && hop.delay.is_finite(),
            last_resort: hop.delay.without_last_resorts().1,
        }
    }

    fn alternative(&self, candidate: &CandidateView) -> Option<Alternative> {
        let neighbour = self.router.table().port(candidate.link)?.neighbour;
        Some(Alternative {
            interface: self.peers.get(candidate.link).name.clone(),
            neighbour_id: neighbour.0,
            neighbour_name: self.name(neighbour),
            metric_ms: millis(candidate.metric),
            last_resort: candidate.metric.without_last_resorts().1,
            standing: candidate.standing,
            buckets: bucket_list(candidate.buckets),
        })
    }
}
