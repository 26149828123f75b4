//! An anonymous network namespace, which lives as long as something refers to it.

use std::fs::{self, File};
use std::os::fd::AsRawFd;

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, setns, unshare};

pub struct Namespace(File);

impl Namespace {
    /// Makes a namespace with only a loopback interface, which is down.
    pub fn new() -> Result<Self> {
        let home = Self::current()?;
        unshare(CloneFlags::CLONE_NEWNET).context("cannot make a network namespace")?;
        let made = Self::current();
        home.join()?;
        made
    }

    /// Runs `work` with this thread in the namespace. Sockets, devices and processes made meanwhile stay in it.
    pub fn within<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let home = Self::current()?;
        self.join()?;
        let result = work();
        home.join()?;
        result
    }

    /// A name for it that `ip` takes after `netns`.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    fn current() -> Result<Self> {
        Ok(Self(File::open("/proc/thread-self/ns/net")?))
    }

    fn join(&self) -> Result<()> {
        Ok(setns(&self.0, CloneFlags::CLONE_NEWNET)?)
    }
}

/// Sets a value under `/proc/sys/net` in the calling thread's namespace.
pub fn sysctl(key: &str, value: u32) -> Result<()> {
    fs::write(format!("/proc/sys/net/{key}"), value.to_string()).with_context(|| format!("cannot set {key}"))
}
