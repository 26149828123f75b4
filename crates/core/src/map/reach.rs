//! Finds the nodes to which the map no longer shows a way, and tells the vector.
//!
//! A dead node's own list never changes again, and neither do those of the nodes that died with it. So the search
//! goes outwards from this node, and believes only the lists of nodes that it has reached.

use crate::routes::{Routes, SlotSet};
use crate::wire::Adjacency;
use crate::{NodeId, Time};

#[derive(Clone, Default)]
pub(super) struct Reach {
    /// The ids of the nodes that the last search reached.
    reached: SlotSet,
    /// Some list has gained or lost a tunnel since then.
    outdated: bool,
}

impl Reach {
    pub fn note_list(&mut self, old: Option<&[Adjacency]>, new: Option<&[Adjacency]>) {
        let [old, new] = [old, new].map(|list| list.unwrap_or_default().iter().map(|it| it.to));
        self.outdated |= old.ne(new);
    }

    pub fn review<'a>(
        &mut self,
        now: Time,
        routes: &mut Routes,
        list: impl Fn(NodeId) -> Option<&'a [Adjacency]>,
    ) {
        if !std::mem::take(&mut self.outdated) {
            return;
        }
        let mut before = std::mem::take(&mut self.reached);
        self.reached.insert(routes.me().0.into());
        before.remove(routes.me().0.into());
        // Our own list may be a second behind our links.
        let mut ahead: Vec<_> = routes.adjacencies().map(|it| it.to).collect();
        while let Some(node) = ahead.pop() {
            if !self.reached.contains(node.0.into()) {
                self.reached.insert(node.0.into());
                ahead.extend(list(node).unwrap_or_default().iter().map(|it| it.to));
                if !before.remove(node.0.into()) {
                    routes.end_doubt(node);
                }
            }
        }
        while let Some(id) = before.pop() {
            if routes.is_revived(now, NodeId(id as u16)) {
                // It is looked for again at the next round of hellos.
                self.reached.insert(id);
                self.outdated = true;
            } else {
                routes.doubt(now, NodeId(id as u16));
            }
        }
    }
}
