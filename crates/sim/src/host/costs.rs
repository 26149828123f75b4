//! What a daemon's work costs on an ordinary core, in nanoseconds. `journal/simulated-hosts.md` has the calibration.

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
pub const UPDATE: f64 = 1_750.0;
/// Logging and recording an event, such as a change of route.
pub const EVENT: f64 = 5_000.0;
/// Giving the forwarding thread a new table.
pub const PUBLISH: f64 = 20_000.0;

/// The routes that a packet announces.
pub fn updates(datagram: &[u8]) -> f64 {
    UPDATE * neap_core::announced(datagram).routes.len() as f64
}
