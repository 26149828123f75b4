//! Moves one tunnel onto the fast path and off it.
//!
//! Three things must agree before its data takes a ring. The kernel's routes and neighbours say what its frames should be.
//! A datagram that the kernel sends itself comes out as just such a frame, so no firewall rule, NAT or IPsec policy wants
//! it otherwise. And the neighbour answers a probe that took the ring. All three are checked every second.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use neap_core::{Span, Time};
use neap_host::{Egress, Egresses};
use neap_packet::path::{PLAIN, Path, Run, unmapped};
use neap_plane::{Echo, LinkMeter, Plane, Transmit, Tunnel};
use neap_sys::udp::Sample;
use neap_sys::xdp::{Filter, Key, Rule};

use super::super::sockets::Sockets;
use super::card::{Card, Cards};
use super::fast_path::{FastPath, Hop};
use super::frame::{Headers, REWRITTEN, without_tos};
use super::health::{CHECK_EVERY, Receiving, Sending};
use super::inlet;

/// How often an unanswered probe is repeated.
pub const TICK: Span = Span::millis(100);
/// A tunnel that has carried no data for this long goes back to its socket, and costs no probes.
const IDLE_AFTER: Span = Span::secs(60);

pub struct Context<'a> {
    pub now: Time,
    pub plane: &'a Plane,
    pub sockets: &'a Sockets,
    pub fast_path: &'a FastPath,
    pub egresses: &'a mut Egresses,
    pub cards: &'a mut Cards,
    pub has_host_changed: bool,
    /// Forwarding has yet to read what came a while ago.
    pub is_behind: bool,
}

/// What has been found out about a tunnel's frames.
struct Way {
    port: u16,
    egress: Egress,
    hop: Hop,
    rule: Option<Rule>,
}

#[derive(Default)]
pub struct Watch {
    pub serial: u64,
    /// The data packets that it has carried both ways.
    packets: u64,
    busy_until: Time,
    checked: Option<Time>,
    audited: Time,
    way: Option<Way>,
    /// Changes with the way, so that a late answer proves nothing of a new one.
    test: u8,
    sending: Sending,
    receiving: Receiving,
    obstacle: Option<&'static str>,
}

impl Watch {
    /// How its data is to be sent, with a number that changes when that does.
    pub fn hop(&self) -> Option<(u8, &Hop)> {
        self.way.as_ref().filter(|_| self.sending.works()).map(|way| (self.test, &way.hop))
    }

    pub fn sends(&self, now: Time) -> bool {
        self.hop().is_some_and(|(_, hop)| hop.fit.suits_ring(now))
    }

    pub fn receives(&self) -> bool {
        self.is_steered() && !self.receiving.is_bypassed
    }

    pub fn is_steered(&self) -> bool {
        self.way.as_ref().is_some_and(|way| way.rule.is_some())
    }

    /// What keeps it on its socket, apart from the problems of its card.
    pub fn problems(&self, now: Time) -> impl Iterator<Item = &'static str> {
        let problems = [
            self.obstacle,
            self.sending.has_failed.then_some("what the ring sends does not arrive"),
            (!self.receiving.may_begin(now)).then_some("what was steered to the ring did not arrive"),
            self.hop()
                .is_some_and(|(_, hop)| hop.fit.is_oversize(now))
                .then_some("datagrams are too long for a frame"),
            self.hop()
                .is_some_and(|(_, hop)| hop.fit.has_special_mark(now))
                .then_some("the host treats datagrams by their DSCP or ECN"),
        ];
        problems.into_iter().flatten().filter(move |_| now < self.busy_until)
    }

    /// Puts it back on its socket.
    pub fn leave(&mut self) {
        if self.way.take().is_some() {
            (self.test, self.checked) = (self.test.wrapping_add(1), None);
            self.sending.doubt();
            self.receiving.end();
        }
    }

    /// Call this once in a [`TICK`] while the tunnel is up, and whenever the host has changed.
    pub fn step(&mut self, cx: &mut Context<'_>, tunnel: &Tunnel, path: &Path) {
        let (now, meter) = (cx.now, &*tunnel.meter);
        let packets = meter.sent.get().packets + meter.received.get().packets;
        if std::mem::replace(&mut self.packets, packets) != packets {
            self.busy_until = now + IDLE_AFTER;
        }
        let Some(port) = cx.sockets.port(path.socket).filter(|_| now < self.busy_until) else {
            return self.leave();
        };
        let is_outdated = |way: &Way| {
            (way.hop.path, way.port) != (*path, port)
                || way.hop.outlet.is_broken()
                || cx.has_host_changed && cx.egresses.find(path, port) != Ok(way.egress)
        };
        if self.way.as_ref().is_some_and(is_outdated) {
            self.leave();
        }
        let [by_ring, by_kernel] =
            [Echo::FastPath, Echo::Kernel].map(|way| meter.echoes.take(way, self.test));
        self.sending.hear(now, by_ring, by_kernel);
        // Each link has its own moment in the second, so that the probes of a busy node do not all leave together.
        let period = if self.sending.is_urgent(now) { TICK } else { CHECK_EVERY };
        let turn = |time: Time| (time + TICK * tunnel.link.0.into()).0 / period.0;
        let is_due = self.checked.is_none_or(|checked| turn(checked) != turn(now));
        if is_due {
            self.obstacle = self.check(cx, tunnel, path, port).inspect_err(|_| self.leave()).err();
            self.checked = Some(now);
        }
        self.audit(cx, tunnel, is_due);
    }

    /// Judges both halves by the data itself.
    fn audit(&mut self, cx: &Context<'_>, tunnel: &Tunnel, is_check_due: bool) {
        let (now, meter) = (cx.now, &*tunnel.meter);
        self.sending.weigh_loss(now, meter.sent.get().packets, meter.lost.load(Relaxed), self.sends(now));
        let Some(Way { port, egress, hop, rule }) = &mut self.way else { return };
        hop.fit.check_marks(now, is_check_due, |tos| {
            let sample = sample(cx, tunnel, &Echo::SILENT, tos, &hop.path);
            sample
                .and_then(|it| Headers::of(&it, egress, &hop.path, *port))
                .is_some_and(|it| it == hop.headers)
        });
        let was_paused = now - std::mem::replace(&mut self.audited, now) > CHECK_EVERY;
        let (is_excused, accepted) =
            (was_paused || cx.is_behind || now.0 < meter.shed_until.load(Relaxed), accepted(meter));
        rule.take_if(|rule| {
            !rule.picked().is_ok_and(|picked| self.receiving.check(now, accepted, picked, is_excused))
        });
    }

    fn check(
        &mut self,
        cx: &mut Context<'_>,
        tunnel: &Tunnel,
        path: &Path,
        port: u16,
    ) -> Result<(), &'static str> {
        let egress = cx.egresses.find(path, port)?;
        let card = cx.cards.prepare(cx.now, egress, cx.fast_path.receives, cx.sockets);
        let Some(outlet) = card.outlet(tunnel.link).cloned() else {
            self.leave();
            return Ok(());
        };
        let twin = Echo::Kernel.probe(self.test);
        let datagram: &[_] = if self.sending.awaits_answer() { &twin } else { &Echo::SILENT };
        let headers =
            sample(cx, tunnel, datagram, 0, path).and_then(|it| Headers::of(&it, &egress, path, port));
        let headers = headers.ok_or(REWRITTEN)?;
        let is_same = |way: &Way| {
            way.egress == egress && way.hop.headers == headers && Arc::ptr_eq(&way.hop.outlet, &outlet)
        };
        if !self.way.as_ref().is_some_and(is_same) {
            self.leave();
            let room = headers.room(egress.mtu);
            let hop = Hop { path: *path, headers, room, outlet, fit: Arc::default() };
            self.way = Some(Way { port, egress, hop, rule: None });
        }
        self.probe(cx, tunnel);
        self.steer(cx, tunnel, &cx.cards.by_device[&egress.device]);
        Ok(())
    }

    fn probe(&mut self, cx: &Context<'_>, tunnel: &Tunnel) {
        let Some(Way { hop, .. }) = self.way.as_ref().filter(|_| self.sending.may_probe(cx.now)) else {
            return;
        };
        self.sending.probed(cx.now);
        tunnel.with_message(&Echo::FastPath.probe(self.test), |bytes| {
            let (link, path) = (tunnel.link, &hop.path);
            let runs = &[Run { tos: 0, hop_limit: None, stride: bytes.len(), bytes: 0..bytes.len() }];
            hop.outlet.push(
                &hop.headers,
                &Transmit { link, path, runs, bytes, packets: &[], good_until: Time::NEVER },
            );
            cx.plane.totals.add(hop.outlet.flush());
            cx.plane.control_sent.add(1, bytes.len() + path.headers());
        });
    }

    /// Has the XDP program take the tunnel's data.
    fn steer(&mut self, cx: &Context<'_>, tunnel: &Tunnel, card: &Card) {
        let Some(Way { port, egress, hop: Hop { path, .. }, rule }) = &mut self.way else { return };
        // Nothing is steered to a ring before the forwarding threads know it.
        if rule.is_none()
            && !cx.cards.has_changed
            && self.receiving.may_begin(cx.now)
            && let Some((program, &(inlet, _))) = card.program.as_ref().zip(card.inlets.first())
            && !is_ambiguous(cx.plane, path)
        {
            let key = Key::new(unmapped(path.remote), (egress.source, *port).into(), egress.own_mac);
            self.receiving.begin(cx.now, accepted(&tunnel.meter));
            cx.fast_path.expect(tunnel.link, Some(inlet));
            *rule = program.add_rule(key, data_filter(inlet::tag(tunnel.link, path.socket), path)).ok();
        }
    }
}

/// Sends a control datagram through the kernel, and gives the frame that came of it.
fn sample(cx: &Context<'_>, tunnel: &Tunnel, datagram: &[u8], tos: u8, path: &Path) -> Option<Sample> {
    Some(without_tos(cx.sockets.sample(cx.plane, tunnel, datagram, tos, path)?, tos))
}

/// The datagrams that look like data and have turned out to be the neighbour's.
fn accepted(meter: &LinkMeter) -> u64 {
    meter.received.get().packets + meter.received_besides.load(Relaxed)
}

/// Whether only the interface tells this tunnel from another. A card strips a VLAN's tag before the program sees the frame.
fn is_ambiguous(plane: &Plane, path: &Path) -> bool {
    let is_twin = |other: Path| {
        other.remote.ip() == path.remote.ip() && other.remote.scope_id() != path.remote.scope_id()
    };
    path.remote.scope_id() != 0
        && plane.snapshot.load().tunnels.iter().any(|it| it.far_end.is_some_and(is_twin))
}

/// Tells data from control packets as [`neap_sys::udp::Data`] describes.
fn data_filter(tag: u32, path: &Path) -> Filter {
    let length = |payload: u32| (8 + payload) << 8;
    match path.socket {
        PLAIN => Filter { tag, least: length(1), mask: 0x80, wanted: 0x80 },
        // WireGuard's keepalives and cookies have whole blocks too, but are shorter than this.
        _ => Filter { tag, least: length(80), mask: 15 << 8, wanted: length(0) },
    }
}
