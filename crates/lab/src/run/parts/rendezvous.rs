//! The parts find each other, and make sure that they were asked to play the same run.
//!
//! This comes before the sandbox, which has no way out to the network, and so it must start no thread.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs, UdpSocket};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use nix::sys::socket::{setsockopt, sockopt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{FIRST, PartIx, name};
use crate::run::threads::tell;
use crate::trial::number_within;

const RETRY: Duration = Duration::from_millis(20);
/// How long a caller has to say who it is, and how long others may still come to hear of a disagreement.
const COURTESY: Duration = Duration::from_secs(2);
const SOCKET_BUFFER: usize = 32 << 20;
/// A greeting or a welcome is far shorter.
const LONGEST_MESSAGE: u32 = 1 << 20;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Spread the run over these machines. Start the same command on each, with its own --part
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "part")]
    machines: Vec<String>,
    /// This machine's place in --machines, from 1
    #[arg(long, value_name = "N", requires = "machines")]
    part: Option<usize>,
    /// Wait this many seconds for the other machines
    #[arg(long, value_name = "S", default_value_t = 60.0, value_parser = |text: &str| number_within(text, 0.1, 3600.0))]
    wait: f64,
}

/// What all parts must agree on: a name that the user knows, and its value.
pub type Terms = Vec<(String, String)>;

#[derive(Serialize, Deserialize)]
struct Greeting {
    terms: Terms,
    part: PartIx,
    cores: usize,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Welcome {
    /// Each part's cores.
    pub cores: Vec<usize>,
    /// Tells this run's datagrams from those of an earlier one.
    pub run: u64,
}

pub struct Rendezvous {
    pub me: PartIx,
    pub machines: Vec<String>,
    pub addresses: Vec<SocketAddr>,
    pub welcome: Welcome,
    /// The first part has a connection to each of the others, and they have one to it.
    pub connections: Vec<(PartIx, TcpStream)>,
    pub socket: Option<UdpSocket>,
}

/// Returns when every part has come, and agrees.
pub fn meet(options: &Options, mut terms: Terms, cores: usize) -> Result<Rendezvous> {
    let machines = options.machines.clone();
    let run = SystemTime::UNIX_EPOCH.elapsed()?.as_nanos() as u64;
    let welcome = Welcome { cores: vec![cores], run };
    let mut rendezvous = Rendezvous {
        me: FIRST,
        machines,
        addresses: Vec::new(),
        welcome,
        connections: Vec::new(),
        socket: None,
    };
    let Some(part) = options.part else { return Ok(rendezvous) };
    let count = rendezvous.machines.len();
    ensure!((1..=count).contains(&part), "--part: use a place in --machines, from 1 to {count}");
    rendezvous.me = part - 1;
    for machine in &rendezvous.machines {
        let address = machine.to_socket_addrs().map(|mut found| found.next());
        let advice = || format!("--machines: cannot find {machine:?}; write each machine as HOST:PORT");
        let address = address.with_context(advice)?.with_context(advice)?;
        ensure!(!rendezvous.addresses.contains(&address), "--machines: {address} is listed twice");
        rendezvous.addresses.push(address);
    }
    let mut own = rendezvous.addresses[rendezvous.me];
    // Many a machine knows its own name as a loopback address, at which no other could reach it.
    let elsewhere = rendezvous.addresses.iter().find(|address| !address.ip().is_loopback());
    if let Some(other) = elsewhere.filter(|_| own.ip().is_loopback()) {
        own.set_ip(if other.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() });
    }
    let unusable =
        || format!("--machines: cannot listen on {own}; is this part {part}, and is the port free?");
    let socket = UdpSocket::bind(own).with_context(unusable)?;
    // Only root may pass the system's limit.
    setsockopt(&socket, sockopt::RcvBufForce, &SOCKET_BUFFER)
        .or_else(|_| setsockopt(&socket, sockopt::RcvBuf, &SOCKET_BUFFER))?;
    setsockopt(&socket, sockopt::SndBufForce, &SOCKET_BUFFER)
        .or_else(|_| setsockopt(&socket, sockopt::SndBuf, &SOCKET_BUFFER))?;
    rendezvous.socket = Some(socket);

    terms.insert(0, ("the number of --machines".into(), count.to_string()));
    let wait = Duration::from_secs_f64(options.wait);
    tell(format!("part {part} of {count}: waiting for the others"));
    if rendezvous.me == FIRST {
        rendezvous.host(&TcpListener::bind(own).with_context(unusable)?, &terms, wait)?;
    } else {
        rendezvous.call(&Greeting { terms, part: rendezvous.me, cores }, wait)?;
    }
    Ok(rendezvous)
}

impl Rendezvous {
    fn host(&mut self, listener: &TcpListener, terms: &Terms, wait: Duration) -> Result<()> {
        listener.set_nonblocking(true)?;
        self.welcome.cores.resize(self.machines.len(), 0);
        let mut deadline = Instant::now() + wait;
        let mut complaint = None;
        while self.connections.len() + 1 < self.machines.len() && Instant::now() < deadline {
            let Ok((mut connection, _)) = listener.accept() else {
                sleep(RETRY);
                continue;
            };
            connection.set_read_timeout(Some(COURTESY))?;
            // Whatever else finds the port is no part.
            let Ok(greeting) = receive::<Greeting>(&mut connection, LONGEST_MESSAGE) else { continue };
            match self.objection(terms, &greeting) {
                None => self.welcome.cores[greeting.part] = greeting.cores,
                Some(objection) => {
                    complaint.get_or_insert(objection);
                    deadline = deadline.min(Instant::now() + COURTESY);
                }
            }
            self.connections.push((greeting.part, connection));
        }
        let absent = (0..self.machines.len()).filter(|&part| self.welcome.cores[part] == 0);
        let absent = absent.map(|part| name(&self.machines, part)).collect::<Vec<_>>().join(", ");
        let answer = match complaint {
            Some(complaint) => Err(complaint),
            None if absent.is_empty() => Ok(self.welcome.clone()),
            None => Err(format!("{absent} did not come within {wait:?}; start every part, or raise --wait")),
        };
        for (_, connection) in &mut self.connections {
            // The coordinator will notice a part that has gone since.
            _ = send(connection, &answer);
        }
        answer.map(drop).map_err(anyhow::Error::msg)
    }

    fn objection(&self, terms: &Terms, greeting: &Greeting) -> Option<String> {
        let part = greeting.part.saturating_add(1);
        if let Some(((what, ours), (_, theirs))) = terms.iter().zip(&greeting.terms).find(|(a, b)| a != b) {
            return Some(format!(
                "the parts disagree on {what}: part 1 has {ours}, and part {part} has {theirs}; \
                 start the same command on every machine"
            ));
        }
        let taken = self.welcome.cores.get(greeting.part) != Some(&0);
        taken.then(|| format!("two machines claim to be part {part}; give each its own --part"))
    }

    fn call(&mut self, greeting: &Greeting, wait: Duration) -> Result<()> {
        let (first, deadline) = (name(&self.machines, FIRST), Instant::now() + wait);
        let mut connection = loop {
            match TcpStream::connect_timeout(&self.addresses[FIRST], COURTESY) {
                Ok(connection) => break connection,
                Err(error) => ensure!(
                    Instant::now() < deadline,
                    "{first} did not come within {wait:?} ({error}); start every part, or raise --wait"
                ),
            }
            sleep(RETRY);
        };
        connection.set_read_timeout(Some(wait + 2 * COURTESY))?;
        let answer: Result<Welcome, String> = send(&mut connection, greeting)
            .and_then(|()| receive(&mut connection, LONGEST_MESSAGE))
            .with_context(|| format!("{first} did not say whether all parts have come"))?;
        self.welcome = answer.map_err(|complaint| anyhow!(complaint))?;
        self.connections.push((FIRST, connection));
        Ok(())
    }
}

/// Writes a message, behind its length.
pub fn send(connection: &mut TcpStream, message: &impl Serialize) -> io::Result<()> {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let length = u32::try_from(bytes.len() - 4).map_err(io::Error::other)?;
    bytes[..4].copy_from_slice(&length.to_be_bytes());
    connection.write_all(&bytes)
}

/// Reads a message of at most `longest` bytes.
pub fn receive<T: DeserializeOwned>(connection: &mut TcpStream, longest: u32) -> io::Result<T> {
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    connection.read_exact(&mut length)?;
    connection.take(u32::from_be_bytes(length).min(longest).into()).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
