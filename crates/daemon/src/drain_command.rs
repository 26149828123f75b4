//! `neap drain` and `neap undrain`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use neap::control::{self, Connections, Drained, Peer, Request, Status};
use neap::map::survey::{self, Verdict};
use neap::map::watch::Watch;
use neap::tables;

use crate::{Socket, print, warn};

/// A drain is complete once nothing has passed for this long.
const QUIET: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The daemon answers a drain only once it is on disk, and a busy disk can take long.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Target {
    /// A peer or its neighbour, as `neap peers` names them; without one, the whole node
    peer: Option<String>,
    #[command(flatten)]
    socket: Socket,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Only say whether the traffic would fit elsewhere
    #[arg(long, conflicts_with_all = ["force", "wait", "connections"])]
    check: bool,
    /// Drain without asking whether the traffic fits elsewhere
    #[arg(long)]
    force: bool,
    /// Fail if traffic has not gone by then; with 0, do not wait
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    wait: u32,
    /// Then wait up to this long for connections to this node's anycast addresses to end
    #[arg(long, value_name = "SECONDS", conflicts_with = "peer")]
    connections: Option<u32>,
}

pub fn drain(args: Args) -> anyhow::Result<()> {
    let Args { ref target, check, force, wait, connections } = args;
    let verdict =
        (!force).then(|| survey::drain(&target.socket.socket, target.peer.as_deref(), check)).transpose()?;
    let Verdict { moved_mbit, obstacles, watch } = verdict.unwrap_or_default();
    if !obstacles.is_empty() {
        let outcome = if check { "" } else { "\nNothing has changed. To drain all the same, add --force." };
        bail!("the traffic would not fit elsewhere:\n{}{outcome}", obstacles.join("\n"));
    }
    if check {
        return print(&format!("the traffic would fit elsewhere: {moved_mbit:.1} Mbit/s would move"));
    }

    let drained = target.change(&Request::Drain { peer: target.peer.clone() })?;
    if let Some(why) = drained.unsaved.as_ref().filter(|_| force || !drained.keeps_state) {
        warn(format!("the drain will not outlast a restart: {why}"));
    }
    target.warn_of_other_tunnels()?;
    let mut passage = Passage::new(target, Duration::from_secs(wait.into()))?;
    let settle = |passage: &mut Passage<'_>| match wait {
        0 => Ok("drained; traffic is moving away".into()),
        _ => passage.settle(watch.as_ref(), drained.ticket),
    };
    let mut outcome = settle(&mut passage)?;
    if let Some(seconds) = connections {
        await_connections(&target.socket, Duration::from_secs(seconds.into()), &mut passage)?;
        if !passage.is_quiet() {
            outcome = settle(&mut passage)?;
        }
        outcome += "\nall connections to this node's anycast addresses have ended";
    } else if target.peer.is_none()
        && let Ok(Connections { open: open @ 1.., .. }) = target.socket.ask(&Request::Connections)
    {
        warn(format!("{} still open; `--connections SECONDS` waits for that to end", sockets(open)));
    }
    if let Some(why) = drained.unsaved.filter(|_| !force && drained.keeps_state) {
        bail!("drained, but that will not outlast a restart: {why}\nTo accept that, add --force.");
    }
    print(&outcome)
}

fn sockets(open: usize) -> String {
    let (plural, verb) = if open == 1 { ("", "is") } else { ("s", "are") };
    format!("{open} TCP connection{plural} to this node's anycast addresses {verb}")
}

fn await_connections(socket: &Socket, wait: Duration, passage: &mut Passage<'_>) -> anyhow::Result<()> {
    let started = Instant::now();
    loop {
        let left: Connections = socket.ask(&Request::Connections)?;
        passage.look()?;
        if left.have_ended() {
            return Ok(());
        }
        match left.open {
            _ if started.elapsed() < wait => std::thread::sleep(QUIET),
            0 => bail!("drained, but after {wait:?} packets still come for this node's anycast addresses"),
            open => bail!("drained, but after {wait:?} {} still open", sockets(open)),
        }
    }
}

impl Target {
    /// Drains or undrains.
    fn change(&self, request: &Request) -> anyhow::Result<Drained> {
        let began = Instant::now();
        control::ask(&self.socket.socket, request, DISK_TIMEOUT).or_else(|error| {
            ensure!(
                began.elapsed() < DISK_TIMEOUT,
                "the daemon or its disk does not answer, and the node may be drained or not; see `neap status`"
            );
            Err(error.into())
        })
    }

    /// A peer may have its neighbour's name, which then stands for that one tunnel.
    fn warn_of_other_tunnels(&self) -> anyhow::Result<()> {
        let Some(name) = self.peer.as_deref().map(str::trim) else { return Ok(()) };
        let peers: Vec<Peer> = self.socket.ask(&Request::Peers)?;
        for other in peers.iter().filter(|it| !it.drained && it.last_neighbour_name.as_deref() == Some(name))
        {
            warn(format!("{:?} is another tunnel to that node, and is not drained", other.interface));
        }
        Ok(())
    }

    /// The running count of the packets that have passed. It only reads, and fails unless the drain is in force.
    fn packets(&self) -> anyhow::Result<u64> {
        let (drained, packets) = match self.peer.as_deref().map(str::trim) {
            None => {
                self.socket.ask(&Request::Status).map(|it: Status| (it.drained, it.counters.data.relayed))?
            }
            Some(name) => {
                let peers: Vec<Peer> = self.socket.ask(&Request::Peers)?;
                let is_peer = peers.iter().any(|it| it.interface == name);
                let is_called = |it: &&Peer| match is_peer {
                    true => it.interface == name,
                    false => [&it.neighbour_name, &it.last_neighbour_name]
                        .iter()
                        .any(|it| it.as_deref() == Some(name)),
                };
                let called: Vec<_> = peers.iter().filter(is_called).collect();
                let packets = called.iter().map(|it| it.sent_packets + it.received_packets).sum();
                (!called.is_empty() && called.iter().all(|it| it.drained_here), packets)
            }
        };
        ensure!(drained, "it was undrained meanwhile, so it is not drained");
        Ok(packets)
    }
}

/// What passes the drained node or tunnel.
struct Passage<'a> {
    target: &'a Target,
    wait: Duration,
    began: Instant,
    packets: u64,
    /// When the count was last seen to have changed.
    last_packet: Instant,
}

impl<'a> Passage<'a> {
    fn new(target: &'a Target, wait: Duration) -> anyhow::Result<Self> {
        let now = Instant::now();
        Ok(Self { target, wait, began: now, packets: target.packets()?, last_packet: now })
    }

    /// Says whether anything has passed since the last look.
    fn look(&mut self) -> anyhow::Result<bool> {
        let latest = self.target.packets()?;
        let has_passed = std::mem::replace(&mut self.packets, latest) != latest;
        if has_passed {
            self.last_packet = Instant::now();
        }
        Ok(has_passed)
    }

    fn is_quiet(&self) -> bool {
        self.last_packet.elapsed() >= QUIET
    }

    fn is_late(&self) -> bool {
        self.last_packet - self.began > self.wait
    }

    /// Returns once no traffic has passed from before a look at the fleet until after it. Traffic that finds no other
    /// way comes back, as what is drained is a last resort.
    fn settle(&mut self, watch: Option<&Watch>, ticket: Option<u64>) -> anyhow::Result<String> {
        loop {
            while !self.is_quiet() && !self.is_late() {
                std::thread::sleep(LOOK_EVERY);
                self.look()?;
            }
            if let Some(watch) = watch {
                self.check_harm(watch, ticket)?;
            }
            let is_back = self.look()?;
            let wait = self.wait;
            ensure!(
                !self.is_late(),
                "drained, but traffic still passes after {wait:?}, and may have no other way"
            );
            if !is_back {
                let took = (self.last_packet - self.began).as_secs_f64();
                return Ok(format!("drained; the last packet passed after {took:.1} s"));
            }
        }
    }

    /// Takes back what this command changed, if the traffic that went elsewhere is being lost.
    fn check_harm(&self, watch: &Watch, ticket: Option<u64>) -> anyhow::Result<()> {
        let harm = watch.lasting_harm(&self.target.socket.socket);
        let harm = harm.context("drained, but cannot tell how the traffic fares")?.join("\n");
        if harm.is_empty() {
            return Ok(());
        }
        let undone = self.target.change(&Request::Undrain { peer: self.target.peer.clone(), ticket })?;
        undone.unsaved.iter().for_each(|why| warn(format!("the drain may be back after a restart: {why}")));
        let outcome = match self.target.packets() {
            Ok(_) => "The drain stays, as another command has asked for it too. `neap undrain` ends it.",
            Err(_) => "The drain has been undone. To keep it, add --force.",
        };
        bail!("the traffic did not fit elsewhere after all:\n{harm}\n{outcome}")
    }
}

pub fn undrain(target: Target) -> anyhow::Result<()> {
    let undrained = target.change(&Request::Undrain { peer: target.peer.clone(), ticket: None })?;
    if let Some(why) = undrained.unsaved {
        ensure!(!undrained.keeps_state, "undrained, but the drain may be back after a restart: {why}");
        warn(format!("the drain may be back after a restart: {why}"));
    }
    let socket = target.socket;
    print(&tables::undrained(&socket.ask(&Request::Status)?, &socket.ask::<Vec<_>>(&Request::Peers)?))
}
