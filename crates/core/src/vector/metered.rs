//! Tells the forwarding plane of the rules about paths, and of the links and routes that are metered.

use std::collections::BTreeMap;

use super::Vector;
use super::slots::Slot;
use crate::{LinkId, Rule, RuleId};

impl Vector {
    /// Returns whether the rules have changed.
    pub fn set_rules(&mut self, rules: BTreeMap<RuleId, Rule>) -> bool {
        let has_changed = self.table.set_rules(rules);
        self.table_version += u64::from(has_changed);
        has_changed
    }

    /// Returns whether that changes the port of a link that is up.
    pub fn set_metered(&mut self, link: LinkId, is_metered: bool) -> bool {
        let port = self.table.ports[link.index()].as_mut();
        let has_changed =
            port.is_some_and(|it| std::mem::replace(&mut it.is_metered, is_metered) != is_metered);
        self.table_version += u64::from(has_changed);
        has_changed
    }

    /// Writes into the table how many metered tunnels the route crosses. Call it when its metric may have changed.
    pub(super) fn count_metered(&mut self, slot: Slot) {
        let id = self.dests[slot].id;
        if !self.dests[slot].is_group() {
            let count = self.metric(id).metered_tunnels();
            self.table_version += u64::from(self.table.set_metered_tunnels(id, count));
        } else if let (count, Some(group)) =
            (self.dests[slot].metric.metered_tunnels(), self.groups.all.get_mut(&id))
            && std::mem::replace(&mut group.metered_tunnels, count) != count
        {
            self.member_slots(id).into_iter().for_each(|member| self.count_metered(member));
        }
    }
}
