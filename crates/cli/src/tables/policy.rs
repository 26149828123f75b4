//! A node's policy, as `neap status` shows it.

use neap_api::control::policy::PolicyStatus;
use neap_api::text::Plain;

pub fn version(policy: &PolicyStatus) -> String {
    policy.digest.as_ref().map_or("none yet; run `neap apply`".into(), |digest| {
        format!("version {} ({digest})", policy.version)
    })
}

/// A sentence for each thing that is amiss.
pub fn notes(policy: &PolicyStatus) -> Vec<String> {
    let PolicyStatus { version, unstored, catching_up, untrusted, refused, conflicting_peers: peers, .. } =
        policy;
    let notes = [
        catching_up.then(|| "No peer is admitted yet: this node waits to hear of any newer policy.".into()),
        untrusted.then(|| {
            "No key in `policy_keys` vouches for the policy in force; apply one that they have signed.".into()
        }),
        (policy.silent_peers > 0).then(|| {
            format!(
                "The policy may be outdated: {} of the peers have not said which they hold.",
                policy.silent_peers
            )
        }),
        policy.misfit.as_ref().map(|why| format!("This node does not fit the directory: {why}.")),
        unstored.as_ref().map(|why| format!("The policy will not outlast a restart: {why}")),
        refused.as_ref().map(|it| format!("A neighbour's policy was refused: {}", it.why)),
        (!peers.is_empty()).then(|| {
            format!(
                "These peers hold a different policy of version {version}, so apply a later one: {}",
                Plain(&peers.join(", "))
            )
        }),
    ];
    notes.into_iter().flatten().collect()
}
