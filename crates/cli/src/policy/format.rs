//! Finds the nodes that are not ready for a policy of another format than the fleet has.

use std::collections::BTreeSet;

use neap_api::control::Daemon;
use neap_api::control::errand::Errand;
use neap_api::control::policy::PolicyStatus;
use neap_api::text::Plain;
use neap_config::policy::{Format, Policy};

use super::survey::Survey;
use crate::check::{Check, list};

pub fn check(daemon: &dyn Daemon, survey: &Survey, new: &Policy, check: &mut Check) {
    if survey.held.as_ref().map_or(Format::First, |it| it.format) == new.format {
        return;
    }
    let (revoked, format) = (survey.revoked(new), i64::from(new.format));
    let live = BTreeSet::from_iter(survey.live().map(|it| it.id));
    let staying = survey.held.iter().flat_map(|it| &it.nodes).filter(|(id, _)| new.nodes.contains_key(id));
    let unheard = staying.filter(|(id, _)| !live.contains(&id.0)).map(|(_, it)| Plain(&it.name).to_string());
    let unheard = Vec::from_iter(unheard);
    if !unheard.is_empty() {
        check.doubts.push(format!(
            "these are not heard, and may not be ready for format {format}: {}",
            list(&unheard)
        ));
    }
    let topic = format!("whether they are ready for format {format}");
    let answers =
        check.ask::<Option<PolicyStatus>>(daemon, &survey.map, &live - &revoked, &Errand::Policy, &topic);
    let (is_ready, problem): (fn(&PolicyStatus) -> bool, _) = match new.format {
        Format::First => (
            |it| it.directed_peers == 0,
            "these would lose tunnels that only the directory tells of; reload them with their new files first",
        ),
        Format::Directory => (
            |it| it.newest_format >= Some(Format::Directory.into()),
            "these run a release that cannot read format 2; upgrade them first, or keep format = 1 under [policy]",
        ),
    };
    let unready = answers.iter().filter(|(_, status)| status.as_ref().is_some_and(|it| !is_ready(it)));
    let names = Vec::from_iter(unready.map(|(&id, _)| survey.map.name(id)));
    check.hazards.extend((!names.is_empty()).then(|| format!("{problem}: {}", list(&names))));
}
