//! Sends and receives the UDP traffic: flows, probes of their paths, tracers, and beacons under the overlay.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, SockRef, Socket, Type};

use super::shared::{Watch, prepare};
use crate::payload::{
    Label, SMALLEST_BYTES, TRACER_MARK, TRACER_NODES, TRACER_SLOT, TTL, tracer_bytes, tracer_destination,
};
use crate::record::Event;
use crate::time::{Micros, SECOND};

/// A relay answers only 100 probes a second, and this keeps a few hundred flows through it under that.
const PROBE_PERIOD: Micros = 4 * SECOND;
const PROBE_HOPS: usize = 12;
const BEACON_PERIOD: Micros = SECOND / 10;
/// Tracers leave this far into their slot, so that a slow clock elsewhere does not put them in the last.
const TRACER_OFFSET: Micros = 60_000;
const TRACER_FLOW: u32 = u32::MAX;
/// With each beacon, a small packet with the tracers' mark goes to the neighbour through the overlay. It shows that
/// nothing takes marks off that tunnel just then.
const MARK_FLOW: u32 = u32::MAX - 1;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    Data { flow: usize, socket: usize },
    Probes { flow: usize, socket: usize },
    Tracer,
    Beacons,
}

/// The address need not exist, as it goes whenever the daemon does.
fn sender(address: Ipv4Addr) -> Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None).context("each flow needs a file descriptor")?;
    socket.set_freebind_v4(true)?;
    socket.set_nonblocking(true)?;
    socket.set_ttl_v4(TTL.into())?;
    socket.bind(&SocketAddrV4::new(address, 0).into())?;
    Ok(socket.into())
}

pub fn start(watch: &Arc<Watch>) -> Result<()> {
    let port = watch.plan.settings.port;
    let socket =
        UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port)).with_context(|| format!("UDP port {port}"))?;
    prepare(&socket)?;
    setsockopt(&socket, sockopt::Ipv4RecvTtl, &true)?;
    watch.spawn(move |watch| receive(watch, &socket));
    watch.spawn(|watch| send(watch));
    Ok(())
}

fn send(watch: &Watch) -> Result<()> {
    let (plan, me) = (&watch.plan, watch.me);
    let (tracers, beacons) = (sender(plan.nodes[me].overlay)?, sender(plan.nodes[me].underlay)?);
    SockRef::from(&tracers).set_tos_v4(TRACER_MARK.into())?;
    let start = watch.now();
    let mut jobs = BinaryHeap::from([Reverse((start, Job::Beacons, BEACON_PERIOD))]);
    if me < TRACER_NODES && plan.nodes.len() > 1 {
        jobs.push(Reverse((
            (start / TRACER_SLOT + 1) * TRACER_SLOT + TRACER_OFFSET,
            Job::Tracer,
            TRACER_SLOT,
        )));
    }
    let mut sockets = vec![];
    for (flow, spec) in plan.flows.iter().enumerate().filter(|(_, spec)| spec.from == me) {
        let socket = sockets.len();
        sockets.push(sender(plan.nodes[me].overlay)?);
        for (job, period) in
            [(Job::Data { flow, socket }, spec.period), (Job::Probes { flow, socket }, PROBE_PERIOD)]
        {
            // Multiples of the golden ratio spread the flows evenly over a period.
            let phase = (flow as f64 * 0.618_034).fract() * period as f64;
            jobs.push(Reverse((start + phase as Micros, job, period)));
        }
    }
    // A refused packet is a lost packet, and the record shows it as one.
    let post = |socket: &UdpSocket, payload: &[u8], to| _ = socket.send_to(payload, (to, plan.settings.port));
    let mut sent = 0;
    while let Some(Reverse((due, job, period))) = jobs.pop() {
        std::thread::sleep(Duration::from_micros((due - watch.now()).max(0) as u64));
        sent = watch.now().max(sent + 1);
        match job {
            Job::Data { flow, socket } => {
                let spec = plan.flows[flow];
                for _ in 0..spec.burst {
                    sent += 1;
                    watch.note(sent, Event::Sent { flow });
                    let payload = Label { flow: flow as u32, sent, ttl: TTL }.payload(spec.bytes);
                    post(&sockets[socket], &payload, plan.nodes[spec.to].overlay);
                }
            }
            Job::Probes { flow, socket } => {
                for ttl in 1..=plan.nodes.len().min(PROBE_HOPS) as u8 {
                    sockets[socket].set_ttl(ttl.into())?;
                    let payload = Label { flow: flow as u32, sent, ttl }.payload(SMALLEST_BYTES);
                    post(&sockets[socket], &payload, plan.nodes[plan.flows[flow].to].overlay);
                }
                sockets[socket].set_ttl(TTL.into())?;
            }
            Job::Tracer if sent - due < TRACER_OFFSET => {
                let to = tracer_destination(me, due, plan.nodes.len());
                let payload = Label { flow: TRACER_FLOW, sent, ttl: TTL }.payload(tracer_bytes(me));
                post(&tracers, &payload, plan.nodes[to].overlay);
            }
            Job::Tracer => {}
            Job::Beacons => {
                for node in plan.neighbours(me) {
                    post(&beacons, &watch.now().to_be_bytes(), plan.nodes[node].underlay);
                    let payload = Label { flow: MARK_FLOW, sent, ttl: TTL }.payload(SMALLEST_BYTES);
                    post(&tracers, &payload, plan.nodes[node].overlay);
                }
            }
        }
        // Turns that were missed in a pause are not made up.
        jobs.push(Reverse((due + period * (1 + (sent - due).max(0) / period), job, period)));
    }
    Ok(())
}

fn receive(watch: &Watch, socket: &UdpSocket) -> Result<()> {
    let (plan, mut buffer) = (&watch.plan, vec![0; 1 << 16]);
    loop {
        let packet = watch.receive(socket, &mut buffer)?;
        let source = packet.from.and_then(|from| Some(from.as_sockaddr_in()?.ip()));
        let Some(from) =
            plan.nodes.iter().position(|n| source == Some(n.overlay) || source == Some(n.underlay))
        else {
            continue;
        };
        let event = match (packet.bytes.try_into(), Label::verify(packet.bytes)) {
            (Ok(sent), _) if source == Some(plan.nodes[from].underlay) => {
                Event::Beacon { from, sent: Micros::from_be_bytes(sent) }
            }
            (_, None) => Event::Corrupt { what: format!("a datagram from {}", plan.nodes[from].name) },
            (_, Some(Label { flow: TRACER_FLOW, sent, .. })) => Event::TracerArrived { source: from, sent },
            (_, Some(Label { flow: MARK_FLOW, .. })) => continue,
            (_, Some(Label { flow, sent, ttl: TTL })) => {
                Event::Got { flow: flow as usize, sent, relays: TTL.wrapping_sub(packet.ttl) }
            }
            (_, Some(Label { flow, sent, ttl })) if packet.ttl == 1 => {
                Event::Hop { flow: flow as usize, sent, ttl, node: watch.me }
            }
            _ => continue,
        };
        watch.note(packet.at, event);
    }
}
