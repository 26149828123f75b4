//! Small networks with tables that real routers made, and whole journeys of packets through them.
//! Node `n` has 10.0.0.n and fd00::n, and numbers its links in the order of the tunnels.

use std::net::IpAddr;
use std::sync::{Arc, LazyLock};

use neap_core::{Arrival, Count, LinkId, Metric, NoTraffic, NodeId, Record, Router, Table, Time};
use neap_packet::{
    DataPacket, Directory, Fate, IpPacket, Outgoing, Output, PrefixTable, Switch, Traffic, View, sealed,
};
use neap_sealing::Keyring;

pub const OUTER_HEADERS: usize = 48;

/// What went out: on a link, or to the host.
pub type Sent = (Option<LinkId>, Vec<u8>);

#[derive(Default)]
pub struct Seen(pub Vec<Sent>);

impl Output for Seen {
    fn send(&mut self, link: LinkId, packet: &Outgoing<'_>) -> usize {
        let mut datagram = Vec::new();
        packet.encode(&mut datagram);
        assert_eq!(datagram.len(), packet.size());
        self.0.push((Some(link), datagram));
        packet.size() + OUTER_HEADERS
    }

    fn keep(&mut self, _: NodeId, _: &[u8], _: Fate) {}

    fn deliver(&mut self, packet: &IpPacket<'_>) {
        self.0.push((None, packet.bytes().to_vec()));
    }
}

pub struct Mesh {
    nodes: Vec<(Table, PrefixTable, [IpAddr; 2])>,
    /// For each node's links, the node at the far end and its number for the link.
    far_ends: Vec<Vec<(usize, LinkId)>>,
    /// It is empty unless the nodes seal.
    keys: Vec<Arc<Keyring>>,
}

/// The ring 1 - 2 - 3 - 4 - 5 - 1, with a chord from 2 to 4.
pub static RING: LazyLock<Mesh> = LazyLock::new(ring);

pub fn ring() -> Mesh {
    Mesh::new(5, &[(1, 2), (2, 3), (3, 4), (4, 5), (5, 1), (2, 4)])
}

fn addresses(node: u16) -> [IpAddr; 2] {
    [format!("10.0.0.{node}"), format!("fd00::{node}")].map(|address| address.parse().unwrap())
}

/// The packet in which one node sends another this message.
pub fn carrier(message: &[u8]) -> Vec<u8> {
    [&[0x45, 0], &(28 + message.len() as u16).to_be_bytes(), &[0; 24][..], message].concat()
}

/// Gives the node a datagram from this link, as the forwarding plane does.
///
/// # Panics
/// If the quick way of relaying takes the packet, and does not send just what the general way sends.
pub fn take(switch: &mut Switch, view: View<'_>, link: LinkId, datagram: &mut [u8], seen: &mut Seen) -> Fate {
    let mut passed = None;
    switch.pass(Time(0), view, (link, datagram), |link, packet| {
        let mut datagram = Vec::new();
        packet.encode(&mut datagram);
        passed = Some((Some(link), datagram));
        None
    });
    let taken = Switch::admit(view, link, datagram).map(|(sender, _)| sender).and_then(|sender| {
        let datagram =
            if Switch::must_open(view, datagram) { Switch::open(view, sender, datagram)? } else { datagram };
        Ok(switch.transit(Time(0), view, sender, DataPacket::parse(datagram).unwrap(), seen))
    });
    if let Some((link, mut passed)) = passed {
        let (general_link, mut general) = seen.0[0].clone();
        // The general way also rewrites the values that have no meaning.
        let [passed, general] = [&mut passed, &mut general].map(|it| DataPacket::parse(it).unwrap());
        assert_eq!((taken, link, passed), (Ok(Fate::Relayed), general_link, general));
    }
    taken.unwrap_or_else(|fate| fate)
}

impl Mesh {
    pub fn new(nodes: u16, tunnels: &[(usize, usize)]) -> Self {
        let record = Record { name: "n".into(), ..Record::default() };
        let router = |id: u16| Router::new(NodeId(id), record.clone(), id.into(), Time(0));
        let mut routers: Vec<_> = (1..=nodes).map(router).collect();
        let mut far_ends = vec![Vec::new(); nodes.into()];
        for (a, b) in tunnels.iter().map(|&(a, b)| (a - 1, b - 1)) {
            let (at_a, at_b) = (routers[a].add_link(Time(0), None), routers[b].add_link(Time(0), None));
            far_ends[a].push((b, at_b));
            far_ends[b].push((a, at_a));
        }
        let mut datagram = Vec::new();
        for now in (1..10_000).map(|ms| Time(ms * 1000)) {
            for node in 0..routers.len() {
                routers[node].advance(now, &NoTraffic);
                while let Some(link) = routers[node].poll_transmit(now, &NoTraffic, &mut datagram) {
                    let (far, link) = far_ends[node][link.index()];
                    routers[far].receive(now, link, Arrival { at: now, data: Count::default() }, &datagram);
                }
            }
        }
        let node = |router: &Router| {
            let mut directory = Directory::new(router.table().me());
            (1..=nodes).for_each(|id| {
                directory.set_prefixes(NodeId(id), Some(addresses(id).map(Into::into).into()))
            });
            directory.refresh(Time(0), |_| Metric(1), |_, _| {});
            (router.table().clone(), directory.table().clone(), addresses(router.table().me().0))
        };
        Self { nodes: routers.iter().map(node).collect(), far_ends, keys: Vec::new() }
    }

    /// The same network, in which all nodes require sealing and have keys for each other.
    pub fn sealed(self) -> Self {
        let nodes = Vec::from_iter(self.nodes.iter().map(|(table, ..)| table.me()));
        Self { keys: neap_sealing::testing::keyrings(&nodes), ..self }
    }

    pub fn view(&self, node: usize) -> View<'_> {
        let (table, prefixes, addresses) = &self.nodes[node - 1];
        View {
            table,
            prefixes,
            rules: neap_packet::Rulebook::EMPTY,
            addresses,
            tcp_mtu: 1320,
            keys: self.keys.get(node - 1).map(|it| &**it),
        }
    }

    /// Has node 1 send any bytes to a node, with a true seal, and [follows](Self::follow) them.
    pub fn follow_own(&self, dest: NodeId, packet: &[u8], traffic: &Arc<Traffic>) {
        let mut seen = Seen::default();
        Switch::send_own(self.view(1), dest, packet, &mut seen).unwrap();
        self.follow(seen.0.remove(0).1, traffic);
    }

    /// Has node 1 put any datagram on its first link, with the right tag, and follows it and any ICMP error.
    /// Gives each node that it reached, with the datagram as it arrived and its fate. All nodes record in `traffic`.
    ///
    /// # Panics
    /// If a node multiplies the packet, changes its payload, makes it grow while it has a slot, or sends it where it has been.
    pub fn follow(&self, mut datagram: Vec<u8>, traffic: &Arc<Traffic>) -> Vec<(usize, Vec<u8>, Fate)> {
        let tag = self.view(1).table.port(LinkId(0)).unwrap().outbound.0.to_be_bytes();
        datagram.get_mut(2..4).into_iter().for_each(|bytes| bytes.copy_from_slice(&tag[2..]));
        let (mut journey, mut visited, mut at) = (Vec::new(), Vec::new(), self.far_ends[0][0]);
        loop {
            let (node, arrived, mut seen) = (at.0 + 1, datagram.clone(), Seen::default());
            assert!(!visited.contains(&node), "it came to {node} again: {journey:?}");
            visited.push(node);
            let (view, mut switch) = (self.view(node), Switch::new(traffic.clone()));
            let fate = take(&mut switch, view, at.1, &mut datagram.clone(), &mut seen);
            switch.flush();
            // An egress may answer a protected packet with one short message, and a carrier with another.
            let is_answer = |it: &Sent| it.0.is_some() && !matches!(fate, Fate::Relayed | Fate::Expired);
            if let Some(answer) = seen.0.iter().position(is_answer) {
                let asked = DataPacket::parse(&mut datagram).unwrap().header;
                let (size, is_carrier) = (seen.0.remove(answer).1.len(), fate == Fate::Ignored);
                assert!(is_carrier || asked.options.is_protected() && size < 72 + sealed::OVERHEAD);
            }
            assert!(seen.0.len() <= 1 && journey.len() < 2 * self.nodes.len());
            journey.push((node, arrived, fate));
            let Some((Some(link), mut sent)) = seen.0.pop() else { return journey };
            if fate == Fate::Expired {
                let answer = DataPacket::parse(&mut sent).unwrap();
                assert!(answer.header.is_sealed || IpPacket::parse(answer.inner).is_ok());
                visited = vec![node];
            } else {
                let (mut arrived, size) = (journey[journey.len() - 1].1.clone(), sent.len());
                let (grown, came) =
                    (size.saturating_sub(arrived.len()), DataPacket::parse(&mut arrived).unwrap());
                assert_eq!(
                    (fate, &came.inner),
                    (Fate::Relayed, &DataPacket::parse(&mut sent).unwrap().inner)
                );
                assert!(grown <= if came.slots.is_empty() { 10 } else { 0 });
            }
            (datagram, at) = (sent, self.far_ends[at.0][link.index()]);
        }
    }
}
