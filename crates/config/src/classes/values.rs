//! The single values of a class or a tenant. Each error continues a sentence that begins with the value, and gives the remedy.

use std::ops::RangeInclusive;

use ipnet::IpNet;
use neap_api::control::flows::PROTOCOLS;
use neap_core::Priority;
use neap_packet::LARGEST_VNI;
use toml::Value;

use crate::values::{network, routable};

const LARGEST_DSCP: u8 = 63;

/// A number means the same with quotes and without.
pub(crate) fn text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

/// A leading zero is refused, since it may mean binary or octal, or be the end of a number with a comma in it.
fn number<T: TryFrom<u32>>(text: &str) -> Option<T> {
    let text = text.trim().to_ascii_lowercase();
    let number = match text.strip_prefix("0x") {
        Some(digits) => u32::from_str_radix(digits, 16).ok(),
        None => text.parse().ok().filter(|number: &u32| number.to_string() == text),
    };
    number?.try_into().ok()
}

/// One number, or two with a dash between them. Firewalls write a colon there, and word processors a longer dash.
fn range<T: TryFrom<u32> + Ord + std::fmt::Display>(
    text: &str,
    allowed: RangeInclusive<T>,
    problem: &str,
) -> Result<RangeInclusive<T>, String> {
    let (first, last) = text.split_once(['-', ':', '–']).unwrap_or((text, text));
    match [first, last].map(|it| number(it).filter(|it| allowed.contains(it))) {
        [Some(first), Some(last)] if first <= last => Ok(first..=last),
        [Some(first), Some(last)] => Err(format!("is backwards; write \"{last}-{first}\"")),
        _ => Err(problem.into()),
    }
}

pub(super) fn priority(text: &str) -> Result<Priority, String> {
    let mut all = [Priority::High, Priority::Normal, Priority::Low].into_iter();
    all.find(|it| it.to_string().eq_ignore_ascii_case(text.trim()))
        .ok_or_else(|| "is no priority; use \"high\", \"normal\" or \"low\"".into())
}

/// "icmp" stands for IPv6's too, as it does for `ping`.
pub(super) fn protocol(text: &str) -> Result<Vec<RangeInclusive<u8>>, String> {
    let name = text.to_ascii_lowercase();
    let names = match name.as_str() {
        "icmp" => &["icmp", "icmpv6"][..],
        "icmp6" | "ipv6-icmp" => &["icmpv6"],
        name => &[name],
    };
    let named = PROTOCOLS.iter().filter(|it| names.contains(&it.0)).map(|it| it.1);
    let numbers: Vec<_> = named.chain(number(text)).map(|it| it..=it).collect();
    match numbers.first().map(RangeInclusive::start) {
        None => Err("is no IP protocol; use a name such as \"tcp\" or \"udp\", or a number up to 255, or leave the key out to match any".into()),
        Some(0 | 43 | 44 | 60) => Err("is an extension header of IPv6, and those are skipped; name the protocol after it".into()),
        Some(_) => Ok(numbers),
    }
}

pub(super) fn ports(text: &str) -> Result<RangeInclusive<u16>, String> {
    range(text, 1..=u16::MAX, "is no port; use a number from 1 to 65535, or a range such as \"27000-27100\"")
}

pub(crate) fn weight(text: &str) -> Result<u16, String> {
    let weight = number(text).filter(|it| (1..=10_000).contains(it));
    weight.ok_or_else(|| "is no weight; use a whole number from 1 to 10000".into())
}

pub(crate) fn vnis(text: &str) -> Result<RangeInclusive<u32>, String> {
    range(text, 0..=LARGEST_VNI, "is no VNI; use a number from 0 to 16777215, or a range such as \"100-199\"")
}

fn named_dscp(name: &str) -> Option<u8> {
    Some(match name.to_ascii_uppercase().as_bytes() {
        b"DF" | b"BE" | b"DEFAULT" => 0,
        b"LE" => 1,
        b"VA" | b"VOICE-ADMIT" => 44,
        b"EF" => 46,
        [b'C', b'S', selector @ b'0'..=b'7'] => 8 * (selector - b'0'),
        [b'A', b'F', group @ b'1'..=b'4', drop @ b'1'..=b'3'] => 8 * (group - b'0') + 2 * (drop - b'0'),
        _ => return None,
    })
}

pub(super) fn dscps(text: &str) -> Result<RangeInclusive<u8>, String> {
    match (named_dscp(text), number::<u8>(text)) {
        (Some(dscp), _) => Ok(dscp..=dscp),
        (_, Some(tos)) if tos > LARGEST_DSCP => {
            Err(format!("is over {LARGEST_DSCP}; if it is the whole TOS byte, write {}", tos >> 2))
        }
        _ => range(
            text,
            0..=LARGEST_DSCP,
            "is no DSCP; use a name such as \"EF\", \"AF41\" or \"CS1\", or 0 to 63",
        ),
    }
}

pub(crate) fn prefix(text: &str) -> Result<IpNet, String> {
    match network(text)? {
        IpNet::V6(prefix) if prefix.addr().to_ipv4_mapped().is_some() => {
            Err("is in no packet; write the IPv4 address by itself".into())
        }
        prefix => routable(prefix),
    }
}
