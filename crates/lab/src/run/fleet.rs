//! This part's daemons: starts them, applies the scenario's events to them, and measures what they use.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use neap_scenario::{Action, Disk, Event, Nanos, NodeIx, Throttle};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rayon::prelude::*;

use super::daemon::{Daemon, NodeFiles};
use super::findings::{Finding, Logged};
use super::lab::Lab;
use super::seating;
use super::sys::priority;
use super::tallies::Usage;
use super::usage::{self, Account};

pub struct Fleet<'a> {
    lab: &'a Lab,
    daemon: &'a dyn Daemon,
    /// A monotonic clock cannot be negative. So all clocks are this far ahead, and a slow one less so.
    clock_lead_s: f64,
    members: BTreeMap<NodeIx, Member>,
    /// Each with the time at which it began.
    throttles: BTreeMap<NodeIx, (Throttle, Nanos)>,
}

#[derive(Default)]
struct Member {
    process: Option<Child>,
    starts: usize,
    meant_to_live: bool,
    paused: bool,
    out_of_quota: bool,
    /// The process was last sent SIGSTOP.
    halted: bool,
    account: Account,
}

impl<'a> Fleet<'a> {
    /// Starts every daemon: evenly over `stagger`, or as nearly at once as the machine can.
    pub fn start(lab: &'a Lab, daemon: &'a dyn Daemon, stagger: Nanos) -> Result<Self> {
        let offsets = lab.scenario.events.iter().map(|event| match event.action {
            Action::Start { clock_offset_s, .. } => -clock_offset_s,
            _ => 0.0,
        });
        let mut fleet = Self {
            lab,
            daemon,
            clock_lead_s: offsets.fold(0.0, f64::max),
            members: BTreeMap::new(),
            throttles: BTreeMap::new(),
        };
        let (nodes, began) = (lab.scenario.nodes.len(), lab.clock.now());
        let start = |node: NodeIx| {
            lab.clock.sleep_until(began + stagger / nodes as Nanos * node as Nanos);
            let mut member = Member::default();
            member.adopt(fleet.launch(node, 0, 0.0)?, lab.clock.now());
            Ok((node, member))
        };
        fleet.members = match stagger {
            0 => lab.division.nodes.par_iter().copied().map(start).collect::<Result<_>>()?,
            _ => lab.division.nodes.iter().copied().map(start).collect::<Result<_>>()?,
        };
        Ok(fleet)
    }

    fn launch(&self, node: NodeIx, life: usize, clock_offset_s: f64) -> Result<Child> {
        let files = NodeFiles::new(node, life);
        fs::create_dir_all(&files.state)?;
        let program = self.daemon.program(node, life);
        let shift_s = self.clock_lead_s + clock_offset_s;
        let mut command = Command::new(if shift_s > 0.0 { Path::new("/proc/self/exe") } else { program });
        if shift_s > 0.0 {
            command.args(["run-shifted", &shift_s.to_string()]).arg(program);
        }
        let output = File::create(&files.output)?;
        command.args(self.daemon.prepare(self.lab, node, &files)?);
        command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        let cores = self.lab.seating.core(self.lab.seating.seat_of(node));
        let daemon = self.lab.hosts[node].namespace.within(|| {
            priority::start_on(cores, || command.spawn())?
                .with_context(|| format!("cannot start {}: build or install it", program.display()))
        })?;
        if seating::is_heavy(&self.lab.scenario, &self.lab.division, node) {
            priority::favour_process(daemon.id());
        }
        Ok(daemon)
    }

    /// Keeps a copy of the disks that will be brought back as `old`, and starts counting CPU time.
    pub fn mark_time_zero(&mut self) -> Result<()> {
        for event in &self.lab.scenario.events {
            if let Action::Start { node, disk: Disk::Old, .. } = event.action
                && self.members.contains_key(&node)
            {
                let files = NodeFiles::new(node, 0);
                copy_disk(files.state.as_ref(), files.state_at_zero.as_ref())?;
            }
        }
        for member in self.members.values_mut() {
            member.note_usage(self.lab.clock.now());
            member.account.mark_time_zero();
        }
        Ok(())
    }

    /// Applies an event to a daemon of this part. The shaper applies those that concern tunnels.
    pub fn apply(&mut self, event: &Event) -> Result<()> {
        let (Action::Kill { node }
        | Action::Stop { node }
        | Action::Pause { node }
        | Action::Resume { node }
        | Action::Throttle { node, .. }
        | Action::Start { node, .. }) = event.action
        else {
            return Ok(());
        };
        let (lab, now) = (self.lab, self.lab.clock.now());
        let Some(member) = self.members.get_mut(&node) else { return Ok(()) };
        match event.action {
            Action::Kill { .. } => {
                self.daemon.killed(lab, node)?;
                member.end(Signal::SIGKILL, now)
            }
            Action::Stop { .. } => {
                member.end(Signal::SIGTERM, now)?;
                // A paused daemon acts on that only once it runs.
                member.set_paused(false)
            }
            Action::Pause { .. } => member.set_paused(true),
            Action::Resume { .. } => {
                if lab.restarts.is_restart(node, event.at) {
                    lab.inbox.post(now, Finding::Started { node: node as u32 });
                }
                member.set_paused(false)
            }
            Action::Start { disk, clock_offset_s, .. } => self.restart(node, disk, clock_offset_s),
            Action::Throttle { throttle: Some(throttle), .. } => {
                self.throttles.insert(node, (throttle, event.at));
                Ok(())
            }
            Action::Throttle { throttle: None, .. } => {
                self.throttles.remove(&node);
                member.out_of_quota = false;
                member.settle()
            }
            Action::Cut { .. } | Action::Mend { .. } | Action::Set { .. } => Ok(()),
        }
    }

    /// Stops and continues the throttled daemons, and says when that is next due. Throttles end with the scenario.
    pub fn throttle(&mut self, time: Nanos) -> Result<Nanos> {
        let mut next = Nanos::MAX;
        for (node, &(throttle, since)) in &self.throttles {
            let elapsed = time.saturating_sub(since);
            let wait = throttle.wait(elapsed);
            next = next.min(time + if wait > 0 { wait } else { throttle.run - elapsed % throttle.period });
            let member = self.members.get_mut(node).expect("only members are throttled");
            member.out_of_quota = wait > 0 && time < self.lab.scenario.duration;
            member.settle()?;
        }
        Ok(next)
    }

    fn restart(&mut self, node: NodeIx, disk: Disk, clock_offset_s: f64) -> Result<()> {
        let mut member = self.members.remove(&node).unwrap_or_default();
        if let Some(mut old) = member.process.take() {
            old.kill()?;
            old.wait()?;
        }
        let life = member.starts;
        let files = NodeFiles::new(node, life);
        if disk != Disk::Kept {
            fs::remove_dir_all(&files.state)?;
        }
        if disk == Disk::Old {
            copy_disk(files.state_at_zero.as_ref(), files.state.as_ref())?;
        }
        let now = self.lab.clock.now();
        self.lab.inbox.post(now, Finding::Started { node: node as u32 });
        let process = self.launch(node, life, clock_offset_s)?;
        member.adopt(process, now);
        self.members.insert(node, member);
        Ok(())
    }

    /// Describes each daemon that has ended, since the last call, without being told to.
    pub fn crashes(&mut self) -> Vec<String> {
        let mut crashes = Vec::new();
        for (&node, member) in self.members.iter_mut().filter(|(_, member)| member.meant_to_live) {
            if let Some(Ok(Some(status))) = member.process.as_mut().map(Child::try_wait) {
                (member.process, member.meant_to_live) = (None, false);
                let output =
                    fs::read_to_string(NodeFiles::new(node, member.starts - 1).output).unwrap_or_default();
                let lines: Vec<&str> = output.lines().collect();
                let last_words = lines[lines.len().saturating_sub(4)..].join(" | ");
                let name = &self.lab.scenario.nodes[node].name;
                crashes.push(format!("the daemon on {name} ended by itself ({status}): {last_words}"));
            }
        }
        crashes
    }

    /// Call this each second. It reads only some of the daemons, so that it holds up no event for long.
    pub fn note_usage_in_turn(&mut self, second: u64) {
        let in_turn = self.members.values_mut().skip((second % usage::EVERY_S) as usize);
        in_turn.step_by(usage::EVERY_S as usize).for_each(|member| member.note_usage(self.lab.clock.now()));
    }

    pub fn usage(&mut self) -> Vec<Usage> {
        let usage = |member: &mut Member| {
            member.note_usage(self.lab.clock.now());
            member.account.usage()
        };
        self.members.values_mut().map(usage).collect()
    }

    /// Stops the daemons where they are, or they would fight over every core once the tunnels fall silent.
    pub fn freeze(&self) -> Result<()> {
        self.members.values().try_for_each(|member| member.signal(Signal::SIGSTOP))
    }

    /// Adds what the daemons have logged, if they keep such logs.
    pub fn replay_changes(&self, logged: &mut Vec<(Nanos, Logged)>) -> Result<()> {
        let Some(insight) = self.daemon.insight() else { return Ok(()) };
        self.lives().try_for_each(|(node, files)| insight.replay(self.lab, node, &files, logged))
    }

    /// Copies each daemon's configuration, output and log of changes.
    pub fn save_logs(&self, directory: &Path) -> Result<()> {
        for (_, files) in self.lives() {
            for file in [&files.config, &files.output, &files.changes].map(Path::new) {
                if let (true, Some(name)) = (file.exists(), file.file_name()) {
                    fs::copy(file, directory.join(name))?;
                }
            }
        }
        Ok(())
    }

    fn lives(&self) -> impl Iterator<Item = (NodeIx, NodeFiles)> {
        self.members.iter().flat_map(|(&node, member)| {
            (0..member.starts).map(move |life| (node, NodeFiles::new(node, life)))
        })
    }
}

/// The sandbox would kill the daemons too, but only after they had reacted to each tunnel being closed.
impl Drop for Fleet<'_> {
    fn drop(&mut self) {
        for member in self.members.values() {
            _ = member.signal(Signal::SIGKILL);
        }
    }
}

impl Member {
    fn adopt(&mut self, process: Child, now: Nanos) {
        self.process = Some(process);
        self.starts += 1;
        (self.meant_to_live, self.paused, self.halted) = (true, false, false);
        self.account.open(now);
    }

    fn pid(&self) -> Option<Pid> {
        self.process.as_ref().map(|process| Pid::from_raw(process.id() as i32))
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(self.pid().map_or(Ok(()), |pid| kill(pid, signal))?)
    }

    fn end(&mut self, signal: Signal, now: Nanos) -> Result<()> {
        self.note_usage(now);
        self.meant_to_live = false;
        self.signal(signal)
    }

    fn note_usage(&mut self, now: Nanos) {
        if let Some(pid) = self.pid().filter(|_| self.meant_to_live) {
            self.account.note(pid, now);
        }
    }

    /// Stops or continues the process, if a pause or its throttle now asks for the other.
    fn settle(&mut self) -> Result<()> {
        let halted = self.paused || self.out_of_quota;
        if std::mem::replace(&mut self.halted, halted) == halted {
            return Ok(());
        }
        self.signal(if halted { Signal::SIGSTOP } else { Signal::SIGCONT })
    }

    fn set_paused(&mut self, paused: bool) -> Result<()> {
        self.paused = paused;
        self.settle()
    }
}

/// Copies a daemon's state while it runs.
fn copy_disk(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir() {
            copy_disk(&from, &to)?;
            continue;
        }
        match fs::copy(from, to) {
            // A running daemon has just renamed its temporary file.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            copied => drop(copied?),
        }
    }
    Ok(())
}
