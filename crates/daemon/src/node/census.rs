//! Answers `neap map`. The router takes one census at a time, and all who were waiting at its start share it.

use std::sync::Arc;
use std::sync::mpsc::SyncSender;

use neap_api::control::Answer;
use neap_api::map::Findings;
use neap_core::{Answers, LocalNames, NoTraffic, Time};

use super::Node;

#[derive(Default)]
pub struct CensusClients {
    served: Vec<SyncSender<Answer>>,
    /// Each with whether it wants flows.
    waiting: Vec<(SyncSender<Answer>, bool)>,
}

impl Node {
    pub(super) fn label_census(&mut self) {
        let peers = self.peers.iter().map(|(link, peer)| (link, peer.name.clone())).collect();
        self.router.set_local_names(LocalNames { site: self.config.site.clone(), peers });
    }

    fn findings(&self, asked: bool, answers: Answers) -> Arc<Findings> {
        Arc::new(Findings::new(&self.router, &self.forgotten, asked, answers))
    }

    pub(super) fn local_map(&self, now: Time) -> Answer {
        let own = (self.config.id, self.router.facts(now, &NoTraffic, false));
        Answer::Map(self.findings(false, [own].into()))
    }

    pub(super) fn ask_for_census(&mut self, now: Time, flows: bool, reply: SyncSender<Answer>) {
        self.census_clients.waiting.push((reply, flows));
        self.poll_census(now);
    }

    pub(super) fn poll_census(&mut self, now: Time) {
        loop {
            let CensusClients { served, waiting } = &mut self.census_clients;
            if served.is_empty() {
                let Some(&(_, flows)) = waiting.first() else { return };
                served.extend(waiting.extract_if(.., |it| it.1 == flows).map(|it| it.0));
                self.router.start_census(now, flows);
            }
            let meters = self.plane.meters(now, &self.peers.meters);
            let Some(answers) = self.router.poll_census(now, &meters) else { return };
            let findings = self.findings(true, answers);
            self.census_clients
                .served
                .drain(..)
                .for_each(|reply| drop(reply.send(Answer::Map(findings.clone()))));
        }
    }
}
