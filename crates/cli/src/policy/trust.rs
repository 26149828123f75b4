//! Finds the nodes that would refuse a policy for its signing key, and so lose their tunnels for holding other revocations.

use neap_api::control::errand::Errand;
use neap_api::control::policy::PolicyStatus;
use neap_api::control::{self, Daemon};
use neap_api::map::Node;
use neap_api::text::Plain;
use neap_config::policy::{Policy, Signer};

use super::hazards::Survey;
use super::underlay::{ASK_FOR, list};

pub fn trusted_keys(status: &PolicyStatus) -> Vec<Signer> {
    status.keys.iter().filter_map(|key| Signer::parse(key).ok()).collect()
}

/// It asks the nodes only if the policy changes the revocations.
pub fn hazard(daemon: &dyn Daemon, survey: &Survey, new: &Policy) -> Option<String> {
    if survey.held.as_ref().map_or(0, |it| it.revocations) == new.revocations {
        return None;
    }
    let (revoked, end) = (survey.revoked(new), daemon.now() + ASK_FOR);
    let asked: Vec<_> = survey.live().filter(|it| it.policy.is_some() && !revoked.contains(&it.id)).collect();
    let distrusting = |node: &&Node| {
        let ask = || control::ask_node(daemon, Some(node.id), Errand::Policy).ok();
        let status: PolicyStatus = (daemon.now() < end).then(ask)??;
        (!new.is_vouched_for_by(&trusted_keys(&status))).then(|| Plain(&node.name).to_string())
    };
    let names: Vec<_> = control::for_each(daemon, &asked, distrusting).into_iter().flatten().collect();
    (!names.is_empty()).then(|| {
        format!(
            "until they reload their new files, these do not trust its key, and would be cut off as they hold other \
             revocations: {}",
            list(&names)
        )
    })
}
