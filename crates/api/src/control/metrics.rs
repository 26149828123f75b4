//! The metrics, in Prometheus's text format. Their number grows with this node's peers, classes and tenants, and only
//! up to a bound with the sites that it sends to.

use std::collections::BTreeMap;
use std::fmt::Write;

use super::repair::Repair;
use super::rules::RuleCount;
use super::sla::{Buckets, Series};
use super::tenants::{Tenant, Tenants};
use super::{Class, Conflicts, Peer, PeerState, Status};
use crate::units::MBIT;

type Reading = fn(&Peer) -> Option<f64>;

const PER_PEER: [(&str, &str, Reading); 26] = [
    ("up", "Whether the neighbour answers.", |peer| Some((peer.state == PeerState::Up).into())),
    ("drained", "Whether either end has drained the tunnel.", |peer| Some(peer.drained.into())),
    ("found", "Whether Neap has opened the tunnel by itself.", |peer| Some(peer.found.into())),
    ("metered", "Whether either end says that the tunnel is metered.", |peer| Some(peer.metered.into())),
    ("shunned", "Whether the tunnel is a last resort because it kept failing.", |peer| {
        Some((peer.shunned_for_s > 0.0).into())
    }),
    ("relapsing", "Whether the tunnel is avoided because it keeps dropping, stalling or failing.", |peer| {
        Some((peer.relapsing_for_s > 0.0).into())
    }),
    ("routes", "The nodes that the neighbour is the next hop to.", |peer| Some(peer.routes as f64)),
    ("detours", "This node's detours that start on the tunnel.", |peer| Some(peer.detours as f64)),
    ("lossy", "Whether the tunnel loses over 1% of some packets, whatever its load.", |peer| {
        Some((peer.state == PeerState::Up && peer.condition == neap_core::Condition::Lossy).into())
    }),
    ("size_limit_bytes", "The size that datagrams are cut at, if the tunnel drops large ones.", |peer| {
        Some(peer.size_limit? as f64)
    }),
    ("distance_seconds", "Half the smallest recent round trip.", |peer| Some(peer.distance_ms? / 1e3)),
    ("out_seconds", "The estimated distance towards the neighbour.", |peer| Some(peer.out_ms? / 1e3)),
    ("back_seconds", "The estimated distance from the neighbour.", |peer| Some(peer.back_ms? / 1e3)),
    ("price_seconds", "What others' queues and loss add to the cost.", |peer| Some(peer.price_ms? / 1e3)),
    ("queue_seconds", "The smoothed queueing delay towards the neighbour.", |peer| Some(peer.queue_ms / 1e3)),
    ("loss_ratio", "The share of our packets that do not arrive.", |peer| {
        (peer.state == PeerState::Up).then_some(peer.loss)
    }),
    ("load_bytes_per_second", "What this node sends.", |peer| Some(peer.load_mbit * MBIT)),
    ("capacity_bytes_per_second", "The learned or configured capacity.", |peer| {
        Some(peer.capacity_mbit? * MBIT)
    }),
    ("used_ratio", "Load over capacity, of the tunnel or of its shared uplink.", |peer| peer.used),
    ("downs_total", "How often the tunnel has gone down.", |peer| Some(peer.downs as f64)),
    ("pace_bytes_per_second", "The most that is let into a paced tunnel.", |peer| {
        Some(peer.pace_mbit? * MBIT)
    }),
    ("pace_drops_total", "Data packets dropped to keep to the pace.", |peer| Some(peer.pace_drops as f64)),
    ("sent_packets_total", "Data packets sent.", |peer| Some(peer.sent_packets as f64)),
    ("sent_bytes_total", "Bytes of data sent.", |peer| Some(peer.sent_bytes as f64)),
    ("received_packets_total", "Data packets received.", |peer| Some(peer.received_packets as f64)),
    ("received_bytes_total", "Bytes of data received.", |peer| Some(peer.received_bytes as f64)),
];

type RepairCount = fn(Repair) -> u64;

const PER_PROTECTED_CLASS: [(&str, &str, RepairCount); 4] = [
    ("copy_bytes", "The bytes of a protected class's copies.", |it| it.copy_bytes),
    ("reported_packets", "Its packets with a copy whose fate the far end has reported.", |it| it.reported),
    ("saved_packets", "Those of them that arrived only as a copy.", |it| it.saved),
    ("unrepaired_packets", "Those of them that did not arrive at all.", |it| it.lost),
];

fn label(key: &str, value: &str) -> String {
    format!("{key}=\"{}\"", value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))
}

#[derive(Default)]
struct Page(String);

impl Page {
    /// Writes one metric: a sample for each set of labels.
    fn family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, f64)>) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let _ = writeln!(self.0, "# HELP neap_{name} {help}\n# TYPE neap_{name} {kind}");
        for (labels, value) in samples {
            let labels = if labels.is_empty() { labels } else { format!("{{{labels}}}") };
            let _ = writeln!(self.0, "neap_{name}{labels} {value}");
        }
    }

    /// A fleet may have thousands of tenants, so a series appears only once it has counted something at this node.
    fn tenants(&mut self, tenants: &Tenants) {
        self.single("tenants", "The tenants in force.", tenants.listed.len() as f64);
        let unlike = tenants.differing_nodes.len() + tenants.unenforcing_nodes.len();
        self.single("nodes_with_other_tenants", "Nodes not known to have this one's tenants.", unlike as f64);
        let by_tenant = |count: fn(&Tenant) -> u64| {
            let used = tenants.listed.iter().filter(move |it| count(it) > 0);
            used.map(move |it| (label("tenant", &it.name), count(it) as f64))
        };
        self.family(
            "tenant_packets_total",
            "Packets that entered the overlay here.",
            by_tenant(|it| it.packets),
        );
        self.family("tenant_bytes_total", "Their bytes, as on the first tunnel.", by_tenant(|it| it.bytes));
        self.family(
            "tenant_refused_packets_total",
            "Packets dropped to keep it apart.",
            by_tenant(|it| it.refused),
        );
    }

    /// A series appears only once its class and tenant have counted something. That of no tenant has an empty label.
    fn rules(&mut self, counts: &[RuleCount]) {
        let samples = |count: fn(&RuleCount) -> u64| {
            counts.iter().map(move |it| {
                let tenant = label("tenant", it.tenant.as_deref().unwrap_or_default());
                (format!("{},{tenant}", label("class", &it.class)), count(it) as f64)
            })
        };
        let help = "The bytes that entered the overlay here, once for each metered tunnel on their path.";
        self.family("metered_bytes_total", help, samples(|it| it.metered_bytes));
        let help = "The packets that entered the overlay here, and had no path that their rule allows.";
        self.family("rule_dropped_packets_total", help, samples(|it| it.dropped_packets));
    }

    fn single(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.family(name, help, [(String::new(), value.into())]);
    }

    fn histogram<'a>(
        &mut self,
        name: &str,
        help: &str,
        bounds: &[f64],
        all: impl Iterator<Item = (String, &'a Buckets)>,
    ) {
        let _ = writeln!(self.0, "# HELP neap_{name} {help}\n# TYPE neap_{name} histogram");
        for (labels, Buckets { counts, sum }) in all {
            let mut count = 0;
            for (index, bound) in bounds.iter().map(f64::to_string).chain(["+Inf".into()]).enumerate() {
                count += counts.get(index).unwrap_or(&0);
                let _ = writeln!(self.0, "neap_{name}_bucket{{{labels},le=\"{bound}\"}} {count}");
            }
            let _ =
                writeln!(self.0, "neap_{name}_sum{{{labels}}} {sum}\nneap_{name}_count{{{labels}}} {count}");
        }
    }

    fn sla(&mut self, series: &[Series]) {
        let labelled = || {
            series
                .iter()
                .map(|it| (format!("{},{}", label("far_site", &it.site), label("class", &it.class)), it))
        };
        let counts =
            |count: fn(&Series) -> u64| labelled().map(move |(labels, it)| (labels, count(it) as f64));
        let (delays, gaps) = (
            labelled().map(|(labels, it)| (labels, &it.delays)),
            labelled().map(|(labels, it)| (labels, &it.gaps)),
        );
        self.histogram(
            "sla_delay_seconds",
            "The one-way delay of this node's own packets.",
            &Series::DELAY_BOUNDS,
            delays,
        );
        self.histogram("sla_gap_seconds", "The longest gap in each 2 s of them.", &Series::GAP_BOUNDS, gaps);
        self.family(
            "sla_packets_total",
            "This node's own packets whose fate is known.",
            counts(|it| it.packets),
        );
        self.family("sla_lost_packets_total", "Those that were never delivered.", counts(|it| it.lost));
        self.family(
            "sla_raw_lost_packets_total",
            "Those that were lost before repair.",
            counts(|it| it.lost_before_repair),
        );
        self.family(
            "sla_unknown_packets_total",
            "This node's own packets whose fate is unknown.",
            counts(|it| it.unknown_packets),
        );
    }
}

pub fn render(status: &Status, peers: &[Peer], sla: &[Series]) -> String {
    let mut page = Page::default();
    let about = [("name", &status.name), ("id", &status.id.to_string()), ("version", &status.version)];
    page.family("info", "This node.", [(about.map(|(key, value)| label(key, value)).join(","), 1.0)]);
    page.single("uptime_seconds", "How long the daemon has run.", status.uptime_s);
    page.single("transit", "Whether this node relays other nodes' packets.", status.transit);
    page.single("drained", "Whether this node is drained.", status.drained);
    let wait = status.host_delay_ms.max(status.wait_p99_ms) / 1e3;
    page.single("host_delay_seconds", "How long the slowest 1% of packets wait for a processor.", wait);
    page.single("last_reload_successful", "0 if the last reload was refused.", status.reload_error.is_none());
    let policy = status.policy.as_ref();
    page.single(
        "policy_version",
        "The version of the policy in force, or 0.",
        policy.map_or(0, |it| it.version) as f64,
    );
    let is_sound = policy.is_none_or(|it| {
        it.stored && !it.untrusted && it.refused.is_none() && it.conflicting_peers.is_empty()
    });
    page.single("policy_sound", "0 if a policy is wanted, but missing, unstored or disputed.", is_sound);
    let sealing = status.sealing.clone().unwrap_or_default();
    page.single(
        "end_to_end",
        "1 if the node sends and accepts only packets that are sealed from end to end.",
        sealing.strict,
    );
    page.single("end_to_end_sessions", "The nodes for which it has a key.", sealing.sessions as f64);
    page.single(
        "end_to_end_unanswered",
        "The reachable nodes that it has lately called in vain.",
        sealing.unanswered.len() as f64,
    );
    page.single("announced_prefixes", "The prefixes that this node announces.", status.prefixes.len() as f64);
    page.single(
        "suspended_prefixes",
        "Those that the host has lost its way to.",
        status.suspended.len() as f64,
    );
    page.single(
        "table_in_use",
        "0 if a rule for the configured table is missing.",
        status.unused_table.is_none(),
    );
    page.single("sealed", "0 if the seal cannot be written to nftables.", status.unsealed.is_none());
    let Conflicts { refused, overlaps, shared, .. } = status.conflicts;
    let kinds = [("refused", refused), ("overlap", overlaps), ("shared", shared)];
    let kinds = kinds.map(|(kind, count)| (label("kind", kind), count as f64));
    page.family("contested_prefixes", "Prefixes that more than one node lays claim to.", kinds);
    page.single("known_nodes", "Other nodes that are known, reachable or not.", status.known as f64);
    page.single("reachable_nodes", "Other nodes that have a route.", status.reachable as f64);
    page.single("detours", "The detours that this node has for its own flows.", status.detours as f64);
    page.single("flows", "The running flows that enter the overlay here.", status.flows as f64);
    page.single("detoured_flows", "Those of them that are on a detour.", status.detoured_flows as f64);

    let labels = |it: &Class| format!("{},priority=\"{}\"", label("class", &it.name), it.priority);
    // A protected class and an unprotected one may have the same name and priority.
    let by_class = |count: fn(&Class) -> u64| {
        let mut sums = BTreeMap::<_, f64>::new();
        status.classes.iter().for_each(|it| *sums.entry(labels(it)).or_default() += count(it) as f64);
        sums
    };
    page.family("class_packets_total", "Packets that entered the overlay here.", by_class(|it| it.packets));
    page.family("class_bytes_total", "Their bytes, as on the first tunnel.", by_class(|it| it.bytes));
    for (name, help, count) in PER_PROTECTED_CLASS {
        let samples = status.classes.iter().filter_map(|it| Some((labels(it), count(it.repair?) as f64)));
        page.family(&format!("class_{name}_total"), help, samples);
    }

    page.tenants(&status.tenants);
    page.rules(&status.rules);
    page.sla(sla);
    page.single(
        "sla_lost_destinations",
        "Nodes that this one was sending to, and that are unreachable or have lost that network.",
        status.lost_destinations as f64,
    );
    page.single(
        "sla_undelivered_networks",
        "Networks that this node sends to, and that their node announces without a way to them.",
        status.undelivered.len() as f64,
    );

    if let Some(found) = status.found {
        page.single("found_tunnels", "The tunnels that Neap has opened by itself.", found.tunnels as f64);
        page.single("found_tunnels_limit", "The most that the policy allows here.", found.most as f64);
        page.single("found_opened_total", "How many it has opened.", found.opened as f64);
        page.single("found_closed_total", "How many of them it has closed.", found.closed as f64);
        page.single(
            "finder_calls_total",
            "Visits to measure a path or agree on a tunnel.",
            found.calls as f64,
        );
        page.single("finder_answers_total", "Those that got through.", found.answers as f64);
    }
    if let Some(relay) = &status.kernel_relay {
        page.single("kernel_relay_tunnels", "Tunnels from which the kernel relays.", relay.tunnels as f64);
        page.single(
            "kernel_relayed_packets_total",
            "Packets that the kernel has relayed.",
            relay.packets as f64,
        );
    }
    if let Some(xdp) = &status.xdp {
        let tunnels = [("out", xdp.sending), ("in", xdp.receiving)];
        let tunnels = tunnels.map(|(direction, count)| (label("direction", direction), count as f64));
        page.family("xdp_tunnels", "Tunnels whose data takes the fast path.", tunnels);
        page.single("xdp_problems", "Causes that keep tunnels off the fast path.", xdp.problems.len() as f64);
    }

    let mut drops = Vec::new();
    for (name, total) in status.counters.named() {
        match name.strip_suffix("_drops") {
            Some(reason) => drops.push((label("reason", reason), total as f64)),
            None => {
                page.single(&format!("{name}_total"), &format!("`{name}` in `neap status`."), total as f64)
            }
        }
    }
    let help = "Packets that this node dropped. The reasons overload, device, checksum, unauthentic and replay count \
        datagrams or merged runs, each of which may have held many packets.";
    page.family("dropped_packets_total", help, drops);

    for (name, help, reading) in PER_PEER {
        let samples = peers.iter().filter_map(|peer| Some((label("peer", &peer.interface), reading(peer)?)));
        page.family(&format!("peer_{name}"), help, samples);
    }
    let drops = peers.iter().flat_map(|peer| {
        let labels = |priority| format!("{},priority=\"{priority}\"", label("peer", &peer.interface));
        peer.priority_drops.iter().map(move |(priority, &drops)| (labels(priority), drops as f64))
    });
    page.family(
        "peer_priority_drops_total",
        "The packets of each priority dropped to keep to the pace.",
        drops,
    );
    page.0
}
