//! The text of a policy's directory. `policy/directory.rs` reads it.

use std::fmt::Write;

use toml::{Table, Value};

use super::files::interface_to;
use super::members::{End, Member};
use super::tables::Inventory;
use crate::config::Config;
use crate::discover;
use crate::source::{Error, Source};
use crate::values::interface_name;

impl Source<'_> {
    /// Gives the policy's `[discover]`, which is empty if the inventory has none.
    pub(super) fn discover_table(
        &self,
        inventory: &Inventory,
        members: &[Member<'_>],
        has_directory: bool,
        warnings: &mut Vec<String>,
    ) -> Result<String, Error> {
        let Some(raw) = &inventory.discover else { return Ok(String::new()) };
        if !has_directory {
            let remedy = match inventory.policy {
                Some(_) => "add format = 2 under [policy]",
                None => "add a [policy] table with format = 2",
            };
            let problem = format!("[discover] takes a policy of the second format; {remedy}");
            return Err(self.error(Some(raw.span().start), problem));
        }
        let is_callable = |it: &Member| {
            it.node.endpoint.is_some() && !it.node.revoked && inventory.says_of_discovery(it) != Some(false)
        };
        if !members.iter().any(is_callable) {
            warnings
                .push("[discover] will find nothing, as no node that takes part has an `endpoint`".into());
        }
        Ok(discover::table(self.discover(raw.get_ref())?))
    }
}

impl Inventory {
    /// `configs` has the configuration of each of the `members`, which have been checked by that.
    pub fn directory<'a>(&self, members: &[Member<'_>], configs: impl Iterator<Item = &'a Config>) -> String {
        let mut admitted =
            Vec::from_iter(members.iter().zip(configs).enumerate().filter(|it| !it.1.0.node.revoked));
        admitted.sort_unstable_by_key(|(_, (member, _))| member.id);
        let mut text = String::from("\n[directory]\n");
        for (position, (member, config)) in admitted {
            let mut place = self.place(member, config);
            let (mut neighbours, mut tunnels) = (Vec::new(), Vec::new());
            for (far, name, end) in member.peers_in_order(members) {
                let far = &members[far];
                if far.id > member.id {
                    let mut tunnel = self.details([member, far], name, [&end, &far.peers[&(position, name)]]);
                    if tunnel.is_empty() {
                        neighbours.push(Value::from(i64::from(far.id)));
                    } else {
                        tunnel.insert("b".into(), i64::from(far.id).into());
                        tunnels.push(Value::from(tunnel));
                    }
                }
            }
            add_lists(&mut place, [("neighbours", neighbours), ("tunnels", tunnels)]);
            let _ = writeln!(text, "{} = {}", member.id, Value::from(place));
        }
        text
    }

    fn place(&self, member: &Member<'_>, config: &Config) -> Table {
        let endpoint = member.node.endpoint.as_ref().map(|it| self.with_port(it, member).into_inner());
        let has_interfaces = config.peers.iter().any(|peer| peer.interface().is_some());
        let values = [
            ("site", Some(&*config.site).filter(|it| !it.is_empty()).map(Value::from)),
            ("endpoint", endpoint.map(Value::from)),
            ("interface", self.usual_interface_to(member).filter(|_| has_interfaces).map(Value::from)),
            ("discover", self.says_of_discovery(member).map(Value::from)),
            ("transit", (!config.transit).then_some(false.into())),
        ];
        let mut place = table(values);
        let tags = member.tags.iter().cloned().map(Value::from).collect();
        let keys = member.node.keys().map(|key| key.to_string().into()).collect();
        add_lists(&mut place, [("tags", tags), ("keys", keys)]);
        place
    }

    /// A node's own word goes before its site's.
    fn says_of_discovery(&self, member: &Member<'_>) -> Option<bool> {
        member.node.discover.or(member.site.and_then(|site| self.site[site].discover))
    }

    fn usual_interface_to(&self, member: &Member<'_>) -> Option<String> {
        interface_name(&interface_to(self.usual_interface(), member.id, member.name)).ok()
    }

    /// What does not follow from the tunnel's two nodes. Both arrays begin with the end `a`.
    fn details(&self, nodes: [&Member<'_>; 2], name: Option<&str>, ends: [&End<'_>; 2]) -> Table {
        let mut tunnel = table([
            ("name", name.map(Value::from)),
            ("bandwidth", ends[0].bandwidth.cloned()),
            ("metered", ends[0].metered.map(Value::from)),
        ]);
        for (side, near, far) in [("a", 0, 1), ("b", 1, 0)] {
            let endpoint = ends[near].endpoints[0].map(|it| self.with_port(it, nodes[near]).into_inner());
            // Between two nodes with keys, only a name tells the reader that the tunnel is an interface.
            let is_unusual = ends[far].interface.is_some()
                || nodes.iter().all(|it| it.node.public_key.is_some())
                || self.usual_interface_to(nodes[near]).is_none();
            let interface = is_unusual.then(|| self.interface([nodes[far], nodes[near]], name, ends[far]));
            let bind = ends[near].bind.map(|it| it.get_ref().clone());
            let texts = [("endpoint", endpoint), ("interface", interface.flatten()), ("bind", bind)];
            tunnel.extend(
                texts.into_iter().filter_map(|(key, it)| Some((format!("{side}_{key}"), it?.into()))),
            );
        }
        tunnel
    }
}

fn table<const N: usize>(values: [(&str, Option<Value>); N]) -> Table {
    values.into_iter().filter_map(|(key, value)| Some((key.into(), value?))).collect()
}

fn add_lists(to: &mut Table, lists: [(&str, Vec<Value>); 2]) {
    to.extend(table(lists.map(|(key, list)| (key, (!list.is_empty()).then(|| list.into())))));
}
