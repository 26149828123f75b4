//! The handover's list of prefixes, in Base64. Each has a byte of flags, its length and its address.

use std::net::IpAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use ipnet::IpNet;

/// The kernel's routes for fewer prefixes are read in a few milliseconds, so those are not listed.
const WORTH_LISTING: usize = 1000;
const IS_IPV6: u8 = 1;
const IS_REACHABLE: u8 = 2;

/// Each prefix comes with whether it is reachable.
pub fn encode(prefixes: &[(IpNet, bool)]) -> Option<String> {
    let mut bytes = Vec::new();
    for &(prefix, is_reachable) in prefixes {
        let flags = if is_reachable { IS_REACHABLE } else { 0 };
        match prefix {
            IpNet::V4(it) => bytes.extend([flags, it.prefix_len()].into_iter().chain(it.addr().octets())),
            IpNet::V6(it) => {
                bytes.extend([flags | IS_IPV6, it.prefix_len()].into_iter().chain(it.addr().octets()))
            }
        }
    }
    (prefixes.len() >= WORTH_LISTING).then(|| BASE64_STANDARD.encode(bytes))
}

pub fn decode(text: &str) -> Option<Vec<(IpNet, bool)>> {
    let bytes = BASE64_STANDARD.decode(text).ok()?;
    let (mut prefixes, mut rest) = (Vec::new(), &bytes[..]);
    while !rest.is_empty() {
        let (&[flags, length], tail) = rest.split_first_chunk()?;
        let address: IpAddr;
        (address, rest) = match flags & IS_IPV6 {
            0 => tail.split_first_chunk::<4>().map(|(&it, rest)| (it.into(), rest))?,
            _ => tail.split_first_chunk::<16>().map(|(&it, rest)| (it.into(), rest))?,
        };
        prefixes.push((IpNet::new(address, length).ok()?, flags & IS_REACHABLE != 0));
    }
    Some(prefixes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_comes_back_whole_or_not_at_all() {
        let few = [("10.1.0.0/16", true), ("fd00::/64", false), ("::/0", true), ("10.2.0.1/32", false)];
        let many = few.map(|(prefix, is_reachable)| (prefix.parse().unwrap(), is_reachable)).repeat(300);
        let text = encode(&many).unwrap();
        assert_eq!((decode(&text[..text.len() - 4]), encode(&many[..4])), (None, None));
        assert_eq!(decode(&text), Some(many));
    }
}
