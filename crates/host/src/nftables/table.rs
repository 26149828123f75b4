//! The table as a value, and the requests that turn one such value into another.

use std::collections::BTreeMap;

use netlink_packet_netfilter::nftables::{
    self as nft, ChainAttribute, ChainMessage, HookNumber, InetHookNumber, NfTablesMessage as Request,
    RuleAttribute, RuleMessage, SetAttribute, SetElementList, SetElementMessage, SetMessage, TableAttribute,
    TableMessage,
};

use super::rule::Rule;
use super::set::{Element, Set};

/// The name ends in a space, which is lost when a saved firewall is loaded. That copy so becomes another table, which the
/// loading program owns and takes with it as it exits. Under the real name, the kernel would refuse the whole file.
pub const NAME: &str = "neap_daemon_owned ";
/// A list of elements has a length of 16 bits, and the largest element takes 120 bytes.
const ELEMENTS_PER_REQUEST: usize = 256;

/// The packets and bytes that each chain has counted.
pub(super) type Counts = BTreeMap<String, [u64; 2]>;

/// Where the kernel calls a chain.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Hook {
    Prerouting,
    Input,
    Forward,
    /// For what the host itself sends. A packet whose mark has changed is routed again.
    Route,
    Postrouting,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Chain {
    name: String,
    /// With the priority. A packet that no rule decides on is accepted.
    hook: Option<(Hook, i32)>,
    rules: Vec<Rule>,
}

impl Chain {
    /// A chain for other chains to jump to.
    pub fn new(name: &str, rules: impl IntoIterator<Item = Rule>) -> Self {
        Self { name: name.into(), hook: None, rules: rules.into_iter().collect() }
    }

    pub fn base(name: &str, hook: Hook, priority: i32, rules: impl IntoIterator<Item = Rule>) -> Self {
        Self { hook: Some((hook, priority)), ..Self::new(name, rules) }
    }

    fn creation(&self) -> Request {
        let mut attributes =
            vec![ChainAttribute::Table(NAME.into()), ChainAttribute::Name(self.name.clone())];
        if let Some((hook, priority)) = self.hook {
            let number = HookNumber::Inet(match hook {
                Hook::Prerouting => InetHookNumber::PreRouting,
                Hook::Input => InetHookNumber::LocalIn,
                Hook::Forward => InetHookNumber::Forward,
                Hook::Route => InetHookNumber::LocalOut,
                Hook::Postrouting => InetHookNumber::PostRouting,
            });
            attributes.extend([
                ChainAttribute::Type(if hook == Hook::Route { "route" } else { "filter" }.into()),
                ChainAttribute::Hook(vec![nft::Hook::Number(number), nft::Hook::Priority(priority as u32)]),
                ChainAttribute::Policy(libc::NF_ACCEPT as u32),
            ]);
        }
        Request::NewChain(ChainMessage { attributes })
    }

    fn additions(&self, counts: &Counts) -> impl Iterator<Item = Request> {
        let count = counts.get(&self.name).copied().unwrap_or_default();
        self.rules.iter().map(move |rule| {
            let attributes = vec![
                RuleAttribute::Table(NAME.into()),
                RuleAttribute::Chain(self.name.clone()),
                RuleAttribute::Expressions(rule.counting_from(count).map(Into::into).collect()),
            ];
            Request::NewRule(RuleMessage { attributes })
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Table {
    pub chains: Vec<Chain>,
    /// A change too large for one transaction changes these in their order.
    pub sets: Vec<Set>,
}

/// The names of what the kernel's table has in it.
#[derive(Default)]
pub(super) struct Names {
    pub chains: Vec<String>,
    pub sets: Vec<String>,
}

impl Table {
    /// The two must not have a name in common.
    #[must_use]
    pub fn merged(mut self, other: Self) -> Self {
        // The kernel would quietly make one set or chain of the two.
        let (ours, theirs) = (self.names(), other.names());
        assert!(!ours.sets.iter().any(|it| theirs.sets.contains(it)), "two sets have one name");
        assert!(!ours.chains.iter().any(|it| theirs.chains.contains(it)), "two chains have one name");
        self.chains.extend(other.chains);
        self.sets.extend(other.sets);
        self
    }

    pub(super) fn names(&self) -> Names {
        Names {
            chains: self.chains.iter().map(|it| it.name.clone()).collect(),
            sets: self.sets.iter().map(|it| it.name.clone()).collect(),
        }
    }

    /// The requests that turn a table with these names into this one. `known` are its sets whose members are known.
    ///
    /// Chains that stay are refilled and not replaced, so every packet meets either the old rules or the new.
    pub(super) fn replacement(&self, present: &Names, known: &[Set], counts: &Counts) -> Vec<Request> {
        let all_rules = RuleMessage { attributes: vec![RuleAttribute::Table(NAME.into())] };
        let mut requests = vec![Request::DeleteRule(all_rules)];
        let is_kept = |name: &str| {
            let is_inherited = |it: &Set| it.holds_flows() && present.sets.contains(&it.name);
            self.sets
                .iter()
                .any(|it| it.name == name && (is_inherited(it) || known.iter().any(|old| old.is_like(it))))
        };
        for name in present.sets.iter().filter(|name| !is_kept(name)) {
            let attributes = vec![SetAttribute::Table(NAME.into()), SetAttribute::Name(name.clone())];
            requests.push(Request::DeleteSet(SetMessage { attributes }));
        }
        for name in present.chains.iter().filter(|&name| self.chains.iter().all(|it| it.name != *name)) {
            let attributes = vec![ChainAttribute::Table(NAME.into()), ChainAttribute::Name(name.clone())];
            requests.push(Request::DeleteChain(ChainMessage { attributes }));
        }
        for set in self.sets.iter().filter(|it| !is_kept(&it.name)) {
            let attributes = [vec![SetAttribute::Table(NAME.into())], set.definition()].concat();
            requests.push(Request::NewSet(SetMessage { attributes }));
        }
        requests.extend(self.chains.iter().map(Chain::creation));
        requests.extend(self.chains.iter().flat_map(|it| it.additions(counts)));
        requests.extend(self.member_changes(known));
        requests
    }

    /// The requests that turn `old` into this table.
    pub(super) fn changes_from(&self, old: &Self, counts: &Counts) -> Vec<Request> {
        let has_same_sets = self.sets.len() == old.sets.len()
            && self.sets.iter().zip(&old.sets).all(|(new, old)| new.is_like(old));
        if has_same_sets && self.chains == old.chains {
            self.member_changes(&old.sets)
        } else {
            self.replacement(&old.names(), &old.sets, counts)
        }
    }

    fn member_changes(&self, known: &[Set]) -> Vec<Request> {
        let (mut requests, none) = (Vec::new(), Default::default());
        for set in &self.sets {
            let old = known.iter().find(|old| old.is_like(set)).map_or(&none, |old| &old.elements);
            requests
                .extend(lists(set, old.difference(&set.elements)).into_iter().map(Request::DeleteSetElement));
            requests.extend(lists(set, set.elements.difference(old)).into_iter().map(Request::NewSetElement));
        }
        requests
    }
}

/// The request that fails unless there is a table of this name.
pub(super) fn question(name: &str) -> Request {
    Request::GetTable(TableMessage { attributes: vec![TableAttribute::Name(name.into())] })
}

pub(super) fn deletion(name: &str) -> Request {
    Request::DeleteTable(TableMessage { attributes: vec![TableAttribute::Name(name.into())] })
}

/// The requests that give the kernel's set these members and no others.
pub(super) fn refilling(set: &Set) -> Vec<Request> {
    let attributes = vec![SetElementList::Table(NAME.into()), SetElementList::Set(set.name.clone())];
    let additions = lists(set, set.elements.iter()).into_iter().map(Request::NewSetElement);
    [Request::DeleteSetElement(SetElementMessage { attributes })].into_iter().chain(additions).collect()
}

fn lists<'a>(set: &Set, elements: impl Iterator<Item = &'a Element>) -> Vec<SetElementMessage> {
    let list = |elements: &[&Element]| SetElementMessage {
        attributes: vec![
            SetElementList::Table(NAME.into()),
            SetElementList::Set(set.name.clone()),
            SetElementList::Elements(elements.iter().flat_map(|it| set.encode(it)).collect()),
        ],
    };
    Vec::from_iter(elements).chunks(ELEMENTS_PER_REQUEST).map(list).collect()
}
