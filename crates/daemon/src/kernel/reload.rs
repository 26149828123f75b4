//! Reloading the configuration. All that can fail is done here first, so the control thread is handed either a
//! whole new configuration or nothing.

use std::io;
use std::sync::Arc;

use anyhow::anyhow;
use ipnet::IpNet;
use neap_config::Config;
use neap_core::Time;

use super::handle::Outcome;
use super::{KernelThread, interfaces};
use crate::forward::Plane;

impl KernelThread {
    /// Fails only if the kernel cannot be reached.
    pub(super) fn reload(&mut self, plane: &Plane, now: Time) -> io::Result<Outcome> {
        let outcome = self.adopt_file(plane, now).map_err(|error| format!("{error:#}"));
        match &outcome {
            Ok(changes) if changes.is_empty() => tracing::info!("reloaded: nothing changed"),
            Ok(changes) => tracing::info!("reloaded: {}", changes.join(", ")),
            Err(error) => tracing::error!("not reloaded, so the running configuration stays: {error}"),
        }
        *self.shared.reload_error.lock() = outcome.clone().err();
        self.order_addresses()?;
        self.mend_rules(now)?;
        self.review_subnets(now)?;
        self.sweep_routes(plane, now);
        self.review_seal(now)?;
        Ok(outcome)
    }

    fn adopt_file(&mut self, plane: &Plane, now: Time) -> anyhow::Result<Vec<String>> {
        let new = Config::load(&self.file)?;
        let changes =
            new.changes_from(&self.config).map_err(|why| anyhow!("{}: {why}", self.file.display()))?;
        plane.listen(&new)?;
        if new.addresses != self.config.addresses {
            self.next_audit = Time(0);
            let old = self.config.clone();
            if let Err(error) = self.readdress(now, &old, &new) {
                let _ = self.readdress(now, &new, &old);
                return Err(error.context(self.file.display().to_string()));
            }
        }
        // The notices of new addresses are still to come.
        self.bare |= new.addresses != self.config.addresses;
        new.warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
        self.shared.store.with(|state| state.outline = new.outline());
        self.config = Arc::new(new);
        Ok(changes)
    }

    /// An address that goes takes the routes that have it as their source, and leaves its packets to be forwarded.
    fn readdress(&mut self, now: Time, old: &Config, new: &Config) -> anyhow::Result<()> {
        interfaces::set_up_device(&mut self.requests, self.device, new)?;
        let added = new
            .addresses
            .iter()
            .map(IpNet::addr)
            .filter(|&it| old.addresses.iter().all(|old| old.addr() != it));
        self.new_addresses.extend(added.map(|address| (address, now)));
        self.choose_sources(now, new);
        self.install_all_routes(now)?;
        self.fence.add(
            now,
            old.addresses.iter().filter(|it| !new.addresses.contains(it)).map(|it| it.addr().into()),
        );
        self.raise_fence(now)?;
        interfaces::readdress(&mut self.requests, self.device, &old.addresses, new)
    }
}
