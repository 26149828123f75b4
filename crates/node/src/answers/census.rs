//! Answers `neap map`. The router takes one census at a time, and all who were waiting at its start share it.

use std::collections::BTreeSet;
use std::sync::Arc;

use neap_api::control::Answer;
use neap_api::findings::Findings;
use neap_core::{NoTraffic, NodeId, Time};

use super::view::View;
use crate::context::Context;
use crate::interface::ClientId;
use crate::peers::Peers;
use crate::rules::tags_of;

#[derive(Default)]
pub struct CensusClients {
    served: Vec<ClientId>,
    /// Each with whether it wants flows.
    waiting: Vec<(ClientId, bool)>,
}

impl CensusClients {
    pub fn add(&mut self, client: ClientId, flows: bool) {
        self.waiting.push((client, flows));
    }

    pub fn poll(&mut self, cx: &mut Context, now: Time, peers: &Peers, forgotten: &BTreeSet<NodeId>) {
        loop {
            if self.served.is_empty() {
                let Some(&(_, flows)) = self.waiting.first() else { return };
                self.served.extend(self.waiting.extract_if(.., |it| it.1 == flows).map(|it| it.0));
                cx.router.start_census(now, flows);
            }
            let meters = cx.plane.meters(now, peers.meters());
            let Some(answers) = cx.router.poll_census(now, &meters) else { return };
            let findings =
                Arc::new(Findings::new(&cx.router, forgotten, true, answers, |node| tags_of(cx, node)));
            for client in self.served.drain(..) {
                cx.out.answer(client, Answer::Map(findings.clone()));
            }
        }
    }
}

impl View<'_> {
    pub fn local_map(&self, now: Time) -> Answer {
        let own = (self.cx.config.id, self.cx.router.facts(now, &NoTraffic, false));
        Answer::Map(Arc::new(Findings::new(
            &self.cx.router,
            self.prefixes.forgotten(),
            false,
            [own].into(),
            |node| tags_of(self.cx, node),
        )))
    }
}
