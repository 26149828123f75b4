//! Sends what cannot reach a shared prefix's node to another of its nodes, the *standby*, and leaves the rest where it is.
//!
//! A gateway may translate or track connections, so moving one that works may reset it. A running flow therefore moves
//! only once it has been seen to fall silent, and a TCP connection that runs by the standby is brought back only if it
//! falls silent there. Only calls go to the standby, since that has not seen what an answer is to.

use neap_core::{NodeId, Time};

use super::{Recorder, Traffic, flow_of};
use crate::anycast::GRACE;
use crate::border::Server;
use crate::dissect::Dissection;
use crate::icmp;
use crate::ip::{ACK, IpPacket, SYN, Turned};
use crate::view::View;

impl Recorder {
    /// The node for a packet: that of its prefix, or the prefix's standby if it has one.
    #[inline]
    pub(crate) fn node_or_standby(
        &mut self,
        now: Time,
        view: View<'_>,
        server: Server,
        packet: &IpPacket<'_>,
    ) -> Server {
        // Each SYN chooses anew, and a standby that has gone may come back.
        if !self.traffic.diverted.is_empty() && packet.tcp_flags().is_some_and(|flags| flags & SYN != 0) {
            self.traffic.diverted.remove(self.traffic.connection_key(packet));
        }
        match server.standby {
            None => server,
            Some(node) if self.quotes_flow_by(node, server, packet) => Server { node, ..server },
            Some(standby) => self.choose_between(now, view, server, standby, packet),
        }
    }

    /// Whether the packet is an ICMP error about a flow that runs by the standby, which alone could translate it.
    #[cold]
    fn quotes_flow_by(&self, standby: NodeId, server: Server, packet: &IpPacket<'_>) -> bool {
        let Traffic { flows, diverted, fragments, .. } = &*self.traffic;
        icmp::turn_quote(packet, &mut Turned::default()).is_some_and(|quoted| {
            let flow = flow_of(fragments, &Dissection::of(&quoted));
            diverted.has(self.traffic.connection_key(&quoted), standby)
                || flows.contains((standby, flow)) && !flows.contains((server.node, flow))
        })
    }

    #[cold]
    fn choose_between(
        &mut self,
        now: Time,
        view: View<'_>,
        server @ Server { node, is_anycast, .. }: Server,
        standby: NodeId,
        packet: &IpPacket<'_>,
    ) -> Server {
        let Traffic { flows, diverted, fragments, standby_fragments, classes, tenants, .. } = &*self.traffic;
        let (stranded, dissection) = (view.prefixes.stranded(), Dissection::of(packet));
        let flow = flow_of(fragments, &dissection);
        let (here, there) = ((node, flow), (standby, flow));
        let mut is_of_dark_kind = || {
            stranded.has_kinds(node)
                && self.checker.whose_loss(tenants, packet).is_some_and(|tenancy| {
                    let class = self.classifier.classify(classes, &dissection, tenancy);
                    dissection.kinds(class.priority()).any(|it| stranded.kinds.contains(&(node, it)))
                })
        };
        // No other node has an anycast connection, so that gets as long to recover as if its node were lost.
        let is_silent_at =
            |flow| stranded.flows.get(&flow).is_some_and(|&lasted| !is_anycast || lasted >= GRACE);
        let is_call = || is_anycast || !dissection.headers().tuple.seems_answer();
        let is_silent = is_silent_at(here) && is_call();
        let returns = !is_silent && is_silent_at(there) && !is_of_dark_kind();
        if returns {
            diverted.remove(self.traffic.connection_key(packet));
        }
        let opens = packet.tcp_flags().map(|flags| flags & (SYN | ACK) == SYN);
        // Those of an anycast address have their own table.
        let segment =
            packet.tcp_flags().filter(|_| !is_anycast).map(|it| (self.traffic.connection_key(packet), it));
        // Only a first fragment has the ports and flags to choose by.
        let all_leave = |leaves: bool| standby_fragments.share(dissection.fragments(), leaves.into()) != 0;
        if segment.is_some_and(|(key, flags)| diverted.follow(now, key, flags, standby)) && all_leave(true) {
            return Server { node: standby, ..server };
        }
        let is_stranded = is_silent
            || match opens {
                Some(true) => is_of_dark_kind(),
                Some(false) => false,
                None => (flows.contains(there) || !flows.contains(here)) && is_call() && is_of_dark_kind(),
            };
        let leaves =
            is_stranded && segment.is_none_or(|(key, flags)| diverted.insert(now, key, flags, standby));
        let node = if all_leave(leaves) { standby } else { node };
        let silent = if is_silent { server.node } else { standby };
        let leaves_its_node = is_anycast
            && (is_silent || returns)
            && opens != Some(true)
            && self
                .traffic
                .connections
                .peek(self.traffic.connection_key(packet))
                .is_none_or(|it| it == silent);
        if leaves_its_node {
            self.traffic.connections.relocate(now, self.traffic.connection_key(packet), node);
        }
        Server { node, is_anycast: is_anycast && !leaves_its_node, ..server }
    }
}
