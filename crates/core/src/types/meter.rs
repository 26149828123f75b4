//! What the forwarding plane counts for the core. All counts only grow, and wrap freely. Except in
//! [`Waited`], they leave out control packets.

use crate::wire::OUTER_HEADERS;
use crate::{
    FlowId, FlowKind, LinkId, NodeId, PathId, Priority, Rate, RuleId, Services, Span, StreamMeter, Time,
};

/// A node that has dropped data unread says so in its hellos for this long.
pub const OVERRUN_TOLD_FOR: Span = Span::secs(1);

/// High priority goes first in a paced link's queue for up to this share of the pace. So whatever is marked, others
/// are left as much.
pub const HIGH_SHARE: f64 = 0.5;

/// Data packets, and their size on the tunnel with the outer IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Count {
    pub packets: u64,
    pub bytes: u64,
}

/// What the queue in front of a paced link has seen.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Queued {
    /// Data that never left, because the link was offered more than its pace.
    pub dropped: Count,
    /// Bytes offered by bulk flows: large ones that slow down when they are held back.
    pub bulk_bytes: u64,
    /// How many bulk flows there are at present, counted as if all were of one size.
    pub bulk_flows: f64,
    /// On a node with tenants, the sum of the weights of those that have bulk flows here.
    pub bulk_weight: Option<f64>,
    pub unyielding: Unyielding,
    /// It is being offered more than one priority.
    pub is_mixed: bool,
}

/// Bulk usually makes way for traffic that cannot slow down. These are the rates of bulk that does not, because
/// of its priority or its tenant.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Unyielding {
    /// Bulk of high priority, as far as it is within the share that goes first.
    pub to_any: Rate,
    /// The rest of the bulk above low priority, if low-priority traffic that cannot slow down is being lost behind it.
    pub to_low: Rate,
}

impl Unyielding {
    pub fn total(self) -> Rate {
        self.to_any + self.to_low
    }
}

/// A running flow that enters the overlay at this node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Flow {
    pub dest: NodeId,
    pub id: FlowId,
    /// The path that its last packet took.
    pub path: PathId,
    /// Its rate over the last second or so, or since it began. Packets are sized as in [`Count`].
    pub rate: Rate,
    /// When its first packet was sent. See [`Self::LEAST_METERED`].
    pub began: Time,
    /// It is TCP or QUIC, so it slows down when it is held back.
    pub elastic: bool,
    pub priority: Priority,
    /// Its class asks for its losses to be repaired. The rate leaves out its repair packets.
    pub protected: bool,
    /// Flows of different rules are never counted together.
    pub rule: RuleId,
    /// Its largest packet, sized as in [`Count`].
    pub largest: u16,
    /// Set if `rate` tells too little of what it needs. An elastic flow has none, since it adapts its bursts to the line.
    pub bursts: Option<Bursts>,
    /// `None` if it stands for many flows.
    pub services: Option<Services>,
}

impl Flow {
    /// A flow's first packets are spread over this long, so a younger flow's rate may be far too low.
    pub const LEAST_METERED: Span = Span::millis(100);

    pub(crate) fn kinds(&self) -> impl Iterator<Item = FlowKind> + use<> {
        [FlowKind::Single(self.id)].into_iter().chain(FlowKind::all_of(self.priority, self.services))
    }

    /// Its packets a second, were they all as large as the largest.
    pub(crate) fn packet_rate(&self) -> f64 {
        self.rate / f64::from(self.largest.max(1))
    }

    /// The room that it needs, its bursts included.
    pub fn peak(&self) -> Rate {
        self.bursts.map_or(self.rate, |it| it.highest.max(self.rate))
    }

    /// The rate that a line needs for the bursts that it sends again and again, or zero.
    pub fn recurring_peak(&self) -> Rate {
        self.bursts.map_or(0.0, |it| it.recurring)
    }
}

/// The rates that a line needs to pass a flow's bursts of the last 20 to 30 s.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bursts {
    pub highest: Rate,
    /// What it has needed more than once, as a rule seconds apart.
    pub recurring: Rate,
    /// What the highest needs of a line that queues it for [`Self::QUEUED_AT_MOST`].
    pub if_deep: Rate,
}

impl Bursts {
    /// A line passes a burst if it has to queue it for no longer than this.
    pub const QUEUED_FOR: Span = Span::millis(50);
    /// Many lines queue one for this long. Only trying shows which.
    pub const QUEUED_AT_MOST: Span = Span::millis(200);
}

/// The flows that entered the overlay at this node, took one path, and have ended in the last ten seconds or so.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ended {
    pub dest: NodeId,
    pub path: PathId,
    pub flows: u32,
    /// The sum of the rates that they had at their last packets.
    pub rate: Rate,
    /// When the last of them ended.
    pub at: Time,
    /// A flow that has paused before has probably only paused again. It is given here, and is counted with no other.
    pub paused: Option<Flow>,
}

/// The traffic that one ingress, which may be this node, offers to a link for one destination at one priority.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sender {
    pub ingress: NodeId,
    pub dest: NodeId,
    pub priority: Priority,
    /// These are the repair packets of protected flows, which are counted apart from the originals.
    pub repair: bool,
    /// Measured in the same way as [`Flow::rate`].
    pub rate: Rate,
    /// When its first packet was offered to the link.
    pub began: Time,
}

/// The number of packets read from tunnels, control included, and the total time that they lay in the socket
/// before a forwarding thread ran. Time spent behind other packets is left out, since our own load causes it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waited {
    pub packets: u64,
    pub micros: u64,
    /// The sum of half the square of each stall's length in microseconds. In a stall there is something to read, and
    /// no thread runs to read it. Divided by the time that has passed, this is the mean wait of a packet that comes at
    /// random, as a thin flow's do. Most of TCP's come just after a stall, and wait for nothing.
    pub stalls: u64,
    /// How often the node was found so far behind that it was dropping data unread.
    pub overruns: u64,
}

/// Read access to the forwarding plane's counters.
pub trait Meter {
    /// Data that has gone into the link, including any that the socket or the tunnel then dropped.
    fn sent(&self, link: LinkId) -> Count;

    /// The bytes of [`Self::sent`] that were repair packets.
    fn repair_sent(&self, _: LinkId) -> u64 {
        0
    }

    /// The counts of the link's queue in the node. The core asks only about a link that is paced, or is about to be.
    fn queued(&self, _: LinkId) -> Queued {
        Queued::default()
    }

    /// Data received from the link that [`Table::admits`](crate::Table::admits) let in.
    fn received(&self, link: LinkId) -> Count;

    /// The length of the datagram that a [`Count`] would size as `counted` bytes on this link. It is never
    /// more than the longest datagram that has been sent there.
    fn datagram_length(&self, _: LinkId, counted: usize) -> usize {
        counted.saturating_sub(OUTER_HEADERS)
    }

    /// The largest packet, sized as in [`Count`], that the link carries, if it has been found to drop larger ones.
    fn fits(&self, _: LinkId) -> Option<u16> {
        None
    }

    fn waited(&self) -> Waited {
        Waited::default()
    }

    /// Whether the node's [stand-in](crate::Router::hear_stand_in), if it has one, can send on this link.
    fn takes_stand_in(&self, _: LinkId) -> bool {
        true
    }

    /// Whether the [`Waited::overruns`] of the last [`OVERRUN_TOLD_FOR`] may have cost this link any data.
    fn may_have_shed(&self, _: LinkId) -> bool {
        true
    }

    /// The running flows, in any order. Many light ones may be counted together, and are then moved as one.
    fn flows(&self) -> Vec<Flow> {
        Vec::new()
    }

    /// Whether any of this node's flows could be protected. Only then are new flows looked for promptly.
    fn protects(&self) -> bool {
        false
    }

    /// Whether any of this node's flows could have high priority. Only then does it ask what would make way for them.
    fn has_high_class(&self) -> bool {
        false
    }

    /// The flows that have ended lately, in any order. Many were too short ever to show in [`Self::flows`].
    fn ended(&self) -> Vec<Ended> {
        Vec::new()
    }

    /// The senders whose traffic is offered to the link, in any order. Some light ones may be missing.
    fn senders(&self, _: LinkId) -> Vec<Sender> {
        Vec::new()
    }

    /// Each link's senders that send in bursts or have just stopped, with their [`Bursts::highest`] as the rate.
    fn bursty_senders(&self) -> Vec<(LinkId, Sender)> {
        Vec::new()
    }

    /// Without these counts the node checks no path from end to end, and answers no other node's checks.
    fn streams(&self) -> Option<&dyn StreamMeter> {
        None
    }
}

/// The meter of a node that carries no traffic.
pub struct NoTraffic;

impl Meter for NoTraffic {
    fn sent(&self, _: LinkId) -> Count {
        Count::default()
    }

    fn received(&self, _: LinkId) -> Count {
        Count::default()
    }
}

/// What was true when a control packet reached the socket, however much later the core is given it.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub at: Time,
    /// [`Meter::received`] for the link, counting exactly the data that came in ahead of this packet.
    pub data: Count,
}
