//! The program's entry points, its maps, and safe wrappers of the kernel's helpers. It has all of the program's `unsafe`.
//!
//! The kernel's verifier proves each access again as it loads the program.

use core::mem::transmute;
use core::ptr;
use core::sync::atomic::Ordering::Relaxed;

use super::datagram::ETHERNET;
use super::hops;
use super::workspace::Workspace;
use crate::built_in::BuiltIn;
use crate::records::Arrival;
use crate::repeats::Memory;
use crate::{LINKS, MARK, State};

/// Whether this is the program for XDP, which sees frames in the driver, or that for `tc`.
pub const IS_XDP: bool = cfg!(xdp);

/// What becomes of a packet, as the hook numbers it.
#[repr(i32)]
#[derive(Clone, Copy)]
pub enum Action {
    /// It goes to any other programs and filters, and then into the host.
    Next = if IS_XDP { 2 } else { -1 },
    Drop = if IS_XDP { 1 } else { 2 },
    Redirect = if IS_XDP { 4 } else { 7 },
}

/// The programs that a packet may pass through, by their places in [`WHILE_ALIVE`].
#[derive(Clone, Copy)]
pub enum Stage {
    Relay,
    FromBuiltIn,
    ToBuiltIn,
    CheckRun,
    SendRun,
}

/// A map's type, the sizes of its keys and its values, its capacity and its flags.
#[repr(C)]
pub struct Map([u32; 5]);

const HASH: u32 = 1;
const ARRAY: u32 = 2;
const PROGRAMS: u32 = 3;
const ARRAY_FOR_EACH_CORE: u32 = 6;
const RING: u32 = 27;
const MAPPABLE: u32 = 1 << 10;

#[unsafe(no_mangle)]
#[unsafe(link_section = "maps")]
static mut STATE: Map = Map([ARRAY, 4, size_of::<State>() as u32, 1, MAPPABLE]);
/// These two are by link. The loader sets their capacities.
#[unsafe(no_mangle)]
#[unsafe(link_section = "maps")]
static mut BUILT_IN: Map = Map([ARRAY, 4, size_of::<BuiltIn>() as u32, 1, MAPPABLE]);
#[unsafe(no_mangle)]
#[unsafe(link_section = "maps")]
static mut REPEATS: Map = Map([ARRAY, 4, size_of::<Memory>() as u32, 1, MAPPABLE]);
#[unsafe(no_mangle)]
#[unsafe(link_section = "maps")]
static mut WORKSPACE: Map = Map([ARRAY_FOR_EACH_CORE, 4, size_of::<Workspace>() as u32, 1, 0]);
/// Gives each interface's link.
#[unsafe(no_mangle)]
#[unsafe(link_section = "maps")]
static mut DEVICES: Map = Map([HASH, 4, 4, LINKS as u32, 0]);
/// Holds the [`Stage`]s. The kernel empties such a map when its last descriptor is closed, and so when the daemon dies.
#[unsafe(no_mangle)]
#[unsafe(link_section = "maps")]
static mut WHILE_ALIVE: Map = Map([PROGRAMS, 4, 4, 5, 0]);
#[unsafe(no_mangle)]
#[unsafe(link_section = "maps")]
static mut CONTROL: Map = Map([RING, 0, 0, 256 << 10, 0]);
#[unsafe(no_mangle)]
#[unsafe(link_section = "maps")]
static mut SENDERS: Map = Map([RING, 0, 0, 512 << 10, 0]);
#[unsafe(no_mangle)]
#[unsafe(link_section = "license")]
static LICENSE: [u8; 4] = *b"MIT\0";

/// The same memory, in numbers that the program can add up without taking them apart.
pub fn halves(words: &[u64]) -> &[u32] {
    // SAFETY: any bytes are valid in either, and the smaller needs no more alignment.
    unsafe { core::slice::from_raw_parts(words.as_ptr().cast(), 2 * words.len()) }
}

/// Calls the helper of this number in `linux/bpf.h`.
macro_rules! helper {
    ($number:literal($($argument:expr),*)) => {
        transmute::<usize, unsafe extern "C" fn($(helper!(@ $argument)),*) -> i64>($number)($($argument as usize),*)
    };
    (@ $argument:expr) => { usize };
}

#[cfg(bpf)]
#[panic_handler]
fn panic(_: &core::panic::PanicInfo<'_>) -> ! {
    unsafe extern "C" {
        /// It exists nowhere, so the build fails if a call is left after optimising.
        safe fn the_program_must_not_panic() -> !;
    }
    the_program_must_not_panic()
}

/// This is what the interfaces run. It may outlast the daemon, and then does nothing.
#[cfg(not(xdp))]
#[unsafe(no_mangle)]
#[unsafe(link_section = "classifier/neap")]
extern "C" fn neap(packet: Packet) -> Action {
    packet.go_to(Stage::Relay).unwrap_or(Action::Next)
}

/// Makes a program of a function, which is given the state and a packet, and any further arguments.
macro_rules! program {
    ($name:ident: $take:path $(, $argument:expr)?) => {
        #[unsafe(no_mangle)]
        #[unsafe(link_section = concat!("classifier/", stringify!($name)))]
        extern "C" fn $name(packet: Packet) -> Action {
            // SAFETY: the map's one value is a `State`, which consists of atomics and lasts as long as the program.
            let state = unsafe { lookup::<State>(&raw mut STATE, 0) };
            state.and_then(|state| $take(state, packet $(, $argument?)?)).unwrap_or(Action::Next)
        }
    };
}

#[cfg(xdp)]
program!(neap_xdp: hops::from_built_in, workspace());
#[cfg(not(xdp))]
mod stages {
    use super::*;

    program!(neap_relay: super::super::take);
    program!(neap_from_hop: hops::from_built_in, workspace());
    program!(neap_to_hop: hops::to_built_in, workspace());
    program!(neap_check_run: hops::check_run, workspace());
    program!(neap_send_run: hops::send_run, workspace());
}

/// Only the start of a program calls this.
fn workspace() -> Option<&'static mut Workspace> {
    let key = 0_u32;
    // SAFETY: any bytes that the programs have written are a valid `Workspace`, and so are zeros. This core's is ours alone,
    // as no other packet is taken on it until the last stage has ended.
    unsafe { (helper!(1(&raw mut WORKSPACE, &raw const key)) as *mut Workspace).as_mut() }
}

pub fn built_in(link: u32) -> Option<&'static BuiltIn> {
    // SAFETY: those are the map's types, and the values consist of atomics.
    unsafe { lookup(&raw mut BUILT_IN, link) }
}

pub fn memory(state: &State, link: u32) -> Option<&'static Memory> {
    // SAFETY: those are the map's types, and the values consist of atomics.
    unsafe { lookup(&raw mut REPEATS, link.checked_rem(state.memories.load(Relaxed))?) }
}

/// # Safety
/// The map must have keys of four bytes, and values of this type.
unsafe fn lookup<T>(map: *mut Map, key: u32) -> Option<&'static T> {
    // SAFETY: `bpf_map_lookup_elem` gives null or a value, which stays until the program has ended.
    unsafe { (helper!(1(map, &raw const key)) as *const T).as_ref() }
}

pub fn link_of(device: u32) -> Option<u32> {
    // SAFETY: those are the map's types.
    unsafe { lookup::<u32>(&raw mut DEVICES, device) }.copied()
}

/// The kernel's clock, which runs on through a suspend.
pub fn boot_time_ns() -> u64 {
    // SAFETY: `bpf_ktime_get_boot_ns` takes nothing.
    unsafe { helper!(125()) as u64 }
}

/// The ones' complement sum of whole words, added to `seed`.
pub fn checksum<const N: usize>(seed: u32, bytes: &[u8; N]) -> u32 {
    // SAFETY: `bpf_csum_diff` only reads so many bytes.
    unsafe { helper!(28(0, 0, bytes.as_ptr(), N, seed)) as u32 }
}

/// The flag that wakes a ring's reader if a record is `urgent`, or if so many bytes wait already.
fn wake_flag(ring: *mut Map, urgent: bool, bytes: i64) -> usize {
    let (let_sleep, wake) = (1, 2);
    // SAFETY: `bpf_ringbuf_query` with no flags gives the bytes that wait.
    if urgent || unsafe { helper!(134(ring, 0)) } > bytes { wake } else { let_sleep }
}

/// Adds a record to the ring of senders. Says whether there was room.
pub fn tell(record: [u64; 4]) -> bool {
    let ring = &raw mut SENDERS;
    // SAFETY: `bpf_ringbuf_output` only reads so many bytes.
    unsafe {
        helper!(130(ring, record.as_ptr(), size_of_val(&record), wake_flag(ring, false, 128 << 10))) == 0
    }
}

/// Adds a control packet of at most `ROOM` bytes to its ring, if there is room and `fill` succeeds.
pub fn post<const ROOM: usize>(
    arrival: Arrival,
    urgent: bool,
    fill: impl FnOnce(&mut [u8; ROOM]) -> Option<()>,
) -> Option<()> {
    #[repr(C)]
    struct Record<const ROOM: usize>([u64; Arrival::WORDS], [u8; ROOM]);
    let ring = &raw mut CONTROL;
    // SAFETY: `bpf_ringbuf_reserve` gives null or so many aligned bytes, which are ours until we hand them back.
    let record = unsafe { (helper!(131(ring, size_of::<Record<ROOM>>(), 0)) as *mut Record<ROOM>).as_mut() }?;
    record.0 = arrival.pack();
    if fill(&mut record.1).is_none() {
        // SAFETY: `bpf_ringbuf_discard` takes a record that is ours.
        unsafe { helper!(133(ptr::from_mut(record), wake_flag(ring, false, 32 << 10))) };
        return None;
    }
    // SAFETY: so does `bpf_ringbuf_submit`.
    unsafe { helper!(132(ptr::from_mut(record), wake_flag(ring, urgent, 32 << 10))) };
    Some(())
}

/// The kernel's `struct __sk_buff` or `struct xdp_md`, as words. Offsets into the packet count from its link-layer header, if
/// it has one. XDP meets no runs and no `interface` tunnels, so what only those need is written for `tc` alone.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub struct Packet(*mut u32);

/// Ethernet's numbers for the two protocols.
pub const IPV4: u16 = 0x0800;
pub const IPV6: u16 = 0x86dd;

fn succeeded(result: i64) -> Option<()> {
    (result == 0).then_some(())
}

/// Any bytes are a value of such a type.
pub trait Number {}
impl Number for u8 {}
impl Number for u64 {}

impl Packet {
    fn field(self, word: usize) -> u32 {
        // SAFETY: the callers name fields of the structure. The read must stay as wide as it is written.
        unsafe { self.0.add(word).read_volatile() }
    }

    pub fn length(self) -> usize {
        // SAFETY: `bpf_xdp_get_buff_len` takes the context.
        if IS_XDP { unsafe { helper!(188(self.0)) as usize } } else { self.field(0) as usize }
    }

    /// Whether it is IPv4 rather than IPv6. It fails for all else, and for a VLAN on top of this interface.
    pub fn is_ipv4(self) -> Option<bool> {
        let (protocol, has_vlan) = match IS_XDP {
            true => (u16::from_be((self.word(ETHERNET - 8)? >> 48) as u16), false),
            false => (u16::from_be(self.field(4) as u16), self.field(5) != 0),
        };
        (matches!(protocol, IPV4 | IPV6) && !has_vlan).then_some(protocol == IPV4)
    }

    /// Ends this program, and runs another in its place. It returns only if that has not been loaded, or the daemon has died.
    pub fn go_to(self, stage: Stage) -> Option<Action> {
        // SAFETY: `bpf_tail_call` takes the context, a map of programs and an index.
        unsafe { helper!(12(self.0, &raw mut WHILE_ALIVE, stage)) };
        None
    }

    pub fn device(self) -> u32 {
        self.field(10)
    }

    /// The length of each datagram if it is a run of several, and otherwise zero.
    pub fn stride(self) -> usize {
        if IS_XDP { 0 } else { self.field(44) as usize }
    }

    /// Gives a number under 2³² back, as one that neither the compiler nor the verifier knows anything of. The verifier
    /// follows the rest of the program anew for each range that it has found a length to lie in.
    pub fn hide(self, number: usize) -> usize {
        if IS_XDP {
            // It has no field to write. But the verifier does not know that two reads of the queue's number are alike.
            return (number as u32 ^ self.field(4) ^ self.field(4)) as usize;
        }
        // SAFETY: that is the field `cb`, which is there for programs to use.
        unsafe { self.0.add(12).write_volatile(number as u32) };
        self.field(12) as usize
    }

    /// The lesser of two lengths under 2³¹. In a loop, verifiers before Linux 7 follow
    /// about a hundred instructions anew for each branch and each round, so this has none.
    pub fn least(self, one: usize, other: usize) -> usize {
        let excess = one.wrapping_sub(other) as u32;
        (other as u32).wrapping_add(excess & self.hide((excess as i32 >> 31) as usize) as u32) as usize
    }

    /// Makes it look like a datagram of the daemon's to whatever picks a port, a queue or a member of a bond for it. It gets
    /// the mark, and loses the hash of the tunnel that it came by.
    pub fn adopt(self) {
        if !IS_XDP {
            // SAFETY: that is the field `mark`, which this kind of program may write.
            unsafe { self.0.add(2).write_volatile(MARK) }
            // SAFETY: `bpf_set_hash_invalid` takes the context.
            unsafe { helper!(41(self.0)) };
        }
    }

    /// Whether the interface vouches for the checksum, as WireGuard does.
    pub fn is_verified(self) -> bool {
        // SAFETY: `bpf_csum_level` only answers when it is given zero.
        unsafe { helper!(135(self.0, 0)) >= 0 }
    }

    /// Reads the start of the IP header. It fails for bytes that lie in another buffer than that, as a run's payload does.
    pub fn load_network<const N: usize>(self, into: &mut [u8; N]) -> Option<()> {
        // SAFETY: `bpf_skb_load_bytes_relative` writes so many bytes.
        succeeded(unsafe { helper!(68(self.0, 0, into.as_mut_ptr(), N, 1)) })
    }

    /// The packet's first buffer from this offset on. A call of a helper costs as much as copying a hundred bytes from there.
    pub fn view(self, offset: usize) -> View {
        let data = if IS_XDP { 0 } else { 19 };
        let [start, end] = [data, data + 1].map(|field| self.field(field) as usize as *mut u8);
        View { at: start.wrapping_add(offset), end }
    }

    /// The same for an offset that the verifier knows nothing of. It fails unless that is a small one.
    pub fn view_at(self, offset: usize) -> Option<View> {
        Some(self.hide(offset)).filter(|&offset| offset < 1 << 14).map(|offset| self.view(offset))
    }

    /// Reads eight bytes.
    pub fn word(self, offset: usize) -> Option<u64> {
        match self.view_at(offset).and_then(|mut view| view.take::<1>()) {
            Some(words) => Some(words.get(0)),
            None => self.get(offset).map(u64::from_ne_bytes),
        }
    }

    /// # Safety
    /// There must be room for so many bytes.
    unsafe fn copy_out(self, offset: usize, into: *mut u8, length: usize) -> Option<()> {
        // SAFETY: `bpf_xdp_load_bytes` and `bpf_skb_load_bytes` write no more. Both reach all buffers of a jumbo frame.
        succeeded(unsafe {
            if IS_XDP {
                helper!(189(self.0, offset, into, length))
            } else {
                helper!(26(self.0, offset, into, length))
            }
        })
    }

    /// # Safety
    /// There must be so many bytes.
    unsafe fn copy_in(self, offset: usize, from: *const u8, length: usize) -> Option<()> {
        // SAFETY: `bpf_xdp_store_bytes` and `bpf_skb_store_bytes` read no more.
        succeeded(unsafe {
            if IS_XDP {
                helper!(190(self.0, offset, from, length))
            } else {
                helper!(9(self.0, offset, from, length, 0))
            }
        })
    }

    /// Reads `length` bytes, or as many as there is room for. It fails for none.
    pub fn load<T: Number>(self, offset: usize, into: &mut [T], length: usize) -> Option<()> {
        let (room, into) = (size_of_val(into), into.as_mut_ptr());
        let last = self.hide(length.min(room).wrapping_sub(1));
        // SAFETY: so many bytes fit, and any are valid in numbers.
        (last < room).then(|| unsafe { self.copy_out(offset, into.cast(), last + 1) })?
    }

    /// Writes `length` bytes of these words, after the first `skip`.
    pub fn store_words(self, offset: usize, words: &[u64], skip: usize, length: usize) -> Option<()> {
        let (from, last) = (words.as_ptr().wrapping_byte_add(skip), self.hide(length.wrapping_sub(1)));
        let fits = last < size_of_val(words) - skip;
        // SAFETY: the words have so many bytes.
        fits.then(|| unsafe { self.copy_in(offset, from.cast(), last + 1) })?
    }

    pub fn get<const N: usize>(self, offset: usize) -> Option<[u8; N]> {
        let mut bytes = [0; N];
        // SAFETY: there is room for so many bytes.
        unsafe { self.copy_out(offset, bytes.as_mut_ptr(), N) }.map(|()| bytes)
    }

    /// Makes the first so many bytes writable, at one go.
    pub fn make_writable(self, length: usize) -> Option<()> {
        // SAFETY: `bpf_skb_pull_data` moves the packet, to which the program holds no pointers.
        succeeded(unsafe { helper!(39(self.0, length)) })
    }

    pub fn store<const N: usize>(self, offset: usize, bytes: &[u8; N]) -> Option<()> {
        // SAFETY: there are so many bytes.
        unsafe { self.copy_in(offset, bytes.as_ptr(), N) }
    }

    /// Adds changes to the UDP checksum at this offset. A checksum that is left for a device to finish covers only the
    /// addresses so far, and the kernel knows which kind this one is.
    pub fn mend_checksum(self, offset: usize, of_addresses: u32, of_payload: u32) -> Option<()> {
        let (pseudo_header, never_zero) = (1 << 4, 1 << 5);
        // SAFETY: `bpf_l4_csum_replace` takes only numbers.
        succeeded(unsafe {
            helper!(11(self.0, offset, 0, of_addresses, pseudo_header | never_zero))
                | helper!(11(self.0, offset, 0, of_payload, never_zero))
        })
    }

    /// Puts so many zeroes in front of the packet.
    pub fn grow_head(self, length: usize) -> Option<()> {
        // SAFETY: `bpf_skb_change_head` moves the packet, to which the program holds no pointers.
        succeeded(unsafe { helper!(43(self.0, length, 0)) })
    }

    /// Makes room for the other IP version's header, behind the Ethernet header. The UDP header stays where it is.
    pub fn change_version(self, protocol: u16) -> Option<()> {
        let shorter_by: isize = if protocol == IPV4 { 20 } else { -20 };
        // SAFETY: `bpf_xdp_adjust_head` and `bpf_skb_change_proto` move the packet, to which the program holds no pointers.
        succeeded(unsafe {
            if IS_XDP { helper!(44(self.0, shorter_by)) } else { helper!(31(self.0, protocol.to_be(), 0)) }
        })
    }

    /// Cuts the packet short, or adds zeros.
    pub fn resize(self, length: usize) -> Option<()> {
        // SAFETY: so does `bpf_skb_change_tail`.
        succeeded(unsafe { helper!(38(self.0, length, 0)) })
    }

    /// Has the frame sent as it is, once the program has ended with [`Action::Redirect`].
    pub fn send_frame(self, device: u32) -> Option<()> {
        // SAFETY: `bpf_redirect` takes only numbers.
        (unsafe { helper!(23(device, 0)) } == Action::Redirect as i64).then_some(())
    }

    /// Has the kernel replace the packet's Ethernet header with whatever the device needs, and send it to this address.
    /// That happens once the program has ended with [`Action::Redirect`].
    pub fn send(self, device: u32, to: [u64; 2]) -> Option<()> {
        let ([a, b], ipv6) = (to.map(u64::to_le), 10);
        let next_hop = [ipv6, a as u32, (a >> 32) as u32, b as u32, (b >> 32) as u32];
        // SAFETY: `bpf_redirect_neigh` only reads so many bytes.
        let action = unsafe { helper!(152(device, next_hop.as_ptr(), size_of_val(&next_hop), 0)) };
        (action == Action::Redirect as i64).then_some(())
    }
}

/// What is left of a packet's first buffer. The verifier refuses any use of it after a helper that may move the packet.
pub struct View {
    at: *mut u8,
    end: *mut u8,
}

/// So many words in a packet. They need not be aligned, which the kernel allows wherever the processor does.
pub struct Words<const N: usize>(*mut u64);

impl View {
    /// Moves past so many words, if it has them.
    pub fn take<const N: usize>(&mut self) -> Option<Words<N>> {
        let (words, next) = (Words(self.at.cast()), self.at.wrapping_add(8 * N));
        (next <= self.end).then(|| self.at = next).map(|()| words)
    }

    pub fn len(&self) -> usize {
        // Older verifiers let pointers be subtracted only whole.
        core::hint::black_box(self.end as usize - self.at as usize)
    }
}

impl<const N: usize> Words<N> {
    pub fn get(&self, index: usize) -> u64 {
        // SAFETY: `take` has found them within the packet. The read must stay as wide as it is written.
        unsafe { self.0.add(index % N).read_volatile() }
    }

    pub fn half(&self, index: usize) -> u32 {
        // SAFETY: the same.
        unsafe { self.0.cast::<u32>().add(index % (2 * N)).read_volatile() }
    }

    pub fn set(&self, index: usize, word: u64) {
        // SAFETY: the same. The kernel gives a program that writes a packet of its own.
        unsafe { self.0.add(index % N).write_volatile(word) }
    }
}
