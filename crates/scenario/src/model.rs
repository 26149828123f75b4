//! A validated scenario, with names resolved to indices and times in nanoseconds.

use std::ops::Range;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::file::ScenarioFile;
pub use crate::file::{Arrivals, Disk, FlowKind, Priority};
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::{Error, Rule, RuleIx, SharedBursts};

/// An index into [`Scenario::nodes`].
pub type NodeIx = usize;
/// An index into [`Scenario::hosts`].
pub type HostIx = usize;
/// An index into [`Scenario::tunnels`].
pub type TunnelIx = usize;
/// An index into [`Scenario::flows`].
pub type FlowIx = usize;
/// One direction of a tunnel: `2 * tunnel` from `a` to `b`, and `2 * tunnel + 1` back.
/// So `dir / 2` is the tunnel and `dir ^ 1` the opposite direction.
pub type DirIx = usize;
/// An index into [`Scenario::uplinks`].
pub type UplinkIx = usize;
/// A direction's own queue, under its [`DirIx`], or after all of those an uplink's. See [`Scenario::queue`].
pub type QueueIx = usize;

/// A step of a path: the node that it reaches, and by which tunnel from the node before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hop {
    node: u16,
    /// The tunnel's [`Tunnel::nth`]. It is missing at a path's source, and where only the node is known.
    pub nth: Option<u8>,
}

impl Hop {
    pub fn by(node: NodeIx, nth: u8) -> Self {
        Self { nth: Some(nth), ..node.into() }
    }

    pub fn node(self) -> NodeIx {
        self.node.into()
    }
}

impl From<NodeIx> for Hop {
    fn from(node: NodeIx) -> Self {
        Self { node: node as u16, nth: None }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    pub duration: Nanos,
    /// What the file's rates have been multiplied by.
    pub scale: f64,
    pub hosts: Vec<Host>,
    pub nodes: Vec<Node>,
    /// The possible ones come last.
    pub tunnels: Vec<Tunnel>,
    /// The daemons have it if the scenario has possible tunnels.
    pub discover: Option<Discover>,
    /// The names of the queues that directions share, at any time.
    pub uplinks: Vec<String>,
    pub flows: Vec<Flow>,
    /// The first is the default, whether or not a flow has it.
    pub rules: Vec<Rule>,
    /// By time, then in the file's order. All lie before `duration`, and each is possible in the state
    /// that the earlier ones leave.
    pub events: Vec<Event>,
}

/// As in a policy's `[discover]`, whose defaults stand for what is missing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Discover {
    pub least_gain: Option<Nanos>,
    pub most: Option<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    pub name: String,
    /// Empty if the file names none.
    pub site: String,
    /// How fast the node's clocks run, in parts per million above the true rate.
    pub clock_drift_ppm: f64,
    /// Whether it may relay at all, and whether only as a last resort. Both hold for the whole run.
    pub transit: bool,
    pub drained: bool,
    /// It may find tunnels: it has not opted out, and has no metered tunnel or has opted in.
    pub discover: bool,
    pub tags: Vec<String>,
    /// For each tunnel, the neighbour and the direction that leads to it, sorted.
    pub links: Vec<(NodeIx, DirIx)>,
    /// Without one, the node's work takes no time.
    pub host: Option<HostIx>,
}

/// A machine whose cores the daemons of some nodes share.
#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    pub cores: usize,
    /// All work takes this many times less than on an ordinary core.
    pub speed: f64,
    /// From time 0 the whole host stands still now and then. These are the mean length of that, which may be zero, and
    /// the mean time in between.
    pub stall: Nanos,
    pub stall_gap: Nanos,
    pub busy: Vec<Busy>,
}

/// Other programs that take all the time that they can get, each with one thread.
#[derive(Clone, Debug, PartialEq)]
pub struct Busy {
    pub loops: usize,
    pub during: Range<Nanos>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Tunnel {
    pub a: NodeIx,
    pub b: NodeIx,
    pub name: Option<String>,
    /// How many earlier tunnels join the same two nodes.
    pub nth: u8,
    pub is_metered: bool,
    /// It is only a direct path until the daemons open a tunnel on it. No other joins the same two nodes.
    pub is_possible: bool,
    /// At time 0: from `a` to `b`, and back.
    pub params: [Params; 2],
}

/// The underlay of one direction of a tunnel.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Params {
    pub delay: Nanos,
    /// The rate, or the least of them if it swings.
    pub rate_bps: f64,
    /// The most packets that pass in a second, however small. Infinite if there is no such limit.
    pub max_pps: f64,
    /// After each `swing_period` the rate is drawn anew, from `rate_bps` up to this many times that.
    pub rate_swing: f64,
    pub swing_period: Nanos,
    /// The queue's depth, as time at `rate_bps`.
    pub buffer: Nanos,
    /// A shaper's token bucket, as time at `rate_bps`. So much passes at once after a rest, and only then does the queue fill.
    pub bucket: Nanos,
    pub jitter: Nanos,
    /// All the random loss, which includes that of `shared_bursts`.
    pub loss: f64,
    pub shared_bursts: Option<SharedBursts>,
    /// If not zero, [`Self::own_loss`] is the share of the time that lies in bursts of this mean length, which lose everything.
    pub loss_burst: Nanos,
    /// A further share that data packets lose, and control packets do not.
    pub data_loss: f64,
    /// Larger IP packets are dropped.
    pub max_bytes: Option<usize>,
    /// So are the packets of the flows that have this port.
    pub blocked_port: Option<u16>,
    /// Every data packet arrives with a wrong payload, which only the two ends of its flow can tell.
    pub damages: bool,
    /// Other people's traffic in the same queue.
    pub cross_bps: f64,
    /// Other people's TCP transfers in the same queue, which take what they can get.
    pub cross_flows: u16,
    /// Whether a token bucket of `buffer` stands in place of the queue.
    pub policed: bool,
    /// The queue that this direction shares. All who do agree on its rates, `buffer`, `bucket` and `policed`.
    pub uplink: Option<UplinkIx>,
}

/// What a fault can tell a flow's packets apart by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PacketKind {
    /// Their size on a tunnel, all headers included.
    pub bytes: usize,
    pub port: Option<u16>,
}

impl From<usize> for PacketKind {
    fn from(bytes: usize) -> Self {
        Self { bytes, port: None }
    }
}

impl Params {
    /// A direction with the default buffer and no fault.
    pub const fn new(delay: Nanos, rate_bps: f64) -> Self {
        Self {
            delay,
            rate_bps,
            max_pps: f64::INFINITY,
            rate_swing: 1.0,
            swing_period: 2 * SECOND,
            loss_burst: 0,
            cross_flows: 0,
            buffer: 100 * MILLISECOND,
            bucket: 0,
            jitter: 0,
            loss: 0.0,
            shared_bursts: None,
            data_loss: 0.0,
            max_bytes: None,
            blocked_port: None,
            damages: false,
            cross_bps: 0.0,
            policed: false,
            uplink: None,
        }
    }

    /// Whether its rate or its loss changes with no event.
    pub fn is_restless(&self) -> bool {
        self.rate_swing > 1.0 || self.loses_in_bursts() || self.shared_bursts.is_some()
    }

    /// The share that the direction loses outside the shared bursts.
    pub fn own_loss(&self) -> f64 {
        self.shared_bursts.map_or(self.loss, |shared| (self.loss - shared.loss) / (1.0 - shared.loss))
    }

    /// Whether it has bursts of its own.
    pub fn loses_in_bursts(&self) -> bool {
        self.loss_burst > 0 && self.own_loss() > 0.0 && self.loss < 1.0
    }

    /// How much of `rate_bps` some traffic uses up. Under `max_pps`, small packets use more than their own bits.
    pub fn charged_bps(&self, bps: f64, pps: f64) -> f64 {
        bps.max(pps * self.rate_bps / self.max_pps)
    }

    pub fn fits(&self, bytes: usize) -> bool {
        self.max_bytes.is_none_or(|most| bytes <= most)
    }

    /// Whether it drops all such packets, for their size or their port.
    pub fn refuses(&self, kind: PacketKind) -> bool {
        !self.fits(kind.bytes) || kind.port.is_some() && kind.port == self.blocked_port
    }

    /// Of all packets of up to `bytes`, those that fare worst here.
    pub fn worst_kind(&self, bytes: usize) -> PacketKind {
        PacketKind { bytes, port: self.blocked_port }
    }

    /// The share of any data that is lost at random.
    pub fn random_loss_of_data(&self) -> f64 {
        self.loss + (1.0 - self.loss) * self.data_loss
    }

    /// The share of such data packets that this direction loses or damages by itself, with no queue full.
    pub fn loss_of_data(&self, kind: impl Into<PacketKind>) -> f64 {
        if self.refuses(kind.into()) || self.damages { 1.0 } else { self.random_loss_of_data() }
    }

    /// The time that it takes to send `bytes`, in nanoseconds, at `rate_bps`.
    pub fn sending_ns(&self, bytes: usize) -> f64 {
        bytes as f64 * 8e9 / self.rate_bps
    }

    /// The mean time that a packet of `bytes` takes to cross with an empty queue. What has tokens takes no time to send.
    pub fn empty_delay(&self, bytes: usize) -> Nanos {
        let sending = (self.sending_ns(bytes) as Nanos).saturating_sub(self.bucket);
        self.delay + self.jitter / 2 + if self.policed { 0 } else { sending }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Flow {
    pub from: NodeIx,
    pub to: NodeIx,
    pub rate_bps: f64,
    pub kind: FlowKind,
    pub start: Nanos,
    /// `Nanos::MAX` for a flow that runs to the end.
    pub stop: Nanos,
    /// The size of a steady flow's IP packets, unless the file leaves it to the rig.
    pub packet_bytes: Option<usize>,
    pub arrivals: Arrivals,
    pub priority: Priority,
    /// The daemons are to repair its losses.
    pub protect: bool,
    /// The port of its server. A flow without one stands for many, of no particular service.
    pub port: Option<u16>,
    pub pulse: Option<Pulse>,
    pub rule: RuleIx,
}

/// A flow that sends in bursts is `on` from its start, then `off`, and so on. Its rate is the mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pulse {
    pub on: Nanos,
    pub off: Nanos,
}

/// What a tunnel's IPv6 and UDP headers and a daemon's own add to a packet, about.
pub const TUNNEL_OVERHEAD: usize = 60;
/// A full TCP segment on a tunnel with WireGuard's MTU.
pub const BULK_BYTES: usize = 1420;

impl Flow {
    /// The size of the flow's packets on a tunnel, all headers included. `default` is the rig's choice of that.
    pub fn tunnel_bytes(&self, default: usize) -> usize {
        match self.kind {
            FlowKind::Steady => self.packet_bytes.map_or(default, |bytes| bytes + TUNNEL_OVERHEAD),
            FlowKind::Bulk => BULK_BYTES,
        }
    }

    pub fn packet_kind(&self, default_bytes: usize) -> PacketKind {
        PacketKind { bytes: self.tunnel_bytes(default_bytes), port: self.port }
    }

    /// What it sends at a `time` at which it runs.
    pub fn bps_at(&self, time: Nanos) -> f64 {
        let Some(Pulse { on, off }) = self.pulse else { return self.rate_bps };
        let is_on = (time - self.start) % (on + off) < on;
        if is_on { self.rate_bps * (on + off) as f64 / on as f64 } else { 0.0 }
    }

    /// How many bits it puts on a tunnel for each of its own.
    pub fn inflation(&self) -> f64 {
        self.packet_bytes.map_or(1.0, |bytes| (bytes + TUNNEL_OVERHEAD) as f64 / bytes as f64)
    }

    pub fn runs_at(&self, time: Nanos) -> bool {
        (self.start..self.stop).contains(&time)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    pub at: Nanos,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "events are few, and are copied freely")]
pub enum Action {
    /// Cuts `dir`, and the opposite direction too unless `one_way`.
    Cut {
        dir: DirIx,
        one_way: bool,
    },
    /// Ends any cut in both directions.
    Mend {
        tunnel: TunnelIx,
    },
    /// `params` is the tunnel's whole new state: from its `a` to its `b`, and back.
    Set {
        tunnel: TunnelIx,
        params: [Params; 2],
    },
    Kill {
        node: NodeIx,
    },
    Stop {
        node: NodeIx,
    },
    Start {
        node: NodeIx,
        disk: Disk,
        clock_offset_s: f64,
    },
    Pause {
        node: NodeIx,
    },
    Resume {
        node: NodeIx,
    },
    /// `None` ends it. A throttle belongs to the host, so it outlasts a restart of the daemon.
    Throttle {
        node: NodeIx,
        throttle: Option<Throttle>,
    },
}

/// A CPU quota: the daemon runs for the first `run` of each `period`, counted from the event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Throttle {
    pub run: Nanos,
    pub period: Nanos,
}

impl Throttle {
    /// How long work must wait that comes `elapsed` after the throttle began.
    pub fn wait(&self, elapsed: Nanos) -> Nanos {
        let phase = elapsed % self.period;
        if phase < self.run { 0 } else { self.period - phase }
    }

    /// The mean of [`Self::wait`] for work that comes at any time.
    pub fn mean_wait(&self) -> Nanos {
        (((self.period - self.run) as f64).powi(2) / (2.0 * self.period as f64)) as Nanos
    }
}

impl Scenario {
    /// Reads and validates a plain or gzipped file.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        ScenarioFile::read(path).and_then(|file| file.resolve()).map_err(|error| error.in_file(path))
    }

    pub fn from_json(text: &str) -> Result<Self, Error> {
        ScenarioFile::parse(text)?.resolve()
    }

    /// Multiplies every rate of a tunnel, a flow or cross traffic by `factor`, which must be positive.
    pub fn scaled(mut self, factor: f64) -> Self {
        assert!(factor > 0.0 && factor.is_finite(), "a scale must be positive");
        self.scale *= factor;
        let later = self.events.iter_mut().filter_map(|event| match &mut event.action {
            Action::Set { params, .. } => Some(params),
            _ => None,
        });
        for params in self.tunnels.iter_mut().map(|tunnel| &mut tunnel.params).chain(later).flatten() {
            params.rate_bps *= factor;
            params.max_pps *= factor;
            params.cross_bps *= factor;
        }
        for flow in &mut self.flows {
            flow.rate_bps *= factor;
        }
        self
    }

    /// Refuses a scenario that needs a model which only the simulator has.
    pub fn check_real(&self) -> Result<(), Error> {
        let problem = "only the simulator has this; remove it, or use `neap-lab sim`";
        let ever = |has: fn(&Params) -> bool| self.params_ever().any(|(_, params)| has(params));
        let fields = [
            ("hosts", !self.hosts.is_empty()),
            ("cross_flows", ever(|params| params.cross_flows > 0)),
            ("blocked_port", ever(|params| params.blocked_port.is_some())),
            ("damages", ever(|params| params.damages)),
            ("on_ms", self.flows.iter().any(|flow| flow.pulse.is_some())),
        ];
        fields.into_iter().find(|field| field.1).map_or(Ok(()), |(field, _)| Err(Error::new(field, problem)))
    }

    /// Ends the scenario at `duration`, sooner or later than the file says. Later events are dropped.
    pub fn with_duration(mut self, duration: Nanos) -> Self {
        self.duration = duration;
        self.events.retain(|event| event.at < duration);
        self
    }

    /// The number of tunnel directions.
    pub fn dirs(&self) -> usize {
        2 * self.tunnels.len()
    }

    pub fn is_possible(&self, dir: DirIx) -> bool {
        self.tunnels[dir / 2].is_possible
    }

    /// Every state that each direction is ever in.
    pub fn params_ever(&self) -> impl Iterator<Item = (DirIx, &Params)> {
        let later = self.events.iter().filter_map(|event| match &event.action {
            Action::Set { tunnel, params } => Some((*tunnel, params)),
            _ => None,
        });
        let states = self.tunnels.iter().map(|tunnel| &tunnel.params).enumerate().chain(later);
        states.flat_map(|(tunnel, params)| (2 * tunnel..).zip(params))
    }

    /// The number of queues: one for each direction, in use or not, and one for each uplink.
    pub fn queues(&self) -> usize {
        self.dirs() + self.uplinks.len()
    }

    /// The queue that `dir` enters while it has `params`.
    pub fn queue(&self, dir: DirIx, params: &Params) -> QueueIx {
        params.uplink.map_or(dir, |uplink| self.dirs() + uplink)
    }

    /// The directions by which `hop` may leave `from`: all those to its node, unless it names one.
    pub fn ways(&self, from: NodeIx, hop: Hop) -> impl Iterator<Item = DirIx> {
        let links = &self.nodes[from].links;
        let first = links.partition_point(|link| link.0 < hop.node()) + usize::from(hop.nth.unwrap_or(0));
        let to_node = links.iter().skip(first).take_while(move |link| link.0 == hop.node());
        to_node.take(hop.nth.map_or(usize::MAX, |_| 1)).map(|link| link.1)
    }

    /// The first of the [`Self::ways`], if the nodes are neighbours.
    pub fn dir(&self, from: NodeIx, to: impl Into<Hop>) -> Option<DirIx> {
        self.ways(from, to.into()).next()
    }

    /// The step that a direction takes.
    pub fn hop(&self, dir: DirIx) -> Hop {
        Hop::by(self.ends(dir).1, self.tunnels[dir / 2].nth)
    }

    /// The directions between the hops of a path that starts with its source.
    pub fn dirs_along(&self, path: &[Hop]) -> impl Iterator<Item = DirIx> {
        path.array_windows().filter_map(|&[from, to]| self.dir(from.node(), to))
    }

    /// The node that a direction leads to, and the tunnel's name if it has one: `lon-01 (backup)`.
    pub fn far_name(&self, dir: DirIx) -> String {
        let far = &self.nodes[self.ends(dir).1].name;
        self.tunnels[dir / 2].name.as_ref().map_or_else(|| far.clone(), |name| format!("{far} ({name})"))
    }

    /// The sender and the receiver of a direction.
    pub fn ends(&self, dir: DirIx) -> (NodeIx, NodeIx) {
        let Tunnel { a, b, .. } = self.tunnels[dir / 2];
        if dir.is_multiple_of(2) { (a, b) } else { (b, a) }
    }

    /// An event in a few words, such as `cut fra-01 - lon-01`.
    pub fn describe(&self, action: &Action) -> String {
        let name = |node: NodeIx| &self.nodes[node].name;
        let pair = |verb: &str, dir: DirIx, sign: &str| {
            format!("{verb} {} {sign} {}", name(self.ends(dir).0), self.far_name(dir))
        };
        match *action {
            Action::Cut { dir, one_way } => pair("cut", dir, if one_way { ">" } else { "-" }),
            Action::Mend { tunnel } => pair("mend", 2 * tunnel, "-"),
            Action::Set { tunnel, .. } => pair("set", 2 * tunnel, "-"),
            Action::Kill { node } => format!("kill {}", name(node)),
            Action::Stop { node } => format!("stop {}", name(node)),
            Action::Start { node, .. } => format!("start {}", name(node)),
            Action::Pause { node } => format!("pause {}", name(node)),
            Action::Resume { node } => format!("resume {}", name(node)),
            Action::Throttle { node, throttle: Some(_) } => format!("throttle {}", name(node)),
            Action::Throttle { node, throttle: None } => format!("unthrottle {}", name(node)),
        }
    }
}
