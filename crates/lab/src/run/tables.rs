//! Reads the table of each of this part's daemons 10 s after events, for the judge's count of unrouted pairs.

use anyhow::{Context, Result};
use neap_scenario::{Nanos, Network, NodeIx};
use rayon::prelude::*;

use super::daemon::Insight;
use super::findings::Finding;
use super::lab::Lab;
use super::threads::tell;

/// Returns when it has read the tables for the last of `times`. A daemon that does not answer has no routes.
pub fn read_at(lab: &Lab, insight: &dyn Insight, times: Vec<Nanos>, zero: Nanos) -> Result<()> {
    let scenario = &lab.scenario;
    // A few threads only, so that the daemons' answers are no burst of load.
    let threads = rayon::ThreadPoolBuilder::new().num_threads(lab.cores.div_ceil(8)).build()?;
    for time in times {
        lab.clock.sleep_until(zero + time);
        // A daemon that starts or stops at this very moment may not answer, and the judge asks nothing of it.
        let networks = [time - 1, time].map(|time| Network::at(scenario, time));
        let read = |node: NodeIx| {
            let name = &scenario.nodes[node].name;
            let table = insight.table(lab, node).with_context(|| format!("cannot read the routes of {name}"));
            table.inspect_err(|error| tell(format!("{error:#}"))).unwrap_or_default()
        };
        let running =
            lab.division.nodes.par_iter().filter(|&&node| networks.iter().all(|it| it.is_running(node)));
        let tables = running.map(|&node| (node, read(node)));
        let tables = threads.install(|| tables.collect());
        lab.inbox.post(zero + time, Finding::Tables(tables, lab.clock.time().saturating_sub(time)));
    }
    Ok(())
}
