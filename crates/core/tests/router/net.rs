//! A network of real routers, stepped a millisecond at a time.

use std::collections::BTreeMap;

use neap_core::wire::{Message, OUTER_HEADERS, Packet, Padding, Segment};
use neap_core::{
    Answers, Arrival, Count, Ended, Event, Flow, FlowId, LinkId, LinkView, MAX_CONTROL_PACKET, Meter, NodeId,
    PathId, Priority, Record, Router, Sender, Span, Time, Verdict, is_control,
};

/// No honest burst comes near this, so more packets at one instant mean an endless loop.
const MOST_PACKETS_AT_ONCE: usize = 50_000;
/// The byte budget and its burst, with room for hellos and acknowledgements.
pub const MOST_BYTES_A_SECOND: usize = 260_000;
/// Trains lie outside the budget, as paying for one would hold repairs up for a second. This is the longest train.
pub const MOST_CARS_A_SECOND: usize = 200;

/// A node's index and one of its links.
pub type End = (usize, LinkId);

#[derive(Default)]
pub struct Tunnel {
    /// Without a far end, what is sent goes to `tap`.
    far: Option<End>,
    pub delay: Span,
    cut: bool,
    /// Its hellos lose their virtual clocks.
    clockless: bool,
    /// Probes and notices are taken out of what it carries.
    pub loses_probes: bool,
    pub tap: Vec<Vec<u8>>,
    pub data_sent: Count,
    pub data_received: Count,
    pub cars: usize,
    cars_this_second: usize,
    bytes_this_second: usize,
    pub most_bytes_a_second: usize,
}

impl Tunnel {
    fn count_control(&mut self, datagram: &[u8]) {
        if is_control(datagram)
            && Packet::decode(datagram).expect("routers send well-formed packets").train.is_some()
        {
            (self.cars, self.cars_this_second) = (self.cars + 1, self.cars_this_second + 1);
            assert!(self.cars_this_second <= MOST_CARS_A_SECOND, "too many trains");
        } else {
            self.bytes_this_second += datagram.len() + OUTER_HEADERS;
            self.most_bytes_a_second = self.most_bytes_a_second.max(self.bytes_this_second);
        }
    }
}

#[derive(Default)]
pub struct Plane {
    pub tunnels: Vec<Tunnel>,
    /// What a busy node says that it sends, and relays on every link.
    pub flows: Vec<Flow>,
    pub senders: Vec<Sender>,
    pub ended: Vec<Ended>,
}

impl Meter for Plane {
    fn sent(&self, link: LinkId) -> Count {
        self.tunnels[link.index()].data_sent
    }

    fn received(&self, link: LinkId) -> Count {
        self.tunnels[link.index()].data_received
    }

    fn flows(&self) -> Vec<Flow> {
        self.flows.clone()
    }

    fn ended(&self) -> Vec<Ended> {
        self.ended.clone()
    }

    fn senders(&self, _: LinkId) -> Vec<Sender> {
        self.senders.clone()
    }
}

pub struct Node {
    pub router: Router,
    pub plane: Plane,
    pub events: Vec<Event>,
    /// A stopped node does nothing, and loses what is sent to it.
    pub stopped: bool,
    /// Its router is told of a stand-in that is never late. A test must send that one's beats itself.
    pub has_stand_in: bool,
    stirred: bool,
}

pub struct Net {
    pub now: Time,
    pub nodes: Vec<Node>,
    /// Whether each tunnel counts a data packet of 1,000 bytes every millisecond, both ways.
    pub busy: bool,
    flights: BTreeMap<Time, Vec<(End, Vec<u8>)>>,
    starts: u64,
    /// The nodes that start as leaves.
    pub leaves: Vec<usize>,
}

pub fn id(node: usize) -> NodeId {
    NodeId(node as u16 + 1)
}

/// A record with `count` prefixes that no other `series` has.
pub fn record(series: u16, count: u16) -> Record {
    let prefixes = (0..count).map(|index| format!("fd00:{series:x}:{index:x}::/48").parse().unwrap());
    Record { name: format!("node-{series}"), prefixes: prefixes.collect(), ..Record::default() }
}

fn without_clock(datagram: &[u8]) -> Vec<u8> {
    let (mut packet, mut out) = (Packet::decode(datagram).expect("no padding is sent"), Vec::new());
    if let Some(hello) = &mut packet.hello {
        hello.clock = None;
    }
    packet.encode(&mut out);
    out
}

fn without_probes(datagram: Vec<u8>) -> Vec<u8> {
    let Ok(packet @ Packet { segment: Some(segment), .. }) = Packet::decode(&datagram) else {
        return datagram;
    };
    let (mut messages, mut kept, mut out) = (Vec::new(), Vec::new(), Vec::new());
    Message::decode_all(segment.messages, &mut messages).unwrap();
    for message in messages {
        // A segment cannot be empty, so a request that costs nothing takes their place.
        let is_lost = matches!(message, Message::Probe(_) | Message::Notice(_));
        if is_lost { Message::WantRecord(id(0)) } else { message }.encode(&mut kept);
    }
    Packet { segment: Some(Segment { messages: &kept, ..segment }), ..packet }.encode(&mut out);
    out
}

fn count_packet(count: &mut Count) {
    *count = Count { packets: count.packets.wrapping_add(1), bytes: count.bytes.wrapping_add(1000) };
}

impl Net {
    /// Tunnels are given as two nodes and a delay in milliseconds. A node numbers its links in this order.
    pub fn new(tunnels: &[(usize, usize, u64)]) -> Self {
        Self::starting_at(Time(1_000_000), tunnels)
    }

    pub fn starting_at(now: Time, tunnels: &[(usize, usize, u64)]) -> Self {
        let mut net = Self {
            now,
            nodes: Vec::new(),
            busy: false,
            flights: BTreeMap::new(),
            starts: 0,
            leaves: Vec::new(),
        };
        for _ in 0..=tunnels.iter().map(|&(a, b, _)| a.max(b)).max().unwrap_or(0) {
            net.add_node();
        }
        for &(a, b, delay_ms) in tunnels {
            net.join(a, b, delay_ms);
        }
        net
    }

    /// A network that has had time to settle.
    pub fn settled(tunnels: &[(usize, usize, u64)]) -> Self {
        let mut net = Self::new(tunnels);
        net.run(10_000);
        net.assert_routed();
        net
    }

    pub fn add_node(&mut self) -> usize {
        let node = self.nodes.len();
        let router = self.start(node, id(node));
        self.nodes.push(Node {
            router,
            plane: Plane::default(),
            events: Vec::new(),
            stopped: false,
            has_stand_in: false,
            stirred: true,
        });
        node
    }

    fn start(&mut self, node: usize, id: NodeId) -> Router {
        self.starts += 1;
        let mut router = Router::new(id, record(node as u16, 1), self.starts, self.now);
        if self.leaves.contains(&node) {
            router.refuse_transit();
        }
        router
    }

    pub fn restart(&mut self, node: usize, id: NodeId) {
        let mut router = self.start(node, id);
        for _ in &self.nodes[node].plane.tunnels {
            router.add_link(self.now, None);
        }
        self.nodes[node].router = router;
    }

    /// Adds a link that leads only to its tap.
    pub fn open(&mut self, node: usize) -> End {
        let Node { router, plane, .. } = &mut self.nodes[node];
        let link = router.add_link(self.now, None);
        plane.tunnels.resize_with(plane.tunnels.len().max(link.index() + 1), Tunnel::default);
        plane.tunnels[link.index()] = Tunnel::default();
        (node, link)
    }

    pub fn join(&mut self, a: usize, b: usize, delay_ms: u64) -> End {
        let (a, b) = (self.open(a), self.open(b));
        for (near, far) in [(a, b), (b, a)] {
            *self.tunnel(near) =
                Tunnel { far: Some(far), delay: Span::millis(delay_ms), ..Tunnel::default() };
        }
        a
    }

    pub fn tunnel(&mut self, (node, link): End) -> &mut Tunnel {
        &mut self.nodes[node].plane.tunnels[link.index()]
    }

    /// The end at `a` of the tunnel to `b`.
    pub fn end(&self, a: usize, b: usize) -> End {
        let leads = |tunnel: &Tunnel| tunnel.far.is_some_and(|far| far.0 == b);
        (a, LinkId(self.nodes[a].plane.tunnels.iter().position(leads).expect("they are neighbours") as u16))
    }

    pub fn view(&self, (node, link): End) -> LinkView {
        self.nodes[node].router.link_view(self.now, link)
    }

    /// Silently cuts or mends a tunnel.
    pub fn set_cut(&mut self, end: End, cut: bool) {
        for end in [Some(end), self.tunnel(end).far].into_iter().flatten() {
            self.tunnel(end).cut = cut;
        }
    }

    /// Hides the virtual clocks between the node and its neighbours, as if its own were too unsound to use.
    pub fn hide_clock(&mut self, node: usize) {
        for end in (0..self.nodes[node].plane.tunnels.len()).map(|link| (node, LinkId(link as u16))) {
            for end in [Some(end), self.tunnel(end).far].into_iter().flatten() {
                self.tunnel(end).clockless = true;
            }
        }
    }

    pub fn deliver(&mut self, end: End, datagram: &[u8]) {
        let (arrival, cut) =
            (Arrival { at: self.now, data: self.tunnel(end).data_received }, self.tunnel(end).cut);
        let node = &mut self.nodes[end.0];
        if !node.stopped && !cut {
            node.router.receive(self.now, end.1, arrival, datagram);
            node.stirred = true;
        }
    }

    /// Makes the network busy, and has every node's meter show some flows to each other node.
    pub fn start_flows(&mut self) {
        self.busy = true;
        let (count, rate) = (self.nodes.len(), 1e5);
        for (at, Node { plane, .. }) in self.nodes.iter_mut().enumerate() {
            for dest in (0..count).filter(|&dest| dest != at).map(id) {
                let flow = |n| Flow {
                    dest,
                    id: FlowId(n),
                    path: PathId::VECTOR,
                    rate,
                    began: Time(0),
                    elastic: n == 0,
                    priority: Priority::Normal,
                    protected: false,
                    rule: <_>::default(),
                    largest: 500,
                    bursts: None,
                    services: None,
                };
                plane.flows.extend((0..3).map(flow));
                plane.senders.push(Sender {
                    ingress: id(at),
                    dest,
                    priority: Priority::Normal,
                    repair: false,
                    began: Time(0),
                    rate: 3.0 * rate,
                });
            }
        }
    }

    pub fn step(&mut self) {
        self.step_without(usize::MAX);
    }

    /// The `late` node takes no turn, and what is sent to it waits.
    pub fn step_without(&mut self, late: usize) {
        self.now += Span::millis(1);
        let (now, new_second) = (self.now, self.now.0 % 1_000_000 < 1_000);
        for Node { plane, .. } in self.nodes.iter_mut().filter(|_| self.busy || new_second) {
            for tunnel in &mut plane.tunnels {
                if new_second {
                    (tunnel.bytes_this_second, tunnel.cars_this_second) = (0, 0);
                }
                if self.busy && !tunnel.cut {
                    count_packet(&mut tunnel.data_sent);
                    count_packet(&mut tunnel.data_received);
                }
            }
        }
        let arrived = self.flights.remove(&now).unwrap_or_default().into_iter();
        let (waiting, arrived): (Vec<_>, Vec<_>) = arrived.partition(|(end, _)| end.0 == late);
        arrived.iter().for_each(|(end, datagram)| self.deliver(*end, datagram));
        self.flights.entry(now + Span::millis(1)).or_default().splice(..0, waiting);
        for (_, node) in self.nodes.iter_mut().enumerate().filter(|(at, node)| !node.stopped && *at != late) {
            if !std::mem::take(&mut node.stirred) && node.router.deadline() > now {
                continue;
            }
            if node.has_stand_in {
                node.router.hear_stand_in(now, Span::ZERO);
            }
            node.router.advance(now, &node.plane);
            for sent in 0.. {
                let mut datagram = Vec::new();
                let Some(link) = node.router.poll_transmit(now, &node.plane, &mut datagram) else { break };
                assert!(sent < MOST_PACKETS_AT_ONCE, "poll_transmit does not end");
                assert!(datagram.len() <= MAX_CONTROL_PACKET || Padding::tag_of(&datagram).is_some());
                let tunnel = &mut node.plane.tunnels[link.index()];
                tunnel.count_control(&datagram);
                if tunnel.clockless {
                    datagram = without_clock(&datagram);
                }
                if tunnel.loses_probes {
                    datagram = without_probes(datagram);
                }
                match tunnel.far {
                    _ if tunnel.cut => {}
                    Some(far) => self.flights.entry(now + tunnel.delay).or_default().push((far, datagram)),
                    None => tunnel.tap.push(datagram),
                }
            }
            node.events.extend(std::iter::from_fn(|| node.router.poll_event()));
        }
    }

    pub fn run(&mut self, ms: u64) {
        (0..ms).for_each(|_| self.step());
    }

    /// Runs until the condition holds, which it must within `ms`.
    #[track_caller]
    pub fn run_until(&mut self, ms: u64, done: impl Fn(&Self) -> bool) {
        let limit = self.now + Span::millis(ms);
        while !done(self) {
            assert!(self.now < limit, "not within {ms} ms");
            self.step();
        }
    }

    pub fn poll_census(&mut self, node: usize) -> Option<Answers> {
        let Node { router, plane, .. } = &mut self.nodes[node];
        router.poll_census(self.now, plane)
    }

    /// The answers to a census, and how long they took.
    pub fn census(&mut self, node: usize, flows: bool) -> (Answers, Span) {
        let began = self.now;
        self.nodes[node].router.start_census(began, flows);
        loop {
            self.step();
            if let Some(answers) = self.poll_census(node) {
                return (answers, self.now - began);
            }
            assert!(self.now - began < Span::secs(12), "the census does not end");
        }
    }

    /// The nodes that a packet visits, if it arrives.
    pub fn path(&self, from: usize, to: usize) -> Option<Vec<usize>> {
        let (mut trail, mut at) = (Vec::new(), from);
        loop {
            let node = &self.nodes[at];
            let verdict = node.router.table().forward(id(to), None, trail.iter().copied().map(id));
            trail.push(at);
            let Verdict::Send { link, tag, .. } = verdict else {
                return (verdict == Verdict::Deliver).then_some(trail);
            };
            let tunnel = &node.plane.tunnels[link.index()];
            let admits = |&(far, link): &End| {
                !tunnel.cut && !self.nodes[far].stopped && self.nodes[far].router.table().admits(link, tag)
            };
            at = tunnel.far.filter(admits)?.0;
        }
    }

    /// A pair of running nodes with no working path.
    pub fn unrouted(&self) -> Option<(usize, usize)> {
        let live = || (0..self.nodes.len()).filter(|&node| !self.nodes[node].stopped);
        live().flat_map(|a| live().map(move |b| (a, b))).find(|&(a, b)| self.path(a, b).is_none())
    }

    #[track_caller]
    pub fn assert_routed(&self) {
        assert_eq!(self.unrouted(), None);
    }

    pub fn most_bytes_a_second(&self) -> usize {
        let tunnels = self.nodes.iter().flat_map(|node| &node.plane.tunnels);
        tunnels.map(|tunnel| tunnel.most_bytes_a_second).max().unwrap_or(0)
    }
}
