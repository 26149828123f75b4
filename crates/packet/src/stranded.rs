//! What the control thread tells the forwarding threads of traffic that needs a shared prefix's standby.

use std::collections::{BTreeMap, BTreeSet};

use neap_core::{FlowId, FlowKind, NodeId, Service, Span};

/// The traffic that no path delivers to a node, though most packets reach it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stranded {
    pub kinds: BTreeSet<(NodeId, FlowKind)>,
    /// Each comes with how long it was seen to stay dark after the verdict.
    pub flows: BTreeMap<(NodeId, FlowId), Span>,
}

impl Stranded {
    pub(crate) fn has_kinds(&self, node: NodeId) -> bool {
        self.kinds.range((node, FlowKind::Service(Service(0)))..).next().is_some_and(|it| it.0 == node)
    }

    pub(crate) fn has_any(&self, node: NodeId) -> bool {
        let mut flows = self.flows.range((node, FlowId(0))..);
        self.has_kinds(node) || flows.next().is_some_and(|(key, _)| key.0 == node)
    }
}
