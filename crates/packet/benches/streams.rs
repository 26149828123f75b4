//! What counting a packet from end to end costs at its ingress and at its egress.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use neap_core::{BlockId, NodeId, Time};
use neap_packet::{Dissection, Fate, Header, IpPacket, Recorder, Stamp, Traffic};

const PACKETS: u32 = 4_000_000;
const BATCH: u32 = 64;
/// IPv4 and UDP, with the right checksums for 200 zeros.
const HEADERS: [u8; 28] =
    [69, 0, 0, 228, 0, 0, 0, 0, 64, 17, 102, 7, 10, 0, 0, 1, 10, 0, 0, 2, 0, 1, 0, 2, 0, 208, 234, 72];

/// Nanoseconds for each packet, at a million packets a second that go to or come from so many `nodes` in turn.
fn cost(traffic: &Arc<Traffic>, thread: u8, nodes: u32, is_egress: bool) -> f64 {
    let (mut recorder, mut bytes) = (Recorder::new(traffic.clone()), [&HEADERS[..], &[0; 200]].concat());
    // Each thread has its own flow. The two addresses change by opposite amounts, which keeps the checksums.
    (bytes[12], bytes[16]) = (bytes[12] + thread, bytes[16] - thread);
    let packet = IpPacket::parse(&mut bytes).unwrap();
    let mut placed = recorder.place(Time(0), NodeId(1), &Dissection::of(&packet), <_>::default(), None);
    let (header, start) = (Header::plain(NodeId(1)), Instant::now());
    for number in 0..PACKETS {
        let (now, packet) = (Time((number - number % BATCH).into()), black_box(&packet));
        placed.dest = NodeId((number & (nodes - 1)) as u16);
        if is_egress {
            let (block, mut room) = (BlockId { class: 0, number: (now.0 >> 21) as u16 }, [0; Stamp::SIZE]);
            let header =
                Header { options: Stamp { block, sent: now.0 as u32 / 32 }.write(&mut room), ..header };
            recorder.count_arrival(
                now,
                neap_packet::Arrived { ingress: placed.dest, header, packet, fate: Fate::Delivered },
            );
        } else {
            black_box(recorder.count_departure(now, &placed, neap_packet::Tenancy::NONE, packet));
        }
        if number % BATCH == 0 {
            recorder.flush();
        }
    }
    start.elapsed().as_secs_f64() * 1e9 / f64::from(PACKETS)
}

fn main() {
    println!("{:>8} {:>8} {:>10} {:>10}", "paths", "threads", "ingress ns", "egress ns");
    for (nodes, threads) in [1, 16, 1024].into_iter().flat_map(|nodes| [(nodes, 1), (nodes, 3)]) {
        let [ingress, egress] = [false, true].map(|is_egress| {
            let traffic = &Arc::default();
            std::thread::scope(|scope| {
                let all: Vec<_> = (0..threads)
                    .map(|thread| scope.spawn(move || cost(traffic, thread, nodes, is_egress)))
                    .collect();
                all.into_iter().map(|thread| thread.join().unwrap()).fold(0.0, f64::max)
            })
        });
        println!("{nodes:>8} {threads:>8} {ingress:>10.1} {egress:>10.1}");
    }
}
