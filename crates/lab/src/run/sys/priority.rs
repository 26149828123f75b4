//! Scheduling of the lab's own threads, which must run on time beside a thousand daemons.
#![allow(unsafe_code)]

use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;

/// Gives the calling thread real-time priority, and says whether that was permitted.
pub fn real_time() -> bool {
    let lowest = libc::sched_param { sched_priority: 1 };
    // SAFETY: the call only reads `lowest`.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK, &lowest) == 0 }
}

/// Favours the calling thread over the daemons, where permitted. Its children are not favoured.
pub fn favoured() {
    let none = libc::sched_param { sched_priority: 0 };
    // SAFETY: the first call only reads `none`, and the second takes plain integers. On Linux, 0 names the
    // calling thread in both.
    unsafe {
        if libc::sched_setscheduler(0, libc::SCHED_OTHER | libc::SCHED_RESET_ON_FORK, &none) == 0 {
            libc::setpriority(libc::PRIO_PROCESS, 0, -15);
        }
    }
}

/// Gives the threads that `start` spawns `count` cores of their own. This thread and the pool that
/// starts the daemons keep the rest, and so do their later children.
pub fn set_aside<T>(count: usize, start: impl FnOnce() -> T) -> nix::Result<T> {
    let me = Pid::from_raw(0);
    let (allowed, mut aside) = (sched_getaffinity(me)?, CpuSet::new());
    let mut rest = allowed;
    // Starting from the core in use keeps runs that share a machine apart.
    let here = sched_getcpu()?;
    for core in
        (here..CpuSet::count()).chain(0..here).filter(|&core| allowed.is_set(core) == Ok(true)).take(count)
    {
        aside.set(core)?;
        rest.unset(core)?;
    }
    sched_setaffinity(me, &aside)?;
    let started = start();
    rayon::broadcast(|_| sched_setaffinity(me, &rest)).into_iter().collect::<nix::Result<()>>()?;
    sched_setaffinity(me, &rest).map(|()| started)
}
