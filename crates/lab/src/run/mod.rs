//! `neap-lab run`: plays a scenario on real daemons, each in a network namespace of its own.
//!
//! [`hosts`] makes the namespaces and [`fleet`] runs a [`daemon`] in each. The [`shaper`] carries packets
//! between them, while [`traffic`] and [`bulk`] play the flows. These threads only write [`records`]; the
//! [`recorder`] turns those into [`findings`], which the [`collector`] gives to the judge. All but that work on
//! each machine of a run, for its share of the nodes: see [`parts`]. [`play`] gives the order of it all.

mod babeld;
mod builds;
mod bulk;
mod classes;
mod clock;
mod collector;
mod commands;
mod converge;
mod copies;
mod crowding;
mod daemon;
mod figures;
mod findings;
mod fleet;
mod hosts;
mod in_flight;
mod neapd;
mod outage_probes;
mod packet;
mod parts;
mod paths;
mod play;
mod probing;
mod recorder;
mod records;
mod restarts;
mod seating;
mod shaper;
mod snapshots;
mod stays;
mod sys;
mod tables;
mod traffic;
mod unrouted;
mod uplinks;
mod usage;
mod watchdog;
mod wiretap;

use std::ffi::OsString;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use blake2::{Blake2s256, Digest};
use clap::ValueEnum;
use neap_sandbox::{self as sandbox, Side};
use neap_scenario::{Nanos, NodeIx, Scenario, to_seconds};
use nix::sys::personality::{self, Persona};

use crate::trial::{Common, number_within};
use parts::coordinator::Coordinator;
use parts::division::Division;
use parts::rendezvous::{self, Rendezvous, Terms};
use parts::transport::Transport;

/// More probes than this have no chance of being carried, even over one hop, and are refused at once.
const MOST_PPS_PER_CORE: f64 = 100_000.0;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    common: Common,
    /// Multiply the rates of tunnels, flows and cross traffic by this, so that the network fits the CPUs
    #[arg(long, value_name = "F", default_value_t = 1.0, value_parser = |text: &str| number_within(text, 1e-6, 1e3))]
    scale: f64,
    /// Play only this share of the flows, evenly picked, so that fewer packets cross tunnels of the same size
    #[arg(long, value_name = "F", default_value_t = 1.0, value_parser = |text: &str| number_within(text, 0.0, 1.0))]
    flow_share: f64,
    /// The routing daemon to run on every node
    #[arg(long, value_enum, default_value_t = DaemonName::Neap)]
    daemon: DaemonName,
    #[command(flatten)]
    builds: builds::Options,
    /// Give Neap encrypted peers over plain links, instead of peers that are interfaces
    #[arg(long)]
    encrypted: bool,
    /// The size of the IP packets of steady flows that name none. Above 1280 all MTUs grow with it [default: 200 to 1000, by the slowest tunnel]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(*probing::SIZES.start() as i64..=probing::JUMBO as i64))]
    packet_bytes: Option<u16>,
    /// How many extra probes may time the outages
    #[arg(long, value_name = "BUDGET", value_enum, default_value_t = outage_probes::Budget::Bounded)]
    outage_probes: outage_probes::Budget,
    /// Spread the daemons' first starts over this many seconds
    #[arg(long, value_name = "S", default_value_t = 0.0, value_parser = |text: &str| number_within(text, 0.0, 3600.0))]
    stagger: f64,
    /// Keep each daemon on one core, beside a shaper that never sleeps [default: with --machines, under much traffic]
    #[arg(long, value_name = "BOOL")]
    seated: Option<bool>,
    /// Run a shell command inside a node from time 0; may be repeated
    #[arg(long, num_args = 2, value_names = ["NODE", "COMMAND"])]
    exec: Vec<String>,
    /// Keep the daemons' configurations and logs in this directory
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
    #[command(flatten)]
    parts: rendezvous::Options,
}

impl Args {
    /// All that decides what a run does, and so must be the same in each part.
    fn terms(&self, scenario: &Scenario, packet_bytes: u16) -> Terms {
        let digest = |text: String| format!("{:.12x}", Blake2s256::digest(text));
        let terms = [
            ("the lab's version", env!("CARGO_PKG_VERSION").into()),
            ("--scale", self.scale.to_string()),
            ("--flow-share", self.flow_share.to_string()),
            ("--duration", to_seconds(scenario.duration).to_string()),
            (
                "the scenario",
                format!("{:?} with the digest {}", scenario.name, digest(format!("{scenario:?}"))),
            ),
            ("--daemon", self.daemon.to_string()),
            ("--old-neap", self.builds.terms()),
            ("--encrypted", self.encrypted.to_string()),
            ("--packet-bytes", packet_bytes.to_string()),
            ("--outage-probes", format!("{:?}", self.outage_probes).to_lowercase()),
            ("--stagger", self.stagger.to_string()),
            ("--exec", format!("commands with the digest {}", digest(format!("{:?}", self.exec)))),
        ];
        terms.into_iter().map(|(name, value)| (name.into(), value)).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum DaemonName {
    Neap,
    Babeld,
    BabeldFast,
}

impl std::fmt::Display for DaemonName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.to_possible_value().expect("no name is hidden").get_name())
    }
}

/// What all the threads of a part share. It lasts until the process ends.
struct Lab {
    scenario: Scenario,
    probing: probing::Probing,
    cores: usize,
    /// Only the user's commands need IPv4. It doubles the routes, which all nodes install under one kernel lock.
    with_ipv4: bool,
    coordinator: &'static Coordinator,
    division: Division,
    seating: seating::Seating,
    transport: Transport,
    clock: clock::Clock,
    bulk: bulk::Bulk,
    restarts: restarts::Restarts,
    hosts: hosts::Hosts,
    uplinks: uplinks::Uplinks,
    /// There is one if the peers are encrypted.
    wiretap: Option<wiretap::Wiretap>,
    paths: paths::Paths,
    inbox: records::Inbox,
    outage_probes: outage_probes::OutageProbes,
    progress: Mutex<figures::Carried>,
    trials_lost_by_chance: AtomicUsize,
    /// The scenario is over, and only probes still under way remain to be recorded.
    observed: AtomicBool,
    /// The shapers and clients may stop.
    finished: AtomicBool,
}

impl Lab {
    /// Whether a time on the clock lies within the scenario.
    fn is_measured(&self, at: Nanos) -> bool {
        self.clock.zero().is_some_and(|zero| (zero..zero + self.scenario.duration).contains(&at))
    }
}

/// Forks, so no thread may have been started before. It returns in both processes, with the same exit code.
pub fn run(args: &Args) -> Result<ExitCode> {
    let mut scenario = args.common.load()?.scaled(args.scale);
    scenario.check_real()?;
    traffic::thin(&mut scenario, args.flow_share);
    ensure!(
        !args.encrypted || args.daemon == DaemonName::Neap,
        "--encrypted: {} cannot encrypt; leave it out",
        args.daemon
    );
    ensure!(
        args.builds.is_default() || args.daemon == DaemonName::Neap,
        "--neap and --old-neap do not go with --daemon {}; leave them out",
        args.daemon
    );
    let commands = commands::Commands::parse(&scenario, &args.exec)?;
    let daemon: Box<dyn daemon::Daemon> = match args.daemon {
        DaemonName::Neap => Box::new(neapd::Neap(builds::Builds::new(&args.builds, &scenario)?)),
        name => Box::new(babeld::Babeld { tuned: name == DaemonName::BabeldFast }),
    };
    if let Some(directory) = &args.logs {
        std::fs::create_dir_all(directory)
            .with_context(|| format!("--logs: cannot make {}", directory.display()))?;
    }
    if scenario.nodes.iter().any(|node| node.clock_drift_ppm != 0.0) {
        tell("clock_drift_ppm has no effect: real daemons on one machine share the rate of its clock");
    }
    let probing = probing::Probing::new(&scenario, args.packet_bytes);
    let (least, most) = (*probing::SIZES.start(), probing.largest());
    if scenario.flows.iter().filter_map(|flow| flow.packet_bytes).any(|size| size < least || size > most) {
        tell(format!(
            "packet_bytes: the lab sends {least} to {most} bytes; flows beyond that keep only their rate"
        ));
    }
    let cores = thread::available_parallelism()?.get();
    let bulk = bulk::Bulk::new(&scenario)?;
    let Rendezvous { me, machines, addresses, welcome, connections, socket } =
        rendezvous::meet(&args.parts, args.terms(&scenario, probing.packet_bytes), cores)?;
    let all_cores: usize = welcome.cores.iter().sum();
    let (pps, most_pps) = (probing.peak_pps(&scenario), MOST_PPS_PER_CORE * all_cores as f64);
    ensure!(
        pps <= most_pps,
        "{}: the flows send {pps:.0} packets/s, and {all_cores} cores cannot carry over {most_pps:.0}; \
         use a --scale well under {:.2e}",
        args.common.scenario.display(),
        args.scale * most_pps / pps
    );

    // Daemons whose code lies at the same addresses share what the processor has learned of its branches, as one that
    // had a machine to itself would keep that. A host may forbid this, and the run then only costs more.
    _ = personality::get().and_then(|usual| personality::set(usual | Persona::ADDR_NO_RANDOMIZE));
    if let Side::Outside(code) = sandbox::enter()? {
        return Ok(code.into());
    }
    let coordinator = Coordinator::open(me, machines, connections)?;
    let play = || {
        let division = Division::new(&scenario, &probing, &welcome.cores, me)?;
        // Each thread holds a few files for a moment, and each connection two.
        let spare = 8 * cores + 2 * coordinator.parts() + 32;
        sandbox::allow_open_files(
            hosts::Hosts::open_files(&scenario, &division) + bulk.open_files() + spare,
        )?;
        if !commands.is_empty() {
            hosts::publish_names(&scenario)?;
        }
        let outage_probes =
            outage_probes::OutageProbes::new(&scenario, &probing, args.outage_probes, all_cores);
        let extra_pps = outage_probes.alert_pps(division.share());
        let seating = seating::Seating::new(&scenario, &division, cores, extra_pps, args.seated)?;
        let lab = Lab {
            cores,
            with_ipv4: !commands.is_empty(),
            coordinator,
            transport: Transport::new(welcome.run, me, addresses, socket),
            clock: clock::Clock::new(),
            bulk,
            restarts: restarts::Restarts::new(&scenario),
            uplinks: uplinks::Uplinks::new(&scenario, &division)?,
            hosts: hosts::Hosts::build(&scenario, &division, args.encrypted, probing.extra_mtu())?,
            probing,
            seating,
            division,
            wiretap: args.encrypted.then(|| wiretap::Wiretap::new(&scenario)),
            paths: paths::Paths::new(scenario.nodes.len()),
            inbox: records::Inbox::default(),
            outage_probes,
            progress: Mutex::default(),
            trials_lost_by_chance: AtomicUsize::new(0),
            observed: AtomicBool::new(false),
            finished: AtomicBool::new(false),
            scenario,
        };
        play::play(Box::leak(Box::new(lab)), Box::leak(daemon), commands, args)
    };
    let report = play();
    coordinator.leave(&report);
    args.common.conclude(&report?)
}

/// A program to run with its monotonic clocks ahead. Only a process of one thread can arrange that, so the
/// lab starts such a daemon through a second copy of itself.
#[derive(clap::Args)]
pub struct Shifted {
    seconds: f64,
    program: OsString,
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

impl Shifted {
    /// Returns only if it fails.
    pub fn exec(self) -> Result<ExitCode> {
        sandbox::shift_clocks(Duration::try_from_secs_f64(self.seconds)?).context(
            "cannot apply clock_offset_s, which needs time namespaces and an offset under 100 years",
        )?;
        let error = std::process::Command::new(&self.program).args(self.arguments).exec();
        Err(error).with_context(|| format!("cannot start {}: build or install it", self.program.display()))
    }
}

/// The node that an option names.
fn node_named(scenario: &Scenario, option: &str, name: &str) -> Result<NodeIx> {
    let node = scenario.nodes.iter().position(|node| node.name == name);
    node.with_context(|| format!("{option}: use the name of a node; the scenario has no {name:?}"))
}

/// Shows a line on standard error. A closed pipe must not end a long run.
fn tell(line: impl std::fmt::Display) {
    _ = writeln!(std::io::stderr(), "{line}");
}

/// The other threads, and the other parts, would wait for ever for one that has panicked. So that ends the run.
fn spawn<T: Send + 'static>(name: &str, work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    let work = || catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| std::process::exit(2));
    thread::Builder::new().name(name.into()).spawn(work).expect("the system allows another thread")
}

fn join<T>(thread: JoinHandle<T>) -> T {
    thread.join().expect("a panic has ended the process")
}
