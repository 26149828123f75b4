//! What the owner may see and do of the rest of a router. It knows no flow, and changes no route.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::queues::RepairLoad;
use crate::link::Link;
use crate::mailbox::Mailbox;
use crate::readings::Readings;
use crate::vector::{Lane, Vector};
use crate::wire::{Body, Branch, MAX_SEGMENT, Message, Probe, Purpose, Traits};
use crate::{LinkId, Meter, NodeId, Sender, Span, Time, Usage};

/// On its first so many hops, out and back, a refresh probe waits to travel with a hello. If it waited on
/// more hops, it could come home after its detour had been dropped as unconfirmed.
const LEISURELY_HOPS: usize = 9;

/// A lane is *crowded* while the whole stream would need this long to carry what waits in it. It may have only a twelfth
/// of the stream, and what it has taken must still be answered in time.
const CROWDED: Span = Span::millis(150);
/// However slow the stream is, a lane with no more bytes than this is not crowded.
const SMALL_BACKLOG: usize = 4 * MAX_SEGMENT;

pub(crate) struct View<'a> {
    pub now: Time,
    pub vector: &'a mut Vector,
    pub links: &'a mut [Option<Link>],
    pub meter: &'a dyn Meter,
    pub readings: &'a Readings,
    pub mailbox: &'a mut Mailbox,
    /// For each link that has ever sent repair packets, their load.
    pub repair: &'a mut BTreeMap<LinkId, RepairLoad>,
}

impl View<'_> {
    pub fn me(&self) -> NodeId {
        self.vector.me()
    }

    pub fn link_ids(&self) -> impl Iterator<Item = LinkId> + use<> {
        (0..self.links.len()).map(|index| LinkId(index as u16))
    }

    pub fn usage(&self, link: LinkId) -> Option<Usage> {
        self.links.get(link.index())?.as_ref()?.usage(self.now)
    }

    pub fn traits(&self, link: LinkId) -> Option<Traits> {
        Some(Traits {
            loss_price: self.links[link.index()].as_ref()?.loss_price(self.now),
            uplink: self.usage(link)?.uplink.map(|id| id.0),
            drops_repair: false,
        })
    }

    /// What is left of the link's settling window, in which the routes that cross it may change in spite of
    /// their holds.
    pub fn window(&self, link: LinkId) -> Span {
        self.vector.link_window(self.now, link)
    }

    pub fn senders(&self, link: LinkId) -> Arc<[Sender]> {
        self.readings.lock().senders(self.now, self.meter, link)
    }

    pub fn notify(&mut self, to: NodeId, body: Body) {
        self.mailbox.notify(self.me(), to, body);
    }

    /// Whether a question in this lane must go no further, because the lane is crowded on its way `onward` or on its
    /// answer's way `back`. Answers are never refused, so all that a stream carries is of use.
    pub fn is_crowded(&self, lane: Lane, onward: LinkId, back: Option<LinkId>) -> bool {
        back.into_iter().chain([onward]).any(|link| {
            let Some(Some(Link { epoch: Some(epoch), .. })) = self.links.get(link.index()) else {
                return false;
            };
            let bytes = self.vector.backlog(link, lane);
            bytes > SMALL_BACKLOG && epoch.sender.time_for(self.now, epoch.delay.rtt(), bytes) > CROWDED
        })
    }

    pub fn send_probe(&mut self, link: LinkId, probe: Probe) {
        match probe.purpose {
            Purpose::Refresh if probe.back.len() < LEISURELY_HOPS => {
                self.vector.post_with_hello(link, Message::Probe(probe.into()))
            }
            _ => self.vector.post(self.now, link, Message::Probe(probe.into())),
        }
    }

    /// Sends a probe one hop back the way that it came.
    pub fn send_home(&mut self, mut probe: Probe) {
        probe.homeward = true;
        probe.ahead.clear();
        probe.branches.retain(|it| matches!(it, Branch::Answered { .. }));
        match probe.back.pop() {
            Some(link) => self.send_probe(link, probe),
            None => self.mailbox.add_probe(probe),
        }
    }
}
