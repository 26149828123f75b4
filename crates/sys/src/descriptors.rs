//! Passing an open file to another process, over a Unix socket or at its start.

use std::fs;
use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};

use nix::sys::socket::{ControlMessage, ControlMessageOwned, MsgFlags, recvmsg, sendmsg};

pub fn send(socket: BorrowedFd<'_>, file: BorrowedFd<'_>) -> io::Result<()> {
    send_with(socket, &[0], file)
}

pub fn receive(socket: BorrowedFd<'_>) -> io::Result<OwnedFd> {
    receive_with(socket, &[0])
}

pub fn send_with(socket: BorrowedFd<'_>, text: &[u8], file: BorrowedFd<'_>) -> io::Result<()> {
    let rights = [ControlMessage::ScmRights(&[file.as_raw_fd()])];
    sendmsg::<()>(socket.as_raw_fd(), &[IoSlice::new(text)], &rights, MsgFlags::MSG_NOSIGNAL, None)?;
    Ok(())
}

/// Fails unless the file comes with this text. No other file that has come is left open.
pub fn receive_with(socket: BorrowedFd<'_>, text: &[u8]) -> io::Result<OwnedFd> {
    // There is room for as many as one message can carry. With less, those that fit would be opened and not named.
    let (mut heard, mut space) = (vec![0; text.len()], nix::cmsg_space!([RawFd; 253]));
    let mut data = [IoSliceMut::new(&mut heard)];
    let message = recvmsg::<()>(socket.as_raw_fd(), &mut data, Some(&mut space), MsgFlags::MSG_CMSG_CLOEXEC)?;
    let Some(ControlMessageOwned::ScmRights(files)) = message.cmsgs()?.next() else {
        return Err(io::ErrorKind::UnexpectedEof.into());
    };
    // SAFETY: the kernel has just opened these for us, and nothing else knows of them.
    let mut files: Vec<_> = files.into_iter().map(|file| unsafe { OwnedFd::from_raw_fd(file) }).collect();
    let is_whole = message.bytes == text.len();
    files.pop().filter(|_| is_whole && heard == text).ok_or(io::ErrorKind::InvalidData.into())
}

/// The files that the process was started with, but for the three standard ones. Call it before any thread is started.
pub fn inherited() -> io::Result<Vec<OwnedFd>> {
    let numbers = fs::read_dir("/proc/self/fd")?.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
    let take = |number: RawFd| {
        // SAFETY: all that this program opens has `FD_CLOEXEC`, so nothing owns a file without it. Setting it then keeps
        // a second call from taking the file again.
        unsafe {
            (libc::fcntl(number, libc::F_GETFD) == 0).then(|| {
                libc::fcntl(number, libc::F_SETFD, libc::FD_CLOEXEC);
                OwnedFd::from_raw_fd(number)
            })
        }
    };
    Ok(numbers.filter(|&it| it > libc::STDERR_FILENO).filter_map(take).collect())
}
