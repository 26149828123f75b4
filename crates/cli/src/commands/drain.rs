//! `neap drain` and `neap undrain`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use ipnet::IpNet;
use neap_api::control::{self, Connections, DEFAULT_TIMEOUT, Daemon, Drained, Peer, Request, Status};
use neap_api::text::Plain;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::check::{Check, NotSafe, Verdict, list, unknown_if_silent};
use crate::io::{DISK_TIMEOUT, warn};
use crate::map::shared::Shared;
use crate::map::sites::{self, Sites};
use crate::map::survey::{self, Forecast};
use crate::map::turn::Turn;
use crate::map::watch::Watch;
use crate::tables;

/// A drain is complete once nothing has passed for this long.
const QUIET: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const UNWATCHED: &str = "drained, but cannot tell how the traffic fares";

#[derive(clap::Args)]
pub struct Subject {
    /// A peer or its neighbour, as `neap peers` names them, or a site for all this node's tunnels to it; without one, the whole node
    peer: Option<String>,
    /// Only the peer of that name, even if its neighbour has that name too, and further tunnels
    #[arg(long, requires = "peer")]
    only: bool,
}

/// The node or the tunnels that a command is about.
struct Target<'a> {
    daemon: &'a dyn Daemon,
    /// The names that the daemon is given for the tunnels. The node has none.
    names: Vec<String>,
    /// The name that was given is a site's.
    is_site: bool,
    /// The tunnels that may lead to that site too, as it is not known where their far ends are.
    unplaced: Vec<String>,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    subject: Subject,
    /// Drain nothing, but send test traffic to find out whether the real traffic would fit elsewhere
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

/// What `--json` prints, whether the command succeeds or not.
#[derive(Default, Serialize)]
pub struct Report {
    /// Whether the command exits with 0.
    pub ok: bool,
    /// Whether the node or the tunnels are drained afterwards, if the daemon says.
    pub drained: Option<bool>,
    /// What the checks before and after the drain found. There is none if it was forced, or if an error came first.
    pub verdict: Option<Verdict>,
    /// What the check before the drain found, if that was safe or unsafe.
    pub fits: Option<bool>,
    pub moved_mbit: Option<f64>,
    pub obstacles: Vec<String>,
    pub doubts: Vec<String>,
    /// Why the drain will not outlast a restart, if it will not.
    pub unsaved: Option<String>,
    /// What the command would have printed, or its error.
    pub message: String,
}

/// Gives what the command prints.
pub fn drain(daemon: &dyn Daemon, args: &Args) -> anyhow::Result<String> {
    drain_and_note(daemon, args, &mut Report::default())
}

/// Drains for a script.
pub fn report(daemon: &dyn Daemon, args: &Args) -> (Report, anyhow::Result<()>) {
    let mut report = Report::default();
    let outcome = drain_and_note(daemon, args, &mut report);
    let drained =
        Target::named(daemon, &args.subject).and_then(|it| it.state()).ok().map(|(drained, _)| drained);
    let message = outcome.as_ref().map_or_else(|error| format!("{error:#}"), String::clone);
    let verdict = match &outcome {
        Ok(_) => (!args.force).then_some(Verdict::Safe),
        Err(error) => error.downcast_ref::<NotSafe>().map(|it| it.verdict),
    };
    (Report { ok: outcome.is_ok(), verdict, drained, message, ..report }, outcome.map(drop))
}

fn drain_and_note(daemon: &dyn Daemon, args: &Args, report: &mut Report) -> anyhow::Result<String> {
    let target = Target::resolve(daemon, &args.subject);
    if args.check {
        return target.and_then(|it| carry_out(&it, args, None, report)).map_err(unknown_if_silent);
    }
    let target = target?;
    if args.force {
        return carry_out(&target, args, None, report);
    }
    let tell = |other: Plain<'_>| warn(format!("waiting for the drain of {other} to finish"));
    let report = Mutex::new(report);
    Turn::hold(daemon, target.names.first().map(String::as_str), tell, |turn| {
        carry_out(&target, args, Some(turn), &mut report.lock().expect("the work runs once"))
    })?
}

fn carry_out(
    target: &Target<'_>,
    args: &Args,
    turn: Option<&Turn>,
    report: &mut Report,
) -> anyhow::Result<String> {
    let (daemon, &Args { check, force, wait, connections, .. }) = (target.daemon, args);
    let forecast = (!force).then(|| survey::drain(daemon, &target.names, check)).transpose()?;
    let Forecast { moved_mbit, check: mut found, unproven, is_rehearsed, watch, shared } =
        forecast.unwrap_or_default();
    found.doubts.extend(target.doubt().filter(|_| !force));
    report.obstacles.clone_from(&found.hazards);
    report.doubts = [&found.doubts[..], &unproven].concat();
    report.moved_mbit = (!force).then_some(moved_mbit);
    report.fits =
        Some(found.hazards.is_empty()).filter(|&fits| !force && (!fits || report.doubts.is_empty()));
    let unchanged = match (check, found.verdict()) {
        (true, Verdict::Safe) => "\nA drain would watch the traffic, and undo itself if that is lost.",
        (true, _) => "",
        (false, _) => "\nNothing has changed. To drain all the same, add --force.",
    };
    if check || wait == 0 || watch.is_none() {
        found.doubts.extend(unproven);
    }
    let heads = ["the traffic would not fit elsewhere", "it is not known whether the traffic fits elsewhere"];
    ensure_safe(&found, heads, unchanged)?;
    if check {
        return Ok(passed(moved_mbit, is_rehearsed));
    }

    let sites = if wait > 0 { Sites::observe(daemon, &shared)? } else { Sites::default() };
    let (drained, tickets) = target.change(|peer, _| Request::Drain { peer })?;
    turn.iter().for_each(|it| it.begin(daemon.now(), wait == 0 && watch.is_some()));
    report.unsaved.clone_from(&drained.unsaved);
    // This is said at once, since the command may end early, and leave the drain in force.
    if let Some(why) = &drained.unsaved {
        warn(format!("the drain will not outlast a restart: {why}"));
    }
    let mut passage = Passage::new(target, Duration::from_secs(wait.into()), tickets, sites)?;
    // Where the drain hides routes, the wait for connections would take a site that it has cut off for one that is done.
    if connections.is_some() && !drained.hides_routes {
        passage.spare_single_addresses();
    }
    let settle = |passage: &mut Passage<'_>| match wait {
        0 => Ok("drained; traffic is moving away".into()),
        _ => passage.settle(watch.as_ref(), &shared),
    };
    let mut outcome = settle(&mut passage)?;
    if let Some(turn) = turn {
        turn.end();
    }
    if let Some(seconds) = connections {
        await_connections(target, Duration::from_secs(seconds.into()), &mut passage)?;
        passage.spares_single_addresses = false;
        if !passage.is_quiet() {
            outcome = settle(&mut passage)?;
        } else if wait > 0 {
            passage.check_stranded(&shared)?;
        }
        outcome += "\nall connections to this node's anycast addresses have ended";
    } else if target.names.is_empty() {
        let is_checked = !force && wait > 0;
        match target.ask::<Connections>(&Request::Connections) {
            // A connection to a machine behind the host stays with this node too, even if that machine's router has turned away.
            Ok(left) if left.is_forwarded && is_checked => {
                await_connections(target, passage.wait, &mut passage)?
            }
            Ok(Connections { open: open @ 1.., .. }) => {
                warn(format!("{} still open; `--connections SECONDS` waits for that to end", sockets(open)))
            }
            Err(error) if is_checked => bail!(unwatched(error)),
            _ => {}
        }
    }
    if let Some(why) = drained.unsaved.filter(|_| !force && drained.keeps_state) {
        bail!("drained, but that will not outlast a restart: {why}\nTo accept that, add --force.");
    }
    Ok(outcome)
}

/// Fails with the findings, between the head for an unsafe or an unknown check and the `tail`.
fn ensure_safe(check: &Check, [if_unsafe, if_unknown]: [&str; 2], tail: &str) -> Result<(), NotSafe> {
    let (verdict, lines) = (check.verdict(), check.lines().join("\n"));
    let head = match verdict {
        Verdict::Safe => return Ok(()),
        Verdict::Unsafe => if_unsafe,
        Verdict::Unknown => if_unknown,
    };
    Err(NotSafe { verdict, words: format!("{head}:\n{lines}{tail}") })
}

fn unwatched(error: control::Error) -> NotSafe {
    NotSafe { verdict: Verdict::Unknown, words: format!("{UNWATCHED}: {error}") }
}

/// The words for a check that is safe.
fn passed(moved_mbit: f64, is_rehearsed: bool) -> String {
    let fits = format!("the traffic would fit elsewhere: {moved_mbit:.1} Mbit/s would move");
    match is_rehearsed {
        false => fits,
        true => format!(
            "{fits}\nIts new tunnels carried as much for {:.0} s. Whether a shaper would hold it back later is not known.",
            neap_core::REHEARSED_FOR.as_secs()
        ),
    }
}

fn sockets(open: usize) -> String {
    let (plural, verb) = if open == 1 { ("", "is") } else { ("s", "are") };
    format!("{open} TCP connection{plural} to this node's anycast addresses {verb}")
}

fn await_connections(target: &Target<'_>, wait: Duration, passage: &mut Passage<'_>) -> anyhow::Result<()> {
    let started = target.daemon.now();
    loop {
        let left: Connections = target.ask(&Request::Connections)?;
        passage.look()?;
        if left.have_ended() {
            return Ok(());
        }
        match left.open {
            _ if target.daemon.now() - started < wait => target.daemon.sleep(QUIET),
            0 => bail!("drained, but after {wait:?} packets still come for this node's anycast addresses"),
            open => bail!("drained, but after {wait:?} {} still open", sockets(open)),
        }
    }
}

fn neighbour(peer: &Peer) -> Option<&str> {
    peer.neighbour_name
        .as_deref()
        .or(peer.listed_neighbour_name.as_deref())
        .or(peer.last_neighbour_name.as_deref())
}

fn key(peer: &Peer) -> Option<&str> {
    Some(&peer.encryption.as_ref()?.public_key)
}

impl<'a> Target<'a> {
    fn ask<T: DeserializeOwned>(&self, request: &Request) -> Result<T, control::Error> {
        control::ask(self.daemon, request, DEFAULT_TIMEOUT)
    }

    fn resolve(daemon: &'a dyn Daemon, subject: &Subject) -> anyhow::Result<Self> {
        let target = Self::named(daemon, subject)?;
        let (count, given) = (target.names.len(), subject.peer.as_deref().unwrap_or_default().trim());
        let name = Plain(given);
        match target.names.first() {
            Some(_) if target.is_site => warn(format!(
                "`{name}` stands for this node's tunnels to that site: {}. Other nodes' tunnels there stay as they are",
                Plain(&list(&target.names))
            )),
            Some(first) if count > 1 && first == given => warn(format!(
                "`{name}` stands for all {count} tunnels to that node; with --only it is the one of that name"
            )),
            _ => {}
        }
        target.doubt().into_iter().for_each(warn);
        Ok(target)
    }

    fn doubt(&self) -> Option<String> {
        let names = Some(&self.unplaced).filter(|it| !it.is_empty())?;
        Some(format!(
            "these tunnels are left as they are, though they may lead to that site too: {}",
            Plain(&list(names))
        ))
    }

    fn named(daemon: &'a dyn Daemon, subject: &Subject) -> anyhow::Result<Self> {
        let mut target = Self { daemon, names: Vec::new(), is_site: false, unplaced: Vec::new() };
        if let Some(name) = &subject.peer {
            target.add_tunnels(name.trim(), subject.only)?;
        }
        Ok(target)
    }

    /// A peer may have its neighbour's name. Whoever gives that name may be about to work on either, so it stands for
    /// every tunnel to the neighbour.
    fn add_tunnels(&mut self, name: &str, only: bool) -> anyhow::Result<()> {
        self.names.push(name.into());
        let peers: Vec<Peer> = self.ask(&Request::Peers)?;
        let Some(named) = peers.iter().find(|it| it.interface == name) else {
            ensure!(!only, "there is no peer `{}`; see `neap peers`", Plain(name));
            let to_node = Vec::from_iter(peers.iter().filter(|it| neighbour(it) == Some(name)));
            if to_node.is_empty() {
                self.take_for_a_site(name, &peers);
            } else if to_node.iter().any(|it| it.last_neighbour_name.as_deref() != Some(name)) {
                // The daemon knows a tunnel by its neighbour's name only once it has been up.
                self.names = to_node.iter().map(|it| it.interface.clone()).collect();
            }
            return Ok(());
        };
        let to_node: Vec<_> = peers.iter().filter(|it| neighbour(it) == Some(name)).collect();
        if only || to_node.is_empty() {
            return Ok(());
        }
        // A tunnel that has never been up is known by its key.
        let is_meant = |it: &Peer| match neighbour(it) {
            Some(neighbour) => neighbour == name,
            None => key(it).is_some() && to_node.iter().any(|known| key(known) == key(it)),
        };
        ensure!(
            is_meant(named) || neighbour(named).is_none(),
            "`{}` is a neighbour, and also a tunnel to another; add --only for that tunnel, or name the neighbour's",
            Plain(name)
        );
        let others = peers.iter().filter(|it| it.interface != name && is_meant(it));
        self.names.extend(others.map(|it| it.interface.clone()));
        Ok(())
    }

    /// Puts the tunnels to the site of that name in its place, if there are any.
    fn take_for_a_site(&mut self, name: &str, peers: &[Peer]) {
        let site = |node: &str| self.ask::<String>(&Request::Site { destination: node.into() }).ok();
        let nodes = BTreeSet::from_iter(peers.iter().filter_map(neighbour));
        let sites = BTreeMap::from_iter(nodes.into_iter().filter_map(|it| Some((it, site(it)?))));
        let tunnels = |is_there: Option<bool>| {
            let place = |peer| Some(sites.get(neighbour(peer)?)?.eq_ignore_ascii_case(name));
            Vec::from_iter(peers.iter().filter(|it| place(it) == is_there).map(|it| it.interface.clone()))
        };
        let names = tunnels(Some(true));
        if !names.is_empty() {
            (self.names, self.is_site, self.unplaced) = (names, true, tunnels(None));
        }
    }

    /// Drains or undrains, by a request for each name and its place. Gives the last answer, and each one's ticket.
    fn change(
        &self,
        request: impl Fn(Option<String>, usize) -> Request,
    ) -> anyhow::Result<(Drained, Vec<Option<u64>>)> {
        let requests = (0..self.names.len().max(1)).map(|at| request(self.names.get(at).cloned(), at));
        let answers: Vec<_> = requests.map(|it| self.request(&it)).collect();
        // One that is refused, as for a drain of the far end's, keeps none of the others from being made.
        let mut answers = answers.into_iter().collect::<Result<Vec<_>, _>>()?;
        let tickets = answers.iter().map(|it| it.ticket).collect();
        Ok((answers.pop().expect("there is a request"), tickets))
    }

    fn request(&self, request: &Request) -> anyhow::Result<Drained> {
        let began = self.daemon.now();
        control::ask(self.daemon, request, DISK_TIMEOUT).or_else(|error| {
            ensure!(
self.daemon.now() - began < DISK_TIMEOUT,
                "the daemon or its disk does not answer, and the node may be drained or not; see `neap status`"
            );
            Err(error.into())
        })
    }

    /// The running count of the packets that have passed. It only reads, and fails unless the drain is in force.
    fn packets(&self) -> anyhow::Result<u64> {
        let (drained, packets) = self.state()?;
        ensure!(drained, "it was undrained meanwhile, so it is not drained");
        Ok(packets)
    }

    /// Whether the drain is in force, and that count.
    fn state(&self) -> anyhow::Result<(bool, u64)> {
        Ok(match self.names.first().map(String::as_str) {
            None => self.ask(&Request::Status).map(|it: Status| (it.drained, it.counters.data.relayed))?,
            Some(name) => {
                let peers: Vec<Peer> = self.ask(&Request::Peers)?;
                let is_peer = peers.iter().any(|it| it.interface == name);
                let is_called = |it: &&Peer| match is_peer {
                    true => self.names.contains(&it.interface),
                    false => [&it.neighbour_name, &it.last_neighbour_name]
                        .iter()
                        .any(|it| it.as_deref() == Some(name)),
                };
                let called: Vec<_> = peers.iter().filter(is_called).collect();
                let packets = called.iter().map(|it| it.sent_packets + it.received_packets).sum();
                (!called.is_empty() && called.iter().all(|it| it.drained_here), packets)
            }
        })
    }
}

/// What passes the drained node or tunnel.
struct Passage<'a> {
    target: &'a Target<'a>,
    wait: Duration,
    began: Instant,
    packets: u64,
    /// When the count was last seen to have changed.
    last_packet: Instant,
    /// What takes back each of this command's requests.
    tickets: Vec<Option<u64>>,
    sites: Sites,
    /// A single address behind the host may still send, as the command is yet to wait for its connections.
    spares_single_addresses: bool,
}

fn is_network(prefix: &IpNet) -> bool {
    prefix.prefix_len() < prefix.max_prefix_len()
}

impl<'a> Passage<'a> {
    fn new(
        target: &'a Target<'a>,
        wait: Duration,
        tickets: Vec<Option<u64>>,
        sites: Sites,
    ) -> anyhow::Result<Self> {
        let (now, packets) = (target.daemon.now(), target.packets()?);
        Ok(Self {
            target,
            wait,
            began: now,
            packets,
            last_packet: now,
            tickets,
            sites,
            spares_single_addresses: false,
        })
    }

    fn spare_single_addresses(&mut self) {
        self.spares_single_addresses = true;
        self.sites.retain(is_network);
    }

    fn now(&self) -> Instant {
        self.target.daemon.now()
    }

    /// Says whether anything has passed since the last look.
    fn look(&mut self) -> anyhow::Result<bool> {
        let latest = self.target.packets()?;
        let has_passed = std::mem::replace(&mut self.packets, latest) != latest;
        if has_passed {
            self.last_packet = self.now();
        }
        Ok(has_passed)
    }

    fn is_quiet(&self) -> bool {
        self.now() - self.last_packet >= QUIET
    }

    fn is_late(&self) -> bool {
        self.last_packet - self.began > self.wait
    }

    /// Returns once no traffic has passed from before a look at the fleet until after it. Traffic that finds no other
    /// way comes back, as what is drained is a last resort.
    fn settle(&mut self, watch: Option<&Watch>, shared: &Shared) -> anyhow::Result<String> {
        loop {
            while !self.is_quiet() && !self.is_late() {
                self.target.daemon.sleep(LOOK_EVERY);
                self.look()?;
            }
            if let Some(watch) = watch {
                let is_early = self.now() - self.began < watch.moves_until;
                self.check_harm(watch)?;
                if is_early {
                    // A packet is dated by the look that finds it, and the second watch ends after the usual wait.
                    self.look()?;
                    while self.now() - self.began < watch.moves_until {
                        self.target.daemon.sleep(LOOK_EVERY);
                        self.look()?;
                    }
                    self.check_harm(watch)?;
                }
            }
            self.check_stranded(shared)?;
            let is_back = self.look()?;
            if self.is_late() {
                let words = format!(
                    "drained, but traffic still passes after {:?}, and may have no other way",
                    self.wait
                );
                bail!(NotSafe { verdict: Verdict::Unsafe, words });
            }
            if !is_back {
                let took = (self.last_packet - self.began).as_secs_f64();
                return Ok(format!("drained; the last packet passed after {took:.1} s"));
            }
        }
    }

    /// A shared prefix's traffic is delivered here and not relayed, so only its senders know whether it is back.
    fn check_stranded(&mut self, shared: &Shared) -> anyhow::Result<()> {
        let (daemon, entering) = (self.target.daemon, self.await_sites(shared)?);
        let mut hazards = shared.stranded(daemon).map_err(unwatched)?;
        hazards.extend(entering.iter().map(|it| {
            format!("{it} still sends through this node; lead its router to another gateway, and drain again")
        }));
        let heads = ["drained, but traffic still needs this node", UNWATCHED];
        Ok(ensure_safe(&Check { hazards, doubts: Vec::new() }, heads, "")?)
    }

    /// What a shared network sends is not relayed either, and moves only when that network's router turns to another
    /// gateway. Waits for that, and gives the networks that still send through this node when the time is up.
    fn await_sites(&mut self, shared: &Shared) -> anyhow::Result<BTreeSet<IpNet>> {
        let daemon = self.target.daemon;
        loop {
            let since_drain = self.now() - self.began;
            let silent = self.sites.find_silent(daemon, shared, since_drain).map_err(unwatched)?;
            if !silent.is_empty() {
                return Err(self.undo_for_silence(shared, &silent)?.into());
            }
            let mut entering = sites::entering_here(daemon, shared, sites::LOOK).map_err(unwatched)?;
            entering.retain(|prefix| is_network(prefix) || !self.spares_single_addresses);
            let is_late = since_drain > self.wait;
            if entering.is_empty() && self.sites.are_settled(is_late) || !entering.is_empty() && is_late {
                return Ok(&entering | &self.sites.resumed());
            }
            daemon.sleep(sites::LOOK);
        }
    }

    /// Networks that send again once the drain is undone were cut off by it. Others may merely have had no more to send.
    fn undo_for_silence(&self, shared: &Shared, silent: &BTreeSet<IpNet>) -> anyhow::Result<NotSafe> {
        let (daemon, outcome, undone) = (self.target.daemon, self.undo()?, self.now());
        let mut is_back = false;
        while !is_back && self.now() - undone < self.wait {
            daemon.sleep(sites::LOOK);
            is_back = sites::entering_here(daemon, shared, self.now() - undone)
                .is_ok_and(|it| !it.is_disjoint(silent));
        }
        let (verdict, head) = match is_back {
            true => (Verdict::Unsafe, "the drain cut a network off"),
            false => (Verdict::Unknown, "the drain may have cut a network off"),
        };
        let networks = list(&Vec::from_iter(silent.iter().map(IpNet::to_string)));
        let words = format!(
            "{head}:\nthe traffic from {networks} stopped here, and no other gateway has seen it; \
             check the routes between its router and that gateway\n{outcome}"
        );
        Ok(NotSafe { verdict, words })
    }

    /// Takes back what this command changed, if the traffic that went elsewhere is being lost.
    fn check_harm(&self, watch: &Watch) -> anyhow::Result<()> {
        let is_back = || self.target.packets().is_ok_and(|it| it != self.packets);
        let daemon = self.target.daemon;
        let moved = Some(self.began + watch.moves_until).filter(|&at| at <= self.now()).unwrap_or(self.began);
        let check = match watch.lasting_harm(daemon, is_back).map_err(unwatched)? {
            hazards if hazards.is_empty() => watch.undelivered(daemon, moved).map_err(unwatched)?,
            hazards => Check { hazards, doubts: Vec::new() },
        };
        let heads = ["the traffic did not fit elsewhere after all", UNWATCHED];
        if check.verdict() != Verdict::Unsafe {
            return Ok(ensure_safe(&check, heads, "\nThe drain stays. `neap undrain` ends it.")?);
        }
        Ok(ensure_safe(&check, heads, &format!("\n{}", self.undo()?))?)
    }

    /// Takes back what this command changed, and says whether the drain has ended by that.
    fn undo(&self) -> anyhow::Result<&'static str> {
        let (undone, _) =
            self.target.change(|peer, at| Request::Undrain { peer, ticket: self.tickets[at] })?;
        undone.unsaved.iter().for_each(|why| warn(format!("the drain may be back after a restart: {why}")));
        Ok(match self.target.packets() {
            Ok(_) => "The drain stays, as another command has asked for it too. `neap undrain` ends it.",
            Err(_) => "The drain has been undone. To keep it, add --force.",
        })
    }
}

/// Gives what the command prints.
pub fn undrain(daemon: &dyn Daemon, subject: &Subject) -> anyhow::Result<String> {
    let mut target = Target::resolve(daemon, subject)?;
    // A tunnel that only its far end has drained is refused. That is a failure only if none is ours to undrain.
    let peers: Vec<Peer> = target.ask(&Request::Peers)?;
    let is_ours = |name: &String| peers.iter().any(|it| it.interface == *name && it.drained_here);
    if target.names.iter().any(is_ours) {
        target.names.retain(is_ours);
    }
    let (undrained, _) = target.change(|peer, _| Request::Undrain { peer, ticket: None })?;
    if let Some(why) = undrained.unsaved {
        ensure!(!undrained.keeps_state, "undrained, but the drain may be back after a restart: {why}");
        warn(format!("the drain may be back after a restart: {why}"));
    }
    Ok(tables::undrained(&target.ask(&Request::Status)?, &target.ask::<Vec<_>>(&Request::Peers)?))
}
