//! What a new daemon remembers from the last one, and for how long it waits for each part.

use std::collections::BTreeMap;

use foldhash::HashSet;
use ipnet::IpNet;
use neap_core::{NodeId, Span, Time};

/// How long a prefix waits for its node before it counts as lost. That covers a daemon that is down for 3 s, and leaves
/// a standby time to take over within the 10 s of repair.
pub const AWAIT: Span = Span::secs(4);
/// A repair takes less than this. Until then the senders to a lost prefix lose packets, rather than get errors.
pub const LINGER: Span = Span::secs(10);
/// How long an anycast address waits for the node that had its new connections. Any other can serve them, but would keep
/// them for life.
pub(super) const NEIGHBOURS_ANSWER: Span = Span::secs(1);
/// By then the kernel refuses a prefix that nobody has announced, so its packets no longer come here.
const GUARDED_AFTER: Span = Span::secs(20);

/// What a node had announced.
#[derive(Clone, Copy)]
pub struct Recollection<'a> {
    pub prefixes: &'a [IpNet],
    /// Those of them that were its own addresses, and those that it had lost its way to.
    pub addresses: &'a [IpNet],
    pub suspended: &'a [IpNet],
    pub was_reachable: bool,
}

#[derive(Debug, Default)]
pub(super) struct Recall {
    /// When this run began.
    pub began: Time,
    /// The nodes whose records are from the last run, and whether it could reach each.
    pub unheard: BTreeMap<NodeId, bool>,
    /// The prefixes that the last run guarded, whether or not their nodes are known.
    pub inherited: HashSet<IpNet>,
    /// Those that it could reach.
    pub awaited: HashSet<IpNet>,
    /// The node that one of those waits for, if others will not do.
    pub choices: BTreeMap<IpNet, NodeId>,
    /// A refresh is due, to see whether their time is up.
    pub may_expire: bool,
    /// Some awaited prefixes have been [held](super::Directory::hold_awaited) without a refresh.
    pub has_unreported: bool,
    /// The nodes that it had lost already and that are still away, and when the wait for each ends.
    pub lost: BTreeMap<NodeId, Time>,
}

impl Recall {
    pub fn has_given_up(&self, now: Time, node: NodeId) -> bool {
        self.lost.get(&node).is_some_and(|&until| now >= until)
    }

    /// Ends the waits that have lasted long enough, and gives their prefixes.
    pub fn expire(&mut self, now: Time) -> Vec<IpNet> {
        let mut expired = Vec::new();
        if now - self.began >= AWAIT {
            expired.extend(std::mem::take(&mut self.awaited));
            self.choices.clear();
        }
        if now - self.began >= GUARDED_AFTER {
            expired.extend(std::mem::take(&mut self.inherited));
        }
        if std::mem::take(&mut self.may_expire) && std::mem::take(&mut self.has_unreported) {
            expired.extend(&self.awaited);
        }
        expired
    }
}
