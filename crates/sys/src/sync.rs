//! Waiting for the disk in a child process.
//!
//! A process cannot end while one of its threads waits for the disk, and the next daemon could not start meanwhile.
//! The child shares its parent's memory and runs no other program, so it costs about as much as a thread.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use nix::errno::Errno;
use nix::sched::{CloneFlags, clone};
use nix::sys::wait::{WaitStatus, waitpid};

/// The child's exit code if it could not close its parent's files. No error has this number.
const UNFIT: i32 = 255;
const STACK_BYTES: usize = 64 << 10;

/// Returns once the file is on the disk. The process can end before that.
pub fn sync(file: &File) -> io::Result<()> {
    match in_child(file) {
        Some(0) => Ok(()),
        Some(errno) => Err(io::Error::from_raw_os_error(errno)),
        // A host that has no room for another process must still store a drain.
        None => file.sync_all(),
    }
}

/// The number of the disk's error or 0, unless the child failed for a reason of its own.
fn in_child(file: &File) -> Option<i32> {
    let file = file.as_raw_fd();
    let work = || {
        // SAFETY: these calls take plain integers, and the table of files is the child's own copy.
        let code = unsafe {
            // The child may outlive the daemon, and must not keep its ports, its device or its locks.
            let is_alone =
                libc::dup2(file, 0) == 0 && libc::syscall(libc::SYS_close_range, 1, u32::MAX, 0) == 0;
            match is_alone.then(|| libc::syscall(libc::SYS_fsync, 0)) {
                None => UNFIT,
                Some(0) => 0,
                Some(_) => Errno::last_raw(),
            }
        };
        code as isize
    };
    let (mut stack, flags) = (vec![0; STACK_BYTES], CloneFlags::CLONE_VM | CloneFlags::CLONE_VFORK);
    // SAFETY: this thread sleeps until the child has ended, so the child has its thread-local variables to itself. It
    // only makes system calls, for which the stack is ample, and takes no lock that another thread could hold.
    let child = unsafe { clone(Box::new(work), &mut stack, flags, Some(libc::SIGCHLD)) }.ok()?;
    match waitpid(child, None) {
        Ok(WaitStatus::Exited(_, code)) if code != UNFIT => Some(code),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn the_child_reports_the_files_own_error_and_closes_nothing_of_its_parents() {
        let (_reader, pipe) = io::pipe().unwrap();
        let mut pipe = File::from(std::os::fd::OwnedFd::from(pipe));
        assert_eq!(in_child(&File::open(std::env::temp_dir()).unwrap()), Some(0));
        assert_eq!(in_child(&pipe), Some(libc::EINVAL));
        assert_eq!(sync(&pipe).unwrap_err().raw_os_error(), Some(libc::EINVAL));
        pipe.write_all(b"still open").unwrap();
    }
}
