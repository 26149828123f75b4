//! Follows traffic to a destination and back as it went at the time, and gathers what each node on the way remembers.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;

use ipnet::IpNet;
use jiff::Timestamp;
use neap_api::control::errand::{Errand, Recall, Recalled, Traffic};
use neap_api::control::history::{Direction, Entry, Event, Named, Query};
use neap_api::control::{self, DEFAULT_TIMEOUT, Explanation, Request, Route, Status};
use neap_packet::is_default;
use serde::{Deserialize, Serialize};

/// Enough for the longest path each way. A long time may have seen more paths than that.
const MOST_QUESTIONS: usize = 256;
const MOST_GATEWAYS: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Journey {
    /// The earliest first.
    pub along: Vec<Sighting>,
    /// The worst readings of each host and tunnel on the way. Those that show a trouble are in `along` too.
    #[serde(default)]
    pub worst: Vec<Sighting>,
    /// What is missing from that, in words.
    pub gaps: Vec<String>,
}

/// An entry of some node's history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub at: Named,
    /// Which of the two ways it bears on, unless it is both.
    pub way: Option<Direction>,
    /// It is from before the time that was asked about, and still held at its start.
    pub standing: bool,
    /// It is of a kind that slows or loses traffic.
    pub trouble: bool,
    #[serde(flatten)]
    pub entry: Entry,
}

/// A question for the node of a name.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Visit {
    node: String,
    way: Direction,
    traffic: Traffic,
    /// The traffic had left this way before, so only what stood at the start matters.
    former: bool,
}

struct Walk<'a> {
    socket: &'a Path,
    query: &'a Query,
    address: Option<IpAddr>,
    /// This one first.
    nodes: &'a [Named],
    /// The names of the nodes at which the traffic entered and left the overlay.
    ends: Vec<String>,
    visited: BTreeSet<Visit>,
    /// Each with the nodes that are thought to come after it, in case it does not answer.
    pending: Vec<(Visit, Vec<String>)>,
    journey: Journey,
}

/// `today` says who serves the destination now. A node that is long gone has only the name in `dest`.
pub fn follow(
    socket: &Path,
    query: &Query,
    dest: &str,
    today: Option<&Explanation>,
) -> Result<Journey, control::Error> {
    let dest = today.map_or(dest, |it| &it.name);
    let prefix = today.and_then(|it| IpNet::new(it.address?, it.prefix?.prefix_len()).ok());
    let address = today.and_then(|it| it.address);
    let me: Status = control::ask(socket, &Request::Status, DEFAULT_TIMEOUT)?;
    let routes: Vec<Route> = control::ask(socket, &Request::Routes, DEFAULT_TIMEOUT)?;
    let others = routes.iter().map(|it| Named { id: it.id, name: it.name.clone() });
    let nodes = Vec::from_iter([Named { id: me.id, name: me.name.clone() }].into_iter().chain(others));
    let mut walk = Walk::new(socket, query, address, &nodes);
    walk.ends.push(me.name.clone());
    let first = prefix.map_or(Traffic::Leaving, Traffic::ToPrefix);
    let first = Visit { node: me.name.clone(), way: Direction::Out, traffic: first, former: false };
    let recalled = walk.ask(&first, me.id)?;
    walk.note(&first, walk.nodes[0].clone(), &recalled);
    let mut servers = Some(recalled.servers).filter(|it| !it.is_empty()).unwrap_or_else(|| vec![dest.into()]);
    // A connection stays with its node for as long as that announces the address.
    servers.extend(recalled.earlier_servers);
    let near = [me.name.clone()];
    let mut journey = walk.between(&near, &servers);
    // A network's machines may send by any of its gateways, and get their answers by any.
    if journey.along.iter().all(|it| !it.trouble) {
        let ends = [&near[..], &servers].concat();
        let far_fellows = other_gateways(&routes, prefix.map(|it| it.trunc()).as_slice(), &ends);
        let all_far = [&servers[..], &far_fellows].concat();
        let near_ways = other_gateways(&routes, &me.prefixes, &ends).into_iter().map(|it| (it, &all_far[..]));
        let mut ways = far_fellows.into_iter().map(|it| (it, &near[..])).chain(near_ways);
        for (gateway, ends) in ways.by_ref().take(MOST_GATEWAYS) {
            let other =
                Walk::new(socket, query, address, &nodes).between(std::slice::from_ref(&gateway), ends);
            journey.gaps.extend(doubt_about(&gateway, &other));
        }
        journey.gaps.extend(
            ways.next().map(|_| "The two ends' networks have too many gateways to ask them all.".into()),
        );
    }
    if let Some(since) = query.since.filter(|&since| since > Timestamp::now()) {
        // The nodes have answered with what stands now, which may have ended by then.
        journey.along.clear();
        journey.gaps =
            vec![format!("{} has not come yet; check the date and the zone.", since.strftime("%F %T UTC"))];
    }
    journey.gaps.sort();
    journey.gaps.dedup();
    Ok(journey)
}

/// The names of the nodes, besides the `ends`, that have one of these networks. An anycast node or an exit answers by the
/// way that it was asked, so those do not count.
fn other_gateways(routes: &[Route], prefixes: &[IpNet], ends: &[String]) -> Vec<String> {
    let networks = BTreeSet::from_iter(
        prefixes.iter().filter(|&&it| !is_default(it) && it.prefix_len() < it.max_prefix_len()),
    );
    let shares = |it: &&Route| {
        [&it.prefixes, &it.refused, &it.suspended].into_iter().flatten().any(|it| networks.contains(it))
    };
    routes.iter().filter(shares).map(|it| it.name.clone()).filter(|it| !ends.contains(it)).collect()
}

/// The words for the way by another gateway, unless that is clear too.
fn doubt_about(gateway: &str, way: &Journey) -> Option<String> {
    let finding = match way.along.iter().find(|it| it.trouble) {
        Some(first) => format!("{} recorded trouble on that way; ask on {gateway}.", first.at.name),
        None => way.gaps.first()?.clone(),
    };
    Some(format!("The traffic may have passed {gateway}, another gateway of its network. {finding}"))
}

impl<'a> Walk<'a> {
    fn new(socket: &'a Path, query: &'a Query, address: Option<IpAddr>, nodes: &'a [Named]) -> Self {
        let (ends, visited, pending, journey) = Default::default();
        Self { socket, query, address, nodes, ends, visited, pending, journey }
    }

    /// Follows the traffic from each of the `near` nodes to each of the `far` ones, and back.
    fn between(mut self, near: &[String], far: &[String]) -> Journey {
        self.ends = [near, far].concat();
        for (way, senders, receivers) in [(Direction::Out, near, far), (Direction::Back, far, near)] {
            for id in Vec::from_iter(receivers.iter().flat_map(|it| self.called(it)).map(|it| it.id)) {
                for node in senders.iter().cloned() {
                    self.plan(Visit { node, way, traffic: Traffic::Entering(id), former: false }, &[]);
                }
            }
        }
        while !self.pending.is_empty() {
            self.advance();
        }
        let mut journey = self.journey;
        journey.along.extend(journey.worst.iter().filter(|it| it.trouble).cloned());
        journey.along.sort_by_key(|it| it.entry.time);
        journey
    }

    fn called(&self, name: &str) -> Vec<Named> {
        self.nodes.iter().filter(|it| it.name == name).cloned().collect()
    }

    fn plan(&mut self, visit: Visit, rest: &[String]) {
        if self.visited.len() >= MOST_QUESTIONS {
            self.journey
                .gaps
                .push("The traffic took too many paths to follow them all; narrow the time.".into());
        } else if self.visited.insert(visit.clone()) {
            self.pending.push((visit, rest.into()));
        }
    }

    fn ask(&self, visit: &Visit, id: u16) -> Result<Recalled, control::Error> {
        let Query { since, until, limit, .. } = *self.query;
        let (until, limit) = if visit.former { (since, 0) } else { (until, limit.unwrap_or(usize::MAX)) };
        let recall = Recall {
            since,
            until,
            now: Timestamp::now(),
            traffic: visit.traffic.clone(),
            limit,
            address: self.address,
            readings: true,
        };
        control::ask_node(self.socket, Some(id), Errand::Recall(recall))
    }

    /// Asks all the nodes that are pending, and plans the visits to the next ones.
    fn advance(&mut self) {
        let mut questions = Vec::new();
        for (visit, rest) in std::mem::take(&mut self.pending) {
            let nodes = self.called(&visit.node);
            if nodes.is_empty() {
                self.journey.gaps.push(format!("Nothing from {}: it is no longer known.", visit.node));
                self.pass(&visit, &rest);
            }
            questions.extend(nodes.into_iter().map(|node| (node, visit.clone(), rest.clone())));
        }
        let answers = control::for_each(self.socket, &questions, |(node, visit, _)| self.ask(visit, node.id));
        for ((node, visit, rest), answer) in questions.into_iter().zip(answers) {
            match answer {
                Ok(recalled) => {
                    self.note(&visit, node, &recalled);
                    recalled.next_hops.iter().for_each(|path| self.pass(&visit, path));
                    recalled.detours.iter().for_each(|path| self.cross(&visit, path, false));
                    recalled.former.iter().for_each(|path| self.cross(&visit, path, true));
                }
                Err(why) => {
                    self.journey.gaps.push(format!("Nothing from {}: {why}.", node.name));
                    self.pass(&visit, &rest);
                }
            }
        }
    }

    /// Goes on by the vector, to the first node of the path. Both ends are asked as ingresses anyway.
    fn pass(&mut self, from: &Visit, path: &[String]) {
        if let (Traffic::Entering(dest) | Traffic::Passing(dest), [next, rest @ ..]) = (&from.traffic, path)
            && self.called(next).iter().all(|it| it.id != *dest)
        {
            self.plan(Visit { node: next.clone(), traffic: Traffic::Passing(*dest), ..from.clone() }, rest);
        }
    }

    /// Visits each node of a path that is given whole. Of a path that stops short, the last is asked about itself.
    fn cross(&mut self, from: &Visit, path: &[String], former: bool) {
        let owners = [&from.node].into_iter().chain(path);
        let crossings = path.iter().cloned().map(Traffic::Crossing).chain([Traffic::Leaving]);
        for (node, traffic) in owners.zip(crossings) {
            self.plan(Visit { node: node.clone(), way: from.way, traffic, former }, &[]);
        }
    }

    fn note(&mut self, visit: &Visit, at: Named, recalled: &Recalled) {
        if !visit.former {
            let cut_off = (recalled.earlier > 0).then_some("has earlier entries too; narrow the time");
            let gaps = recalled.gaps.iter().map(String::as_str).chain(cut_off);
            self.journey.gaps.extend(gaps.map(|gap| format!("{} {gap}.", at.name)));
        }
        let standing = recalled.standing.iter().map(|it| (it, true));
        let readings = recalled.readings.iter().filter(|_| !visit.former);
        for (entry, standing) in standing.chain(recalled.entries.iter().chain(readings).map(|it| (it, false)))
        {
            // Both ways pass through the hosts at the ends, and a drain there spares the node's own traffic.
            let is_an_end = matches!(visit.traffic, Traffic::Entering(_)) && entry.is_general();
            let (way, mut entry) = (Some(visit.way).filter(|_| !is_an_end), entry.clone());
            let is_an_ends_reading = entry.is_general() && self.ends.contains(&at.name);
            if let Event::HostReading { reading, .. } = &mut entry.event {
                reading.drained &= !is_an_ends_reading;
            }
            let trouble =
                entry.event.is_trouble() && !(is_an_end && matches!(entry.event, Event::Drain { .. }));
            let list =
                if entry.event.is_reading() { &mut self.journey.worst } else { &mut self.journey.along };
            // The latest period grows between two questions.
            let is_same = |it: &Entry| match entry.event.is_reading() {
                true => (it.time, &it.tunnel) == (entry.time, &entry.tunnel),
                false => *it == entry,
            };
            match list.iter_mut().find(|it| it.at == at && is_same(&it.entry)) {
                Some(seen) => {
                    seen.way = seen.way.filter(|_| seen.way == way);
                    if entry.end() > seen.entry.end() {
                        (seen.trouble, seen.entry) = (trouble, entry);
                    }
                }
                None => list.push(Sighting { at: at.clone(), way, standing, trouble, entry }),
            }
        }
    }
}
