//! The worst that a tunnel or a host showed over a stretch of time. The history keeps these whether they are bad or not.

use std::collections::BTreeSet;
use std::net::IpAddr;

use neap_packet::RefusedFlows;
use serde::{Deserialize, Serialize};

/// From this much added delay on, a reading counts as a trouble. Less is common on a busy host.
const TROUBLING_MS: f64 = 20.0;
pub const TROUBLING_LOSS: f64 = 0.001;
/// From about this share of its capacity, a tunnel's owner asks traffic to leave.
pub const FULL: f64 = 0.92;

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn greater(a: Option<f64>, b: Option<f64>) -> Option<f64> {
    a.into_iter().chain(b).reduce(f64::max)
}

/// Loss and load are those of the direction in which the node sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct TunnelReading {
    /// The longest round trip of any hello, if one was answered.
    #[serde(skip_serializing_if = "is_default")]
    pub round_trip_ms: Option<f64>,
    /// The most by which a round trip exceeded the least of its time.
    #[serde(skip_serializing_if = "is_default")]
    pub excess_ms: f64,
    /// The datagrams of data that were offered to the tunnel.
    pub packets: u64,
    /// Those that did not arrive, or that this node's queue for the tunnel dropped.
    #[serde(skip_serializing_if = "is_default")]
    pub lost: u64,
    /// The share of them that was lost, 0 to 1. A summary has that of its worst part.
    #[serde(skip_serializing_if = "is_default")]
    pub loss: f64,
    /// The highest load, bulk included.
    pub mbit: f64,
    /// The highest load over capacity, of the tunnel or its uplink, if a capacity was known.
    #[serde(skip_serializing_if = "is_default")]
    pub fullness: Option<f64>,
    #[serde(skip_serializing_if = "is_default")]
    pub drained: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct HostReading {
    /// The longest that packets waited to be read.
    #[serde(skip_serializing_if = "is_default")]
    pub wait_ms: f64,
    /// The highest lasting wait, which routing counts against the host.
    #[serde(skip_serializing_if = "is_default")]
    pub host_delay_ms: f64,
    /// The packets of any traffic that the host dropped, as when it could not keep up, or refused their source.
    #[serde(skip_serializing_if = "is_default")]
    pub dropped: u64,
    /// Those of them that it refused for their addresses or their rules about paths, which is no fault of the host's.
    #[serde(skip_serializing_if = "is_default")]
    pub refused: u64,
    /// The sources and destinations of all of those, unless they are too many or not known.
    #[serde(skip_serializing_if = "is_default")]
    pub refused_flows: Option<BTreeSet<[IpAddr; 2]>>,
    #[serde(skip_serializing_if = "is_default")]
    pub drained: bool,
}

impl TunnelReading {
    pub fn merge(self, other: Self) -> Self {
        Self {
            round_trip_ms: greater(self.round_trip_ms, other.round_trip_ms),
            excess_ms: self.excess_ms.max(other.excess_ms),
            packets: self.packets.saturating_add(other.packets),
            lost: self.lost.saturating_add(other.lost),
            loss: self.loss.max(other.loss),
            mbit: self.mbit.max(other.mbit),
            fullness: greater(self.fullness, other.fullness),
            drained: self.drained || other.drained,
        }
    }

    pub fn is_slow(&self) -> bool {
        self.excess_ms >= TROUBLING_MS
    }

    pub fn is_lossy(&self) -> bool {
        self.loss >= TROUBLING_LOSS
    }

    pub fn is_full(&self) -> bool {
        self.fullness >= Some(FULL)
    }

    pub fn is_trouble(&self) -> bool {
        self.is_slow() || self.is_lossy() || self.is_full() || self.drained
    }
}

impl HostReading {
    pub fn merge(&self, other: &Self) -> Self {
        let flows = |it: &Self| it.refused_flows.clone().or_else(|| (it.refused == 0).then(BTreeSet::new));
        let flows = flows(self).zip(flows(other)).map(|(ours, theirs)| &ours | &theirs);
        Self {
            wait_ms: self.wait_ms.max(other.wait_ms),
            host_delay_ms: self.host_delay_ms.max(other.host_delay_ms),
            dropped: self.dropped.saturating_add(other.dropped),
            refused: self.refused.saturating_add(other.refused),
            refused_flows: flows.filter(|it| (1..=RefusedFlows::MOST).contains(&it.len())),
            drained: self.drained || other.drained,
        }
    }

    /// Leaves out the refusals if none of them was of a packet from or to this address.
    pub fn narrow_to(&mut self, address: IpAddr) {
        self.refused_flows.iter_mut().for_each(|flows| flows.retain(|it| it.contains(&address)));
        if self.refused_flows.take_if(|it| it.is_empty()).is_some() {
            self.dropped = self.dropped.saturating_sub(std::mem::take(&mut self.refused));
        }
    }

    pub fn is_slow(&self) -> bool {
        self.wait_ms >= TROUBLING_MS || self.host_delay_ms > 0.0
    }

    pub fn is_trouble(&self) -> bool {
        self.is_slow() || self.dropped > 0 || self.drained
    }
}
