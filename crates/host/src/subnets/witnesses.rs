//! Keeps a few of the calls that each mark has carried, as probes for clients that the usual ones do not resemble.
//!
//! When a way is lost, they show whether the firewall has moved that traffic to another mark. They are never saved.

use std::collections::{BTreeMap, VecDeque};

use super::probes::{Call, Fate};

/// Each stands for an equal share of its mark's packets.
const PER_MARK: u64 = 8;

struct Witness {
    call: Call,
    /// Whether its first probe got the packet's mark. That of a firewall which goes by size or protocol may not.
    is_true: Option<bool>,
}

#[derive(Default)]
struct Carried {
    witnesses: VecDeque<Witness>,
    packets: u64,
    /// Those that have come since the last witness.
    unwitnessed: u64,
}

/// One in `of` of the packets that have had the mark `from` would now get `to`.
pub struct Move {
    pub from: u32,
    pub to: u32,
    pub of: u64,
}

#[derive(Default)]
pub struct Witnesses(BTreeMap<u32, Carried>);

impl Witnesses {
    /// New witnesses replace as large a share of the old as their `packets` have of all, so they get ever rarer.
    pub fn add(&mut self, mark: u32, packets: u64, samples: impl FnOnce() -> Vec<Call>) {
        let it = self.0.entry(mark).or_default();
        (it.packets, it.unwitnessed) = (it.packets + packets, it.unwitnessed + packets);
        let due = (it.unwitnessed * PER_MARK).checked_div(it.packets).unwrap_or(0);
        for &call in (due > 0).then(samples).unwrap_or_default().iter().cycle().take(due as usize) {
            it.witnesses.push_front(Witness { call, is_true: None });
            it.unwitnessed = 0;
        }
        it.witnesses.truncate(PER_MARK as usize);
    }

    /// The calls to show the firewall. Each is shown once when it is new, and then only if `has_lost_a_way`.
    pub fn calls(&self, has_lost_a_way: bool) -> impl Iterator<Item = Call> {
        let all = self.0.values().flat_map(|it| &it.witnesses);
        all.filter(move |it| it.is_true.is_none_or(|it| it && has_lost_a_way)).map(|it| it.call)
    }

    /// Takes in the `fates` of those calls. A witness tells of one move, to a mark that `counts`.
    pub fn moves(&mut self, fates: &BTreeMap<Call, Fate>, counts: impl Fn(u32) -> bool) -> Vec<Move> {
        let mut moves = Vec::new();
        self.0.retain(|&from, Carried { witnesses, .. }| {
            let of = witnesses.len() as u64;
            witnesses.retain_mut(|it| {
                let Some(&fate) = fates.get(&it.call) else { return true };
                match (*it.is_true.get_or_insert(fate == Fate::Marked(from)), fate) {
                    (true, Fate::Marked(to)) if to != from && counts(to) => moves.push(Move { from, to, of }),
                    _ => return true,
                }
                false
            });
            !witnesses.is_empty()
        });
        moves
    }
}
