//! Moves a run of the lab, or of tests, into namespaces of its own, so that it cannot touch the host or outlive its caller.
//!
//! The run is process 1 of a PID namespace and dies with its parent. The kernel then kills every daemon,
//! and with the last of them go the network namespaces, the mounts and the scratch files, none of which
//! has a name on the host. So there is no clean-up code, and SIGKILL is as tidy as a normal end.

mod netns;

use std::fs;
use std::io::{Read, pipe};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, fork, getegid, geteuid};

pub use netns::{Namespace, sysctl};

/// A private tmpfs for configurations, sockets and state. It lies in the sandbox's own `/proc` because that
/// is the one place where a mount neither needs a directory on the host nor hides a file of the user's.
pub const SCRATCH: &str = "/proc/driver";

/// Which of the two processes [`enter`] has returned in.
pub enum Side {
    Inside,
    /// The sandbox has ended, with this exit code.
    Outside(u8),
}

/// Forks into the sandbox. The caller must not have started a thread.
pub fn enter() -> Result<Side> {
    match unshare(CloneFlags::CLONE_NEWPID) {
        Err(Errno::EPERM) => become_root_of_user_namespace(),
        other => other.map_err(Into::into),
    }
    .context("cannot make namespaces: run as root, or allow unprivileged user namespaces")?;

    let (mut parent_alive, parent_end) = pipe()?;
    #[allow(unsafe_code)]
    // SAFETY: the process has one thread, so the child inherits no lock that another holds.
    let forked = unsafe { fork() }?;
    if let ForkResult::Parent { child } = forked {
        return match waitpid(child, None)? {
            WaitStatus::Exited(_, code) => Ok(Side::Outside(code as u8)),
            other => bail!("the run ended abnormally: {other:?}"),
        };
    }

    set_pdeathsig(Signal::SIGKILL)?;
    // A parent that died before the line above sent no signal, but it did close its end of the pipe.
    drop(parent_end);
    fcntl(&parent_alive, FcntlArg::F_SETFL(OFlag::O_NONBLOCK))?;
    if parent_alive.read(&mut [0]).is_ok() {
        bail!("interrupted");
    }
    isolate().context("cannot set up private mounts")?;
    Ok(Side::Inside)
}

fn become_root_of_user_namespace() -> Result<()> {
    let (uid, gid) = (geteuid(), getegid());
    unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWPID)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("0 {uid} 1"))?;
    fs::write("/proc/self/gid_map", format!("0 {gid} 1"))?;
    Ok(())
}

fn isolate() -> Result<()> {
    const NONE: Option<&str> = None;
    unshare(CloneFlags::CLONE_NEWNS | CloneFlags::CLONE_NEWNET)?;
    mount(NONE, "/", NONE, MsFlags::MS_REC | MsFlags::MS_PRIVATE, NONE)?;
    let plain = MsFlags::MS_NOSUID | MsFlags::MS_NODEV | MsFlags::MS_NOEXEC;
    mount(Some("proc"), "/proc", Some("proc"), plain, NONE)?;
    mount(Some("lab"), SCRATCH, Some("tmpfs"), plain, Some("mode=0700"))?;
    Ok(())
}

/// Whether the sandbox needed no user namespace, in which the kernel would load no BPF program.
pub fn is_real_root() -> bool {
    let users = fs::read_to_string("/proc/self/uid_map").unwrap_or_default();
    users.split_whitespace().eq(["0", "0", &u32::MAX.to_string()])
}

/// Replaces `/etc/hosts` for the processes in the sandbox.
pub fn set_hosts(text: &str) -> Result<()> {
    let path = format!("{SCRATCH}/hosts");
    fs::write(&path, text)?;
    mount(Some(path.as_str()), "/etc/hosts", None::<&str>, MsFlags::MS_BIND, None::<&str>)
        .context("cannot give the nodes their own /etc/hosts")
}

/// Raises the limit on open files as far as it goes, and fails if that is under `needed`.
pub fn allow_open_files(needed: usize) -> Result<()> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    if most < needed as u64 {
        bail!("this scenario needs {needed} open files and the limit is {most}: raise it with `ulimit -Hn`");
    }
    Ok(setrlimit(Resource::RLIMIT_NOFILE, most, most)?)
}

/// Gives the calling thread, and all that it starts, the priority that the package's unit gives the daemon, where that
/// is permitted. A test that has it is not starved by other work on the machine.
#[allow(unsafe_code)]
pub fn favour() {
    // SAFETY: it takes plain integers.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, -10) };
}

/// How many tests that depend on timing this machine can run side by side. They need few cores each, but also share
/// the kernel's routing lock, so the margin is wide.
pub fn timed_tests_at_once() -> usize {
    const CORES_EACH: usize = 16;
    std::thread::available_parallelism().map_or(1, |cores| (cores.get() / CORES_EACH).max(1))
}

/// Moves the calling process, which must have one thread, to monotonic clocks that are `lead` ahead.
pub fn shift_clocks(lead: Duration) -> Result<()> {
    let time = CloneFlags::from_bits_retain(libc::CLONE_NEWTIME);
    unshare(time)?;
    let offset = format!("{} {}", lead.as_secs(), lead.subsec_nanos());
    fs::write("/proc/self/timens_offsets", format!("monotonic {offset}\nboottime {offset}\n"))?;
    Ok(nix::sched::setns(fs::File::open("/proc/self/ns/time_for_children")?, time)?)
}
