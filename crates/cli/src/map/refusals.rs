//! Finds the traffic that a drained node accepts, and that the node which takes its prefix over would refuse.

use std::collections::BTreeMap;
use std::net::IpAddr;

use ipnet::IpNet;
use neap_api::control::errand::Errand;
use neap_api::control::{self, Daemon};
use neap_api::map::FleetMap;

use super::questions::{MOST_LISTED, name};

/// An heir answers errands at a bounded rate, and is asked to measure tunnels next. The watch after the drain covers the rest.
pub(super) const MOST_SENDERS: usize = 16;
/// So many pairs of addresses fit a request.
const MOST_PAIRS: usize = 10;

/// A sender, and the node that would serve each prefix for it.
pub(super) type Heirs = (u16, BTreeMap<IpNet, u16>);

/// In words. A node that does not say is taken to refuse nothing.
pub(super) fn by_heirs(daemon: &dyn Daemon, map: &FleetMap, me: u16, senders: &[Heirs]) -> Vec<String> {
    let ask =
        |node, errand| control::ask_node::<Vec<[IpAddr; 2]>>(daemon, Some(node), errand).unwrap_or_default();
    let of_sender = |&(from, ref heirs): &Heirs| {
        let mut by_heir = BTreeMap::<_, Vec<_>>::new();
        for pair in ask(from, Errand::AddressPairs { node: me }) {
            let longest =
                heirs.iter().filter(|it| it.0.contains(&pair[1])).max_by_key(|it| it.0.prefix_len());
            if let Some((_, &heir)) = longest.filter(|it| ![me, from].contains(it.1)) {
                by_heir.entry(heir).or_default().push(pair);
            }
        }
        let refused = |(heir, pairs): (u16, Vec<_>)| {
            let theirs = ask(heir, Errand::Refusals { from, pairs });
            let ours = ask(me, Errand::Refusals { from, pairs: theirs.clone() });
            let [source, destination] = theirs.into_iter().find(|it| !ours.contains(it))?;
            let (heir, from) = (name(map, heir), name(map, from));
            Some(format!("{heir} would refuse what {from} sends from {source} to {destination}"))
        };
        // Few senders share the questions that many would take.
        let questions = by_heir.iter().flat_map(|(&heir, pairs)| {
            pairs.chunks(MOST_PAIRS).take(MOST_SENDERS / senders.len()).map(move |it| (heir, it.to_vec()))
        });
        Vec::from_iter(questions.filter_map(refused))
    };
    control::for_each(daemon, senders, of_sender).into_iter().flatten().take(MOST_LISTED).collect()
}
