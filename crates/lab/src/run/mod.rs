//! `neap-lab run`: plays a scenario on real daemons, each in a network namespace of its own.
//!
//! [`hosts`] makes the namespaces and [`fleet`] runs a [`daemon`] in each. The [`shaper`] carries packets
//! between them, while [`traffic`] and [`bulk`] play the flows. These threads only write [`records`]; the
//! [`recorder`] turns those into [`findings`], which the [`collector`] gives to the judge. All but that work on
//! each machine of a run, for its share of the nodes: see [`parts`]. [`play`] gives the order of it all.

mod args;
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
mod directory;
mod figures;
mod findings;
mod fleet;
mod hosts;
mod in_flight;
mod lab;
mod neapd;
mod node_keys;
mod openings;
mod outage_probes;
mod packet;
mod parts;
mod paths;
mod play;
mod probing;
mod recorder;
mod records;
mod restarts;
mod sealed;
mod seating;
mod shaper;
mod shifted;
mod snapshots;
mod stays;
mod sys;
mod tables;
mod tallies;
mod tcp;
mod threads;
mod traffic;
mod unrouted;
mod uplinks;
mod usage;
mod watchdog;
mod wiretap;

use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;

use anyhow::{Context, Result, ensure};
use neap_sandbox::{self as sandbox, Side};
use nix::sys::personality::{self, Persona};

pub use self::args::Args;
use self::args::DaemonName;
use self::lab::Lab;
use self::parts::coordinator::Coordinator;
use self::parts::division::Division;
use self::parts::endpoint::Transport;
use self::parts::rendezvous::{self, Rendezvous};
pub use self::shifted::Shifted;
use self::threads::tell;

/// More probes than this have no chance of being carried, even over one hop, and are refused at once.
const MOST_PPS_PER_CORE: f64 = 100_000.0;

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
        !args.sealed || args.daemon == DaemonName::Neap,
        "--sealed: {} cannot seal; leave it out",
        args.daemon
    );
    ensure!(
        args.builds.is_default() || args.daemon == DaemonName::Neap,
        "--neap and --old-neap do not go with --daemon {}; leave them out",
        args.daemon
    );
    // Neap can open only encrypted tunnels by itself.
    let encrypted = args.encrypted || scenario.discover.is_some() && args.daemon == DaemonName::Neap;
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
        let (with_ipv4, keys) = (!commands.is_empty(), node_keys::NodeKeys::new(&scenario));
        let features = directory::Features { with_ipv4, encrypted, sealed: args.sealed };
        let directory = (args.sealed || encrypted && scenario.discover.is_some())
            .then(|| directory::Directory::new(&scenario, &keys, features));
        let follower = args.sealed.then(|| sealed::follower::Follower::new(&scenario, traffic::usual_port));
        let lab = Lab {
            cores,
            with_ipv4,
            coordinator,
            transport: Transport::new(welcome.run, me, addresses, socket),
            clock: clock::Clock::new(),
            bulk,
            restarts: restarts::Restarts::new(&scenario),
            uplinks: uplinks::Uplinks::new(&scenario, &division)?,
            hosts: hosts::Hosts::build(&scenario, &division, encrypted, probing.extra_mtu())?,
            probing,
            seating,
            division,
            wiretap: encrypted.then(|| wiretap::Wiretap::new(&scenario, &keys)),
            keys,
            directory: directory.transpose()?,
            follower: follower.transpose()?,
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
