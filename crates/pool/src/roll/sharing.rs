//! How rows go to other nodes, and to a gateway's next run.
//!
//! A node that was stopped or paused has not counted that time as silence. Its rows are *unsure*: they hold their members'
//! places, but give way to the rows of any node that went on listening. So a return makes no dead member look alive.

use neap_api::control::pools::{Attendance, RollPage};
use neap_core::{NodeId, Span};
use serde::{Deserialize, Serialize};

use super::row::Row;
use super::{Roll, SLACK};
use crate::seat::Seat;

/// So many rows fit the reply to an errand, beside the rest of their page.
const PAGE: usize = 400;

/// A row in a gateway's state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedRow {
    row: Attendance,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    seat: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    highest: Option<u64>,
}

fn attendance(id: NodeId, row: &Row) -> Attendance {
    Attendance(id.0, row.generation, row.silent.0 / 1000, row.has_left)
}

impl Roll {
    fn read(&self, Attendance(id, generation, silent_ms, has_left): Attendance) -> Option<(NodeId, Row)> {
        let (id, silent) = (NodeId(id), Span(silent_ms.saturating_mul(1000).min(u64::MAX / 2)));
        Some((id, Row { has_left, silent, ..Row::new(self.me, self.policy.pool_of(id)?, generation) }))
    }

    pub fn save(&self) -> Vec<SavedRow> {
        let saved = |(&id, row): (_, &Row)| SavedRow {
            row: attendance(id, row),
            seat: row.seat.as_ref().map(|it| it.text()),
            highest: (row.highest > row.generation).then_some(row.highest),
        };
        self.rows.iter().filter(|it| it.1.is_own).map(saved).collect()
    }

    pub(super) fn restore(&mut self, saved: &SavedRow) {
        let Some((id, row)) = self.read(saved.row) else { return };
        let seat = saved.seat.as_deref().and_then(Seat::parse).filter(|it| it.id == id && row.is_for(it));
        let (seat, highest) =
            (seat.map(|it| it.checked_before().into()), saved.highest.unwrap_or(row.highest));
        self.replace(id, Row { seat, highest, is_unsure: true, ..row });
    }

    /// The rows of a pool from this id on, as far as they were revised at that revision or later.
    /// A member whose key or token is revoked shows as gone.
    pub(crate) fn page(&self, pool: &str, from: NodeId, revision: u64) -> RollPage {
        let pool = self.policy.pools.iter().find(|it| it.name == pool);
        let rows = self.rows.range(from..).filter(|it| it.1.revised >= revision);
        let mut rows = rows.filter(|(id, _)| pool.is_some_and(|it| it.block_of(**id).is_some()));
        let mut page = RollPage { policy_version: self.policy.version, ..RollPage::default() };
        for (&id, row) in rows.by_ref().take(PAGE) {
            let is_revoked =
                !row.is_honoured && row.seat.iter().any(|it| it.pass.pool(&self.policy).is_err());
            let mut told = attendance(id, row);
            told.2 = told.2.max(if is_revoked { row.gone_after.0 / 1000 } else { 0 });
            page.rows.push(told);
            page.unsure.extend(row.is_unsure.then_some(id.0));
        }
        RollPage { next: rows.next().map(|it| it.0.0), ..page }
    }

    /// Takes a page of another node's roll. Until the members that run have had time to call, this node `has_listened` for too
    /// short a time to count one as gone on another's word.
    pub(crate) fn hear_page(&mut self, pool: &str, page: &RollPage, has_listened: bool) {
        let unsure = std::collections::BTreeSet::from_iter(&page.unsure);
        for &told in &page.rows {
            let is_in_pool = |it: &(NodeId, Row)| self.policy.pool_of(it.0).is_some_and(|it| it.name == pool);
            if let Some((id, row)) = self.read(told).filter(is_in_pool) {
                self.hear_of(id, Row { is_unsure: unsure.contains(&id.0), ..row }, has_listened);
            }
        }
    }

    fn hear_of(&mut self, id: NodeId, told: Row, has_listened: bool) {
        let Some(row) = self.rows.get(&id) else { return self.replace(id, told) };
        let is_overruled = row.is_unsure && !told.is_unsure && has_listened;
        if told.generation == row.generation {
            return self.change(id, |row| {
                // Without the slack, two nodes that often ask each other would keep setting each other back.
                let is_fresher = told.silent + SLACK < row.silent && (row.is_unsure || !told.is_unsure);
                row.has_left |= told.has_left;
                if is_overruled || is_fresher && !row.has_left {
                    row.silent = told.silent;
                }
                row.is_unsure &= !is_overruled;
            });
        }
        let is_alive = !told.is_gone() && !told.is_unsure;
        let gives_way = match told.generation > row.generation {
            true => is_alive || is_overruled || !row.is_present() || !told.is_gone() && !row.has_run,
            false => is_alive && !told.has_left && (is_overruled || !row.outranks(told.generation)),
        };
        match gives_way {
            true => self.replace(id, told),
            false => self.change(id, |row| row.highest = row.highest.max(told.generation)),
        }
    }

    /// The ids of a pool's members whose seats, and so whose names, are not known.
    pub(crate) fn nameless(&self, pool: &str) -> impl Iterator<Item = NodeId> {
        let rows = self.rows.iter().filter(|(_, row)| row.seat.is_none() && row.is_present());
        rows.map(|it| *it.0).filter(move |&id| self.policy.pool_of(id).is_some_and(|it| it.name == pool))
    }

    /// The seats of these ids' last holders, in Base64, for a node that [lacks them](Self::nameless).
    pub fn seats_of(&self, ids: &[u16]) -> Vec<String> {
        ids.iter().filter_map(|&id| Some(self.rows.get(&NodeId(id))?.seat.as_ref()?.text())).collect()
    }

    /// Takes a seat that another node has told of. That is no news of its holder.
    pub(crate) fn hear_of_seat(&mut self, seat: Seat) {
        let is_lacking = self.rows.get(&seat.id).is_some_and(|it| it.seat.is_none() && it.is_for(&seat));
        if is_lacking && seat.given_in(&self.policy).is_some() && seat.is_authentic() {
            let is_honoured = seat.pool(&self.policy).is_some();
            self.change(seat.id, |row| (row.seat, row.is_honoured) = (Some(seat.into()), is_honoured));
        }
    }
}
