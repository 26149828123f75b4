//! The node under test is number 1. Its links 0 and 1 are unencrypted, and lead to the nodes 2 and 3, which the test
//! plays. Node `n` has the address 10.9.0.n.

use std::net::IpAddr;
use std::sync::{Arc, LazyLock};

use neap_core::{Arrival, Count, LinkId, Metric, NoTraffic, NodeId, Record, Router, Span, Table, Time};
use neap_io::memory::Mail;
use neap_packet::path::Path;
use neap_packet::{Directory, Header, IpPacket, Options, Outgoing, Output, PrefixTable, Switch, View};
use neap_plane::{Backend, Control, LinkMeter, Plane, Snapshot, Tunnel, Tunnels};

pub const UDP_PORT: u16 = 5300;
/// Those of IPv4 and UDP.
pub const HEADERS: usize = 28;

pub trait Rig: Sized {
    /// It reads nothing until [`Self::start`].
    fn new() -> Self;
    fn start(&mut self);
    fn node(&self) -> &Node;
    fn backend(&self) -> impl Backend;
    fn wait(&mut self, span: Span);
    /// The link's neighbour sends this.
    fn arrive(&mut self, link: usize, datagram: &[u8]);
    /// What that neighbour has got since the last call.
    fn take_sent(&mut self, link: usize) -> Vec<Vec<u8>>;
    /// A program on the host sends this UDP payload to a node.
    fn send_from_host(&mut self, to: u8, payload: &[u8]);
    /// The UDP payloads that the host has got since the last call.
    fn take_delivered(&mut self) -> Vec<Vec<u8>>;
    /// How many of the host's packets the next daemon would find in the device.
    fn left_in_device(&mut self) -> usize;
    /// With this many full datagrams unread on one link it must drop data, and still has room for control packets.
    fn backlog_that_overruns(&self) -> usize;

    fn now(&self) -> Time {
        self.backend().now()
    }

    /// Waits for a condition. Meanwhile it vouches for the snapshot, as the control thread would.
    fn until(&mut self, mut holds: impl FnMut(&mut Self) -> bool) {
        let limit = self.now() + Span::secs(30);
        while !holds(self) {
            assert!(self.now() < limit, "waited in vain: {:?}", self.node().plane.totals.read());
            self.node().plane.vouch(self.now());
            self.wait(Span::millis(2));
        }
    }

    /// Waits until `take` has given this many packets.
    fn gather(&mut self, count: usize, take: impl Fn(&mut Self) -> Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        let mut packets = Vec::new();
        self.until(|rig| {
            packets.extend(take(rig));
            packets.len() >= count
        });
        packets
    }
}

pub struct Node {
    pub plane: Arc<Plane>,
    pub mail: Arc<Mail>,
    pub meters: [Arc<LinkMeter>; 2],
    pub far_ends: [Path; 2],
}

impl Node {
    pub fn new(now: Time, io: Arc<dyn Control>, far_ends: [Path; 2]) -> Self {
        let (mail, meters) = (Arc::<Mail>::default(), <[Arc<LinkMeter>; 2]>::default());
        let tunnel = |link: usize| tunnel(link, far_ends[link], meters[link].clone());
        let config = "name = 'n1'\nid = 1\naddresses = ['10.9.0.1/32']";
        let snapshot = Snapshot {
            table: TABLES[0].0.clone(),
            prefixes: TABLES[0].1.clone().into(),
            tunnels: Tunnels::new([0, 1].map(|link| Some(tunnel(link))).into(), [].into(), None).into(),
            ..Snapshot::empty(&neap_config::Config::parse("n1.toml".as_ref(), config).unwrap())
        };
        let plane = Arc::new(Plane::new(snapshot, io, mail.clone()));
        plane.vouch(now);
        Self { plane, mail, meters, far_ends }
    }
}

pub fn tunnel(link: usize, far_end: Path, meter: Arc<LinkMeter>) -> Tunnel {
    Tunnel {
        link: LinkId(link as u16),
        serial: 0,
        far_end: Some(far_end),
        last_far_end: None,
        session: None,
        limit: None,
        copied: 0,
        dscp_allowance: Arc::default(),
        meter,
        fragmenter: Arc::default(),
        no_gso: false.into(),
    }
}

/// Those of the three nodes, as real routers make them.
static TABLES: LazyLock<[(Table, PrefixTable); 3]> = LazyLock::new(|| {
    let record = Record { name: "n".into(), ..Record::default() };
    let mut routers = [1, 2, 3].map(|id: u16| Router::new(NodeId(id), record.clone(), id.into(), Time(0)));
    for node in [0, 0, 1, 2] {
        routers[node].add_link(Time(0), None);
    }
    let mut datagram = Vec::new();
    for (now, node) in (1..10_000).flat_map(|ms| [0, 1, 2].map(|node| (Time(ms * 1000), node))) {
        routers[node].advance(now, &NoTraffic);
        while let Some(link) = routers[node].poll_transmit(now, &NoTraffic, &mut datagram) {
            let (far, link) = if node == 0 { (link.index() + 1, 0) } else { (0, node as u16 - 1) };
            routers[far].receive(now, LinkId(link), Arrival { at: now, data: Count::default() }, &datagram);
        }
    }
    routers.map(|router| {
        let mut directory = Directory::new(router.table().me());
        for id in 1..=3 {
            directory.set_prefixes(NodeId(id.into()), Some([IpAddr::from([10, 9, 0, id]).into()].into()));
        }
        directory.refresh(Time(0), |_| Metric(1), |_, _| {});
        (router.table().clone(), directory.table().clone())
    })
});

pub fn packet(from: u8, to: u8, payload: &[u8]) -> Vec<u8> {
    let builder =
        etherparse::PacketBuilder::ipv4([10, 9, 0, from], [10, 9, 0, to], 64).udp(UDP_PORT, UDP_PORT);
    let mut packet = vec![0; builder.size(payload.len())];
    builder.write_to_slice(&mut packet, payload).unwrap();
    packet
}

/// The datagram in which a neighbour sends this UDP payload to a node.
pub fn datagram(from: u8, to: u8, payload: &[u8]) -> Vec<u8> {
    struct Encoded(Vec<u8>);
    impl Output for Encoded {
        fn send(&mut self, _: LinkId, packet: &Outgoing<'_>) -> usize {
            // Without a stamp, datagrams that are alike are not taken for repeats.
            Outgoing { header: Header { options: Options::NONE, ..packet.header }, ..*packet }
                .encode(&mut self.0);
            packet.size()
        }

        fn keep(&mut self, _: NodeId, _: &[u8], _: neap_packet::Fate) {}

        fn deliver(&mut self, _: &IpPacket<'_>) {
            panic!("it is for another node");
        }
    }
    let (mut packet, mut encoded) = (packet(from, to, payload), Encoded(Vec::new()));
    let (table, prefixes) = &TABLES[usize::from(from) - 1];
    let view = View {
        table,
        prefixes,
        rules: neap_packet::Rulebook::EMPTY,
        addresses: &[],
        tcp_mtu: 1320,
        keys: None,
    };
    Switch::new(Arc::default()).ingress(Time(0), view, &mut packet, &mut encoded);
    encoded.0
}
