//! Scheduling of the lab's own threads, which must run on time beside a thousand daemons.
#![allow(unsafe_code)]

use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;

const ME: Pid = Pid::from_raw(0);

fn set_policy(thread: Pid, policy: libc::c_int, sched_priority: libc::c_int) -> bool {
    let param = libc::sched_param { sched_priority };
    // SAFETY: the call only reads `param`.
    unsafe { libc::sched_setscheduler(thread.as_raw(), policy | libc::SCHED_RESET_ON_FORK, &param) == 0 }
}

/// Gives the calling thread a real-time priority above that of the daemons' forwarding, and says whether that was permitted.
pub fn real_time() -> bool {
    real_time_for(ME)
}

pub fn real_time_for(thread: Pid) -> bool {
    set_policy(thread, libc::SCHED_FIFO, 2)
}

/// Has the calling thread run only when nothing else wants its core.
pub fn least() {
    set_policy(ME, libc::SCHED_IDLE, 0);
}

/// Whether a thread may go from the least priority to real time.
pub fn is_permitted() -> bool {
    let trial = || {
        real_time() && {
            least();
            real_time()
        }
    };
    std::thread::spawn(trial).join().unwrap_or(false)
}

/// Favours the calling thread over the daemons, where permitted. Its children are not favoured.
pub fn favoured() {
    if set_policy(ME, libc::SCHED_OTHER, 0) {
        set_nice(0, -15);
    }
}

/// Favours a daemon over the others, where permitted, though less than the lab's own threads.
pub fn favour_process(process: u32) {
    // The threads that it starts from here on inherit this.
    set_nice(process, -12);
    for thread in std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
        thread.file_name().to_string_lossy().parse().into_iter().for_each(|thread| set_nice(thread, -12));
    }
}

/// 0 names the calling thread.
fn set_nice(thread: u32, nice: libc::c_int) {
    // SAFETY: it takes plain integers.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, thread, nice) };
}

pub fn allowed_cores() -> nix::Result<Vec<usize>> {
    let allowed = sched_getaffinity(ME)?;
    Ok((0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect())
}

/// Keeps the threads and processes that `start` makes on these cores, if there are any.
pub fn start_on<T>(cores: &[usize], start: impl FnOnce() -> T) -> nix::Result<T> {
    if cores.is_empty() {
        return Ok(start());
    }
    let (allowed, mut only) = (sched_getaffinity(ME)?, CpuSet::new());
    cores.iter().try_for_each(|&core| only.set(core))?;
    sched_setaffinity(ME, &only)?;
    let started = start();
    sched_setaffinity(ME, &allowed).map(|()| started)
}

/// Gives the threads that `start` spawns `count` cores of their own. This thread and the pool that
/// starts the daemons keep the rest, and so do their later children.
pub fn set_aside<T>(count: usize, start: impl FnOnce() -> T) -> nix::Result<T> {
    let (allowed, mut aside) = (sched_getaffinity(ME)?, CpuSet::new());
    let mut rest = allowed;
    // Starting from the core in use keeps runs that share a machine apart.
    let here = sched_getcpu()?;
    for core in
        (here..CpuSet::count()).chain(0..here).filter(|&core| allowed.is_set(core) == Ok(true)).take(count)
    {
        aside.set(core)?;
        rest.unset(core)?;
    }
    sched_setaffinity(ME, &aside)?;
    let started = start();
    rayon::broadcast(|_| sched_setaffinity(ME, &rest)).into_iter().collect::<nix::Result<()>>()?;
    sched_setaffinity(ME, &rest).map(|()| started)
}
