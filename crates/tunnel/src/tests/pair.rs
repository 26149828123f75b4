//! Two ends with real keys, which exchange hellos over a path that a test controls.

use std::collections::BTreeMap;
use std::net::{Ipv6Addr, SocketAddrV6};

use neap_config::Endpoint;
use neap_config::keys::{PrivateKey, PublicKey};
use neap_core::{LinkId, Span, Time};
use neap_packet::path::{self, LISTENING};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{clock, steps};
use crate::message::Index;
use crate::{Dialer, Handshake, HandshakeGuard, Locator, Verdict, frame};

const HELLO_EVERY: Span = Span::millis(200);
const DEAD_AFTER: Span = Span::millis(700);

/// What happens to the messages that one end sends.
#[derive(Clone, Copy, Default)]
pub struct Path {
    pub cut: bool,
    /// The chances of losing an initiation and a response.
    pub loss: [f64; 2],
    /// The chance of a second copy of either, and how much later than data any copy may come.
    pub copies: f64,
    pub lateness: Span,
}

pub struct End {
    pub dialer: Dialer,
    pub life: Span,
    pub path: Path,
    pub paused_until: Time,
    pub has_endpoint: bool,
    /// What its wall clock showed at boot.
    pub booted: Time,
    /// Junk that bears the other end's address comes just before each of its handshake messages.
    pub is_flooded: bool,
    guard: HandshakeGuard,
    heard: Time,
    is_heard: bool,
    next_hello: Time,
}

pub struct Pair {
    pub rng: ChaCha8Rng,
    pub now: Time,
    pub ends: [End; 2],
    pub one_way: Span,
    /// When a hello last could not be sealed or opened.
    pub lost_at: Time,
    pub initiations: usize,
    /// When each of WireGuard's indices was first sent to each end, and the longest that one was then in use.
    first_used: BTreeMap<(usize, Vec<u8>), Time>,
    pub longest_use: Span,
    /// By arrival and serial number: for which end, and what.
    under_way: BTreeMap<(Time, u64), (usize, Vec<u8>)>,
    serial: u64,
}

fn address(end: usize) -> SocketAddrV6 {
    SocketAddrV6::new(Ipv6Addr::from(end as u128 + 1), 6328, 0, 0)
}

impl End {
    /// Takes a stranger's initiations until no more are looked at.
    fn flood(&mut self, now: Time, from: path::Path) {
        let (stranger, junk) = (HandshakeGuard::new(PrivateKey::new([9; 32])), &mut [0; 148]);
        stranger.tunnel(self.guard.key.public, Index(0)).format_handshake_initiation(junk, true);
        let junk = Handshake::parse(from, junk).unwrap();
        while self.guard.vet(now, &junk, Some(&mut self.dialer.budget), |_| {}).unwrap().is_some() {}
    }
}

impl Pair {
    /// Round trips are up to 2 s, the ends start together or apart, and one in three pairs has a NAT.
    pub fn new(seed: u64) -> Self {
        let (mut rng, now) = (ChaCha8Rng::seed_from_u64(seed), Time(1_000_000_000));
        clock::set(now, now);
        let guards = [(); 2].map(|_| HandshakeGuard::new(PrivateKey::new(rng.random())));
        let [longest, apart] =
            [[1, 150, 1000], [1, 200, 3000]].map(|millis| Span::millis(millis[rng.random_range(0..3)]));
        let mut ends = guards.map(|guard| End {
            dialer: Dialer::new(now, &guard, LinkId(0), &[guard.key.public], Locator::new(None, None)),
            life: Span::secs(120),
            path: Path::default(),
            paused_until: now,
            has_endpoint: true,
            is_flooded: false,
            booted: Time(0) + Span::secs(1_800_000_000),
            guard,
            heard: Time(0),
            is_heard: false,
            next_hello: now + Span(rng.random_range(0..apart.0)),
        });
        ends.iter_mut().for_each(|end| end.paused_until = end.next_hello);
        ends[rng.random_range(0..2)].has_endpoint = rng.random_ratio(2, 3);
        let mut pair = Self {
            one_way: Span(rng.random_range(longest.0 / 10..=longest.0)),
            rng,
            now,
            ends,
            lost_at: now,
            initiations: 0,
            first_used: BTreeMap::new(),
            longest_use: Span::ZERO,
            under_way: BTreeMap::new(),
            serial: 0,
        };
        (0..2).for_each(|end| pair.restart(end));
        pair
    }

    pub fn restart(&mut self, at: usize) {
        let (key, end) = (self.ends[1 - at].guard.key.public, &mut self.ends[at]);
        clock::set(self.now, end.booted + Span(self.now.0));
        let endpoint = Endpoint { host: address(1 - at).ip().to_string(), port: 6328 };
        let locator = Locator::new(end.has_endpoint.then_some(endpoint), None);
        end.dialer = Dialer::new(self.now, &end.guard, LinkId(0), &[key], locator);
        (end.heard, end.is_heard) = (Time(0), false);
    }

    pub fn key(&self, at: usize) -> PublicKey {
        self.ends[at].guard.key.public
    }

    /// Reloads an end, which from then on accepts these keys, and perhaps has a new one itself.
    pub fn reload(&mut self, at: usize, own: Option<PrivateKey>, accepted: &[PublicKey]) {
        let end = &mut self.ends[at];
        if let Some(own) = own {
            end.guard = HandshakeGuard::new(own);
        }
        end.dialer.set_keys(self.now, &end.guard, accepted);
    }

    pub fn run(&mut self, span: Span) {
        let until = self.now + span;
        loop {
            let hellos = self.ends.each_ref().map(|end| end.next_hello.max(end.paused_until));
            let arrival = self.under_way.first_key_value().map_or(Time::NEVER, |((at, _), _)| *at);
            self.now = arrival.min(hellos[0]).min(hellos[1]).min(until);
            clock::set(self.now, self.now);
            if self.now == until {
                return;
            } else if self.now == arrival {
                let ((_, serial), (to, message)) = self.under_way.pop_first().unwrap();
                match self.ends[to].paused_until {
                    later if later > self.now => drop(self.under_way.insert((later, serial), (to, message))),
                    _ => self.receive(to, &message),
                }
            } else {
                self.tick(usize::from(self.now != hellos[0]));
            }
        }
    }

    fn tick(&mut self, at: usize) {
        let (now, end, mut sent) = (self.now, &mut self.ends[at], Vec::new());
        end.next_hello = now + HELLO_EVERY + Span(self.rng.random_range(0..2000));
        let hears = now - end.heard < DEAD_AFTER;
        let transmit = &mut |message: &[u8], _| sent.push(message.to_vec());
        steps::poll(&mut end.dialer, now, transmit, hears && end.is_heard, end.life);
        let mut hello = Vec::new();
        frame(&mut hello, |out| out.extend([u8::from(hears); 20]));
        let size = hello.len();
        let send = |to| end.dialer.session.main().seal(&mut hello, size).then(|| transmit(&hello, to));
        if end.dialer.locator.path().and_then(send).is_none() {
            self.lost_at = now;
        }
        sent.into_iter().for_each(|message| self.send(at, message));
    }

    fn receive(&mut self, at: usize, message: &[u8]) {
        let (now, end, mut sent, mut keys) = (self.now, &mut self.ends[at], Vec::new(), None);
        let from = path::Path::to(address(1 - at), LISTENING);
        let transmit = &mut |message: &[u8], _| sent.push(message.to_vec());
        let found = match Handshake::parse(from, message) {
            Some(message) => {
                if end.is_flooded {
                    end.flood(now, from);
                }
                let budget = Some(&mut end.dialer.budget);
                let vetted = end.guard.vet(now, &message, budget, |cookie| transmit(cookie, from));
                vetted
                    .ok()
                    .flatten()
                    .and_then(|_| end.guard.identity().identify(&message).ok())
                    .is_some_and(|it| steps::take(&mut end.dialer, now, transmit, Some((message, it))))
            }
            None => match end.dialer.session.open(&mut message.to_vec(), &mut [0; 100]) {
                Ok(Some((index, hello))) => {
                    (end.heard, end.is_heard) = (now, hello[0] == 1);
                    keys = Some(index);
                    let first = self.first_used.entry((at, message[4..8].into())).or_insert(now);
                    self.longest_use = self.longest_use.max(now - *first);
                    end.dialer.locator.hear(now, end.is_heard, &from, index, &[]) == Verdict::Follow
                }
                Ok(None) => false,
                Err(_) => {
                    self.lost_at = now;
                    false
                }
            },
        };
        if found {
            end.dialer.locator.follow(now, &from, keys);
        }
        sent.into_iter().for_each(|message| self.send(at, message));
    }

    fn send(&mut self, from: usize, message: Vec<u8>) {
        let path = self.ends[from].path;
        self.initiations += usize::from(message[0] == 1);
        let (copies, lateness) = match path.loss.get(usize::from(message[0]) - 1) {
            _ if path.cut => return,
            Some(&loss) if self.rng.random_bool(loss) => return,
            Some(_) => (1 + usize::from(self.rng.random_bool(path.copies)), path.lateness),
            None => (1, Span::ZERO),
        };
        for _ in 0..copies {
            self.serial += 1;
            let at = self.now + self.one_way + Span(self.rng.random_range(0..=lateness.0));
            self.under_way.insert((at, self.serial), (1 - from, message.clone()));
        }
    }
}
