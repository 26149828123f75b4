//! Pools, as `neap status` shows them.

use neap_api::control::Status;
use neap_api::text::Plain;

/// The rows of a member, or of a gateway.
pub fn facts(status: &Status) -> impl Iterator<Item = (&'static str, String)> {
    let member = status
        .member
        .iter()
        .flat_map(|it| [("member of", Plain(&it.pool).to_string()), ("by the token", it.token.clone())]);
    let pools = status
        .pools
        .iter()
        .map(|it| format!("{}: {} members, of at most {}", Plain(&it.name), it.members, it.size));
    member.chain(pools.map(|it| ("gateway of", it)))
}

/// A sentence for each thing that is amiss.
pub fn notes(status: &Status) -> impl Iterator<Item = String> {
    let refused = status
        .member
        .iter()
        .filter_map(|it| Some(format!("A gateway does not admit this member: {}.", it.refused.as_ref()?)));
    refused.chain(status.pools.iter().filter(|it| it.catching_up).map(|it| {
        format!(
            "No server can join {} here until another node has said which ids are in use.",
            Plain(&it.name)
        )
    }))
}
