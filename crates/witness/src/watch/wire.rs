//! Captures every interface: sealed messages and leaks outside the overlay, and ICMP and strays inside it.

use std::collections::HashMap;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use memchr::memmem;
use nix::net::if_::if_indextoname;
use socket2::{Domain, Socket, Type};

use super::shared::{Watch, prepare};
use crate::payload::{IP_UDP_BYTES, Label, MARKER, TRACER_MARK, tracer_source};
use crate::plan::Plan;
use crate::record::Event;
use crate::time::{Micros, SECOND};

/// Ten hellos of a tunnel that carries data.
const SILENCE: Micros = 2 * SECOND;
/// Other traffic may bear the mark too, and must not fill the record.
const MARKS_NOTED_EVERY: Micros = SECOND / 20;
const SEALED_PER_EVENT: usize = 1000;

struct Ip<'a> {
    source: Ipv4Addr,
    destination: Ipv4Addr,
    protocol: i32,
    /// Empty in a fragment other than the first.
    body: &'a [u8],
}

impl<'a> Ip<'a> {
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let header: &[u8; 20] = bytes.first_chunk().filter(|header| header[0] >> 4 == 4)?;
        let address = |at: usize| Ipv4Addr::new(header[at], header[at + 1], header[at + 2], header[at + 3]);
        let first = header[6] & 0x1f == 0 && header[7] == 0;
        let body = if first { bytes.get(usize::from(header[0] & 15) * 4..)? } else { &[] };
        Some(Self { source: address(12), destination: address(16), protocol: header[9].into(), body })
    }

    fn udp_to(&self, port: u16) -> Option<&'a [u8]> {
        let matches = self.protocol == libc::IPPROTO_UDP && self.body.get(2..4)? == port.to_be_bytes();
        self.body.get(8..).filter(|_| matches)
    }
}

/// A packet's source and destination, if it is IP of either version.
fn describe(bytes: &[u8]) -> String {
    let v6 = |at: usize| Some(Ipv6Addr::from(*bytes.get(at..)?.first_chunk::<16>()?));
    match (Ip::parse(bytes), v6(8).zip(v6(24))) {
        (Some(ip), _) => format!("{} > {}", ip.source, ip.destination),
        (None, Some((source, destination))) if bytes[0] >> 4 == 6 => format!("{source} > {destination}"),
        _ => "a frame that is not IP".into(),
    }
}

/// Whether it is a message of the WireGuard session in which two nodes compare their policies, outside any tunnel.
/// Such a *visit* has 1 in the second byte, and no cookies. The kernel may have merged several messages.
fn is_visit(message: &[u8]) -> bool {
    match message {
        [1, 1, 0, 0, ..] => message.len().is_multiple_of(148),
        [2, 1, 0, 0, ..] => message.len().is_multiple_of(92),
        [4, 1, 0, 0, ..] => message.len() >= 32,
        _ => false,
    }
}

#[derive(Clone, Default)]
struct Neighbour {
    heard: Micros,
    /// When the last [`Event::Marked`] of it was noted.
    marked: Micros,
    /// When its silence ended, until it sends data.
    returned: Option<Micros>,
}

struct Observer<'a> {
    plan: &'a Plan,
    me: usize,
    neighbours: Vec<Neighbour>,
    sealed: usize,
}

impl<'a> Observer<'a> {
    fn new(plan: &'a Plan, me: usize) -> Self {
        Self { plan, me, neighbours: vec![Neighbour::default(); plan.nodes.len()], sealed: 0 }
    }

    /// A packet that the daemon gave to this host.
    fn inside(&self, bytes: &[u8]) -> Option<Event> {
        let ip = Ip::parse(bytes)?;
        let node = |address| self.plan.nodes.iter().position(|node| node.overlay == address);
        if node(ip.destination)? != self.me {
            return Some(Event::Misdelivered { what: format!("{} > {}", ip.source, ip.destination) });
        }
        const TIME_EXCEEDED: u8 = 11;
        if ip.protocol != libc::IPPROTO_ICMP || ip.body.first() != Some(&TIME_EXCEEDED) {
            return None;
        }
        let Label { flow, sent, ttl } = Label::verify(ip.body.get(8 + IP_UDP_BYTES..)?)?;
        let flow = Some(flow as usize).filter(|&flow| flow < self.plan.flows.len())?;
        Some(Event::Hop { flow, sent, ttl, node: node(ip.source)? })
    }

    /// A packet on any other interface, going either way.
    fn outside(&mut self, at: Micros, interface: &str, bytes: &[u8], mut note: impl FnMut(Event)) {
        let clear = |more: &str| Event::Clear { what: format!("{} on {interface}{more}", describe(bytes)) };
        if memmem::find(bytes, MARKER).is_some() {
            return note(clear(", with a flow's payload"));
        }
        let Some(ip) = Ip::parse(bytes) else { return };
        let from = self.plan.nodes.iter().position(|node| node.underlay == ip.source);
        let Some((from, message)) = from.zip(ip.udp_to(self.plan.settings.sealed_port)) else { return };
        if is_visit(message) {
            return;
        }
        let [kind @ 1..=4, 0, 0, 0, ..] = *message else {
            let (size, head) = (message.len(), &message[..message.len().min(4)]);
            return note(clear(&format!(", a message of {size} bytes that begins with {head:02x?}")));
        };
        // Control packets are a byte over a multiple of 16, and a keepalive has 32.
        let is_data = kind == 4 && message.len() > 32 && message.len().is_multiple_of(16);
        // Messages that the kernel has merged repeat the first one's header, and their size means nothing.
        let source = tracer_source(message.len()).filter(|&source| {
            is_data && source < self.plan.nodes.len() && memmem::find(&message[8..], &message[..8]).is_none()
        });
        let is_marked = bytes[1] & TRACER_MARK != 0;
        if from == self.me {
            let to = self.plan.nodes.iter().position(|node| node.underlay == ip.destination);
            if let Some((to, source)) = to.zip(source).filter(|_| is_marked) {
                note(Event::TracerLeft { to, source });
            }
            return;
        }
        self.sealed += 1;
        if self.sealed.is_multiple_of(SEALED_PER_EVENT) {
            note(Event::Sealed { packets: SEALED_PER_EVENT });
        }
        let neighbour = &mut self.neighbours[from];
        if neighbour.heard != 0 && at - neighbour.heard > SILENCE {
            neighbour.returned = Some(at);
        }
        neighbour.heard = at;
        if !is_data {
            return;
        }
        if let Some(returned) = neighbour.returned.take() {
            note(Event::Resumed { from, after: at - returned });
        }
        if let Some(source) = source {
            note(if is_marked { Event::Tracer { from, source } } else { Event::Lookalike { from, source } });
        } else if is_marked && at - neighbour.marked >= MARKS_NOTED_EVERY {
            neighbour.marked = at;
            note(Event::Marked { from });
        }
    }
}

pub fn start(watch: &Arc<Watch>) -> Result<()> {
    let everything = i32::from((libc::ETH_P_ALL as u16).to_be());
    let socket = Socket::new(Domain::PACKET, Type::DGRAM, Some(everything.into()));
    let socket = socket.context("the witness must run as root")?;
    prepare(&socket)?;
    watch.spawn(move |watch| capture(watch, &socket));
    watch.spawn(|watch| count_bad_checksums(watch));
    Ok(())
}

fn capture(watch: &Watch, socket: &Socket) -> Result<()> {
    let mut observer = Observer::new(&watch.plan, watch.me);
    let (mut buffer, mut names) = (vec![0; 1 << 16], HashMap::new());
    loop {
        let packet = watch.receive(socket, &mut buffer)?;
        let Some(link) = packet.from.as_ref().and_then(|from| from.as_link_addr()) else { continue };
        // An interface that has already gone was the device of a daemon that stopped.
        let name = names.entry(link.ifindex()).or_insert_with(|| {
            let name = if_indextoname(link.ifindex() as u32).ok().filter(|name| !name.is_empty());
            name.map_or(watch.plan.settings.device.clone(), |name| name.to_string_lossy().into_owned())
        });
        let note = |event| watch.note(packet.at, event);
        if *name != watch.plan.settings.device {
            if link.hatype() != libc::ARPHRD_LOOPBACK {
                observer.outside(packet.at, name, packet.bytes, note);
            }
        } else if link.pkttype() != libc::PACKET_OUTGOING {
            observer.inside(packet.bytes).map(note);
        }
    }
}

/// The kernel drops most damaged packets before a socket sees them, and only counts them.
fn count_bad_checksums(watch: &Watch) -> Result<()> {
    let count = || -> Result<u64> {
        let text = std::fs::read_to_string("/proc/net/snmp")?;
        let lines: Vec<_> = text.lines().collect();
        let fields = lines.chunks_exact(2).flat_map(|pair| pair[0].split(' ').zip(pair[1].split(' ')));
        Ok(fields.filter(|(name, _)| *name == "InCsumErrors").flat_map(|(_, n)| n.parse::<u64>()).sum())
    };
    let mut before = count()?;
    loop {
        std::thread::sleep(Duration::from_secs(1));
        let now = count()?;
        if now > before {
            watch.note(watch.now(), Event::Corrupt { what: format!("{} bad checksums", now - before) });
        }
        before = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::tests::plan;

    fn udp(source: Ipv4Addr, destination: Ipv4Addr, port: u16, payload: &[u8]) -> Vec<u8> {
        let header = [0x45, 0, 0, 0, 0, 0, 0, 0, 64, 17, 0, 0];
        [&header[..], &source.octets(), &destination.octets(), &[0; 2], &port.to_be_bytes(), &[0; 4], payload]
            .concat()
    }

    fn seen(packets: &[(Micros, u16, Vec<u8>)]) -> Vec<Event> {
        let (plan, mut events) = (plan(), vec![]);
        let mut observer = Observer::new(&plan, 0);
        for (at, port, payload) in packets {
            let packet = udp(plan.nodes[1].underlay, plan.nodes[0].underlay, *port, payload);
            observer.outside(*at, "eth0", &packet, |event| events.push(event));
        }
        events
    }

    fn sealed(bytes: usize) -> Vec<u8> {
        [vec![4, 0, 0, 0], vec![7; bytes - 4]].concat()
    }

    #[test]
    fn a_payload_or_an_unsealed_message_on_the_wire_is_noticed() {
        let payload = Label { flow: 0, sent: 1, ttl: 64 }.payload(100);
        let events = seen(&[(1, 53, payload), (2, 6328, vec![0x80; 64]), (3, 6328, sealed(128))]);
        assert!(matches!(events[..], [Event::Clear { .. }, Event::Clear { .. }]));
    }

    #[test]
    fn a_visit_is_neither_in_the_clear_nor_a_tunnels_message_but_what_only_resembles_one_is_noticed() {
        let message = |head: [u8; 2], bytes: usize| [&head[..], &vec![0; bytes - 2]].concat();
        let is_clear = |message| match seen(&[(1, 6328, sealed(48)), (5 * SECOND, 6328, message)])[..] {
            [] => false,
            [Event::Clear { .. }] => true,
            ref events => panic!("{events:?}"),
        };
        for (head, bytes) in [([1, 1], 148), ([2, 1], 92), ([4, 1], 32), ([4, 1], 720)] {
            assert!(!is_clear(message(head, bytes)));
        }
        for (head, bytes) in [([1, 1], 149), ([2, 1], 148), ([3, 1], 64), ([4, 1], 31), ([4, 2], 64)] {
            assert!(is_clear(message(head, bytes)), "{head:?}, {bytes}");
        }
        assert!(is_clear([message([4, 1], 32), Label { flow: 0, sent: 1, ttl: 64 }.payload(100)].concat()));
    }

    #[test]
    fn tracers_and_returns_are_told_from_control_and_merged_messages() {
        let merged = sealed(144).repeat(5);
        let at = 5 * SECOND;
        let events = seen(&[(1, 6328, merged), (at, 6328, sealed(721)), (at + 9, 6328, sealed(720))]);
        assert_eq!(events, [Event::Resumed { from: 1, after: 9 }, Event::Lookalike { from: 1, source: 1 }]);
    }

    #[test]
    fn only_a_message_with_the_mark_or_a_mark_of_congestion_is_surely_a_tracer() {
        let plan = plan();
        let is_tracer = |tos| {
            let mut packet = udp(plan.nodes[1].underlay, plan.nodes[0].underlay, 6328, &sealed(720));
            let mut events = vec![];
            packet[1] = tos;
            Observer::new(&plan, 0).outside(1, "eth0", &packet, |event| events.push(event));
            events == [Event::Tracer { from: 1, source: 1 }]
        };
        assert_eq!([0, 1, 2, 3].map(is_tracer), [false, true, false, true]);
    }

    #[test]
    fn short_messages_with_the_mark_are_noted_but_not_all_of_a_flood() {
        let (plan, mut noted) = (plan(), vec![]);
        let mut observer = Observer::new(&plan, 0);
        for (ms, tos) in [(100, 0), (200, 1), (210, 1), (300, 1)] {
            let mut packet = udp(plan.nodes[1].underlay, plan.nodes[0].underlay, 6328, &sealed(112));
            packet[1] = tos;
            observer.outside(ms * 1000, "eth0", &packet, |event| noted.push((ms, event)));
        }
        assert_eq!(noted, [200, 300].map(|ms| (ms, Event::Marked { from: 1 })));
    }

    #[test]
    fn a_marked_tracer_is_noted_as_it_leaves() {
        let (plan, mut events) = (plan(), vec![]);
        for tos in [0, 1] {
            let mut packet = udp(plan.nodes[0].underlay, plan.nodes[1].underlay, 6328, &sealed(720));
            packet[1] = tos;
            Observer::new(&plan, 0).outside(1, "eth0", &packet, |event| events.push(event));
        }
        assert_eq!(events, [Event::TracerLeft { to: 1, source: 1 }]);
    }

    #[test]
    fn a_packet_for_another_node_is_misdelivered() {
        let plan = plan();
        let packet = udp(plan.nodes[1].overlay, plan.nodes[2].overlay, 6400, &[]);
        assert!(matches!(Observer::new(&plan, 0).inside(&packet), Some(Event::Misdelivered { .. })));
        assert_eq!(Observer::new(&plan, 2).inside(&packet), None);
    }

    #[test]
    fn a_payload_is_noticed_in_ipv6_and_in_any_other_protocol() {
        let (plan, payload) = (plan(), Label { flow: 0, sent: 1, ttl: 64 }.payload(100));
        for first in [0x60, 0] {
            let (packet, mut events) = ([&[first][..], &[0; 47], &payload].concat(), vec![]);
            Observer::new(&plan, 0).outside(1, "eth0", &packet, |event| events.push(event));
            assert!(matches!(events[..], [Event::Clear { .. }]));
        }
    }
}
