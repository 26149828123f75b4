//! The links beneath the routing protocol: their own packets, and the tests of what sizes and TOS values each carries.

use std::sync::atomic::Ordering::Relaxed;

use neap_api::text::Plain;
use neap_core::wire::Pause;
use neap_core::{LinkId, Span, Time};
use neap_packet::path::Path;
use neap_packet::{ecn, kind, sizing};
use neap_plane::{Envelope, MarkTests, RunTest};
use neap_tunnel::Verdict;

use super::peer::{SMALLEST_LIMIT, Way};
use super::{Overlay, Peers};
use crate::context::{Context, Outputs};
use crate::transmit::Via;

/// A little less than between hellos, for which the thread wakes anyway.
const TEND_EVERY: Span = Span::millis(150);
/// How often a tunnel with large datagrams asks the kernel for its path's MTU.
const MTU_CHECK_EVERY: Span = Span::millis(500);
/// The same for any other tunnel. It must know its limit before the first large datagram, whose fragments may be dropped.
const IDLE_MTU_CHECK_EVERY: Span = Span::secs(20);
/// On average, no more often than this does one of the node's tunnels ask the kernel which source it prefers.
const SOURCE_CHECK_EVERY: Span = Span::millis(5);

impl Peers {
    /// Notes where a control packet came from. Says whether the packet is to be [taken](Self::take).
    pub fn hear(
        &mut self,
        cx: &mut Context,
        now: Time,
        overlay: &impl Overlay,
        envelope: Envelope,
        datagram: &[u8],
    ) -> bool {
        let Envelope { link, serial, path, keys, arrival } = envelope;
        let peer = self.get_mut(link);
        match &mut peer.way {
            _ if peer.serial != serial => return false,
            Way::Removed => return false,
            Way::Interface { far_end, .. } => {
                self.changed |= far_end.replace(*path.remote.ip()) != Some(*path.remote.ip());
            }
            Way::Encrypted(dialer) => {
                let up = cx.is_up(link);
                match dialer.locator.hear(arrival.at, up, &path, keys, datagram) {
                    Verdict::Stay => {}
                    Verdict::Follow => self.follow(cx, now, overlay, link, &path, Some(keys)),
                    Verdict::AnswerThere => {
                        let back = dialer.locator.reply(&path);
                        // No tunnel may move to an address in the overlay.
                        if !overlay.would_nest(back.remote.ip().to_canonical()) {
                            self.answer_scout(&mut cx.out, now, link, back, datagram);
                        }
                        return false;
                    }
                    Verdict::Ignore => return false,
                }
            }
        }
        true
    }

    /// Takes a control packet. One about a pause is returned, and all others that are not the link's own go to the core.
    pub fn take<'a>(
        &mut self,
        cx: &mut Context,
        now: Time,
        envelope: Envelope,
        datagram: &'a [u8],
    ) -> Option<Pause<'a>> {
        let link = envelope.link;
        if let Some((_, pause)) = Pause::decode(datagram).filter(|it| cx.router.table().admits(link, it.0)) {
            return Some(pause);
        }
        self.dispatch(cx, now, envelope, datagram);
        None
    }

    fn dispatch(&mut self, cx: &mut Context, now: Time, envelope: Envelope, datagram: &[u8]) {
        let Envelope { link, arrival, .. } = envelope;
        let is_echo = matches!(datagram, [kind::SIZE_PROBE, _, 0, 2 | 3]);
        let answers = if is_echo { &mut self.echo_answers } else { &mut self.size_answers };
        if datagram.first() == Some(&kind::SIZE_PROBE) && !answers.allow(now) {
            return;
        }
        let peer = &mut self.peers[link.index()];
        let answer = match (datagram.first(), peer.dialer_mut().zip(self.handshake_guard.as_ref())) {
            (Some(&kind::SIZE_PROBE), _) => sizing::answer(datagram).map(Vec::from),
            (Some(&(kind::LANE_OFFER | kind::LANE_ANSWER)), Some((dialer, guard))) => {
                dialer.agree_on_data_keys(now, guard, envelope.keys, datagram)
            }
            _ if MarkTests::is_answer(datagram) => return self.take_mark_answer(cx, now, link, datagram),
            _ if RunTest::is_answer(datagram) => return self.take_run_answer(cx, now, link, datagram),
            (Some(&kind::SIZE_ANSWER), _) => return self.take_size_answer(cx, now, link, datagram),
            _ => return cx.router.receive(now, link, arrival, datagram),
        };
        peer.send_whole(&mut cx.out, true, answer);
    }

    /// Puts the core's next packet out, if one is due. Says whether one was.
    pub fn transmit_next(&mut self, cx: &mut Context, now: Time) -> bool {
        let meters = cx.plane.meters(now, &self.meters);
        while let Some(link) = cx.router.poll_transmit(now, &meters, &mut self.datagram) {
            if let Some(tunnel) = self.get(link).open_tunnel(cx.is_up(link)) {
                cx.out.transmit(Via::Tunnel(tunnel), self.datagram.as_slice());
                return true;
            }
        }
        false
    }

    fn answer_scout(&mut self, out: &mut Outputs, now: Time, link: LinkId, back: Path, scout: &[u8]) {
        if self.size_answers.allow(now)
            && let Some((tunnel, answer)) = self.get(link).open_tunnel(true).zip(sizing::answer(scout))
        {
            out.transmit(Via::OtherPath(tunnel, back), answer);
        }
    }

    fn take_mark_answer(&mut self, cx: &mut Context, now: Time, link: LinkId, answer: &[u8]) {
        let peer = self.get_mut(link);
        if let Some((tos, barred)) = peer.mark_tests.answered(now, &peer.meter.marks, answer) {
            let (name, dscp, ecn) = (Plain(&peer.name), tos >> 2, tos & ecn::ECN);
            let (does, then) =
                if barred { ("drops", ", so they go unmarked") } else { ("carries", " again") };
            cx.log.link(now, format_args!("{name}: {does} datagrams with DSCP {dscp} and ECN {ecn}{then}"));
        }
    }

    fn take_run_answer(&mut self, cx: &mut Context, now: Time, link: LinkId, answer: &[u8]) {
        let peer = self.get_mut(link);
        if let Some(are_lost) = peer.run_test.answered(&peer.meter, answer) {
            if are_lost {
                // The more is sent, the more of it goes in runs. So their loss has looked like a policer's.
                cx.router.set_capacity(now, link, peer.bandwidth);
            }
            let news = match are_lost {
                true => {
                    "loses batches of datagrams, so they go singly, which is slower; check the card's tx-udp-segmentation"
                }
                false => "carries batches of datagrams again",
            };
            cx.log.link(now, format_args!("{}: {news}", Plain(&peer.name)));
        }
    }

    fn take_size_answer(&mut self, cx: &mut Context, now: Time, link: LinkId, answer: &[u8]) {
        let peer = &mut self.peers[link.index()];
        let (before, was_cut_at) = (peer.sizing.limit(), peer.sizing.cut_at());
        peer.sizing.answered(answer);
        peer.note_hole();
        self.changed |= peer.sizing.cut_at() != was_cut_at;
        let name = Plain(&peer.name);
        match peer.sizing.limit() {
            limit if limit == before => {}
            None => cx.log.link(now, format_args!("{name}: carries large packets again")),
            Some(limit) => cx.log.link(
                now,
                format_args!(
                    "{name}: drops large packets, so those over {limit} bytes go in pieces; check its MTU"
                ),
            ),
        }
    }

    /// Settles how a link that has just come up cuts large datagrams, before it carries any data.
    pub fn link_up(&mut self, cx: &mut Context, now: Time, link: LinkId) {
        let peer = &mut self.peers[link.index()];
        if cx
            .router
            .table()
            .port(link)
            .is_some_and(|port| port.is_metered && neap_packet::legacy::is_needed(&port))
        {
            let cause = "its neighbour's version cannot hear that it is metered, and sends by it freely";
            cx.log.refusal(now, format_args!("{}: {cause}", Plain(&peer.name)));
        }
        self.changed |= peer.ask_for_room(now, &cx.plane, Span::ZERO);
    }

    /// Has the tunnel cut what the kernel would fragment, which it does only for datagrams that are sent one by one.
    fn check_mtu(&mut self, cx: &mut Context, now: Time, link: LinkId) {
        let peer = &mut self.peers[link.index()];
        // ICMP may have answered the probe that was missed, and then the test need not go on.
        let (missed, wanted) = (peer.sizing.missed(), peer.sizing.wanted());
        let largest = wanted.max(missed.unwrap_or(0));
        let is_due = missed.is_some() || largest > SMALLEST_LIMIT && now >= peer.next_mtu_check;
        self.changed |=
            peer.ask_for_room(now, &cx.plane, if is_due { Span::ZERO } else { IDLE_MTU_CHECK_EVERY });
        let Some(room) = peer.room() else { return };
        peer.sizing.set_ceiling(room);
        if !is_due {
            return;
        }
        peer.next_mtu_check = now + MTU_CHECK_EVERY;
        let limit = match peer.mtu_limit {
            // The host forgets what ICMP has told it after ten minutes, though the path is as narrow as ever.
            Some(limit) if !peer.sizing.has_passed_over(limit) => Some(limit.min(room)),
            _ => Some(room).filter(|_| largest > room),
        };
        if std::mem::replace(&mut peer.mtu_limit, limit) == limit {
            return;
        }
        let name = Plain(&peer.name);
        match limit {
            None => cx.log.link(now, format_args!("{name}: its MTU is large enough again")),
            Some(limit) => cx.log.link(
                now,
                format_args!("{name}: its MTU is too small, so packets over {limit} bytes go in pieces, which is slower"),
            ),
        }
        self.changed = true;
    }

    /// Runs the links' timers. `is_restarting` tells the links whose neighbours are expected back. Says whether a tunnel
    /// has moved to a spare port, which the next run needs to know even if this one is killed.
    pub fn tend(
        &mut self,
        cx: &mut Context,
        now: Time,
        overlay: &impl Overlay,
        is_restarting: impl Fn(LinkId) -> bool,
    ) -> bool {
        if now < self.next_tend {
            return false;
        }
        self.next_tend = now + TEND_EVERY;
        let took_spare = self.tend_dialers(cx, now, overlay);
        // Tunnels that are yet to be tested cut large datagrams, if several others have just narrowed.
        self.changed |= sizing::take_precautions(now, self.iter_mut().map(|(_, peer)| &mut peer.sizing));
        let (life, ask_every) = (cx.config.encryption.rekey, SOURCE_CHECK_EVERY * self.peers.len() as u64);
        let (mut changed, mut live) = (false, Vec::new());
        for peer in self.peers.iter_mut().filter(|peer| !matches!(peer.way, Way::Removed)) {
            let link = peer.link;
            let (up, sent) = (cx.is_up(link), peer.meter.packets_sent());
            if let Some((dialer, guard)) = peer.dialer_mut().zip(self.handshake_guard.as_mut()) {
                let offers = dialer.offer_data_keys(now, guard, life, sent);
                peer.send_whole(&mut cx.out, up, offers);
            }
            let was_outdated = std::mem::replace(&mut peer.is_outdated, cx.router.is_outdated(link));
            if peer.is_outdated && !was_outdated {
                let name = Plain(&peer.name);
                let version =
                    if cx.config.sealed { "that cannot relay sealed packets" } else { "before 0.4.1" };
                cx.log.link(
                    now,
                    format_args!("{name}: stays down, as it runs a version {version}; upgrade it"),
                );
            }
            peer.scout(now, cx, &mut self.scouts, ask_every);
            peer.fragmenter.count_lost(now, &cx.plane);
            if up {
                let largest = peer.fragmenter.largest.swap(0, Relaxed);
                peer.meter.note_datagram(largest, peer.overhead());
                peer.sizing.note(largest);
                live.push(link);
            }
            if cx.config.copy_dscp && (up || !is_restarting(link)) {
                peer.dscp_allowance.lock().follow(now, cx.router.usage(now, link).filter(|_| up));
            }
            let least_pace = cx.config.copy_dscp.then(|| {
                let (pace, lost) = (cx.router.table().pace(link), peer.meter.lost.load(Relaxed));
                let firm = cx.router.usage(now, link).map_or(0.0, |it| it.offered - it.bulk);
                peer.dscp_allowance.lock().least_pace(now, neap_plane::Carriage { pace, firm, sent, lost })
            });
            peer.meter.least_pace.store(least_pace.unwrap_or(0.0) as u64, Relaxed);
            let copied = ecn::ECN | if cx.config.copy_dscp { ecn::DSCP } else { 0 };
            changed |= std::mem::replace(&mut peer.copied, copied) != copied;
        }
        self.changed |= changed;
        live.iter().for_each(|&link| self.check_mtu(cx, now, link));
        // The links take turns at being first, in case the node cannot afford all their probes.
        let (later, first) = live.split_at((now.0 / TEND_EVERY.0) as usize % live.len().max(1));
        first.iter().chain(later).for_each(|&link| self.test_marks(&mut cx.out, now, link));
        self.probe_sizes(cx, now, live);
        took_spare
    }

    /// Sends the probes of TOS values that are due on a link.
    fn test_marks(&mut self, out: &mut Outputs, now: Time, link: LinkId) {
        let peer = &mut self.peers[link.index()];
        for (tos, probe) in peer.mark_tests.poll(now, &peer.meter.marks, || self.mark_tries.allow(now)) {
            if let Some(tunnel) = peer.open_tunnel(true) {
                out.transmit(Via::Whole(tunnel, tos), probe);
            }
        }
    }

    /// Serves the links that have waited longest, as far as the node's budget goes.
    fn probe_sizes(&mut self, cx: &mut Context, now: Time, mut links: Vec<LinkId>) {
        links.retain(|&link| now >= self.get(link).next_sizing);
        links.sort_by_key(|&link| self.get(link).sizing.due());
        for link in links {
            let peer = &mut self.peers[link.index()];
            let (overhead, was_cut_at) = (peer.overhead(), peer.sizing.cut_at());
            let Some(probes) = self.size_probes.poll(now, &mut peer.sizing, overhead) else { return };
            self.changed |= peer.sizing.cut_at() != was_cut_at;
            let mut bytes = probes.iter().map(Vec::len).sum();
            if peer.run_test.is_due(now, &peer.meter) && self.size_probes.pay(now, RunTest::BYTES) {
                bytes += RunTest::BYTES;
                for (probe, count) in peer.run_test.begin(now, &peer.meter) {
                    peer.open_tunnel(true)
                        .into_iter()
                        .for_each(|it| cx.out.transmit(Via::Run(it, count), &probe[..]));
                }
            }
            peer.next_sizing = now + cx.router.control_time(now, link, bytes);
            for probe in probes {
                peer.open_tunnel(true)
                    .into_iter()
                    .for_each(|it| cx.out.transmit(Via::Unfragmented(it), &probe[..]));
            }
        }
    }
}
