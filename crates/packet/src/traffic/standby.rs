//! Sends what cannot reach a shared prefix's node to another of its nodes, the *standby*, and leaves the rest where it is.
//!
//! A gateway may translate or track connections, so moving one that works may reset it. A running flow therefore moves
//! only once it has been seen to fall silent, and a TCP connection that runs by the standby is never brought back.

use std::collections::{BTreeMap, BTreeSet};

use neap_core::{FlowId, FlowKind, NodeId, Service, Span};

use super::{Recorder, Traffic, flow_of};
use crate::anycast::GRACE;
use crate::border::Server;
use crate::ip::SYN;
use crate::{Dissection, IpPacket, View};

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

impl Recorder {
    /// The node for a packet whose prefix has a standby.
    #[cold]
    pub(crate) fn node_or_standby(
        &mut self,
        view: View<'_>,
        server @ Server { node, is_anycast, .. }: Server,
        standby: NodeId,
        packet: &IpPacket<'_>,
    ) -> Server {
        let Traffic { flows, carried, fragments, classes, tenants, .. } = &*self.traffic;
        let (stranded, dissection) = (view.prefixes.stranded(), Dissection::of(packet));
        let flow = flow_of(fragments, &dissection);
        let (here, there) = ((node, flow), (standby, flow));
        let mut is_of_dark_kind = || {
            stranded.has_kinds(node)
                && self.checker.whose_loss(tenants, view, packet).is_some_and(|tenancy| {
                    let class = self.classifier.classify(classes, &dissection, tenancy);
                    dissection.kinds(class.priority()).any(|it| stranded.kinds.contains(&(node, it)))
                })
        };
        // No other node has an anycast connection, so that gets as long to recover as if its node were lost.
        let is_silent = stranded.flows.get(&here).is_some_and(|&lasted| !is_anycast || lasted >= GRACE);
        let opens = packet.tcp_flags().map(|flags| flags & SYN != 0);
        let leaves = is_silent
            || match opens {
                Some(true) => is_of_dark_kind(),
                Some(false) if is_anycast => false,
                Some(false) => {
                    flows.contains(there)
                        || !flows.contains(here) && !carried.may_have(here) && carried.may_have(there)
                }
                None => (flows.contains(there) || !flows.contains(here)) && is_of_dark_kind(),
            };
        let node = if leaves { standby } else { node };
        Server { node, is_anycast: is_anycast && (!is_silent || opens == Some(true)), ..server }
    }
}
