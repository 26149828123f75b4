//! Identifiers and quantities, each with a type of its own.

use std::fmt;
use std::ops::{Add, AddAssign, Div, Index, IndexMut, Mul, Sub};

use serde::{Deserialize, Serialize};

/// A node's number, unique in the network. Zero is never a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One of this node's tunnels. Links are numbered from zero, and a removed link's number is used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinkId(pub u16);

impl LinkId {
    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

/// Tells apart the flows from one ingress to one destination: a hash of their addresses, protocol and ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FlowId(pub u32);

impl FlowId {
    /// So many of the lowest ids are those of *buckets*, each of which stands for many flows that found the flow table
    /// crowded.
    pub const BUCKET_IDS: u32 = 1 << 16;

    pub fn is_bucket(self) -> bool {
        self.0 < Self::BUCKET_IDS
    }
}

/// One of an ingress's paths to a destination. A number is not used again until the numbers wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PathId(pub u16);

impl PathId {
    /// The distance vector's path, which goes wherever each node's next hop leads.
    pub const VECTOR: Self = Self(0);

    /// The label on the path's packets. Detours whose numbers differ by 29 share one.
    pub const fn label(self) -> PathLabel {
        PathLabel(if self.0 == 0 { 1 } else { 2 + (self.0 % 29) as u8 })
    }
}

/// Five bits of a data packet that say which of its ingress's paths it was sent on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PathLabel(u8);

impl PathLabel {
    /// The label of a packet that a node of version 0.3.0 has sent or relayed.
    pub const UNKNOWN: Self = Self(0);
    /// The label of the packets of a [`PathTest`](crate::PathTest).
    pub const TEST: Self = Self(31);

    /// Takes the lowest five bits.
    pub const fn from_bits(bits: u8) -> Self {
        Self(bits & 0x1f)
    }

    pub const fn bits(self) -> u8 {
        self.0
    }
}

/// How a packet ranks in queues. The ingress decides it, and relays read it from the header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    Low,
    #[default]
    Normal,
    High,
}

impl Priority {
    pub const ALL: [Self; 3] = [Self::Low, Self::Normal, Self::High];

    /// Takes the lowest two bits. The value 3 is reserved, and read as normal.
    pub const fn from_bits(bits: u8) -> Self {
        match bits & 3 {
            1 => Self::High,
            2 => Self::Low,
            _ => Self::Normal,
        }
    }

    pub const fn bits(self) -> u8 {
        match self {
            Self::Normal => 0,
            Self::High => 1,
            Self::Low => 2,
        }
    }
}

/// Names a link's epoch, which is one spell from a handshake to a failure, in the packets that travel inside
/// it. Each direction has its own tag, made from both ends' nonces. It is never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct EpochTag(pub u32);

/// A reading of this node's monotonic clock, in microseconds from any origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    pub const NEVER: Self = Self(u64::MAX);
}

/// A length of time in microseconds. Arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span(pub u64);

impl Span {
    pub const ZERO: Self = Self(0);

    pub const fn millis(ms: u64) -> Self {
        Self(ms * 1_000)
    }

    pub const fn secs(s: u64) -> Self {
        Self(s * 1_000_000)
    }

    pub fn from_secs(seconds: f64) -> Self {
        Self((seconds * 1e6) as u64)
    }

    pub fn as_secs(self) -> f64 {
        self.0 as f64 / 1e6
    }
}

impl Add<Span> for Time {
    type Output = Time;
    fn add(self, span: Span) -> Time {
        Time(self.0.saturating_add(span.0))
    }
}

impl AddAssign<Span> for Time {
    fn add_assign(&mut self, span: Span) {
        *self = *self + span;
    }
}

impl Sub<Span> for Time {
    type Output = Time;
    fn sub(self, span: Span) -> Time {
        Time(self.0.saturating_sub(span.0))
    }
}

impl Sub for Time {
    type Output = Span;
    fn sub(self, earlier: Time) -> Span {
        Span(self.0.saturating_sub(earlier.0))
    }
}

impl Add for Span {
    type Output = Span;
    fn add(self, other: Span) -> Span {
        Span(self.0.saturating_add(other.0))
    }
}

impl Sub for Span {
    type Output = Span;
    fn sub(self, other: Span) -> Span {
        Span(self.0.saturating_sub(other.0))
    }
}

impl Mul<u64> for Span {
    type Output = Span;
    fn mul(self, factor: u64) -> Span {
        Span(self.0.saturating_mul(factor))
    }
}

impl Div<u64> for Span {
    type Output = Span;
    fn div(self, divisor: u64) -> Span {
        Span(self.0 / divisor)
    }
}

/// The cost of a link or the sum of costs along a path, in microseconds. Addition saturates at infinity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Metric(pub u32);

impl Metric {
    pub const ZERO: Self = Self(0);
    /// No route. Announcing it is a retraction.
    pub const INFINITE: Self = Self(u32::MAX);
    /// Where sums end, so that no number of penalties takes a route away. It is a whole number of last resorts.
    const WORST: Self = Self(4_290_000_000);

    pub fn is_finite(self) -> bool {
        self != Self::INFINITE
    }

    /// Adds `skew_us` microseconds, which may be negative. An infinite metric stays infinite.
    pub fn skewed(self, skew_us: i32) -> Self {
        if self.is_finite() { Self(self.0.saturating_add_signed(skew_us)) } else { self }
    }
}

impl From<Span> for Metric {
    fn from(span: Span) -> Self {
        Self(u32::try_from(span.0).unwrap_or(u32::MAX))
    }
}

impl Add for Metric {
    type Output = Metric;
    fn add(self, other: Metric) -> Metric {
        let is_finite = self.is_finite() && other.is_finite();
        if is_finite { Metric(self.0.saturating_add(other.0)).min(Self::WORST) } else { Self::INFINITE }
    }
}

impl Sub for Metric {
    type Output = Metric;
    fn sub(self, other: Metric) -> Metric {
        Metric(self.0.saturating_sub(other.0))
    }
}

/// Bytes per second.
pub type Rate = f64;

/// One value for each [`Priority`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ByPriority<T> {
    pub high: T,
    pub normal: T,
    pub low: T,
}

impl<T> ByPriority<T> {
    pub fn from_fn(mut value: impl FnMut(Priority) -> T) -> Self {
        Self { high: value(Priority::High), normal: value(Priority::Normal), low: value(Priority::Low) }
    }

    /// The highest comes first.
    pub fn iter(&self) -> impl Iterator<Item = (Priority, &T)> {
        [(Priority::High, &self.high), (Priority::Normal, &self.normal), (Priority::Low, &self.low)]
            .into_iter()
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        [&self.high, &self.normal, &self.low].into_iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        [&mut self.high, &mut self.normal, &mut self.low].into_iter()
    }
}

impl<T> Index<Priority> for ByPriority<T> {
    type Output = T;
    fn index(&self, priority: Priority) -> &T {
        match priority {
            Priority::High => &self.high,
            Priority::Normal => &self.normal,
            Priority::Low => &self.low,
        }
    }
}

impl<T> IndexMut<Priority> for ByPriority<T> {
    fn index_mut(&mut self, priority: Priority) -> &mut T {
        match priority {
            Priority::High => &mut self.high,
            Priority::Normal => &mut self.normal,
            Priority::Low => &mut self.low,
        }
    }
}

impl fmt::Display for Priority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(ByPriority { high: "high", normal: "normal", low: "low" }[*self])
    }
}
