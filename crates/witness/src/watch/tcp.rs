//! TCP streams of numbered blocks, each of which the receiver checks.

use std::io::{self, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddrV4, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};

use super::shared::Watch;
use crate::payload::{IP_UDP_BYTES, Label, TTL};
use crate::record::Event;

const BLOCK_BYTES: usize = 16_384;
/// Keeps every segment smaller than a tracer.
const MSS: u32 = 536;
const PATIENCE: Duration = Duration::from_secs(30);

fn block(stream: usize, number: i64) -> Vec<u8> {
    Label { flow: stream as u32, sent: number, ttl: TTL }.payload(BLOCK_BYTES + IP_UDP_BYTES)
}

pub fn start(watch: &Arc<Watch>) -> Result<()> {
    let port = watch.plan.settings.port;
    let listener =
        TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).with_context(|| format!("TCP port {port}"))?;
    watch.spawn(move |watch| {
        loop {
            let (socket, from) = listener.accept()?;
            if watch.plan.nodes.iter().any(|node| node.overlay == from.ip()) {
                socket.set_read_timeout(Some(PATIENCE))?;
                watch.spawn(|watch| {
                    verify(BufReader::new(socket), |event| watch.note(watch.now(), event));
                    Ok(())
                });
            }
        }
    });
    for stream in (0..watch.plan.streams.len()).filter(|&stream| watch.plan.streams[stream].from == watch.me)
    {
        watch.spawn(move |watch| {
            loop {
                // Faults end connections, and the load must come back after them.
                _ = send(watch, stream);
                std::thread::sleep(Duration::from_millis(500));
            }
        });
    }
    Ok(())
}

fn send(watch: &Watch, stream: usize) -> io::Result<()> {
    let (plan, spec) = (&watch.plan, &watch.plan.streams[stream]);
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_tcp_mss(MSS)?;
    // Without this a long backoff would bring the load back at a time that no fault explains.
    socket.set_tcp_user_timeout(Some(Duration::from_secs(4)))?;
    socket.bind(&SocketAddrV4::new(plan.nodes[spec.from].overlay, 0).into())?;
    let to = SocketAddrV4::new(plan.nodes[spec.to].overlay, plan.settings.port);
    socket.connect_timeout(&to.into(), Duration::from_secs(2))?;
    let mut socket = TcpStream::from(socket);
    for number in 0.. {
        socket.write_all(&block(stream, number))?;
        std::thread::sleep(Duration::from_secs_f64(BLOCK_BYTES as f64 * 8e-6 / spec.mbit));
    }
    Ok(())
}

fn verify(mut socket: impl Read, mut note: impl FnMut(Event)) {
    let (mut buffer, mut number) = (vec![0; BLOCK_BYTES], 0);
    while socket.read_exact(&mut buffer).is_ok() {
        match Label::verify(&buffer).filter(|label| label.sent == number) {
            Some(label) => note(Event::Streamed { stream: label.flow as usize, bytes: BLOCK_BYTES }),
            None => return note(Event::Corrupt { what: format!("block {number} of a TCP stream") }),
        }
        number += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_block_is_corruption() {
        let mut events = vec![];
        verify(&[block(3, 0), block(3, 2)].concat()[..], |event| events.push(event));
        assert!(matches!(events[..], [Event::Streamed { stream: 3, .. }, Event::Corrupt { .. }]));
    }
}
