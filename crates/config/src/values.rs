//! Checks on single values. Each error continues a sentence that begins with the value, and gives the remedy.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use ipnet::IpNet;
use jiff::{SignedDuration, SpanRelativeTo};
use neap_core::{MAX_NAME, NodeId, Rate};
use neap_packet::is_routable;

pub fn within(range: RangeInclusive<u16>) -> impl Fn(&i64) -> Result<u16, String> {
    move |&number| {
        let number = u16::try_from(number).ok().filter(|number| range.contains(number));
        number.ok_or_else(|| format!("is out of range; use {} to {}", range.start(), range.end()))
    }
}

/// A time with its unit, as in "90s", "10min" or "30d". A day has 24 hours.
pub fn duration(text: &str) -> Option<SignedDuration> {
    let span: jiff::Span = text.trim().to_lowercase().parse().ok()?;
    span.to_duration(SpanRelativeTo::days_are_24_hours()).ok()
}

/// An id that is the key of a table.
pub fn node_id(text: &str) -> Result<NodeId, String> {
    within(1..=u16::MAX)(&text.parse().or(Err("is no id"))?).map(NodeId)
}

pub fn node_name(name: &str) -> Result<String, String> {
    let name = name.trim();
    if name.is_empty() || name.len() > MAX_NAME || name.contains(char::is_control) {
        return Err(format!("is no name; use 1 to {MAX_NAME} bytes of printable text"));
    }
    visible(name).map(Into::into)
}

pub fn interface_name(name: &str) -> Result<String, String> {
    let name = name.trim();
    let forbidden = |c: char| c.is_whitespace() || c.is_control() || "/:%".contains(c);
    if matches!(name, "" | "." | "..") || name.len() >= libc::IFNAMSIZ || name.contains(forbidden) {
        return Err("is no interface name; use up to 15 bytes without spaces, `/`, `:` or `%`".into());
    }
    if name.contains(|c| matches!(c, '\u{2010}'..='\u{2015}' | '\u{2212}')) {
        return Err("has a typographic dash; retype it as a plain `-`".into());
    }
    visible(name).map(Into::into)
}

/// A file's name, or nothing if the text is empty.
pub fn path(text: &str) -> Result<Option<PathBuf>, String> {
    Ok(Some(visible(text.trim())?).filter(|text| !text.is_empty()).map(PathBuf::from))
}

/// Refuses text that is not what it looks like, as pasted text may not be. A few invisible characters shape the
/// character before them, and pass where its script uses them.
pub fn visible(text: &str) -> Result<&str, String> {
    // Arabic, the scripts of South and South-East Asia, and Mongolian.
    let is_joining = |c| matches!(c, '\u{600}'..='\u{109f}' | '\u{1780}'..='\u{18af}');
    let is_symbol = |c| matches!(c, '©' | '®' | '\u{203c}'..='\u{2bff}' | '\u{1f000}'..='\u{1faff}');
    let is_east_asian =
        |c| matches!(c, '\u{3001}'..='\u{9fff}' | '\u{f900}'..='\u{faff}' | '\u{20000}'..='\u{3ffff}');
    let padded: Vec<_> = format!(" {text} ").chars().collect();
    let hidden = |it: &&[char]| match it[1] {
        '\u{200c}' | '\u{200d}' => {
            !(is_joining(it[0]) || is_symbol(it[0]) || it[0] == '\u{fe0f}') || it[2].is_ascii()
        }
        '\u{180b}'..='\u{180f}' => !is_joining(it[0]),
        '\u{fe00}'..='\u{fe0f}' | '\u{e0100}'..='\u{e01ef}' => !is_symbol(it[0]) && !is_east_asian(it[0]),
        // This is the space that East Asian keyboards type.
        '\u{3000}' => !is_east_asian(it[0]) || it[2].is_ascii(),
        // These count as marks, letters or symbols, and show nothing.
        '\u{34f}' | '\u{115f}' | '\u{1160}' | '\u{17b4}' | '\u{17b5}' | '\u{2800}' | '\u{3164}'
        | '\u{ffa0}' => true,
        // After a letter, only what cannot be printed is escaped.
        c => !c.is_ascii() && format!("a{c}").escape_debug().count() > 2,
    };
    match padded.windows(3).find(hidden) {
        Some(it) => Err(format!("has the invisible character U+{:04X}; retype it", u32::from(it[1]))),
        None => Ok(text),
    }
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
    let text = value.as_str().unwrap_or_default();
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let unit: String = unit.split_whitespace().collect();
    let remedy = "write one like \"500 Mbit/s\" or \"1.5 Gbit/s\", or leave it out";
    if ["Bps", "B/", "yte"].iter().any(|bytes| unit.contains(bytes)) || unit.ends_with('B') {
        return Err(format!("may be in bytes, and a rate is in bits; {remedy}"));
    }
    if number.contains(',') {
        return Err(format!("has a comma, which may mark thousands or decimals; {remedy}"));
    }
    let parse = || {
        let unit = unit.to_lowercase();
        let bits = ["/s", "/sec", "ps"].iter().find_map(|second| unit.strip_suffix(second)).unwrap_or(&unit);
        let scale = ["bits", "bit", "b"].iter().find_map(|suffix| bits.strip_suffix(suffix))?;
        let power = ["", "k", "m", "g", "t"].iter().position(|known| *known == scale)?;
        Some(number.trim().parse::<f64>().ok()? * 1000_f64.powi(power as i32) / 8.0)
    };
    parse().filter(|rate| rate.is_finite() && *rate >= 1.0).ok_or_else(|| format!("is no bit rate; {remedy}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_script_hides_an_invisible_character_that_it_does_not_need() {
        for hidden in "\u{a0}\u{ad}\u{200b}\u{2028}\u{202e}\u{feff}\u{3164}".chars() {
            for letter in ['ж', '東', 'ن'] {
                assert!(node_name(&format!("{letter}{hidden}{letter}")).is_err(), "{letter} {hidden:?}");
            }
        }
        for name in ["ж\u{200d}ж", "ж\u{fe0f}", "a\u{e0100}", "ن\u{200c}\u{200c}ن"] {
            assert!(node_name(name).is_err(), "{name:?}");
        }
        for name in ["москва-1", "東京\u{3000}一", "葛\u{e0100}飾", "ශ්\u{200d}රී"] {
            assert_eq!(node_name(name).as_deref(), Ok(name));
        }
    }
}
