//! The two ends of each bulk flow.

use std::io::{Read, Write};
use std::net::{Ipv6Addr, SocketAddrV6, TcpListener};
use std::time::Duration;

use anyhow::Result;
use neap_scenario::{Flow, MILLISECOND, Nanos, SECOND};
use socket2::{Domain, Socket, Type};

use super::bulk::PORTS;
use super::findings::Finding;
use super::hosts;
use super::lab::Lab;
use super::threads::spawn;

const CHUNK: usize = 64 << 10;
const POLL: Duration = Duration::from_millis(100);

/// Starts this part's senders and receivers, which last until the lab's process ends.
pub fn start(lab: &'static Lab, zero: Nanos) -> Result<()> {
    for (&index, port) in lab.bulk.0.iter().zip(PORTS) {
        let flow = &lab.scenario.flows[index];
        if lab.division.is_here(flow.to) {
            let listen = || Ok(TcpListener::bind((Ipv6Addr::UNSPECIFIED, port))?);
            let listener = lab.hosts[flow.to].namespace.within(listen)?;
            spawn("bulk-in", move || receive(lab, index as u32, &listener));
        }
        if lab.division.is_here(flow.from) {
            start_sender(lab, flow, SocketAddrV6::new(hosts::ends(&lab.scenario, flow)[1], port, 0, 0), zero);
        }
    }
    Ok(())
}

fn start_sender(lab: &'static Lab, flow: &'static Flow, server: SocketAddrV6, zero: Nanos) {
    spawn("bulk-out", move || {
        let stop = zero + flow.stop.min(lab.scenario.duration);
        lab.clock.sleep_until(zero + flow.start);
        // Like a real replica, it connects again after any failure.
        while lab.clock.now() < stop {
            if send(lab, flow, server, stop).is_err() {
                std::thread::sleep(POLL);
            }
        }
    });
}

fn send(lab: &Lab, flow: &Flow, server: SocketAddrV6, stop: Nanos) -> Result<()> {
    let mut socket =
        lab.hosts[flow.from].namespace.within(|| Ok(Socket::new(Domain::IPV6, Type::STREAM, None)?))?;
    socket.bind(&SocketAddrV6::new(hosts::ends(&lab.scenario, flow)[0], 0, 0, 0).into())?;
    socket.connect_timeout(&server.into(), Duration::from_secs(3))?;
    socket.set_write_timeout(Some(POLL))?;
    // What is still unsent when the flow stops is thrown away.
    socket.set_linger(Some(Duration::ZERO))?;
    let ns_per_byte = 8e9 / flow.rate_bps;
    let chunk = vec![0; ((10.0 * MILLISECOND as f64 / ns_per_byte) as usize).clamp(1, CHUNK)];
    let mut allowed_at = lab.clock.now();
    while lab.clock.now() < stop {
        let written = match socket.write(&chunk) {
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => 0,
            other => other?,
        };
        // Time spent blocked earns only a little credit.
        let earliest = lab.clock.now().saturating_sub(10 * MILLISECOND);
        allowed_at = allowed_at.max(earliest) + (written as f64 * ns_per_byte) as Nanos;
        lab.clock.sleep_until(allowed_at.min(stop));
    }
    Ok(())
}

fn receive(lab: &'static Lab, flow: u32, listener: &TcpListener) {
    // Each connection has a thread, because one that its sender has abandoned may never be heard of again.
    for mut connection in listener.incoming().flatten() {
        spawn("bulk-in", move || {
            let mut buffer = vec![0; CHUNK];
            let (mut bytes, mut since) = (0, lab.clock.now());
            loop {
                let read = connection.read(&mut buffer).unwrap_or(0);
                bytes += read as u64;
                let now = lab.clock.now();
                if read == 0 || now >= since + SECOND / 20 {
                    lab.inbox.post(now, Finding::BulkBytes { flow, bytes });
                    (bytes, since) = (0, now);
                }
                if read == 0 {
                    break;
                }
            }
        });
    }
}
