//! Networks that a node announces without a way to them. Their packets reach that node, and so pass for delivered.
//!
//! A host may have no route to a network because it translates the addresses, and answers then come from that network.
//! So the announcer's record names those that it has no route to and has had no packet from, other than its own
//! host's. A sender tells its operator once it has gone on sending to such a one for longer than an answer takes to change
//! the record.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use neap_core::{NodeId, Record, Span, Time};
use neap_host::Faults;

use crate::context::Context;

const REVIEW_EVERY: Span = Span::secs(2);
/// That allows for a review at the announcer, and for its record's way.
const ANSWERED_WITHIN: Span = Span::secs(5);
/// Traffic has ended once it has paused for this long.
const ENDED_AFTER: Span = Span::secs(60);

#[derive(Default)]
pub struct Wayless {
    /// This node's networks without a route from which packets have come.
    answering: BTreeSet<IpNet>,
    /// Other nodes' that this one sends to, each with the first and the last time that it did.
    in_use: BTreeMap<(NodeId, IpNet), [Time; 2]>,
    next_review: Time,
}

impl Wayless {
    /// Names in the node's own record those of the `routeless` networks that have not answered.
    pub fn mark(&self, record: &mut Record, routeless: &BTreeSet<IpNet>) {
        let Some(roles) = &mut record.roles else { return };
        let is_wayless = |it: &IpNet| routeless.contains(it) && !self.answering.contains(it);
        let networks = &mut record.prefixes[roles.addresses.into()..];
        networks.sort_by_key(|it| (routeless.contains(it), is_wayless(it)));
        roles.wayless = networks.iter().filter(|it| is_wayless(it)).count() as u16;
        roles.translated = networks.iter().filter(|it| routeless.contains(it)).count() as u16 - roles.wayless;
    }

    /// Says whether the node's record must be [marked](Self::mark) anew.
    pub fn review(&mut self, cx: &Context, now: Time, faults: &Faults) -> bool {
        let Faults { wayless: routeless, own_in_wayless, .. } = faults;
        if now < self.next_review {
            return false;
        }
        self.next_review = now + REVIEW_EVERY;
        let wayless = |node| cx.router.record(node).map_or(&[][..], Record::wayless);
        self.answering.retain(|it| routeless.contains(it));
        self.in_use.retain(|(node, network), [_, last]| {
            now - *last < ENDED_AFTER && wayless(*node).contains(network)
        });
        let own = wayless(cx.config.id);
        if !own.is_empty() || cx.routed.iter().any(|&it| !wayless(it).is_empty()) {
            for (node, [source, destination]) in cx.plane.traffic.data_flows_within(now, REVIEW_EVERY * 2) {
                self.answering
                    .extend(own.iter().find(|it| it.contains(&source) && !own_in_wayless.contains(&source)));
                if let Some(&network) = wayless(node).iter().find(|it| it.contains(&destination)) {
                    self.in_use.entry((node, network)).or_insert([now; 2])[1] = now;
                }
            }
        }
        routeless.difference(&self.answering).copied().collect::<BTreeSet<_>>()
            != own.iter().copied().collect()
    }

    /// The nodes that this one has gone on sending to in vain, each with the network and the time of the last packet.
    pub fn undelivered(&self) -> impl Iterator<Item = (NodeId, IpNet, Time)> {
        let lasting = self.in_use.iter().filter(|(_, [first, last])| *last - *first >= ANSWERED_WITHIN);
        lasting.map(|(&(node, network), &[_, last])| (node, network, last))
    }
}
