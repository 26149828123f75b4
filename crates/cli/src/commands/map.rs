//! `neap map`: its options, and where its output goes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use neap_api::control::Request;

use crate::io::{Query, print, warn};
use crate::map::{self, Advice, Exported, FleetMap, Trouble, questions};

#[derive(clap::Args)]
pub struct Args {
    /// Only this node or site, and its tunnels
    #[arg(value_name = "NODE|SITE")]
    place: Option<String>,
    /// Only tunnels that have no room left
    #[arg(long, conflicts_with = "local")]
    full: bool,
    /// Only tunnels that lose over 1% by themselves
    #[arg(long, conflicts_with = "local")]
    lossy: bool,
    /// Only tunnels that are down
    #[arg(long, conflicts_with = "local")]
    down: bool,
    /// Ask no other node, so their tunnels show only a delay
    #[arg(long)]
    local: bool,
    /// List the tunnels worth opening, the idle ones, and the single points of failure
    #[arg(long, conflicts_with_all = ["place", "full", "lossy", "down", "local", "scenario"])]
    advise: bool,
    /// Draw the whole fleet as one HTML page
    #[arg(long, value_name = "FILE", conflicts_with_all = ["place", "full", "lossy", "down", "json"])]
    page: Option<PathBuf>,
    /// Write the tunnels and the present traffic as a scenario for neap-lab
    #[arg(long, value_name = "FILE", conflicts_with_all = ["place", "full", "lossy", "down", "json", "local"])]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    query: Query,
}

fn write(file: &Path, text: &str) -> anyhow::Result<()> {
    fs::write(file, text).with_context(|| format!("cannot write {}", file.display()))
}

pub fn map(args: &Args) -> anyhow::Result<()> {
    let mut fleet: FleetMap = match args.local {
        true => args.query.socket.ask(&Request::Map { local: true, flows: false })?,
        false => questions::census(&args.query.socket.socket, args.scenario.is_some())?,
    };
    let advice = args.advise.then(|| Advice::ask(&args.query.socket.socket, &fleet));
    if let Some(file) = &args.page {
        write(file, &map::page(&fleet, advice.as_ref()))?;
    }
    match advice {
        Some(advice) if args.query.json => return print(&serde_json::to_string(&advice)?),
        Some(advice) => return print(&(advice.tables() + &advice.summary())),
        None => {}
    }
    if let Some(file) = &args.scenario {
        let Exported { scenario, notes } = map::export(&fleet);
        write(file, &scenario.to_json())?;
        notes.iter().for_each(warn);
        let (flows, mbit) =
            (scenario.flows.len(), scenario.flows.iter().fold(0.0, |sum, it| sum + it.rate_mbit));
        return print(&format!("{} Flows: {flows}, at {mbit:.1} Mbit/s.", fleet.summary()));
    }
    if let Some(place) = &args.place {
        fleet.keep_place(place.trim()).map_err(anyhow::Error::msg)?;
    }
    let summary = fleet.summary();
    let wanted = [(args.full, Trouble::Full), (args.lossy, Trouble::Lossy), (args.down, Trouble::Down)];
    let troubles: Vec<_> =
        wanted.into_iter().filter_map(|(wanted, trouble)| wanted.then_some(trouble)).collect();
    if !troubles.is_empty() {
        fleet.keep_troubles(&troubles);
    }
    match args.page {
        Some(_) => print(&summary),
        None if args.query.json => print(&serde_json::to_string(&fleet)?),
        None => print(&(map::tables(&fleet) + &summary)),
    }
}
