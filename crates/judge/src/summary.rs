//! A report in a few lines, for a person.

use std::fmt;

use crate::report::{Excess, Found, Promise, Protected, Report, Rules, Severe, SomeFlows, Waits};
use crate::{Mode, Verdict};

/// With more faults than this, only the worst are listed.
const FAULTS_SHOWN: usize = 8;

impl Promise {
    /// The name as it stands in a sentence.
    pub fn title(&self) -> String {
        self.name.replace('_', " ")
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Verdict::Kept => "kept",
            Verdict::Broken => "BROKEN",
            Verdict::Untested => "untested",
        })
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Waits { count: 0, .. } => write!(f, "no flow waited"),
            Waits { count, p50, p99, max } => {
                write!(f, "p50 {p50:.3} s, p99 {p99:.3} s, max {max:.3} s over {count} flows")
            }
        }
    }
}

impl fmt::Display for Severe {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let counts: Vec<_> = self.counts().map(|(kind, count)| format!("{count} {kind}")).collect();
        f.pad(&counts.join(", "))
    }
}

impl fmt::Display for Excess {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "p50 {:.2} ms, p99 {:.2} ms, max {:.2} ms", self.p50, self.p99, self.max)
    }
}

impl Report {
    /// What was run, in one line.
    pub fn title(&self) -> String {
        let mode = if self.mode == Mode::Sim { "simulated" } else { "real daemons" };
        let scale = if self.scale == 1.0 { String::new() } else { format!(", scale {}", self.scale) };
        format!("{} under {} ({mode}{scale})", self.scenario, self.subject)
    }

    /// The main figures, each with a label. Every report has the same labels.
    pub fn figures(&self) -> Vec<(&'static str, String)> {
        let after = |seconds: Option<f64>| seconds.map_or("never".into(), |s| format!("after {s:.1} s"));
        let seen = |count: Option<u64>| count.map_or("not visible".into(), |count| count.to_string());
        let measured = |figure: Option<String>| figure.unwrap_or("not measured".into());
        let percent = |share: f64| format!("{:.4}%", share * 100.0);
        let last = &self.last_minute;
        let size = format!("{} nodes, {} tunnels, {} flows", self.nodes, self.tunnels, self.flows);
        let control = [last.control_bytes, self.peak_control_bytes].map(|bytes| bytes / 1e3);
        vec![
            ("network", format!("{size}, {} s, seed {}", self.duration_s, self.seed)),
            ("converged", after(self.converged_s)),
            ("calm", after(self.calm_after_s)),
            (
                "severe breaches",
                measured(self.severe.map(|severe| format!("{severe} ({} stalls)", self.stalls))),
            ),
            ("outage", self.outage_s.all.to_string()),
            ("rejoin", self.rejoin_s.to_string()),
            ("lost in all", format!("{:.4} Gbit", self.lost_gbit)),
            ("guard drops", seen(self.guard_drops)),
            ("false downs", seen(self.false_downs)),
            (
                "control per node",
                format!("{:.2} kB/s in the last minute, at most {:.1} kB/s", control[0], control[1]),
            ),
            ("from 30 s: loss", measured(self.overall.map(|overall| percent(overall.loss)))),
            ("from 30 s: excess", measured(self.overall.map(|overall| overall.excess_ms.to_string()))),
            ("last minute: loss", percent(last.loss)),
            ("last minute: excess", last.excess_ms.to_string()),
            ("last minute: ideal", measured(last.ideal_p99_ms.map(|p99| format!("p99 {p99:.2} ms")))),
            ("last minute: moves", last.moves.to_string()),
            ("last minute: bulk", format!("{:.1} Mbit/s", last.bulk_mbit)),
        ]
    }

    pub fn conclusion(&self) -> String {
        match self.exit_code() {
            0 => "No promise was broken.".into(),
            1 => format!("Broken: {}.", self.broken().join(", ").replace('_', " ")),
            _ => format!("The run is invalid: {}.", self.invalid.join("; ")),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}\n", self.title().replace(char::is_control, " "))?;
        for (label, value) in self.figures() {
            writeln!(f, "  {label:<21}{value}")?;
        }
        if let Some(Protected { raw_loss, excess_ms, outage_s, overhead, .. }) = self.protected {
            let (loss, p99, outage) = (raw_loss * 100.0, excess_ms.p99, outage_s.max);
            let figures = format!("{loss:.4}% lost, p99 excess {p99:.2} ms, longest outage {outage:.3} s");
            writeln!(f, "  {:<21}{figures}, overhead {overhead:.2}", "protected flows")?;
        }
        if let Some(SomeFlows { raw_loss, excess_ms: Excess { mean, p99, .. } }) = self.high {
            let figures = format!("{:.4}% lost, excess {mean:.2} ms, p99 {p99:.2} ms", raw_loss * 100.0);
            writeln!(f, "  {:<21}{figures}", "high priority")?;
        }
        if let Some((found, excess)) = self.found.zip(self.last_minute.excess_over_possible_ms) {
            let Found { open, possible, closed, .. } = found;
            let last = found.last_change_s.map_or(String::new(), |s| format!(", last change at {s:.0} s"));
            writeln!(f, "  {:<21}{open} of {possible} open, {closed} closed{last}", "found tunnels")?;
            writeln!(f, "  {:<21}{excess} in the last minute", "over all possible")?;
        }
        if let Some(Rules { metered_gbit, last_minute_metered_mbit: mbit, .. }) = self.rules {
            writeln!(
                f,
                "  {:<21}{metered_gbit:.3} Gbit, {mbit:.2} Mbit/s in the last minute",
                "on metered tunnels"
            )?;
        }
        let mut faults: Vec<_> = self.outage_s.faults.iter().collect();
        faults.sort_by(|x, y| y.outage.max.total_cmp(&x.outage.max));
        if faults.len() > FAULTS_SHOWN {
            writeln!(f, "\n  The worst of {} faults:", faults.len())?;
        } else if !faults.is_empty() {
            writeln!(f)?;
        }
        faults.truncate(FAULTS_SHOWN);
        faults.sort_by(|x, y| x.at_s.total_cmp(&y.at_s));
        for fault in faults {
            writeln!(f, "  at {:.1} s {}: {}", fault.at_s, fault.what, fault.outage)?;
        }
        writeln!(f)?;
        for promise in &self.promises {
            writeln!(f, "  {:<18}{:<10}{}", promise.title(), promise.verdict, promise.evidence)?;
            for example in &promise.examples {
                writeln!(f, "      {example}")?;
            }
        }
        write!(f, "\n{}", self.conclusion())
    }
}
