//! `neap-lab page`: reports as one self-contained HTML page, with a column for each.

mod plots;

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use maud::{Markup, PreEscaped, html};
use neap_judge::report::{self, Promise, Report};
use serde::Deserialize;

use crate::trial::{refuse_to_overwrite, write_file};

const MOST_REPORTS: usize = 8;
/// Far more than the largest scenario gives.
const MOST_MIB: u64 = 64;

#[derive(clap::Args)]
pub struct Args {
    /// Reports written by `sim` or `run`; at most 8
    #[arg(required = true, value_name = "REPORT", num_args = 1..=MOST_REPORTS)]
    reports: Vec<PathBuf>,
    /// The page to write. A name that ends in .svg gets the plots alone, as one picture
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn write(args: &Args) -> Result<()> {
    let mut reports = Vec::new();
    for path in &args.reports {
        refuse_to_overwrite(path, &args.out)?;
        reports.push(read(path).with_context(|| path.display().to_string())?);
    }
    let plots = plots::draw(&reports)?;
    let alone = args.out.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("svg"));
    write_file(&args.out, &if alone { plots } else { page(&reports, &plots) })
}

fn read(path: &Path) -> Result<Report> {
    #[derive(Deserialize)]
    struct Version {
        format: u32,
    }
    const NO_REPORT: &str = "is not a report; give a file that `sim` or `run` wrote with --report";
    let text = File::open(path).and_then(|file| io::read_to_string(file.take(MOST_MIB << 20)));
    let text = text.context("cannot be read")?;
    ensure!((text.len() as u64) < MOST_MIB << 20, "is over {MOST_MIB} MiB, so it {NO_REPORT}");
    let text = text.trim_start_matches('\u{feff}');
    let Version { format } = serde_json::from_str(text).context(NO_REPORT)?;
    ensure!(format <= report::FORMAT, "is a report of format {format}; use a later neap-lab");
    serde_json::from_str(text).context(NO_REPORT)
}

fn verdict(promise: &Promise) -> Markup {
    html! {
        span class={ "verdict " (promise.verdict.to_string().to_lowercase()) } { (promise.verdict) }
        " " (promise.evidence)
        @if !promise.examples.is_empty() {
            details {
                summary { "examples" }
                ul { @for example in &promise.examples { li { (example) } } }
            }
        }
    }
}

fn faults(report: &Report) -> Markup {
    html! {
        @if report.outage_s.faults.is_empty() {
            "none"
        } @else {
            details {
                summary { (report.outage_s.faults.len()) ", with their outages" }
                ul {
                    @for fault in &report.outage_s.faults {
                        li { "at " (fault.at_s) " s " (fault.what) ": " (fault.outage) }
                    }
                }
            }
        }
    }
}

/// `plots` is trusted: the plotting library has escaped the text in it.
fn page(reports: &[Report], plots: &str) -> String {
    let figures: Vec<_> = reports.iter().map(Report::figures).collect();
    let row = |label: &str, cell: &dyn Fn(usize) -> Markup| {
        html! { tr { th scope="row" { (label) } @for column in 0..reports.len() { td { (cell(column)) } } } }
    };
    let body = html! {
        h1 { (reports[0].scenario) }
        table {
            tr { td {} @for report in reports { th scope="col" { (report.title()) } } }
            (row("result", &|column| html! { strong { (reports[column].conclusion()) } }))
            @for (index, promise) in reports.iter().map(|it| &it.promises).max_by_key(|all| all.len()).into_iter().flatten().enumerate() {
                (row(&promise.title(), &|column| {
                    reports[column].promises.get(index).map(verdict).unwrap_or_default()
                }))
            }
        }
        h2 { "Over time" }
        figure { (PreEscaped(plots)) }
        h2 { "Figures" }
        table {
            tr { td {} @for report in reports { th scope="col" { (report.title()) } } }
            @for (index, (label, _)) in figures[0].iter().enumerate() {
                (row(label, &|column| html! { (figures[column][index].1) }))
            }
            (row("faults", &|column| faults(&reports[column])))
        }
    };
    neap_cli::html::document(&format!("{} - neap-lab", reports[0].scenario), include_str!("page.css"), body)
}
