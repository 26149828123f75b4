//! The answer of a check: a change is safe, unsafe, or not known to be either.
//!
//! `neap drain` and `neap apply` gather all that they find in a [`Check`]. They ask other nodes through it too, so that a
//! node which does not answer leaves a doubt, and is never taken for one that has nothing to report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use neap_api::control::errand::Errand;
use neap_api::control::{self, Daemon};
use neap_api::map::FleetMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A question is put to no further node after this long.
const ASK_FOR: Duration = Duration::from_secs(120);
const MOST_NAMED: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Safe,
    Unsafe,
    Unknown,
}

/// What a check has found, as lines for the operator. With none, the change is safe.
#[derive(Clone, Debug, Default)]
pub struct Check {
    /// The harm that the change would do.
    pub hazards: Vec<String>,
    /// The harm that could be neither shown nor ruled out.
    pub doubts: Vec<String>,
}

impl Check {
    pub fn verdict(&self) -> Verdict {
        match (self.hazards.is_empty(), self.doubts.is_empty()) {
            (false, _) => Verdict::Unsafe,
            (true, false) => Verdict::Unknown,
            (true, true) => Verdict::Safe,
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.hazards.extend(other.hazards);
        self.doubts.extend(other.doubts);
    }

    /// The hazards, and then the doubts.
    pub fn lines(&self) -> Vec<String> {
        [&self.hazards[..], &self.doubts].concat()
    }

    /// Puts one errand to each of the nodes, and gives the answers. The others are named in a doubt, which goes on
    /// "these did not say" with the words of `topic`.
    pub fn ask<T: DeserializeOwned + Send>(
        &mut self,
        daemon: &dyn Daemon,
        map: &FleetMap,
        nodes: impl IntoIterator<Item = u16>,
        errand: &Errand,
        topic: &str,
    ) -> BTreeMap<u16, T> {
        let questions = nodes.into_iter().map(|node| (node, errand.clone()));
        self.ask_each(daemon, map, questions.map(|it| (it.0, it)), topic)
    }

    /// Like [`Self::ask`], for questions that differ. Each has a key of the caller's, a node and an errand.
    pub fn ask_each<K: Ord + Sync, T: DeserializeOwned + Send>(
        &mut self,
        daemon: &dyn Daemon,
        map: &FleetMap,
        questions: impl IntoIterator<Item = (K, (u16, Errand))>,
        topic: &str,
    ) -> BTreeMap<K, T> {
        let (questions, end) = (Vec::from_iter(BTreeMap::from_iter(questions)), daemon.now() + ASK_FOR);
        let replies = control::for_each(daemon, &questions, |(_, (node, errand))| {
            (daemon.now() < end).then(|| control::ask_node(daemon, Some(*node), errand.clone()).ok())?
        });
        let (mut answers, mut silent) = (BTreeMap::new(), BTreeSet::new());
        for ((key, (node, _)), reply) in questions.into_iter().zip(replies) {
            match reply {
                Some(answer) => _ = answers.insert(key, answer),
                None => _ = silent.insert(node),
            }
        }
        if !silent.is_empty() {
            let names = Vec::from_iter(silent.into_iter().map(|node| map.name(node)));
            self.doubts.push(format!("these did not say {topic}: {}", list(&names)));
        }
        answers
    }
}

/// A command has stopped because its check is unsafe or unknown.
#[derive(Debug, thiserror::Error)]
#[error("{words}")]
pub struct NotSafe {
    pub verdict: Verdict,
    pub words: String,
}

/// A check whose daemon does not answer has seen nothing.
pub(crate) fn unknown_if_silent(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(control::Error::Unreachable { .. }) => {
            NotSafe { verdict: Verdict::Unknown, words: format!("{error:#}") }.into()
        }
        _ => error,
    }
}

/// The exit status of a command that has failed so. 2 is left to a wrong command line.
pub fn exit_status(error: &anyhow::Error) -> u8 {
    match error.downcast_ref() {
        Some(NotSafe { verdict: Verdict::Unknown, .. }) => 3,
        _ => 1,
    }
}

/// Names the first few items, and counts the rest.
pub(crate) fn list(items: &[String]) -> String {
    match items.split_at(items.len().min(MOST_NAMED)) {
        (named, []) => named.join(", "),
        (named, more) => format!("{} and {} more", named.join(", "), more.len()),
    }
}
