//! The uses of BPF that aya does not offer: loading without type information, links that pass from one daemon to the next, and a map as shared memory.

use std::ffi::CStr;
use std::io;
use std::num::NonZero;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use neap_bpf::State;
use neap_bpf::built_in::BuiltIn;
use neap_bpf::repeats::Memory;
use nix::errno::Errno;
use nix::sys::mman::{MapFlags, ProtFlags, mmap};

const MAP_UPDATE: i32 = 2;
const LOAD: i32 = 5;
const TEST_RUN: i32 = 10;
const GET_INFO: i32 = 15;
const LINK_CREATE: i32 = 28;
const LINK_UPDATE: i32 = 29;

/// # Safety
/// Each address among the fields must lead to as much memory as this command reads or writes there.
unsafe fn bpf(command: i32, fields: &mut [u64]) -> io::Result<i32> {
    // SAFETY: the kernel keeps within the fields' size, and the caller answers for the rest.
    let result = unsafe { libc::syscall(libc::SYS_bpf, command, fields.as_mut_ptr(), size_of_val(fields)) };
    Ok(Errno::result(result)? as i32)
}

/// # Safety
/// As [`bpf`], and the command must give a new descriptor.
unsafe fn create(command: i32, fields: &mut [u64]) -> io::Result<OwnedFd> {
    // SAFETY: the caller answers for both.
    unsafe { Ok(OwnedFd::from_raw_fd(bpf(command, fields)?)) }
}

fn number(file: &impl AsFd) -> u32 {
    file.as_fd().as_raw_fd() as u32
}

/// Two fields of 32 bits, as they lie in memory.
fn join(first: u32, second: u32) -> u64 {
    let [first, second] = [first, second].map(u64::from);
    if cfg!(target_endian = "little") { first | second << 32 } else { first << 32 | second }
}

/// Why the kernel has not loaded a program, and the end of the verifier's log.
#[derive(Debug, thiserror::Error)]
#[error("{error}\n{log}")]
pub struct Refusal {
    error: io::Error,
    log: String,
}

/// The hook that a program is for, as the kernel numbers its type.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Classifier = 3,
    Xdp = 6,
}

/// Loads a program. One for XDP must cope with frames in several buffers, as jumbo frames are.
pub fn load(kind: Kind, name: &str, license: &CStr, code: &[[u8; 8]]) -> Result<OwnedFd, Refusal> {
    let name: [u8; 16] = std::array::from_fn(|at| name.bytes().take(15).nth(at).unwrap_or(0));
    let [start, end] = [0, 1].map(|half| u64::from_ne_bytes(name.as_chunks().0[half]));
    let addresses = [code.as_ptr() as u64, license.as_ptr() as u64];
    let has_frags = u32::from(kind == Kind::Xdp) << 5;
    let load = |log: Option<&mut [u8]>| {
        let log = log.map_or([0; 2], |log| [join(1, log.len() as u32), log.as_mut_ptr() as u64]);
        let mut fields = [
            [join(kind as u32, code.len() as u32), addresses[0]],
            [addresses[1], log[0]],
            [log[1], join(0, has_frags)],
            [start, end],
        ];
        // SAFETY: the command gives a descriptor. It reads the code and the licence, and writes no more than the log's size.
        let attempts = std::iter::repeat_with(|| unsafe { create(LOAD, fields.as_flattened_mut()) });
        // The verifier gives up when the process is paused or traced.
        let is_final =
            |it: &io::Result<_>| !it.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
        { attempts }.find(is_final).expect("the attempts have no end")
    };
    load(None).map_err(|error| {
        let mut log = vec![0; 1 << 12];
        drop(load(Some(&mut log)));
        Refusal { error, log: String::from_utf8_lossy(&log).trim_end_matches('\0').into() }
    })
}

/// Puts a program into a map of programs.
pub fn set_program(map: BorrowedFd<'_>, index: u32, program: BorrowedFd<'_>) -> io::Result<()> {
    let program = number(&program);
    let mut fields = [join(number(&map), 0), &raw const index as u64, &raw const program as u64];
    // SAFETY: the kernel only reads the key and the value.
    unsafe { bpf(MAP_UPDATE, &mut fields) }.map(drop)
}

/// Runs a program once on a frame, with this context or an empty one. Gives its verdict, and the length of the frame in `out`.
pub fn test_run(
    program: BorrowedFd<'_>,
    frame: &[u8],
    context: &[u8],
    out: &mut [u8],
) -> io::Result<(u32, usize)> {
    let (sizes, data) =
        (join(frame.len() as u32, out.len() as u32), [frame.as_ptr() as u64, out.as_mut_ptr() as u64]);
    let context = [join(context.len() as u32, 0), context.first().map_or(0, |it| &raw const *it as u64)];
    let mut fields = [join(number(&program), 0), sizes, data[0], data[1], 0, context[0], context[1]];
    // SAFETY: the kernel keeps within the three sizes.
    unsafe { bpf(TEST_RUN, &mut fields) }?;
    let second = |field: u64| u32::from_ne_bytes(field.to_ne_bytes().as_chunks().0[1]);
    Ok((second(fields[0]), second(fields[1]) as usize))
}

/// Runs a program on all that arrives by a device, after any that are there, until the link is closed.
pub fn attach_at_ingress(program: BorrowedFd<'_>, device: u32) -> io::Result<OwnedFd> {
    let tcx_ingress = 46;
    // SAFETY: the command gives a descriptor, and there are no addresses.
    unsafe { create(LINK_CREATE, &mut [join(number(&program), device), join(tcx_ingress, 0)]) }
}

/// Runs a program in a device's driver, until the link is closed. It fails if the device has another.
///
/// The kernel's generic mode will not do. It is no faster than `tc`, and shows a run of datagrams as one.
pub fn attach_in_driver(program: BorrowedFd<'_>, device: u32) -> io::Result<OwnedFd> {
    let (xdp, driver_mode) = (37, 4);
    // SAFETY: the command gives a descriptor, and there are no addresses.
    unsafe { create(LINK_CREATE, &mut [join(number(&program), device), join(xdp, driver_mode)]) }
}

/// Puts another program in the place of a link's.
pub fn replace_program(link: &OwnedFd, program: BorrowedFd<'_>) -> io::Result<()> {
    // SAFETY: there are no addresses.
    unsafe { bpf(LINK_UPDATE, &mut [join(number(link), number(&program))]) }.map(drop)
}

/// The device of a link, unless that has gone or an administrator has detached the link.
pub fn device_of(link: &OwnedFd) -> Option<u32> {
    let mut info = [0_u32; 5];
    let mut fields = [join(number(link), size_of_val(&info) as u32), info.as_mut_ptr() as u64];
    // SAFETY: the kernel writes no more than the size that it is given.
    unsafe { bpf(GET_INFO, &mut fields) }.ok()?;
    let [.., device] = info;
    (device != 0).then_some(device)
}

/// A type that consists of atomic numbers, so that any bytes are valid and the kernel may change them at any time.
pub trait Shared: private::Sealed {}
impl Shared for State {}
impl Shared for BuiltIn {}
impl Shared for Memory {}

mod private {
    pub trait Sealed {}
    impl Sealed for super::State {}
    impl Sealed for super::BuiltIn {}
    impl Sealed for super::Memory {}
}

/// Maps an array with so many values, for the rest of the process's life.
pub fn share<T: Shared>(map: BorrowedFd<'_>, count: usize) -> io::Result<&'static [T]> {
    let size = size_of::<T>().checked_mul(count).and_then(NonZero::new).ok_or(io::ErrorKind::InvalidInput)?;
    let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
    // SAFETY: the mapping is new, aligned and never removed, and the kernel refuses one that is larger than the map.
    unsafe {
        let values = mmap(None, size, access, MapFlags::MAP_SHARED, map, 0)?;
        Ok(std::slice::from_raw_parts(values.cast().as_ptr(), count))
    }
}
