//! Gives the same random and damaged packets to the kernel's relay and to the daemon's plane. The kernel must either leave
//! a packet as it is, or do what the daemon does. Only root may load the program.

mod hops;
mod wires;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{
    Arrival, Count, LinkId, Meter, NoTraffic, NodeId, Record, Router, Span, Table, Time, UNHINDERED,
};
use neap_header::{EMPTY_SLOT, Fields, Fixed, FlowLabel, FlowProtocol, Rule, SEAL_MARK, ecn};
use neap_io::memory::{Datagram, Mail, Memory};
use neap_packet::DataPacket;
use neap_packet::kind::DATA_PIECE;
use neap_plane::{Plane, Snapshot, Tunnel, Tunnels};
use neap_relay::{Director, Hook, Program, Relay, Room};
use neap_sandbox::Namespace;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::wires::{LISTEN_PORT, Neighbour, UPLINK, device, end, frame, is_built_in, path, sent, way_to};
use crate::rig::tunnel;
use crate::socket::shell;

/// The node under test is number 1. Its link `n` leads to node `n + 2`, and that to node `n + 12`. One more link is down.
const LINKS: u16 = 5;
const ROOM: Room = Room { built_in: 8, interfaces: 8, xdp: true };
const LIMIT: usize = 700;
const NEXT: u32 = u32::MAX;
const DROP: u32 = 2;
const REDIRECT: u32 = 7;
const METERED: u16 = 1;
const XDP_PASS: u32 = 2;
const XDP_REDIRECT: u32 = 4;

/// So many packets have been sent on each link.
struct Sent(u64);

impl Meter for Sent {
    fn sent(&self, _: LinkId) -> Count {
        Count { packets: self.0, bytes: 500 * self.0 }
    }

    fn received(&self, _: LinkId) -> Count {
        Count::default()
    }
}

/// The node's links are idle, until they `surge` by so many packets in each of the last steps.
fn table(surge: u64) -> Table {
    let ends = (0..LINKS).flat_map(|link| [(1, link + 2), (link + 2, link + 12)]);
    let record = Record { name: "n".into(), ..Record::default() };
    let mut routers: Vec<_> =
        (1..=20).map(|id: u16| Router::new(NodeId(id), record.clone(), id.into(), Time(0))).collect();
    let mut far_ends = std::collections::BTreeMap::new();
    for ends in ends {
        let [a, b] = [ends.0, ends.1]
            .map(|id| usize::from(id) - 1)
            .map(|node| (node, routers[node].add_link(Time(0), None)));
        far_ends.extend([(a, b), (b, a)]);
    }
    routers[0].set_link_metered(Time(0), LinkId(METERED), true);
    let mut datagram = Vec::new();
    for (now, node) in (1..2000).flat_map(|step| (0..20).map(move |node| (Time(step * 5000), node))) {
        routers[node]
            .advance(now, &Sent(if node == 0 { surge * (now.0 / 5000).saturating_sub(1960) } else { 0 }));
        while let Some(link) = routers[node].poll_transmit(now, &NoTraffic, &mut datagram) {
            let (far, link) = far_ends[&(node, link)];
            routers[far].receive(now, link, Arrival { at: now, data: Count::default() }, &datagram);
        }
    }
    routers[0].table().clone()
}

fn plane(table: &Table, neighbours: &[Neighbour], io: Arc<Memory>, mail: Arc<Mail>) -> Arc<Plane> {
    let tunnel = |link: u16| {
        Some(Tunnel {
            limit: Some(LIMIT),
            copied: ecn::MASK,
            session: neighbours[usize::from(link)].session.clone(),
            ..tunnel(link.into(), path(link), Arc::default())
        })
    };
    let mut config =
        neap_config::Config::parse("n1.toml".as_ref(), "name = 'n1'\nid = 1\naddresses = ['10.9.0.1/32']")
            .unwrap();
    (config.encryption.key, config.encryption.port) =
        (Some(neap_config::keys::PrivateKey::new([1; 32])), LISTEN_PORT);
    let tunnels = Tunnels::new((0..=LINKS).map(tunnel).collect(), [].into(), None).into();
    let plane = Plane::new(Snapshot { table: table.clone(), tunnels, ..Snapshot::empty(&config) }, io, mail);
    plane.listen(&config).unwrap();
    plane.vouch(neap_sys::now() + Span::secs(3600));
    plane.into()
}

/// The kernel's relay, with a plane of its own.
struct Kernel {
    hook: Hook,
    /// Single datagrams of built-in tunnels meet XDP first.
    has_xdp: bool,
    relayed_by_xdp: u64,
    state: &'static neap_bpf::State,
    director: Director,
    plane: Arc<Plane>,
    io: Arc<Memory>,
    mail: Arc<Mail>,
    neighbours: Vec<Neighbour>,
}

impl Kernel {
    /// Runs a test in a namespace that has the links' interfaces.
    fn test(test: impl FnOnce(Self, &Table)) {
        Self::test_with(table(0), test)
    }

    fn test_with(table: Table, test: impl FnOnce(Self, &Table)) {
        if !neap_sandbox::is_real_root() {
            return assert!(Program::load(ROOM).err().unwrap().contains("user namespace"));
        }
        let work = || {
            (0..=2).try_for_each(|link| {
                shell(&format!("ip link add to{link} index {} type bridge", device(link)))
            })?;
            let (mail, (program, mut hook)) = (Arc::<Mail>::default(), Program::load(ROOM).unwrap());
            hook.set_links(&(0..2).map(|link| (device(link), LinkId(link))).collect())?;
            let neighbours: Vec<_> = (0..=LINKS).map(Neighbour::new).collect();
            let io = Memory::new();
            let (state, plane) = (program.state, plane(&table, &neighbours, io.clone(), mail.clone()));
            let mut director = Director::new(Relay::new(plane.clone(), Some(Ok(program))).into());
            director.renew(neap_sys::now(), Span::secs(3600));
            let mut kernel = Self {
                hook,
                has_xdp: false,
                relayed_by_xdp: 0,
                state,
                director,
                plane,
                io,
                mail,
                neighbours,
            };
            (0..=LINKS).for_each(|link| kernel.connect(link));
            test(kernel, &table);
            Ok(())
        };
        Namespace::new().unwrap().within(work).unwrap();
    }

    /// Runs a test with `tc` alone, and again with XDP in front of it.
    fn test_both(test: impl Fn(&mut Self, &Table) + Sync) {
        for has_xdp in [false, true] {
            Self::test(|mut kernel, table| {
                kernel.has_xdp = has_xdp;
                test(&mut kernel, table);
                assert_eq!(kernel.relayed_by_xdp > 0, has_xdp);
            });
        }
    }

    /// Does what the link's first packets and the daemon's other threads would.
    fn connect(&mut self, link: u16) {
        let neighbour = &self.neighbours[usize::from(link)];
        neighbour.agree(0);
        if !is_built_in(link) {
            return self.state.links[usize::from(link)].local.set(end(link, false).ip().octets());
        }
        let way = &self.director.relay().built_in(LinkId(link)).unwrap().way;
        way.open(way.wanted.load(Relaxed), UPLINK, &way_to(link), u64::MAX);
        way.device_for_xdp.store(UPLINK, Relaxed);
        assert!(!self.relays(link, &neighbour.message(&[0xc0; 30], 11, false)));
    }

    /// What the neighbours find in these, each with what its hop message said of it.
    fn opened(&self, sent: Vec<Datagram>) -> Vec<(Datagram, Option<(bool, u8)>)> {
        let open = |datagram: Datagram| {
            let link = (0..=LINKS).position(|link| path(link) == datagram.path).unwrap();
            let (bytes, front) = self.neighbours[link].open(datagram.bytes);
            (Datagram { bytes, ..datagram }, front)
        };
        sent.into_iter().map(open).collect()
    }

    /// Says that the daemon has dealt with all that it was given, and will do so at once from now on.
    fn catch_up(&self) {
        self.state.links.iter().for_each(|link| link.caught_up.store(u64::MAX, Relaxed));
    }

    /// Gives the program's verdict, and the frame after it. A `stride` makes the frame a run.
    fn run(&mut self, link: u16, frame: &[u8], stride: usize) -> (u32, Vec<u8>) {
        if self.has_xdp
            && stride == 0
            && is_built_in(link)
            && let Some(out) = self.run_xdp(frame)
        {
            return (REDIRECT, out);
        }
        let (mut context, mut out) = ([0_u32; 48], vec![0; frame.len() + 100]);
        (context[10], context[44]) = (device(link), stride as u32);
        let context = context.map(u32::to_ne_bytes);
        let (verdict, length) =
            neap_sys::bpf::test_run(self.hook.entry_file(), frame, context.as_flattened(), &mut out).unwrap();
        out.truncate(length);
        (verdict, out)
    }

    /// Gives the frame that XDP sends, unless it passes this one on as it is.
    fn run_xdp(&mut self, frame: &[u8]) -> Option<Vec<u8>> {
        let (program, mut out) =
            (self.director.relay().program()?.xdp_file().unwrap(), vec![0; frame.len() + 100]);
        let (verdict, length) = neap_sys::bpf::test_run(program, frame, &[], &mut out).unwrap();
        out.truncate(length);
        assert!(
            verdict == XDP_REDIRECT || (verdict, &out[..]) == (XDP_PASS, frame),
            "{verdict} for {frame:02x?}"
        );
        self.relayed_by_xdp += u64::from(verdict == XDP_REDIRECT);
        (verdict == XDP_REDIRECT).then_some(out)
    }

    fn relays(&mut self, link: u16, datagram: &[u8]) -> bool {
        self.run(link, &frame(link, 0, datagram), 0).0 == REDIRECT
    }
}

/// A packet that has come over a link by this trail, with this in the node's slot.
fn datagram(fields: Fields, trail: &[u16], slot: u16, options: &[u8], payload: &[u8]) -> Vec<u8> {
    let fields = Fields { visited: trail.len() as u8 + 1, has_options: !options.is_empty(), ..fields };
    let ahead = [slot].into_iter().chain([EMPTY_SLOT; 8]).take(fields.slots_ahead.into());
    let words =
        trail.iter().copied().chain(ahead).chain(fields.has_tenant.then_some(77)).flat_map(u16::to_be_bytes);
    let length = (!options.is_empty()).then_some(options.len() as u8);
    Fixed::new(fields)
        .bytes()
        .into_iter()
        .chain(words)
        .chain(length)
        .chain([options, payload].concat())
        .collect()
}

/// A packet from link 0 for node 13, of this flow.
fn ordinary(table: &Table, hash: u16, payload: &[u8]) -> Vec<u8> {
    let (tag, flow) =
        (table.port(LinkId(0)).unwrap().inbound.0 as u16, FlowLabel { hash, ..FlowLabel::default() });
    datagram(
        Fields { tag, flow, ttl: 64, dest: 13, slots_ahead: 2, ..Fields::default() },
        &[],
        EMPTY_SLOT,
        &[],
        payload,
    )
}

/// Also gives the length of its header, and says whether the packet is so ordinary that the kernel must not leave it to the daemon, if that can relay it.
/// Last it says whether its rule lets it take its waypoint.
fn random_datagram(random: &mut ChaCha8Rng, table: &Table, link: u16) -> (Vec<u8>, usize, [bool; 2]) {
    let fields = Fields {
        label: random.random_range(0..32),
        tag: table.port(LinkId(link)).map_or(0, |port| port.inbound.0 as u16),
        tos: random.random(),
        priority: random.random_range(0..3),
        ttl: random.random_range(0..100),
        dest: random.random_range(0..19),
        rule: match random.random_range(0..16) {
            0 => Rule::Bound,
            1 => Rule::BoundUnmetered,
            _ => Rule::AnyPath,
        },
        flow: FlowLabel { hash: random.random(), ..FlowLabel::default() },
        slots_ahead: random.random_range(0..8),
        has_tenant: random.random(),
        is_sealed: random.random_ratio(if is_built_in(link) { 15 } else { 8 }, 16),
        ..Fields::default()
    };
    let nodes = random.random_range(0..5) * random.random_range(0..6);
    let mut node = |_| {
        if random.random_ratio(1, 8) { random.random_range(1..20) } else { random.random_range(1..=u16::MAX) }
    };
    let trail: Vec<u16> = (0..nodes).map(&mut node).collect();
    let slot = if random.random() { EMPTY_SLOT } else { random.random_range(0..LINKS + 2) };
    let [a, b, c, d] = random.random::<[u8; 4]>();
    let options: [&[u8]; 4] =
        [&[], &[0x14, a, b, c, d], &[0x98, 0, 0, 0, 1, a, b, c, d, 0x14, d, c, b, a], &[0x30]];
    let payload: Vec<u8> = (0..random.random_range(1..LIMIT + 20)).map(|_| random.random()).collect();
    let mut datagram = datagram(fields, &trail, slot, options[random.random_range(0..4)], &payload);
    // Only a bound packet's relay reads this name. Link `n` leads to node `n + 2`.
    let mut next = fields.dest;
    if fields.slots_ahead > nodes + 1 {
        next = if random.random() { slot.wrapping_add(2) } else { random.random_range(1..20) };
        datagram[Fixed::SIZE + 2 * usize::from(fields.slots_ahead - 1)..][..2]
            .copy_from_slice(&next.to_be_bytes());
    }
    let keeps_rule = slot.checked_add(2) == Some(next) && (fields.rule == Rule::Bound || slot != METERED);
    let header = datagram.len() - payload.len();
    let has_way =
        table.port(LinkId(slot)).is_some_and(|port| slot != link && !trail.contains(&port.neighbour.0));
    let is_ordinary = nodes <= 16
        && fields.slots_ahead > 0
        && nodes + 1 < fields.ttl
        && fields.dest != 0
        && datagram.len() <= LIMIT
        && (!fields.is_sealed || header + SEAL_MARK <= 80 && payload.len() >= SEAL_MARK + 16)
        && (slot == EMPTY_SLOT || has_way);
    let is_allowed = fields.rule == Rule::AnyPath || keeps_rule;
    (datagram, header, [is_ordinary && is_allowed, is_allowed])
}

#[test]
fn the_kernel_and_the_daemon_agree_on_a_million_random_and_damaged_packets() {
    Kernel::test(|mut kernel, table| {
        let seed = std::env::var("NEAP_SEED").map_or(1, |seed| seed.parse().unwrap());
        let (random, memory) = (&mut ChaCha8Rng::seed_from_u64(seed), Memory::new());
        let daemon = plane(table, &kernel.neighbours, memory.clone(), Arc::default());
        let (mut relayed, mut left) = ([[0; 2]; 2], 0);
        kernel.catch_up();
        for number in 0..1_000_000 {
            let (link, tos) = (random.random_range(0..=LINKS), random.random::<u8>() & random.random::<u8>());
            let (mut datagram, header, [is_ordinary, is_allowed]) = random_datagram(random, table, link);
            let damages = random.random_range(0..2) * random.random_range(1..4);
            for _ in 0..damages {
                let at = random.random_range(0..datagram.len().min(40));
                if random.random_ratio(1, 10) {
                    datagram.truncate(at + 1)
                } else {
                    datagram[at] ^= 1 << random.random_range(0..8)
                }
            }
            let is_last = datagram.get(6..8) == Some(&[0, 1]);
            let message_of =
                |kernel: &Kernel| kernel.neighbours[usize::from(link)].message(&datagram, header, is_last);
            let mut message = message_of(&kernel);
            // The underlay changes a hop message, and mends UDP's checksum.
            let is_altered = is_built_in(link) && random.random_ratio(1, 10);
            let at = random.random_range(0..message.len());
            message[at] ^= u8::from(is_altered) << random.random_range(0..8);
            let mut frame = frame(link, tos, &message);
            // The tunnel damages what the checksum covers.
            let is_broken = !is_altered && random.random_ratio(1, 20);
            let at = random.random_range(18..frame.len());
            frame[at] ^= u8::from(is_broken && at != 21) << random.random_range(0..8);
            let is_broken = is_broken && at != 21;
            kernel.has_xdp = number % 2 == 1;
            let (verdict, out) = kernel.run(link, &frame, 0);
            let case = || format!("packet {number} of NEAP_SEED={seed}: {frame:02x?}");
            if verdict == NEXT {
                assert_eq!(out, frame, "{}", case());
                left += 1;
            }
            if is_altered || is_built_in(link) && !frame.ends_with(&message) {
                let hops = &kernel.neighbours[usize::from(link)].session.as_ref().unwrap().hops;
                assert!(
                    verdict == NEXT && hops.open(&mut out[frame.len() - message.len()..].to_vec()).is_err(),
                    "{}",
                    case()
                );
                continue;
            }
            if is_broken && !is_built_in(link) {
                // One in 65,536 looks as if a device had yet to finish its checksum. The damage then stays in the checksum.
                assert!(verdict == NEXT || (frame[60..62] == unfinished_checksum(&frame)), "{}", case());
                continue;
            }
            if verdict == DROP {
                kernel.director.relay().post_control_packets();
                let posted =
                    kernel.mail.take_packets().into_iter().map(|(envelope, bytes)| (envelope.link, bytes));
                assert_eq!(Vec::from_iter(posted), [(LinkId(link), datagram)], "{}", case());
                continue;
            }
            if verdict == REDIRECT && is_built_in(link) {
                // The daemon takes the kernel's message for a replay, so it sends only what it gets in another.
                memory.arrive(Datagram {
                    path: path(link),
                    tos,
                    bytes: std::mem::replace(&mut message, message_of(&kernel)),
                });
            }
            let is_replayed = verdict == REDIRECT && is_built_in(link);
            let replays = daemon.totals.replay_drops.load(Relaxed) + u64::from(is_replayed);
            memory.arrive(Datagram { path: path(link), tos, bytes: message });
            memory.step(&daemon);
            assert!(!is_built_in(link) || daemon.totals.replay_drops.load(Relaxed) == replays, "{}", case());
            let mut by_daemon = kernel.opened(memory.take_sent());
            if verdict == NEXT {
                assert!(by_daemon.is_empty() || !is_ordinary || damages > 0 || is_broken, "{}", case());
                continue;
            }
            assert!(is_allowed || damages > 0 || is_broken, "{}", case());
            let (mut by_kernel, front) = kernel.opened(sent(&out, 0)).remove(0);
            relayed[usize::from(is_built_in(link))][usize::from(front.is_some())] += 1;
            // The kernel copies fields that only the next daemon reads, which must find the same in them.
            let Ok(packet) = DataPacket::parse(&mut by_kernel.bytes) else {
                assert!(damages > 0 && by_daemon.is_empty(), "{}", case());
                continue;
            };
            let [(Datagram { path, tos, bytes }, daemons_front)] = &mut by_daemon[..] else {
                panic!("{}", case())
            };
            assert_eq!(
                front.map(|(is_last, _)| is_last),
                daemons_front.map(|(is_last, _)| is_last),
                "{}",
                case()
            );
            assert!(
                front
                    .is_none_or(|(_, words)| 8 * usize::from(words) >= datagram.len().min(header + SEAL_MARK))
                    || damages > 0,
                "{}",
                case()
            );
            assert_eq!(
                (*path, *tos, DataPacket::parse(bytes)),
                (by_kernel.path, by_kernel.tos, Ok(packet)),
                "{}",
                case()
            );
        }
        kernel.director.collect();
        assert_eq!(kernel.plane.totals.read().relayed, relayed.as_flattened().iter().sum::<u64>());
        // XDP has seen half of the packets, and must have relayed all of those that go between built-in tunnels.
        assert!(
            (48..52).contains(&(100 * kernel.relayed_by_xdp / relayed[1][1])),
            "{}",
            kernel.relayed_by_xdp
        );
        let has_all_kinds = relayed.as_flattened().iter().all(|&relayed| relayed > 10_000);
        assert!(has_all_kinds && left > 150_000, "{relayed:?} were relayed, and {left} left to the daemon");
    });
}

/// The sum of the pseudo-header alone.
fn unfinished_checksum(frame: &[u8]) -> [u8; 2] {
    internet_checksum::checksum(&[&frame[22..54], &frame[18..20], &[0, 17]].concat()).map(|byte| !byte)
}

#[test]
fn a_run_is_relayed_only_if_all_of_it_goes_one_way_and_its_sender_is_metered() {
    Kernel::test(|mut kernel, table| {
        kernel.catch_up();
        let datagrams =
            [(1, 200), (2, 200), (3, 90)].map(|(flow, size)| ordinary(table, flow, &vec![flow as u8; size]));
        let singly: Vec<_> =
            datagrams.iter().flat_map(|one| sent(&kernel.run(0, &frame(0, 0, one), 0).1, 0)).collect();
        let (run, stride) = (frame(0, 0, &datagrams.concat()), datagrams[0].len());
        let (verdict, out) = kernel.run(0, &run, stride);
        assert_eq!((verdict, sent(&out, stride)), (REDIRECT, singly));
        // The last one has another tag, TTL, destination or waypoint.
        for at in [3, 5, 7, 12] {
            let mut datagrams = datagrams.clone();
            datagrams[2][at] ^= 1;
            let run = frame(0, 0, &datagrams.concat());
            assert_eq!(kernel.run(0, &run, stride), (NEXT, run));
        }

        let bytes = 2 * (datagrams.concat().len() as u64 + 3 * 48);
        let tunnels = kernel.plane.snapshot.load().tunnels.clone();
        let meters: Vec<_> = tunnels.iter().map(|tunnel| &tunnel.meter).collect();
        assert_eq!([meters[0].received.get(), meters[1].sent.get()], [Count { packets: 6, bytes }; 2]);
        kernel.director.collect();
        let senders = kernel.plane.traffic.all_senders(neap_sys::now());
        let senders: Vec<_> =
            senders.iter().map(|(link, sender)| (link.0, sender.ingress.0, sender.dest.0)).collect();
        assert_eq!(senders, [(1, 2, 13)]);
    });
}

#[test]
fn nothing_overtakes_what_its_flow_has_in_the_daemon_and_a_hello_counts_the_data_before_it() {
    Kernel::test(|mut kernel, table| {
        let (small, other, large) =
            (ordinary(table, 1, &[0; 9]), ordinary(table, 2, &[0; 9]), ordinary(table, 1, &[0; LIMIT]));
        let hello = [0x10, 0, 0, 0, 0, 2, 0];
        let link = &kernel.state.links[0];
        link.caught_up.store(neap_sys::now().0 - 1, Relaxed);
        assert_eq!(
            [&small, &large, &small, &other].map(|packet| kernel.relays(0, packet)),
            [true, false, false, true]
        );
        assert_eq!(kernel.run(0, &frame(0, 0, &hello), 0).0, NEXT);
        assert!(kernel.relays(0, &other));
        assert_eq!(link.relayed_before(&hello)[0], 2);

        link.received_by_daemon.set([2, 0]);
        link.caught_up.store(neap_sys::now().0 + 1, Relaxed);
        assert_eq!(kernel.run(0, &frame(0, 0, &hello), 0).0, DROP);
        assert!(kernel.relays(0, &small));
        kernel.director.relay().post_control_packets();
        assert_eq!(kernel.mail.take_packets()[0].0.arrival.data.packets, 5);
    });
}

#[test]
fn after_a_surge_only_what_may_be_bulk_goes_to_the_daemon() {
    Kernel::test_with(table(5), |mut kernel, table| {
        assert_eq!(table.pace(LinkId(1)), Some(UNHINDERED));
        kernel.catch_up();
        let tag = table.port(LinkId(0)).unwrap().inbound.0 as u16;
        let [other, tcp, quic] =
            [FlowProtocol::Other, FlowProtocol::Tcp, FlowProtocol::Quic].map(|protocol| {
                let flow = FlowLabel { protocol, hash: protocol as u16 };
                let fields = Fields { tag, flow, ttl: 64, dest: 13, slots_ahead: 2, ..Fields::default() };
                datagram(fields, &[], EMPTY_SLOT, &[], &[0; 9])
            });
        assert_eq!([&other, &tcp, &quic].map(|it| kernel.relays(0, it)), [true, false, false]);
        assert_eq!(kernel.run(0, &frame(0, 0, &[&other[..], &tcp].concat()), other.len()).0, NEXT);
    });
}

#[test]
fn a_run_follows_any_of_its_flows_to_the_daemon_and_a_busy_link_comes_back_flow_by_flow() {
    Kernel::test(|mut kernel, table| {
        let link = &kernel.state.links[0];
        let catch_up = || {
            std::thread::sleep(std::time::Duration::from_micros(2));
            link.caught_up.store(neap_sys::now().0, Relaxed);
        };
        let [first, second, third] = [1, 2, 3].map(|flow| ordinary(table, flow, &[0; 9]));
        let run = frame(0, 0, &[&first[..], &second].concat());
        catch_up();
        assert!(!kernel.relays(0, &ordinary(table, 2, &[0; LIMIT])) && kernel.relays(0, &first));
        assert_eq!(kernel.run(0, &run, first.len()).0, NEXT);
        assert!(!kernel.relays(0, &first));

        catch_up();
        assert!(!kernel.relays(0, &[DATA_PIECE; 60]) && !kernel.relays(0, &first));
        catch_up();
        let piece_is_read = link.caught_up.swap(neap_sys::now().0 - 500_000, Relaxed);
        assert!(!kernel.relays(0, &second));
        link.caught_up.store(piece_is_read, Relaxed);
        assert_eq!([&first, &second, &third].map(|packet| kernel.relays(0, packet)), [true, false, true]);
    });
}

#[test]
fn a_late_repeat_is_not_sent_on_as_it_is_whether_kernel_or_daemon_has_relayed_the_first() {
    Kernel::test(|mut kernel, table| {
        kernel.catch_up();
        let daemon = kernel.plane.clone();
        for (from, is_sealed) in [(0, false), (0, true), (2, true)] {
            let tag = table.port(LinkId(from)).unwrap().inbound.0 as u16;
            let packet = |dest, number: u32| {
                let fields = Fields { tag, ttl: 64, dest, slots_ahead: 1, is_sealed, ..Fields::default() };
                let payload = (number << 4 | u32::from(from)).to_be_bytes().repeat(10);
                datagram(fields, &[], EMPTY_SLOT, &[0x14, 1, 2, 3, 4], &payload)
            };
            // Gives what the next node gets.
            let pass = |kernel: &mut Kernel, by_kernel: bool, datagram: &[u8]| {
                let message = kernel.neighbours[usize::from(from)].message(datagram, 19, false);
                match by_kernel.then(|| kernel.run(from, &frame(from, 0, &message), 0)) {
                    Some((REDIRECT, out)) => return sent(&out, 0),
                    Some((DROP, _)) => return Vec::new(),
                    _ => kernel.io.arrive(Datagram { path: path(from), tos: 0, bytes: message }),
                }
                kernel.io.step(&daemon);
                kernel.io.take_sent()
            };
            for case in 0..4 {
                let first = pass(&mut kernel, case & 1 == 1, &packet(13, case));
                // Packets for another tunnel make the first one's memory forget it.
                (1..8000).for_each(|number| _ = pass(&mut kernel, true, &packet(15, number << 2 | case)));
                let second = pass(&mut kernel, case & 2 == 2, &packet(13, case));
                assert!(
                    first.len() == 1 && !second.is_empty() && first != second,
                    "{from}, {is_sealed}, {case}"
                );
            }
        }
    });
}

#[test]
fn a_repeat_is_dropped_and_nothing_is_relayed_without_a_lease() {
    Kernel::test(|mut kernel, table| {
        kernel.catch_up();
        let tag = table.port(LinkId(0)).unwrap().inbound.0 as u16;
        let fields = Fields { tag, ttl: 64, dest: 13, slots_ahead: 1, ..Fields::default() };
        let stamped = frame(0, 0, &datagram(fields, &[], EMPTY_SLOT, &[0x14, 1, 2, 3, 4], &[0; 30]));
        assert_eq!([(); 2].map(|()| kernel.run(0, &stamped, 0).0), [REDIRECT, DROP]);
        // These differ only in the last byte that a sender compares.
        let mut distinct = datagram(fields, &[], EMPTY_SLOT, &[0x14, 1, 2, 3, 4], &[0; 300]);
        assert!((0..2).all(|byte| {
            distinct[172] = byte;
            kernel.relays(0, &distinct)
        }));

        let (packet, ago) = (ordinary(table, 1, &[0; 9]), |ms: u64| Time(neap_sys::now().0 - 1000 * ms));
        kernel.director.renew(ago(151), Span::ZERO);
        assert!(!kernel.relays(0, &packet));
        kernel.director.renew(ago(151), Span::secs(60));
        assert!(kernel.relays(0, &packet));
        // The restart gate of a new table is closed.
        let snapshot = kernel.plane.snapshot.load_full();
        kernel
            .plane
            .snapshot
            .store(Snapshot { table: Table::new(NodeId(1)), ..Snapshot::clone(&snapshot) }.into());
        kernel.director.renew(ago(0), Span::secs(60));
        assert_eq!(kernel.state.relays_until.load(Relaxed), 0);
    });
}

#[test]
fn the_stand_in_beats_only_for_a_control_thread_that_needs_it_is_late_and_has_not_hung() {
    let (io, neighbours) = (Memory::new(), Vec::from_iter((0..=LINKS).map(Neighbour::new)));
    let (plane, at) =
        (plane(&table(0), &neighbours, io.clone(), Arc::default()), |ms| Time(0) + Span::millis(ms));
    assert_eq!(plane.stand_in.take_lateness(at(1000)), None);
    let beats_at = |ms| (plane.stand_in(at(ms)), io.take_sent().len());
    plane.stand_in.end_turn(at(1000), true);
    assert_eq!(
        [1150, 1200].map(beats_at),
        [(at(1200), 0), (at(1400), (0..LINKS).filter(|&link| !is_built_in(link)).count())]
    );
    assert_eq!(plane.stand_in.take_lateness(at(1470)), Some(Span::millis(70)));
    assert_eq!(beats_at(6000).1, 0);
    plane.stand_in.end_turn(at(6000), false);
    assert_eq!(beats_at(6200).1, 0);
}

#[test]
fn nothing_overtakes_a_datagram_that_comes_in_fragments() {
    Kernel::test_both(|kernel, table| {
        // Each is relayed onto a tunnel of its own kind.
        for (link, dest) in [(0, 13), (2, 15), (4, 15)] {
            let tag = table.port(LinkId(link)).unwrap().inbound.0 as u16;
            let fields = Fields { tag, ttl: 64, dest, slots_ahead: 2, is_sealed: true, ..Fields::default() };
            let packet = datagram(fields, &[], EMPTY_SLOT, &[], &[0; 90]);
            let next = |kernel: &Kernel| kernel.neighbours[usize::from(link)].message(&packet, 15, false);
            let catch_up = |kernel: &Kernel| {
                std::thread::sleep(std::time::Duration::from_millis(2));
                kernel.state.links[usize::from(link)].caught_up.store(neap_sys::now().0, Relaxed);
            };
            catch_up(kernel);
            assert!(kernel.relays(link, &next(kernel)));
            assert_eq!(kernel.run(link, &wires::first_fragment(link, &next(kernel)), 0).0, NEXT);
            assert!(!kernel.relays(link, &next(kernel)));
            catch_up(kernel);
            assert!(kernel.relays(link, &next(kernel)));
        }
    });
}
