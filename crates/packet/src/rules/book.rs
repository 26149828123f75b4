//! The rules that have been made so far, as a snapshot has them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ipnet::IpNet;
use neap_core::{Metered, NodeId, Rule, RuleId, Steering, Table, Time};

use crate::anycast::Anycast;
use crate::tenant::Region;
use crate::view::View;

/// All that a packet's class and tenants say about its paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Terms {
    pub metered: Metered,
    pub region: Region,
}

impl Terms {
    /// Whether they forbid some paths outright.
    pub fn are_binding(self) -> bool {
        self.metered == Metered::Never || self.region != Region::ANYWHERE
    }
}

/// The node of a shared prefix that a bound rule's packets go to in place of the usual one.
#[derive(Clone, Debug, Default)]
pub struct Substitute {
    /// There is none if the usual one suits the rule, or if no other does.
    pub node: Option<NodeId>,
    is_used: Arc<AtomicBool>,
}

impl Substitute {
    pub(crate) fn note_use(&self) {
        if !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
    }

    /// Whether a packet has needed it since the last call.
    pub fn take_use(&self) -> bool {
        self.is_used.swap(false, Relaxed)
    }
}

/// Its numbers are those of the table that it is published with.
#[derive(Clone, Debug, Default)]
pub struct Rulebook {
    pub ids: BTreeMap<Terms, RuleId>,
    pub substitutes: BTreeMap<(RuleId, IpNet), Substitute>,
    /// The nodes of shared prefixes to which a rule allows no path at present, and until when they keep its connections.
    pub cut_off: BTreeMap<(RuleId, NodeId), Time>,
    /// The node has yet to get its first policy, so any packet of the host's may have a rule that it does not know.
    pub awaits_policy: bool,
}

impl Rulebook {
    pub const EMPTY: &Self = &Self {
        ids: BTreeMap::new(),
        substitutes: BTreeMap::new(),
        cut_off: BTreeMap::new(),
        awaits_policy: false,
    };

    #[inline]
    pub fn id(&self, terms: Terms) -> Option<RuleId> {
        match terms {
            Terms { metered: Metered::Overflow, region: Region::ANYWHERE } => Some(RuleId::OVERFLOW),
            Terms { metered: Metered::Failure, region: Region::ANYWHERE } => Some(RuleId::FAILURE),
            _ => self.ids.get(&terms).copied(),
        }
    }
}

/// Says which nodes a rule lets a packet go to.
#[derive(Clone, Copy)]
pub struct Allowed<'a> {
    pub table: &'a Table,
    pub rule: RuleId,
}

impl Allowed<'_> {
    pub fn admits(self, node: NodeId) -> bool {
        self.table.rule(self.rule).is_some_and(|rule| rule.admits(node))
    }

    /// Whether the rule is what keeps packets from the node. It is not to blame for an allowed one that has no route at all.
    #[inline]
    pub fn bars(self, node: NodeId) -> bool {
        self.rule >= RuleId::FIRST_FREE
            && matches!(self.table.steering(node, self.rule), Steering::Forbidden)
            && self.table.rule(self.rule).is_none_or(Rule::is_bound)
            && (self.table.next_hop(node).is_some() || !self.admits(node) || !self.admits(self.table.me()))
    }
}

/// Says which nodes keep their connections to an anycast address, as far as those have one rule.
#[derive(Clone, Copy)]
pub(crate) struct Keeping<'a> {
    pub view: View<'a>,
    pub rule: RuleId,
}

impl Keeping<'_> {
    /// A node that has lost its allowed paths is waited for like one that has lost its route, whatever other paths it has.
    fn is_given_up(self, now: Time, node: NodeId) -> bool {
        Allowed { table: self.view.table, rule: self.rule }.bars(node)
            && self.view.rules.cut_off.get(&(self.rule, node)).is_none_or(|&until| now >= until)
    }

    pub(crate) fn keeps(self, now: Time, anycast: &Anycast, node: NodeId) -> bool {
        anycast.keeps(now, node) && !self.is_given_up(now, node)
    }

    pub(crate) fn keepers(self, now: Time, anycast: &Anycast) -> impl Iterator<Item = NodeId> {
        anycast.keepers(now).filter(move |&node| !self.is_given_up(now, node))
    }
}
