//! Scheduling of the lab's own threads, which must run on time beside a thousand daemons.
#![allow(unsafe_code)]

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
