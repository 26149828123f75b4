//! The pools' members that still have their places, whether they are heard or not.
//!
//! Only a gateway remembers a silent member through a restart, so the gateways are asked as well as the daemon itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use neap_api::control::errand::Errand;
use neap_api::control::pools::{Attendance, Bookmark, MOST_SEATS, RollPage};
use neap_api::control::{self, Daemon, Error};
use neap_api::map::{FleetMap, NodeState};
use neap_config::policy::{Policy, Pool};
use neap_core::NodeId;
use neap_pool::Seat;

use crate::map::questions::seats;

/// A gateway, or with `None` the daemon, and the name of a pool.
type Source = (Option<u16>, String);
/// An id, and the generation of its holder.
type Holder = (u16, u64);

#[derive(Clone, Default)]
pub struct Members {
    /// What each source has said. One that no longer answers keeps its last word.
    rows: BTreeMap<Source, Rows>,
    seats: BTreeMap<Holder, Arc<Seat>>,
    /// The gateways that have a route, and that have never answered.
    pub silent_gateways: BTreeSet<u16>,
}

#[derive(Clone, Default)]
struct Rows {
    by_id: BTreeMap<u16, Attendance>,
    bookmark: Option<Bookmark>,
}

fn has_place(&Attendance(_, _, silent_ms, has_left): &Attendance, pool: &Pool) -> bool {
    !has_left && silent_ms < pool.gone_after().0 / 1000
}

impl Members {
    /// Asks about the pools of the `policy`. The gateways that the `new` one revokes are left out, as they may be stolen.
    pub fn ask(
        &mut self,
        daemon: &dyn Daemon,
        map: &FleetMap,
        policy: &Policy,
        new: &Policy,
    ) -> Result<(), Error> {
        if self.rows.is_empty() {
            self.add_seats(seats(daemon, policy)?);
        }
        let live = BTreeSet::from_iter(
            map.nodes.iter().filter(|it| it.state != NodeState::Unreachable).map(|it| it.id),
        );
        let is_asked = |it: &&NodeId| live.contains(&it.0) && !new.revoked_ids.contains_key(it);
        let sources = Vec::from_iter(policy.pools.iter().flat_map(|pool| {
            let gateways = pool.gateways.iter().filter(is_asked).map(|it| Some(it.0));
            gateways.chain([None]).map(move |node| (node, pool))
        }));
        let answers = control::for_each(daemon, &sources, |&(node, pool)| self.read(daemon, node, pool));
        self.silent_gateways.clear();
        for ((node, pool), answer) in sources.into_iter().zip(answers) {
            let source = (node, pool.name.clone());
            match (answer, node) {
                (Ok((rows, seats)), _) => _ = (self.rows.insert(source, rows), self.add_seats(seats)),
                (Err(error), None) => return Err(error),
                (Err(_), Some(id)) => {
                    self.silent_gateways.extend((!self.rows.contains_key(&source)).then_some(id))
                }
            }
        }
        Ok(())
    }

    fn add_seats(&mut self, seats: Vec<Seat>) {
        self.seats.extend(seats.into_iter().map(|it| ((it.id.0, it.generation), it.into())));
    }

    /// A node's rows, and those of their seats that are not known yet. A member whose seat nobody tells still counts.
    fn read(&self, daemon: &dyn Daemon, node: Option<u16>, pool: &Pool) -> Result<(Rows, Vec<Seat>), Error> {
        let mut rows = self.rows.get(&(node, pool.name.clone())).cloned().unwrap_or_default();
        let (since, mut next) = (rows.bookmark.take(), Some(0));
        while let Some(from) = next {
            let page: RollPage =
                control::ask_node(daemon, node, Errand::Roll { pool: pool.name.clone(), from, since })?;
            rows.by_id.extend(page.rows.into_iter().map(|it| (it.0, it)));
            rows.bookmark = rows.bookmark.or(page.bookmark);
            next = page.next.filter(|&it| it > from);
        }
        let lacking =
            rows.by_id.values().filter(|it| has_place(it, pool) && !self.seats.contains_key(&(it.0, it.1)));
        let lacking = Vec::from_iter(lacking.map(|it| it.0));
        let ask = |ids: &[u16]| {
            control::ask_node::<Vec<String>>(daemon, node, Errand::Seats { ids: ids.into() }).ok()
        };
        let texts = lacking.chunks(MOST_SEATS).map_while(ask).flatten();
        Ok((rows, texts.filter_map(|it| Seat::parse(&it)).filter(Seat::is_authentic).collect()))
    }

    /// Each member that has a place in the policy's pools by any node's word, unless another knows that it has left.
    /// Those whose keys or tokens the policy revokes are not among them.
    pub fn placed(&self, policy: &Policy) -> BTreeMap<Holder, Option<&Seat>> {
        let rows = || self.rows.values().flat_map(|it| it.by_id.values());
        let mut latest = BTreeMap::new();
        for row in rows().filter(|it| policy.pool_of(NodeId(it.0)).is_some_and(|pool| has_place(it, pool))) {
            latest.entry(row.0).and_modify(|it: &mut u64| *it = row.1.max(*it)).or_insert(row.1);
        }
        for Attendance(id, generation, ..) in rows().filter(|it| it.3) {
            if latest.get(id) == Some(generation) {
                latest.remove(id);
            }
        }
        let with_seats = latest.into_iter().map(|holder| (holder, self.seats.get(&holder).map(|it| &**it)));
        with_seats.filter(|(_, seat)| seat.is_none_or(|it| it.pass.pool(policy).is_ok())).collect()
    }
}
