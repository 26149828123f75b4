//! Memory that is shared with the kernel, and the rings in it. Each ring has one producer and one consumer, of which
//! the kernel is one.

use std::io;
use std::marker::PhantomData;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};

pub struct Mapping {
    pub base: *mut u8,
    pub length: usize,
}

// SAFETY: it only owns an address range. Whoever follows the pointer must answer for that.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Maps a file from an offset on, or else new memory.
    pub fn new(length: usize, file: Option<(BorrowedFd<'_>, u64)>) -> io::Result<Self> {
        let (flags, file, offset) = match file {
            Some((file, offset)) => (libc::MAP_SHARED | libc::MAP_POPULATE, file.as_raw_fd(), offset),
            None => (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0),
        };
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the kernel chooses a range that is not in use.
        let base = unsafe { libc::mmap64(std::ptr::null_mut(), length, access, flags, file, offset as _) };
        if base == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the range is ours, and this advice changes none of its contents.
        unsafe { libc::madvise(base, length, libc::MADV_HUGEPAGE) };
        Ok(Self { base: base.cast(), length })
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: all references into the range borrow from its owner.
        unsafe { libc::munmap(self.base.cast(), self.length) };
    }
}

/// Positions count all entries since the start, and wrap round.
pub struct Ring<T> {
    mapping: Mapping,
    offsets: libc::xdp_ring_offset,
    size: u32,
    entries: PhantomData<T>,
}

impl<T: Copy> Ring<T> {
    /// The kernel has given these offsets for a ring of this size, which is a power of two.
    pub fn map(
        socket: BorrowedFd<'_>,
        page: u64,
        offsets: libc::xdp_ring_offset,
        size: u32,
    ) -> io::Result<Self> {
        let length = offsets.desc as usize + size as usize * size_of::<T>();
        Ok(Self { mapping: Mapping::new(length, Some((socket, page)))?, offsets, size, entries: PhantomData })
    }

    fn position(&self, offset: u64) -> &AtomicU32 {
        // SAFETY: the kernel keeps an aligned number at this offset of the mapping, and uses it atomically.
        unsafe { AtomicU32::from_ptr(self.mapping.base.add(offset as usize).cast()) }
    }

    pub fn produced(&self) -> u32 {
        self.position(self.offsets.producer).load(Acquire)
    }

    pub fn consumed(&self) -> u32 {
        self.position(self.offsets.consumer).load(Acquire)
    }

    pub fn produce_to(&self, position: u32) {
        self.position(self.offsets.producer).store(position, Release);
    }

    pub fn consume_to(&self, position: u32) {
        self.position(self.offsets.consumer).store(position, Release);
    }

    /// How many entries wait. In this order of reading, the difference is never negative.
    pub fn waiting(&self) -> u32 {
        let consumed = self.consumed();
        self.produced().wrapping_sub(consumed)
    }

    /// Always lies in the mapping. It may be followed only by the side that has that entry now.
    pub fn entry(&self, position: u32) -> *mut T {
        let entries = self.mapping.base.wrapping_add(self.offsets.desc as usize).cast::<T>();
        entries.wrapping_add((position & (self.size - 1)) as usize)
    }
}
