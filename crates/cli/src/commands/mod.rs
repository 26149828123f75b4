//! The commands that an operator types, other than those that start the daemon.

pub mod apply;
pub mod drain;
mod fleet;
mod history;
mod hosts;
mod invite;
pub mod leave;
mod map;
mod measure;
mod sla;
pub mod why;

use std::path::PathBuf;

use clap::Subcommand;
use neap_api::control::flows::{self, Sender};
use neap_api::control::{Forgotten, Reloaded, Request, metrics};
use neap_config::Config;
use neap_config::policy::SigningKey;

use crate::io::{File, Query, Socket, print, warn};
use crate::tables;

#[derive(Subcommand)]
pub enum Command {
    /// Validate a configuration and exit
    Check(File),
    /// Make a private key, unless the file exists, and print its public key
    Keygen {
        /// The private key's file
        #[arg(default_value = "/etc/neap/private.key")]
        file: PathBuf,
        /// Make a key that signs the fleet's policy, instead of a node's
        #[arg(long, requires = "file")]
        signing: bool,
    },
    /// Show this node's state and counters
    Status(Query),
    /// Show each tunnel and the neighbour at its far end
    Peers(Query),
    /// Show every other node and the way to it
    Routes(Query),
    /// Show the path to a destination, the alternatives and the recent changes
    Why {
        /// A node's name or id, an address, or a flow's address and port
        destination: String,
        #[command(flatten)]
        sender: Sender,
        /// Leave out the path, which takes a round trip to learn
        #[arg(long)]
        local: bool,
        #[command(flatten)]
        query: Query,
    },
    /// Show the heaviest flows that enter here, and whose traffic this node relays
    Flows {
        /// Only those to this node, address, or address and port
        destination: Option<String>,
        #[command(flatten)]
        sender: Sender,
        /// Only those that leave by this peer
        #[arg(long, value_name = "PEER")]
        tunnel: Option<String>,
        /// Only those of this class
        #[arg(long, value_name = "NAME")]
        class: Option<String>,
        /// Only those of this tenant
        #[arg(long, value_name = "NAME")]
        tenant: Option<String>,
        /// Show so many of each
        #[arg(long, value_name = "COUNT", default_value_t = 20)]
        limit: usize,
        #[command(flatten)]
        query: Query,
    },
    /// Show what happened to this node's routes and tunnels, or on the way to a destination and back
    History(history::Args),
    /// Show the delay, loss and gaps that this node's or the fleet's traffic has met, by site, tenant and class
    Sla(sla::Args),
    /// Show every node and tunnel of the fleet, with their present load and loss
    Map(map::Args),
    /// Find the capacity of any tunnel now, in both directions
    Measure(measure::Args),
    /// Print the Prometheus metrics
    Metrics(Socket),
    /// Read the configuration again; a bad one leaves the running one in force
    Reload {
        /// Use this file's `control_socket` in place of the default socket
        #[arg(long, value_name = "FILE")]
        socket_of: Option<PathBuf>,
        #[command(flatten)]
        query: Query,
    },
    /// Move transit traffic away from this node, or all traffic off some of its tunnels, if it fits elsewhere
    Drain {
        #[command(flatten)]
        args: drain::Args,
        #[command(flatten)]
        query: Query,
    },
    /// Let traffic back onto this node, or onto one tunnel
    Undrain {
        #[command(flatten)]
        subject: drain::Subject,
        #[command(flatten)]
        socket: Socket,
    },
    /// Stop refusing traffic for the prefixes of a node that is gone, on this host
    Forget {
        /// An unreachable node's name or id, or a prefix that is still guarded
        node: String,
        #[command(flatten)]
        query: Query,
    },
    /// Print the fleet's names and addresses in the form of a hosts file
    Hosts {
        #[command(flatten)]
        args: hosts::Args,
        #[command(flatten)]
        query: Query,
    },
    /// Write every node's configuration from one inventory
    Fleet(fleet::Args),
    /// Print a token by which servers can join a pool
    Invite(invite::Args),
    /// Drain this member of a pool, give its id back, and stop its daemon
    Leave(Socket),
    /// Give the fleet a signed policy, and say which nodes lack it
    Apply {
        #[command(flatten)]
        args: apply::Args,
        #[command(flatten)]
        query: Query,
    },
}

pub fn execute(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Check(file) => {
            let config = Config::load(&file.config)?;
            config.warnings().iter().for_each(warn);
            let id = match config.lacks_id() {
                true if config.is_member() => "from its pool".into(),
                true => "from the policy".into(),
                false => config.id.to_string(),
            };
            let seeds = config.seeds.as_ref().map(|it| format!(", seeds: {}", it.len())).unwrap_or_default();
            let (file, name, peers) = (file.config.display(), &config.name, config.peers.len());
            print(&format!("{file} is valid: node {name}, id {id}, peers: {peers}{seeds}"))
        }
        Command::Keygen { file, signing } => match neap_config::keys::keygen(&file)? {
            _ if signing => print(&SigningKey::load(&file).map_err(anyhow::Error::msg)?.signer().to_string()),
            key => print(&key.to_string()),
        },
        Command::Status(query) => query.show(&Request::Status, |status| tables::status(&status)),
        Command::Peers(query) => query.show(&Request::Peers, |peers: Vec<_>| tables::peers(&peers)),
        Command::Routes(query) => query.show(&Request::Routes, |routes: Vec<_>| tables::routes(&routes)),
        Command::Why { destination, sender, local, query } => why::why(&destination, &sender, local, &query),
        Command::Flows { destination, sender, tunnel, class, tenant, limit, query } => {
            let request = Request::Flows(flows::Query {
                destination,
                sender,
                tunnel,
                class,
                tenant,
                limit: Some(limit),
            });
            query.show(&request, |flows| tables::flows(&flows))
        }
        Command::History(args) => history::history(args),
        Command::Sla(args) => sla::sla(args),
        Command::Map(args) => map::map(&args),
        Command::Measure(args) => measure::measure(&args),
        Command::Metrics(socket) => {
            let (status, peers) = (socket.ask(&Request::Status)?, socket.ask::<Vec<_>>(&Request::Peers)?);
            let sla: Vec<_> = socket.ask(&Request::SlaSeries)?;
            print(&metrics::render(&status, &peers, &sla))
        }
        Command::Reload { socket_of, mut query } => {
            if query.socket.socket.as_os_str() == neap_api::control::DEFAULT_SOCKET
                && let Some(socket) =
                    socket_of.and_then(|it| neap_config::Whereabouts::of(&it).control_socket)
            {
                query.socket.socket = socket;
            }
            query.show(&Request::Reload, |Reloaded { changes }| {
                if changes.is_empty() { "nothing changed".into() } else { changes.join("\n") }
            })
        }
        Command::Drain { args, query: Query { json: false, socket } } => {
            print(&drain::drain(&socket.socket, &args)?)
        }
        Command::Drain { args, query: Query { json: true, socket } } => {
            let (report, outcome) = drain::report(&socket.socket, &args);
            print(&serde_json::to_string(&report)?).and(outcome)
        }
        Command::Undrain { subject, socket } => print(&drain::undrain(&socket.socket, &subject)?),
        Command::Forget { node, query } => query.show(&Request::Forget { node }, forgotten),
        Command::Hosts { args, query } => hosts::hosts(&args, &query),
        Command::Fleet(args) => fleet::fleet(&args),
        Command::Invite(args) => invite::invite(&args),
        Command::Leave(socket) => print(&leave::leave(&socket.socket)?),
        Command::Apply { args, query } => apply::command(&args, &query),
    }
}

fn forgotten(Forgotten { prefixes, listed, shared }: Forgotten) -> String {
    let head = if listed.is_empty() && shared.is_empty() { "forgotten" } else { "forgotten in part" };
    let fates = [
        (prefixes, "now follows the host's other routes"),
        (listed, "stays refused, as the policy lists it or it lies in `ranges`; take it out of there first"),
        (shared, "stays refused, as another node has announced it too; forget that one as well"),
    ];
    let lines =
        fates.iter().flat_map(|(prefixes, fate)| prefixes.iter().map(move |it| format!("\n{it} {fate}")));
    lines.fold(head.into(), |all, line| all + &line)
}
