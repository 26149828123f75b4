//! The probes and notices that wait to be handled at this node.

use std::collections::VecDeque;

use crate::wire::{Body, MAX_HOPS, Message, Notice, Probe};
use crate::{LinkId, NodeId};

/// Each comes with the link that it arrived by, or `None` if it began here.
#[derive(Clone, Default)]
pub(crate) struct Mailbox(pub VecDeque<(Option<LinkId>, Message)>);

impl Mailbox {
    /// Starts a notice on its way. It may be to this node itself.
    pub fn notify(&mut self, from: NodeId, to: NodeId, body: Body) {
        let notice = Notice { from, to, hops_left: MAX_HOPS as u8, body };
        self.0.push_back((None, Message::Notice(notice.into())));
    }

    /// Takes a probe that starts here, or has come home.
    pub fn add_probe(&mut self, probe: Probe) {
        self.0.push_back((None, Message::Probe(probe.into())));
    }
}
