//! Numbers the different rules that the flows have.

use std::collections::HashMap;

use super::fields::Checked;
use crate::file::{FlowEntry, MAX_RULES};
use crate::{Error, Metered, Node, Priority, Rule, RuleIx};

pub struct Rules {
    list: Vec<Rule>,
    by_keys: HashMap<(Metered, Vec<String>), RuleIx>,
}

impl Default for Rules {
    fn default() -> Self {
        Self { list: vec![Rule::default()], by_keys: [(Default::default(), 0)].into() }
    }
}

impl Rules {
    pub fn of(&mut self, flow: &FlowEntry, nodes: &[Node]) -> Checked<RuleIx> {
        let usual = if flow.priority == Some(Priority::Low) { Metered::Failure } else { Metered::Overflow };
        let metered =
            flow.metered.as_deref().map_or(Ok(usual), str::parse).map_err(|it| Error::new("metered", it))?;
        let mut key = (metered, flow.within.clone());
        key.1.sort_unstable();
        key.1.dedup();
        if let Some(&known) = self.by_keys.get(&key) {
            return Ok(known);
        }
        let within = key.1.clone();
        if let Some(tag) = within.iter().find(|tag| nodes.iter().all(|node| !node.tags.contains(tag))) {
            return Err(Error::new(
                "within",
                format!("no node has the tag {tag:?}; use one from a node's `tags`"),
            ));
        }
        if self.list.len() == MAX_RULES {
            return Err(Error::new(
                "within",
                format!("makes over {MAX_RULES} different rules with `metered`; use fewer"),
            ));
        }
        let has_tag = |node: &Node| node.tags.iter().any(|tag| within.binary_search(tag).is_ok());
        let admitted = nodes.iter().filter(|_| !within.is_empty()).map(has_tag).collect();
        self.by_keys.insert(key, self.list.len());
        self.list.push(Rule { metered, within, admitted });
        Ok(self.list.len() - 1)
    }

    pub fn into_list(self) -> Vec<Rule> {
        self.list
    }
}
