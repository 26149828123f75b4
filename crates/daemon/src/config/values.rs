//! Checks on single values. Each error continues a sentence that begins with the value, and gives the remedy.

use std::net::IpAddr;
use std::ops::RangeInclusive;

use ipnet::IpNet;
use neap_core::{MAX_NAME, Rate};
use neap_packet::is_routable;

pub fn within(range: RangeInclusive<u16>) -> impl Fn(&i64) -> Result<u16, String> {
    move |&number| {
        let number = u16::try_from(number).ok().filter(|number| range.contains(number));
        number.ok_or_else(|| format!("is out of range; use {} to {}", range.start(), range.end()))
    }
}

pub fn node_name(name: &str) -> Result<String, String> {
    let name = name.trim();
    if name.is_empty() || name.len() > MAX_NAME || name.contains(char::is_control) {
        return Err(format!("is no name; use 1 to {MAX_NAME} bytes of printable text"));
    }
    Ok(name.into())
}

pub fn interface_name(name: &str) -> Result<String, String> {
    let name = name.trim();
    let forbidden = |c: char| c.is_whitespace() || c.is_control() || "/:%".contains(c);
    if matches!(name, "" | "." | "..") || name.len() >= libc::IFNAMSIZ || name.contains(forbidden) {
        return Err("is no interface name; use up to 15 bytes without spaces, `/`, `:` or `%`".into());
    }
    Ok(name.into())
}

/// An address with a length, or a host's without one.
pub fn prefix(text: &str) -> Result<IpNet, String> {
    let (address, length) = text.split_once('/').map_or((text, None), |(a, length)| (a, Some(length)));
    let address: IpAddr = address
        .trim()
        .parse()
        .map_err(|_| "is not an IP address; write one like 10.0.0.1/32 or fd00::1/128")?;
    let host = IpNet::from(address);
    let Some(length) = length else { return Ok(host) };
    let prefix = length.trim().parse().ok().and_then(|length| IpNet::new(address, length).ok());
    prefix.ok_or_else(|| format!("has a bad length; use 0 to {}", host.prefix_len()))
}

pub fn network(text: &str) -> Result<IpNet, String> {
    match prefix(text)? {
        network if network == network.trunc() => Ok(network),
        other => Err(format!("has bits set past its length; write {} or {}", other.trunc(), other.addr())),
    }
}

pub fn routable(prefix: IpNet) -> Result<IpNet, String> {
    let problem = "cannot be routed; use unicast addresses that are neither loopback nor link-local";
    if is_routable(prefix) { Ok(prefix) } else { Err(problem.into()) }
}

pub fn bandwidth(value: &toml::Value) -> Result<Rate, String> {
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
