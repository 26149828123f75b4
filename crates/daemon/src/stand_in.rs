//! The thread of the [stand-in](neap_plane::StandIn).

use std::time::Duration;

use neap_plane::Plane;
use neap_sys::{now, scheduling};

/// Returns at once if the host allows no real time. An ordinary thread would be as late as the control thread.
pub fn run(plane: &Plane) {
    if scheduling::is_ordinary() && scheduling::set_real_time(true).is_ok() {
        loop {
            let next = plane.stand_in(now());
            std::thread::sleep(Duration::from_micros((next - now()).0));
        }
    }
}
