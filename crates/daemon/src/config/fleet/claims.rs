//! What the nodes of a fleet announce, taken together: who may announce what, and where two lay claim to the same.

use std::fmt::Write;

use ipnet::IpNet;
use neap_core::NodeId;
use neap_packet::{ConflictKind, Directory, Origins};

use crate::config::Config;
use crate::text::{self, Plain};

/// A node's configuration, and what else the inventory lets it announce.
pub type Claim = (Config, Option<Vec<IpNet>>);

/// The `[may_announce]` table that every node gets.
pub fn table(networks: &[IpNet], claims: &[Claim]) -> String {
    let mut origins = Origins { by_id: networks.to_vec(), ..Origins::default() };
    for (config, granted) in claims {
        let mut prefixes = config.record().prefixes;
        prefixes.retain(|&prefix| !origins.allow(config.id, prefix));
        match granted {
            Some(granted) => prefixes.extend(granted),
            // What is in a kernel table is beyond the inventory's knowledge.
            None if config.announce_table.is_some() => {
                prefixes = vec![IpNet::V4(<_>::default()), IpNet::V6(<_>::default())]
            }
            None => {}
        }
        origins.nodes.extend((!prefixes.is_empty()).then_some((config.id, prefixes)));
    }
    let list =
        |prefixes: &[IpNet]| toml::Value::from(prefixes.iter().map(IpNet::to_string).collect::<Vec<_>>());
    let mut text = format!("\n[may_announce]\nby_id = {}\n", list(networks));
    origins.nodes.iter().for_each(|(id, prefixes)| _ = writeln!(text, "{id} = {}", list(prefixes)));
    text
}

/// The prefixes that are equal or overlap, in words. Fails, with the node, at one that the others would refuse.
pub fn conflicts(claims: &[Claim]) -> Result<Vec<String>, (NodeId, String)> {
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
