//! Loads the XDP program, and keeps its tables.
//!
//! It is attached by a BPF link, which only this process holds. So the kernel removes it however the process ends, and
//! refuses it on a device that has another program.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use super::instructions::{self, Filter, Key, Value};
use super::socket::{FrameSize, Gauge};
use crate::bpf::{LINK_CREATE, bpf, create, device_of, join, number};

const MAP_CREATE: i32 = 0;
const MAP_LOOKUP: i32 = 1;
const MAP_UPDATE: i32 = 2;
const MAP_DELETE: i32 = 3;
const PROG_LOAD: i32 = 5;

const MOST_TUNNELS: u32 = 4096;
const MOST_QUEUES: u32 = 256;

/// The program on one device.
pub struct Program {
    link: OwnedFd,
    tunnels: Arc<OwnedFd>,
    rings: OwnedFd,
}

impl Program {
    /// It takes nothing until it has a ring and a [`Rule`].
    ///
    /// Only the driver's own mode will do. In the generic one, a virtual device shows a run of datagrams as one.
    pub fn attach(device: u32, size: FrameSize) -> io::Result<Self> {
        let (hash_map, socket_map, xdp_program, xdp_hook, driver_mode) = (1, 17, 6, 37, 4);
        let (key, value) = (size_of::<Key>() as u32, size_of::<Value>() as u32);
        // SAFETY: each command gives a descriptor. The only addresses are those of the instructions and of a C string.
        unsafe {
            let tunnels = create(MAP_CREATE, &mut [join(hash_map, key), join(value, MOST_TUNNELS)])?;
            let rings = create(MAP_CREATE, &mut [join(socket_map, 4), join(4, MOST_QUEUES)])?;
            let code = instructions::program(tunnels.as_raw_fd(), rings.as_raw_fd(), size);
            let (text, licence) = (code.as_ptr() as u64, c"MIT".as_ptr() as u64);
            let program = create(PROG_LOAD, &mut [join(xdp_program, code.len() as u32), text, licence])?;
            let link =
                create(LINK_CREATE, &mut [join(number(&program), device), join(xdp_hook, driver_mode)])?;
            Ok(Self { link, tunnels: tunnels.into(), rings })
        }
    }

    /// An administrator can detach it by force.
    pub fn is_attached(&self) -> bool {
        device_of(&self.link).is_some()
    }

    pub fn add_ring(&self, queue: u32, ring: &Gauge) -> io::Result<()> {
        let socket = number(ring);
        let mut fields = [join(number(&self.rings), 0), &raw const queue as u64, &raw const socket as u64];
        // SAFETY: the key and the value have the sizes that the map was made with.
        unsafe { bpf(MAP_UPDATE, &mut fields) }.map(drop)
    }

    /// It fails if the key has a rule already.
    pub fn add_rule(&self, key: Key, filter: Filter) -> io::Result<Rule> {
        let (value, only_if_new) = (Value { picked: 0, filter }, 1);
        let table = join(number(&self.tunnels), 0);
        // SAFETY: the key and the value have the sizes that the map was made with.
        unsafe {
            bpf(MAP_UPDATE, &mut [table, &raw const key as u64, &raw const value as u64, only_if_new])
        }?;
        Ok(Rule { tunnels: self.tunnels.clone(), key })
    }
}

/// Has the program take one tunnel's data, until it is dropped.
pub struct Rule {
    tunnels: Arc<OwnedFd>,
    key: Key,
}

impl Rule {
    /// How many datagrams it has picked, whether or not they reached a ring.
    pub fn picked(&self) -> io::Result<u64> {
        let mut value = Value::default();
        let mut fields = [join(number(&self.tunnels), 0), &raw const self.key as u64, &raw mut value as u64];
        // SAFETY: the key and the value have the sizes that the map was made with.
        unsafe { bpf(MAP_LOOKUP, &mut fields) }?;
        Ok(value.picked)
    }
}

impl Drop for Rule {
    fn drop(&mut self) {
        // SAFETY: the key has the size that the map was made with.
        let _ = unsafe { bpf(MAP_DELETE, &mut [join(number(&self.tunnels), 0), &raw const self.key as u64]) };
    }
}
