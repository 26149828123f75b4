//! Tells the kernel's scheduler how a thread works.

use std::io;

use neap_core::Span;

/// Asks that the calling thread run for this long at a time. Its share of the processor stays the same, but when it wakes
/// it goes before threads with longer slices. That needs no privilege, and kernels before 6.12 ignore it.
pub fn set_slice(slice: Span) -> io::Result<()> {
    let mut attributes = attributes()?;
    if attributes.sched_policy != libc::SCHED_OTHER as u32 {
        return Ok(());
    }
    attributes.sched_runtime = slice.0 * 1000;
    // SAFETY: the kernel only reads the structure, whose size it has filled in itself.
    let result = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn attributes() -> io::Result<libc::sched_attr> {
    // SAFETY: the structure holds only integers, and the kernel writes no more than the size that it is given.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let result =
            libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of_val(&attributes), 0);
        if result == 0 { Ok(attributes) } else { Err(io::Error::last_os_error()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_leaves_the_operators_priority_as_it_was() {
        // SAFETY: it takes plain integers.
        assert_eq!(unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, 19) }, 0);
        let policy = attributes().unwrap().sched_policy;
        set_slice(Span(500)).unwrap();
        let after = attributes().unwrap();
        assert_eq!((after.sched_policy, after.sched_nice), (policy, 19));
    }
}
