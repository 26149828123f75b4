//! Reads and writes the whole header of a data packet, in the daemon's own types. [`neap_header`] has the layout.

use std::num::NonZeroU16;

use neap_core::{EpochTag, LinkId, NodeId, PathLabel, Priority};
use neap_header::{EMPTY_SLOT, Fields, Fixed, FlowLabel, LARGE_TTL, Rule, WORD};

use crate::malformed::Malformed;
use crate::options::Options;

/// As much of an epoch's tag as a data packet carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShortTag(pub u16);

impl From<EpochTag> for ShortTag {
    fn from(tag: EpochTag) -> Self {
        Self(tag.0 as u16)
    }
}

/// All of the header but the trail and the slots. A relay changes only the tag, and the ECN field if the packet is marked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header<'a> {
    pub tag: ShortTag,
    pub dest: NodeId,
    pub priority: Priority,
    pub path: PathLabel,
    /// The DSCP and ECN.
    pub tos: u8,
    /// The TTL at the ingress. It arrives as at most [`LARGE_TTL`].
    pub ttl: u8,
    pub rule: Rule,
    pub flow: FlowLabel,
    /// The number of the packet's tenant.
    pub tenant: Option<NonZeroU16>,
    pub options: Options<'a>,
    /// Only the two ends can read the payload.
    pub is_sealed: bool,
}

impl Header<'_> {
    /// The header of a packet that is of no flow and no tenant, and may go anywhere.
    pub fn plain(dest: NodeId) -> Self {
        Self {
            tag: ShortTag::default(),
            dest,
            priority: Priority::Normal,
            path: PathLabel::UNKNOWN,
            tos: 0,
            ttl: LARGE_TTL,
            rule: Rule::AnyPath,
            flow: FlowLabel::default(),
            tenant: None,
            options: Options::NONE,
            is_sealed: false,
        }
    }

    /// Whether the packet only tests a path. Its label and its options both say so, and either is enough, since a host
    /// would take its contents for the sender's.
    #[inline]
    pub(crate) fn is_test(&self) -> bool {
        self.path == PathLabel::TEST || self.options.is_test()
    }

    /// Its size with this many slots, used or not.
    #[inline]
    pub fn size(&self, slots: usize) -> usize {
        Fixed::SIZE + WORD * (slots + usize::from(self.tenant.is_some())) + self.options.size()
    }

    /// Appends the header to `out`, as a node sends it that the packet has reached by this `trail`.
    ///
    /// # Panics
    /// If the trail has 255 nodes, or there are over [`Slots::MOST`].
    #[inline]
    pub fn encode(&self, trail: Trail<'_>, slots: Slots<'_>, out: &mut Vec<u8>) {
        assert!(slots.len() <= Slots::MOST);
        let fixed = Fixed::new(Fields {
            label: self.path.bits(),
            tag: self.tag.0,
            tos: self.tos,
            priority: self.priority.bits(),
            ttl: self.ttl,
            dest: self.dest.0,
            rule: self.rule,
            flow: self.flow,
            visited: u8::try_from(trail.len() + 1).expect("the trail has room"),
            slots_ahead: slots.len() as u8,
            has_tenant: self.tenant.is_some(),
            has_options: !self.options.is_empty(),
            is_sealed: self.is_sealed,
        });
        out.extend_from_slice(&fixed.bytes());
        trail.encode(out);
        match slots {
            Slots::Chosen(links) => out.extend(links.iter().flat_map(|link| link.0.to_be_bytes())),
            Slots::Carried(slots) => out.extend_from_slice(slots.as_flattened()),
            Slots::Empty(count) => (0..count).for_each(|_| out.extend_from_slice(&EMPTY_SLOT.to_be_bytes())),
        }
        if let Some(tenant) = self.tenant {
            out.extend_from_slice(&tenant.get().to_be_bytes());
        }
        self.options.encode(out);
    }
}

/// The nodes that a packet visited before it came to this one, the ingress first. It is empty only at the ingress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Trail<'a> {
    listed: &'a [[u8; 2]],
    /// The neighbour that sent the packet, which the header does not list yet.
    sender: Option<NodeId>,
}

impl<'a> Trail<'a> {
    #[inline]
    pub fn new(listed: &'a [[u8; 2]], sender: NodeId) -> Self {
        Self { listed, sender: Some(sender) }
    }

    #[inline]
    pub fn len(self) -> usize {
        self.listed.len() + usize::from(self.sender.is_some())
    }

    pub fn is_empty(self) -> bool {
        self.sender.is_none()
    }

    #[inline]
    pub fn nodes(self) -> impl Iterator<Item = NodeId> + Clone {
        self.listed.iter().map(|&id| NodeId(u16::from_be_bytes(id))).chain(self.sender)
    }

    #[inline]
    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        if let Some(sender) = self.sender {
            out.extend_from_slice(self.listed.as_flattened());
            out.extend_from_slice(&sender.0.to_be_bytes());
        }
    }
}

/// The slots that lie ahead of a packet. Each is a *waypoint*, which is a relay's own number for the link to take, or is
/// empty, and only keeps room for the trail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slots<'a> {
    /// Waypoints that this node has chosen.
    Chosen(&'a [LinkId]),
    /// Slots as they arrived.
    Carried(&'a [[u8; 2]]),
    Empty(usize),
}

impl Slots<'_> {
    pub const NONE: Self = Self::Empty(0);
    /// The most that a header holds.
    pub const MOST: usize = neap_header::MOST_AHEAD;

    /// The first slot's waypoint if it has one, and the slots after it.
    #[inline]
    pub fn split_first(self) -> Option<(Option<LinkId>, Self)> {
        Some(match self {
            Self::Chosen(links) => {
                links.split_first().map(|(&next, rest)| (Some(next), Self::Chosen(rest)))?
            }
            Self::Carried(slots) => {
                let (&next, rest) = slots.split_first()?;
                (
                    Some(u16::from_be_bytes(next)).filter(|&it| it != EMPTY_SLOT).map(LinkId),
                    Self::Carried(rest),
                )
            }
            Self::Empty(count) => (None, Self::Empty(count.checked_sub(1)?)),
        })
    }

    /// All slots as they are written.
    pub(crate) fn words(self) -> impl Iterator<Item = LinkId> {
        let all = std::iter::successors(self.split_first(), |(_, rest)| rest.split_first());
        all.map(|(link, _)| link.unwrap_or(LinkId(EMPTY_SLOT)))
    }

    /// The waypoints up to the first empty slot.
    pub fn waypoints(self) -> impl Iterator<Item = LinkId> + Clone {
        std::iter::successors(self.split_first(), |(_, rest)| rest.split_first()).map_while(|(link, _)| link)
    }

    #[inline]
    pub fn len(self) -> usize {
        match self {
            Self::Chosen(links) => links.len(),
            Self::Carried(slots) => slots.len(),
            Self::Empty(count) => count,
        }
    }

    pub fn is_empty(self) -> bool {
        self.len() == 0
    }
}

/// A data packet as it came off a tunnel.
#[derive(Debug, PartialEq, Eq)]
pub struct DataPacket<'a> {
    pub header: Header<'a>,
    /// The nodes before the sender.
    listed: &'a [[u8; 2]],
    pub slots: Slots<'a>,
    /// The IP packet, with the TTL and the ECN field that it had at the ingress.
    pub inner: &'a mut [u8],
}

impl<'a> DataPacket<'a> {
    #[inline]
    pub fn parse(datagram: &'a mut [u8]) -> Result<Self, Malformed> {
        let fixed =
            Fixed::read(*datagram.first_chunk().ok_or(Malformed::Truncated)?).ok_or(Malformed::Version)?;
        let (head, rest) =
            datagram.split_at_mut_checked(fixed.options_offset()).ok_or(Malformed::Truncated)?;
        let (listed, ahead) = head[Fixed::SIZE..].as_chunks().0.split_at(usize::from(fixed.visited()) - 1);
        let (slots, tenant) = ahead.split_at(fixed.slots_ahead().into());
        let (options, inner) = Options::split_off(fixed.has_options(), rest)?;
        let header = Header {
            tag: ShortTag(fixed.tag()),
            dest: NodeId(fixed.dest()),
            priority: Priority::from_bits(fixed.priority()),
            path: PathLabel::from_bits(fixed.label()),
            tos: fixed.tos(),
            ttl: fixed.ttl(),
            rule: fixed.rule(),
            flow: fixed.flow(),
            tenant: tenant.first().and_then(|&number| NonZeroU16::new(u16::from_be_bytes(number))),
            options,
            is_sealed: fixed.is_sealed(),
        };
        Ok(Self { header, listed, slots: Slots::Carried(slots), inner })
    }

    /// Its trail, if this neighbour has sent it.
    #[inline]
    pub fn trail(&self, sender: NodeId) -> Trail<'a> {
        Trail::new(self.listed, sender)
    }

    /// The node at which it came into the network, if this neighbour has sent it.
    #[inline]
    pub fn ingress(&self, sender: NodeId) -> NodeId {
        self.listed.first().map_or(sender, |&id| NodeId(u16::from_be_bytes(id)))
    }

    /// The node that this relay must send it to, if it is bound. See [`Fixed::next_node_offset`].
    #[inline]
    pub fn next_node(&self) -> NodeId {
        match (self.slots, self.slots.len().checked_sub(self.listed.len() + 1)) {
            (Slots::Carried(slots), Some(before @ 1..)) => NodeId(u16::from_be_bytes(slots[before])),
            _ => self.header.dest,
        }
    }

    /// How many nodes have relayed it.
    #[inline]
    pub fn relays(&self) -> u8 {
        self.listed.len() as u8
    }

    /// The same packet, for this node to send on that link in place of the one that its slots name.
    pub fn by_way_of(self, link: &'a [LinkId]) -> Self {
        Self { slots: Slots::Chosen(link), ..self }
    }
}

/// A data packet's options and what follows them. Unlike [`DataPacket::parse`], this reads any version's layout.
#[inline]
pub fn contents(datagram: &mut [u8]) -> Result<(Options<'_>, &mut [u8]), Malformed> {
    let &[first, second, .., visited] = datagram.first_chunk::<9>().ok_or(Malformed::Truncated)?;
    if !neap_header::is_data(first) {
        return Err(Malformed::Version);
    }
    let rest = datagram.get_mut(neap_header::options_offset(first, visited)..).ok_or(Malformed::Truncated)?;
    Options::split_off(second & 0x80 != 0, rest)
}
