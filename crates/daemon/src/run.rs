//! Start-up: takes what the daemon needs from the host, in an order that harms no running daemon, then starts
//! the threads.

use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, panic, process, thread};

use anyhow::Context;
use neap_api::control::DEFAULT_SOCKET;
use neap_api::text::Plain;
use neap_config::{Config, DEFAULT_METRICS, Metrics, PORT, PeerConfig, PeerKind};
use neap_history::Archive;
use neap_io::socket::{self, Device, Sockets};
use neap_node::SeatEnd;
use neap_plane::{Plane, Snapshot, Unsent};
use neap_relay::{Attachments, Director, Loader, Room};

use crate::change_log::ChangeLog;
use crate::control::{Channels, ControlThread};
use crate::inbox::{Command, Inbox};
use crate::keeper;
use crate::kernel::{self, KernelThread, LastRun};
use crate::member;
use crate::server::{self, Claim, Daemon};
use crate::state::Store;
use crate::sweep;

/// A device that stays busy for longer is another program's.
const LET_GO_WITHIN: Duration = Duration::from_secs(10);

/// Runs the daemon until SIGTERM or SIGINT. It takes over the process: its signals, its log and its panics.
pub fn run(file: &Path) -> anyhow::Result<()> {
    (kernel::signals() | crate::stop::signals()).thread_block()?;
    let loader = Loader::spawn()?;
    let inbox = Arc::new(Inbox::new()?);
    crate::stop::on_signal(inbox.clone())?;
    // A core dump would hold the keys.
    nix::sys::prctl::set_dumpable(false)?;
    let own = Config::load(file)?;
    // A daemon that has lost a thread must not go on looking alive to its neighbours.
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        process::abort();
    }));

    let log = crate::log::start();
    crate::swap::protect(&own);
    let settings = if own.is_member() { member::settings(own) } else { crate::waiting::settings(own) };
    let Some(settings) = settings? else { return Ok(()) };
    let config = settings.in_force.clone();
    let (_claim, listener) = control_socket(&config)?.unzip();
    let sockets = Sockets::bind().map(Arc::new).with_context(|| {
        format!("cannot listen on UDP port {PORT}; is another daemon running on this host, or IPv6 disabled?")
    })?;
    let change_log = config.change_log.as_deref().map_or(Ok(None), |path| change_log(path, &config))?;
    let notes = Arc::new(keeper::Notes::new().context("cannot make a file in memory; allow memfd_create")?);
    crate::holder::maintain()?;
    let (device, keeper::Kept { device: kept, inheritance, attachments }) = take_device(&config.device)
        .with_context(|| {
            format!(
                "cannot make the TUN device {}; that needs CAP_NET_ADMIN, /dev/net/tun and a free name",
                config.device
            )
        })?;
    let attachments = attachments.map_or_else(Attachments::new, |file| Ok(file.into()))?;
    let attachments_file = attachments.as_fd().try_clone_to_owned()?;
    tracing::info!("{} (id {}) is starting on {}", Plain(&config.name), config.id, config.device);

    config.warnings().iter().for_each(|warning| tracing::warn!("{warning}"));

    let mut frames = Vec::new();
    let prefixes = inheritance.as_ref().and_then(|it| neap_node::handed_over_prefixes(&it.handover));
    let empty_device = || frames.extend(kept.into_iter().flat_map(|former| former.empty()));
    let (store, state) = Store::of(&config);
    let store = Arc::new(store);
    let (kernel_thread, take_over) = KernelThread::new(
        file,
        settings,
        device.index()?,
        inbox.clone(),
        store.clone(),
        &state,
        LastRun { was_kept: inheritance.is_some(), prefixes, empty_device },
    )?;
    // Only now does the host have the node's own addresses.
    let metrics = metrics_listener(config.metrics)?;
    let plane = Arc::new(Plane::new(Snapshot::empty(&config), sockets.clone(), inbox.clone()));
    plane.listen(&config)?;
    let relay = loader.start(
        plane.clone(),
        attachments,
        reason_against_kernel_relay(&config),
        room_in_kernel(&config),
    );
    let history_dir = config.state_dir.as_ref().map(|dir| dir.join(neap_config::history_dir(config.id)));
    let history = Arc::new(Archive::new(history_dir.as_deref()));
    let (kernel, seat) = (kernel_thread.shared.clone(), Arc::new(member::SeatFile::new(config.clone())));
    let daemon = Daemon { inbox, kernel, store, history, seat, at_disk: Arc::default() };
    let Daemon { inbox, kernel, store, history, seat, .. } = daemon.clone();
    let channels = Channels {
        inbox,
        plane: plane.clone(),
        kernel,
        store,
        history,
        change_log,
        notes: notes.clone(),
        relay: Director::new(relay.clone()),
    };
    let (control, unsent) = ControlThread::new(channels, state.node, inheritance)?;
    device.persist().with_context(|| format!("cannot make {} persistent", config.device))?;
    // A daemon that cannot start must not keep the guards from applying, so this comes after all that can fail.
    keeper::maintain(device.as_fd().try_clone_to_owned()?, notes, attachments_file)?;
    crate::policy_file::set_aside_if_dropped(&config);
    let (inbox, store, shared) = (daemon.inbox.clone(), daemon.store.clone(), plane.clone());
    spawn("sweep", &inbox, move |_| sweep::run(&shared))?;
    let (unsent, shared) = (unsent.map(|unsent| Unsent { frames, ..unsent }), plane.clone());
    let unfiltered = neap_host::Unfiltered::default();
    let device = device.join_udp_while(move || unfiltered.is_so());
    let busy_poll = config.busy_poll;
    spawn("forward", &inbox, move |_| socket::run(shared, sockets, relay, device, unsent, busy_poll))?;
    let shared = plane.clone();
    thread::Builder::new().name("stand-in".into()).spawn(move || crate::stand_in::run(&shared))?;
    spawn("state", &inbox, move |inbox| {
        store.keep_saving(|number, is_written| inbox.command(Command::Saved(number, is_written)))
    })?;
    let shared = plane.clone();
    spawn("kernel", &inbox, move |_| kernel_thread.run(take_over, &shared))?;
    spawn("socket", &inbox, move |_| Ok(server::serve(listener, metrics, &daemon, &plane)?))?;
    if control.run()? != Some(SeatEnd::Lost) || !seat.note_lost() || crate::stop::has_begun() {
        return Ok(());
    }
    drop(log);
    Err(member::start_anew())
}

/// Gives the TUN device, and what else the last run has left. That has a device only if it could not be given this name.
///
/// No other daemon runs, so whoever has the device open is a keeper. That may be too short of time to answer, or be exiting:
/// it then answers no more, but its close of the device waits for the kernel's routing lock.
fn take_device(name: &str) -> io::Result<(Device, keeper::Kept)> {
    let began = Instant::now();
    loop {
        let mut kept = keeper::take_over().unwrap_or_default();
        kernel::rename_former_device(name)?;
        match Device::create(name, &mut kept.device) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy && began.elapsed() < LET_GO_WITHIN => {
                thread::sleep(began.elapsed() / 8)
            }
            device => return Ok((device?, kept)),
        }
    }
}

fn reason_against_kernel_relay(config: &Config) -> Option<&'static str> {
    (!config.kernel_relay).then_some("kernel_relay = false")
}

/// The kernel relays only sealed packets on built-in tunnels, and only a node that takes a policy can come to have any. One with
/// `xdp` is taken to be going to. The room
/// cannot grow while the daemon runs, so there is some to spare.
fn room_in_kernel(config: &Config) -> Room {
    let may_seal = config.encryption.key.is_some() && (config.follows_policy() || config.xdp);
    let is_interface = |peer: &PeerConfig| matches!(peer.kind, PeerKind::Interface(_));
    let has_only_interfaces = !config.peers.is_empty() && config.peers.iter().all(is_interface);
    let pools = config.policy.iter().flat_map(|it| &it.pools).filter(|it| it.gateways.contains(&config.id));
    let members: usize = pools.map(|it| usize::from(it.size)).sum();
    let found = config.policy.as_ref().and_then(|it| it.discover).map_or(0, |it| it.most);
    Room {
        xdp: config.xdp,
        built_in: if may_seal && config.transit && !has_only_interfaces {
            2 * config.peers.len() + members + found + 64
        } else {
            0
        },
        interfaces: config.peers.iter().rposition(is_interface).unwrap_or(0) + 16,
    }
}

/// Daemons in several network namespaces share the default path, so only a configured one is a must.
fn control_socket(config: &Config) -> anyhow::Result<Option<(Claim, server::Listener)>> {
    let path = config.control_socket.as_deref().unwrap_or(Path::new(DEFAULT_SOCKET));
    match server::bind(path).with_context(|| format!("control_socket {}", path.display())) {
        Err(error) if config.control_socket.is_none() => {
            tracing::warn!("running without a control socket: {error:#}");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// A wrong path is the operator's to mend, but a sick disk must not keep a router from starting. Nothing in
/// `state_dir` does, and that is made if it is missing.
fn change_log(path: &Path, config: &Config) -> anyhow::Result<Option<ChangeLog>> {
    use io::ErrorKind::{InvalidFilename, IsADirectory, NotADirectory, NotFound, PermissionDenied};
    let is_wrong =
        |kind| matches!(kind, NotFound | PermissionDenied | IsADirectory | NotADirectory | InvalidFilename);
    let state_dir = config.state_dir.as_deref().filter(|&dir| path.parent() == Some(dir));
    match state_dir.map_or(Ok(()), std::fs::create_dir_all).and_then(|()| ChangeLog::open(path)) {
        Err(error) if state_dir.is_some() || !is_wrong(error.kind()) => {
            tracing::warn!("running without change_log {}: {error}", path.display());
            Ok(None)
        }
        result => result.map(Some).with_context(|| format!("change_log {}: cannot open it", path.display())),
    }
}

fn metrics_listener(metrics: Metrics) -> anyhow::Result<Option<socket2::Socket>> {
    Ok(match metrics {
        Metrics::Off => None,
        Metrics::At(address) => Some(server::listen_for_scrapers(address).with_context(|| {
            format!("metrics: cannot listen on {address}; choose a free port on one of this host's addresses")
        })?),
        Metrics::Default => server::listen_for_scrapers(DEFAULT_METRICS)
            .inspect_err(|error| tracing::warn!("running without metrics: {DEFAULT_METRICS}: {error}"))
            .ok(),
    })
}

/// Starts a thread whose failure ends the daemon.
fn spawn(
    name: &str,
    inbox: &Arc<Inbox>,
    work: impl FnOnce(&Arc<Inbox>) -> anyhow::Result<()> + Send + 'static,
) -> io::Result<()> {
    let inbox = inbox.clone();
    let thread = thread::Builder::new().name(name.into());
    thread.spawn(move || work(&inbox).unwrap_or_else(|error| inbox.command(Command::Fail(error)))).map(drop)
}
