//! Hosts with several addresses, ports and tunnels, which exchange hellos and data in virtual time.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV6};

use neap_config::keys::{PrivateKey, PublicKey};
use neap_config::{Bind, Endpoint};
use neap_core::{LinkId, Span, Time};
use neap_packet::kind::{LANE_ANSWER, LANE_OFFER, SIZE_ANSWER, SIZE_PROBE};
use neap_packet::path::{LISTENING, Path, SPARES};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{clock, steps};
use crate::parallel::{SCOUT, SCOUT_ANSWER};
use crate::{
    Dialer, Handshake, HandshakeGuard, Locator, Parallel, Siblings, Verdict, Vetted, callee, frame, link_of,
};

const TICK: Span = Span::millis(150);
const LIFE: Span = Span::secs(120);
const HELLO: u8 = 1;
const DATA: u8 = 0x80;
/// A NAT adds this to a port.
const TRANSLATED: u8 = 100;

/// Those from 150 to 199 are of IPv4, and those from 200 on are private.
pub fn ip(address: u8) -> Ipv6Addr {
    if (150..200).contains(&address) {
        return Ipv4Addr::new(192, 0, 2, address).to_ipv6_mapped();
    }
    Ipv6Addr::new(if address < 200 { 0x2001 } else { 0xfd00 }, 0xdb8, 0, 0, 0, 0, 0, address.into())
}

/// A socket's port is its number.
pub fn at(address: Ipv6Addr, socket: u8) -> SocketAddrV6 {
    SocketAddrV6::new(address, socket.into(), 0, 0)
}

pub struct Tunnel {
    pub dialer: Dialer,
    pub up: bool,
    pub downs: usize,
    /// When the last hello came, from which host and link, and whether its sender hears this tunnel.
    heard: (Time, [u8; 2], bool),
    next_hello: Time,
    sent: u64,
}

pub struct Host {
    pub guard: HandshakeGuard,
    pub tunnels: Vec<Tunnel>,
    pub is_cut: bool,
    /// Nothing that it sends from `listen_port` arrives.
    pub is_port_broken: bool,
    /// So many of its next handshake messages pass, and then one is lost.
    pub loses_handshake: Option<usize>,
    pub clock: Span,
    pub addresses: Vec<Ipv6Addr>,
    next_tick: Time,
}

pub struct Hosts {
    pub rng: ChaCha8Rng,
    pub now: Time,
    pub hosts: Vec<Host>,
    pub one_way: Span,
    /// Hellos are 1.5 s apart, as on a link that rests.
    pub rests: bool,
    /// Tunnels that are up send enough data to have lanes.
    pub is_busy: bool,
    /// Nothing from or to this address arrives.
    pub failed: Vec<Ipv6Addr>,
    /// Nothing to this address arrives, but what is sent from it does.
    pub unreachable: Option<Ipv6Addr>,
    /// What is sent from this address takes twice as long.
    pub slow: Option<Ipv6Addr>,
    /// This share of what is sent to the address is lost.
    pub lossy: Option<(Ipv6Addr, f64)>,
    /// What is sent from the first address is given the second, and another port.
    pub masquerade: Option<[Ipv6Addr; 2]>,
    /// When a sealed message last could not be opened, or fell to a broken port.
    pub lost_at: Time,
    /// The last initiations that were sent, with their source and destination.
    pub initiations: Vec<(SocketAddrV6, SocketAddrV6, Vec<u8>)>,
    under_way: BTreeMap<(Time, u64), (SocketAddrV6, SocketAddrV6, Vec<u8>)>,
    serial: u64,
}

type Sent = Vec<(Vec<u8>, Path)>;

fn seal(dialer: &Dialer, datagram: &[u8], sent: &mut Sent) {
    seal_for(dialer.locator.path(), dialer, datagram, sent);
}

fn seal_for(path: Option<Path>, dialer: &Dialer, datagram: &[u8], sent: &mut Sent) {
    let (Some(path), mut framed) = (path, Vec::new()) else { return };
    frame(&mut framed, |out| out.extend(datagram));
    let size = framed.len();
    let is_sealed = match (datagram[0], &*dialer.session.aes_key(), dialer.session.lease()) {
        (DATA, Some(key), _) => key.seal(&mut framed, size),
        (DATA, None, Some(mut lane)) => lane.seal(&mut framed, size),
        _ => dialer.session.main().seal(&mut framed, size),
    };
    sent.extend(is_sealed.then_some((framed, path)));
}

impl Hosts {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            one_way: Span(rng.random_range(100..100_000)),
            rng,
            now: Time(1_000_000_000),
            hosts: Vec::new(),
            rests: false,
            is_busy: false,
            failed: Vec::new(),
            unreachable: None,
            slow: None,
            lossy: None,
            masquerade: None,
            lost_at: Time(0),
            initiations: Vec::new(),
            under_way: BTreeMap::new(),
            serial: 0,
        }
    }

    /// Adds a host, whose routing table picks the first of its addresses.
    pub fn add(&mut self, key: u8, addresses: &[u8]) {
        self.hosts.push(Host {
            guard: HandshakeGuard::new(PrivateKey::new([key; 32])),
            tunnels: Vec::new(),
            is_cut: false,
            is_port_broken: false,
            loses_handshake: None,
            clock: Span::secs(1_800_000_000),
            addresses: addresses.iter().copied().map(ip).collect(),
            next_tick: self.now + Span(self.rng.random_range(0..TICK.0)),
        });
    }

    pub fn key(&self, host: usize) -> PublicKey {
        self.hosts[host].guard.key.public
    }

    fn set_clock(&self, host: usize) {
        clock::set(self.now, self.now + self.hosts[host].clock);
    }

    /// Gives a host one more tunnel to another, as a reload would.
    pub fn list(&mut self, host: usize, peer: usize, endpoint: Option<u8>, bind: Option<u8>) {
        self.set_clock(host);
        let (key, Host { guard, tunnels, .. }) = (self.key(peer), &mut self.hosts[host]);
        let endpoint = endpoint.map(|it| Endpoint { host: ip(it).to_string(), port: LISTENING.into() });
        let locator = Locator::new(endpoint, bind.map(|it| Bind::Address(ip(it).into())));
        let dialer = Dialer::new(self.now, guard, LinkId(tunnels.len() as u16), &[key], locator);
        let heard = (Time(0), [0; 2], false);
        tunnels.push(Tunnel { dialer, up: false, downs: 0, heard, next_hello: self.now, sent: 0 });
    }

    /// Has a host accept these keys, and perhaps take a new one itself.
    pub fn reload(&mut self, host: usize, own: Option<u8>, accepted: &[PublicKey]) {
        self.set_clock(host);
        let Host { guard, tunnels, .. } = &mut self.hosts[host];
        if let Some(own) = own {
            guard.has_aes = std::mem::replace(guard, HandshakeGuard::new(PrivateKey::new([own; 32]))).has_aes;
        }
        tunnels.iter_mut().for_each(|tunnel| tunnel.dialer.set_keys(self.now, guard, accepted));
    }

    pub fn run(&mut self, span: Span) {
        let until = self.now + span;
        loop {
            let (tick, host) = self.hosts.iter().map(|it| it.next_tick).zip(0..).min().unwrap();
            let arrival = self.under_way.first_key_value().map_or(Time::NEVER, |((at, _), _)| *at);
            self.now = arrival.min(tick).min(until);
            if self.now == until {
                return;
            } else if self.now == tick {
                self.tick(host);
            } else {
                let (from, to, message) = self.under_way.pop_first().unwrap().1;
                self.receive(from, to, &message);
            }
        }
    }

    pub fn run_up_to(&mut self, longest: Span) {
        let span = Span(self.rng.random_range(0..longest.0));
        self.run(span);
    }

    fn tick(&mut self, index: usize) {
        self.set_clock(index);
        let (now, host, mut sent) = (self.now, &mut self.hosts[index], Sent::new());
        host.next_tick = now + TICK;
        let dead_after = Span::millis(if self.rests { 2500 } else { 700 });
        for link in 0..host.tunnels.len() {
            let members = host.tunnels.iter().map(|it| it.dialer.locator.as_sibling(it.up)).collect();
            let siblings = Siblings::new(now, members, &host.addresses).into();
            let parallel = (host.tunnels.len() > 1).then_some(Parallel { siblings, place: link });
            let tunnel = &mut host.tunnels[link];
            let (at, from, is_heard) = tunnel.heard;
            let hears = now - at < dead_after;
            tunnel.downs += usize::from(tunnel.up && !(hears && is_heard));
            tunnel.up = hears && is_heard;
            let dialer = &mut tunnel.dialer;
            (dialer.locator.parallel, dialer.locator.spare) = (parallel, Some(SPARES.start));
            steps::poll(dialer, now, &mut |message, path| sent.push((message.into(), path)), tunnel.up, LIFE);
            if now >= tunnel.next_hello || !tunnel.up {
                tunnel.next_hello = now + if self.rests { Span::millis(1500) } else { TICK };
                seal(dialer, &[HELLO, index as u8, link as u8, hears.into(), from[0], from[1]], &mut sent);
            }
            let ends = dialer.locator.inward().map(|it| [it.local, Some(*it.remote.ip())]);
            let delays =
                ends.into_iter().flatten().map(|end| self.one_way * (1 + u64::from(end == self.slow)));
            for path in dialer.scouts(now, delays.reduce(|a, b| a + b), || true) {
                seal_for(Some(path), dialer, &SCOUT, &mut sent);
                seal(dialer, &SCOUT, &mut sent);
            }
            if self.is_busy && tunnel.up {
                tunnel.sent += 10_000;
                let offers = dialer.offer_data_keys(now, &mut host.guard, LIFE, tunnel.sent);
                offers.iter().for_each(|offer| seal(dialer, offer, &mut sent));
                (0..8).for_each(|_| seal(dialer, &[DATA], &mut sent));
            }
        }
        self.send(index, sent);
    }

    pub fn receive(&mut self, remote: SocketAddrV6, to: SocketAddrV6, message: &[u8]) {
        let (remote, to) = match (self.masquerade, remote.port() as u8, to.port() as u8) {
            (Some([inner, outer]), port, _) if *remote.ip() == inner => (at(outer, port + TRANSLATED), to),
            (Some([inner, _]), _, port @ TRANSLATED..) => (remote, at(inner, port - TRANSLATED)),
            _ => (remote, to),
        };
        if self.failed.contains(remote.ip())
            || self.failed.contains(to.ip())
            || self.unreachable == Some(*to.ip())
            || self.lossy.is_some_and(|(ip, share)| ip == *to.ip() && self.rng.random_bool(share))
        {
            return;
        }
        let has_it = |host: &Host| host.addresses.contains(to.ip()) && !host.is_cut;
        let Some(index) = self.hosts.iter().position(has_it) else { return };
        self.set_clock(index);
        let (now, Host { guard, tunnels, .. }, mut sent) = (self.now, &mut self.hosts[index], Sent::new());
        let path = Path { remote, local: Some(*to.ip()), device: None, socket: to.port() as u8 };
        if let Some(message) = Handshake::parse(path, message) {
            let Ok(Some(_)) = guard.vet(now, &message, None, |_| {}) else { return };
            let Ok(vetted) = guard.identity().identify(&message) else { return };
            let all: Vec<_> =
                (0..).zip(&*tunnels).map(|(link, it)| (LinkId(link), &it.dialer, it.up)).collect();
            let link = match vetted {
                Vetted::For(index) => Some(index.link()),
                Vetted::From(_) => callee(now, &message, &all),
            };
            let Some(Tunnel { dialer, .. }) = link.and_then(|it| tunnels.get_mut(it.index())) else { return };
            let transmit = &mut |message: &[u8], path| sent.push((message.into(), path));
            if steps::take(dialer, now, transmit, Some((message, vetted))) {
                dialer.locator.follow(now, &path, None);
            }
        } else if let Some(link) = link_of(message).map(LinkId::index).filter(|&it| it < tunnels.len()) {
            let (tunnel, message, out) = (&mut tunnels[link], &mut message.to_vec(), &mut [0; 300]);
            let opened = tunnel.dialer.session.open(message, out);
            if opened.is_err() {
                self.lost_at = now;
            }
            let Some((keys, datagram)) = opened.ok().flatten().filter(|it| it.1[0] != DATA) else { return };
            match tunnel.dialer.locator.hear(now, tunnel.up, &path, keys, datagram) {
                Verdict::Stay => {}
                Verdict::Follow => tunnel.dialer.locator.follow(now, &path, Some(keys)),
                Verdict::AnswerThere => {
                    seal_for(Some(path), &tunnel.dialer, &SCOUT_ANSWER, &mut sent);
                    return self.send(index, sent);
                }
                Verdict::Ignore => return,
            }
            if matches!(datagram[0], LANE_OFFER | LANE_ANSWER) {
                let answer = tunnel.dialer.agree_on_data_keys(now, guard, keys, datagram);
                answer.into_iter().for_each(|answer| seal(&tunnel.dialer, &answer, &mut sent));
            } else if datagram[0] == SIZE_PROBE {
                seal(&tunnel.dialer, &SCOUT_ANSWER, &mut sent);
            } else if datagram[0] != SIZE_ANSWER {
                let is_heard = datagram[3..] == [1, index as u8, link as u8];
                tunnel.heard = (now, [datagram[1], datagram[2]], is_heard);
            }
        }
        self.send(index, sent);
    }

    fn send(&mut self, index: usize, sent: Sent) {
        let host = &mut self.hosts[index];
        for (message, path) in sent.into_iter().filter(|_| !host.is_cut) {
            let is_v4 = |it: &Ipv6Addr| it.to_canonical().is_ipv4();
            let usual =
                host.addresses.iter().find(|it| is_v4(it) == path.is_v4()).unwrap_or(&host.addresses[0]);
            let from = at(path.local.unwrap_or(*usual), path.socket);
            if !host.addresses.contains(from.ip()) {
                continue;
            }
            if message[0] == 1 {
                self.initiations.push((from, path.remote, message.clone()));
            }
            if message[0] < 3
                && let Some(passing) = host.loses_handshake
            {
                host.loses_handshake = passing.checked_sub(1);
                if passing == 0 {
                    continue;
                }
            }
            if host.is_port_broken && path.socket == LISTENING {
                self.lost_at = self.now;
                continue;
            }
            self.serial += 1;
            let delay = self.one_way * if self.slow == Some(*from.ip()) { 2 } else { 1 };
            self.under_way.insert((self.now + delay, self.serial), (from, path.remote, message));
        }
    }
}
