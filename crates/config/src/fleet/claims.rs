//! What the nodes of a fleet announce, taken together: who may announce what, and where two lay claim to the same.

use std::collections::BTreeMap;
use std::fmt::Write;

use ipnet::IpNet;
use neap_api::text::{self, Plain};
use neap_core::NodeId;
use neap_packet::{ConflictKind, Directory, Origins, is_default};

use crate::config::Config;

/// A node's configuration, and what else the inventory lets it announce.
pub type Claim = (Config, Option<Vec<IpNet>>);

/// The `[may_announce]` table that every node gets.
pub fn table(networks: &[IpNet], claims: &[&Claim]) -> String {
    let origins = Origins { by_id: networks.to_vec(), ..Origins::default() };
    let mut lists = BTreeMap::new();
    for (config, granted) in claims {
        let own = config.record().prefixes.into_iter().filter(|&prefix| !origins.allow(config.id, prefix));
        // Everything lies inside an exit node's routes, and is not its own for that.
        let mut entries: Vec<_> =
            own.map(|it| format!("{}{it}", if is_default(it) { "=" } else { "" })).collect();
        match granted {
            Some(granted) => entries.extend(granted.iter().map(IpNet::to_string)),
            // What is in a kernel table is beyond the inventory's knowledge.
            None if config.announce_table.is_some() => entries = vec!["0.0.0.0/0".into(), "::/0".into()],
            None => {}
        }
        lists.extend((!entries.is_empty()).then(|| (config.id, toml::Value::from(entries))));
    }
    let by_id = toml::Value::from(Vec::from_iter(networks.iter().map(IpNet::to_string)));
    let mut text = format!("\n[may_announce]\nby_id = {by_id}\n");
    lists.iter().for_each(|(id, list)| _ = writeln!(text, "{id} = {list}"));
    text
}

/// The prefixes that are equal or overlap, in words. Fails, with the node, at one that the others would refuse.
pub fn conflicts(claims: &[&Claim]) -> Result<Vec<String>, (NodeId, String)> {
    let mut directory = Directory::new(NodeId(0));
    claims.iter().for_each(|(config, _)| directory.set_record(config.id, Some(&config.record()), |_| true));
    let name =
        |id| claims.iter().filter(|it| it.0.id == id).map(|it| Plain(&it.0.name).to_string()).collect();
    let describe = |conflict| (conflict, text::conflict(&conflict, name));
    let judged =
        directory.conflicts().into_iter().map(describe).map(|(conflict, words)| match conflict.kind {
            ConflictKind::Address => Err((
                conflict.node,
                format!("{words}; remove it, or for anycast put it in `addresses` on both"),
            )),
            _ => Ok(words),
        });
    judged.collect()
}
