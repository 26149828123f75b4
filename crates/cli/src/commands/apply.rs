//! `neap apply`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use neap_api::control::policy::{Packed, PolicyStatus, hex};
use neap_api::control::sealing::STRICT_AFTER;
use neap_api::control::{self, DEFAULT_TIMEOUT, Daemon, Request, Status};
use neap_api::text::Plain;
use neap_config::policy::Policy;
use serde::Serialize;

use crate::check::{Check, NotSafe, Verdict, unknown_if_silent};
use crate::io::{DISK_TIMEOUT, Query, print};
use crate::map::questions::census;
use crate::policy::confirm::Confirmations;
pub use crate::policy::confirm::{Reason, Unconfirmed};
use crate::policy::conflicts::cut_off_by_conflict;
use crate::policy::members::Members;
use crate::policy::survey::Survey;
use crate::policy::{changes, format, gateways, parting, rules, tenants, trust, underlay};

/// A node that is running has a route within this time of a start or a failure, as Repair promises.
const HEARD_WITHIN: Duration = Duration::from_secs(10);
/// A packet may wait 4 s for a restart on its way, and then a second in a queue.
const UNDER_WAY_FOR: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The fleet.policy that `neap fleet` wrote
    file: PathBuf,
    /// Only say what would change, and whether that would be refused
    #[arg(long)]
    check: bool,
    /// Apply it even though it cuts off or diverts live traffic, or conflicts with another policy
    #[arg(long)]
    force: bool,
    /// Apply it even though it lets revoked nodes or keys back in
    #[arg(long)]
    reinstate: bool,
    /// Wait at most this long for the nodes to confirm
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    wait: u32,
}

/// What `--json` prints, whether the command succeeds or not.
#[derive(Default, Serialize)]
pub struct Report {
    /// Whether the command exits with 0.
    pub ok: bool,
    /// The daemon has accepted the policy, so it spreads whatever the command goes on to find.
    pub applied: bool,
    pub version: Option<u64>,
    pub digest: Option<String>,
    pub changes: Vec<String>,
    /// What the check found, whether that was forced or not. There is none if an error came first.
    pub verdict: Option<Verdict>,
    /// What needs `--force`, and those lines of it that are not known to hold.
    pub hazards: Vec<String>,
    pub doubts: Vec<String>,
    /// What needs `--reinstate`.
    pub reinstated: Vec<String>,
    pub confirmed: Vec<String>,
    pub unconfirmed: Vec<Unconfirmed>,
    pub error: Option<String>,
}

pub(super) fn command(args: &Args, query: &Query) -> anyhow::Result<()> {
    let say = |text: &str| drop((!query.json).then(|| print(text)));
    let (report, outcome) = apply(&query.socket.socket, args, &say);
    if query.json {
        print(&serde_json::to_string(&report)?)?;
    }
    outcome
}

/// `say` gets the words for an operator as they come.
pub fn apply(daemon: &dyn Daemon, args: &Args, say: &dyn Fn(&str)) -> (Report, anyhow::Result<()>) {
    let mut report = Report::default();
    let outcome = carry_out(daemon, args, say, &mut report);
    let outcome = if args.check { outcome.map_err(unknown_if_silent) } else { outcome };
    let error = outcome.as_ref().err().map(|error| format!("{error:#}"));
    (Report { ok: outcome.is_ok(), error, ..report }, outcome)
}

fn carry_out(
    daemon: &dyn Daemon,
    args: &Args,
    say: &dyn Fn(&str),
    report: &mut Report,
) -> anyhow::Result<()> {
    let policy = Policy::load(&args.file)?;
    (report.version, report.digest) = (Some(policy.version), Some(hex(policy.digest)));
    let patience = if args.force { Duration::ZERO } else { HEARD_WITHIN };
    let (survey, mut check) = patient_survey(daemon, &policy, patience, say)?;
    let here = Plain(&survey.status.name);
    if survey.held.as_ref() == Some(&policy) {
        say(&format!("{policy:?} is already in force on {here}"));
        report.verdict = Some(Verdict::Safe);
    } else {
        report.changes = changes::between(survey.held.as_ref(), &policy);
        check.merge(survey.check(&policy, &BTreeSet::new()));
        parting::check(&survey, &policy, &mut check);
        underlay::check(daemon, &survey, &policy, &mut check);
        gateways::check(daemon, &survey, &policy, &mut check);
        tenants::check_vnis(daemon, &survey, &policy, &mut check);
        // A forced revocation is urgent, and asking a large fleet takes a while.
        if !args.force {
            trust::check(daemon, &survey, &policy, &mut check);
            format::check(daemon, &survey, &policy, &mut check);
            rules::check(daemon, &survey, &policy, &mut check);
        }
        report.reinstated = survey.reinstated(&policy);
        report.verdict = Some(if report.reinstated.is_empty() { check.verdict() } else { Verdict::Unsafe });
        (report.hazards, report.doubts) = (check.lines(), check.doubts.clone());
        say(&match report.changes.is_empty() {
            true => format!("{policy:?} changes only the version"),
            false => format!("{policy:?}:{}", indented(&report.changes)),
        });
        ensure!(
            !survey.revoked(&policy).contains(&survey.status.id),
            "it revokes {here}; apply it on another node"
        );
        check_meant(args, &check, &report.reinstated)?;
    }
    if args.check {
        say("nothing was applied");
        return Ok(());
    }
    let request = Request::Apply { policy: Packed(policy.packed.clone()) };
    control::ask::<PolicyStatus>(daemon, &request, DISK_TIMEOUT)
        .with_context(|| format!("{here} did not take the policy"))?;
    report.applied = true;
    let confirmations =
        Confirmations::gather(daemon, &policy, &survey, Duration::from_secs(args.wait.into()))
            .context("the policy is spreading, but it is not known who has it; run this again")?;
    (report.confirmed, report.unconfirmed) = (confirmations.confirmed(), confirmations.unconfirmed());
    let (lacking, all) = (report.unconfirmed.len(), report.unconfirmed.len() + report.confirmed.len());
    say(&format!("in force and stored on {} of {all} nodes", all - lacking));
    let mut by_reason = BTreeMap::<_, Vec<_>>::new();
    for node in &report.unconfirmed {
        by_reason.entry(&node.why).or_default().push(Plain(&node.name).to_string());
    }
    let lines: Vec<_> = by_reason.iter().map(|(why, names)| format!("{}: {why}", names.join(", "))).collect();
    ensure!(lines.is_empty(), "the policy is applied, but not confirmed by:{}", indented(&lines));
    if rules::may_tighten(survey.held.as_ref(), &policy) {
        say(&format!("waiting {} s, until no packet of the old rules is under way", UNDER_WAY_FOR.as_secs()));
        daemon.sleep(UNDER_WAY_FOR);
    }
    // A node whose file has it seal from its start needs no time, and neither does a new fleet.
    let was_strict =
        survey.status.sealing.is_some_and(|it| it.strict) && survey.held.is_none_or(|it| it.sealed);
    if policy.sealed && !was_strict {
        say(&format!("waiting {} s, until every node refuses what is not sealed", STRICT_AFTER.as_secs()));
        daemon.sleep(STRICT_AFTER);
    }
    Ok(())
}

/// Waits for the silent nodes that the policy would harm if they ran. They then count as dead, unless the fleet may be
/// parted. Also gives what remains in doubt.
fn patient_survey(
    daemon: &dyn Daemon,
    policy: &Policy,
    patience: Duration,
    say: &dyn Fn(&str),
) -> anyhow::Result<(Survey, Check)> {
    let (mut end, mut was_alone) = (daemon.now() + patience, None);
    loop {
        let mut check = Check::default();
        let survey = survey(daemon, policy, &mut check)?;
        let (doubts, here) = (survey.doubts(policy), Plain(&survey.status.name).to_string());
        // Routes come only after the first tunnel.
        if was_alone == Some(true) && !survey.is_alone() {
            (end, was_alone) = (daemon.now() + patience, Some(false));
        }
        if doubts.is_empty() || daemon.now() >= end {
            let silence = survey.possible_partition(policy);
            let in_words = |it| Some(format!("{here} {}; if they are running, {it}", silence.as_ref()?));
            check.doubts.extend(doubts.iter().filter_map(in_words));
            return Ok((survey, check));
        }
        if was_alone.is_none() {
            say(&format!(
                "waiting {} s for nodes that it concerns, and that {here} does not hear",
                patience.as_secs()
            ));
            was_alone = Some(survey.is_alone());
        }
        daemon.sleep(LOOK_EVERY);
    }
}

/// Fails at once if the daemon would refuse the policy.
fn survey(daemon: &dyn Daemon, policy: &Policy, check: &mut Check) -> anyhow::Result<Survey> {
    let status: Status = control::ask(daemon, &Request::Status, DEFAULT_TIMEOUT)?;
    let here = Plain(&status.name);
    let Some(trusted) = status.policy.as_ref().map(trust::trusted_keys) else {
        bail!("{here} has no `policy_keys`; reload it with the file that `neap fleet` wrote for it");
    };
    let held: Option<Packed> = control::ask(daemon, &Request::Policy, DEFAULT_TIMEOUT)?;
    let held = held.map(|it| Policy::unpack(&it.0)).transpose();
    let held = held.map_err(|why| anyhow!("cannot read the policy in force: {why}"))?;
    policy
        .check_succeeds(held.as_ref(), &trusted)
        .map_err(|why| anyhow!("{here} refuses the policy: {why}"))?;
    let (routes, map) = (control::ask(daemon, &Request::Routes, DEFAULT_TIMEOUT)?, census(daemon, false)?);
    let conflicting = held
        .iter()
        .flat_map(|it| cut_off_by_conflict(daemon, &map, &hex(it.digest), check).conflicting)
        .collect();
    let mut members = Members::default();
    held.iter().try_for_each(|held| members.ask(daemon, &map, held, policy))?;
    let mut survey = Survey { status, routes, map, held, members, conflicting, carried: BTreeSet::new() };
    if survey.held.is_none() {
        survey.ask_what_is_carried(daemon, policy, check);
    }
    Ok(survey)
}

/// Each has its own option, since revoking a live node needs `--force`, and must not let another back in unnoticed.
fn check_meant(args: &Args, check: &Check, reinstated: &[String]) -> Result<(), NotSafe> {
    let mut unmeant = if args.force { Check::default() } else { check.clone() };
    let mut words = match unmeant.verdict() {
        Verdict::Safe => String::new(),
        verdict => {
            let what =
                if verdict == Verdict::Unsafe { "it may cut" } else { "it is not known whether it cuts" };
            format!("{what} live traffic off:{}\nIf that is meant, add --force.\n", indented(&check.lines()))
        }
    };
    if !reinstated.is_empty() && !args.reinstate {
        words += &format!("it would lift the revocation of:{}\n", indented(reinstated));
        words += "If that is meant, add --reinstate.\n";
        unmeant.hazards.extend_from_slice(reinstated);
    }
    match unmeant.verdict() {
        Verdict::Safe => Ok(()),
        verdict => Err(NotSafe { verdict, words: words + "Nothing has changed." }),
    }
}

fn indented(lines: &[String]) -> String {
    lines.iter().map(|line| format!("\n  {line}")).collect()
}
