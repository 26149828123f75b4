//! Finds out which nodes have a policy in force and stored, and why the others do not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use neap_api::control::errand::Errand;
use neap_api::control::policy::{PolicyStatus, hex};
use neap_api::control::{self, Daemon, Error};
use neap_api::map::{FleetMap, NodePolicy, NodeState};
use neap_api::text::Plain;
use neap_config::policy::Policy;
use neap_core::NodeId;
use serde::Serialize;

use super::conflicts::cut_off_by_conflict;
use super::members::Members;
use super::parting::new_tunnels;
use super::survey::Survey;
use crate::check::Check;
use crate::map::questions::census;

/// The daemon itself takes at most one census a second.
const PAUSE: Duration = Duration::from_millis(100);
/// A gateway answers only so many errands, and needs some for its admissions.
const ASK_GATEWAYS_EVERY: Duration = Duration::from_secs(1);
/// A node that the policy gives a new tunnel is waited for until no node has confirmed for this long, as Repair promises.
const JOINS_WITHIN: Duration = Duration::from_secs(10);
/// How long after the end of the wait nodes are still asked for their reasons.
const ASK_FOR: Duration = Duration::from_secs(60);

#[derive(Clone, Serialize)]
pub struct Unconfirmed {
    pub id: u16,
    pub name: String,
    pub reason: Reason,
    pub why: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Unreachable,
    CutOff,
    NotAnswering,
    NoKeys,
    Refused,
    Conflict,
    Newer,
    NotStored,
    /// Every way to it is by nodes that do not pass the policy on.
    Behind,
    NotYet,
}

type Lack = (Reason, String);

pub struct Confirmations<'a> {
    policy: &'a Policy,
    /// The node that was given the policy.
    entry: u16,
    /// The nodes that should come to have it: those in the policy, the pools' members, and any others that are live.
    names: BTreeMap<u16, String>,
    revoked: BTreeSet<u16>,
    stranded: BTreeSet<u16>,
    /// The policy that was in force before.
    held: Option<&'a Policy>,
    members: Members,
    /// The ids of the members that have their places, each with its holder's generation.
    placed: BTreeMap<u16, u64>,
    /// Those that have had a route at some time since the command began.
    seen: BTreeSet<u16>,
    confirmed: BTreeSet<u16>,
    lacks: BTreeMap<u16, Lack>,
}

impl<'a> Confirmations<'a> {
    /// Asks the fleet until every node has confirmed, waiting would change nothing, or the time is up.
    pub fn gather(
        daemon: &dyn Daemon,
        policy: &'a Policy,
        before: &'a Survey,
        wait: Duration,
    ) -> Result<Self, Error> {
        let revoked = before.revoked(policy);
        let mut this = Self {
            policy,
            entry: before.status.id,
            names: policy.nodes.iter().map(|(id, member)| (id.0, member.name.clone())).collect(),
            stranded: before.stranded(&revoked),
            revoked,
            held: before.held.as_ref(),
            members: before.members.clone(),
            placed: before.members.placed(policy).into_keys().collect(),
            seen: BTreeSet::new(),
            confirmed: BTreeSet::new(),
            lacks: BTreeMap::new(),
        };
        this.enlist(&before.map);
        let joining = BTreeSet::from_iter(
            new_tunnels(before.held.as_ref(), policy).into_iter().flat_map(<[_; 2]>::from),
        );
        let (end, mut progressed, mut asks_at) = (daemon.now() + wait, daemon.now(), daemon.now());
        loop {
            daemon.sleep(PAUSE);
            let (map, had_confirmed) = (census(daemon, false)?, this.confirmed.len());
            if daemon.now() >= asks_at {
                this.members.ask(daemon, &map, policy, policy)?;
                asks_at = daemon.now() + ASK_GATEWAYS_EVERY;
            }
            this.judge(daemon, &map, end);
            if this.confirmed.len() > had_confirmed {
                progressed = daemon.now();
            }
            let may_join = |id: &u16| joining.contains(id) && daemon.now() < progressed + JOINS_WITHIN;
            let is_final = |(id, lack): (&u16, &Lack)| {
                this.is_lasting(*id, lack.0) && !(lack.0 == Reason::Unreachable && may_join(id))
            };
            if daemon.now() >= end || this.lacks.iter().all(is_final) {
                this.find_the_barred(daemon, &map);
                return Ok(this);
            }
        }
    }

    pub fn confirmed(&self) -> Vec<String> {
        self.confirmed.iter().map(|id| self.names[id].clone()).collect()
    }

    pub fn unconfirmed(&self) -> Vec<Unconfirmed> {
        let describe = |(id, (reason, why))| Unconfirmed { id, name: self.names[&id].clone(), reason, why };
        self.lacks.clone().into_iter().map(describe).collect()
    }

    fn enlist(&mut self, map: &FleetMap) {
        let live = map.nodes.iter().filter(|node| node.state != NodeState::Unreachable);
        for node in live.filter(|it| {
            !self.policy.revoked_ids.contains_key(&NodeId(it.id)) && !self.revoked.contains(&it.id)
        }) {
            self.names.entry(node.id).or_insert_with(|| node.name.clone());
            self.seen.insert(node.id);
        }
    }

    /// A member is due for as long as it has its place. One that has left, or is gone, fetches the policy if it ever returns.
    fn follow_members(&mut self, routed: &BTreeSet<u16>) {
        let (before, placed) = (std::mem::take(&mut self.placed), self.members.placed(self.policy));
        for ((id, generation), seat) in placed {
            // It has only just been given its seat, so it is about to start.
            if before.get(&id) != Some(&generation) {
                self.confirmed.remove(&id);
                self.seen.insert(id);
            }
            let name = seat.map(|it| it.pass.name.clone()).or_else(|| self.names.remove(&id));
            self.names.insert(id, name.unwrap_or_else(|| format!("member {id}")));
            self.placed.insert(id, generation);
        }
        let is_pooled =
            |id| self.held.into_iter().chain([self.policy]).any(|it| it.pool_of(NodeId(id)).is_some());
        self.names.retain(|id, _| !is_pooled(*id) || self.placed.contains_key(id) || routed.contains(id));
        self.confirmed.retain(|id| self.names.contains_key(id));
    }

    /// A node that has only just lost its route, as by a revocation nearby, may soon have another.
    fn is_lasting(&self, id: u16, reason: Reason) -> bool {
        match reason {
            Reason::NotYet | Reason::NotAnswering => false,
            Reason::Unreachable => !self.seen.contains(&id),
            _ => true,
        }
    }

    fn judge(&mut self, daemon: &dyn Daemon, map: &FleetMap, end: Instant) {
        let routed: BTreeSet<_> =
            map.nodes.iter().filter(|it| it.state != NodeState::Unreachable).map(|it| it.id).collect();
        self.enlist(map);
        self.follow_members(&routed);
        let wanted = Some(NodePolicy {
            version: self.policy.version,
            digest: Some(hex(self.policy.digest)),
            stored: true,
        });
        let holders = map.nodes.iter().filter(|it| it.policy == wanted && self.names.contains_key(&it.id));
        let had_confirmed = self.confirmed.len();
        self.confirmed.extend(holders.map(|it| it.id));
        // While the policy is spreading, asking thousands of nodes one by one would only hold the next census up.
        let is_spreading = self.confirmed.len() > had_confirmed && daemon.now() < end;
        let (earlier, mut asked) = (std::mem::take(&mut self.lacks), Vec::new());
        for &id in self.names.keys().filter(|id| !self.confirmed.contains(id)) {
            let lack = match earlier.get(&id) {
                Some(lack @ (Reason::NoKeys, _)) => lack.clone(),
                _ if routed.contains(&id) => {
                    asked.extend((!is_spreading).then_some(id));
                    (Reason::NotYet, "it has not confirmed yet".into())
                }
                _ if self.revoked.contains(&id) => {
                    (Reason::CutOff, "it still uses a key that is revoked".into())
                }
                _ if self.stranded.contains(&id) => {
                    (Reason::CutOff, "every path to it crossed a revoked node".into())
                }
                _ => {
                    (Reason::Unreachable, "it is unreachable, and is offered the policy on its return".into())
                }
            };
            self.lacks.insert(id, lack);
        }
        let ask = |&id: &u16| {
            (daemon.now() < end + ASK_FOR).then(|| control::ask_node(daemon, Some(id), Errand::Policy))
        };
        for (&id, answer) in asked.iter().zip(control::for_each(daemon, &asked, ask)) {
            match answer.map(|answer| self.lack(answer)) {
                Some(Some(lack)) => _ = self.lacks.insert(id, lack),
                Some(None) => _ = (self.lacks.remove(&id), self.confirmed.insert(id)),
                None => {}
            }
        }
        for &id in self.members.silent_gateways.iter().filter(|id| self.confirmed.remove(id)) {
            self.lacks
                .insert(id, (Reason::NotAnswering, "it has not said which members its pool has".into()));
        }
        self.find_the_shielded(map);
    }

    /// Why a node that has answered so does not count as having the policy.
    fn lack(&self, answer: Result<Option<PolicyStatus>, Error>) -> Option<Lack> {
        let status = match answer {
            Ok(Some(status)) => status,
            Ok(None) => {
                return Some((
                    Reason::NoKeys,
                    "its configuration has no `policy_keys`; reload it with its new file".into(),
                ));
            }
            Err(error) => return Some((Reason::NotAnswering, Plain(&error.to_string()).to_string())),
        };
        let (version, ours) = (status.version, hex(self.policy.digest));
        let theirs = Plain(status.digest.as_deref().unwrap_or_default()).to_string();
        Some(match status {
            PolicyStatus { stored: true, .. } if theirs == ours => return None,
            PolicyStatus { unstored: Some(why), .. } if theirs == ours => {
                (Reason::NotStored, format!("it is in force, but not stored in `state_dir`: {}", Plain(&why)))
            }
            _ if theirs == ours => {
                (Reason::NotYet, "it is in force, but its disk has yet to store it".into())
            }
            PolicyStatus { refused: Some(it), .. } if it.digest == ours => {
                (Reason::Refused, format!("it refuses the policy: {}", Plain(&it.why)))
            }
            PolicyStatus { untrusted: false, .. } if version == self.policy.version => (
                Reason::Conflict,
                format!("it holds a different policy of version {version} ({theirs}); apply a later one"),
            ),
            PolicyStatus { untrusted: false, .. } if version > self.policy.version => {
                (Reason::Newer, format!("it holds version {version}, which is newer"))
            }
            _ if version == 0 => (Reason::NotYet, "it still has no policy".into()),
            _ => (Reason::NotYet, format!("it still holds version {version}")),
        })
    }

    /// Marks the nodes that are unreachable because their policy revokes others.
    fn find_the_barred(&mut self, daemon: &dyn Daemon, map: &FleetMap) {
        let cut_off = cut_off_by_conflict(daemon, map, &hex(self.policy.digest), &mut Check::default());
        let version = self.policy.version;
        for (id, lack) in self.lacks.iter_mut().filter(|(_, lack)| lack.0 == Reason::Unreachable) {
            if cut_off.conflicting.contains(id) {
                let why = format!("it holds a different policy of version {version}; apply a later one");
                *lack = (Reason::Conflict, why);
            } else if cut_off.barred.contains(id) {
                let why = "it is running, but is cut off as it holds other revocations and has not taken this policy; \
                           `neap status` on it, or on its neighbour, gives the reason and the remedy";
                *lack = (Reason::Refused, why.into());
            }
        }
    }

    /// Marks the nodes that wait in vain, because those around them do not pass the policy on.
    fn find_the_shielded(&mut self, map: &FleetMap) {
        use Reason::{Conflict, Newer, NoKeys, Refused};
        let blocks = |id: &u16| {
            !self.names.contains_key(id)
                || matches!(self.lacks.get(id), Some((NoKeys | Refused | Conflict | Newer, _)))
        };
        let (blocking, passing): (BTreeSet<_>, _) = map.nodes.iter().map(|it| it.id).partition(blocks);
        let reached = map.reach(self.entry, &passing);
        let shielded = &map.reach(self.entry, &(&passing | &blocking)) - &reached;
        let walls = map.nodes.iter().filter(|it| blocking.contains(&it.id) && reached.contains(&it.id));
        let walls: Vec<_> = walls.take(4).map(|it| Plain(&it.name).to_string()).collect();
        let why =
            format!("it lies behind nodes that do not pass the policy on, such as {}", walls.join(", "));
        for (_, lack) in
            self.lacks.iter_mut().filter(|(id, lack)| lack.0 == Reason::NotYet && shielded.contains(id))
        {
            *lack = (Reason::Behind, why.clone());
        }
    }
}
