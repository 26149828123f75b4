//! Carries packets from part to part, many to a UDP datagram, and the questions and answers about the time.
//!
//! A packet goes through its tunnel's queue where it is sent, and leaves at once with the time at which it is
//! due. The far part holds it until then. So the real way between two machines is part of the tunnel's delay,
//! and adds nothing unless it is the longer. Nothing is sent twice: what is lost or late is counted instead.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::{Result, bail};
use neap_packet::offload::FRAME_HEADER;
use neap_scenario::{DirIx, MILLISECOND, Nanos};
use serde::{Deserialize, Serialize};

use super::endpoint::{Header, Subject, append};
use super::timing::Follower;
use super::{FIRST, PartIx};
use crate::run::in_flight::{Frame, InFlight, LONGEST_FRAME};
use crate::run::lab::Lab;
use crate::run::packet::{Marker, Trail};
use crate::run::paths::{Known, Nodes};
use crate::run::records::{Outbox, Seen};
use crate::run::sys::priority;
use crate::run::tallies::TransportTally;

/// A datagram leaves once it is this long. The kernel splits it if the network needs that.
const FULL: usize = 30_000;
/// A packet waits for company for this share of the time until it is due,
const WAITING_SHARE: u64 = 8;
/// and no longer than this.
const LONGEST_WAIT: Nanos = 4 * MILLISECOND;
/// An empty datagram goes this often, so that the length of any gap is known.
const HEARTBEAT: Nanos = 25 * MILLISECOND;
const ASKING: Duration = Duration::from_millis(10);
const PATIENCE: Duration = Duration::from_secs(10);

/// One packet.
#[derive(Serialize, Deserialize)]
struct Envelope {
    dir: DirIx,
    due: Nanos,
    unread: Nanos,
    frame: Frame,
    /// A path's number means nothing in another part, so it is spelled out.
    path: Option<(Trail, Nodes)>,
}

/// Returns once this part's clock follows the first's.
pub fn await_time(lab: &Lab) -> Result<()> {
    await_part(lab, || (!lab.transport.keeps_time.load(Relaxed)).then_some(FIRST))
}

/// Returns once datagrams have come from the shapers of all other parts.
pub fn await_others(lab: &Lab) -> Result<()> {
    await_part(lab, || lab.transport.others().find(|&part| lab.transport.heard[part].load(Relaxed) == 0))
}

fn await_part(lab: &Lab, unheard: impl Fn() -> Option<PartIx>) -> Result<()> {
    let began = std::time::Instant::now();
    while let Some(part) = unheard() {
        if began.elapsed() > PATIENCE {
            let name = lab.coordinator.name(part);
            bail!("no UDP comes from {name}; open the ports, and list the machines in one order everywhere");
        }
        std::thread::sleep(ASKING);
    }
    Ok(())
}

/// One shaper's datagrams that are being filled.
pub struct Outgoing<'a> {
    lab: &'a Lab,
    shaper: usize,
    /// Those that this shaper sends to.
    parts: Vec<PartIx>,
    /// By part.
    pending: Vec<Pending>,
    /// The packets that were due during the scenario.
    pub sent: u64,
}

#[derive(Default)]
struct Pending {
    datagram: Vec<u8>,
    number: u64,
    leaves: Nanos,
}

impl<'a> Outgoing<'a> {
    pub fn new(lab: &'a Lab, shaper: usize) -> Self {
        let parts = lab.transport.others().filter(|&part| lab.seating.shaper_to(part) == shaper).collect();
        let pending = lab.transport.addresses.iter().map(|_| Pending::default()).collect();
        Self { lab, shaper, parts, pending, sent: 0 }
    }

    /// Takes a packet that has entered `dir`, which leads to another part.
    pub fn load(&mut self, now: Nanos, dir: DirIx, flight: InFlight, path: Option<(Trail, Nodes)>) {
        let InFlight { due, unread, frame } = flight;
        let part = self.lab.division.part_of(self.lab.scenario.ends(dir).1);
        let pending = self.pending(part, now);
        append(&Envelope { dir, due, unread, frame, path }, &mut pending.datagram);
        pending.leaves =
            pending.leaves.min(now + (due.saturating_sub(now) / WAITING_SHARE).min(LONGEST_WAIT));
        if pending.datagram.len() >= FULL {
            self.send(part, now);
        }
        self.sent += u64::from(self.lab.is_measured(due));
    }

    /// Sends the datagrams that should wait no longer.
    pub fn flush(&mut self, now: Nanos) {
        for index in 0..self.parts.len() {
            let part = self.parts[index];
            if self.pending[part].leaves <= now {
                self.send(part, now);
            }
        }
    }

    fn pending(&mut self, part: PartIx, now: Nanos) -> &mut Pending {
        let pending = &mut self.pending[part];
        if pending.datagram.is_empty() {
            pending.number += 1;
            let subject = Subject::Packets { shaper: self.shaper, number: pending.number, begun: now };
            self.lab.transport.begin(part, subject, &mut pending.datagram);
        }
        pending
    }

    fn send(&mut self, part: PartIx, now: Nanos) {
        let transport = &self.lab.transport;
        let pending = self.pending(part, now);
        transport.send(&pending.datagram, transport.addresses[part]);
        pending.datagram.clear();
        pending.leaves = now + HEARTBEAT;
    }
}

/// Reads the socket, and hands each packet to the shaper that will deliver it.
pub struct Incoming<'a> {
    lab: &'a Lab,
    shapers: Vec<Sender<(DirIx, InFlight)>>,
    /// For each shaper of each other part, the number of its last datagram, and when that was begun.
    streams: HashMap<(PartIx, usize), (u64, Nanos)>,
    follower: Follower,
    known_paths: Known,
    frame: Vec<u8>,
    outbox: Outbox,
    tally: TransportTally,
}

impl<'a> Incoming<'a> {
    pub fn new(lab: &'a Lab, shapers: Vec<Sender<(DirIx, InFlight)>>) -> Self {
        Self {
            lab,
            shapers,
            streams: HashMap::new(),
            follower: Follower::default(),
            known_paths: Known::default(),
            frame: vec![0; LONGEST_FRAME],
            outbox: Outbox::default(),
            tally: TransportTally::default(),
        }
    }

    pub fn run(mut self) -> Result<TransportTally> {
        let Lab { transport, clock, .. } = self.lab;
        let Some(socket) = &transport.socket else { return Ok(self.tally) };
        priority::real_time();
        socket.set_read_timeout(Some(ASKING))?;
        let mut buffer = vec![0; 1 << 16];
        let mut next_question = 0;
        while !self.lab.finished.load(Relaxed) {
            if transport.me != FIRST && clock.own() >= next_question {
                let asked = clock.own();
                transport.say(FIRST, transport.addresses[FIRST], Subject::Question { asked });
                next_question = asked + ASKING.as_nanos() as Nanos;
            }
            if let Ok((length, source)) = socket.recv_from(&mut buffer) {
                self.take(&buffer[..length], source);
            }
            self.outbox.flush(clock.now(), &self.lab.inbox);
        }
        for part in transport.others() {
            self.note_gap(transport.heard[part].load(Relaxed), Nanos::MAX);
        }
        self.tally.drift_ppm = self.follower.drift * 1e6;
        Ok(self.tally)
    }

    /// Ignores whatever is not meant for this part of this run.
    fn take(&mut self, datagram: &[u8], source: SocketAddr) -> Option<()> {
        let Lab { transport, clock, .. } = self.lab;
        let (Header { run, from, to, subject }, mut rest) = postcard::take_from_bytes(datagram).ok()?;
        let heard = transport.heard.get(from).filter(|_| (run, to) == (transport.run, transport.me))?;
        let now = clock.now();
        match subject {
            Subject::Question { asked } => transport.say(from, source, Subject::Answer { asked, time: now }),
            Subject::Answer { asked, time } => {
                let own = clock.own();
                clock.steer(self.follower.answered(asked, time, own));
                transport.keeps_time.store(self.follower.is_settled(), Relaxed);
                if let Some(doubt) = self.follower.doubt(own).filter(|_| self.lab.is_measured(now)) {
                    self.tally.clock_doubt.record(doubt);
                }
            }
            Subject::Packets { shaper, number, begun } => {
                heard.fetch_max(begun.max(1), Relaxed);
                let stream = self.streams.entry((from, shaper)).or_insert((0, begun));
                // A tunnel neither repeats nor reorders, so a datagram that was overtaken is lost.
                let (last, since) =
                    std::mem::replace(Some(stream).filter(|s| s.0 < number)?, (number, begun));
                if number > last + 1 {
                    self.note_gap(since, begun);
                }
                while !rest.is_empty() {
                    let (envelope, after) = postcard::take_from_bytes::<Envelope>(rest).ok()?;
                    rest = after;
                    self.land(envelope, now)?;
                }
                if self.lab.is_measured(begun) {
                    self.tally.datagrams += 1;
                    self.tally.crossing.record(now.saturating_sub(begun));
                }
            }
        }
        Some(())
    }

    /// Notes that what was sent between two times is lost.
    fn note_gap(&mut self, from: Nanos, until: Nanos) {
        if let Some(zero) = self.lab.clock.zero() {
            let gap = until.min(zero + self.lab.scenario.duration).saturating_sub(from.max(zero));
            self.tally.longest_gap = self.tally.longest_gap.max(gap);
        }
    }

    fn land(&mut self, envelope: Envelope, now: Nanos) -> Option<()> {
        let (lab, Envelope { dir, due, unread, mut frame, path }) = (self.lab, envelope);
        let shaper = (dir < lab.scenario.dirs()).then(|| lab.seating.shaper_of(dir))?;
        if let Some((trail, nodes)) = path {
            let whole = frame.unpack(&mut self.frame)?;
            let packet = &mut whole[FRAME_HEADER..];
            trail.read(packet)?;
            trail.write(packet, lab.paths.name(&mut self.known_paths, &nodes)?);
            if let Some(marker) = Marker::around(trail, packet) {
                self.outbox.push(now, Seen::Landed { marker, arrives: due.max(now) });
            }
            frame = Frame::pack(whole);
        }
        if lab.is_measured(due) {
            self.tally.received += 1;
            self.tally.lateness.record(now.saturating_sub(due));
        }
        self.shapers[shaper].send((dir, InFlight { due, unread, frame })).ok()
    }
}
