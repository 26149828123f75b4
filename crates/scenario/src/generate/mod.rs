//! Makes scenarios from a few numbers and a seed. The same numbers always give the same file.

mod faults;
mod herd;
mod provider;
mod rules;
mod sessions;

pub use herd::Herd;
pub use provider::Provider;
pub use rules::with_rules;
pub use sessions::Sessions;

use crate::Error;
use crate::file::{EventEntry, FlowEntry, HostEntry, NodeEntry, ScenarioFile, TunnelEntry, Verb};

/// Puts all the nodes on one host, as they are in a run of the lab.
pub fn on_one_host(file: &mut ScenarioFile, cores: u16) {
    let host = HostEntry { name: "machine".into(), cores, ..HostEntry::default() };
    file.nodes.iter_mut().for_each(|node| node.host = Some(host.name.clone()));
    file.hosts = vec![host];
}

/// Rounds to four significant digits, which keeps files short.
fn tidy(value: f64) -> f64 {
    format!("{value:.3e}").parse().expect("a formatted number parses")
}

fn option_within<T>(option: &str, value: T, least: T, most: T) -> Result<T, Error>
where
    T: PartialOrd + std::fmt::Display,
{
    if value >= least && value <= most {
        return Ok(value);
    }
    Err(Error::new(format!("--{option}"), format!("{value} is out of range; use {least} to {most}")))
}

fn node(site: &str, name: &str) -> NodeEntry {
    NodeEntry { name: format!("{site}-{name}"), site: site.into(), ..NodeEntry::default() }
}

/// Jitter grows with distance, as it does with the number of routers crossed.
fn tunnel(a: &NodeEntry, b: &NodeEntry, delay_ms: f64, rate_mbit: f64) -> TunnelEntry {
    let (a, b, jitter_ms) = (a.name.clone(), b.name.clone(), Some(tidy(0.02 + delay_ms / 200.0)));
    TunnelEntry { a, b, delay_ms: tidy(delay_ms), rate_mbit, jitter_ms, ..TunnelEntry::default() }
}

fn flow(from: &NodeEntry, to: &NodeEntry, rate_mbit: f64) -> FlowEntry {
    FlowEntry {
        from: from.name.clone(),
        to: to.name.clone(),
        rate_mbit: tidy(rate_mbit),
        ..FlowEntry::default()
    }
}

fn on_tunnel(at_s: f64, verb: Verb, tunnel: &TunnelEntry) -> EventEntry {
    let (a, b) = (Some(tunnel.a.clone()), Some(tunnel.b.clone()));
    EventEntry { at_s, verb, a, b, tunnel: tunnel.name.clone(), ..EventEntry::default() }
}
