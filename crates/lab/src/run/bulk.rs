//! Bulk flows: real TCP connections that send as fast as they can, up to the flow's rate.

use std::ops::Range;

use anyhow::{Result, ensure};
use neap_scenario::{FlowIx, FlowKind, Scenario};

use super::hosts;
use super::packet::find_segment;

/// A flow needs a listener and the two ends of its connection.
const OPEN_FILES: usize = 3;

/// The receivers' ports lie below those that the kernel picks for senders.
pub(super) const PORTS: Range<u16> = 10_000..32_000;

/// The scenario's bulk flows, in the order of their ports.
pub struct Bulk(pub Vec<FlowIx>);

impl Bulk {
    pub fn new(scenario: &Scenario) -> Result<Self> {
        let flows = (0..scenario.flows.len()).filter(|&flow| scenario.flows[flow].kind == FlowKind::Bulk);
        let flows: Vec<_> = flows.collect();
        ensure!(flows.len() <= PORTS.len(), "the lab has ports for at most {} bulk flows", PORTS.len());
        Ok(Self(flows))
    }

    pub fn open_files(&self) -> usize {
        OPEN_FILES * self.0.len()
    }

    /// The port that a bulk flow's receiver listens on.
    pub fn port(&self, flow: FlowIx) -> u16 {
        PORTS.start + self.0.partition_point(|&earlier| earlier < flow) as u16
    }

    /// The flow whose TCP segment a packet on a tunnel ends in.
    pub fn flow_of(&self, scenario: &Scenario, packet: &[u8]) -> Option<FlowIx> {
        self.0.first()?;
        let (address, port) = find_segment(packet)?;
        let flow = *self.0.get(usize::from(port.checked_sub(PORTS.start)?))?;
        (address == hosts::ends(scenario, &scenario.flows[flow])[1]).then_some(flow)
    }
}
