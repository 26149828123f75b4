//! The flow queue, in virtual time, in front of a tunnel that takes a thousand full packets a second.

use std::collections::BTreeSet;

use neap_core::{LinkId, NodeId, Priority, Span, Time, UNHINDERED};
use neap_packet::{
    DataPacket, Dissection, FlowLabel, FlowQueue, Header, IpPacket, LONGEST_WAIT, Offer, Options, Outgoing,
    Output, STALE_AFTER, Switch,
};

use crate::common::{udp4, udp6};
use crate::mesh::Seen;
use crate::view;

const OVERHEAD: usize = 48;
/// The inner packet that takes 1,000 bytes on the tunnel.
const FULL: usize = 1000 - OVERHEAD - 11;
const RATE: f64 = 1e6;
const TCP: u8 = 6;
const UDP: u8 = 17;
const TICK: Span = Span(100);

#[derive(Clone, Copy)]
struct Flow {
    protocol: u8,
    port: u16,
    per_second: u64,
    ecn: bool,
    phase: Span,
    ingress: u8,
    /// The size of its IP packets, and the first byte of the nth one's payload.
    bytes: usize,
    first: fn(u64) -> u8,
}

fn flow(protocol: u8, port: u16, per_second: u64) -> Flow {
    Flow { protocol, port, per_second, ecn: false, phase: Span::ZERO, ingress: 1, bytes: FULL, first: |_| 0 }
}

/// Sparse flows on the ports from 1 up, at scattered times.
fn crowd(flows: u16, per_second: u64) -> Vec<Flow> {
    let phase = |port: u16| Span((u64::from(port).pow(3) * 7919) % 1_000_003);
    (1..=flows).map(|port| Flow { phase: phase(port), ..flow(UDP, port, per_second) }).collect()
}

struct Left {
    port: u16,
    sent: Time,
    waited: Span,
    marked: bool,
}

/// The queue, the time, and the ingress of the packet in hand.
struct Paced(FlowQueue, Time, u8);

impl Output for Paced {
    fn send(&mut self, _: LinkId, packet: &Outgoing<'_>) -> usize {
        // The stamp is left out, so that each packet has the size that its flow says.
        let (mut datagram, header) = (Vec::new(), Header { options: Options::NONE, ..packet.header });
        Outgoing { header, ..*packet }.encode(&mut datagram);
        let offer = Offer::new(NodeId(self.2.into()), Priority::Normal, datagram.len(), header.flow);
        self.0.push(self.1, RATE, offer, &mut datagram);
        packet.size() + OVERHEAD
    }

    fn keep(&mut self, _: NodeId, _: &[u8], _: neap_packet::Fate) {}

    fn deliver(&mut self, _: &IpPacket<'_>) {
        unreachable!()
    }
}

/// What node 2 writes of the flow of a packet for node 3.
fn label(switch: &mut Switch, packet: &mut [u8]) -> FlowLabel {
    let mut seen = Seen::default();
    switch.ingress(Time(0), view(), packet, &mut seen);
    DataPacket::parse(&mut seen.0[0].1).unwrap().header.flow
}

/// Serves the queue only when a packet comes or when it has asked to be, as the daemon does.
fn play(seconds: u64, flows: &[Flow]) -> (FlowQueue, Vec<Left>) {
    play_on_host(TICK, seconds, flows)
}

/// The same on a host that lets the queue be served only once in each `turn`.
fn play_on_host(turn: Span, seconds: u64, flows: &[Flow]) -> (FlowQueue, Vec<Left>) {
    let (mut paced, mut left, mut due) =
        (Paced(FlowQueue::new(Time(0), OVERHEAD), Time(0), 0), Vec::new(), None);
    let mut switch = Switch::new(Default::default());
    for now in (1..seconds * 1_000_000 / TICK.0).map(|tick| Time(tick * TICK.0)) {
        paced.1 = now;
        for flow in flows {
            let count = |at: u64| (at + flow.phase.0) * flow.per_second / 1_000_000;
            for nth in count(now.0 - TICK.0)..count(now.0) {
                let mut packet = udp6(2, 3, 31, flow.port);
                packet.push((flow.first)(nth));
                packet.extend(now.0.to_be_bytes());
                packet.resize(flow.bytes, 0);
                paced.2 = flow.ingress;
                (packet[1], packet[6]) = (if flow.ecn { 0x20 } else { 0 }, flow.protocol);
                packet[4..6].copy_from_slice(&(flow.bytes as u16 - 40).to_be_bytes());
                switch.ingress(now, view(), &mut packet, &mut paced);
                due = Some(now);
            }
        }
        if due.is_some_and(|due| due <= now) && now.0 % turn.0 == 0 {
            due = paced.0.release(now, RATE, |datagram| {
                let DataPacket { header, inner, .. } = DataPacket::parse(datagram).unwrap();
                let sent = Time(u64::from_be_bytes(inner[49..57].try_into().unwrap()));
                let port = u16::from_be_bytes([inner[40], inner[41]]);
                left.push(Left { port, sent, waited: now - sent, marked: header.tos & 3 == 3 });
            });
        }
    }
    (paced.0, left)
}

fn of(left: &[Left], port: u16) -> impl Iterator<Item = &Left> {
    left.iter().filter(move |packet| packet.port == port)
}

#[test]
fn traffic_under_the_pace_neither_waits_nor_is_dropped() {
    let (queue, left) = play(2, &[flow(TCP, 1, 900)]);
    assert_eq!((left.len(), queue.totals().dropped.packets), (1799, 0));
    assert!(left.iter().all(|packet| packet.waited == Span::ZERO));
}

#[test]
fn heavy_flows_share_the_pace_equally_in_order_and_a_light_one_passes_them() {
    let (_, left) = play(4, &[flow(TCP, 1, 700), flow(UDP, 2, 50_000), flow(UDP, 3, 600), flow(UDP, 4, 30)]);
    assert!(left.len().abs_diff(4000) <= 3, "{}", left.len());
    for port in 1..=3 {
        assert!(of(&left, port).count().abs_diff(1293) < 15, "{port}: {}", of(&left, port).count());
        assert!(of(&left, port).is_sorted_by_key(|packet| packet.sent));
    }
    assert_eq!(of(&left, 4).count(), 119);
    assert!(of(&left, 4).all(|packet| packet.waited <= Span::millis(2)));
}

#[test]
fn a_busy_host_does_not_lower_the_pace_of_traffic_that_cannot_slow_down() {
    let (queue, left) = play_on_host(Span::millis(5), 4, &[flow(UDP, 1, 450), flow(UDP, 2, 450)]);
    assert_eq!(queue.totals().dropped.packets, 0);
    assert!(left.iter().all(|packet| packet.waited <= Span::millis(15)));
    let (_, left) = play_on_host(Span::millis(5), 4, &[flow(UDP, 1, 3000)]);
    assert!((3950..=4003).contains(&left.len()), "{}", left.len());
}

/// Offers 10 s of a flow on a host that `runs` only in some milliseconds. Meanwhile the packets wait in the kernel,
/// and are then read in batches. Gives the packets that were sent and dropped.
fn play_with_stalls(protocol: u8, per_second: u64, runs: impl Fn(u64) -> bool) -> (u64, u64) {
    let mut packet = udp6(2, 3, 64, 1);
    packet[6] = protocol;
    let offer = Offer::new(
        NodeId(1),
        Priority::Normal,
        1000 - OVERHEAD,
        label(&mut Switch::new(Default::default()), &mut packet),
    );
    let (mut queue, mut due, mut read, mut sent) = (FlowQueue::new(Time(0), OVERHEAD), None, 0, 0);
    for now in (1..100_000).map(|tick| Time(tick * TICK.0)).filter(|now| runs(now.0 / 1000)) {
        for _ in (read..now.0 * per_second / 1_000_000).take(64) {
            queue.push(now, RATE, offer, &mut vec![0; 1000 - OVERHEAD]);
            (read, due) = (read + 1, Some(now));
        }
        while due.is_some_and(|due| due <= now) {
            due = queue.release(now, RATE, |_| sent += 1);
        }
    }
    (sent, queue.totals().dropped.packets)
}

#[test]
fn a_host_that_ran_late_drops_nothing_that_fits_the_pace_and_sends_no_more_than_that() {
    let hosts: [fn(u64) -> bool; 3] =
        [|ms| ms % 100 >= 97, |ms| ms % 400 >= 390, |ms| !(3000..3800).contains(&ms)];
    // Where bulk fills the tunnel some lateness is written off. These hosts then send 9,862, 9,885 and 9,202 packets.
    let hosts = hosts.into_iter().zip([9850, 9875, 9190]);
    for (runs, protocol, least) in hosts.flat_map(|(runs, bulk)| [(runs, UDP, 9900), (runs, TCP, bulk)]) {
        // The queue must have been in use before it can notice a stall.
        let runs = |ms| ms < 100 || runs(ms);
        for per_second in [300, 950] {
            let (sent, dropped) = play_with_stalls(protocol, per_second, runs);
            assert!(dropped == 0 && sent + 25 >= 10 * per_second, "{sent} sent, {dropped} dropped");
        }
        let (sent, _) = play_with_stalls(protocol, 1500, runs);
        assert!((least..=10_003).contains(&sent), "{sent}");
    }
}

#[test]
fn short_stalls_put_no_burst_into_a_tunnel_that_bulk_fills() {
    let (sent, _) = play_with_stalls(TCP, 1500, |ms| ms < 1000 || ms % 200 < 180);
    assert!((9100..9200).contains(&sent), "{sent}");
}

#[test]
fn a_lasting_overload_waits_only_briefly() {
    let (queue, left) = play(3, &[flow(UDP, 1, 1500)]);
    assert!(left.iter().any(|packet| packet.waited > LONGEST_WAIT * 3), "a burst may wait longer");
    assert!(left[1500..].iter().all(|packet| packet.waited <= LONGEST_WAIT));
    assert!((queue.totals().dropped.packets as usize + left.len()).abs_diff(4499) < 50);
}

#[test]
fn tcp_is_marked_if_it_asks_to_be_and_is_dropped_if_not() {
    for ecn in [false, true] {
        let (queue, left) = play(2, &[Flow { ecn, ..flow(TCP, 1, 1050) }]);
        let signals = [queue.totals().dropped.packets as usize, left.iter().filter(|it| it.marked).count()];
        assert!(
            (10..40).contains(&signals[usize::from(ecn)]) && signals[usize::from(!ecn)] == 0,
            "{signals:?}"
        );
    }
}

#[test]
fn what_was_held_through_a_pause_is_dropped() {
    let flows = [Flow { ecn: true, ..flow(TCP, 1, 1500) }, flow(TCP, 2, 1500), flow(UDP, 3, 1500)];
    let resumed_after = |pause| {
        let (mut queue, _) = play(1, &flows);
        let (dropped, mut sent) = (queue.totals().dropped.packets, 0);
        let mut due = Some(Time(1_000_000) + pause);
        while let Some(now) = due {
            due = queue.release(now, RATE, |_| sent += 1);
        }
        assert!(queue.is_empty());
        (sent, sent + queue.totals().dropped.packets - dropped)
    };
    let (sent, held) = resumed_after(Span::millis(10));
    assert!(sent > 100, "{sent} of {held}");
    assert_eq!(resumed_after(STALE_AFTER + TICK), (0, held));
}

#[test]
fn only_large_tcp_flows_count_as_bulk() {
    let flows = [flow(TCP, 1, 300), flow(TCP, 2, 300), flow(TCP, 3, 4), flow(UDP, 4, 300)];
    let totals = play(2, &flows).0.totals();
    assert!((totals.bulk_flows - 2.0).abs() < 0.01, "{totals:?}");
    assert!((1_150_000..=1_200_000).contains(&totals.bulk_bytes), "{totals:?}");
}

/// Offers a tunnel a full TCP packet from each of two ports, with `give`, every two microseconds. That is 8 Gbit/s.
fn two_fast_flows(micros: u64, mut give: impl FnMut(Time, Offer, &[u8])) {
    let offers = [1, 2].map(|port| {
        let mut packet = udp6(2, 3, 64, port);
        packet[6] = TCP;
        (
            Offer::new(
                NodeId(1),
                Priority::Normal,
                1000 - OVERHEAD,
                label(&mut Switch::new(Default::default()), &mut packet),
            ),
            [port as u8; 1000 - OVERHEAD],
        )
    });
    for now in (0..micros).step_by(2) {
        offers.iter().for_each(|(offer, datagram)| give(Time(now), *offer, datagram));
    }
}

#[test]
fn bulk_is_counted_at_any_speed_without_being_held() {
    let mut queue = FlowQueue::new(Time(0), OVERHEAD);
    two_fast_flows(1_000_000, |now, offer, _| queue.count(now, UNHINDERED, offer));
    let totals = queue.totals();
    assert!(queue.is_empty() && totals.bulk_flows == 2.0 && totals.bulk_bytes > 999_000_000, "{totals:?}");
}

#[test]
fn a_fast_tunnel_gets_long_runs_of_a_flow_in_releases_that_threads_can_share() {
    let (mut queue, rate, now) = (FlowQueue::new(Time(0), OVERHEAD), 1e9, Time(2000));
    two_fast_flows(2000, |now, offer, datagram| queue.push(now, rate, offer, &mut datagram.to_vec()));
    let (mut ports, mut due) = (Vec::new(), Some(now));
    while due == Some(now) {
        let before = ports.len();
        due = queue.release(now, rate, |datagram| ports.push(datagram[0]));
        assert!(ports.len() - before <= 66);
    }
    assert_eq!(ports.len(), 1501, "the credit of 1.5 ms");
    assert!(ports.chunk_by(|a, b| a == b).count() < 15, "{ports:?}");

    queue.refund(5000);
    queue.release(now, rate, |datagram| ports.push(datagram[0]));
    assert_eq!(ports.len(), 1506);
    assert_eq!(queue.release(now, UNHINDERED, |_| {}), None, "without a pace, all goes at once");
}

#[test]
fn a_crowd_of_sparse_flows_waits_no_longer_than_a_burst() {
    for (flows, longest) in [(970, LONGEST_WAIT * 2), (3000, Span::millis(100))] {
        let (_, left) = play(4, &crowd(flows, 1));
        assert!(left.len() > 3800, "{} of {flows} flows' packets left", left.len());
        let waited = left.iter().map(|packet| packet.waited).max().unwrap();
        assert!(waited <= longest, "one of {flows} flows waited {waited:?}");
    }
}

#[test]
fn the_heaviest_flow_of_a_crowd_that_just_fits_loses_nothing() {
    let flows = [crowd(930, 1), vec![flow(UDP, 1000, 30)]].concat();
    let (queue, left) = play(10, &flows);
    assert!(of(&left, 1000).any(|packet| packet.waited > Span::millis(100)), "it must have been passed over");
    assert_eq!(queue.totals().dropped.packets, 0);
}

#[test]
fn tcp_makes_way_for_heavy_flows_that_fit_the_pace_and_has_its_share_beside_a_flood() {
    for (flows, per_second, ingress) in
        [(1, 550, 1), (1, 950, 1), (8, 105, 1), (8, 105, 2), (1, 1100, 1), (8, 300, 2)]
    {
        let tcp = Flow { ecn: true, ingress, ..flow(TCP, 100, 700) };
        let (_, mut left) = play(5, &many(UDP, 0..flows, per_second).chain([tcp]).collect::<Vec<_>>());
        left.retain(|it| (Time(2_000_000)..Time(4_000_000)).contains(&(it.sent + it.waited)));
        let (offered, tcp) = (usize::from(flows) * per_second as usize, of(&left, 100).count() / 2);
        let expected = if offered < 1000 { 1000 - offered } else { 500 };
        assert!(tcp.abs_diff(expected) < 10, "{tcp} a second beside {flows} flows of {per_second}");
    }
}

#[test]
fn a_crowd_that_overfills_the_pace_starves_nobody() {
    for (flows, per_second, seconds) in [(1300, 1, 1), (3000, 1, 1), (600, 4, 1), (1000, 8, 1), (9000, 5, 3)]
    {
        let others = [flow(UDP, 10_001, 60), flow(UDP, 10_002, 400), flow(TCP, 10_003, 60)];
        let (_, left) = play(6, &[&crowd(flows, per_second), &others[..]].concat());
        for Flow { port, .. } in others {
            let mut times = vec![Time(0)];
            times.extend(of(&left, port).map(|it| it.sent + it.waited).chain([Time(6_000_000)]));
            let gap = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
            assert!(gap < Span::secs(seconds), "{port} got nothing for {gap:?} beside {flows} flows");
        }
    }
}

#[test]
fn a_crowd_that_fits_loses_nothing_to_bulk_flows_and_hardly_waits_for_them() {
    for (flows, bulk, millis) in [(400, 1, 5), (400, 50, 5), (800, 50, 5), (930, 1, 5), (930, 50, 40)] {
        let bulk = (10_000..10_000 + bulk).map(|port| flow(TCP, port, 2000 / u64::from(bulk)));
        let [alone, beside] =
            [crowd(flows, 1), crowd(flows, 1).into_iter().chain(bulk).collect()].map(|all| {
                let (_, mut left) = play(4, &all);
                // At first the bulk flows are fresh too.
                left.retain(|it| it.port <= flows && (Time(1_000_000)..Time(3_800_000)).contains(&it.sent));
                (left.len(), left.iter().map(|it| it.waited).max().unwrap())
            });
        assert!(beside.0 == alone.0 && beside.1 <= alone.1 + Span::millis(millis), "{alone:?}, {beside:?}");
    }
}

fn from(ingress: u8, flows: impl IntoIterator<Item = Flow>) -> Vec<Flow> {
    flows.into_iter().map(|flow| Flow { ingress, ..flow }).collect()
}

fn many(protocol: u8, ports: std::ops::Range<u16>, per_second: u64) -> impl Iterator<Item = Flow> {
    ports.map(move |port| Flow { phase: Span(u64::from(port) * 7919), ..flow(protocol, port, per_second) })
}

#[test]
fn a_flood_of_ports_costs_another_sender_nothing() {
    for flood in [crowd(2000, 1), crowd(9000, 5), many(TCP, 1..2000, 1).collect()] {
        let others = [from(2, many(UDP, 10_000..10_020, 10)), from(3, [flow(TCP, 20_000, 600)])];
        let (_, mut left) = play(4, &[flood, others.concat()].concat());
        left.retain(|it| (Time(1_000_000)..Time(3_000_000)).contains(&it.sent));
        let games = left.iter().filter(|it| (10_000..20_000).contains(&it.port));
        assert_eq!(games.filter(|it| it.waited < Span::millis(15)).count(), 400);
        assert!(of(&left, 20_000).count().abs_diff(800) < 80, "{}", of(&left, 20_000).count());
    }
}

#[test]
fn flows_that_keep_their_phases_do_not_always_lose_the_same_packets() {
    // The first crowd is held back by its wait, and the second by the queue's memory.
    for (flows, bytes) in [(700, 440), (3500, 80)] {
        let crowd: Vec<_> = crowd(flows, 5).into_iter().map(|flow| Flow { bytes, ..flow }).collect();
        let (_, mut left) = play(12, &crowd);
        left.retain(|it| it.sent > Time(2_000_000));
        let served: BTreeSet<_> = left.iter().map(|it| it.port).collect();
        assert_eq!(served.len(), usize::from(flows));
    }
}

#[test]
fn a_sender_that_comes_and_goes_shuts_no_flow_of_a_crowd_out() {
    let games = from(2, many(UDP, 10_000..10_020, 50).map(|flow| Flow { bytes: 200, ..flow }));
    let crowd = crowd(2000, 10).into_iter().map(|flow| Flow { bytes: 80, ..flow });
    let (_, mut left) = play(10, &crowd.chain(games).collect::<Vec<_>>());
    left.retain(|it| it.sent > Time(2_000_000));
    let least = (1..=2000).map(|port| of(&left, port).count()).min().unwrap();
    assert!(least >= 4, "{least} of 80 packets");
}

#[test]
fn senders_share_equally_however_many_heavy_flows_they_have() {
    let (_, left) = play(4, &[from(1, many(TCP, 1..10, 110)), from(2, [flow(TCP, 10, 990)])].concat());
    assert!(of(&left, 10).count().abs_diff(2000) < 30, "{}", of(&left, 10).count());
}

#[test]
fn games_that_fit_pass_other_senders_bulk_even_beyond_their_senders_share() {
    for games in [many(UDP, 1..41, 20), many(UDP, 1..161, 5)] {
        let bulk = (2..7).flat_map(|ingress| from(ingress, [flow(TCP, 10_000 + u16::from(ingress), 200)]));
        let (_, mut left) = play(4, &games.chain(bulk).collect::<Vec<_>>());
        left.retain(|it| it.port < 10_000 && (Time(1_000_000)..Time(3_000_000)).contains(&it.sent));
        assert_eq!(left.iter().filter(|it| it.waited < Span::millis(10)).count(), 1600);
    }
}

#[test]
fn quic_is_bulk_on_any_port_and_other_udp_is_not() {
    fn scrambled(nth: u64) -> u8 {
        (nth.wrapping_mul(nth).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
    }
    let is_bulk = |port, bytes, first| {
        play(2, &[Flow { bytes, first, ..flow(UDP, port, 300) }]).0.totals().bulk_flows > 0.0
    };
    assert!(is_bulk(443, 1300, |_| 0x40));
    assert!(is_bulk(1, 1300, |nth| 0x40 | scrambled(nth) & 0x1f));
    assert!(is_bulk(1, 1300, |nth| scrambled(nth) & 0x5f), "the fixed bit may be greased");
    assert!(
        !is_bulk(1, 1300, scrambled)
            && !is_bulk(1, 1300, |_| 0x45)
            && !is_bulk(1, 1300, |nth| nth as u8 & 0x7f)
    );
    assert!(!is_bulk(1, 300, |nth| scrambled(nth) & 0x5f));
    assert!(!is_bulk(1, 1300, |nth| (nth * 3) as u8 & 0x7f), "flows may share a counter");
    assert!(!is_bulk(1, 1300, |nth| (nth + nth / 4) as u8 & 0x7f), "some may have been lost");
    assert!(!is_bulk(1, 1300, |nth| b'0' + (nth % 10) as u8), "it may be a digit");
}

#[test]
fn a_quic_handshake_shows_its_flow_to_be_elastic() {
    let is_elastic = |start: [u8; 5], bytes: u16| {
        let mut packet = [udp6(2, 3, 64, 1), start.to_vec()].concat();
        packet.resize(bytes.into(), 0);
        packet[4..6].copy_from_slice(&(bytes - 40).to_be_bytes());
        Dissection::of(&IpPacket::parse(&mut packet).unwrap()).is_elastic()
    };
    assert!(is_elastic([0xc3, 0, 0, 0, 1], 1248) && is_elastic([0xd0, 0x6b, 0x33, 0x43, 0xcf], 1248));
    assert!(!is_elastic([0xc3, 0, 0, 0, 1], 200) && !is_elastic([0x80, 0x60, 0, 1, 1], 1248));
}

/// Queues a UDP datagram from this port, in so many packets. Each is queued as its port and `number`.
fn push_datagram(
    switch: &mut Switch,
    queue: &mut FlowQueue,
    now: Time,
    (port, number): (u16, u16),
    packets: u8,
) {
    for nth in 0..packets {
        let mut packet = udp4(2, 3, 64, if nth == 0 { port } else { 0 });
        packet[4..6].copy_from_slice(&(2 * number + port).to_be_bytes());
        [packet[6], packet[7]] = [u8::from(nth + 1 < packets) << 5, nth];
        let mut datagram = [port, number].map(u16::to_be_bytes).concat();
        datagram.resize(1000 - OVERHEAD, 0);
        let offer = Offer::new(NodeId(1), Priority::Normal, datagram.len(), label(switch, &mut packet));
        queue.push(now, RATE, offer, &mut datagram);
    }
}

#[test]
fn fragments_keep_their_flows_order_and_share_no_other_flows_drops() {
    let (mut queue, mut light) = (FlowQueue::new(Time(0), OVERHEAD), Vec::new());
    let mut switch = Switch::new(Default::default());
    for millis in 0..3200 {
        let now = Time(0) + Span::millis(millis.into());
        push_datagram(&mut switch, &mut queue, now, (1, millis), 2);
        if millis % 50 == 0 && millis < 3000 {
            push_datagram(&mut switch, &mut queue, now, (2, millis), 5);
            push_datagram(&mut switch, &mut queue, now, (2, millis + 1), 1);
        }
        queue.release(now, RATE, |left| light.extend((left[1] == 2).then(|| [left[2], left[3]])));
    }
    assert!(light.is_sorted(), "{light:?}");
    assert_eq!(light.len(), 60 * 6);
}

#[test]
fn copies_get_only_what_originals_of_any_priority_leave() {
    let (mut queue, mut sent) = (FlowQueue::new(Time(0), OVERHEAD), [0, 0]);
    for now in (0..20_000).map(|tick| Time(tick * TICK.0)) {
        for (priority, is_copy, every) in [(Priority::High, true, 500), (Priority::Low, false, 1600)] {
            let mut offer = Offer::new(NodeId(1), priority, 1000 - OVERHEAD, FlowLabel::default());
            offer.is_copy = is_copy;
            if now.0 % every == 0 {
                queue.push(now, RATE, offer, &mut vec![is_copy.into(); 1000 - OVERHEAD]);
            }
        }
        queue.release(now, RATE, |datagram| sent[usize::from(datagram[0])] += 1);
    }
    assert!(sent[0] == 1250 && (740..760).contains(&sent[1]), "{sent:?}");
    assert!(queue.totals().dropped.packets == 0 && queue.take_dropped_copies() > 3100);
}
