//! `neap drain` and `neap undrain`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use neap::control::{Connections, Drained, Request};
use neap::map::survey::{self, Verdict};
use neap::tables;

use crate::{Socket, print, warn};

/// A drain is complete once nothing has passed for this long.
const QUIET: Duration = Duration::from_secs(1);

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
    move_traffic(&args)?;
    let Args { target, check, connections, .. } = args;
    if let Some(seconds) = connections {
        await_connections(&target.socket, Duration::from_secs(seconds.into()))?;
    } else if target.peer.is_none()
        && !check
        && let Ok(Connections { open: open @ 1.., .. }) = target.socket.ask(&Request::Connections)
    {
        warn(format!("{} still open; `--connections SECONDS` waits for that to end", sockets(open)));
    }
    Ok(())
}

fn sockets(open: usize) -> String {
    let (plural, verb) = if open == 1 { ("", "is") } else { ("s", "are") };
    format!("{open} TCP connection{plural} to this node's anycast addresses {verb}")
}

fn await_connections(socket: &Socket, wait: Duration) -> anyhow::Result<()> {
    let started = Instant::now();
    loop {
        let left: Connections = socket.ask(&Request::Connections)?;
        if left.have_ended() {
            return print("all connections to this node's anycast addresses have ended");
        }
        match left.open {
            _ if started.elapsed() < wait => std::thread::sleep(QUIET),
            0 => bail!("drained, but after {wait:?} packets still come for this node's anycast addresses"),
            open => bail!("drained, but after {wait:?} {} still open", sockets(open)),
        }
    }
}

fn move_traffic(&Args { ref target, check, force, wait, .. }: &Args) -> anyhow::Result<()> {
    let wait = Duration::from_secs(wait.into());
    let verdict =
        (!force).then(|| survey::drain(&target.socket.socket, target.peer.as_deref(), check)).transpose()?;
    let Verdict { moved_mbit, obstacles, before } = verdict.unwrap_or_default();
    if !obstacles.is_empty() {
        let outcome = if check { "" } else { "\nNothing has changed. To drain all the same, add --force." };
        bail!("the traffic would not fit elsewhere:\n{}{outcome}", obstacles.join("\n"));
    }
    if check {
        return print(&format!("the traffic would fit elsewhere: {moved_mbit:.1} Mbit/s would move"));
    }
    let request = Request::Drain { peer: target.peer.clone() };
    let Drained { unsaved, .. } = target.socket.ask(&request)?;
    unsaved.iter().for_each(|why| warn(format!("the drain will not outlast a restart: {why}")));
    if wait.is_zero() {
        return print("drained; traffic is moving away");
    }
    let took = await_quiet(&target.socket, &request, wait);
    if let Some(before) = before {
        let harm = survey::lasting_harm(&target.socket.socket, &before)
            .context("drained, but cannot tell how the traffic fares")?;
        if !harm.is_empty() {
            target.socket.ask::<Drained>(&Request::Undrain { peer: target.peer.clone() })?;
            bail!(
                "the traffic did not fit elsewhere after all:\n{}\nThe drain has been undone. To keep it, add --force.",
                harm.join("\n")
            );
        }
    }
    print(&format!("drained; the last packet passed after {:.1} s", took?.as_secs_f64()))
}

/// Gives the time until the last packet passed.
fn await_quiet(socket: &Socket, drain: &Request, wait: Duration) -> anyhow::Result<Duration> {
    let count = || socket.ask(drain).map(|drained: Drained| drained.packets);
    let (started, mut packets) = (Instant::now(), count()?);
    let mut last_packet = started;
    while last_packet.elapsed() < QUIET {
        std::thread::sleep(QUIET / 20);
        let latest = count()?;
        if std::mem::replace(&mut packets, latest) != latest {
            last_packet = Instant::now();
            if last_packet - started > wait {
                bail!("drained, but traffic still passes after {wait:?}, and may have no other way");
            }
        }
    }
    Ok(last_packet - started)
}

pub fn undrain(Target { peer, socket }: Target) -> anyhow::Result<()> {
    let Drained { unsaved, .. } = socket.ask(&Request::Undrain { peer })?;
    unsaved.iter().for_each(|why| warn(format!("the drain may be back after a restart: {why}")));
    print(&tables::undrained(&socket.ask(&Request::Status)?, &socket.ask::<Vec<_>>(&Request::Peers)?))
}
