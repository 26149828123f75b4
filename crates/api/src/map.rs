//! The whole fleet as `neap map` shows it: every node, and each direction of every tunnel.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::control::errand::Suspect;
use crate::text::Plain;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FleetMap {
    /// The name of the node that made it.
    pub seen_from: String,
    /// By site, and then by name.
    pub nodes: Vec<Node>,
    pub tunnels: Vec<Tunnel>,
    /// Only if they were asked for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub flows: Vec<Flows>,
    /// Each comes with the id of the node that suspects it. Only a drain's check asks for these.
    #[serde(skip)]
    pub suspects: BTreeSet<(u16, Suspect)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub id: u16,
    pub name: String,
    /// As configured, or else going by its name.
    pub site: String,
    pub state: NodeState,
    pub drained: bool,
    #[serde(default)]
    pub never_transit: bool,
    /// Another node has used its id within the last two minutes.
    #[serde(default)]
    pub duplicate_id: bool,
    /// The networks that it announces, though it has no route to them and has had no packet from them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub wayless: Vec<IpNet>,
    /// The digest of the tenants that it is known to enforce.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tenants: Option<String>,
    /// Those are not the tenants that most nodes with tenants have.
    #[serde(default)]
    pub tenants_differ: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tags: Vec<String>,
    /// A digest of the rules that forbid its own packets some paths, or zero. A version that cannot keep rules has none.
    #[serde(default)]
    pub rules: Option<u32>,
    pub host_delay_ms: f64,
    pub metric_ms: Option<f64>,
    /// Of its program. It is missing if the node did not answer, or if it or a relay on the way runs 0.4.1.
    #[serde(default)]
    pub version: Option<String>,
    /// As in its status. This and the rest are missing if it did not answer.
    pub config_version: Option<String>,
    /// The first 8 characters of its public key.
    pub key_start: Option<String>,
    /// Missing too if it follows no policy.
    pub policy: Option<NodePolicy>,
}

/// The policy that is in force on a node, as in its status.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodePolicy {
    pub version: u64,
    pub digest: Option<String>,
    pub stored: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    /// It has a route, and was not asked.
    Reachable,
    /// It has a route, but it or a node on the way is being asked too often.
    NotAnswering,
    Unreachable,
}

/// One direction of a tunnel. The figures are missing if it is down, and all but the delay if its sender did not answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tunnel {
    pub from_id: u16,
    pub from: String,
    /// The sender's number for the tunnel.
    pub link: Option<u16>,
    /// Missing if the tunnel has not been up since its sender started. `to` is then the peer's name.
    pub to_id: Option<u16>,
    pub to: String,
    /// The sender's name for the tunnel, if it has several to that node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer: Option<String>,
    /// With `peer`: the same in both directions of one tunnel, while it is up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<u16>,
    pub down: bool,
    pub lossy: bool,
    /// It, or its uplink, has no room left to grant.
    pub full: bool,
    pub drained: bool,
    pub shunned: bool,
    /// Neap opened it by itself. Known only while it is up.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub found: bool,
    /// Either end says that its bytes are paid for. Known only while it is up.
    #[serde(default)]
    pub metered: bool,
    /// It is avoided, because it or the node at its far end kept dropping, stalling or failing.
    #[serde(default)]
    pub relapsing: bool,
    pub delay_ms: Option<f64>,
    /// The estimate for this direction, where the two are told apart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub out_ms: Option<f64>,
    pub queue_ms: Option<f64>,
    /// What it loses by itself, 0 to 1.
    pub loss: Option<f64>,
    /// The share of its load, or of its uplink's, that is over a measured capacity and so is dropped.
    pub dropped: Option<f64>,
    pub load_mbit: Option<f64>,
    pub capacity_mbit: Option<f64>,
    /// If not, the capacity is only what has been seen to pass.
    pub measured: bool,
    /// The sender's tunnels with the same number share one capacity.
    pub uplink: Option<u16>,
}

/// Flows of about one size.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Flows {
    pub from_id: u16,
    pub to_id: u16,
    pub count: u16,
    /// Of all of them together.
    pub rate_mbit: f64,
    /// TCP or QUIC.
    pub elastic: bool,
    #[serde(default)]
    pub priority: neap_core::Priority,
    #[serde(default)]
    pub protect: bool,
}

/// The kinds of trouble, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    Full,
    Lossy,
    Down,
}

impl Trouble {
    pub const ALL: [Self; 3] = [Self::Down, Self::Lossy, Self::Full];

    pub fn word(self) -> &'static str {
        match self {
            Self::Full => "full",
            Self::Lossy => "lossy",
            Self::Down => "down",
        }
    }
}

impl Node {
    pub fn is_missing(&self) -> bool {
        matches!(self.state, NodeState::NotAnswering | NodeState::Unreachable)
    }
}

impl Tunnel {
    pub fn has(&self, trouble: Trouble) -> bool {
        match trouble {
            Trouble::Full => self.full,
            Trouble::Lossy => self.lossy,
            Trouble::Down => self.down,
        }
    }

    /// The worst that it has.
    pub fn trouble(&self) -> Option<Trouble> {
        Trouble::ALL.into_iter().find(|&trouble| self.has(trouble))
    }

    /// The share of its load that does not arrive, for either reason.
    pub fn lost(&self) -> Option<f64> {
        Some(1.0 - (1.0 - self.loss?) * (1.0 - self.dropped.unwrap_or(0.0)))
    }

    /// The far node, with the sender's name for the tunnel if it has several there.
    pub fn far_end(&self) -> String {
        self.peer.as_ref().map_or_else(|| self.to.clone(), |peer| format!("{} ({peer})", self.to))
    }

    /// Its load as a share of a measured capacity.
    pub fn used(&self) -> Option<f64> {
        Some(self.load_mbit? / self.capacity_mbit.filter(|_| self.measured)?)
    }
}

impl fmt::Display for Tunnel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} > {}", Plain(&self.from), Plain(&self.far_end()))
    }
}

impl FleetMap {
    /// A node's name, as it may be printed.
    pub fn name(&self, id: u16) -> String {
        let node = self.nodes.iter().find(|it| it.id == id);
        node.map_or_else(|| format!("node {id}"), |it| Plain(&it.name).to_string())
    }

    /// Keeps the nodes that have this name, id or site, and the tunnels that may have an end at one of them.
    pub fn keep_place(&mut self, place: &str) -> Result<(), String> {
        let is_there = |node: &Node| {
            [&node.name, &node.site, &node.id.to_string()].iter().any(|it| it.eq_ignore_ascii_case(place))
        };
        let ids: BTreeSet<_> = self.nodes.iter().filter(|node| is_there(node)).map(|node| node.id).collect();
        if ids.is_empty() {
            return Err(format!(
                "`{}` is no known node's name or id, nor a site; see `neap map`",
                Plain(place)
            ));
        }
        // A tunnel that has never been up has only its peer's name, which may be that of a node with a suffix, or be like
        // those of a site's nodes. If the name says nothing, it may lead anywhere.
        let by_name: BTreeMap<_, _> =
            self.nodes.iter().map(|it| (it.name.as_str(), ids.contains(&it.id))).collect();
        let mut by_stem = BTreeMap::<_, bool>::new();
        for node in &self.nodes {
            *by_stem.entry(stem(&node.name)).or_default() |= node.site.eq_ignore_ascii_case(place);
        }
        let may_be_there = |peer: &str| {
            let mut names = std::iter::successors(Some(peer), |name| Some(name.rsplit_once('-')?.0));
            let known = names.clone().find_map(|name| by_name.get(name));
            known.or_else(|| names.find_map(|name| by_stem.get(stem(name)))).is_none_or(|&is_there| is_there)
        };
        self.tunnels.retain(|it| {
            ids.contains(&it.from_id) || it.to_id.map_or_else(|| may_be_there(&it.to), |id| ids.contains(&id))
        });
        self.nodes.retain(|node| ids.contains(&node.id));
        Ok(())
    }

    /// The ids of the nodes that working tunnels join to `start`, if only it and the `relays` pass anything on.
    pub fn reach(&self, start: u16, relays: &BTreeSet<u16>) -> BTreeSet<u16> {
        Neighbours::new(self.tunnels.iter().filter(|it| !it.down)).reach(start, relays)
    }

    /// Keeps the tunnels with any of these troubles. Nodes that gave no answer stay, as they may hide more,
    /// and so do those that are set up wrongly.
    pub fn keep_troubles(&mut self, troubles: &[Trouble]) {
        self.tunnels.retain(|tunnel| troubles.iter().any(|&trouble| tunnel.has(trouble)));
        self.nodes.retain(|node| {
            node.is_missing() || node.tenants_differ || node.duplicate_id || !node.wayless.is_empty()
        });
    }

    /// Sentences that count the nodes and tunnels, and those in trouble.
    pub fn summary(&self) -> String {
        let nodes = |state| self.nodes.iter().filter(|node| node.state == state).count();
        let sites: BTreeSet<_> = self.nodes.iter().map(|node| &node.site).collect();
        let tunnels = |trouble: Trouble| {
            format!("{} {}", self.tunnels.iter().filter(|it| it.has(trouble)).count(), trouble.word())
        };
        let unasked = nodes(NodeState::Reachable) > 0;
        let count = |words, holds: fn(&Node) -> bool| match self.nodes.iter().filter(|it| holds(it)).count() {
            0 => String::new(),
            count => format!(" Nodes {words}: {count}."),
        };
        let faults = [
            count("not known to enforce the fleet's tenants", |it| it.tenants_differ),
            count("whose id another uses too", |it| it.duplicate_id),
            count("that announce a network without a way to it", |it| !it.wayless.is_empty()),
        ]
        .concat();
        format!(
            "Nodes: {}, {} unreachable, {}. Sites: {}. Tunnel directions: {}, {}{}.{faults}",
            self.nodes.len(),
            nodes(NodeState::Unreachable),
            if unasked {
                "none asked".into()
            } else {
                format!("{} not answering", nodes(NodeState::NotAnswering))
            },
            sites.len(),
            self.tunnels.len(),
            Trouble::ALL.map(tunnels).join(", "),
            if unasked { " at this node" } else { "" },
        )
    }
}

/// The nodes that some tunnels join to each node, by its id.
pub struct Neighbours(BTreeMap<u16, Vec<u16>>);

impl Neighbours {
    pub fn new<'a>(tunnels: impl Iterator<Item = &'a Tunnel>) -> Self {
        let mut neighbours = BTreeMap::<_, Vec<_>>::new();
        for (a, b) in tunnels.filter_map(|it| Some((it.from_id, it.to_id?))) {
            neighbours.entry(a).or_default().push(b);
            neighbours.entry(b).or_default().push(a);
        }
        Self(neighbours)
    }

    /// The nodes that are joined to `start`, if only it and the `relays` pass anything on.
    pub fn reach(&self, start: u16, relays: &BTreeSet<u16>) -> BTreeSet<u16> {
        let (mut reached, mut open) = (BTreeSet::from([start]), vec![start]);
        while let Some(node) = open.pop() {
            let next = self.0.get(&node).into_iter().flatten().copied();
            open.extend(next.filter(|&far| reached.insert(far) && relays.contains(&far)));
        }
        reached
    }
}

/// A name without its number, as `fra` for `fra-01`.
pub(crate) fn stem(name: &str) -> &str {
    let stem = name.trim_end_matches(|c: char| c.is_ascii_digit()).trim_end_matches(['-', '_', '.', ' ']);
    if stem.is_empty() { name } else { stem }
}
