//! What one node's daemon takes of the machine, and how long it waits for it, over all its threads and starts.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::time::Duration;

use neap_scenario::{Nanos, to_seconds};
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;

use super::tallies::Usage;

/// A thread takes its account of waiting with it when it ends, so read them this many seconds apart.
/// Neap's rest for twice as long before they end.
pub const EVERY_S: u64 = 5;

#[derive(Default)]
pub struct Account {
    last: Reading,
    wall: Nanos,
    cpu: Nanos,
    /// Ready to run, and waiting for a core.
    starved: Nanos,
    peak_kib: u64,
    /// The same two times, until time 0.
    start_cpu: Nanos,
    start_starved: Nanos,
}

#[derive(Default)]
struct Reading {
    wall: Nanos,
    cpu: Nanos,
    /// By thread.
    starved: BTreeMap<OsString, Nanos>,
}

impl Account {
    /// A new process begins.
    pub fn open(&mut self, now: Nanos) {
        self.last = Reading { wall: now, ..Reading::default() };
    }

    /// Sets the times noted so far aside, as those of the start.
    pub fn mark_time_zero(&mut self) {
        (self.start_cpu, self.start_starved) = (self.cpu, self.starved);
        (self.wall, self.cpu, self.starved) = (0, 0, 0);
    }

    pub fn note(&mut self, pid: Pid, now: Nanos) {
        let Ok(cpu) = clock_getcpuclockid(pid).and_then(|clock| clock.now()) else { return };
        let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        let waits = threads.filter_map(|thread| {
            let times = fs::read_to_string(thread.path().join("schedstat")).ok()?;
            Some((thread.file_name(), times.split(' ').nth(1)?.parse().ok()?))
        });
        self.add(Reading {
            wall: now,
            cpu: Duration::from(cpu).as_nanos() as Nanos,
            starved: waits.collect(),
        });
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        let peak = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1);
        self.peak_kib = self.peak_kib.max(peak.and_then(|kib| kib.parse().ok()).unwrap_or(0));
    }

    fn add(&mut self, reading: Reading) {
        self.wall += reading.wall.saturating_sub(self.last.wall);
        self.cpu += reading.cpu - self.last.cpu;
        for (thread, waited) in &reading.starved {
            self.starved += waited.saturating_sub(self.last.starved.get(thread).copied().unwrap_or(0));
        }
        self.last = reading;
    }

    pub fn usage(&self) -> Usage {
        let percent = |time: Nanos| 100.0 * time as f64 / self.wall.max(1) as f64;
        Usage {
            cpu_percent: percent(self.cpu),
            starved_percent: percent(self.starved),
            start_cpu_s: to_seconds(self.start_cpu),
            start_starved_s: to_seconds(self.start_starved),
            peak_memory_mib: self.peak_kib as f64 / 1024.0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_waiting_of_a_thread_that_has_ended_still_counts() {
        let mut account = Account::default();
        for (wall, threads) in [(50, &[("1", 5), ("2", 20)][..]), (100, &[("1", 8), ("3", 2)])] {
            let starved = threads.iter().map(|&(thread, waited)| (thread.into(), waited)).collect();
            account.add(Reading { wall, cpu: 0, starved });
        }
        assert_eq!(account.usage().starved_percent, 30.0);
    }

    #[test]
    fn the_start_is_counted_apart() {
        let (mut account, second) = (Account::default(), neap_scenario::SECOND);
        let reading = |wall, cpu, waited| Reading {
            wall: wall * second,
            cpu: cpu * second,
            starved: [("1".into(), waited * second)].into(),
        };
        account.add(reading(10, 2, 7));
        account.mark_time_zero();
        account.add(reading(110, 3, 12));
        let Usage { start_cpu_s, start_starved_s, cpu_percent, starved_percent, .. } = account.usage();
        assert_eq!([start_cpu_s, start_starved_s, cpu_percent, starved_percent], [2.0, 7.0, 1.0, 5.0]);
    }
}
