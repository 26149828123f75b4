//! `neap measure`: which tunnels are meant, and what was found.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use neap_api::control::errand::Measured;
use neap_api::control::{Request, Status};
use serde::Deserialize;
use serde_json::json;

use crate::columns::{mbit, table};
use crate::io::{Query, print};
use crate::map::{self, FleetMap, Guess, Tunnel, questions, survey};

/// A sweep that is run again meets a little more or less traffic.
const MARGIN: f64 = 1.25;

#[derive(clap::Args)]
pub struct Args {
    /// A peer or its neighbour, as `neap peers` names them; or any two nodes that have a tunnel between them
    #[arg(value_name = "PEER|NODE", num_args = 1..=2, required_unless_present = "sweep")]
    ends: Vec<String>,
    /// Measure all that a sweep rests on, as `neap-lab sweep --json` wrote it
    #[arg(long, value_name = "FILE", conflicts_with_all = ["ends", "up_to"])]
    sweep: Option<PathBuf>,
    /// Stop once so many Mbit/s have been shown to pass
    #[arg(long, value_name = "MBIT", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    up_to: u32,
    #[command(flatten)]
    query: Query,
}

/// What is needed of a sweep's row.
#[derive(Deserialize)]
struct Row {
    guesses: Vec<Guess>,
}

/// The most that any row wants of each direction, by its two ends.
fn read_sweep(file: &Path) -> anyhow::Result<BTreeMap<[String; 2], f64>> {
    let text = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let rows: Vec<Row> = serde_json::from_slice(&text).with_context(|| {
        format!("{} is not what this version's `neap-lab sweep --json` writes", file.display())
    })?;
    let mut wanted = BTreeMap::<_, f64>::new();
    for Guess { from, to, mbit } in rows.into_iter().flat_map(|row| row.guesses) {
        wanted.entry([from, to]).and_modify(|most| *most = most.max(mbit)).or_insert(mbit);
    }
    Ok(wanted)
}

fn node_id(fleet: &FleetMap, text: &str) -> anyhow::Result<u16> {
    let is_it =
        |it: &&map::Node| it.name.eq_ignore_ascii_case(text.trim()) || text.trim().parse() == Ok(it.id);
    match Vec::from_iter(fleet.nodes.iter().filter(is_it))[..] {
        [node] => Ok(node.id),
        [] => bail!("{text:?} is no known node's name or id; see `neap map`"),
        _ => bail!("several nodes are {text:?}; give an id"),
    }
}

fn choose<'a>(args: &Args, fleet: &'a FleetMap) -> anyhow::Result<Vec<(&'a Tunnel, f64)>> {
    let (socket, up_to) = (&args.query.socket, f64::from(args.up_to));
    let between = |ends: [u16; 2]| {
        fleet.tunnels.iter().filter(move |it| (it.from_id, it.to_id) == (ends[0], Some(ends[1])))
    };
    let tunnels: Vec<_> = match (&args.sweep, &args.ends[..]) {
        (Some(file), _) => {
            let ids: BTreeMap<_, _> =
                map::scenario_names(fleet).into_iter().map(|(id, name)| (name, id)).collect();
            let mut wanted = Vec::new();
            for (ends, mbit) in read_sweep(file)? {
                let found = ids.get(&ends[0]).zip(ids.get(&ends[1])).map(|(&from, &to)| between([from, to]));
                let found = Some(Vec::from_iter(found.into_iter().flatten())).filter(|it| !it.is_empty());
                let found = found.ok_or_else(|| {
                    anyhow!("the fleet has no tunnel {ends:?} now; export and sweep it again")
                })?;
                wanted.extend(found.into_iter().map(|it| (it, mbit * MARGIN)));
            }
            return Ok(wanted);
        }
        (None, [a, b]) => {
            let [a, b] = [node_id(fleet, a)?, node_id(fleet, b)?];
            between([a, b]).chain(between([b, a])).collect()
        }
        (None, ends) => {
            let Status { id, .. } = socket.ask(&Request::Status)?;
            survey::tunnels_called(&socket.socket, fleet, id, &ends[0])?
                .into_iter()
                .map(|at| &fleet.tunnels[at])
                .collect()
        }
    };
    ensure!(!tunnels.is_empty(), "those two have no tunnel between them; see `neap map`");
    Ok(tunnels.into_iter().map(|it| (it, up_to)).collect())
}

pub fn measure(args: &Args) -> anyhow::Result<()> {
    let socket = &args.query.socket.socket;
    let fleet = questions::census(socket, false)?;
    let results = questions::measure(socket, &choose(args, &fleet)?);
    let text = if args.query.json {
        let row = |(it, result): &(&Tunnel, Result<Measured, _>)| {
            let (found, error) = (result.as_ref().ok(), result.as_ref().err().map(ToString::to_string));
            let (capacity, measured) =
                (found.map(|it| it.capacity_mbit), found.is_some_and(|it| it.measured));
            json!({"from": it.from, "to": it.to, "peer": it.peer, "capacity_mbit": capacity, "measured": measured, "error": error})
        };
        serde_json::to_string(&Vec::from_iter(results.iter().map(row)))?
    } else if results.is_empty() {
        "The sweep rests on no guess.".into()
    } else {
        let found = |result: &Result<Measured, _>| match result {
            Ok(it) => format!("{}{}", if it.measured { "" } else { "over " }, mbit(Some(it.capacity_mbit))),
            Err(why) => format!("unknown: {why}"),
        };
        table(
            ["FROM", "TO", "CAPACITY"],
            results.iter().map(|(it, result)| [it.from.clone(), it.far_end(), found(result)]),
        )
    };
    print(&text)?;
    let failed = results.iter().filter(|it| it.1.is_err()).count();
    ensure!(failed == 0, "directions that could not be measured: {failed}");
    Ok(())
}
