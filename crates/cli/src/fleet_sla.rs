//! Fetches every node's share of the figures for `neap sla --fleet`.
//!
//! All nodes are first told to sum their shares up, so that they read their disks at the same time. Then each share is
//! fetched in parts. The parts that are under way fit one link's queue, and another is asked for only when one has come.
//! So the pace is that of the narrowest tunnel, and no reply is dropped for the others' sake.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::anyhow;
use neap_api::control::errand::{Errand, PATIENCE, UNKNOWN};
use neap_api::control::fleet_sla::{About, FleetSla, Part, Question};
use neap_api::control::policy::Packed;
use neap_api::control::{self, DEFAULT_TIMEOUT, Daemon, Error, Request, Status, sla};
use neap_api::map::{FleetMap, NodeState};
use neap_config::policy::Policy;
use neap_history::sla::{FleetSum, Holding, Neighbour, Share, Store};

const AT_ONCE: usize = 48;
/// So many bytes of shares may be under way. In Base64 they take two thirds of a link's queue.
const UNDER_WAY: usize = 128 << 10;
/// A reply is lost with any of its datagrams, so each failure halves the size of the parts, down to the first of these.
const PART_SIZES: [usize; 2] = [700, 11_000];
const TRIES: usize = 5;
/// No sound node's share is larger.
const MOST_BYTES: usize = 16 << 20;
/// So many marks fit an errand.
const MARKS_AT_ONCE: usize = 24;
const UNREADABLE: &str = "its answer cannot be read";

struct Node {
    id: u16,
    name: String,
    is_reachable: bool,
}

/// The nodes that the daemon knows or remembers, and those of the policy that it has never heard.
fn nodes(daemon: &dyn Daemon) -> anyhow::Result<Vec<Node>> {
    let map: FleetMap = control::ask(daemon, &Request::Map { local: true, flows: false }, DEFAULT_TIMEOUT)?;
    let reachable = map.nodes.iter().filter(|it| it.state != NodeState::Unreachable);
    let mut nodes = BTreeMap::from_iter(
        reachable.map(|it| (it.id, Node { id: it.id, name: it.name.clone(), is_reachable: true })),
    );
    let mut add = |id, name| _ = nodes.entry(id).or_insert(Node { id, name, is_reachable: false });
    if let Some(Packed(packed)) = control::ask(daemon, &Request::Policy, DEFAULT_TIMEOUT)? {
        let policy =
            Policy::unpack(&packed).map_err(|why| anyhow!("cannot read the policy in force: {why}"))?;
        policy.nodes.into_iter().for_each(|(id, it)| add(id.0, it.name));
    }
    let known: Vec<u16> = control::ask_node(daemon, None, Errand::Known)?;
    for id in known.into_iter().filter(|id| map.nodes.iter().all(|it| it.id != *id)) {
        add(id, whereabouts(daemon, id).and_then(|it| it.node).map_or_else(|| map.name(id), |it| it.name));
    }
    map.nodes.iter().for_each(|it| add(it.id, it.name.clone()));
    Ok(nodes.into_values().collect())
}

fn whereabouts(daemon: &dyn Daemon, node: u16) -> Option<sla::Whereabouts> {
    control::ask(daemon, &Request::Whereabouts { destination: node.to_string() }, DEFAULT_TIMEOUT).ok()
}

/// The site that the node's record gives, if the daemon has that. The map may only guess one from a name.
fn site_of(daemon: &dyn Daemon, node: u16) -> Option<String> {
    control::ask(daemon, &Request::Site { destination: node.to_string() }, DEFAULT_TIMEOUT).ok()
}

/// Puts questions to nodes, any number at a time.
struct Fetcher<'a> {
    daemon: &'a dyn Daemon,
    /// The answers that are being fetched. They have equal parts of [`UNDER_WAY`].
    fetching: AtomicUsize,
}

impl Fetcher<'_> {
    /// Asks one node for the whole of its answer.
    fn fetch(&self, node: u16, question: &Question) -> Result<Vec<u8>, String> {
        self.fetching.fetch_add(1, Relaxed);
        // The others that start with this one have not been counted yet.
        let size = |had| UNDER_WAY / if had == 0 { AT_ONCE } else { self.fetching.load(Relaxed) };
        let answer = fetch(self.daemon, node, question, size);
        self.fetching.fetch_sub(1, Relaxed);
        answer
    }
}

/// `room` says how large a part may be, once so many bytes have come.
fn fetch(
    daemon: &dyn Daemon,
    node: u16,
    question: &Question,
    room: impl Fn(usize) -> usize,
) -> Result<Vec<u8>, String> {
    let ([least, mut most], mut whole, mut first) = (PART_SIZES, Vec::new(), None);
    let (mut failures, mut heard) = (0, daemon.now());
    loop {
        let size = room(whole.len()).clamp(least, most);
        let errand = Errand::Sla { question: question.clone(), bytes: Some(whole.len()..whole.len() + size) };
        match control::ask_node(daemon, Some(node), errand) {
            Ok(Part { bytes: Packed(bytes), length, checksum }) => {
                if *first.get_or_insert(checksum) != checksum {
                    return Err("it is being asked too much; try again".into());
                }
                let is_stuck = bytes.is_empty() || length > MOST_BYTES;
                whole.extend(bytes);
                if whole.len() >= length || is_stuck {
                    return Ok(whole);
                }
                (failures, heard) = (0, daemon.now());
            }
            Err(Error::Refused(why)) if why == UNKNOWN => return Err("it runs a version before 0.5.0".into()),
            Err(error) if failures + 1 == TRIES || daemon.now() - heard >= 2 * PATIENCE => {
                return Err(if let Error::Refused(why) = error {
                    why
                } else {
                    "it did not answer in time".into()
                });
            }
            Err(_) => (most, failures) = ((size / 2).max(least), failures + 1),
        }
    }
}

/// Brings a gateway's copy of one member's records up to date.
pub fn copy_records(
    daemon: &dyn Daemon,
    own: &Store,
    member: &Neighbour,
    is_leaving: bool,
) -> Result<(), String> {
    own.copy_from(member, is_leaving, |copied| {
        let number = getrandom::u32().map_err(|error| error.to_string())?;
        let question = Question { number, query: sla::Query::default(), about: About::Files(copied) };
        fetch(daemon, member.id, &question, |_| usize::MAX)
    })
}

/// Adds the records that were not `heard` from their own nodes, each from the gateway that has the fullest copy.
fn add_former_members(
    fetcher: &Fetcher<'_>,
    question: &Question,
    gateways: &[&Node],
    heard: &BTreeSet<u64>,
    sum: &mut FleetSum,
) {
    let daemon = fetcher.daemon;
    let ask = |gateway: &Node, about| fetcher.fetch(gateway.id, &Question { about, ..question.clone() });
    let holdings = control::for_so_many(daemon, AT_ONCE, gateways, |gateway| {
        Holding::unpack(&ask(gateway, About::Copies)?).ok_or_else(|| UNREADABLE.to_string())
    });
    let mut all = Vec::from_iter(
        holdings
            .iter()
            .zip(gateways)
            .flat_map(|(held, gateway)| held.iter().flatten().map(|&it| (it, gateway.id))),
    );
    all.sort_unstable();
    let fullest = BTreeMap::from_iter(all.into_iter().map(|(it, gateway)| (it.mark, gateway)));
    let shares = control::for_so_many(daemon, AT_ONCE, gateways, |gateway| {
        let marks =
            fullest.iter().filter(|&(mark, &it)| it == gateway.id && !heard.contains(mark)).map(|it| *it.0);
        let sum_of = |marks: &[u64]| {
            Share::unpack(&ask(gateway, About::SumOf(marks.into()))?).ok_or_else(|| UNREADABLE.to_string())
        };
        Vec::from_iter(marks).chunks(MARKS_AT_ONCE).map(sum_of).collect::<Result<Vec<_>, _>>()
    });
    for ((gateway, held), shares) in gateways.iter().zip(holdings).zip(shares) {
        match held.and(shares) {
            Ok(shares) => {
                shares.into_iter().for_each(|it| sum.add(&format!("former members at {}", gateway.name), it))
            }
            Err(why) => {
                sum.add_unheard((gateway.id, &gateway.name), site_of(daemon, gateway.id).as_deref(), why)
            }
        }
    }
}

/// `progress` is told how many nodes are done, and how many there are.
pub fn gather(
    daemon: &dyn Daemon,
    query: &sla::Query,
    progress: &(dyn Fn(usize, usize) + Sync),
) -> anyhow::Result<FleetSla> {
    let status: Status = control::ask(daemon, &Request::Status, DEFAULT_TIMEOUT)?;
    let (nodes, question) =
        (nodes(daemon)?, Question { number: getrandom::u32()?, query: query.clone(), about: About::Own });
    control::for_so_many(daemon, AT_ONCE, &nodes, |node| {
        let errand = Errand::Sla { question: question.clone(), bytes: None };
        progress(0, nodes.len());
        // A node that misses this sums its share up when that is fetched.
        _ = node.is_reachable.then(|| control::ask_node::<()>(daemon, Some(node.id), errand));
    });
    // What this node refuses, such as a span in the future, is the question's fault.
    let errand = Errand::Sla { question: question.clone(), bytes: Some(0..0) };
    control::ask_node::<Part>(daemon, None, errand)?;

    let (sum, done) = (Mutex::new(FleetSum::default()), AtomicUsize::new(0));
    let fetcher = Fetcher { daemon, fetching: 0.into() };
    let heard = control::for_so_many(daemon, AT_ONCE, &nodes, |Node { id, name, is_reachable }| {
        let bytes =
            if *is_reachable { fetcher.fetch(*id, &question) } else { Err("it is unreachable".into()) };
        let share = bytes.and_then(|it| Share::unpack(&it).ok_or(UNREADABLE.into()));
        let site = share.is_err().then(|| site_of(daemon, *id)).flatten();
        let records = share.as_ref().map_or((None, false), |it| (it.mark, it.has_copies));
        let mut sum = sum.lock().expect("no thread panics with the lock");
        match share {
            Ok(share) => sum.add_own(*id, name, share),
            Err(why) => sum.add_unheard((*id, name), site.as_deref(), why),
        }
        progress(done.fetch_add(1, Relaxed) + 1, nodes.len());
        records
    });
    let mut sum = sum.into_inner().expect("no thread panics with the lock");
    let gateways = Vec::from_iter(nodes.iter().zip(&heard).filter(|(_, it)| it.1).map(|it| it.0));
    add_former_members(
        &fetcher,
        &question,
        &gateways,
        &heard.iter().filter_map(|it| it.0).collect(),
        &mut sum,
    );
    let report = sum.finish(query.tenant.is_some());
    check_tenant(query, &status, report.rows.is_empty() && report.unheard.is_empty())?;
    Ok(report)
}

/// A misspelt name must not pass for a quiet month.
pub fn check_tenant(query: &sla::Query, status: &Status, found_nothing: bool) -> anyhow::Result<()> {
    match &query.tenant {
        Some(name) if found_nothing && status.tenants.listed.iter().all(|it| it.name != *name) => {
            Err(anyhow!(
                "no tenant is called `{}`, and no record of that time has one",
                neap_api::text::Plain(name)
            ))
        }
        _ => Ok(()),
    }
}
