//! Finds the traffic whose rule allows no way round what is to be drained.

use neap_api::control::{self, DEFAULT_TIMEOUT, Daemon, Error, Request, Route, Status};
use neap_api::map::{FleetMap, NodeState};

use super::fit::Drain;
use crate::check::Check;
use crate::rules::{Layout, announcers, describe, in_force};

pub(super) fn check(
    daemon: &dyn Daemon,
    map: &FleetMap,
    status: &Status,
    drain: &Drain,
) -> Result<Check, Error> {
    let mut check = Check::default();
    let rules = in_force(daemon, map, status.id, &mut check);
    if rules.is_empty() {
        return Ok(check);
    }
    let routes: Vec<Route> = control::ask(daemon, &Request::Routes, DEFAULT_TIMEOUT)?;
    let before = Layout::new(map, announcers(status, &routes));
    // What another drain has taken out may be about to stop, so it counts as no way either.
    let mut after = before.clone();
    let is_drained = |at| matches!(drain, Drain::Tunnels(tunnels) if tunnels.contains(&at));
    let open = map.tunnels.iter().enumerate().filter(|&(at, it)| !it.down && !it.drained && !is_drained(at));
    after.tunnels = open.map(|it| it.1.clone()).collect();
    after.nodes.iter_mut().for_each(|it| it.never_transit |= it.drained || drain.is_node(it.id));
    for nodes in after.announcers.values_mut().filter(|it| it.len() > 1) {
        nodes.retain(|&it| !drain.is_node(it));
    }
    // The same with only this drain left out shows what the others have cut by themselves.
    let mut others = after.clone();
    others.tunnels.extend(
        map.tunnels.iter().enumerate().filter(|&(at, it)| !it.down && is_drained(at)).map(|it| it.1.clone()),
    );
    others
        .nodes
        .iter_mut()
        .filter(|it| drain.is_node(it.id))
        .for_each(|it| it.never_transit = status.never_transit);
    others.announcers = before.announcers;
    let known = others.cuts(&rules);
    let new_cuts = |layout: &Layout| {
        Vec::from_iter(
            layout.cuts(&rules).into_iter().filter(|it| !known.contains(it) && !drain.is_node(it.1)),
        )
    };
    check.hazards = describe(map, new_cuts(&after).iter(), "has no other allowed way that is undrained");
    if check.hazards.is_empty() {
        // A node that has not answered may be drained.
        after.nodes.iter_mut().for_each(|it| it.never_transit |= it.state != NodeState::Up);
        let lacks = "has only allowed ways across nodes that do not answer";
        check.doubts.extend(describe(map, new_cuts(&after).iter(), lacks));
    }
    Ok(check)
}
