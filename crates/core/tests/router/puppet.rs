//! A neighbour that keeps an epoch alive by hand, and says whatever a test wants.

use neap_core::wire::{Ack, Echo, Greeting, Hello, MAX_SEGMENT, Message, Packet, Padding, Segment, Update};
use neap_core::{EpochTag, Label, Metric, NodeId, Span};

use crate::net::{End, Net};

pub const PUPPET: NodeId = NodeId(60_000);

pub struct Puppet {
    pub end: End,
    /// Whether segments are acknowledged, and kept in `heard`.
    pub listens: bool,
    pub heard: Vec<Message>,
    nonce: u64,
    their_nonce: u64,
    pub echo: Option<Echo>,
    received: u32,
    pub next_out: u64,
    pub next_in: u64,
}

pub fn update(dest: u16, metric: u32) -> Message {
    let (dest, metric) = (NodeId(dest), Metric(metric));
    Message::Update(Update {
        dest,
        metric,
        label: Label::new(0, 0),
        settle: Span::ZERO,
        after_failure: false,
        edition: None,
    })
}

impl Puppet {
    /// Joins the node, and completes the handshake.
    pub fn join(net: &mut Net, node: usize) -> Self {
        let mut puppet = Self {
            end: net.open(node),
            listens: true,
            heard: Vec::new(),
            nonce: 1 << 32,
            their_nonce: 0,
            echo: None,
            received: 0,
            next_out: 0,
            next_in: 0,
        };
        puppet.run(net, 300);
        assert!(puppet.tag(net).is_some(), "the handshake completes");
        puppet
    }

    /// Leaves the epoch, as a restart would.
    pub fn start_again(&mut self, net: &mut Net) {
        self.nonce += 1 << 32;
        self.greet(net);
    }

    pub fn tag(&self, net: &Net) -> Option<EpochTag> {
        net.nodes[self.end.0].router.table().port(self.end.1).map(|port| port.inbound)
    }

    pub fn send(&self, net: &mut Net, packet: Packet<'_>) {
        let mut datagram = Vec::new();
        Packet { tag: self.tag(net), ..packet }.encode(&mut datagram);
        net.deliver(self.end, &datagram);
    }

    pub fn send_segment(&mut self, net: &mut Net, messages: &[u8]) {
        let segment = Some(Segment { number: self.next_out, age: Span::ZERO, can_wait: false, messages });
        self.next_out += 1;
        self.send(net, Packet { segment, ..Packet::default() });
    }

    /// Sends the messages at once, in as many segments as they need.
    pub fn say(&mut self, net: &mut Net, messages: impl IntoIterator<Item = Message>) {
        let mut bytes = Vec::new();
        for message in messages {
            let before = bytes.len();
            message.encode(&mut bytes);
            if bytes.len() > MAX_SEGMENT && before > 0 {
                self.send_segment(net, &bytes[..before]);
                bytes.drain(..before);
            }
        }
        self.send_segment(net, &bytes);
    }

    fn hello(&self, net: &Net) -> Option<Hello> {
        let (stamp, patience) = (net.now.0 as u32, Span::secs(2));
        Some(Hello {
            stand_in: None,
            metered: false,
            stamp,
            patience,
            grace: Span::ZERO,
            saturated: false,
            drained: false,
            late: false,
            deaf: false,
            overrun: false,
            clock: None,
            host_delay: Span::ZERO,
            echo: self.echo,
        })
    }

    fn greet(&self, net: &mut Net) {
        let greeting = Some(Greeting {
            node: PUPPET,
            nonce: self.nonce,
            echo: self.their_nonce,
            capabilities: neap_core::Capabilities::OURS,
        });
        self.send(net, Packet { greeting, hello: self.hello(net), ..Packet::default() });
    }

    /// Steps the network, and answers what the router sent.
    pub fn run(&mut self, net: &mut Net, ms: u64) {
        for _ in 0..ms {
            net.step();
            self.catch_up(net);
        }
    }

    pub fn catch_up(&mut self, net: &mut Net) {
        for datagram in std::mem::take(&mut net.tunnel(self.end).tap) {
            if Padding::tag_of(&datagram).is_none() {
                self.answer(net, &Packet::decode(&datagram).expect("routers send well-formed packets"));
            }
        }
    }

    fn answer(&mut self, net: &mut Net, packet: &Packet<'_>) {
        if let Some(hello) = packet.hello {
            let data = net.tunnel(self.end).data_sent;
            let (packets, volume) = (self.received + data.packets as u32, (data.bytes / Echo::UNIT) as u32);
            self.echo =
                Some(Echo { stamp: hello.stamp, arrived: net.now.0 as u32, packets, volume, padding: None });
        }
        self.received += 1;
        if let Some(greeting) = packet.greeting.filter(|_| packet.tag.is_none()) {
            (self.their_nonce, self.next_in, self.next_out, self.received) = (greeting.nonce, 0, 0, 0);
            return self.greet(net);
        }
        let segment = packet.segment.filter(|_| self.listens);
        if let Some(segment) = segment.filter(|segment| segment.number == self.next_in) {
            self.next_in += 1;
            Message::decode_all(segment.messages, &mut self.heard)
                .expect("routers send well-formed messages");
        }
        if segment.is_some() || packet.hello.is_some() || packet.ping {
            let (ack, hello) =
                (Some(Ack { next: self.next_in, later: 0 }), packet.hello.and(self.hello(net)));
            self.send(net, Packet { ack, hello, ..Packet::default() });
        }
    }
}
