//! Takes the last run's routes over: before the node starts, or beside it if they are many and it knows them already.

use std::collections::BTreeMap;
use std::sync::Arc;

use ipnet::IpNet;
use neap_config::Config;
use neap_host::{Facts, Inheritance, Reconciler};

/// What the keeper had of the last run.
pub struct LastRun<F> {
    /// See [`Inheritance::was_kept`].
    pub was_kept: bool,
    /// See [`neap_node::handed_over_prefixes`].
    pub prefixes: Option<Vec<(IpNet, bool)>>,
    /// If its device is replaced, this is called between the move of the routes and the device's deletion.
    pub empty_device: F,
}

pub enum TakeOver {
    Done(Box<Reconciler>),
    PutOff { config: Arc<Config>, device: u32, inheritance: Box<Inheritance> },
}

fn warn_of_unused_table(facts: &Facts) {
    if let Some(table) = facts.faults.unused_table {
        tracing::warn!("no rule looks in table {table}, so this host does not use the overlay's routes yet");
    }
}

impl TakeOver {
    /// Also gives what the node starts from: the last run's prefixes, each with whether it was reachable, and the first facts.
    pub fn begin(
        config: Arc<Config>,
        device: u32,
        inheritance: Inheritance,
        last_run: LastRun<impl FnOnce()>,
    ) -> anyhow::Result<(Self, BTreeMap<IpNet, bool>, Facts)> {
        let inheritance = Inheritance { was_kept: last_run.was_kept, ..inheritance };
        if let Some(prefixes) = last_run.prefixes
            && let Some(facts) = Reconciler::glance(config.clone(), device, &inheritance)?
        {
            // Of two entries for one prefix, the later counts.
            let inherited = inheritance.guards.iter().map(|&it| (it, false)).chain(prefixes).collect();
            return Ok((Self::PutOff { config, device, inheritance: inheritance.into() }, inherited, facts));
        }
        let (reconciler, inherited, facts) =
            Reconciler::take_over(config, device, inheritance, last_run.empty_device)?;
        warn_of_unused_table(&facts);
        Ok((Self::Done(reconciler.into()), inherited, facts))
    }

    pub fn finish(self, publish: impl FnOnce(Facts)) -> anyhow::Result<Reconciler> {
        match self {
            Self::Done(reconciler) => Ok(*reconciler),
            Self::PutOff { config, device, inheritance } => {
                let (reconciler, _, facts) = Reconciler::take_over(config, device, *inheritance, || {})?;
                warn_of_unused_table(&facts);
                publish(facts);
                Ok(reconciler)
            }
        }
    }
}
