//! The interfaces' settings under `/proc/sys/net`.

use std::{fs, io};

use neap_packet::UNFORWARDED_HOP_LIMIT;
use netlink_packet_core::{DefaultNla, NLA_F_NESTED};
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::link::LinkAttribute;

use super::netlink::{Netlink, link_message};

/// The device has no carrier while no daemon holds it. This makes the kernel, and other routing daemons, pass its
/// routes by then, so that the guards behind them apply.
const TIED_TO_CARRIER: &str = "ignore_routes_with_linkdown";

/// Each with its IP version and its value. The third lets an address go without the others in its network. The rest keep
/// any node from changing the host's routes by what it sends.
const SETTINGS: [(&str, &str, &str); 6] = [
    ("ipv4", TIED_TO_CARRIER, "1"),
    ("ipv6", TIED_TO_CARRIER, "1"),
    ("ipv4", "promote_secondaries", "1"),
    ("ipv4", "accept_redirects", "0"),
    ("ipv6", "accept_redirects", "0"),
    ("ipv6", "accept_ra", "0"),
];

/// Makes the TUN device's.
pub fn apply(device: &str) {
    SETTINGS.into_iter().for_each(|setting| make(device, setting));
}

/// Lets the switch tell the host's own IPv6 packets from forwarded ones: see [`UNFORWARDED_HOP_LIMIT`].
pub fn raise_hop_limit(device: &str) {
    make(device, ("ipv6", "hop_limit", &UNFORWARDED_HOP_LIMIT.to_string()));
}

/// Warns if the setting cannot be made, as in a container whose `/proc/sys` is read-only.
fn make(device: &str, (version, name, value): (&str, &str, &str)) {
    let file = format!("/proc/sys/net/{version}/conf/{device}/{name}");
    let outcome = match fs::read_to_string(&file) {
        Ok(present) if present.trim() == value => Ok(()),
        Err(error) if error.kind() == io::ErrorKind::NotFound && version == "ipv6" => Ok(()),
        _ => fs::write(&file, value),
    };
    if let Err(error) = outcome {
        tracing::warn!(
            "cannot set {file} to {value}: {error}; set net.{version}.conf.default.{name} before the device is made"
        );
    }
}

/// For a device that the host has made with IPv6 turned off. If that cannot be changed, adding an address fails.
pub fn enable_ipv6(device: &str) {
    let file = format!("/proc/sys/net/ipv6/conf/{device}/disable_ipv6");
    if fs::read_to_string(&file).is_ok_and(|it| it.trim() != "0") {
        let _ = fs::write(file, "0");
    }
}

/// The ranges of the ports that the kernel gives to no socket unasked, as far as a rule can name them.
pub fn server_ports() -> Vec<(u16, u16)> {
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let mut range = range.split_whitespace().filter_map(|it| it.parse::<u16>().ok());
    let (first, last) = (range.next().unwrap_or(1024), range.next().unwrap_or(u16::MAX));
    let outside = [(1, first.saturating_sub(1)), (last.saturating_add(1), u16::MAX - 1)];
    outside.into_iter().filter(|it| it.0 <= it.1).collect()
}

/// `interface` may be `all`.
pub fn read_ipv4(interface: &str, name: &str) -> Option<u32> {
    fs::read_to_string(format!("/proc/sys/net/ipv4/conf/{interface}/{name}")).ok()?.trim().parse().ok()
}

/// Whether the host forwards what arrives on the interface.
pub fn forwards(interface: &str, ipv4: bool) -> bool {
    let place = if ipv4 { &format!("ipv4/conf/{interface}") } else { "ipv6/conf/all" };
    fs::read_to_string(format!("/proc/sys/net/{place}/forwarding")).is_ok_and(|it| it.trim() != "0")
}

pub fn write_ipv4(interface: &str, name: &str, value: u32) -> io::Result<()> {
    fs::write(format!("/proc/sys/net/ipv4/conf/{interface}/{name}"), value.to_string())
}

/// Some of an interface's IPv4 settings, with their numbers in `linux/ip.h`.
#[derive(Clone, Copy)]
pub enum Ipv4 {
    SrcValidMark = 24,
    RouteLocalnet = 26,
}

/// This goes by netlink, and so works in a container whose `/proc/sys` is read-only.
pub fn turn_on(netlink: &mut Netlink, index: u32, setting: Ipv4) -> io::Result<()> {
    // `IFLA_INET_CONF`, which is in `AF_INET`.
    let path = [libc::AF_INET as u16 | NLA_F_NESTED, 1 | NLA_F_NESTED, setting as u16];
    let mut link = link_message(index);
    link.attributes.push(nested(libc::IFLA_AF_SPEC, &path, &1_u32.to_ne_bytes()));
    netlink.change_one(Message::SetLink(link))
}

/// A link's attribute that holds the value under this path of attributes. The library's types for these are left out
/// of the build, as they would be decoded from every notice.
pub fn nested(kind: u16, path: &[u16], value: &[u8]) -> LinkAttribute {
    let wrap = |mut inner: Vec<u8>, kind: &u16| {
        inner.splice(..0, [(inner.len() as u16 + 4).to_ne_bytes(), kind.to_ne_bytes()].concat());
        inner.resize(inner.len().next_multiple_of(4), 0);
        inner
    };
    LinkAttribute::Other(DefaultNla::new(kind | NLA_F_NESTED, path.iter().rev().fold(value.into(), wrap)))
}
