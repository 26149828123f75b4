//! Relays a datagram of data, or a run of them that all go one way, by the [step](neap_header::step) that the daemon takes too.
//!
//! Nothing is changed or counted until it is certain that the daemon is not needed.

use core::sync::atomic::Ordering::Relaxed;

use neap_header::step::{self, Hop, Routes, Transit};
use neap_header::{COPY_OPTION, EMPTY_SLOT, Fixed, FlowProtocol, Rule, WORD, ecn};

use super::datagram::{Aligned, Datagram, difference, narrow};
use super::kernel::{self, Action, IS_XDP, Stage};
use super::{Arrived, senders};
use crate::records::Sender;
use crate::repeats::Fingerprint;
use crate::state::{Diversion, entry, mix};
use crate::{BUILT_IN_OVERHEAD, End, HELD, Link, OUTER_HEADERS, State};

/// The longest trail that is checked here, in bytes.
pub const TRAIL: usize = 32;
/// The most of a header that the datagrams of a run are compared by.
const COMPARED: usize = 64;
/// The bits of a header's second word that are not about its flow.
pub const BUT_THE_FLOW: u64 = u64::from_ne_bytes([0xff, 0xc0, 0, 0xff, 0xff, 0xff, 0xff, 0xff]);
/// The kinds of first option that make a datagram unlike any other: a stamp, and a protected packet's number.
const UNIQUE_OPTIONS: u32 = 1 << 1 | 1 << 8 | 1 << COPY_OPTION;
/// The hop limit of a datagram that ends at the neighbour.
const LAST_HOP: u8 = 64;
/// A link from which the daemon has read nothing for this long may be closed by the firewall. Its packets then go that way
/// too, or they would pass for signs of life. A control packet goes there in each second.
const UNREAD_FOR_US: u64 = 2_000_000;
/// The first byte of a piece of a data packet.
pub const DATA_PIECE: u8 = 0xf4;

impl<'a> Routes for &'a State {
    type Port = (&'a Link, End);

    fn next_hop(&self, dest: u16) -> Option<u16> {
        Some(State::next_hop(self, dest))
    }

    /// The daemon opens a link only once it takes waypoints too.
    fn port(&self, link: u16, _: bool) -> Option<(u16, Self::Port)> {
        let link = self.link(link.into())?;
        let end = End::unpack(link.outbound.load(Relaxed));
        (end.device != 0).then_some((end.neighbour, (link, end)))
    }

    fn is_metered(&self, link: u16) -> bool {
        self.link(link.into()).is_none_or(|link| link.is_metered.load(Relaxed) != 0)
    }
}

/// A packet for another node, and what has been decided about it. It is filled in step by step, as BPF's functions return
/// only a number, and has no references, which the verifier would have to follow.
pub struct Plan {
    /// The fixed part as it came, and as it leaves.
    pub fixed: Fixed,
    pub onward: Fixed,
    /// That of the whole header, with its options, if that is under 256.
    pub header_length: u8,
    trail: Aligned<TRAIL>,
    slot: [u8; WORD],
    next_node: u16,
    /// The kind of the first option, or zero.
    first_option: u8,
    pub sender: Sender,
    pub device: u32,
    /// The next node is its destination.
    pub is_last: bool,
    pub hop_limit: u8,
}

impl Plan {
    pub fn new(fixed: Fixed) -> Self {
        Self {
            fixed,
            onward: fixed,
            header_length: 0,
            trail: Aligned::ZERO,
            slot: [0; _],
            next_node: 0,
            first_option: 0,
            sender: Sender::default(),
            device: 0,
            is_last: false,
            hop_limit: 0,
        }
    }

    /// Whether no other packet is like it, unless a tunnel has repeated that.
    pub fn is_unique(&self) -> bool {
        UNIQUE_OPTIONS >> (self.first_option & 15) & 1 == 1
    }

    /// The outer header's TOS.
    pub fn tos(&self, onto: &Link) -> u8 {
        let is_barred = onto.barred_ecn.load(Relaxed) >> (self.sender.ecn & ecn::MASK) & 1;
        self.sender.ecn * (1 - is_barred as u8)
    }
}

/// Where a header can be read.
pub trait Header {
    fn pair(&self, at: usize) -> Option<[u8; 2]>;

    /// Reads a trail of so many bytes into room that has only zeros.
    fn trail(&self, into: &mut Aligned<TRAIL>, length: usize) -> Option<()>;
}

impl Header for Datagram {
    fn pair(&self, at: usize) -> Option<[u8; 2]> {
        self.packet.get(self.start + at)
    }

    fn trail(&self, into: &mut Aligned<TRAIL>, length: usize) -> Option<()> {
        if length == 0 { Some(()) } else { self.packet.load(self.start + Fixed::SIZE, &mut into.0, length) }
    }
}

pub fn take(arrived: &Arrived<'_>) -> Option<Action> {
    let &Arrived { state, link, datagram, .. } = arrived;
    let plan = &mut Plan::new(read_fixed(arrived)?);
    if datagram.is_run() && goes_one_way(datagram, &plan.fixed).is_none() {
        divert_all(arrived);
        return None;
    }
    // The header must end within the shortest datagram, which is the last.
    let is_decided = read_rest(datagram, (datagram.length - 1).checked_rem(datagram.stride)?, plan)
        .and_then(|()| decide(arrived, datagram.stride, plan))
        .is_some();
    if is_decided && plan.device == End::BUILT_IN {
        datagram.packet.go_to(Stage::ToBuiltIn);
    }
    if !is_decided || plan.device == End::BUILT_IN {
        must_follow(arrived, &plan.fixed, true);
        return None;
    }
    if must_follow(arrived, &plan.fixed, false) {
        return None;
    }
    datagram.verify()?;
    match note::<false>(arrived, plan)? {
        Likeness::Repeat if !datagram.is_run() => return Some(drop_repeat(link)),
        Likeness::New if !datagram.is_run() || datagram.make_writable().is_some() => {}
        // Only the daemon can take a repeat out of a run, or make a twin differ.
        _ => {
            must_follow(arrived, &plan.fixed, true);
            return None;
        }
    }
    let onto = state.link(plan.sender.link.into())?;
    let tos = plan.tos(onto);
    if rewrite(arrived, plan).is_none()
        || datagram.send(plan.device, onto, [tos, plan.hop_limit], change_of_sum(arrived, plan)).is_none()
    {
        return Some(Action::Drop);
    }
    count(arrived, plan, onto, datagram.length, datagram.stride);
    Some(Action::Redirect)
}

/// Has all of the link's packets follow this one to the daemon.
#[inline(never)]
pub fn divert_all(&Arrived { link, counter, now, .. }: &Arrived<'_>) {
    if IS_XDP {
        return link.handover.pass(counter, None);
    }
    link.unknown.note(now, Diversion::longest(now));
    link.diverted.note(now, Diversion::longest(now));
}

/// The fixed part of the first datagram's header, if that is a packet for another node.
fn read_fixed(arrived: &Arrived<'_>) -> Option<Fixed> {
    let &Arrived { state, datagram, .. } = arrived;
    let bytes = datagram.packet.get(datagram.start)?;
    let fixed =
        Fixed::read(bytes).filter(|fixed| fixed.dest() != 0 && fixed.dest() != state.me.load(Relaxed));
    if bytes[0] == DATA_PIECE
        || fixed.is_none() && datagram.is_run() && has_one_destination(datagram).is_none()
    {
        divert_all(arrived);
    }
    fixed
}

/// Whether the datagram goes to the daemon, because it `needs_daemon` or because an earlier one of its flow is still there.
/// XDP leaves such a datagram to `tc`, which finds that out for itself.
#[inline(never)]
pub fn must_follow(
    &Arrived { state, link, counter, from, datagram, now, .. }: &Arrived<'_>,
    fixed: &Fixed,
    needs_daemon: bool,
) -> bool {
    let key = mix(from.pack()) ^ u64::from(fixed.dest());
    let of_flow = mix(mix(u64::from(fixed.flow().hash) << 48 ^ key));
    let handed_over = entry(&state.handed_over, of_flow);
    let needs_daemon = needs_daemon || IS_XDP && link.handover.is_behind(counter, handed_over);
    let caught_up = link.caught_up.load(Relaxed);
    if !needs_daemon && link.diverted.lasts_until(caught_up) <= now {
        return false;
    }
    let (way, flow) = (entry(&state.ways, mix(mix(key))), entry(&state.flows, of_flow));
    let (own, ahead) = if datagram.is_run() { (&way.runs, &way.all) } else { (flow, &way.runs) };
    // Those that follow hold up only their own flows, so a link is soon back in the kernel however busy it is.
    let until = match needs_daemon {
        true => Diversion::longest(now),
        false => {
            [own, ahead, &link.unknown].map(|it| it.lasts_until(caught_up)).into_iter().fold(0, u64::max)
        }
    };
    if until > now && IS_XDP {
        link.handover.pass(counter, Some(handed_over));
    } else if until > now {
        _ = [own, &way.all, &link.diverted].map(|it| it.note(now, until));
    }
    until > now
}

/// Fails if the header has more than the `most` bytes.
#[inline(never)]
pub fn read_rest(
    header: &impl Header,
    most: usize,
    Plan { fixed, header_length, trail: listed, slot, next_node, first_option, .. }: &mut Plan,
) -> Option<()> {
    let (trail, mut end) = (fixed.slot_offset() - Fixed::SIZE, fixed.options_offset());
    if fixed.has_options() {
        let [length, first] = header.pair(end)?;
        (end, *first_option) = (end + 1 + usize::from(length), if length == 0 { 0 } else { first >> 4 });
    }
    if trail > TRAIL || end > most {
        return None;
    }
    (*header_length, *slot) = (end as u8, header.pair(fixed.slot_offset())?);
    let named = fixed.next_node_offset().filter(|_| fixed.rule() != Rule::AnyPath);
    *next_node = named.map_or(Some(fixed.dest()), |at| header.pair(at).map(u16::from_be_bytes))?;
    header.trail(listed, trail)
}

/// Chooses the link for a datagram of this length. It fails if the daemon must do that.
#[inline(never)]
pub fn decide(arrived: &Arrived<'_>, length: usize, plan: &mut Plan) -> Option<()> {
    let (&Arrived { state, from, datagram, now, .. }, fixed) = (arrived, &plan.fixed);
    let is_unread = now.saturating_sub(arrived.link.caught_up.load(Relaxed)) > UNREAD_FOR_US;
    let is_held = State::next_hop(state, fixed.dest()) == HELD;
    if now > state.relays_until.load(Relaxed) || fixed.tag() != from.tag || is_held || is_unread {
        return None;
    }
    let (dest, is_copy) = (fixed.dest(), plan.first_option == COPY_OPTION);
    let waypoint = Some(u16::from_be_bytes(plan.slot)).filter(|&slot| slot != EMPTY_SLOT);
    let transit = Transit {
        dest,
        waypoint,
        rule: fixed.rule(),
        next_node: plan.next_node,
        // The kernel lets no packet fall back on the vector, as its waypoint's link may only be closed for being paced.
        is_copy_or_test: true,
        visited: fixed.visited().into(),
        ttl: fixed.ttl(),
        is_on_trail: |node| node == from.neighbour || contains(&plan.trail, node),
    };
    let Hop { link: number, port: (link, to), .. } = step::relay(&state, transit).ok()?;
    let onward = fixed.with_tos(ecn::merge(fixed.tos(), datagram.tos())?).relayed(to.tag)?;
    // A DSCP in the outer header has an allowance, which the daemon keeps.
    let shown = onward.tos() & link.copied_tos.load(Relaxed) as u8;
    // The datagrams of a run may be of several flows.
    let may_be_bulk = fixed.flow().protocol != FlowProtocol::Other || datagram.is_run();
    if shown > ecn::MASK
        || length > link.limit.load(Relaxed) as usize
        || link.local.get()[0] == 0 && to.device != End::BUILT_IN
        || link.is_refused.load(Relaxed) != 0
        || link.counts_bulk.load(Relaxed) != 0 && may_be_bulk
        || datagram.is_run() && !link.runs.allow()
    {
        return None;
    }
    let first = u16::from_be_bytes([plan.trail.0[0], plan.trail.0[1]]);
    let ingress = if fixed.visited() == 1 { from.neighbour } else { first };
    // The verifier would follow the loops that come next anew for each value of a flag that it knew.
    let [is_copy, is_last] =
        [is_copy, dest == to.neighbour].map(|it| datagram.packet.hide(it.into()) & 1 == 1);
    plan.sender = Sender { link: number, ingress, dest, priority: fixed.priority(), is_copy, ecn: shown };
    // Datagrams that came with one hop limit by one link go one way.
    let way = mix(mix(from.pack()) ^ u64::from(datagram.hop_limit()));
    let hop_limit = if dest == to.neighbour { LAST_HOP } else { crate::hop_limit(way) };
    (plan.is_last, plan.hop_limit) = (is_last, datagram.packet.hide(hop_limit.into()) as u8);
    (plan.onward, plan.device) = (onward, to.device);
    Some(())
}

/// Whether a node's id is among the words of a trail. It compares four at once, as a branch for each would multiply the
/// paths that the verifier must follow. No node has the id of the zeroes after the trail.
fn contains(trail: &Aligned<TRAIL>, node: u16) -> bool {
    const ONES: u64 = 0x0001_0001_0001_0001;
    let words = (0..TRAIL / 8).map(|index| trail.word(index) ^ (u64::from(node.to_be()) * ONES));
    words.fold(0, |found, word| found | word.wrapping_sub(ONES) & !word) & ONES << 15 != 0
}

/// Fails unless all datagrams of a run are for the first one's destination.
#[inline(never)]
fn has_one_destination(datagram: &Datagram) -> Option<()> {
    let dest = |at| datagram.packet.get(at + 6).map(u16::from_be_bytes);
    let first = dest(datagram.start)?;
    datagram.each(|at, _| (dest(at)? == first).then_some(()))
}

/// Fails unless the datagrams of a run differ in nothing that a relay reads.
#[inline(never)]
fn goes_one_way(datagram: &Datagram, fixed: &Fixed) -> Option<()> {
    let compared = fixed.options_offset() + if fixed.has_options() { 2 } else { 0 };
    let (mut first, mut next) = (Aligned::<COMPARED>::ZERO, Aligned::<COMPARED>::ZERO);
    (compared <= COMPARED).then(|| datagram.packet.load(datagram.start, &mut first.0, compared))??;
    datagram.each(|at, _| {
        datagram.packet.load(at, &mut next.0, compared)?;
        let differs =
            |index| (first.word(index) ^ next.word(index)) & if index == 1 { BUT_THE_FLOW } else { u64::MAX };
        ((0..COMPARED / 8).map(differs).fold(0, |all, word| all | word) == 0).then_some(())
    })
}

/// What the [memories](crate::repeats) of the two tunnels say of a datagram, or of the first in a run that is not new.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Likeness {
    New,
    Repeat,
    Twin,
}

/// Remembers each datagram that has come by an interface. One that `IS_FOR_BUILT_IN` comes alone, and gets a counter there.
#[inline(never)]
pub fn note<const IS_FOR_BUILT_IN: bool>(arrived: &Arrived<'_>, plan: &Plan) -> Option<Likeness> {
    let (&Arrived { state, number, datagram, .. }, mut likeness) = (arrived, Likeness::New);
    if !plan.is_unique() {
        return Some(likeness);
    }
    let (from, onto) = (kernel::memory(state, number)?, kernel::memory(state, plan.sender.link.into())?);
    let mut note = |at: usize, length: usize| {
        let (last, skipped) = (datagram.packet.get(at + length - 8)?, plan.fixed.options_offset());
        let fingerprint = match plan.fixed.is_sealed() {
            true => Fingerprint::of_sealed(last),
            false => Fingerprint::of_plain(length - skipped, last, |offset, part| {
                let offset = skipped + offset;
                datagram.packet.load(at + offset, &mut part.0, length.saturating_sub(offset));
            }),
        };
        if from.is_repeat(fingerprint.in_kernel()) {
            likeness = Likeness::Repeat;
        } else if !IS_FOR_BUILT_IN && !onto.send(fingerprint) {
            likeness = Likeness::Twin;
        }
        (likeness == Likeness::New).then_some(())
    };
    let is_done =
        if IS_FOR_BUILT_IN { note(datagram.start, datagram.length) } else { datagram.each(note) }.is_some();
    (is_done || likeness != Likeness::New).then_some(likeness)
}

/// A repeat would make up for a lost datagram in every count.
pub fn drop_repeat(link: &Link) -> Action {
    link.repeats.fetch_add(1, Relaxed);
    Action::Drop
}

#[inline(never)]
fn rewrite(&Arrived { from, datagram, .. }: &Arrived<'_>, plan: &Plan) -> Option<()> {
    // The flow, in the last two bytes of the fixed part, stays as each datagram has it.
    let ([front @ .., _, _], sender) = (plan.onward.bytes(), from.neighbour.to_be_bytes());
    datagram.each(|at, _| {
        datagram.packet.store(at, &front)?;
        datagram.packet.store(at + plan.fixed.slot_offset(), &sender)
    })
}

/// What [`rewrite`] adds to a datagram's checksum. Those of a run are all made later, so they need nothing.
#[inline(never)]
fn change_of_sum(arrived: &Arrived<'_>, plan: &Plan) -> u32 {
    // A slot lies at an odd offset.
    let words = |fixed: Fixed, [high, low]: [u8; WORD]| {
        let [first @ .., visited, _, _] = fixed.bytes();
        [first, [visited, high, low, 0, 0, 0, 0, 0]].map(u64::from_ne_bytes)
    };
    let (before, after) =
        (words(plan.fixed, plan.slot), words(plan.onward, arrived.from.neighbour.to_be_bytes()));
    narrow(difference(before[0], after[0]) + difference(before[1], after[1]))
}

/// Counts datagrams of so many `bytes` in all.
#[inline(never)]
pub fn count(arrived: &Arrived<'_>, plan: &Plan, onto: &Link, bytes: usize, longest: usize) {
    let (&Arrived { state, link, from, now, .. }, packets) = (arrived, arrived.datagram.count() as u64);
    let [came, count] = [from.device, plan.device].map(|device| {
        let overhead = OUTER_HEADERS + usize::from(device == End::BUILT_IN) * BUILT_IN_OVERHEAD;
        [packets, bytes as u64 + packets * overhead as u64]
    });
    link.relayed_in.add(came);
    onto.relayed_out.0.add(count);
    if !IS_XDP && state.has_xdp.load(Relaxed) != 0 {
        link.relayed_behind_xdp.add(came);
    }
    if u16::from_be_bytes(plan.slot) != EMPTY_SLOT {
        link.detoured.fetch_add(packets, Relaxed);
    }
    senders::count(state, now, plan.sender, count, longest);
}
