//! What a daemon's work costs on an ordinary core, in nanoseconds. `journal/simulated-hosts.md` has the calibration.

use super::sockets::LEAST_GAP;

/// Waking a thread whose caches have gone cold, and putting it to sleep again.
pub const WAKE: f64 = 35_000.0;
/// Reading a data packet and sending it on.
pub const FORWARD: f64 = 5_000.0;
/// Reading a control packet or padding from its socket, and handing it to the control thread.
pub const READ: f64 = 2_000.0;
/// The core's work on such a packet, apart from the routes in it.
pub const RECEIVE: f64 = 3_000.0;
/// Writing such a packet and sending it.
pub const SEND: f64 = 8_000.0;
/// Each route that a packet announces, at its sender and again at its receiver.
pub const UPDATE: f64 = 2_000.0;
/// Logging and recording an event, such as a change of route.
pub const EVENT: f64 = 5_000.0;
/// Each tunnel that a search of the map looks at, or that is laid out for one. Most are not in any cache.
pub const SEARCH: f64 = 100.0;
/// Giving the forwarding thread a new table.
pub const PUBLISH: f64 = 20_000.0;

/// About how many control packets a link that carries data takes in a second, each way.
const HELLOS: f64 = 10.0;

/// About how much of a core a daemon needs that handles `pps` of data, while no route changes.
pub fn steady_load(links: usize, pps: f64) -> f64 {
    let wakes = pps.min(1e9 / LEAST_GAP as f64);
    let hellos = HELLOS * links as f64;
    (WAKE * (wakes + hellos + HELLOS) + FORWARD * pps + (READ + RECEIVE + SEND) * hellos) / 1e9
}

/// The routes that a packet announces.
pub fn updates(datagram: &[u8]) -> f64 {
    UPDATE * neap_core::announced(datagram).routes.len() as f64
}
