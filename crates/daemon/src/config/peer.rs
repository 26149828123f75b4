//! The `[[peer]]` tables of the configuration.

use std::collections::BTreeSet;

use neap_core::Rate;
use serde::Deserialize;
use toml::Spanned;

use super::{Error, MAX_PEERS, Source, Text, interface_name};

#[derive(Clone, Debug, PartialEq)]
pub struct PeerConfig {
    pub interface: String,
    pub bandwidth: Option<Rate>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[peer]] table")]
pub(super) struct RawPeer {
    interface: Text,
    bandwidth: Option<Spanned<toml::Value>>,
}

impl Source<'_> {
    pub(super) fn peers(&self, raw: &[RawPeer], device: &str) -> Result<Vec<PeerConfig>, Error> {
        if raw.len() > MAX_PEERS {
            return Err(self.error(None, format!("peer: there are {}; keep at most {MAX_PEERS}", raw.len())));
        }
        let mut seen = BTreeSet::new();
        let peer = |peer: &RawPeer| {
            let interface =
                self.check("peer.interface", &peer.interface, |name| match interface_name(name)? {
                    name if name == device => {
                        Err("is the daemon's own device; name a tunnel to a neighbour".into())
                    }
                    name if name == "lo" => Err("is the loopback; name a tunnel to a neighbour".into()),
                    name if !seen.insert(name.clone()) => {
                        Err("is already a peer; remove one of the two".into())
                    }
                    name => Ok(name),
                })?;
            let bandwidth =
                peer.bandwidth.as_ref().map(|value| self.check("peer.bandwidth", value, bandwidth));
            Ok(PeerConfig { interface, bandwidth: bandwidth.transpose()? })
        };
        raw.iter().map(peer).collect()
    }
}

pub(super) fn bandwidth(value: &toml::Value) -> Result<Rate, String> {
    let parse = |text: &str| {
        let (number, unit) = text.split_at(text.find(char::is_alphabetic)?);
        // "MBps" means bytes to some people and bits to others.
        let unit = Some(unit.trim()).filter(|unit| !unit.ends_with("Bps"))?.to_lowercase();
        let scale = ["bit/s", "bit", "bps"].iter().find_map(|suffix| unit.strip_suffix(suffix))?;
        let power = ["", "k", "m", "g", "t"].iter().position(|known| *known == scale)?;
        Some(number.trim().parse::<f64>().ok()? * 1000_f64.powi(power as i32) / 8.0)
    };
    let rate = value.as_str().and_then(parse).filter(|rate| rate.is_finite() && *rate >= 1.0);
    rate.ok_or_else(|| {
        "is no bit rate; write one like \"500 Mbit/s\" or \"1 Gbit/s\", or leave it out".into()
    })
}
