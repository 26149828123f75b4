//! Loads the kernel's relay, keeps it on the tunnels, and keeps it in step with the forwarding plane.
//!
//! The program is `neap-bpf`, and `docs/design/kernel-relay.md` explains the design. Six threads have a part in it:
//!
//! | thread | does |
//! |---|---|
//! | relay | loads the program, and attaches it to tunnels as they come. It may wait for the kernel's routing lock |
//! | control | has the [`Director`], which writes the tables and renews the lease. It empties both rings in each turn |
//! | forward | empties the ring of control packets before it posts one of its own |
//! | senders | empties the ring of senders when that fills between two turns |
//! | ipsec | tells the director of the host's IPsec policies |
//! | ways, in `neap-io` | finds the headers of the frames for each built-in tunnel, and the uplinks to attach to. It attaches the program for XDP itself |

mod attach;
mod director;
mod object;
mod program;

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, OnceLock};
use std::{io, thread};

use arc_swap::ArcSwap;
use aya::maps::{MapData, RingBuf};
use neap_api::control::XdpStatus;
use neap_bpf::built_in::BuiltIn;
use neap_bpf::records::{Arrival, Relayed};
use neap_core::{LinkId, Span, Time};
use neap_host::{IpsecPolicies, IpsecPolicy};
use neap_packet::Recorder;
use neap_plane::Plane;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use parking_lot::{Condvar, Mutex};

pub use self::attach::Attachments;
use self::attach::Wanted;
pub use self::director::Director;
pub use self::program::{Hook, Program, Room};

/// The most records that are taken from a ring at one go. The kernel may add them as fast as they are read.
const MOST_RECORDS: usize = 4096;
/// A control packet wakes the forwarding thread once for so many of the host's own, and at most this often. A stall that
/// falls between two has held up only a few packets, or briefly.
const READS_FOR_WITNESS: u64 = 8;
const LEAST_WITNESS_GAP: Span = Span::millis(25);

/// What the threads share.
pub struct Relay {
    plane: Arc<Plane>,
    /// It is empty until the program has been loaded, or has the reason why it will not be.
    program: OnceLock<Result<Program, String>>,
    recorder: Mutex<Recorder>,
    room: Room,
    /// It is empty until the director has seen the node's tunnels.
    wanted: Mutex<Option<Wanted>>,
    wanted_changed: Condvar,
    /// Why the program could not be attached to an interface.
    refusals: Mutex<BTreeMap<u32, String>>,
    /// Why it cannot send by some built-in tunnels.
    obstacles: Mutex<Vec<String>>,
    /// The IPsec policies that concern `interface` tunnels, or why they are not known.
    ipsec: ArcSwap<Result<Vec<IpsecPolicy>, String>>,
    /// What XDP does, but for its count of packets.
    xdp: Mutex<XdpStatus>,
}

/// The thread that loads the program, before it has been given a plane.
pub struct Loader(Sender<(Arc<Relay>, Attachments)>);

impl Loader {
    /// Call this before any other thread is started. It takes `CAP_PERFMON` from the caller, and the new thread gives
    /// that up once the program is loaded. Without it the kernel's verifier refuses the program, but whoever keeps it can
    /// read all of the kernel's memory.
    pub fn spawn() -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel::<(Arc<Relay>, Attachments)>();
        let serve = move || {
            let Ok((relay, attachments)) = receiver.recv() else { return };
            let loaded = relay.program.get().is_none().then(|| Program::load(relay.room));
            give_up_perfmon();
            match loaded {
                Some(Ok((program, hook))) => relay.serve(program, hook, &attachments),
                Some(Err(reason)) => _ = relay.program.set(Err(reason)),
                None => {}
            }
            attachments.clear();
        };
        thread::Builder::new().name("relay".into()).spawn(serve)?;
        give_up_perfmon();
        Ok(Self(sender))
    }

    /// Has the program loaded meanwhile, unless there is a reason to `refrain`.
    pub fn start(
        self,
        plane: Arc<Plane>,
        attachments: Attachments,
        refrain: Option<&str>,
        room: Room,
    ) -> Arc<Relay> {
        let relay = Arc::new(Relay { room, ..Relay::new(plane, refrain.map(|reason| Err(reason.into()))) });
        self.0.send((relay.clone(), attachments)).expect("the thread waits for this");
        relay
    }
}

fn give_up_perfmon() {
    for set in [caps::CapSet::Effective, caps::CapSet::Permitted] {
        // Any thread may lower its own capabilities, unless a filter of system calls forbids it.
        if let Err(error) = caps::drop(None, set, caps::Capability::CAP_PERFMON) {
            tracing::debug!("cannot give up CAP_PERFMON: {error}");
        }
    }
}

impl Relay {
    /// `program` is the outcome of loading it, if that is known already.
    pub fn new(plane: Arc<Plane>, program: Option<Result<Program, String>>) -> Self {
        Self {
            recorder: Recorder::new(plane.traffic.clone()).into(),
            plane,
            program: program.map_or_else(OnceLock::new, OnceLock::from),
            room: Room::default(),
            wanted: Mutex::default(),
            wanted_changed: Condvar::new(),
            refusals: Mutex::default(),
            obstacles: Mutex::default(),
            ipsec: ArcSwap::from_pointee(Ok(Vec::new())),
            xdp: Mutex::default(),
        }
    }

    pub fn program(&self) -> Option<&Program> {
        self.program.get()?.as_ref().ok()
    }

    /// Whether the program may come to relay on built-in tunnels.
    pub fn has_room_for_built_in(&self) -> bool {
        self.room.built_in > 0 && self.program.get().is_none_or(Result::is_ok)
    }

    /// A built-in tunnel's part of the kernel's memory.
    pub fn built_in(&self, link: LinkId) -> Option<&'static BuiltIn> {
        self.program()?.built_in.as_ref().ok()?.get(link.index())
    }

    /// Whether the program could not be attached to this interface.
    pub fn is_refused(&self, device: u32) -> bool {
        self.refusals.lock().contains_key(&device)
    }

    /// Has the program run on these interfaces too, for the messages of built-in tunnels.
    pub fn set_uplinks(&self, uplinks: &BTreeSet<u32>) {
        if let Some(wanted) = self.wanted.lock().as_mut().filter(|wanted| wanted.uplinks != *uplinks) {
            wanted.uplinks.clone_from(uplinks);
            self.wanted_changed.notify_one();
        }
    }

    fn set_tunnels(&self, tunnels: BTreeMap<u32, LinkId>) {
        let mut wanted = self.wanted.lock();
        if wanted.as_ref().is_none_or(|wanted| wanted.tunnels != tunnels) {
            wanted.get_or_insert_default().tunnels = tunnels;
            self.wanted_changed.notify_one();
        }
    }

    /// Gives `neap status` the reasons why the kernel does not send by some built-in tunnels.
    pub fn set_obstacles(&self, obstacles: Vec<String>) {
        *self.obstacles.lock() = obstacles;
    }

    pub fn set_xdp_status(&self, status: XdpStatus) {
        *self.xdp.lock() = status;
    }

    /// The work of the relay's thread.
    fn serve(self: &Arc<Self>, program: Program, mut hook: Hook, attachments: &Attachments) -> ! {
        if let Err(error) = self.follow_ipsec() {
            self.set_ipsec(Err(error));
        }
        _ = self.program.set(Ok(program));
        let relay = self.clone();
        if let Err(error) = thread::Builder::new().name("senders".into()).spawn(move || relay.watch_senders())
        {
            tracing::warn!("under load, relief may not know all senders: cannot start a thread: {error}");
        }
        let mut served = None;
        loop {
            let mut wanted = self.wanted.lock();
            self.wanted_changed.wait_while(&mut wanted, |wanted| *wanted == served);
            served.clone_from(&wanted);
            drop(wanted);
            let refusals = attachments.update(&mut hook, served.get_or_insert_default());
            *self.refusals.lock() = refusals;
        }
    }

    /// Reads the policies, and starts the thread that reads them again after each change.
    fn follow_ipsec(self: &Arc<Self>) -> io::Result<()> {
        let Some(policies) = IpsecPolicies::open()? else { return Ok(()) };
        self.set_ipsec(policies.read());
        let relay = self.clone();
        let follow = move || loop {
            policies.wait();
            relay.set_ipsec(policies.read());
        };
        thread::Builder::new().name("ipsec".into()).spawn::<_, ()>(follow).map(drop)
    }

    fn set_ipsec(&self, policies: io::Result<Vec<IpsecPolicy>>) {
        let policies = policies.map_err(|error| error.to_string());
        if **self.ipsec.load() != policies {
            self.ipsec.store(policies.into());
            self.plane.bell()();
        }
    }

    fn watch_senders(&self) -> io::Result<()> {
        let program = self.program().expect("it has been loaded");
        // The ring nearly always has records, and the program signals only when it has many.
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        epoll.add(&*program.senders.lock(), EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, 0))?;
        loop {
            _ = epoll.wait(&mut [EpollEvent::empty()], EpollTimeout::NONE);
            while self.note_senders() == MOST_RECORDS {}
        }
    }

    /// Passes the records of senders on to the plane's meters, unless another thread is at it. Says how many there were.
    fn note_senders(&self) -> usize {
        let Some(mut ring) = self.program().and_then(|program| program.senders.try_lock()) else { return 0 };
        let (snapshot, mut recorder, mut count) = (self.plane.snapshot.load(), self.recorder.lock(), 0);
        while count < MOST_RECORDS
            && let Some(record) = ring.next()
        {
            Relayed::read(&record).inspect(|&relayed| snapshot.note_relayed(relayed, &mut recorder));
            count += 1;
        }
        recorder.flush();
        count
    }

    /// Says that the host is sending. The program then lets enough control packets through to show a stall.
    pub fn note_host_packets(&self, now: Time) {
        let Some(Program { state, .. }) = self.program() else { return };
        let wanted =
            (now - Time(state.host_sent.swap(now.0, Relaxed))).min(Span::secs(1)) * READS_FOR_WITNESS;
        let mean = (Span(state.witness_gap.load(Relaxed)) * 7 + wanted) / 8;
        state.witness_gap.store(mean.max(LEAST_WITNESS_GAP).0, Relaxed);
    }

    /// Moves the control packets from the kernel's ring into the plane's mailbox.
    pub fn post_control_packets(&self) {
        self.program().inspect(|program| self.post(&mut program.control.lock()));
    }

    /// The same, unless another thread is at it. That one may have lost its core, and data must not wait for it.
    pub fn try_post_control_packets(&self) {
        if let Some(mut ring) = self.program().and_then(|program| program.control.try_lock()) {
            self.post(&mut ring);
        }
    }

    fn post(&self, ring: &mut RingBuf<MapData>) {
        let (snapshot, mut copy) = (self.plane.snapshot.load(), Vec::new());
        for _ in 0..MOST_RECORDS {
            let Some(record) = ring.next() else { break };
            if let Some((arrival, datagram)) = Arrival::read(&record) {
                datagram.clone_into(&mut copy);
                self.plane.post(&snapshot, arrival, &mut copy);
            }
        }
    }

    /// A file that is readable while the ring has control packets. A thread that sleeps on it is woken only for urgent ones.
    pub fn control_ring(&self) -> Option<BorrowedFd<'_>> {
        Some(self.program()?.control_file.as_fd())
    }
}
