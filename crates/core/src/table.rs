//! The forwarding table and the decision made for every data packet.
//!
//! Loop freedom rests on one rule here: a packet is never sent to a node on its trail. The rule needs no
//! timing and no agreement between nodes.

use std::sync::Arc;

use crate::{BUCKETS, Bucket, EpochTag, LinkId, NodeId, Rate};

/// Where each bucket of a destination's traffic goes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum NextHops {
    One(LinkId),
    Split(Arc<[LinkId; BUCKETS]>),
}

impl NextHops {
    pub fn from_buckets(links: [LinkId; BUCKETS]) -> Self {
        if links.iter().all(|&link| link == links[0]) {
            Self::One(links[0])
        } else {
            Self::Split(links.into())
        }
    }

    pub fn link(&self, bucket: Bucket) -> LinkId {
        match self {
            Self::One(link) => *link,
            Self::Split(links) => links[bucket.index()],
        }
    }

    pub fn to_buckets(&self) -> [LinkId; BUCKETS] {
        match self {
            Self::One(link) => [*link; BUCKETS],
            Self::Split(links) => **links,
        }
    }

    /// These next hops, but with `buckets` sent on `link`.
    pub(crate) fn with(&self, buckets: u64, link: LinkId) -> Self {
        let links = self.to_buckets();
        Self::from_buckets(std::array::from_fn(
            |bucket| if buckets >> bucket & 1 == 1 { link } else { links[bucket] },
        ))
    }

    pub fn uses(&self, link: LinkId) -> bool {
        match self {
            Self::One(only) => *only == link,
            Self::Split(links) => links.contains(&link),
        }
    }

    /// A bit for every bucket that `link` carries.
    pub fn on(&self, link: LinkId) -> u64 {
        match self {
            Self::One(only) => {
                if *only == link {
                    u64::MAX
                } else {
                    0
                }
            }
            Self::Split(links) => (0..BUCKETS).fold(0, |mask, b| mask | u64::from(links[b] == link) << b),
        }
    }

    /// Each link in use, with a bit set for every bucket that it carries.
    pub fn shares(&self) -> impl Iterator<Item = (LinkId, u64)> + '_ {
        let mut left = u64::MAX;
        std::iter::from_fn(move || {
            if left == 0 {
                return None;
            }
            let link = self.link(Bucket::from_hash(left.trailing_zeros().into()));
            let share = (link, self.on(link));
            left &= !share.1;
            Some(share)
        })
    }
}

/// A link that is inside an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Port {
    pub neighbour: NodeId,
    /// The tag that the neighbour's packets must carry.
    pub inbound: EpochTag,
    /// The tag to put on packets for the neighbour.
    pub outbound: EpochTag,
}

/// What to do with a data packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// This node is the destination.
    Deliver,
    /// Add this node to the trail and send the packet on.
    Send {
        link: LinkId,
        tag: EpochTag,
    },
    NoRoute,
    /// The next hop is on the packet's trail.
    Revisit,
    /// This node has not yet heard its neighbours' tables, so it relays nothing.
    NoTransit,
}

const PAGE: usize = 64;
type Page = [Option<NextHops>; PAGE];

/// Everything that the forwarding decision needs. A clone is a cheap snapshot for other threads.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Table {
    me: NodeId,
    pub(crate) transit: bool,
    pub(crate) ports: Vec<Option<Port>>,
    /// In bytes a second, for each link up to the last that has been paced. Zero is no limit.
    paces: Vec<u64>,
    pages: Vec<Option<Arc<Page>>>,
    #[cfg(feature = "sabotage")]
    pub(crate) ignore_trail: bool,
}

impl Table {
    pub(crate) fn new(me: NodeId) -> Self {
        Self {
            me,
            transit: false,
            ports: Vec::new(),
            paces: Vec::new(),
            pages: Vec::new(),
            #[cfg(feature = "sabotage")]
            ignore_trail: false,
        }
    }

    pub fn me(&self) -> NodeId {
        self.me
    }

    /// Whether this node relays other nodes' packets.
    pub fn transit(&self) -> bool {
        self.transit
    }

    pub fn port(&self, link: LinkId) -> Option<Port> {
        *self.ports.get(link.index())?
    }

    /// The most data to let into the link, sized as in [`Count`](crate::Count). The rest waits in the node.
    pub fn pace(&self, link: LinkId) -> Option<Rate> {
        self.paces.get(link.index()).filter(|&&pace| pace != 0).map(|&pace| pace as Rate)
    }

    /// Says whether that is a change.
    pub(crate) fn set_pace(&mut self, link: LinkId, pace: Option<Rate>) -> bool {
        let pace = pace.map_or(0, |pace| (pace as u64).max(1));
        if pace != 0 && self.paces.len() <= link.index() {
            self.paces.resize(link.index() + 1, 0);
        }
        self.paces.get_mut(link.index()).is_some_and(|old| std::mem::replace(old, pace) != pace)
    }

    /// Whether a data packet with this tag belongs to the link's present epoch. Drop it if not.
    pub fn admits(&self, link: LinkId, tag: EpochTag) -> bool {
        self.port(link).is_some_and(|port| port.inbound == tag)
    }

    /// A link that is up, and leads to this neighbour.
    pub(crate) fn link_to(&self, neighbour: NodeId) -> Option<LinkId> {
        let index =
            self.ports.iter().position(|port| port.is_some_and(|port| port.neighbour == neighbour))?;
        Some(LinkId(index as u16))
    }

    pub fn next_hops(&self, dest: NodeId) -> Option<&NextHops> {
        let id = usize::from(dest.0);
        self.pages.get(id / PAGE)?.as_ref()?[id % PAGE].as_ref()
    }

    pub(crate) fn set_next_hops(&mut self, dest: NodeId, hops: Option<NextHops>) {
        let id = usize::from(dest.0);
        if self.pages.len() <= id / PAGE {
            self.pages.resize(id / PAGE + 1, None);
        }
        let page = self.pages[id / PAGE].get_or_insert_with(|| Arc::new([const { None }; PAGE]));
        Arc::make_mut(page)[id % PAGE] = hops;
    }

    /// Decides a packet's fate. `trail` lists the nodes that it visited before this one: none at the ingress.
    pub fn forward(&self, dest: NodeId, bucket: Bucket, trail: impl IntoIterator<Item = NodeId>) -> Verdict {
        if dest == self.me {
            return Verdict::Deliver;
        }
        let mut trail = trail.into_iter().peekable();
        if !self.transit && trail.peek().is_some() {
            return Verdict::NoTransit;
        }
        let Some(link) = self.next_hops(dest).map(|hops| hops.link(bucket)) else { return Verdict::NoRoute };
        let Some(port) = self.port(link) else { return Verdict::NoRoute };
        let revisit = trail.any(|node| node == port.neighbour);
        #[cfg(feature = "sabotage")]
        let revisit = revisit && !self.ignore_trail;
        if revisit { Verdict::Revisit } else { Verdict::Send { link, tag: port.outbound } }
    }
}
