//! A drain's check: it takes censuses, and has tunnels measured where they say too little.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use neap_api::control::errand::{self, Errand, Senders};
use neap_api::control::{self, DEFAULT_TIMEOUT, Daemon, Error, Request, Status};
use neap_api::map::{FleetMap, NodeState, Tunnel};

use super::fit::{Demand, Drain, Fit, Shortage};
use super::later::Later;
use super::questions::{FAR_SENDERS, Key, MOST_LISTED, census, key, measure, suspects};
use super::rehearsals::Rehearsals;
use super::shared::{Choice, Handover, Shared, announcers, handover};
use super::watch::Watch;
use super::{refusals, rules, structure};
use crate::check::{Check, Verdict};
use crate::columns::mbit;

/// Each round measures the paths that the one before has left as the best hope.
const MOST_ROUNDS: usize = 8;
/// A tunnel is measured this far beyond what it needs, as the traffic is read anew afterwards.
const MARGIN: f64 = 1.2;
/// A line may have slowed since it was last measured. So many of those that would gain the most are measured again.
const MOST_REMEASURED: usize = 32;
/// So many of the heaviest senders stand for all at this node.
const OWN_SENDERS: usize = 2000;
/// Traffic that has just changed its path counts on both for about this long. So a shortage stands only once two looks
/// that far apart agree on its load, within this share.
const RATES_LAG: Duration = Duration::from_secs(1);
const AGREE: f64 = 0.1;
/// A daemon that has just started begins to relay within the first time, or the second once it has a peer.
const RELAYS_WITHIN: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(70)];
const LATER: &str = "That includes traffic which would go over to another node of its prefix later, as that is then the \
                     nearest, or as its present one is drained and will stop.";

#[derive(Default)]
pub struct Forecast {
    pub moved_mbit: f64,
    /// What stands against the drain.
    pub check: Check,
    /// The doubts about room. A drain settles them by watching its traffic.
    pub unproven: Vec<String>,
    /// The tunnels that would get more traffic have been tried with as much.
    pub is_rehearsed: bool,
    /// What to look out for once it is drained, if any traffic is to move or may have moved already.
    pub watch: Option<Watch>,
    /// The prefixes that the node gives up, whose traffic must not come back.
    pub shared: Shared,
}

/// The places in the map of both directions of the tunnels that this node's peer, or neighbour, of that name stands for.
pub fn tunnels_called(
    daemon: &dyn Daemon,
    map: &FleetMap,
    me: u16,
    peer: &str,
) -> Result<BTreeSet<usize>, Error> {
    let links: Vec<u16> = control::ask_node(daemon, None, Errand::Links { peer: peer.into() })?;
    let is_out = |it: &Tunnel| it.from_id == me && it.link.is_some_and(|link| links.contains(&link));
    let far_ends: Vec<_> = map.tunnels.iter().filter(|it| is_out(it)).map(|it| (it.to_id, it.key)).collect();
    // Where the two ends cannot be paired, every tunnel back may be the one.
    let is_back = |it: &Tunnel| {
        let is_it = |&(far, key): &(Option<u16>, Option<u16>)| {
            far == Some(it.from_id) && key.zip(it.key).is_none_or(|(ours, theirs)| ours == theirs)
        };
        it.to_id == Some(me) && far_ends.iter().any(is_it)
    };
    Ok((0..map.tunnels.len()).filter(|&at| is_out(&map.tunnels[at]) || is_back(&map.tunnels[at])).collect())
}

fn leaving(tunnel: usize, ends @ [from, to]: [u16; 2], mbit: f64) -> Demand {
    Demand { tunnel: Some(tunnel), from, to, becomes: ends, mbit }
}

fn spread(map: &FleetMap, owner: u16, senders: &Senders) -> Vec<Demand> {
    let own = map.tunnels.iter().enumerate().filter(|it| it.1.from_id == owner);
    let places: BTreeMap<_, _> = own.map(|(at, it)| (it.link, at)).collect();
    let scale = senders.mbit / senders.listed.iter().map(|it| it.mbit).sum::<f64>();
    let demand =
        |it: &errand::Sender| Some(leaving(*places.get(&Some(it.link))?, [it.from, it.to], it.mbit * scale));
    senders.listed.iter().filter_map(demand).collect()
}

fn relayed(daemon: &dyn Daemon) -> Result<Senders, Error> {
    control::ask_node(daemon, None, Errand::Senders { link: None, limit: OWN_SENDERS })
}

/// If a tunnel's sender does not say whose its load is, all of that must get from one end to the other.
fn crossing(daemon: &dyn Daemon, map: &FleetMap, me: u16, tunnels: &BTreeSet<usize>) -> Vec<Demand> {
    let of_tunnel = |&tunnel: &usize| {
        let it = &map.tunnels[tunnel];
        let limit = if it.from_id == me { OWN_SENDERS } else { FAR_SENDERS };
        let senders = Errand::Senders { link: it.link, limit };
        match (control::ask_node(daemon, Some(it.from_id), senders), it.to_id.zip(it.load_mbit)) {
            (Ok(senders), _) => spread(map, it.from_id, &senders),
            (Err(_), load) => Vec::from_iter(load.map(|(to, mbit)| leaving(tunnel, [it.from_id, to], mbit))),
        }
    };
    tunnels.iter().flat_map(of_tunnel).collect()
}

/// A daemon that does not relay yet has seen none of the traffic that needs it.
fn await_relaying(daemon: &dyn Daemon) -> Result<(), Error> {
    let is_starting = || {
        let it: Status = control::ask(daemon, &Request::Status, DEFAULT_TIMEOUT)?;
        let is_young = it.uptime_s < RELAYS_WITHIN[usize::from(it.peers_up > 0)].as_secs_f64();
        Ok::<_, Error>(is_young && !it.transit && !it.never_transit && !it.drained)
    };
    if is_starting()? {
        while is_starting()? {
            daemon.sleep(RATES_LAG);
        }
        daemon.sleep(RATES_LAG);
    }
    Ok(())
}

/// The node `me`, or the tunnels of any `peers`.
fn subject(daemon: &dyn Daemon, map: &FleetMap, me: u16, peers: &[String]) -> Result<Drain, Error> {
    let mut tunnels = BTreeSet::new();
    for peer in peers {
        tunnels.extend(tunnels_called(daemon, map, me, peer)?);
    }
    Ok(if peers.is_empty() { Drain::Node(me) } else { Drain::Tunnels(tunnels) })
}

/// Checks a drain of this node, or of the tunnels of any `peers`. The fleet's structure decides whether all traffic has
/// another way, and the present traffic only whether it fits there.
pub fn drain(daemon: &dyn Daemon, peers: &[String], is_check: bool) -> Result<Forecast, Error> {
    await_relaying(daemon)?;
    let status: Status = control::ask(daemon, &Request::Status, DEFAULT_TIMEOUT)?;
    let shared = if peers.is_empty() { Shared::ask(daemon, &status)? } else { Shared::default() };
    let map = census(daemon, true)?;
    let drain = subject(daemon, &map, status.id, peers)?;
    let mut check = structure::check(&map, status.id, &drain);
    check.merge(rules::check(daemon, &map, &status, &drain)?);
    check.merge(shared.check(daemon, &map));
    let announcers = announcers(daemon, (status.id, &status.prefixes))?;
    check.merge(refusals::check(
        daemon,
        &map,
        &Choice::new(&map, &drain).successions(&map, &drain, announcers),
    ));
    let mut forecast = if check.verdict() == Verdict::Unsafe {
        Forecast::default()
    } else if peers.is_empty() && status.drained && !is_check {
        Forecast { watch: Some(Watch::new(map, drain, &[], true)), ..Forecast::default() }
    } else if peers.is_empty() && shared.is_empty() && relayed(daemon)?.listed.is_empty() {
        Forecast::default()
    } else {
        room(daemon, map, (&status, &shared), peers, is_check)?
    };
    forecast.check.merge(check);
    Ok(Forecast { shared, ..forecast })
}

/// Finds out whether the traffic fits elsewhere, beginning with the `first` census. A tunnel that is drained already is
/// only to be watched, unless this is a mere check. A check also has the new loads rehearsed.
fn room(
    daemon: &dyn Daemon,
    first: FleetMap,
    (status, shared): (&Status, &Shared),
    peers: &[String],
    is_check: bool,
) -> Result<Forecast, Error> {
    let me = status.id;
    let Handover { demands: handed, check: mut room } = handover(daemon, &first, shared);
    if room.verdict() == Verdict::Unsafe {
        return Ok(Forecast { check: room, ..Forecast::default() });
    }
    // The capacity that each tunnel has been asked to show. It is 0 for one that was only measured again.
    let mut asked = BTreeMap::<Key, f64>::new();
    // The capacity that has just been found, where that is exact.
    let mut found = BTreeMap::<Key, f64>::new();
    let (mut first, mut last_load, mut may_remeasure) = (Some(first), 0.0, MOST_REMEASURED);
    let (mut later, mut suspected, mut rehearsals) = (None, None, Rehearsals::default());
    for round in 1.. {
        let mut map = first.take().map_or_else(|| census(daemon, true), Ok)?;
        for it in map.tunnels.iter_mut().filter(|it| it.uplink.is_none()) {
            if let Some(&mbit) = found.get(&key(it)).filter(|&&mbit| Some(mbit) < it.capacity_mbit) {
                (it.capacity_mbit, it.measured) = (Some(mbit), true);
            }
        }
        let limits = Vec::from_iter(map.tunnels.iter().map(|it| rehearsals.limit_mbit(&map, it)));
        for (it, mbit) in map.tunnels.iter_mut().zip(limits).filter(|it| it.1.is_some()) {
            (it.capacity_mbit, it.measured) = (mbit, true);
            asked.insert(key(it), f64::INFINITY);
        }
        let (drain, mut has_begun) = (subject(daemon, &map, me, peers)?, false);
        let demands = match &drain {
            Drain::Node(_) => [spread(&map, me, &relayed(daemon)?), handed.clone()].concat(),
            Drain::Tunnels(tunnels) => {
                let moves = is_check || tunnels.iter().any(|&it| !map.tunnels[it].drained);
                has_begun = tunnels.iter().any(|&it| map.tunnels[it].drained);
                if moves { crossing(daemon, &map, me, tunnels) } else { Vec::new() }
            }
        };
        let is_settled = |it: &Tunnel| {
            round == MOST_ROUNDS
                || asked.get(&key(it)).is_some_and(|&mbit| mbit > 0.0 && it.capacity_mbit < Some(mbit))
        };
        let later = match &mut later {
            Some(later) => later,
            none if demands.is_empty() && shared.is_empty() => none.insert(Later::default()),
            none => {
                none.insert(Later::ask(daemon, &map, (me, &status.prefixes), &drain, &demands, &mut room)?)
            }
        };
        let sources = demands.iter().map(|it| it.becomes[0]);
        map.suspects = suspected.get_or_insert_with(|| suspects(daemon, &map, sources, &mut room)).clone();
        let fit = later.fit(&map, &drain, &demands, is_settled);
        let short = fit.shortages.iter().map(|it| (&map.tunnels[it.tunnel], it.needed_mbit * MARGIN));
        let wanted: Vec<_> = short.filter(|it| !is_settled(it.0)).collect();
        let takers = fit.takers.iter().map(|&(tunnel, mbit)| (&map.tunnels[tunnel], mbit * MARGIN));
        let is_old = |(it, _): &(&Tunnel, f64)| {
            !asked.contains_key(&key(it)) && wanted.iter().all(|other| key(other.0) != key(it))
        };
        let old: Vec<_> =
            takers.filter(is_old).take(if round < MOST_ROUNDS { may_remeasure } else { 0 }).collect();
        may_remeasure -= old.len();
        if wanted.is_empty() && old.is_empty() || !fit.stranded.is_empty() {
            let shortages: Vec<_> =
                fit.shortages.iter().filter(|it| is_settled(&map.tunnels[it.tunnel])).copied().collect();
            let load: f64 = shortages.iter().map(|it| it.load_mbit).sum();
            if (load - std::mem::replace(&mut last_load, load)).abs() > AGREE * load && round < MOST_ROUNDS {
                daemon.sleep(RATES_LAG);
                continue;
            }
            let is_rehearsed =
                is_check && shortages.is_empty() && fit.stranded.is_empty() && !fit.takers.is_empty();
            if is_rehearsed && round < MOST_ROUNDS && rehearsals.run(daemon, &map, &fit.takers) {
                continue;
            }
            if is_rehearsed {
                room.doubts.extend(rehearsals.doubts(&map, &fit.takers));
            }
            let mut hazards = obstacles(&map, &Fit { shortages, ..fit });
            hazards.extend((!hazards.is_empty() && !later.is_empty()).then(|| LATER.into()));
            return Ok(Forecast {
                moved_mbit: demands.iter().fold(0.0, |sum, it| sum + it.mbit),
                check: Check { hazards, doubts: Vec::new() },
                unproven: room.doubts,
                is_rehearsed,
                watch: (has_begun || !demands.is_empty()).then(|| {
                    Watch::new(map, drain, &demands, has_begun).awaiting_clients(later.changes_exit)
                }),
                shared: Shared::default(),
            });
        }
        asked.extend(wanted.iter().map(|&(it, mbit)| (key(it), mbit)));
        asked.extend(old.iter().map(|(it, _)| (key(it), 0.0)));
        let results = measure(daemon, &[wanted, old].concat());
        let exact = results.iter().filter_map(|(it, result)| Some((key(it), result.as_ref().ok()?)));
        found.extend(exact.filter(|it| it.1.measured).map(|(key, it)| (key, it.capacity_mbit)));
    }
    unreachable!("all is settled in the last round")
}

fn obstacles(map: &FleetMap, fit: &Fit) -> Vec<String> {
    let node = |id| map.nodes.iter().find(|it| it.id == id);
    let stranded = fit.stranded.iter().map(|(&[from, to], &rate)| {
        format!(
            "{} from {} to {} has no other way that is sound and undrained",
            mbit(Some(rate)),
            map.name(from),
            map.name(to)
        )
    });
    let short = fit.shortages.iter().map(|&Shortage { tunnel, load_mbit, short_mbit, .. }| {
        let it = &map.tunnels[tunnel];
        let [load, short, capacity] = [load_mbit, short_mbit, it.capacity_mbit.unwrap_or(0.0)].map(Some).map(mbit);
        let with = if it.uplink.is_some() { ", with the others on its uplink," } else { "" };
        match node(it.from_id).map(|it| it.state) {
            _ if it.measured => format!("{it} is short by {short}: it{with} would be offered {load}, and carries {capacity}"),
            Some(NodeState::Up) => format!("{it} may be short by {short}: it{with} would be offered {load}, and only {capacity} could be shown to pass"),
            _ => format!("{it} may be short by {short}: its sender does not answer"),
        }
    });
    let rest = (fit.stranded.len() + fit.shortages.len()).saturating_sub(MOST_LISTED);
    stranded.chain(short).take(MOST_LISTED).chain((rest > 0).then(|| format!("and {rest} more"))).collect()
}
