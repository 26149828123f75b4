//! The XDP program, written as BPF instructions so that building Neap needs no second compiler.
//!
//! It looks up each whole UDP datagram's addresses and ports in a table of tunnels. One that the tunnel's [`Filter`]
//! picks goes to the ring of its queue. All else goes to the kernel unchanged, as does everything once the ring is closed.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use super::socket::FrameSize;

/// Both addresses, both ports, and the frame's Ethernet destination and type.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(transparent)]
pub struct Key([u8; 44]);

impl Key {
    pub fn new(from: SocketAddr, to: SocketAddr, own_mac: [u8; 6]) -> Self {
        let octets = |address| match address {
            IpAddr::V4(v4) => v4.octets().to_vec(),
            IpAddr::V6(v6) => v6.octets().to_vec(),
        };
        let mut key = [octets(from.ip()), octets(to.ip())].concat();
        key.resize(32, 0);
        key.extend([from.port(), to.port()].map(u16::to_be_bytes).as_flattened());
        key.extend(own_mac);
        key.extend(if from.is_ipv4() { IPV4 } else { IPV6 }.to_be_bytes());
        Self(key.try_into().expect("it has all its parts"))
    }
}

/// Picks datagrams by one number, which is the UDP header's length times 256, plus the payload's first byte.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Filter {
    /// The program [notes](notes_in) this in each frame that it takes.
    pub tag: u32,
    pub least: u32,
    /// The number's bits in this mask must be those of `wanted`.
    pub mask: u32,
    pub wanted: u32,
}

/// What the table has for a [`Key`].
#[derive(Default)]
#[repr(C)]
pub(super) struct Value {
    /// How many datagrams the filter has picked.
    pub picked: u64,
    pub filter: Filter,
}

/// What the program has written over a frame's Ethernet addresses: the time since the host's boot, and the tag.
pub fn notes_in(frame: &[u8]) -> Option<(Duration, u32)> {
    let (&nanos, rest) = frame.split_first_chunk()?;
    Some((Duration::from_nanos(u64::from_ne_bytes(nanos)), u32::from_ne_bytes(*rest.first_chunk()?)))
}

const IPV4: u16 = libc::ETH_P_IP as u16;
const IPV6: u16 = libc::ETH_P_IPV6 as u16;

#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct Instruction {
    code: u8,
    registers: u8,
    offset: i16,
    value: i32,
}

#[derive(Clone, Copy, PartialEq)]
enum Label {
    NotV4,
    LookUp,
    Pass,
}

#[derive(Clone, Copy)]
enum Line {
    Do(Instruction),
    Jump(Instruction, Label),
    Here(Label),
}

fn instruction(code: u8, to: u8, from: u8, offset: i16, value: i32) -> Instruction {
    let registers = if cfg!(target_endian = "little") { to | from << 4 } else { to << 4 | from };
    Instruction { code, registers, offset, value }
}

fn assemble(lines: &[Line]) -> Vec<Instruction> {
    let count = |lines: &[Line]| lines.iter().filter(|it| !matches!(it, Line::Here(_))).count() as i16;
    let resolve = |(at, line): (usize, &Line)| match *line {
        Line::Do(instruction) => Some(instruction),
        Line::Jump(instruction, label) => {
            let mut parts = lines[at + 1..].split(|it| matches!(*it, Line::Here(here) if here == label));
            Some(Instruction { offset: count(parts.next()?), ..instruction })
        }
        Line::Here(_) => None,
    };
    lines.iter().enumerate().filter_map(resolve).collect()
}

/// The program for the maps with these descriptors. The codes are those of RFC 9669.
pub(super) fn program(tunnels: i32, rings: i32, size: FrameSize) -> Vec<Instruction> {
    use Label::{LookUp, NotV4, Pass};
    use Line::{Do, Here, Jump};
    let (u32, u16, u8, u64) = (0x00, 0x08, 0x10, 0x18);
    let (add, or, and, shift_left, set) = (0x07, 0x47, 0x57, 0x67, 0xb7);
    let (equal, unequal, shares_bits, over, under, at_most) = (0x15, 0x55, 0x45, 0x25, 0xa5, 0xb5);
    let (map_lookup, redirect_map, boot_time) = (1, 51, 125);
    let (xdp_pass, xdp_redirect) = (2, 4);
    // A call takes its arguments in the registers 1 to 5, and keeps only those from 6 on.
    let (result, a, b, ports, context, frame, end, number, stack) = (0, 2, 3, 4, 6, 7, 8, 9, 10);
    let (value, key) = (end, -48);

    let load = |size, to, from, offset| Do(instruction(0x61 | size, to, from, offset, 0));
    let store = |size, to, offset, from| Do(instruction(0x63 | size, to, from, offset, 0));
    let constant = |operation, to, value| Do(instruction(operation, to, 0, 0, value));
    let register = |operation: u8, to, from| Do(instruction(operation | 8, to, from, 0, 0));
    let pass_if = |left, test, value| Jump(instruction(test, left, 0, 0, value), Pass);
    let pass_if_register = |left, test: u8, right| Jump(instruction(test | 8, left, right, 0, 0), Pass);
    let call = |function| Do(instruction(0x85, 0, 0, 0, function));
    let name_map = |map| [Do(instruction(0x18, 1, 1, 0, map)), Do(instruction(0, 0, 0, 0, 0))];
    let exit_with = |action| [constant(set, result, action), Do(instruction(0x95, 0, 0, 0, 0))];
    let to_key = |from: i16, to: i16, bytes: i16| -> Vec<_> {
        let copy = |at| [load(u16, a, frame, from + at), store(u16, stack, key + to + at, a)];
        (0..bytes).step_by(2).flat_map(copy).collect()
    };
    let on_wire = |value: u16| i32::from(value.to_be());

    #[rustfmt::skip]
    let parts: &[&[Line]] = &[
        &[register(set, context, 1), load(u32, frame, context, 0), load(u32, end, context, 4)],
        // The frame has room for IPv6's headers and one more byte, and fits a ring.
        &[register(set, a, frame), constant(add, a, 63), pass_if_register(a, over, end)],
        &[register(set, a, frame), constant(add, a, size.longest_received() as i32 + 1), pass_if_register(a, at_most, end)],
        &[load(u16, b, frame, 12), Jump(instruction(unequal, b, 0, 0, on_wire(IPV4)), NotV4)],

        // It has no options, is no fragment, and is UDP.
        &[load(u8, a, frame, 14), pass_if(a, unequal, 0x45)],
        &[load(u16, a, frame, 20), pass_if(a, shares_bits, on_wire(0x3fff))],
        &[load(u8, a, frame, 23), pass_if(a, unequal, libc::IPPROTO_UDP)],
        &to_key(26, 0, 8),
        &[constant(set, a, 0)], &[8, 16, 24].map(|at| store(u64, stack, key + at, a)),
        &[register(set, ports, frame), constant(add, ports, 34), Jump(instruction(0x05, 0, 0, 0, 0), LookUp)],

        &[Here(NotV4), pass_if(b, unequal, on_wire(IPV6))],
        &[load(u8, a, frame, 20), pass_if(a, unequal, libc::IPPROTO_UDP)],
        &to_key(22, 0, 32),
        &[register(set, ports, frame), constant(add, ports, 54)],

        &[Here(LookUp)],
        &[load(u16, a, ports, 0), store(u16, stack, key + 32, a), load(u16, a, ports, 2), store(u16, stack, key + 34, a)],
        &to_key(0, 36, 6), &[store(u16, stack, key + 42, b)],
        &[load(u8, number, ports, 4)],
        &[constant(shift_left, number, 8), load(u8, a, ports, 5), register(or, number, a)],
        &[constant(shift_left, number, 8), load(u8, a, ports, 8), register(or, number, a)],
        &name_map(tunnels), &[register(set, 2, stack), constant(add, 2, key.into()), call(map_lookup)],
        &[pass_if(result, equal, 0), register(set, value, result)],

        // The filter picks it, and it is counted by an atomic addition.
        &[load(u32, a, value, 12), pass_if_register(number, under, a)],
        &[load(u32, a, value, 16), register(and, number, a), load(u32, a, value, 20), pass_if_register(number, unequal, a)],
        &[constant(set, a, 1), Do(instruction(0xc3 | u64, value, a, 0, 0))],

        // Its queue has a ring. Only then is the frame changed.
        &name_map(rings), &[load(u32, 2, context, 16), constant(set, 3, xdp_pass), call(redirect_map)],
        &[pass_if(result, unequal, xdp_redirect)],
        &[call(boot_time), store(u64, frame, 0, result), load(u32, a, value, 8), store(u32, frame, 8, a)],
        &exit_with(xdp_redirect),

        &[Here(Pass)], &exit_with(xdp_pass),
    ];
    assemble(&parts.concat())
}
