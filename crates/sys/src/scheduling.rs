//! The calling thread's scheduling policy.

use std::io;

use nix::errno::Errno;
use nix::sys::resource::{Resource, getrlimit};

pub fn is_ordinary() -> bool {
    // SAFETY: it takes a plain integer.
    unsafe { libc::sched_getscheduler(0) == libc::SCHED_OTHER }
}

/// Whether the process has been given a limit that lets it run in real time without privileges.
pub fn limit_allows_real_time() -> bool {
    getrlimit(Resource::RLIMIT_RTPRIO).is_ok_and(|(soft, _)| soft > 0)
}

/// Gives the thread the lowest real-time priority, or makes it an ordinary one again with the nice value that it had.
pub fn set_real_time(is_on: bool) -> io::Result<()> {
    let (policy, sched_priority) = if is_on { (libc::SCHED_FIFO, 1) } else { (libc::SCHED_OTHER, 0) };
    // SAFETY: the call only reads the parameter.
    Errno::result(unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority }) })?;
    Ok(())
}
