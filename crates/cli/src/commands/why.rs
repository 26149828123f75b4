//! `neap why`.

use neap_api::control::errand::Errand;
use neap_api::control::flows::Sender;
use neap_api::control::{self, Daemon, Explanation, Request};

use crate::io::{Query, print};
use crate::tables;

/// What the node knows itself is shown at once, while the path is being asked for.
pub(super) fn why(destination: &str, sender: &Sender, local: bool, query: &Query) -> anyhow::Result<()> {
    let request = |local| Request::Why { destination: destination.into(), local, sender: sender.clone() };
    if local {
        return query.show(&request(true), |why| tables::why(&why));
    }
    if !query.json {
        let mut known: Explanation = query.socket.ask(&request(true))?;
        // Nothing has needed a path for the rule yet.
        if known.rule.as_ref().is_some_and(|it| it.pending) {
            known = query.socket.ask(&request(false))?;
        }
        print(&tables::why(&known))?;
        if known.paths.is_empty() {
            return Ok(());
        }
    }
    let mut why = query.socket.ask(&request(false))?;
    name_tunnels(&query.socket.socket, &mut why);
    print(&if query.json { serde_json::to_string(&why)? } else { format!("\n{}", tables::paths(&why)) })
}

/// A trace has only each tunnel's number, so its sender is asked for the name.
pub fn name_tunnels(daemon: &dyn Daemon, why: &mut Explanation) {
    for path in &mut why.paths {
        let senders = [None].into_iter().chain(path.hops.iter().map(|it| Some(it.id)));
        let tunnels = Vec::from_iter(senders.zip(path.hops.iter().map(|it| it.link)));
        let ask = |&(sender, link): &_| control::ask_node(daemon, sender, Errand::Parallel { link }).ok()?;
        for (hop, peer) in path.hops.iter_mut().zip(control::for_each(daemon, &tunnels, ask)) {
            hop.peer = peer;
        }
    }
}
