//! The sockets that may have connected while the exit's rules or routes were gone.
//!
//! Such a socket has got the uplink's address, and keeps it. Once the rules are back it looks like one that was bound
//! there on purpose, so the seal goes on refusing its destination until it is closed.

use std::collections::BTreeSet;
use std::fs;
use std::net::IpAddr;

use crate::nftables::Version;

const CONNECTED: &str = "01";
const SYN_SENT: &str = "02";

/// The destinations of the sockets that have one of these sources, and that the rules would lead past the exit.
/// A TCP connection counts only while it calls, since the seal has kept it from getting any further.
pub fn destinations(version: Version, sources: &[IpAddr]) -> BTreeSet<IpAddr> {
    let ipv4 =
        [("tcp", SYN_SENT), ("udp", CONNECTED), ("udp6", CONNECTED), ("icmp", CONNECTED), ("raw", CONNECTED)];
    let mut found = BTreeSet::new();
    for (file, state) in version.pick(&ipv4[..], &[("raw6", CONNECTED)]).iter().chain(&[("tcp6", SYN_SENT)]) {
        let text = fs::read_to_string(format!("/proc/self/net/{file}")).unwrap_or_default();
        let sockets = text.lines().filter_map(|line| ends(line, state));
        found.extend(
            sockets.filter(|it| Version::of(it.0) == version && sources.contains(&it.0)).map(|it| it.1),
        );
    }
    found
}

fn ends(line: &str, state: &str) -> Option<(IpAddr, IpAddr)> {
    let mut fields = line.split_whitespace().skip(1);
    let (source, destination) = (fields.next()?, fields.next()?);
    (fields.next()? == state).then(|| address(source).zip(address(destination)))?
}

/// The kernel prints an address as 32-bit words in the host's byte order, and then the port.
fn address(text: &str) -> Option<IpAddr> {
    let (digits, _) = text.split_once(':')?;
    let words = u128::from_str_radix(digits, 16).ok()?;
    let bytes = [96, 64, 32, 0].map(|shift| ((words >> shift) as u32).to_ne_bytes());
    let whole = <[u8; 16]>::try_from(bytes.as_flattened()).ok()?;
    Some(if digits.len() == 8 { bytes[3].into() } else { IpAddr::from(whole).to_canonical() })
}
