//! Loads the program into the kernel.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;

use aya::maps::{HashMap, MapData, RingBuf};
use caps::{CapSet, Capability};
use neap_bpf::built_in::BuiltIn;
use neap_bpf::repeats::Memory;
use neap_bpf::{LINKS, State};
use neap_core::LinkId;
use neap_sys::bpf::{Kind, Refusal, set_program, share};
use parking_lot::Mutex;

use crate::object::Object;

/// The programs that the entry leads to, in the order of the program's `Stage`. All but the first serve built-in tunnels.
const STAGES: [&str; 5] = ["neap_relay", "neap_from_hop", "neap_to_hop", "neap_check_run", "neap_send_run"];

/// What the program gets room for, which cannot grow while it runs.
#[derive(Clone, Copy, Default)]
pub struct Room {
    /// So many links can be built-in tunnels. One with a higher number is left to the daemon.
    pub built_in: usize,
    /// So many can be interfaces with a memory of their own. One with a higher number shares a memory.
    pub interfaces: usize,
    /// The program for XDP is wanted too.
    pub xdp: bool,
}

/// The ways to and from the loaded program.
pub struct Program {
    pub state: &'static State,
    memories: &'static [Memory],
    /// By link. An error says why all built-in tunnels are left to the daemon.
    pub(crate) built_in: Result<&'static [BuiltIn], String>,
    /// The program for XDP, or why there is none.
    pub(crate) xdp: Result<OwnedFd, String>,
    pub(crate) control: Mutex<RingBuf<MapData>>,
    /// The same ring, for waiting on it without the lock.
    pub(crate) control_file: OwnedFd,
    pub(crate) senders: Mutex<RingBuf<MapData>>,
}

/// What puts the program on interfaces. The program stops working when this is dropped, wherever it is attached.
pub struct Hook {
    entry: OwnedFd,
    links: HashMap<MapData, u32, u32>,
    _while_alive: MapData,
}

impl Program {
    /// An error says what the operator can do.
    pub fn load(room: Room) -> Result<(Self, Hook), String> {
        Self::try_loading(room).map_err(|error| {
            let is_refused = |cause: &io::Error| cause.kind() == io::ErrorKind::PermissionDenied;
            let has = |capability| caps::has_cap(None, CapSet::Effective, capability).unwrap_or(false);
            let is_made = !error.chain().filter_map(|cause| cause.downcast_ref()).any(is_refused);
            let may_load = has(Capability::CAP_SYS_ADMIN) || has(Capability::CAP_PERFMON);
            if may_load && (is_made || error.is::<Refusal>()) {
                format!("the kernel refuses the program, which needs Linux 6.6: {}", objection(&error))
            } else {
                "BPF needs CAP_BPF, CAP_PERFMON and the bpf system call, outside any user namespace".into()
            }
        })
    }

    /// What drivers are to run.
    pub fn xdp_file(&self) -> Option<BorrowedFd<'_>> {
        self.xdp.as_ref().ok().map(AsFd::as_fd)
    }

    pub(crate) fn memory(&self, link: LinkId) -> &'static Memory {
        &self.memories[link.index() % self.memories.len()]
    }

    fn try_loading(room: Room) -> anyhow::Result<(Self, Hook)> {
        let (links_built_in, memories) = (room.built_in.min(LINKS), room.interfaces.clamp(1, LINKS));
        let mut object = Object::new(&[("BUILT_IN", links_built_in.max(1)), ("REPEATS", memories)])?;
        let repeats = object.take_map("REPEATS")?;
        let [state, built_in, while_alive] =
            ["STATE", "BUILT_IN", "WHILE_ALIVE"].map(|it| object.take_map(it));
        let (state, built_in, while_alive) = (state?, built_in?, while_alive?);
        let (control, senders): (RingBuf<_>, RingBuf<_>) =
            (object.take_as("CONTROL")?, object.take_as("SENDERS")?);
        let (links, entry) = (object.take_as("DEVICES")?, object.load(Kind::Classifier, "neap")?);
        let load = |stage: usize| {
            let program = object.load(Kind::Classifier, STAGES[stage])?;
            anyhow::Ok(set_program(while_alive.fd().as_fd(), stage as u32, program.as_fd())?)
        };
        load(0)?;
        let state: &State = &share(state.fd().as_fd(), 1)?[0];
        let built_in = match links_built_in {
            0 => Err("the daemon started without any, or without a policy that could seal packets".into()),
            _ => (1..STAGES.len())
                .try_for_each(load)
                .and_then(|()| Ok(share(built_in.fd().as_fd(), links_built_in)?))
                .map_err(part_refused),
        };
        let xdp = match &built_in {
            Ok(_) if room.xdp => object.load(Kind::Xdp, "neap_xdp").map_err(part_refused),
            Ok(_) => Err("it is off".into()),
            Err(reason) => Err(format!("on built-in tunnels: {reason}")),
        };
        state.has_xdp.store(xdp.is_ok().into(), Relaxed);
        state.memories.store(memories as u32, Relaxed);
        let memories = share(repeats.fd().as_fd(), memories)?;
        state.clock_lead_us.store(neap_sys::clock_lead_us(), Relaxed);
        let control_file = control.as_fd().try_clone_to_owned()?;
        let program = Self {
            state,
            memories,
            built_in,
            xdp,
            control: control.into(),
            control_file,
            senders: senders.into(),
        };
        Ok((program, Hook { entry, links, _while_alive: while_alive }))
    }
}

fn part_refused(error: anyhow::Error) -> String {
    format!("the kernel refuses that part of the program: {}", objection(&error))
}

/// The verifier's log ends with its objection, and then its statistics.
fn objection(error: &anyhow::Error) -> String {
    let text = format!("{error:#}");
    text.lines()
        .rfind(|line| !["processed", ": "].iter().any(|it| line.starts_with(it)) && !line.is_empty())
        .unwrap_or_default()
        .into()
}

impl Hook {
    /// What interfaces are to run.
    pub fn entry_file(&self) -> BorrowedFd<'_> {
        self.entry.as_fd()
    }

    /// Tells the program the link of each interface.
    pub fn set_links(&mut self, wanted: &BTreeMap<u32, LinkId>) -> anyhow::Result<()> {
        let known: Vec<_> = self.links.keys().collect::<Result<_, _>>()?;
        for device in known.iter().filter(|device| !wanted.contains_key(device)) {
            self.links.remove(device)?;
        }
        Ok(wanted.iter().try_for_each(|(device, link)| self.links.insert(device, u32::from(link.0), 0))?)
    }
}
