//! Relays sealed packets from a built-in tunnel, onto one, or both. The decision is [that of any other packet](super::transit).
//!
//! A message is checked on a copy, and its counter is noted only once it is certain to be relayed. So whatever goes to the
//! daemon is as it came, and new to the replay window that the two share. All of a run is checked before any of it is changed.
//! The verifier could not follow a loop over a whole run, so two stages take a few datagrams each, and then call themselves.

use core::sync::atomic::Ordering::Relaxed;

use neap_header::SEAL_MARK;

use super::datagram::{Datagram, UDP_HEADER};
use super::kernel::{self, Action, IS_XDP, Packet, Stage};
use super::transit::{self, DATA_PIECE, Likeness, Plan};
use super::workspace::{MOST_COVERED, Workspace};
use super::{Arrived, control};
use crate::built_in::{BuiltIn, OpeningSlot, SealingSlot};
use crate::hop::{self, FRONT};
use crate::repeats::Fingerprint;
use crate::state::entry;
use crate::{End, State};

/// So many datagrams make one call of a stage. The kernel allows 33 calls, and a run of 64 then takes 29.
const STEPS: usize = 5;
/// Before a key's first message, a pause of this length may have been filled by packets in WireGuard's format.
const PAUSE_US: u32 = 1000;

pub fn from_built_in(state: &State, packet: Packet, work: &mut Workspace) -> Option<Action> {
    let mut datagram = Datagram::new(packet);
    if datagram.read().is_none() {
        return follow_fragments(state, &datagram);
    }
    let (first, second) = (packet.word(datagram.start)?, packet.word(datagram.start + 8)?);
    let (index, counter, is_last) = ((first >> 32) as u32, second as u32, second & hop::COUNTERS != 0);
    (first as u32 == hop::TRANSPORT).then_some(())?;
    let built_in = kernel::built_in(index >> 20).filter(|it| it.port.load(Relaxed) == datagram.port)?;
    // Only a control message has an odd length. If it is in a run of data, it is the last.
    if datagram.place(datagram.count() - 1).1 % 2 == 1 {
        control::stamp(state.link(index >> 20)?, &datagram, datagram.count() - 1);
    }
    let slot = u64::from(built_in.opening[1].key.loan().index() == index);
    let loan = entry(&built_in.opening, slot).key.loan();
    if is_last || !hop::is_hop_index(index) || loan.index() != index {
        return None;
    }
    let arrived @ &Arrived { from, now, .. } =
        &Arrived { counter, ..Arrived::new(state, index >> 20, &datagram)? };
    if !IS_XDP && state.has_xdp.load(Relaxed) != 0 {
        note_seen(arrived);
    }
    (work.passage.opening, work.passage.bytes, work.passage.longest) = ((slot, loan), 0, 0);
    if from.device != End::BUILT_IN {
        return None;
    }
    if follows_pause(built_in, index, now)
        || open::<true>(&datagram, built_in, work, 0).is_none()
        || work.heads[0].first_byte() == DATA_PIECE
    {
        transit::divert_all(arrived);
        return None;
    }
    let front = work.heads[0].front;
    let most = (front.rest_offset() - FRONT).min(usize::from(front.length).saturating_sub(1));
    plan(arrived, work, most)?;
    if datagram.is_run() {
        (work.passage.link, work.passage.from, work.passage.now) = (index >> 20, from.pack(), now);
        work.passage.done = 1;
        work.begin_comparing();
        return packet.go_to(Stage::CheckRun);
    }
    if !IS_XDP && work.plan.device != End::BUILT_IN {
        note_for_interface(arrived, work)?;
    }
    match opening(built_in, work).window.admit_in_kernel(loan, front.counter) {
        true => Some(send_one(arrived, work).unwrap_or(Action::Drop)),
        // The daemon refuses it too, and counts it.
        false => None,
    }
}

pub fn to_built_in(state: &State, packet: Packet, work: &mut Workspace) -> Option<Action> {
    let mut datagram = Datagram::new(packet);
    datagram.read()?;
    let arrived @ &Arrived { link, .. } = &Arrived::new(state, kernel::link_of(packet.device())?, &datagram)?;
    let length = datagram.length;
    work.heads[0].read_datagram(&datagram)?;
    plan(arrived, work, (8 * MOST_COVERED).min(length.saturating_sub(1) / 8 * 8).saturating_sub(SEAL_MARK))?;
    let covered = (usize::from(work.plan.header_length) + SEAL_MARK).next_multiple_of(8);
    (work.heads[0].front.covered, work.passage.bytes, work.passage.longest) =
        ((covered / 8) as u8, length, length);
    if work.read_rest(&datagram, 0, datagram.start + covered, length - covered).is_none() {
        transit::divert_all(arrived);
        return None;
    }
    work.sum_rest(&datagram, 0);
    datagram.verify()?;
    if transit::note::<true>(arrived, &work.plan)? == Likeness::Repeat {
        return Some(transit::drop_repeat(link));
    }
    Some(send_one(arrived, work).unwrap_or(Action::Drop))
}

/// If the packet is the first fragment of a hop message, its link's packets follow it to the daemon.
fn follow_fragments(state: &State, datagram: &Datagram) -> Option<Action> {
    let start = datagram.first_fragment()? + UDP_HEADER;
    let (first, counter) = (datagram.packet.word(start)?, datagram.packet.word(start + 8)? as u32);
    let index = (first >> 32) as u32;
    let is_lent = kernel::built_in(index >> 20)?.opening.iter().any(|it| it.key.loan().index() == index);
    if first as u32 == hop::TRANSPORT && is_lent {
        transit::divert_all(&Arrived { counter, ..Arrived::new(state, index >> 20, datagram)? });
    }
    None
}

/// Whether this is the first message of a key, and none has just come with another. A sender that had no key meanwhile has used
/// WireGuard's format, and those packets may still be in the daemon's socket.
fn follows_pause(built_in: &BuiltIn, index: u32, now: u64) -> bool {
    let last = built_in.last_message.0.load(Relaxed);
    let follows = (last >> 32) as u32 != index && (now as u32).wrapping_sub(last as u32) > PAUSE_US;
    // XDP leaves such a message to `tc`, which must come to the same answer.
    if !(IS_XDP && follows) {
        built_in.last_message.0.store(u64::from(index) << 32 | now & 0xffff_ffff, Relaxed);
    }
    follows
}

/// Tells XDP that `tc` has met the last message of this run. A control message that ends it has no such counter.
#[inline(never)]
fn note_seen(&Arrived { link, datagram, counter, .. }: &Arrived<'_>) {
    let (at, length) = datagram.place(datagram.count() - 1);
    let last = datagram.packet.word(at + 8).filter(|_| length % 2 == 0);
    link.handover.see(last.map_or(counter, |word| word as u32));
}

/// Remembers a packet that is to leave by an interface. It fails for a twin, which only the daemon can make differ.
#[inline(never)]
fn note_for_interface(&Arrived { state, datagram, .. }: &Arrived<'_>, work: &Workspace) -> Option<()> {
    let last = datagram.packet.get(datagram.start + FRONT + usize::from(work.heads[0].front.length) - 8)?;
    let onto = kernel::memory(state, work.plan.sender.link.into())?;
    (!work.plan.is_unique() || onto.send(Fingerprint::of_sealed(last))).then_some(())
}

fn opening<'a>(built_in: &'a BuiltIn, work: &Workspace) -> &'a OpeningSlot {
    entry(&built_in.opening, work.passage.opening.0)
}

fn sealing<'a>(built_in: &'a BuiltIn, work: &Workspace) -> &'a SealingSlot {
    entry(&built_in.sealing, work.passage.sealing.0)
}

/// Fills the head of this number, if its message is authentic.
fn open<const IS_FIRST: bool>(
    datagram: &Datagram,
    built_in: &BuiltIn,
    work: &mut Workspace,
    number: usize,
) -> Option<()> {
    work.head(number).read_message(datagram, number)?;
    let is_summed = IS_FIRST && work.head(number).sum_in_place(datagram).is_some();
    let front = work.head(number).front;
    if !is_summed {
        let (at, length) = datagram.place(number);
        work.read_rest(datagram, number, at + front.rest_offset(), length - front.rest_offset())?;
        work.sum_rest(datagram, number);
    }
    let (slot, loan) = (opening(built_in, work), work.passage.opening.1);
    work.head(number).reveal(&slot.key, loan)?;
    work.passage.bytes += usize::from(front.length);
    work.passage.longest = work.passage.longest.max(front.length.into());
    Some(())
}

/// Decides about the first datagram, whose header has at `most` so many bytes, and takes counters if it is to leave by a built-in
/// tunnel. It fails if the daemon is to have the packet.
fn plan(arrived: &Arrived<'_>, work: &mut Workspace, most: usize) -> Option<()> {
    let Workspace { plan, heads: [head, ..], .. } = work;
    *plan =
        Plan::new(head.fixed().filter(|fixed| ![0, arrived.state.me.load(Relaxed)].contains(&fixed.dest()))?);
    let can_leave = plan.fixed.is_sealed()
        && transit::read_rest(head, most, plan).is_some()
        && transit::decide(arrived, head.front.length.into(), plan).is_some()
        && prepare_leaving(arrived, work).is_some();
    (!transit::must_follow(arrived, &work.plan.fixed, !can_leave)).then_some(())
}

#[inline(never)]
fn prepare_leaving(&Arrived { from, datagram, now, .. }: &Arrived<'_>, work: &mut Workspace) -> Option<()> {
    let (is_from_built_in, is_to_built_in) =
        (from.device == End::BUILT_IN, work.plan.device == End::BUILT_IN);
    // The datagrams of a run cannot change their lengths, and XDP cannot send by an interface.
    if !(is_from_built_in && is_to_built_in) && (IS_XDP || datagram.is_run()) {
        return None;
    }
    if !is_to_built_in {
        return is_from_built_in.then_some(());
    }
    let onto = kernel::built_in(work.plan.sender.link.into()).filter(|onto| onto.way.is_open(now))?;
    (!IS_XDP || onto.way.takes_xdp()).then_some(())?;
    let slot = onto.sealing_now.load(Relaxed).into();
    let loan = Some(entry(&onto.sealing, slot).key.loan()).filter(|loan| loan.index() != 0)?;
    work.passage.sealing = (slot, loan);
    work.passage.counter = entry(&onto.sealing, slot).reserve(loan, datagram.count() as u64)?;
    Some(())
}

/// Makes the head of this number that of a message for the next tunnel.
fn conceal(onto: &BuiltIn, work: &mut Workspace, number: usize) -> Option<()> {
    let (slot, loan) = (sealing(onto, work), work.passage.sealing.1);
    let (counter, is_last) = (work.passage.counter + number as u64, work.plan.is_last);
    work.head(number).conceal(&slot.key, loan, counter, is_last)
}

fn send_one(arrived: &Arrived<'_>, work: &mut Workspace) -> Option<Action> {
    let (datagram, link) = (arrived.datagram, work.plan.sender.link.into());
    count(arrived, work)?;
    work.heads[0].step(&work.plan, arrived.from.neighbour);
    let has_front = IS_XDP || work.plan.device == End::BUILT_IN;
    if has_front {
        let onto = kernel::built_in(link)?;
        conceal(onto, work, 0)?;
        work.frame.take_way(&onto.way);
    } else {
        work.frame.take_interface(arrived.state.link(link)?, work.plan.device);
    }
    let front = work.heads[0].front;
    let (length, rest_offset) = match has_front {
        true => (hop::message_length(front.length.into()), front.rest_offset()),
        false => (front.length.into(), front.rest_offset() - FRONT),
    };
    if !IS_XDP && !has_front {
        // The rest is about to move.
        work.read_rest(
            datagram,
            0,
            datagram.start + front.rest_offset(),
            datagram.length - front.rest_offset(),
        )?;
    }
    work.frame.make_room(datagram, length)?;
    work.heads[0].write(datagram, work.frame.start(), has_front)?;
    if !IS_XDP && length != datagram.length && length > rest_offset {
        work.write_rest(datagram, work.frame.start() + rest_offset, length - rest_offset)?;
    }
    let sum = work.heads[0].sum(has_front);
    send(arrived, work, length, sum)
}

/// Call this before the packet is written. An atomic addition would wait until those writes had reached the cache.
fn count(arrived: &Arrived<'_>, Workspace { plan, passage, .. }: &Workspace) -> Option<()> {
    let onto = arrived.state.link(plan.sender.link.into())?;
    transit::count(arrived, plan, onto, passage.bytes, passage.longest);
    Some(())
}

fn send(arrived: &Arrived<'_>, work: &mut Workspace, length: usize, sum: u64) -> Option<Action> {
    let Workspace { plan, passage, frame, .. } = work;
    let onto = arrived.state.link(plan.sender.link.into())?;
    let hop_limit = match plan.device {
        End::BUILT_IN if plan.is_last => 0,
        End::BUILT_IN => crate::hop_limit(passage.counter),
        _ => plan.hop_limit,
    };
    frame.mark(plan.tos(onto), hop_limit);
    frame.send(arrived.datagram.packet, length, sum)?;
    Some(Action::Redirect)
}

/// The run that an earlier stage has begun.
fn resume<'a>(state: &'a State, datagram: &'a mut Datagram, work: &Workspace) -> Option<Arrived<'a>> {
    datagram.read()?;
    let (number, from, now) = (work.passage.link, End::unpack(work.passage.from), work.passage.now);
    Some(Arrived { state, number, counter: 0, link: state.link(number)?, from, datagram, now })
}

pub fn check_run(state: &State, packet: Packet, work: &mut Workspace) -> Option<Action> {
    let mut datagram = Datagram::new(packet);
    let arrived @ &Arrived { datagram, .. } = &resume(state, &mut datagram, work)?;
    let (built_in, onto) = (kernel::built_in(work.passage.link)?, state.link(work.plan.sender.link.into())?);
    let is_new = |work: &mut Workspace, number| {
        let counter = work.head(number).front.counter;
        opening(built_in, work).window.is_new(work.passage.opening.1, counter).then_some(())
    };
    let mut check = || {
        for _ in 0..STEPS {
            let next = work.passage.done;
            is_new(work, next - 1)?;
            if next >= datagram.count() {
                (work.passage.longest <= onto.limit.load(Relaxed) as usize).then_some(())?;
                datagram.make_writable()?;
                work.passage.done = 0;
                return packet.go_to(Stage::SendRun);
            }
            open::<false>(datagram, built_in, work, next)?;
            work.compare(next)?;
            work.passage.done += 1;
        }
        packet.go_to(Stage::CheckRun)
    };
    check();
    transit::divert_all(arrived);
    None
}

pub fn send_run(state: &State, packet: Packet, work: &mut Workspace) -> Option<Action> {
    let mut datagram = Datagram::new(packet);
    let arrived @ &Arrived { from, datagram, .. } = &resume(state, &mut datagram, work)?;
    let (built_in, onto) =
        (kernel::built_in(work.passage.link)?, kernel::built_in(work.plan.sender.link.into())?);
    let mut rewrite = || {
        for _ in 0..STEPS {
            let next = work.passage.done;
            if next >= datagram.count() {
                count(arrived, work)?;
                work.frame.take_way(&onto.way);
                work.frame.make_room(datagram, datagram.length)?;
                return send(arrived, work, datagram.length, 0);
            }
            let (window, loan) = (&opening(built_in, work).window, work.passage.opening.1);
            let Workspace { plan, heads, .. } = work;
            let head = &mut heads[core::hint::black_box(next) % heads.len()];
            // Only a replay that another core has taken a moment ago can fail here, or a key that has just ended.
            if window.admit_in_kernel(loan, head.front.counter) {
                head.step(plan, from.neighbour);
                conceal(onto, work, next);
            } else {
                head.erase();
            }
            work.head(next).write(datagram, datagram.place(next).0, true)?;
            work.passage.done += 1;
        }
        packet.go_to(Stage::SendRun)
    };
    rewrite().or(Some(Action::Drop))
}
