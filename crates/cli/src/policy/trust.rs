//! Finds the nodes that would refuse a policy for its signing key, and so lose their tunnels for holding other revocations.

use neap_api::control::Daemon;
use neap_api::control::errand::Errand;
use neap_api::control::policy::PolicyStatus;
use neap_config::policy::{Policy, Signer};

use super::survey::Survey;
use crate::check::{Check, list};

pub fn trusted_keys(status: &PolicyStatus) -> Vec<Signer> {
    status.keys.iter().filter_map(|key| Signer::parse(key).ok()).collect()
}

/// It asks the nodes only if the policy changes the revocations.
pub fn check(daemon: &dyn Daemon, survey: &Survey, new: &Policy, check: &mut Check) {
    if survey.held.as_ref().map_or(0, |it| it.revocations) == new.revocations {
        return;
    }
    let revoked = survey.revoked(new);
    let asked = survey.live().map(|it| it.id).filter(|id| !revoked.contains(id));
    let answers =
        check.ask::<Option<_>>(daemon, &survey.map, asked, &Errand::Policy, "which keys they trust");
    let distrusting =
        answers.iter().filter(|it| it.1.as_ref().is_some_and(|it| !new.is_vouched_for_by(&trusted_keys(it))));
    let names = Vec::from_iter(distrusting.map(|it| survey.map.name(*it.0)));
    check.hazards.extend((!names.is_empty()).then(|| {
        format!(
            "until they reload their new files, these do not trust its key, and would be cut off as they hold other \
             revocations: {}",
            list(&names)
        )
    }));
}
