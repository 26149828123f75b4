//! The wait of a node whose file has no id, until it has a directory that lists it.
//!
//! All that a daemon does rests on its id, so none runs until then. This only visits the seeds, and watches `state_dir`.

use anyhow::Context;
use neap_api::text::Plain;
use neap_config::{Config, Settings, fleet};
use neap_node::Visits;
use neap_tunnel::HandshakeGuard;

use crate::visiting::VisitSocket;
use crate::{policy_file, stop};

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
    let mut socket = VisitSocket::bind(port)
        .with_context(|| format!("listen_port: cannot listen on UDP port {port}; choose a free one"))?;
    let mut guard = HandshakeGuard::new(file.encryption.key.clone().context("seeds need a private key")?);
    let mut visits = Visits::default();
    while settings.in_force.lacks_id() {
        if stop::has_begun() {
            return Ok(None);
        }
        visits.advance(neap_sys::now(), &guard, &settings.in_force, &Default::default());
        if let Some(message) = socket.exchange(&mut visits, &guard) {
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
