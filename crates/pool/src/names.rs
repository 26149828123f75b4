//! Asks the gateways of the other pools about the names that this one is about to admit, as a name is the whole fleet's.
//!
//! Every gateway may be asking every other at once. So a question is small, and the more gateways there are, the longer each rests
//! between two. One site's trouble must not keep servers out of all pools, so a gateway that is silent is soon done without.

use std::collections::{BTreeMap, BTreeSet};

use neap_api::control::errand::Errand;
use neap_api::control::pools::{MOST_NAMES, NamesInUse};
use neap_config::policy::{Policy, Pool};
use neap_core::{NodeId, Span, Time};

use crate::inquiry::{Question, REST};
use crate::seat::Name;

const ANSWERED_WITHIN: Span = Span::millis(1500);
/// The rest for each gateway of the fleet. If all ask one, they use two thirds of its allowance for brief errands.
const REST_FOR_EACH: Span = Span::millis(15);

/// What the gateways say of a name. What tells most comes last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    Free,
    /// By a gateway with a higher id than this one's, or with a lower.
    Claimed {
        by_lower: bool,
    },
    Taken,
}

/// A name that has been claimed for a pool since that time.
pub(crate) type Claim<'a> = (Name, &'a Pool, Time);

#[derive(Default)]
pub(crate) struct Names {
    /// When each gateway was last asked about a name, and what it has answered to that.
    checks: BTreeMap<(Name, NodeId), (Time, Option<Standing>)>,
    last_asked: BTreeMap<NodeId, Time>,
    pub deadline: Time,
}

fn gateways_beside<'a>(
    pool: &'a Pool,
    policy: &'a Policy,
    routed: &'a BTreeSet<NodeId>,
) -> impl Iterator<Item = NodeId> {
    let others = policy.pools.iter().filter(move |it| it.name != pool.name);
    others.flat_map(|it| &it.gateways).copied().filter(|it| routed.contains(it))
}

impl Names {
    /// Gives the errands to start now.
    pub fn poll(
        &mut self,
        now: Time,
        claims: &[Claim<'_>],
        policy: &Policy,
        routed: &BTreeSet<NodeId>,
    ) -> Vec<Question> {
        let claimed = BTreeSet::from_iter(claims.iter().map(|it| it.0));
        self.checks.retain(|(name, _), _| claimed.contains(name));
        let ends = claims.iter().map(|it| it.2 + ANSWERED_WITHIN).filter(|&it| it > now);
        self.deadline = ends.min().unwrap_or(Time::NEVER);
        let mut due = BTreeMap::<_, BTreeSet<_>>::new();
        for &(name, pool, since) in claims {
            let unasked = |node: &NodeId| self.checks.get(&(name, *node)).is_none_or(|it| it.0 < since);
            gateways_beside(pool, policy, routed)
                .filter(unasked)
                .for_each(|it| _ = due.entry(it).or_default().insert(name));
        }
        let count = BTreeSet::from_iter(policy.pools.iter().flat_map(|it| &it.gateways)).len();
        let (rest, mut questions) = (REST.max(REST_FOR_EACH * count as u64), Vec::new());
        for (node, names) in due {
            if let Some(until) = self.last_asked.get(&node).map(|&it| it + rest).filter(|&it| now < it) {
                self.deadline = self.deadline.min(until);
                continue;
            }
            self.last_asked.insert(node, now);
            self.checks.extend(names.iter().map(|&name| ((name, node), (now, None))));
            for names in Vec::from_iter(names.iter().map(|it| it.0)).chunks(MOST_NAMES) {
                let errand = Errand::Names { names: names.into() };
                questions.push(Question {
                    node,
                    errand,
                    patience: ANSWERED_WITHIN,
                    pool: String::new(),
                    number: now.0,
                });
            }
        }
        questions
    }

    pub fn hear_answer(&mut self, me: NodeId, question: &Question, names: &[u64], answer: &[u8]) {
        // A gateway of 0.5.0 refuses the errand, which reads as if no name were in use.
        let Ok(NamesInUse { taken, claimed }) = serde_json::from_slice(answer) else { return };
        for name in names {
            let standing = match (taken.contains(name), claimed.contains(name)) {
                (true, _) => Standing::Taken,
                (_, true) => Standing::Claimed { by_lower: question.node < me },
                _ => Standing::Free,
            };
            let check =
                self.checks.get_mut(&(Name(*name), question.node)).filter(|it| it.0.0 == question.number);
            check.into_iter().for_each(|it| it.1 = Some(standing));
        }
    }

    /// There is none while an answer is still awaited.
    pub fn standing(
        &self,
        now: Time,
        (name, pool, since): Claim<'_>,
        policy: &Policy,
        routed: &BTreeSet<NodeId>,
    ) -> Option<Standing> {
        let silent = (now >= since + ANSWERED_WITHIN).then_some(Standing::Free);
        gateways_beside(pool, policy, routed).try_fold(Standing::Free, |worst, node| {
            let answer = self.checks.get(&(name, node)).filter(|it| it.0 >= since).and_then(|it| it.1);
            Some(worst.max(answer.or(silent)?))
        })
    }
}
