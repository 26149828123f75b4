//! The wait of a node whose file has no id, until it has a directory that lists it.
//!
//! All that a daemon does rests on its id, so none runs until then. This only visits the seeds, and watches `state_dir`.

use std::collections::BTreeSet;
use std::net::{Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::Context;
use neap_api::text::Plain;
use neap_config::{Config, Settings, fleet};
use neap_node::Visits;
use neap_packet::path::{LISTENING, Path, mapped, unmapped};
use neap_tunnel::HandshakeGuard;
use socket2::{Domain, Socket, Type};

use crate::{policy_file, stop};

/// The longest that a stop, or a policy in `state_dir`, goes unnoticed.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Gives the settings to start with, or nothing if the daemon is told to stop first.
pub fn settings(file: Config) -> anyhow::Result<Option<Settings>> {
    let provided = || {
        let found = file.state_dir.as_ref()?.join(fleet::POLICY_FILE).metadata().ok()?;
        Some((found.len(), found.modified().ok()?))
    };
    let (mut last_provided, mut settings) = (provided(), policy_file::settings(file.clone()));
    if !settings.in_force.lacks_id() {
        return Ok(Some(settings));
    }
    let name = Plain(&file.name);
    tracing::info!("waiting for a policy that lists {name}: from a seed, or as fleet.policy in state_dir");
    let port = file.encryption.port;
    let socket = listen(port)
        .with_context(|| format!("listen_port: cannot listen on UDP port {port}; choose a free one"))?;
    let mut guard = HandshakeGuard::new(file.encryption.key.clone().context("seeds need a private key")?);
    let (mut visits, mut buffer, mut unreachable) = (Visits::default(), [0; 2048], BTreeSet::new());
    while settings.in_force.lacks_id() {
        if stop::has_begun() {
            return Ok(None);
        }
        visits.advance(neap_sys::now(), &guard, &settings.in_force, &Default::default());
        for (message, path) in visits.take_outbox() {
            if let Err(error) = socket.send_to(&message, SocketAddr::from(path.remote))
                && unreachable.insert(path.remote)
            {
                tracing::warn!("cannot call {}, and will go on trying: {error}", unmapped(path.remote));
            }
        }
        if let Ok((size, from)) = socket.recv_from(&mut buffer)
            && let Some(message) = guard.mac_filter.visit(Path::to(mapped(from), LISTENING), &buffer[..size])
        {
            visits.receive(neap_sys::now(), &mut guard, &settings.in_force, &message);
        }
        if let Some(fetch) = visits.take_fetched() {
            match settings.receive(&fetch.bytes()).and_then(|policy| settings.with_policy(policy)) {
                Ok(newer) => settings = newer.completed(),
                Err(why) => tracing::warn!("refusing a policy: {why}"),
            }
            if let Some(policy) = settings.in_force.policy.as_ref().filter(|_| settings.in_force.lacks_id()) {
                tracing::warn!(
                    "{policy:?} has no node with this key or the name {name}; add it to the inventory"
                );
            }
        } else if std::mem::replace(&mut last_provided, provided()) != last_provided {
            settings = policy_file::settings(file.clone());
        }
    }
    Ok(Some(settings))
}

fn listen(port: u16) -> std::io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV6, Type::DGRAM, None)?;
    socket.set_only_v6(false)?;
    // Like a tunnel's datagrams, these must pass the guards that the last run has left, as on an exit's client.
    socket.set_mark(neap_sys::udp::MARK)?;
    socket.set_read_timeout(Some(LOOK_EVERY))?;
    socket.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, port)).into())?;
    Ok(socket.into())
}
