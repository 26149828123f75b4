//! What a node has heard and said since it restarted, read off its control packets for the Safe restart promise.
//!
//! The judge decides whether that was enough, from the scenario and with no timeout.

use neap_core::{NodeId, announced};
use neap_judge::Heard;

#[derive(Clone)]
pub struct Gate {
    /// For each link, the most that has come over it.
    heard: Vec<Option<Heard>>,
    has_offered: bool,
}

impl Gate {
    pub fn new(links: usize) -> Self {
        Self { heard: vec![None; links], has_offered: false }
    }

    /// Takes a packet that was made after its sender had heard from this life of the node. Returns any news.
    pub fn hear(&mut self, link: usize, datagram: &[u8]) -> Option<Heard> {
        let said = (self.heard[link] < Some(Heard::Table)).then(|| announced(datagram))?;
        let some = (!said.routes.is_empty()).then_some(Heard::Routes);
        let news =
            said.end_of_table.then_some(Heard::Table).or(some).filter(|&it| Some(it) > self.heard[link])?;
        self.heard[link] = Some(news);
        Some(news)
    }

    /// Whether this is the first packet in which `me` offers a route to another node.
    pub fn first_offer(&mut self, me: NodeId, datagram: &[u8]) -> bool {
        let first = !self.has_offered && announced(datagram).routes.iter().any(|&dest| dest != me);
        self.has_offered |= first;
        first
    }
}
