//! The two files that an operator writes: the plan of nodes, tunnels and traffic, and the list of faults.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::payload::{SMALLEST_BYTES, TRACER_BYTES};
use crate::time::{Micros, SECOND};

#[derive(Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    pub device: String,
    pub sealed_port: u16,
    pub port: u16,
}

impl Default for Settings {
    fn default() -> Self {
        Self { device: "neap0".into(), sealed_port: 6328, port: 6400 }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    pub overlay: Ipv4Addr,
    pub underlay: Ipv4Addr,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PlanFile {
    #[serde(default)]
    settings: Settings,
    node: Vec<Node>,
    tunnel: Vec<TunnelEntry>,
    udp: Vec<UdpEntry>,
    #[serde(default)]
    tcp: Vec<TcpEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TunnelEntry {
    a: String,
    b: String,
    #[serde(default)]
    tight: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UdpEntry {
    from: Option<Vec<String>>,
    to: Option<Vec<String>>,
    bytes: usize,
    per_second: u16,
    burst: Option<u8>,
    flows: Option<u8>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TcpEntry {
    from: String,
    to: String,
    mbit: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultFile {
    #[serde(default)]
    fault: Vec<FaultEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultEntry {
    what: String,
    from: f64,
    until: f64,
    #[serde(default)]
    down: Vec<String>,
    #[serde(default)]
    sides: Vec<Vec<String>>,
    #[serde(default)]
    busy: Vec<String>,
}

pub struct Tunnel {
    pub ends: [usize; 2],
    /// It may lack room, so no flow is blamed for avoiding it.
    pub tight: bool,
}

#[derive(Clone, Copy)]
pub struct Flow {
    pub from: usize,
    pub to: usize,
    /// Of the whole IP packet.
    pub bytes: usize,
    /// The time between bursts.
    pub period: Micros,
    pub burst: u8,
}

pub struct Stream {
    pub from: usize,
    pub to: usize,
    pub mbit: f64,
}

/// Nodes, flows and streams are known everywhere by their places in these lists.
pub struct Plan {
    pub settings: Settings,
    pub nodes: Vec<Node>,
    pub tunnels: Vec<Tunnel>,
    pub flows: Vec<Flow>,
    pub streams: Vec<Stream>,
}

pub struct Fault {
    pub what: String,
    /// From just before it was applied until just after it was undone.
    pub during: Range<Micros>,
    pub down: Vec<usize>,
    pub sides: Vec<Vec<usize>>,
    /// The nodes whose hosts were short of processor time.
    pub busy: Vec<usize>,
}

impl Fault {
    pub fn cuts(&self, [a, b]: [usize; 2]) -> bool {
        let side = |node| self.sides.iter().position(|side| side.contains(&node));
        self.down.contains(&a) || self.down.contains(&b) || side(a).zip(side(b)).is_some_and(|(a, b)| a != b)
    }
}

fn load<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let text = std::fs::read_to_string(path).map_err(Into::into);
    text.and_then(|text| parse(&text)).with_context(|| path.display().to_string())
}

impl Plan {
    pub fn read(path: &Path) -> Result<Self> {
        load(path, Self::parse)
    }

    pub fn parse(text: &str) -> Result<Self> {
        let PlanFile { settings, node: nodes, tunnel, udp, tcp } = toml::from_str(text)?;
        let mut plan = Self { settings, nodes, tunnels: vec![], flows: vec![], streams: vec![] };
        for (place, node) in plan.nodes.iter().enumerate() {
            let same =
                |n: &Node| n.name == node.name || n.overlay == node.overlay || n.underlay == node.underlay;
            ensure!(
                !plan.nodes[..place].iter().any(same),
                "node {:?} repeats a name or an address",
                node.name
            );
        }
        for TunnelEntry { a, b, tight } in tunnel {
            plan.tunnels.push(Tunnel { ends: [plan.index(&a)?, plan.index(&b)?], tight });
        }
        for entry in udp {
            plan.add_flows(entry)?;
        }
        for TcpEntry { from, to, mbit } in tcp {
            ensure!(mbit >= 0.01, "tcp.mbit must be at least 0.01");
            plan.streams.push(Stream { from: plan.index(&from)?, to: plan.index(&to)?, mbit });
        }
        Ok(plan)
    }

    fn add_flows(&mut self, entry: UdpEntry) -> Result<()> {
        let UdpEntry { bytes, per_second, .. } = entry;
        ensure!(
            (SMALLEST_BYTES..=9000).contains(&bytes) && !TRACER_BYTES.contains(&bytes),
            "udp.bytes must be {SMALLEST_BYTES} to {}, or {} to 9000: the sizes between mark tracers",
            TRACER_BYTES.start - 1,
            TRACER_BYTES.end
        );
        let (burst, flows) = (entry.burst.unwrap_or(1), entry.flows.unwrap_or(1));
        ensure!(per_second > 0 && burst > 0, "udp.per_second and udp.burst must be at least 1");
        let period = SECOND * i64::from(burst) / i64::from(per_second);
        let or_all = |names: Option<Vec<String>>| match names {
            Some(names) => self.indices(&names),
            None => Ok((0..self.nodes.len()).collect()),
        };
        let (senders, receivers) = (or_all(entry.from)?, or_all(entry.to)?);
        for from in senders {
            for &to in receivers.iter().filter(|&&to| to != from) {
                self.flows.extend((0..flows).map(|_| Flow { from, to, bytes, period, burst }));
            }
        }
        Ok(())
    }

    pub fn read_faults(&self, path: &Path) -> Result<Vec<Fault>> {
        load(path, |text| self.parse_faults(text))
    }

    pub fn parse_faults(&self, text: &str) -> Result<Vec<Fault>> {
        let resolve = |FaultEntry { what, from, until, down, sides, busy }| {
            ensure!(
                0.0 <= from && from <= until && until < 1e11,
                "{what:?} needs Unix seconds, `from` first"
            );
            let sides = sides.iter().map(|side| self.indices(side)).collect::<Result<_>>()?;
            let during = (from * 1e6) as Micros..(until * 1e6) as Micros;
            Ok(Fault { what, during, down: self.indices(&down)?, sides, busy: self.indices(&busy)? })
        };
        toml::from_str::<FaultFile>(text)?.fault.into_iter().map(resolve).collect()
    }

    pub fn index(&self, name: &str) -> Result<usize> {
        let place = self.nodes.iter().position(|node| node.name == name);
        place.with_context(|| format!("the plan has no [[node]] named {name:?}"))
    }

    fn indices(&self, names: &[String]) -> Result<Vec<usize>> {
        names.iter().map(|name| self.index(name)).collect()
    }

    pub fn neighbours(&self, node: usize) -> impl Iterator<Item = usize> {
        self.tunnels.iter().filter(move |t| t.ends.contains(&node)).map(move |t| t.ends[0] + t.ends[1] - node)
    }

    pub fn names(&self, nodes: &[usize]) -> String {
        nodes.iter().map(|&node| self.nodes[node].name.as_str()).collect::<Vec<_>>().join(" > ")
    }
}
