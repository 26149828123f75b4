//! The TUN device's settings under `/proc/sys/net`.

use std::{fs, io};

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

/// Warns of each that cannot be made, as in a container whose `/proc/sys` is read-only.
pub fn apply(device: &str) {
    for (version, name, value) in SETTINGS {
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
}
