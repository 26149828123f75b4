//! Keeps keys out of swap.
//!
//! Libraries leave copies of a key on stacks and in freed blocks, so all of the process's memory is locked. That makes no
//! page resident which the process would not have touched anyway.

use std::fs;
use std::sync::Once;

use neap_config::Config;
use nix::sys::mman::{MlockAllFlags, mlockall};
use nix::sys::resource::{RLIM_INFINITY, Resource::RLIMIT_MEMLOCK, getrlimit, setrlimit};

/// It fails unless the process may lock any amount. Under a limit, a later allocation would fail instead.
pub fn lock_memory() -> nix::Result<()> {
    let (soft, hard) = getrlimit(RLIMIT_MEMLOCK)?;
    let all = MlockAllFlags::from_bits_retain(libc::MCL_CURRENT | libc::MCL_FUTURE | libc::MCL_ONFAULT);
    if hard == RLIM_INFINITY {
        return setrlimit(RLIMIT_MEMLOCK, hard, hard).and_then(|()| mlockall(all));
    }
    // With a limit of 0, the kernel agrees only if the process has CAP_IPC_LOCK, to which no limit applies.
    setrlimit(RLIMIT_MEMLOCK, 0, hard)?;
    mlockall(all).and(setrlimit(RLIMIT_MEMLOCK, soft, hard))
}

/// Locks the daemon's memory when it first has a key.
pub fn protect(config: &Config) {
    static LOCKED: Once = Once::new();
    if config.encryption.key.is_some() {
        LOCKED.call_once(|| {
            let has_swap = || fs::read_to_string("/proc/swaps").is_ok_and(|it| it.lines().count() > 1);
            if lock_memory().is_err() && has_swap() {
                tracing::warn!(
                    "keys may reach swap; give the daemon CAP_IPC_LOCK, or no limit on locked memory"
                );
            }
        });
    }
}
