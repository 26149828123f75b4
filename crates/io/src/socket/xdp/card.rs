//! The rings and the XDP program of each device that tunnels use.
//!
//! A device keeps them until it goes, since attaching or detaching a program makes some drivers reset their link.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use neap_core::{LinkId, Span, Time};
use neap_host::Egress;
use neap_sys::udp::QUEUES;
use neap_sys::xdp::{self, FrameSize, Program, Queues};

use super::super::sockets::Sockets;
use super::fast_path::INLETS;
use super::health::Backoff;
use super::inlet::Inlet;
use super::outlet::Outlet;

/// The last daemon's rings keep their queues for a moment after it has gone.
const REOPEN_AFTER: Span = Span::millis(200);
const REATTACH_AFTER: Span = Span::secs(1);
/// A program that can have no rings is detached. Trying again may reset the link twice.
const GIVE_UP_FOR: Span = Span::secs(24 * 3600);
/// Asking takes the kernel's routing lock, for which a busy host can make us wait many seconds.
const COUNT_QUEUES_EVERY: Span = Span::secs(60);

#[derive(Default)]
pub struct Card {
    pub program: Option<Program>,
    /// That of its rings and its program. A longer frame goes to the socket, and shorter ones of its flow overtake it.
    frame_size: FrameSize,
    /// Those that the device had when its rings were opened.
    queues: Option<Queues>,
    queues_counted: Time,
    pub outlets: Vec<Arc<Outlet>>,
    pub inlets: Vec<(usize, Arc<Inlet>)>,
    /// Why it has no rings, and why it has no program.
    no_rings: Option<String>,
    no_program: Option<String>,
    opening: Backoff,
    attaching: Backoff,
}

impl Card {
    pub fn outlet(&self, link: LinkId) -> Option<&Arc<Outlet>> {
        self.outlets.get(link.index().checked_rem(self.outlets.len())?)
    }

    pub fn problem(&self) -> Option<String> {
        let lacks_rings =
            self.program.is_some() && self.queues.is_some_and(|it| it.receiving as usize > self.inlets.len());
        let lack = lacks_rings.then(|| {
            format!("only {} receive queues have a ring; use fewer, by `ethtool -L`", self.inlets.len())
        });
        self.no_rings.clone().or(self.no_program.clone()).or(lack)
    }
}

#[derive(Default)]
pub struct Cards {
    pub by_device: BTreeMap<u32, Card>,
    /// Rings have been opened or closed since they were last published.
    pub has_changed: bool,
}

impl Cards {
    /// Opens what a device lacks, unless that has just been tried.
    pub fn prepare(
        &mut self,
        now: Time,
        Egress { device, mtu, .. }: Egress,
        receives: bool,
        sockets: &Sockets,
    ) -> &Card {
        let card = self.by_device.entry(device).or_default();
        let frame_size = FrameSize::for_mtu(mtu as usize);
        if receives && frame_size > card.frame_size {
            (card.frame_size, card.program) = (frame_size, None);
            self.has_changed |= close(card);
        }
        // A program would be of no use where there can be no rings.
        if receives && card.program.is_none() && card.no_rings.is_none() && card.attaching.is_over(now) {
            card.attaching.fail(now, REATTACH_AFTER);
            let program = Program::attach(device, card.frame_size);
            card.no_program = program.as_ref().err().map(explain_program);
            card.program = program.ok();
            self.has_changed |= card.program.is_some() && close(card);
        }
        if card.queues.is_none() && card.opening.is_over(now) {
            let mut card = self.by_device.remove(&device).expect("it was just there");
            let is_free =
                |number: &_| self.by_device.values().flat_map(|it| &it.inlets).all(|it| it.0 != *number);
            card.opening.fail(now, REOPEN_AFTER);
            card.queues_counted = now;
            let opened = open(&mut card, device, (0..INLETS).filter(is_free), sockets);
            let is_lasting = opened.as_ref().is_err_and(|it| {
                matches!(it.raw_os_error(), Some(libc::EPERM | libc::EAFNOSUPPORT | libc::ENOBUFS))
            });
            if is_lasting && card.program.take().is_some() {
                // Sending alone needs less memory, and may yet work.
                card.no_program = opened.as_ref().err().map(explain_rings);
                card.attaching.fail(now, GIVE_UP_FOR);
            }
            card.no_rings = opened.inspect_err(|_| _ = close(&mut card)).as_ref().err().map(explain_rings);
            self.has_changed = true;
            self.by_device.insert(device, card);
        }
        &self.by_device[&device]
    }

    /// Closes the rings that no longer work, and forgets the devices that are gone.
    pub fn check(&mut self, now: Time, exists: impl Fn(u32) -> bool) {
        self.by_device.retain(|&device, card| {
            let (is_gone, is_detached) =
                (!exists(device), card.program.take_if(|it| !it.is_attached()).is_some());
            let is_resized = now - card.queues_counted >= COUNT_QUEUES_EVERY && {
                card.queues_counted = now;
                xdp::queues(device).is_ok_and(|queues| card.queues != Some(queues))
            };
            if is_gone || is_detached || is_resized || card.outlets.iter().any(|it| it.is_broken()) {
                self.has_changed |= close(card);
            }
            !is_gone
        });
    }
}

/// Says whether it was open.
fn close(card: &mut Card) -> bool {
    card.outlets.clear();
    card.inlets.clear();
    card.queues.take().is_some()
}

fn open(
    card: &mut Card,
    device: u32,
    numbers: impl Iterator<Item = usize>,
    sockets: &Sockets,
) -> io::Result<()> {
    let queues = xdp::queues(device)?;
    let numbers: Vec<_> =
        numbers.take(card.program.as_ref().map_or(0, |_| queues.receiving as usize)).collect();
    // There are no more threads than this to send at once.
    let sending = QUEUES.min(queues.sending as usize);
    for queue in 0..sending.max(numbers.len()) {
        let (tx, rx) = xdp::open(device, queue as u32, queue < numbers.len(), card.frame_size)?;
        card.outlets.extend((queue < sending).then(|| Outlet::new(tx).into()));
        if let Some((ring, program)) = rx.zip(card.program.as_ref()) {
            let inlet = Inlet::new(device, ring);
            sockets.wake_for(&*inlet.gauge)?;
            program.add_ring(queue as u32, &inlet.gauge)?;
            card.inlets.push((numbers[queue], inlet.into()));
        }
    }
    card.queues = Some(queues);
    Ok(())
}

fn explain_rings(error: &io::Error) -> String {
    let cause = match error.raw_os_error() {
        Some(libc::EPERM | libc::EACCES) => "the daemon lacks CAP_NET_RAW",
        Some(libc::EAFNOSUPPORT) => "the kernel lacks AF_XDP, or the service may not use it",
        Some(libc::ENOBUFS) => "the daemon may not lock enough memory; raise LimitMEMLOCK",
        Some(libc::EBUSY) => "another AF_XDP socket has one of its queues",
        _ => &error.to_string(),
    };
    format!("cannot open the rings: {cause}")
}

fn explain_program(error: &io::Error) -> String {
    let cause = match error.raw_os_error() {
        Some(libc::EPERM) => "the daemon lacks CAP_BPF, or may not call bpf()",
        Some(libc::EOPNOTSUPP) => "its driver has no XDP, or not with its present MTU and offloads",
        Some(libc::EBUSY | libc::EEXIST) => "it has another XDP program",
        Some(libc::ERANGE) => "its MTU is too large for XDP",
        _ => &error.to_string(),
    };
    format!("cannot receive: {cause}")
}
