//! Tells the answers of a UDP server that is exempt from connection tracking from its calls.
//!
//! Each datagram from afar is noted, unless tracking has already seen an answer to it.

use std::time::Duration;

use super::marks::{LAST, UDP, inside_set, near_set};
use crate::nftables::{Chain, Field, Hook, Rule, STATUS_SEEN_REPLY, Set, Table, Version};

/// Tracking waits as long for a first answer. A server goes untracked because it has very many callers.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
const MAX_CALLERS: u32 = 1 << 20;

fn callers_set(version: Version) -> &'static str {
    version.pick("unanswered4", "unanswered6")
}

pub fn table(device: &str) -> Table {
    let mut rules = vec![
        Rule::new().bits_not(Field::CtStatus, STATUS_SEEN_REPLY, 0).accept(),
        Rule::new().is(Field::IifName, device).accept(),
    ];
    rules.extend(Version::BOTH.map(|version| {
        let (source, datagram) =
            (Field::Saddr(version), Rule::new().version(version).is(Field::L4Proto, UDP));
        datagram
            .outside(&[source], near_set(version))
            .outside(&[Field::Daddr(version)], inside_set(version))
            .remember(&[Field::Sport, Field::Dport, source], callers_set(version))
    }));
    Table {
        chains: vec![Chain::base("unanswered", Hook::Input, LAST, rules)],
        sets: Version::BOTH.map(|it| Set::flows(callers_set(it), it, REMEMBERED_FOR, MAX_CALLERS)).into(),
    }
}

/// The conditions of an untracked answer.
pub fn answers() -> [Rule; 2] {
    Version::BOTH.map(|version| {
        let datagram = Rule::new().untracked().version(version).is(Field::L4Proto, UDP);
        datagram.within(&[Field::Dport, Field::Sport, Field::Daddr(version)], callers_set(version))
    })
}
