//! The table of flows and senders, in virtual time, and against a model that keeps every packet.

#[allow(dead_code)]
mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use common::{udp4, udp6};
use neap_core::{
    Births, BlockId, BlockQuery, ByPriority, Detours, Flow, FlowId, LinkId, NodeId, PathId, Priority, Rate,
    Span, Time, Uncounted,
};
use neap_packet::{Dissection, FORGET_AFTER, Fate, Header, IpPacket, Recorder, Stamp, Tenancy, Traffic};
use proptest::collection::vec;
use proptest::prelude::*;

const DEST: NodeId = NodeId(2);
const LINK: LinkId = LinkId(0);
const VECTOR: PathId = PathId::VECTOR;
const MS: Span = Span::millis(1);

fn packet(flow: u32) -> Vec<u8> {
    udp4((flow >> 16) as u8, 2, 64, flow as u16)
}

fn id(flow: u32) -> FlowId {
    FlowId(IpPacket::parse(&mut packet(flow)).unwrap().flow_hash() as u32)
}

/// Detours 1 and 2, with new flows on `newborn`.
fn detours(newborn: u16) -> Option<Detours> {
    let paths = (1..=2).map(|id| (PathId(id), vec![LinkId(id)])).collect();
    Some(Detours { paths, births: births(&[(PathId(newborn), None)], 0), ..Detours::default() })
}

fn births(paths: &[(PathId, Option<u64>)], expected: u64) -> ByPriority<Births> {
    ByPriority::from_fn(|_| Births { paths: paths.to_vec(), expected })
}

/// New flows start on the vector while that is within the quota, and else on a detour.
fn with_quota(quota: u64, expected: u64) -> Option<Detours> {
    let births = births(&[(VECTOR, Some(quota)), (PathId(1), None)], expected);
    detours(0).map(|it| Detours { births, metered: vec![VECTOR], ..it })
}

struct Ingress {
    traffic: Arc<Traffic>,
    recorder: Recorder,
    detours: Option<Detours>,
    now: Time,
}

impl Ingress {
    fn new(limit: usize, detours: Option<Detours>) -> Self {
        let traffic = Arc::new(Traffic::with_limit(limit));
        Self { recorder: Recorder::new(traffic.clone()), traffic, detours, now: Time(0) }
    }

    fn send_packet(&mut self, packet: &mut [u8], bytes: usize) -> (FlowId, PathId) {
        let packet = IpPacket::parse(packet).unwrap();
        let packet = Dissection::of(&packet);
        let class = self.recorder.classify(&packet, Tenancy::NONE);
        let placed =
            self.recorder.place(self.now, DEST, &packet, (class, <_>::default()), self.detours.as_ref());
        self.recorder.count_flow(self.now, placed, &packet, bytes);
        (placed.flow, placed.path)
    }

    /// Each flow is a sender too.
    fn send(&mut self, flow: u32, bytes: usize) -> PathId {
        self.recorder.count_sender(
            self.now,
            LINK,
            NodeId(flow as u16),
            NodeId((flow >> 16) as u16),
            (Priority::Normal, false),
            bytes,
        );
        self.send_packet(&mut packet(flow), bytes).1
    }

    /// Ends the batch, and sweeps as the daemon does.
    fn wait(&mut self, span: Span) {
        self.recorder.flush();
        let (every, until) = (Traffic::SWEEP_EVERY.0, self.now + span);
        (self.now.0 / every + 1..=until.0 / every).for_each(|n| self.traffic.sweep(Time(n * every)));
        self.now = until;
    }

    /// Sends a packet after each `gap`.
    fn stream(&mut self, flow: u32, bytes: usize, gap: Span, packets: u64) {
        for _ in 0..packets {
            self.wait(gap);
            self.send(flow, bytes);
        }
        self.wait(Span::ZERO);
    }

    fn flow(&self, flow: u32) -> Option<Flow> {
        self.traffic.flows(self.now).into_iter().find(|it| it.id == id(flow))
    }

    #[track_caller]
    fn assert_rate(&self, flow: u32, expected: Rate, tolerance: f64) {
        let sender = self
            .traffic
            .senders(self.now, LINK)
            .into_iter()
            .find(|it| it.ingress.0 == flow as u16 && it.dest.0 == 0);
        for rate in [self.flow(flow).expect("it runs").rate, sender.expect("it runs").rate] {
            assert!((rate / expected - 1.0).abs() <= tolerance, "{rate} for {expected}");
        }
    }
}

#[test]
fn a_new_heavy_flow_has_its_rate_within_a_fifth_of_a_second_and_a_changed_one_in_about_one() {
    let mut ingress = Ingress::new(64, None);
    ingress.stream(1, 1250, MS, 200);
    ingress.assert_rate(1, 1.25e6, 0.001);
    ingress.stream(1, 1250, MS, 5000);
    ingress.stream(1, 1250, MS * 10, 120);
    ingress.assert_rate(1, 1.25e5, 0.001);
}

#[test]
fn a_flow_that_resumes_is_not_averaged_over_its_pause() {
    let mut ingress = Ingress::new(64, None);
    ingress.stream(1, 1250, MS, 2000);
    ingress.wait(Span::secs(5));
    ingress.stream(1, 1250, MS, 310);
    ingress.assert_rate(1, 1.25e6, 0.001);
}

#[test]
fn a_flow_is_not_averaged_over_the_pause_after_its_handshake() {
    for (packets, pause_ms, gap) in [(1, 50, MS), (1, 200, MS * 20), (3, 450, MS), (6, 900, MS * 4)] {
        let mut ingress = Ingress::new(64, None);
        ingress.stream(1, 100, MS, packets);
        ingress.wait(MS * pause_ms);
        ingress.stream(1, 1000, gap, 160_000 / gap.0);
        ingress.assert_rate(1, 1000.0 / gap.as_secs(), 0.001);
    }
}

#[test]
fn a_flow_runs_for_four_of_its_gaps_and_is_remembered_for_ten_seconds() {
    for (gap, runs_for) in [(MS, MS * 300), (Span::secs(2), Span::secs(8))] {
        let mut ingress = Ingress::new(64, detours(1));
        ingress.stream(1, 100, gap, 1000);
        ingress.wait(runs_for - MS);
        assert_eq!(ingress.flow(1).map(|flow| flow.path), Some(PathId(1)));
        ingress.wait(MS);
        assert_eq!((ingress.flow(1), ingress.traffic.senders(ingress.now, LINK)), (None, vec![]));

        assert!(ingress.traffic.is_busy(NodeId(0)));
        ingress.detours = detours(2);
        ingress.wait(FORGET_AFTER - runs_for - MS);
        assert_eq!(ingress.send(1, 100), PathId(1));
        ingress.wait(FORGET_AFTER + Traffic::SWEEP_EVERY);
        assert_eq!((ingress.traffic.sizes(), ingress.traffic.is_busy(NodeId(0))), ((0, 0), false));
        assert_eq!(ingress.send(1, 100), PathId(2));
    }
}

#[test]
fn an_hour_at_100_gbit_wraps_nothing() {
    let mut ingress = Ingress::new(64, None);
    for _ in 0..360 {
        ingress.stream(1, 1_250_000_000, MS * 100, 100);
        ingress.assert_rate(1, 12.5e9, 1e-9);
    }
}

#[test]
fn tcp_is_elastic_and_plain_udp_is_not() {
    let (mut ingress, mut tcp) = (Ingress::new(64, None), packet(1));
    tcp[9] = 6;
    let tcp = ingress.send_packet(&mut tcp, 100).0;
    ingress.stream(1, 100, MS, 1);
    let flows = ingress.traffic.flows(ingress.now);
    assert!(flows.len() == 2 && flows.iter().all(|flow| flow.elastic == (flow.id == tcp)));
}

#[test]
fn fragments_take_the_path_of_their_flow() {
    let v4 = |port, number: u8, first: bool| {
        let mut packet = udp4(1, 2, 64, port);
        packet[5..8].copy_from_slice(&if first { [number, 0x20, 0] } else { [number, 0, 160] });
        packet
    };
    let v6 = |port, number: u8, first: bool| {
        let mut packet = udp6(1, 2, 64, port);
        (packet[5], packet[6]) = (16, 44);
        packet.splice(40..40, [17, 0, if first { 0 } else { 5 }, first.into(), 0, 0, 0, number]);
        packet
    };
    for (whole, fragment) in [udp4, udp6].into_iter().zip([v4, v6]) {
        let mut ingress = Ingress::new(64, detours(1));
        let a = ingress.send_packet(&mut whole(1, 2, 64, 1), 100);
        ingress.detours = detours(2);
        let b = ingress.send_packet(&mut whole(1, 2, 64, 2), 100);
        ingress.detours = detours(0);
        // Two datagrams are interleaved, and the end of a third overtakes its start.
        let order =
            [(1, 7, true), (2, 8, true), (99, 7, false), (99, 8, false), (99, 9, false), (2, 9, true)];
        let taken =
            order.map(|(port, number, first)| ingress.send_packet(&mut fragment(port, number, first), 100));
        assert_eq!((taken, a.1, b.1), ([a, b, a, b, b, b], PathId(1), PathId(2)));
    }
}

#[test]
fn forty_thousand_flows_are_all_remembered_and_their_later_packets_allocate_nothing() {
    let mut ingress = Ingress::new(Traffic::LIMIT, detours(1));
    let mut packets: Vec<_> = (0..40_000).map(packet).collect();
    packets.iter_mut().for_each(|packet| _ = ingress.send_packet(packet, 100));
    ingress.wait(MS * 200);
    ingress.detours = detours(2);
    let allocations = allocation_counter::measure(|| {
        assert!(packets.iter_mut().all(|packet| ingress.send_packet(packet, 100).1 == PathId(1)));
    });
    assert_eq!((allocations.count_total, ingress.traffic.totals().flow_overflows), (0, 0));
    assert!(ingress.traffic.flows(ingress.now).len() >= 39_998, "32 bits tell nearly all apart");
}

#[test]
fn an_egress_owns_up_to_blocks_that_it_has_no_room_for_and_frees_the_room_in_time() {
    let (mut host, mut bytes) = (Ingress::new(Traffic::LIMIT, None), packet(1));
    let mut report_on = |host: &mut Ingress, class| {
        let (id, mut room) = (BlockId { class, number: 0 }, [0; Stamp::SIZE]);
        let header = Header { options: Stamp { block: id, sent: 0 }.write(&mut room), ..Header::plain(DEST) };
        host.recorder.count_arrival(
            host.now,
            neap_packet::Arrived {
                ingress: DEST,
                header,
                packet: &IpPacket::parse(&mut bytes).unwrap(),
                fate: Fate::Delivered,
            },
        );
        host.recorder.flush();
        let reports = host.traffic.blocks.arrived.report(
            host.now,
            DEST,
            &[BlockQuery { id, sent: 1, is_overdue: true }],
        );
        (reports.blocks[0].delivered, reports.uncounted.map(|it| it.1))
    };
    assert!((0..1 << 15).all(|class| report_on(&mut host, class) == (1, None)));
    assert_eq!(report_on(&mut host, 1 << 15), (0, Some(Uncounted::NoRoom)));
    host.traffic.sweep(host.now + Span::secs(90));
    assert_eq!(report_on(&mut host, 1 << 15), (1, None));
}

#[test]
fn a_table_with_few_flows_is_small() {
    let memory = allocation_counter::measure(|| {
        let mut ingress = Ingress::new(Traffic::LIMIT, None);
        (0..50).for_each(|flow| ingress.stream(flow, 100, MS, 2));
    });
    assert!(memory.bytes_max < 200_000, "{memory:?}");
}

#[test]
fn a_flood_of_new_flows_evicts_no_heavy_flow_and_hides_no_new_one() {
    for newborn in [0, 1] {
        let (mut ingress, mut flood) = (Ingress::new(4096, detours(newborn)), 1 << 16..);
        for ms in 0..12_000 {
            assert_eq!(ingress.send(1, 1250), PathId(newborn));
            if ms >= 2000 {
                assert_eq!(ingress.send(2, 12_500), PathId(newborn));
            }
            flood.by_ref().take(50).for_each(|flow| _ = ingress.send(flow, 100));
            ingress.wait(MS);
            let sizes = ingress.traffic.sizes();
            assert!(sizes.0.max(sizes.1) <= 4096 + 512);
            if ms >= 2400 && ms % 100 == 0 {
                ingress.assert_rate(1, 1.25e6, 0.01);
                ingress.assert_rate(2, 1.25e7, 0.01);
            }
        }
        assert!(ingress.traffic.totals().flow_overflows > 500_000);
    }
}

#[test]
fn a_flow_that_overflowed_never_passes_for_new_and_new_ones_do_again_later() {
    let mut ingress = Ingress::new(4, detours(0));
    (10..15).for_each(|flow| ingress.stream(flow, 100, MS, 1));
    ingress.stream(1, 100, MS, 1);
    ingress.detours = detours(1);
    for _ in 0..30 {
        assert_eq!(ingress.send(1, 100), VECTOR);
        ingress.wait(Span::secs(1));
    }
    assert_eq!(ingress.flow(1).map(|flow| flow.path), Some(VECTOR));
    assert_eq!(ingress.send(2, 100), PathId(1));
}

#[test]
fn a_flood_that_the_table_cannot_hold_is_metered_whole_and_can_be_moved_in_part() {
    let (mut ingress, mut flood) = (Ingress::new(4096, None), 1 << 16..);
    // Each flow has one packet, and 1 MB of them come in a second. Returns the share that takes a detour.
    let mut run = |ingress: &mut Ingress, seconds: u32| {
        let mut detoured = 0;
        for _ in 0..1000 * seconds {
            detoured += flood.by_ref().take(10).filter(|&flow| ingress.send(flow, 100) != VECTOR).count();
            ingress.wait(MS);
        }
        detoured as f64 / f64::from(10_000 * seconds)
    };
    run(&mut ingress, 3);
    let flows = ingress.traffic.flows(ingress.now);
    let total: Rate = flows.iter().map(|flow| flow.rate).sum();
    assert!((0.95e6..1.05e6).contains(&total), "{total}");

    let mut left = 0.4 * total;
    let chosen = flows.iter().filter(|flow| flow.rate > 1e3).take_while(|flow| {
        left -= flow.rate;
        left > 0.0
    });
    let mut moved: Vec<_> = chosen.map(|flow| (flow.id, PathId(1))).collect();
    moved.sort_unstable();
    ingress.detours = Some(Detours { moved, ..detours(0).unwrap() });
    for _ in 0..8 {
        let share = run(&mut ingress, 3);
        assert!((0.34..0.44).contains(&share), "{share}");
    }
    let named = ingress.traffic.remembered_flows(ingress.now, |_, _| true);
    assert!(named.iter().all(|(flow, ..)| flow.rate < 1e3), "a bucket is not named after one of its flows");

    ingress.detours = detours(2);
    ingress.wait(Span::secs(11));
    assert_eq!((ingress.send(1, 100), ingress.traffic.sizes().0), (PathId(2), 0));
}

#[test]
fn threads_that_share_flows_lose_no_byte_while_the_table_grows_and_is_swept() {
    let traffic = Arc::<Traffic>::default();
    let send = || {
        let mut recorder = Recorder::new(traffic.clone());
        for number in 0..100_000 {
            recorder.count_sender(
                Time(0),
                LINK,
                NodeId((number % 10_000) as u16),
                DEST,
                (Priority::Normal, false),
                100,
            );
        }
        recorder.flush();
    };
    std::thread::scope(|scope| {
        let threads = [(); 4].map(|()| scope.spawn(send));
        while !threads.iter().all(|thread| thread.is_finished()) {
            traffic.sweep(Time(0));
        }
    });
    // A burst of 40 packets: the 39 after the first, over a tenth of a second.
    let senders = traffic.senders(Time(0), LINK);
    assert!(senders.len() == 10_000 && senders.iter().all(|sender| sender.rate == 39_000.0));
    assert_eq!(traffic.sizes(), (0, 10_000));
}

#[derive(Clone, Debug)]
enum Step {
    Send(u32),
    Wait(u64),
    /// Where new flows start, and the flows that are moved. Or no detours.
    Publish(Option<(u16, Vec<(u32, u16)>)>),
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        12 => (0_u32..30).prop_map(Step::Send),
        3 => prop_oneof![0_u64..300, 0_u64..6000].prop_map(Step::Wait),
        1 => proptest::option::weighted(0.9, (0_u16..3, vec((0_u32..30, 0_u16..4), 0..2))).prop_map(Step::Publish),
    ]
}

proptest! {
    #[test]
    fn paths_are_those_of_a_model_that_never_forgets(small: bool, steps in vec(step(), 0..400)) {
        let mut ingress = Ingress::new(if small { 16 } else { 64 }, None);
        let mut model = BTreeMap::<u32, (Time, PathId)>::new();
        let mut taken = BTreeSet::<(u32, PathId)>::new();
        // When the route last had no detours.
        let mut withdrawn = None;
        for step in steps {
            withdrawn = if ingress.detours.is_none() { Some(ingress.now) } else { withdrawn };
            match step {
                Step::Wait(ms) => ingress.wait(MS * ms),
                Step::Publish(change) => {
                    ingress.wait(Span::ZERO);
                    ingress.detours = change.map(|(newborn, moved)| {
                        // A flow that a full table lacks can be neither seen nor moved by itself.
                        let seen = moved.iter().filter(|(flow, _)| ingress.flow(*flow).is_some());
                        let moved = seen.map(|&(flow, path)| (id(flow), PathId(path))).collect();
                        Detours { moved, ..detours(newborn).unwrap() }
                    });
                }
                Step::Send(flow) => {
                    let by_table = |last: Option<PathId>| ingress.detours.as_ref().map_or(VECTOR, |it| {
                        it.path_of(id(flow), last.unwrap_or(it.newborn(Priority::Normal))).0
                    });
                    let silence = model.get(&flow).map_or(Span::secs(99), |last| ingress.now - last.0);
                    let mut allowed = Vec::new();
                    if silence < FORGET_AFTER + Traffic::SWEEP_EVERY {
                        allowed.push(by_table(Some(model[&flow].1)));
                        // Another flow may have taken its bucket to the vector meanwhile.
                        allowed.extend((small && withdrawn >= Some(model[&flow].0)).then_some(VECTOR));
                    }
                    if silence >= FORGET_AFTER {
                        allowed.push(by_table(None));
                        let shares_bucket = |other: u32| small && id(other).0 % 64 == id(flow).0 % 64;
                        allowed.extend(taken.iter().filter(|it| shares_bucket(it.0)).map(|it| by_table(Some(it.1))));
                    }
                    let path = ingress.send(flow, 20_000);
                    prop_assert!(allowed.contains(&path), "{path:?} is not in {allowed:?}");
                    model.insert(flow, (ingress.now, path));
                    taken.insert((flow, path));
                }
            }
        }
    }

    #[test]
    fn a_rate_is_that_of_a_log_of_packets_over_some_recent_window(
        packets in vec((prop_oneof![1_u64..40, 1_u64..200], 50_usize..9000), 40..300),
    ) {
        let (mut ingress, mut log) = (Ingress::new(64, None), Vec::new());
        for (gap, bytes) in packets {
            ingress.stream(1, bytes, MS * gap, 1);
            log.push((ingress.now, bytes));
        }
        let (rate, now) = (ingress.flow(1).unwrap().rate, ingress.now);
        let since = |start: Time| log.iter().filter(|it| it.0 > start).map(|it| it.1 as f64).sum::<f64>() / (now - start).as_secs();
        let starts = log.iter().map(|it| it.0);
        let mut recent = starts.filter(|&at| at == log[0].0 || now - at >= MS * 500).filter(|&at| now - at <= MS * 1400);
        prop_assert!(recent.any(|start| (since(start) / rate - 1.0).abs() < 1e-9), "{rate}");
    }
}

#[test]
fn short_calls_fill_a_path_to_its_quota_and_each_keeps_to_one_path() {
    const LANES: u32 = 20;
    for packets_each in [1, 5, 30, 150] {
        let mut ingress = Ingress::new(1 << 16, with_quota(400_000, 0));
        let (mut paths, mut direct) = (BTreeMap::new(), [0; 40]);
        // That is 700 kB a second.
        for nth in 0..20_000 {
            let lane = nth % LANES;
            let call = (nth / LANES + lane * packets_each / LANES) / packets_each * LANES + lane;
            ingress.wait(MS * 2);
            let path = ingress.send(call, 1400);
            assert_eq!(*paths.entry(call).or_insert(path), path);
            direct[nth as usize / 500] += 1400 * usize::from(path == VECTOR);
        }
        let within = |bytes: &usize| (280_000..480_000).contains(bytes);
        assert!(direct[8..].iter().all(within), "calls of {packets_each} packets: {direct:?}");
    }
}

#[test]
fn flows_that_have_ended_are_summed_by_path_until_they_are_forgotten() {
    let mut ingress = Ingress::new(1 << 16, detours(1));
    ingress.send(1, 100);
    ingress.stream(2, 1000, MS * 10, 50);
    let at = ingress.now;
    ingress.stream(3, 1000, MS * 10, 100);
    let ended = neap_core::Ended { dest: DEST, path: PathId(1), flows: 2, rate: 100_100.0, at, paused: None };
    assert_eq!(ingress.traffic.ended(ingress.now), [ended]);
    ingress.wait(Span::secs(11));
    assert_eq!(ingress.traffic.ended(ingress.now), []);
}

#[test]
fn calls_that_start_together_stop_at_the_quota() {
    for apart_ms in [0, 2, 10, 35] {
        // The quota is for ten of the twenty calls, which each send 1,400 bytes every 40 ms.
        let mut ingress = Ingress::new(1 << 16, with_quota(350_000, 35_000));
        let mut direct = BTreeMap::new();
        for ms in 0..1000 {
            ingress.wait(MS);
            for call in (0..20).filter(|call| ms >= call * apart_ms && (ms - call * apart_ms) % 40 == 0) {
                direct.insert(call, ingress.send(call, 1400) == VECTOR);
            }
        }
        let direct = direct.values().filter(|&&it| it).count();
        assert!((7..=11).contains(&direct), "{direct} calls, {apart_ms} ms apart");
    }
}

#[test]
fn a_path_that_returns_to_the_list_of_quotas_is_as_full_as_it_was() {
    let mut ingress = Ingress::new(1 << 16, detours(0).map(|it| Detours { metered: vec![VECTOR], ..it }));
    ingress.stream(1, 1000, MS * 10, 100);
    ingress.detours = with_quota(50_000, 0);
    assert_eq!(ingress.send(2, 1000), PathId(1));
}
