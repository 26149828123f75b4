//! `neap fleet`.

use std::path::PathBuf;

use neap_api::control::policy::hex;
use neap_config::Config;
use neap_config::fleet::{self, FileChange, Plan, Written};
use serde::Serialize;

use crate::columns::table;
use crate::io::{print, warn};

#[derive(clap::Args)]
pub struct Args {
    /// The nodes, sites and tunnels; the ids that they get are kept in INVENTORY.ids
    inventory: PathBuf,
    /// The directory that gets a NAME.toml for each node, and any policy as fleet.policy
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Write nothing, and say which files would change and which nodes would need a restart
    #[arg(long)]
    check: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    /// A failure has only this and its `error`.
    ok: bool,
    /// It is false with `--check`.
    written: bool,
    #[serde(flatten)]
    counts: Written,
    /// All but the unchanged ones.
    files: Vec<File>,
    policy: Option<Policy>,
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct Policy {
    version: u64,
    digest: String,
}

#[derive(Serialize)]
struct File {
    file: String,
    node: Option<String>,
    change: &'static str,
    /// What puts the change in force.
    needs: &'static str,
    /// What a reload would do, or why it would not be enough.
    details: Vec<String>,
    /// What the node's status will show once it runs by the file.
    config_version: Option<String>,
}

fn describe(it: &FileChange, plan: &Plan) -> File {
    let (change, needs) = match (&it.old, &it.new) {
        (None, _) => ("new", "start"),
        (_, None) => ("removed", "stop"),
        _ => ("changed", "reload"),
    };
    let (needs, details) = match it.reload(plan.policy.as_ref()) {
        _ if it.node.is_none() => ("apply", Vec::new()),
        Some(Err(why)) => ("restart", Vec::from_iter(why.split(';').next().map(String::from))),
        // A node that has the policy does without its seeds, so the file can wait until the host is next installed.
        Some(Ok(changes)) if changes == ["changed seeds"] => ("nothing", changes),
        changes => (needs, changes.and_then(Result::ok).unwrap_or_default()),
    };
    let config_version =
        it.node.as_ref().and(it.new.as_ref()).map(|text| format!("{:08x}", Config::version_of(text)));
    File {
        file: it.file.display().to_string(),
        node: it.node.clone(),
        change,
        needs,
        details,
        config_version,
    }
}

pub fn fleet(args: &Args) -> anyhow::Result<()> {
    let mut warnings = Vec::new();
    let plan = fleet::plan(&args.inventory, &args.out, &mut warnings);
    let plan = plan.and_then(|plan| if args.check { Ok(plan) } else { plan.carry_out().map(|()| plan) });
    if let (Err(error), true) = (&plan, args.json) {
        print(&serde_json::json!({ "ok": false, "error": format!("{error:#}") }).to_string())?;
    }
    let plan = plan?;
    warnings.iter().for_each(warn);
    let (counts, files) = (plan.counts(), plan.changes.iter().map(|it| describe(it, &plan)));
    if args.json {
        let policy = plan.policy.as_ref().map(|it| Policy { version: it.version, digest: hex(it.digest) });
        let report =
            Report { ok: true, written: !args.check, counts, files: files.collect(), policy, warnings };
        return print(&serde_json::to_string(&report)?);
    }
    if args.check && !plan.changes.is_empty() {
        let row = |it: File| [it.file, it.change.into(), it.needs.into(), it.details.join(", ")];
        print(&table(["FILE", "CHANGE", "NEEDS", "DETAILS"], files.map(row)))?;
    }
    let Written { new, changed, unchanged, removed } = counts;
    let policy =
        plan.policy.as_ref().map(|it| format!("; the policy is version {}", it.version)).unwrap_or_default();
    let outcome = if args.check { "; nothing was written" } else { "" };
    print(&format!("{new} new, {changed} changed, {unchanged} unchanged, {removed} removed{policy}{outcome}"))
}
