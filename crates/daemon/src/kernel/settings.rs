//! The interfaces' settings under `/proc/sys/net`.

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

/// Makes the TUN device's. Warns of each that cannot be made, as in a container whose `/proc/sys` is read-only.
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

const IPV4: &str = "/proc/sys/net/ipv4/conf";
/// It has the reverse-path filter's lookup use the packet's mark.
const COUNT_MARKS: &str = "src_valid_mark";
/// Any value but 0 turns that on, and this one tells a later run that it is ours to turn off.
const OURS: &str = "78";

fn read(interface: &str, name: &str) -> Option<i32> {
    fs::read_to_string(format!("{IPV4}/{interface}/{name}")).ok()?.trim().parse().ok()
}

pub fn filters_strictly(interface: &str) -> bool {
    read("all", "rp_filter").max(read(interface, "rp_filter")) == Some(1)
}

/// A failure has the same cause as one of [`apply`], which has warned of it.
pub fn count_marks(interface: &str) {
    if read(interface, COUNT_MARKS) == Some(0) {
        let _ = fs::write(format!("{IPV4}/{interface}/{COUNT_MARKS}"), OURS);
    }
}

/// Undoes [`count_marks`] on the interfaces that are `chosen`.
pub fn stop_counting_marks(chosen: impl Fn(&str) -> bool) {
    for interface in fs::read_dir(IPV4).into_iter().flatten().flatten() {
        let file = interface.path().join(COUNT_MARKS);
        if chosen(&interface.file_name().to_string_lossy())
            && fs::read_to_string(&file).is_ok_and(|it| it.trim() == OURS)
        {
            let _ = fs::write(file, "0");
        }
    }
}
