//! The thread that tells the kernel's relay how frames reach the peers of built-in tunnels, and where theirs come in.
//!
//! The program sends past the host's routing and firewall. So a tunnel's way is open only while a datagram that the host sends
//! itself comes out as just the frame that its routes and neighbours predict. That is checked every second, and the routes
//! also whenever the kernel tells of a change. Only tunnels that have hop keys are looked at.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::Duration;
use std::{fs, io};

use neap_api::control::XdpStatus;
use neap_core::{LinkId, Span, Time};
use neap_host::{Egress, Egresses};
use neap_packet::path::Path;
use neap_plane::{Plane, Tunnel};
use neap_relay::{Program, Relay};
use nix::poll::{PollFd, PollFlags, poll};

use super::frame::{Headers, REWRITTEN};
use super::sockets::Sockets;
use super::xdp::{Cards, Losses};

/// How soon a tunnel that has got its first key, or has moved, is noticed.
const TICK: Span = Span::millis(100);
const CHECK_EVERY: Span = Span::secs(1);
/// If this thread is held up for longer, the host may have changed unseen, and the daemon relays.
const WAYS_LAST: Span = Span::secs(2);
/// A host whose routes keep changing gets one part in this many of the thread's time.
const SHARE: u64 = 20;

/// What the last check of a tunnel has found.
struct Checked {
    /// The hash of its path, and its port.
    ends: (u64, u16),
    at: Time,
    way: Result<(Egress, Headers), &'static str>,
}

struct Ways {
    plane: Arc<Plane>,
    sockets: Arc<Sockets>,
    relay: Arc<Relay>,
    checked: BTreeMap<LinkId, Checked>,
    /// Taking the program off an interface holds up all changes of routes, so one stays here for as long as it exists.
    uplinks: BTreeSet<u32>,
    cards: Cards,
    /// By the tunnels' serial numbers, since a link's number is used again.
    losses: BTreeMap<u64, Losses>,
}

/// There is no thread if the kernel is not to relay on built-in tunnels.
pub fn spawn(plane: Arc<Plane>, sockets: Arc<Sockets>, relay: Arc<Relay>) -> io::Result<()> {
    if relay.has_room_for_built_in() {
        let (checked, uplinks, cards, losses) = Default::default();
        let ways = Ways { plane, sockets, relay, checked, uplinks, cards, losses };
        thread::Builder::new().name("ways".into()).spawn(|| ways.run())?;
    }
    Ok(())
}

fn has_keys(tunnel: &&Tunnel) -> bool {
    tunnel.session.as_ref().is_some_and(|session| session.hops.has_keys())
}

fn why_no_sample() -> &'static str {
    match fs::read_to_string("/proc/sys/net/core/tstamp_allow_data") {
        Ok(setting) if setting.trim() == "0" => {
            "net.core.tstamp_allow_data is 0, which hides the host's own frames from the daemon"
        }
        _ => REWRITTEN,
    }
}

fn rest(span: Span) {
    sleep(Duration::from_micros(span.0));
}

impl Ways {
    fn run(mut self) {
        let is_needed = |ways: &Self| ways.plane.snapshot.load().tunnels.iter().any(|it| has_keys(&it));
        loop {
            rest(CHECK_EVERY / 4);
            if !is_needed(&self) {
                self.relay.set_obstacles(Vec::new());
                self.relay.set_xdp_status(XdpStatus::default());
                continue;
            }
            let mut follow = || {
                let mut egresses = Egresses::open()?;
                while is_needed(&self) {
                    let began = neap_sys::thread_time();
                    self.step(&mut egresses)?;
                    let pause = TICK.min((neap_sys::thread_time() - began) * SHARE);
                    rest(pause);
                    _ = poll(
                        &mut [PollFd::new(egresses.as_fd(), PollFlags::POLLIN)],
                        ((TICK - pause).0 / 1000) as u16,
                    );
                }
                io::Result::Ok(())
            };
            if let Err(error) = follow() {
                self.relay.set_obstacles([format!("cannot follow the host's routes: {error}")].into());
            }
        }
    }

    fn step(&mut self, egresses: &mut Egresses) -> io::Result<()> {
        let (has_host_changed, now, snapshot) =
            (egresses.follow()?, neap_sys::now(), self.plane.snapshot.load_full());
        let (mut former, mut obstacles) = (std::mem::take(&mut self.checked), BTreeMap::new());
        let serials = BTreeSet::from_iter(snapshot.tunnels.iter().map(|it| it.serial));
        self.losses.retain(|serial, _| serials.contains(serial));
        let xdp = self.relay.program().and_then(Program::xdp_file);
        for tunnel in snapshot.tunnels.iter().filter(has_keys) {
            let (Some(built_in), Some(path), Some(session)) =
                (self.relay.built_in(tunnel.link), tunnel.far_end, &tunnel.session)
            else {
                continue;
            };
            let ends @ (hash, port) = (tunnel.path_hash(), self.plane.port(path.socket));
            // Each link has its own moment in the second, so that the samples of a busy node do not all leave together.
            let turn = |time: Time| (time + TICK * tunnel.link.0.into()).0 / CHECK_EVERY.0;
            let mut holds = |last: &Checked| {
                let egress = last.way.as_ref().ok().map(|&(egress, _)| egress);
                last.ends == ends
                    && turn(last.at) == turn(now)
                    && !(has_host_changed && egresses.find(&path, port).ok() != egress)
            };
            let checked = former.remove(&tunnel.link).filter(&mut holds);
            let checked = checked.unwrap_or_else(|| Checked {
                ends,
                at: now,
                way: self.find(egresses, tunnel, &path, port),
            });
            match &checked.way {
                Ok((egress, headers)) => {
                    built_in.way.open(hash, egress.device, headers.bytes(), (now + WAYS_LAST).0)
                }
                Err(obstacle) => {
                    built_in.way.close();
                    *obstacles.entry(*obstacle).or_insert(0) += 1;
                }
            }
            let uplink = tunnel.meter.arrives_by.load(Relaxed);
            self.uplinks.insert(uplink);
            if xdp.is_some() {
                let egress = checked.way.as_ref().ok().map(|it| it.0.device);
                let losses = self.losses.entry(tunnel.serial).or_default();
                let sends = self.cards.serve(now, tunnel, losses, [Some(uplink), egress]);
                built_in.way.device_for_xdp.store(egress.filter(|_| sends).unwrap_or(0), Relaxed);
            }
            session.hops.set_hindered(checked.way.is_err() || self.relay.is_refused(uplink));
            self.checked.insert(tunnel.link, checked);
        }
        self.uplinks.retain(|&device| egresses.name(device).is_some());
        self.relay.set_uplinks(&self.uplinks);
        if let Some(program) = xdp {
            self.relay.set_xdp_status(self.cards.end_round(now, program, egresses));
        }
        let describe = |(obstacle, count)| format!("onto {count} of the built-in tunnels: {obstacle}");
        self.relay.set_obstacles(obstacles.into_iter().map(describe).collect());
        Ok(())
    }

    fn find(
        &self,
        egresses: &mut Egresses,
        tunnel: &Tunnel,
        path: &Path,
        port: u16,
    ) -> Result<(Egress, Headers), &'static str> {
        let egress = egresses.find(path, port)?;
        let sample = self.sockets.sample(&self.plane, tunnel, path).ok_or_else(why_no_sample)?;
        Ok((egress, Headers::of(&sample, &egress, path, port).ok_or(REWRITTEN)?))
    }
}
