//! Puts one thread in virtual time, the WireGuard library included.
//!
//! The library asks the C library for the time, so the test program has its own `clock_gettime`. The library's
//! feature for a mock clock would reach the daemon that the other tests run, too.

#![allow(unsafe_code)]

use std::cell::Cell;

use neap_core::Time;

thread_local! {
    /// The time since boot, and by the wall clock.
    static VIRTUAL: Cell<Option<(Time, Time)>> = const { Cell::new(None) };
}

pub fn set(now: Time, wall: Time) {
    VIRTUAL.set(Some((now, wall)));
}

/// # Safety
/// As for the C library's: `out` can be written to.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, out: *mut libc::timespec) -> libc::c_int {
    let Time(micros) = match (clock, VIRTUAL.get()) {
        (libc::CLOCK_BOOTTIME, Some((now, _))) => now,
        (libc::CLOCK_REALTIME, Some((_, wall))) => wall,
        // SAFETY: these are the system call's arguments, and the caller vouches for `out`.
        _ => return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, out) } as libc::c_int,
    };
    // SAFETY: the caller vouches for `out`.
    unsafe {
        ((*out).tv_sec, (*out).tv_nsec) = ((micros / 1_000_000) as _, (micros % 1_000_000 * 1000) as _)
    };
    0
}
