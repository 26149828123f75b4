//! Keeps a file that lies in memory out of swap.

use std::num::NonZero;
use std::os::fd::AsFd;

use nix::sys::mman::{MapFlags, ProtFlags, mlock, mmap};
use nix::sys::stat::fstat;

/// Locks all that the file now has, until this process exits.
pub fn pin(file: impl AsFd) -> nix::Result<()> {
    let Some(size) = NonZero::new(fstat(&file)?.st_size as usize) else { return Ok(()) };
    // SAFETY: the kernel picks an address that is free, and the mapping is never read or written.
    unsafe { mlock(mmap(None, size, ProtFlags::PROT_READ, MapFlags::MAP_SHARED, file, 0)?, size.get()) }
}
