//! `neap-lab`: runs scenarios in the simulator or on real daemons, makes scenarios, and draws reports.

mod generate;
mod page;
mod run;
mod search;
mod sim;
mod sweep;
mod trial;

use std::process::ExitCode;

use clap::Parser;

/// The simulator allocates on one thread and frees on another, and gains from huge pages.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Tests routing on a scenario: a network, its traffic and its faults.
///
/// Exits with 0 if every promise held, 1 if one broke, and 2 if the input is bad or the run is invalid.
#[derive(Parser)]
#[command(name = "neap-lab", version)]
enum Command {
    /// Run a scenario in virtual time, with the daemon's own protocol core
    Sim(sim::Args),
    /// Simulate random networks and fault schedules, looking for a broken promise
    Search(search::Args),
    /// Fail each tunnel, node or site of a scenario in turn, and rank them by the loss and delay that follow
    Sweep(sweep::Args),
    /// Run a scenario on real daemons, each in a network namespace
    Run(run::Args),
    #[command(hide = true)]
    RunShifted(run::Shifted),
    /// Write a new scenario
    #[command(subcommand)]
    Generate(generate::Args),
    /// Draw one report, or several side by side, as an HTML page or an SVG picture
    Page(page::Args),
}

fn main() -> ExitCode {
    let command = Command::parse();
    // The other threads and parts of a run would wait for ever for one that has panicked. In a search it is a failed seed.
    let (report, status) =
        (std::panic::take_hook(), if matches!(command, Command::Search(_)) { 1 } else { 2 });
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(status);
    }));
    let outcome = match command {
        Command::Sim(args) => sim::sim(&args),
        Command::Search(args) => search::search(args),
        Command::Sweep(args) => sweep::sweep(&args),
        Command::Run(args) => run::run(&args),
        Command::RunShifted(args) => args.exec(),
        Command::Generate(args) => generate::generate(args).map(|()| ExitCode::SUCCESS),
        Command::Page(args) => page::write(&args).map(|()| ExitCode::SUCCESS),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("neap-lab: {error:#}");
        ExitCode::from(2)
    })
}
