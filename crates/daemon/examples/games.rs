//! One host's part in a crowd of games, for `scripts/bench-forwarding`: it sends small UDP packets over many flows at a
//! set rate, and counts those that other hosts send it.
//!
//! Each packet is a system call of its own and of another flow than the last, so no offload helps at the ends.
//! It prints how many it sent, how many it received, and how many of those came after a later one of their flow.

use std::collections::HashMap;
use std::net::{Ipv4Addr, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use nix::sys::socket::{setsockopt, sockopt};

const PORT: u16 = 5300;
const FLOWS: usize = 500;
/// IPv4's and UDP's.
const HEADERS: usize = 28;
/// The time for the other hosts to start, and for the last packets to arrive.
const MARGIN: Duration = Duration::from_millis(300);
/// Both threads sleep by the clock, so that no packet pays for waking one.
const NAP: Duration = Duration::from_micros(50);

#[derive(Parser)]
struct Arguments {
    /// Packets a second.
    #[arg(long)]
    rate: f64,
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    /// The IP packets' sizes are spread evenly from this to `--largest`.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(36..))]
    smallest: u16,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(..=1280))]
    largest: u16,
    /// The hosts to share the flows among. With none, it only receives.
    to: Vec<Ipv4Addr>,
}

fn send(arguments: &Arguments) -> Result<u64> {
    let connect = |&host: &Ipv4Addr| {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        socket.connect((host, PORT)).map(|()| socket)
    };
    let flows: Vec<_> = arguments.to.iter().cycle().take(FLOWS).map(connect).collect::<Result<_, _>>()?;
    let sizes = u64::from(arguments.largest.saturating_sub(arguments.smallest)) + 1;
    thread::sleep(MARGIN);
    let (start, mut sent, mut payload) = (Instant::now(), 0_u64, [0; 1280]);
    for flow in flows.iter().cycle() {
        while sent as f64 > arguments.rate * start.elapsed().as_secs_f64() {
            thread::sleep(NAP);
        }
        if start.elapsed().as_secs_f64() >= arguments.seconds {
            break;
        }
        let size = usize::from(arguments.smallest) + (sent.pow(2) % 1_000_003 % sizes) as usize;
        payload[..8].copy_from_slice(&sent.to_be_bytes());
        // A packet that the host refuses counts as lost.
        let _ = flow.send(&payload[..size - HEADERS]);
        sent += 1;
    }
    Ok(sent)
}

fn receive(socket: &UdpSocket, until: Instant) -> (u64, u64) {
    let (mut latest, mut received, mut late) = (HashMap::new(), 0, 0);
    while Instant::now() < until {
        let mut number = [0; 8];
        let Ok((_, flow)) = socket.recv_from(&mut number) else {
            thread::sleep(NAP);
            continue;
        };
        received += 1;
        late += u64::from(latest.insert(flow, number) > Some(number));
    }
    (received, late)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, PORT))?;
    setsockopt(&socket, sockopt::RcvBufForce, &(32 << 20))?;
    socket.set_nonblocking(true)?;
    let until = Instant::now() + Duration::from_secs_f64(arguments.seconds) + 2 * MARGIN;
    let receiver = thread::spawn(move || receive(&socket, until));
    let sent = send(&arguments)?;
    let (received, late) = receiver.join().expect("receiving does not panic");
    println!("{sent} {received} {late}");
    Ok(())
}
