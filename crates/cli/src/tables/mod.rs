//! The control socket's answers as aligned tables for people.

mod deliveries;
mod fleet_sla;
mod flows;
mod history;
mod policy;
mod pools;
mod repair;
mod rules;
mod sealing;
mod sla;
mod tenants;
mod troubles;

use ipnet::IpNet;
use neap_api::control::{
    Alternative, Change, Cipher, Class, Counters, Detour, Explanation, Hop, NextHop, OwnTraffic, Peer,
    PeerState, Route, Status, TracedPath,
};
use neap_api::text::{self, Plain};
use neap_api::units::excess_share;
use neap_core::{Condition, Standing};

pub use self::fleet_sla::{fleet_sla, sla_csv};
pub use self::flows::flows;
pub use self::history::{history, journey};
pub use self::sla::sla;
pub use self::troubles::{troubles_here, troubles_on_the_way};
use crate::columns::{age, estimate, host_delay, joined, mbit, millis, or_dash, table};

fn counter_row((name, total): (String, u64)) -> [String; 3] {
    let unit = Counters::unit(&name).map(|unit| format!("{unit}; each may have held many packets"));
    [name, total.to_string(), unit.unwrap_or_default()]
}

pub fn status(status: &Status) -> String {
    let transit = match (status.transit, status.drained) {
        _ if status.never_transit && status.drained => "never: transit = false; drained too",
        _ if status.never_transit => "never: transit = false",
        (false, false) => "not until a neighbour has sent its table",
        (_, true) => "only as a last resort: drained",
        (true, false) => "yes",
    };
    let facts = [
        ("version", status.version.clone()),
        ("configuration", or_dash(status.config_version.clone())),
        ("policy", or_dash(status.policy.as_ref().map(policy::version))),
        ("running for", age(status.uptime_s)),
        ("device", status.device.clone()),
        ("public key", or_dash(status.public_key.clone())),
        ("announces", joined(status.prefixes.iter().map(IpNet::to_string))),
        ("peers up", format!("{} of {}", status.peers_up, status.peers)),
        ("nodes reachable", format!("{} of {}", status.reachable, status.known)),
        ("relays traffic", transit.into()),
        ("own flows", format!("{}, of which {} on detours", status.flows, status.detoured_flows)),
        ("detours", status.detours.to_string()),
    ];
    let slow = host_delay(status.host_delay_ms).map(|wait| ("slow host", wait));
    let tenants =
        status.tenants.digest.as_ref().map(|_| ("tenants", status.tenants.listed.len().to_string()));
    let relay = status.kernel_relay.iter().filter(|_| !status.never_transit).flat_map(|relay| {
        let in_kernel = format!(
            "from {} of {} tunnels; {} packets so far",
            relay.tunnels, status.peers_up, relay.packets
        );
        let reasons = relay.reasons.iter().map(|reason| ("daemon relays", reason.clone()));
        (relay.tunnels > 0).then_some(("kernel relays", in_kernel)).into_iter().chain(reasons)
    });
    let xdp = status.xdp.iter().flat_map(|xdp| {
        let tunnels = (
            "xdp",
            format!(
                "tunnels that send by it: {}; that receive: {}; {} packets so far",
                xdp.sending, xdp.receiving, xdp.packets
            ),
        );
        [tunnels].into_iter().chain(xdp.problems.iter().map(|problem| ("not by xdp", problem.clone())))
    });
    let found = status.found.map(|it| ("found tunnels", format!("{}, of at most {}", it.tunnels, it.most)));
    let node = format!("{} (id {})", Plain(&status.name), status.id);
    let facts = table(
        ["node", &node],
        facts
            .into_iter()
            .chain(status.sealing.as_ref().map(|it| ("end to end", sealing::state(it))))
            .chain(found)
            .chain((!status.tags.is_empty()).then(|| ("tags", status.tags.join(", "))))
            .chain(pools::facts(status))
            .chain(tenants)
            .chain(slow)
            .chain(relay)
            .chain(xdp)
            .map(|(name, value)| [name.into(), value]),
    );
    let counters = status.counters.named().into_iter().filter(|&(_, total)| total != 0);
    let counters = table(["COUNTER", ">TOTAL", ""], counters.map(counter_row));
    let notes = [
        status.reload_error.as_ref().map(|error| format!("The last reload was refused: {error}")),
        status.unused_table.map(|table| {
            format!("A rule that looks in table {table} is missing; see `ip rule` and `ip -6 rule`.")
        }),
        status.unsealed.as_ref().map(|why| {
            format!(
                "The host is not sealed, and only routes guard the overlay's traffic. nftables failed: {why}"
            )
        }),
        (!status.suspended.is_empty()).then(|| {
            format!(
                "Withdrawn, as the host has lost its way there: {}",
                joined(status.suspended.iter().map(IpNet::to_string))
            )
        }),
    ];
    let conflicts = status.conflicts.listed.iter().map(|line| format!("Conflict: {line}"));
    let notes = notes
        .into_iter()
        .flatten()
        .chain(pools::notes(status))
        .chain(tenants::warnings(&status.tenants))
        .chain(status.policy.iter().flat_map(policy::notes))
        .chain(status.sealing.iter().flat_map(sealing::notes))
        .chain(status.dropped_by_rules.iter().map(rules::dropped))
        .chain(conflicts)
        .collect::<Vec<_>>()
        .join("\n");
    [
        facts,
        notes,
        classes(&status.classes),
        repair::by_class(&status.classes).unwrap_or_default(),
        tenants::used(&status.tenants),
        rules::counts(&status.rules),
        counters,
    ]
    .into_iter()
    .filter(|part| !part.is_empty())
    .collect::<Vec<_>>()
    .join("\n\n")
}

/// The classes that have sent anything, unless that is only the default one.
fn classes(classes: &[Class]) -> String {
    let used = classes.iter().filter(|it| it.packets > 0);
    if used.clone().all(|it| it.name == "default") {
        return String::new();
    }
    let row =
        |it: &Class| [it.name.clone(), it.priority.to_string(), it.packets.to_string(), it.bytes.to_string()];
    table(["CLASS", "PRIORITY", ">PACKETS", ">BYTES"], used.map(row))
}

pub fn peers(peers: &[Peer]) -> String {
    let row = |peer: &Peer| {
        let state = match peer.state {
            PeerState::Missing => "no such interface".into(),
            PeerState::Down => "interface down".into(),
            PeerState::NoAddress => "no link-local address".into(),
            PeerState::Unresolved => "unknown host name".into(),
            PeerState::TooOld => "too old: upgrade it".into(),
            PeerState::Revoked => "revoked".into(),
            PeerState::LacksPolicy => "lacks the policy".into(),
            PeerState::CatchingUp => "waits for this node to catch up".into(),
            PeerState::Searching => "no answer".into(),
            PeerState::Up if peer.condition == Condition::Suspended => "up, suspended".into(),
            PeerState::Up if peer.condition == Condition::Lossy => "up, lossy".into(),
            PeerState::Up if peer.shunned_for_s > 0.0 => {
                format!("up, shunned for {}", age(peer.shunned_for_s))
            }
            PeerState::Up if peer.relapsing_for_s > 0.0 => {
                format!("up, relapsing, avoided for {}", age(peer.relapsing_for_s))
            }
            PeerState::Up => "up".into(),
        };
        let state = match (peer.found, peer.closing) {
            (true, true) => format!("{state}, found, closing"),
            (true, false) => format!("{state}, found"),
            (false, _) => state,
        };
        let state = if peer.metered { format!("{state}, metered") } else { state };
        let state = match (peer.drained_here, peer.drained) {
            (true, _) => format!("{state}, drained"),
            (false, true) => format!("{state}, drained at the far end"),
            (false, false) => state,
        };
        // A capacity that sets no pace may be a mere hint.
        let state = match peer
            .pace_mbit
            .and(peer.capacity_mbit)
            .map(|capacity| excess_share(peer.load_mbit, capacity))
        {
            Some(share) if share > 0.0 => format!("{state}, overloaded: {:.0}% does not fit", share * 100.0),
            _ => state,
        };
        let state = match peer.size_limit {
            Some(limit) => format!("{state}, drops large packets (cut at {limit} bytes)"),
            None => state,
        };
        let state = match peer.encryption.as_ref().and_then(|it| it.duplicate) {
            Some(address) => format!("{state}, a duplicate calls from {address}"),
            None => state,
        };
        let state = host_delay(peer.relay_delay_ms)
            .into_iter()
            .fold(state, |state, wait| format!("{state}, {wait} there"));
        let when_up = |value| Some(value).filter(|_| peer.state == PeerState::Up);
        [
            peer.interface.clone(),
            or_dash(peer.neighbour_name.clone()),
            or_dash(peer.neighbour_id.map(|id| id.to_string())),
            state,
            or_dash(peer.up_for_s.map(age)),
            millis(peer.distance_ms),
            estimate(peer.out_ms),
            estimate(peer.back_ms),
            millis(peer.price_ms),
            millis(when_up(peer.queue_ms)),
            or_dash(when_up(peer.loss).map(|loss| format!("{:.1}%", loss * 100.0))),
            mbit(when_up(peer.load_mbit)),
            mbit(peer.capacity_mbit),
            peer.routes.to_string(),
            peer.detours.to_string(),
            match peer.encryption.as_ref().map(|it| it.cipher) {
                Some(Cipher::Aes256Gcm) => "AES".into(),
                Some(Cipher::ChaCha20Poly1305) => "ChaCha20".into(),
                None => String::new(),
            },
            peer.encryption
                .as_ref()
                .map(|it| or_dash(it.endpoint.map(|it| it.to_string())))
                .unwrap_or_default(),
        ]
    };
    let any_is_encrypted = peers.iter().any(|peer| peer.encryption.is_some());
    let headings = [
        "PEER",
        "NEIGHBOUR",
        ">ID",
        "STATE",
        ">FOR",
        ">DISTANCE",
        ">OUT",
        ">BACK",
        ">PRICE",
        ">QUEUE",
        ">LOSS",
        ">LOAD",
        ">CAPACITY",
        ">ROUTES",
        ">DETOURS",
        if any_is_encrypted { "CIPHER" } else { "" },
        if any_is_encrypted { "ENDPOINT" } else { "" },
    ];
    table(headings, peers.iter().map(row)) + estimates_note(peers.iter().map(|peer| peer.out_ms))
}

fn estimates_note(mut figures: impl Iterator<Item = Option<f64>>) -> &'static str {
    if figures.any(|ms| ms.is_some()) {
        "\n\n~ is an estimate: OUT plus BACK is measured, but not its split. Paths to one node still compare exactly."
    } else {
        ""
    }
}

/// Says what an `undrain` has left drained.
pub fn undrained(status: &Status, peers: &[Peer]) -> String {
    let tunnels = peers.iter().filter(|peer| peer.drained).map(|peer| {
        format!("{}{}", Plain(&peer.interface), if peer.drained_here { "" } else { " (at the far end)" })
    });
    match status.drained.then(|| "this node".into()).into_iter().chain(tunnels).collect::<Vec<_>>() {
        left if left.is_empty() => "undrained".into(),
        left => format!("undrained; still drained: {}", joined(left)),
    }
}

fn load(traffic: OwnTraffic) -> String {
    let flows = format!("{} {}", traffic.flows, if traffic.flows == 1 { "flow" } else { "flows" });
    let new = if traffic.takes_new_flows { ", and new flows" } else { "" };
    format!("{flows} at {}{new}", mbit(Some(traffic.rate_mbit)))
}

/// Each route that has detours, with all its paths.
fn detours<'a>(routes: impl Iterator<Item = &'a Route>) -> String {
    let rows = routes.flat_map(|route| {
        let next_hop = |hop: &NextHop| {
            let path = format!("the next hop, {}", hop.interface);
            [route.name.clone(), path, millis(route.metric_ms), load(hop.traffic)]
        };
        let detour =
            |it: &Detour| [route.name.clone(), text::path(&it.names), millis(it.metric_ms), load(it.traffic)];
        route.next_hops.iter().map(next_hop).chain(route.detours.iter().map(detour))
    });
    table(["DETOURED", "PATH", ">METRIC", "CARRIES"], rows)
}

pub fn routes(routes: &[Route]) -> String {
    let row = |route: &Route| {
        let refused = route.refused.iter().map(|prefix| format!("{prefix} (refused)"));
        let refused = refused.chain(route.suspended.iter().map(|prefix| format!("{prefix} (suspended)")));
        let notes = [(route.last_resort, "as a last resort"), (!route.detours.is_empty(), "and detours")];
        let notes = notes.into_iter().filter(|note| note.0).map(|note| note.1.into());
        [
            or_dash(Some(route.name.clone())),
            route.id.to_string(),
            millis(route.metric_ms),
            route
                .next_hops
                .first()
                .map_or("unreachable".into(), |hop| joined([hop.interface.clone()].into_iter().chain(notes))),
            joined(route.prefixes.iter().map(IpNet::to_string).chain(refused)),
        ]
    };
    let all = table(["NODE", ">ID", ">METRIC", "VIA", "PREFIXES"], routes.iter().map(row));
    let mut detoured = routes.iter().filter(|route| !route.detours.is_empty()).peekable();
    if detoured.peek().is_none() { all } else { format!("{all}\n\n{}", detours(detoured)) }
}

/// All that a node knows by itself.
pub fn why(why: &Explanation) -> String {
    let node = format!("{} (id {})", Plain(&why.name), why.id);
    let mut opening = match why.metric_ms {
        _ if why.local => format!("{node} is this node."),
        None if why.alternatives.is_empty() => {
            format!("{node} is unreachable: no neighbour that is up has a route to it.")
        }
        None => format!("{node} is unreachable until a neighbour's route is known to be free of loops."),
        metric => format!("{node} is {} away.", millis(metric)),
    };
    if let Some(prefix) = why.prefix {
        opening += &format!(" It announces {prefix}.");
    }
    if why.wayless {
        opening += "\nBut its host has no route there, and nothing has answered. Unless it translates the address, the \
                    packets are lost after they arrive.";
    }
    if let Some((address, what)) = why.address.zip(why.diverted.as_ref()) {
        opening += &format!(
            "\nBut this host's own traffic for {address} does not go there: the kernel {}. See `ip route get {address}`.",
            Plain(what)
        );
    }
    opening
        .extend(why.forbidden.iter().map(|cause| format!("\nBut the tenants refuse this traffic: {cause}.")));
    let dropped =
        why.dropped_by_rules.iter().filter(|_| why.rule.as_ref().is_none_or(|it| it.obstacle.is_none()));
    let rules = why.rule.iter().map(rules::ruling).chain(dropped.map(rules::dropped));
    opening.extend(rules.map(|line| format!("\n{line}")));
    for other in &why.other_announcers {
        let away = other.metric_ms.map_or("unreachable".into(), |ms| format!("{} away", millis(Some(ms))));
        let drained = if other.drained { ", and drained" } else { "" };
        let fails = if other.fails_check { ", and fails `exit_check`" } else { "" };
        opening +=
            &format!("\nSo does {} (id {}), which is {away}{drained}{fails}.", Plain(&other.name), other.id);
    }
    opening.extend(why.sealing.iter().map(|it| format!("\n{}", sealing::session(it))));
    let relays = why.alternatives.iter().map(|it| (Plain(&it.neighbour_name), it.relay_delay_ms));
    for (name, ms) in [(Plain("this node"), why.host_delay_ms)].into_iter().chain(relays) {
        opening.extend(host_delay(ms).map(|wait| format!("\nSlow relay: in {name}, {wait}.")));
    }
    for path in &why.dark_paths {
        opening += &format!(
            "\nPackets did not arrive by {}. Their flows keep off it until a test gets through.",
            Plain(&path.join(" > "))
        );
    }
    if why.held_for_s > 0.0 {
        opening +=
            &format!("\nThe route is on hold: for {} only a failure moves it.", age(why.held_for_s.ceil()));
    }
    let mut parts = vec![opening];
    let is_dropped = why.rule.as_ref().is_some_and(|it| it.obstacle.is_some());
    parts.extend(why.flows.as_ref().filter(|it| it.count > 0 || !is_dropped).map(flows::asked_about));
    parts.extend(repair::by_route(&why.repairs));
    if !why.alternatives.is_empty() {
        let row = |it: &Alternative| {
            [it.interface.clone(), it.neighbour_name.clone(), millis(it.metric_ms), standing(it, why)]
        };
        parts.push(table(["VIA", "NEIGHBOUR", ">METRIC", "STANDING"], why.alternatives.iter().map(row)));
    }
    if !why.detours.is_empty() {
        let row = |it: &Detour| [text::path(&it.names), millis(it.metric_ms), load(it.traffic)];
        parts.push(table(["DETOUR", ">METRIC", "CARRIES"], why.detours.iter().map(row)));
    }
    if !why.changes.is_empty() {
        let row = |it: &Change| {
            let to = match (&it.left[..], &it.joined[..]) {
                ([], []) => joined(it.via.iter().cloned()),
                _ => format!("{}, from {}", text::paths(it.joined.clone()), text::paths(it.left.clone())),
            };
            [format!("{} ago", age(it.ago_s)), to, text::cause(it.cause).into()]
        };
        parts.push(table([">CHANGED", "TO", "CAUSE"], why.changes.iter().map(row)));
    }
    parts.join("\n\n")
}

pub fn paths(why: &Explanation) -> String {
    why.paths.iter().map(|one| path(one, why)).collect::<Vec<_>>().join("\n\n")
        + estimates_note(why.paths.iter().flat_map(|path| &path.hops).map(|hop| hop.out_ms))
}

fn path(path: &TracedPath, why: &Explanation) -> String {
    let row = |(hop, number): (&Hop, u32)| {
        let slow = host_delay(hop.relay_delay_ms).map(|wait| format!("slow host: {wait}"));
        let bulk = format!("{} is bulk", mbit(Some(hop.bulk_mbit)));
        let notes = [
            (hop.overloaded, "overloaded"),
            (hop.bulk_mbit > 0.0, &bulk),
            (hop.metered, "metered"),
            (hop.last_resort, "last resort"),
        ];
        let notes: Vec<_> =
            notes.iter().filter(|note| note.0).map(|note| note.1).chain(slow.as_deref()).collect();
        [
            number.to_string(),
            hop.peer.as_ref().map_or_else(|| hop.name.clone(), |peer| format!("{} ({peer})", hop.name)),
            millis(hop.distance_ms),
            estimate(hop.out_ms),
            estimate(hop.back_ms),
            millis(hop.queue_ms),
            mbit(Some(hop.load_mbit)),
            mbit(hop.capacity_mbit),
            notes.join(", "),
        ]
    };
    let hops = table(
        [">HOP", "TO", ">DISTANCE", ">OUT", ">BACK", ">QUEUE", ">LOAD", ">CAPACITY", ""],
        path.hops.iter().zip(1..).map(row),
    );
    let rest = match path.hops.last() {
        None => "A node along it did not answer in time.".into(),
        Some(last) if last.id == why.id => hops,
        Some(last) => format!("{hops}\n{} knows no way on.", Plain(&last.name)),
    };
    let rest = rest + &path.deliveries.iter().map(deliveries::line).collect::<String>();
    let by = Plain(&path.interface);
    match path.detour {
        None if why.detours.is_empty() => format!("All traffic, by {by}:\n{rest}"),
        None => format!("The next hop's path, by {by}, carries {}:\n{rest}", load(path.traffic)),
        Some(_) if why.rule.as_ref().is_some_and(|it| it.metered == "never" || !it.within.is_empty()) => {
            format!("A path that the rule allows, by {by}, carries {}:\n{rest}", load(path.traffic))
        }
        Some(_) => format!("A detour, by {by}, carries {}:\n{rest}", load(path.traffic)),
    }
}

fn standing(alternative: &Alternative, why: &Explanation) -> String {
    let gap = alternative.metric_ms.zip(why.metric_ms).map(|(its, ours)| its - ours);
    match alternative.standing {
        Standing::InUse if alternative.relapsing_for_s > 0.0 => {
            "in use, though it keeps dropping, stalling or failing".into()
        }
        Standing::Slower if alternative.relapsing_for_s > 0.0 => format!(
            "keeps dropping, stalling or failing: avoided for {}",
            age(alternative.relapsing_for_s.ceil())
        ),
        Standing::InUse if alternative.last_resort => "in use, as a last resort".into(),
        Standing::InUse if alternative.metered => "in use, though it crosses a metered tunnel".into(),
        Standing::InUse => "in use".into(),
        Standing::Slower if alternative.metered && !alternative.last_resort => {
            "crosses a metered tunnel".into()
        }
        Standing::Slower if alternative.last_resort => {
            "a last resort: drained, shunned or very lossy on the way".into()
        }
        Standing::Slower if gap.is_some_and(|gap| gap >= 0.005) => format!("slower by {}", millis(gap)),
        Standing::Slower => "not faster by enough to move".into(),
        Standing::Unfeasible => "faster, but unfeasible: not yet known to be free of loops".into(),
        Standing::OnHold => format!("faster, but on hold for {}", age(why.held_for_s.ceil())),
        Standing::NoRoom => "faster, but no room has been granted on it".into(),
    }
}
