//! Looks after the tables of flows and connections. With tens of thousands of flows that would hold up routing.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use neap_api::control::connections::each_open_socket;
use neap_packet::Traffic;
use neap_plane::Plane;

pub fn run(plane: &Plane) -> ! {
    let mut served = BTreeSet::new();
    loop {
        std::thread::sleep(Duration::from_micros(Traffic::SWEEP_EVERY.0));
        plane.traffic.sweep(neap_sys::now());
        served = adopt_connections(plane, &served);
    }
}

/// Takes up the host's connections to the anycast addresses that this node serves, and did not `before`. Gives all that it serves.
fn adopt_connections(plane: &Plane, before: &BTreeSet<IpAddr>) -> BTreeSet<IpAddr> {
    let (now, (_, snapshot)) = (neap_sys::now(), plane.load());
    let own = snapshot.prefixes.anycast_keepers(now).filter(|(_, node)| *node == snapshot.table.me());
    let served = BTreeSet::from_iter(own.map(|(address, _)| address));
    if !served.is_subset(before) {
        let listed = each_open_socket(|ends| {
            if served.contains(&ends[0].ip()) {
                plane.traffic.adopt_connection(now, &snapshot.prefixes, ends);
            }
        });
        // A host without connection tracking redirects nothing.
        for redirect in neap_host::redirects(&Vec::from_iter(served.iter().copied())).unwrap_or_default() {
            plane.traffic.adopt_connection(now, &snapshot.prefixes, redirect.as_called);
        }
        if let Err(error) = listed {
            tracing::warn!("cannot list the host's connections to its anycast addresses: {error}");
        }
    }
    served
}
