//! The header in front of every data packet on a tunnel. `docs/wire/data-format.md` gives the layout.
//!
//! A relay takes one waypoint off as it joins the trail, so a packet is as large all along a detour as it would be on
//! the last hop of a path of that length. The priority and the path label share one byte, and only options add to the
//! size. With that byte zero, the header is the one that version 0.3.0 knows.

use neap_core::{EpochTag, LinkId, NodeId, PathLabel, Priority};

use crate::{Malformed, Options};

/// The first byte is this plus the number of waypoints.
const DATA: u8 = 0x80;
const FIXED: usize = 9;
/// The second byte has this flag, then two bits of priority, and the path label in the lowest five.
const HAS_OPTIONS: u8 = 0x80;
const PRIORITY_SHIFT: u8 = 5;

/// All of the header but the trail and the waypoints. A relay changes only the tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header<'a> {
    pub tag: EpochTag,
    pub dest: NodeId,
    pub priority: Priority,
    pub path: PathLabel,
    pub options: Options<'a>,
}

impl Header<'_> {
    /// A header that any neighbour can read, whatever its capabilities.
    pub const fn basic(tag: EpochTag, dest: NodeId) -> Self {
        Self { tag, dest, priority: Priority::Normal, path: PathLabel::UNKNOWN, options: Options::NONE }
    }

    /// Whether the packet only tests a path. Its label and its options both say so, and either is enough, since a host
    /// would take its contents for the sender's.
    #[inline]
    pub(crate) fn is_test(self) -> bool {
        self.path == PathLabel::TEST || self.options.is_test()
    }

    /// The size of a header with this many nodes and waypoints together, and no options.
    pub const fn size(entries: usize) -> usize {
        FIXED + 2 * entries
    }

    /// Appends the header to `out`, with `sender` added to the trail.
    ///
    /// # Panics
    /// If the trail [is full](Trail::is_full), or there are over [`Waypoints::MOST`].
    pub fn encode(self, trail: Trail<'_>, sender: NodeId, waypoints: Waypoints<'_>, out: &mut Vec<u8>) {
        let nodes = u8::try_from(trail.len() + 1).expect("the trail has room");
        let ([t0, t1, t2, t3], [d0, d1]) = (self.tag.0.to_be_bytes(), self.dest.0.to_be_bytes());
        assert!(waypoints.len() <= Waypoints::MOST);
        let first = DATA + waypoints.len() as u8;
        let flag = if self.options.is_empty() { 0 } else { HAS_OPTIONS };
        let second = flag | self.priority.bits() << PRIORITY_SHIFT | self.path.bits();
        out.extend_from_slice(&[first, second, t0, t1, t2, t3, d0, d1, nodes]);
        out.extend_from_slice(trail.0.as_flattened());
        out.extend_from_slice(&sender.0.to_be_bytes());
        match waypoints {
            Waypoints::Chosen(links) => out.extend(links.iter().flat_map(|link| link.0.to_be_bytes())),
            Waypoints::Carried(links) => out.extend_from_slice(links.as_flattened()),
        }
        if !self.options.is_empty() {
            out.push(self.options.bytes().len() as u8);
            out.extend_from_slice(self.options.bytes());
        }
    }
}

/// The nodes that a packet has visited, the ingress first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Trail<'a>(&'a [[u8; 2]]);

impl Trail<'_> {
    pub fn len(self) -> usize {
        self.0.len()
    }

    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// No TTL lets a packet go further than this.
    pub fn is_full(self) -> bool {
        self.len() >= usize::from(u8::MAX)
    }

    pub fn nodes(self) -> impl Iterator<Item = NodeId> + Clone {
        self.0.iter().map(|&id| NodeId(u16::from_be_bytes(id)))
    }
}

/// What is left of a packet's detour: for each node to come, that node's number for the link to take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waypoints<'a> {
    /// At the ingress.
    Chosen(&'a [LinkId]),
    /// At a relay.
    Carried(&'a [[u8; 2]]),
}

impl Waypoints<'_> {
    pub const NONE: Self = Self::Carried(&[]);
    /// The most that a header holds.
    pub const MOST: usize = 63;

    pub fn first(self) -> Option<LinkId> {
        Some(self.split_first()?.0)
    }

    /// The next link, and the waypoints after it.
    pub fn split_first(self) -> Option<(LinkId, Self)> {
        match self {
            Self::Chosen([next, rest @ ..]) => Some((*next, Self::Chosen(rest))),
            Self::Carried([next, rest @ ..]) => {
                Some((LinkId(u16::from_be_bytes(*next)), Self::Carried(rest)))
            }
            _ => None,
        }
    }

    pub fn len(self) -> usize {
        match self {
            Self::Chosen(links) => links.len(),
            Self::Carried(links) => links.len(),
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
    /// Never empty, so a neighbour's packet cannot pass for one that starts here.
    pub trail: Trail<'a>,
    pub waypoints: Waypoints<'a>,
    pub inner: &'a mut [u8],
}

impl<'a> DataPacket<'a> {
    pub fn parse(datagram: &'a mut [u8]) -> Result<Self, Malformed> {
        let (fixed, rest) = datagram.split_first_chunk_mut::<FIXED>().ok_or(Malformed::Truncated)?;
        let [first, second, t0, t1, t2, t3, d0, d1, nodes] = *fixed;
        let (nodes, waypoints) = (usize::from(nodes), usize::from(first.wrapping_sub(DATA)));
        if waypoints > Waypoints::MOST {
            return Err(Malformed::Version);
        }
        if nodes == 0 {
            return Err(Malformed::NoTrail);
        }
        let (entries, rest) =
            rest.split_at_mut_checked(2 * (nodes + waypoints)).ok_or(Malformed::Truncated)?;
        let (trail, waypoints) = entries.as_chunks().0.split_at(nodes);
        let (options, inner) = if second & HAS_OPTIONS == 0 {
            (Options::NONE, rest)
        } else {
            let (&mut length, rest) = rest.split_first_mut().ok_or(Malformed::Truncated)?;
            let (options, inner) = rest.split_at_mut_checked(length.into()).ok_or(Malformed::Truncated)?;
            (Options::parse(options)?, inner)
        };
        let header = Header {
            tag: EpochTag(u32::from_be_bytes([t0, t1, t2, t3])),
            dest: NodeId(u16::from_be_bytes([d0, d1])),
            priority: Priority::from_bits(second >> PRIORITY_SHIFT),
            path: PathLabel::from_bits(second),
            options,
        };
        Ok(Self { header, trail: Trail(trail), waypoints: Waypoints::Carried(waypoints), inner })
    }
}
