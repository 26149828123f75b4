//! What classes and the table of flows and senders cost a packet, and the control thread: `cargo bench --bench traffic`.

#[allow(dead_code)]
#[path = "../tests/common/mod.rs"]
mod common;

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use neap_core::{Detours, LinkId, NodeId, PathId, Priority, Time};
use neap_packet::{Class, Dissection, IpPacket, Match, Recorder, Tenancy, Traffic};

const PACKETS: usize = 4_000_000;
const BATCH: usize = 64;

/// Sends packets of `flows` in turn. Gives the nanoseconds for each.
fn send(traffic: &Arc<Traffic>, flows: usize, detours: Option<&Detours>) -> f64 {
    let (mut recorder, mut bytes) = (Recorder::new(traffic.clone()), common::udp4(1, 2, 64, 0));
    let start = Instant::now();
    for number in 0..PACKETS {
        let (now, flow) = (Time(number as u64), (number % flows) as u32);
        bytes[20..24].copy_from_slice(&flow.to_be_bytes());
        let (packet, dest) = (IpPacket::parse(&mut bytes).unwrap(), NodeId((flow % 900) as u16));
        let packet = Dissection::of(&packet);
        let class = recorder.classify(&packet, Tenancy::NONE);
        let placed = black_box(recorder.place(now, dest, &packet, (class, <_>::default()), detours));
        recorder.count_flow(now, placed, &packet, 1000);
        recorder.count_sender(now, LinkId(0), NodeId(1), dest, (Priority::Normal, false), 1000);
        if number % BATCH == 0 {
            recorder.flush();
        }
    }
    start.elapsed().as_secs_f64() * 1e9 / PACKETS as f64
}

/// A thousand classes, each with ports and a prefix of its own.
fn classes() -> Vec<Class> {
    let class = |nth: u16| {
        let ports = Some(vec![1000 + 20 * nth..=1009 + 20 * nth]);
        let from = Some(vec![format!("10.{}.{}.0/24", nth / 100, nth % 100 * 2).parse().unwrap()]);
        let matches = vec![Match { ports, to: from.clone(), from, ..Match::default() }];
        Class { name: nth.to_string(), matches, priority: Priority::High, protect: false, metered: None }
    };
    (0..1000).map(class).collect()
}

fn main() {
    let detours = Detours {
        paths: vec![(PathId(1), vec![LinkId(1)])],
        births: neap_core::ByPriority::from_fn(|_| neap_core::Births {
            paths: vec![(PathId(1), None)],
            expected: 0,
        }),
        ..Detours::default()
    };
    println!(
        "{:>8} {:>8} {:>10} {:>13} {:>13} {:>9}",
        "flows", "threads", "ns/packet", "with detours", "with classes", "sweep ms"
    );
    for (flows, threads) in [1, 100, 40_000, PACKETS].into_iter().flat_map(|flows| [(flows, 1), (flows, 4)]) {
        let cases = [(None, vec![]), (Some(&detours), vec![]), (None, classes())];
        let [(plain, sweep), (detoured, _), (classified, _)] = cases.map(|(detours, classes)| {
            let traffic = Arc::new(Traffic::default());
            traffic.classes.configure(&classes);
            let cost = std::thread::scope(|scope| {
                let all: Vec<_> =
                    (0..threads).map(|_| scope.spawn(|| send(&traffic, flows, detours))).collect();
                all.into_iter().map(|thread| thread.join().unwrap()).fold(0.0, f64::max)
            });
            let start = Instant::now();
            traffic.sweep(Time(PACKETS as u64));
            (cost, start.elapsed().as_secs_f64() * 1e3)
        });
        println!("{flows:>8} {threads:>8} {plain:>10.1} {detoured:>13.1} {classified:>13.1} {sweep:>9.2}");
    }
}
