//! Carries the policy between nodes that have no tunnel in common, as their directories differ or one has none.
//!
//! A node that may be left out calls others for a visit. The two say which policy they hold, and the one that is behind
//! fetches the other's. A policy is signed, so it is taken from anyone. It is given only to the keys in its directory.
//! The router knows nothing of a visit, so none brings a route, or lets a node in.
//!
//! The finder of tunnels makes visits too. Those say nothing of the policy, and their frames are handed on. So
//! are those by which a server asks a pool's gateway for a seat, and one that has a seat is given the policy too.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use neap_config::Config;
use neap_config::keys::PublicKey;
use neap_core::wire::{PolicyFrame, PolicySummary};
use neap_core::{LinkId, NodeId, Span, Time};
use neap_packet::RateLimit;
use neap_packet::path::{LISTENING, Path};
use neap_pool::Request;
use neap_tunnel::{HandshakeGuard, Visit, VisitMessage};

use super::fetch::{Fetch, STALLED_AFTER};
use super::halves::{Halves, WANT_HALVES};
use super::rounds::{ROUND, Rounds};
use super::sending::Sending;
use super::summary::{is_own, is_worth_fetching, piece, summary};

const MOST_VISITS: usize = 64;
/// The same for a pool's gateway. Their numbers have one byte.
const MOST_AT_A_GATEWAY: usize = 250;
/// For each of the two: nodes that the file or the directory lists, and strangers.
const MOST_FETCHES: usize = 2;
/// A visit carries so many frames for a pool each way. Each may cost the gateway three signatures.
const MOST_POOL_FRAMES: u8 = 3;

struct Open {
    visit: Visit,
    /// When it began, or the other node was last heard.
    heard: Time,
    /// The other node is a seed, or in the directory.
    is_known: bool,
    is_for_finder: bool,
    pool: PoolTalk,
    /// The other node's policy, while that is newer and no fetch of it has begun.
    offer: Option<PolicySummary>,
    fetch: Option<Fetch>,
    halves: Halves,
}

#[derive(Default)]
struct PoolTalk {
    /// What the caller says once the handshake is complete.
    opening: Option<Vec<u8>>,
    sent: u8,
    received: u8,
    /// The other node is a member.
    is_let_in: bool,
}

/// What a visit has brought for the finder or for a pool, from a node that has proved its key.
pub struct Heard {
    /// The number by which to [answer](Visits::send).
    pub visit: u8,
    pub key: PublicKey,
    pub path: Path,
    /// Without one, the node has just taken the finder's call.
    pub frame: Option<Vec<u8>>,
}

impl Heard {
    pub fn for_pool(&self) -> Option<&[u8]> {
        self.frame.as_deref().filter(|it| neap_pool::is_frame(it))
    }
}

pub struct Visits {
    open: BTreeMap<u8, Open>,
    last_number: u8,
    rounds: Rounds,
    /// What a pool's member opens the visits of its rounds with. It is in no directory, and would not be given the policy otherwise.
    showing: Option<Request>,
    sending: Sending,
    /// These bound what others can make the node do: call them, and check what they send. Strangers' fetches are first.
    calls_back: RateLimit,
    fetches: [RateLimit; 2],
    newest_told: Option<u64>,
    outbox: Vec<(Vec<u8>, Path)>,
}

fn is_listed(config: &Config, key: &PublicKey) -> bool {
    config.directory().is_some_and(|it| it.node_with_key(key).is_some())
}

fn is_gateway(config: &Config) -> bool {
    config.policy.iter().flat_map(|it| &it.pools).any(|it| it.gateways.contains(&config.id))
}

fn is_revoked(config: &Config, key: &PublicKey) -> bool {
    config.policy.as_ref().is_some_and(|it| it.revoked_keys.contains(key))
}

impl Open {
    fn may_have_policy(&self, config: &Config) -> bool {
        is_listed(config, &self.visit.key) || self.pool.is_let_in && !is_revoked(config, &self.visit.key)
    }

    fn send(&mut self, outbox: &mut Vec<(Vec<u8>, Path)>, frame: PolicyFrame<'_>) {
        self.send_bytes(outbox, &frame.encode());
    }

    fn send_bytes(&mut self, outbox: &mut Vec<(Vec<u8>, Path)>, datagram: &[u8]) {
        outbox.extend(self.visit.seal(datagram).map(|it| (it, self.visit.path)));
    }
}

impl Default for Visits {
    fn default() -> Self {
        Self {
            open: BTreeMap::new(),
            last_number: 0,
            rounds: Rounds::default(),
            showing: None,
            sending: Sending::default(),
            calls_back: RateLimit::new(10, Span::millis(100)),
            fetches: [const { RateLimit::new(4, ROUND) }; 2],
            newest_told: None,
            outbox: Vec::new(),
        }
    }
}

impl Visits {
    /// Takes a message from the network.
    pub fn receive(
        &mut self,
        now: Time,
        guard: &mut HandshakeGuard,
        config: &Config,
        message: &VisitMessage,
    ) -> Option<Heard> {
        let own = summary(config)?;
        let Some(number) = message.number() else {
            let number = self.free_number();
            self.begin(now, config, Visit::answer(guard, now, number, message, is_gateway(config))?);
            return None;
        };
        let open = self.open.get_mut(&number)?;
        let datagram = open.visit.open(message)?;
        open.heard = now;
        let datagram = open.halves.join(datagram)?;
        if let Some(frame) = open.pool.opening.take() {
            self.send(number, &frame);
            return None;
        }
        if neap_pool::is_frame(&datagram) {
            open.pool.received = open.pool.received.saturating_add(1);
            let Visit { key, path, .. } = open.visit;
            return (open.pool.received <= MOST_POOL_FRAMES).then_some(Heard {
                visit: number,
                key,
                path,
                frame: Some(datagram),
            });
        }
        open.is_for_finder |= neap_finder::is_frame(&datagram);
        if open.is_for_finder {
            let (Visit { key, path, .. }, frame) = (&open.visit, Some(datagram).filter(|it| !it.is_empty()));
            return (!is_revoked(config, key)).then_some(Heard {
                visit: number,
                key: *key,
                path: *path,
                frame,
            });
        }
        // A node that would not be given the policy is told only its version, so that it does not ask in vain.
        let told = if open.may_have_policy(config) {
            own
        } else {
            PolicySummary { version: own.version, ..PolicySummary::default() }
        };
        match PolicyFrame::decode(&datagram) {
            None if datagram.is_empty() => open.send(&mut self.outbox, PolicyFrame::Have(told)),
            Some(PolicyFrame::Have(offer)) => {
                open.offer = Some(offer);
                open.send(&mut self.outbox, PolicyFrame::Heard { digest: offer.digest, own: told });
            }
            Some(PolicyFrame::Heard { own: offer, .. }) => open.offer = Some(offer),
            Some(PolicyFrame::Want { digest, first, pieces }) if is_own(digest, told) => {
                self.sending.want(LinkId(number.into()), digest, first, pieces);
            }
            Some(PolicyFrame::Piece { digest, index, bytes }) => {
                if let Some(fetch) = open.fetch.as_mut() {
                    fetch.take_piece(now, digest, index, bytes);
                }
            }
            _ => {}
        }
        self.newest_told = self.newest_told.max(open.offer.map(|it| it.version));
        None
    }

    pub fn call_for_finder(
        &mut self,
        now: Time,
        guard: &HandshakeGuard,
        config: &Config,
        key: PublicKey,
        path: Path,
    ) {
        self.call(now, guard, config, key, path);
        self.open.entry(self.last_number).and_modify(|it| it.is_for_finder = true);
    }

    /// Sends a server's request to a gateway, in the same visit as the last if that has been answered.
    pub fn call_for_pool(
        &mut self,
        now: Time,
        guard: &HandshakeGuard,
        config: &Config,
        key: PublicKey,
        path: Path,
        frame: &[u8],
    ) {
        let can_go_on = |Open { visit, heard, pool, .. }: &Open| {
            (visit.key, visit.path.remote, pool.received) == (key, path.remote, pool.sent)
                && (1..MOST_POOL_FRAMES).contains(&pool.sent)
                && now - *heard < ROUND * 2
        };
        if let Some((&number, open)) = self.open.iter_mut().find(|it| can_go_on(it.1)) {
            open.pool.sent += 1;
            return self.send(number, frame);
        }
        self.call(now, guard, config, key, path);
        let talk = PoolTalk { opening: Some(frame.into()), sent: 1, ..PoolTalk::default() };
        self.open.entry(self.last_number).and_modify(|it| it.pool = talk);
    }

    /// A member makes its rounds only while it has a request to show.
    pub fn show_in_rounds(&mut self, request: Option<Request>) {
        self.showing = request;
    }

    /// The visit in which the server with this key was last heard, and its path.
    pub fn last_for_pool(&self, key: PublicKey) -> Option<(u8, Path)> {
        let own = self.open.iter().filter(|(_, it)| it.visit.key == key && it.pool.received > 0);
        own.max_by_key(|(_, it)| it.heard).map(|(&number, it)| (number, it.visit.path))
    }

    /// The visitor has a seat in a pool, and may have the policy.
    pub fn let_in(&mut self, visit: u8) {
        self.open.entry(visit).and_modify(|it| it.pool.is_let_in = true);
    }

    /// Tells a member, or a node that this member knows, which policy this node holds. The one that is behind then fetches it.
    pub fn compare_policies(&mut self, visit: u8, config: &Config) {
        let is_trusted = self.open.get(&visit).is_some_and(|it| it.is_known || it.pool.is_let_in);
        if let Some(own) = summary(config).filter(|_| is_trusted) {
            self.send(visit, &PolicyFrame::Have(own).encode());
        }
    }

    /// Whether a seed or a node of the directory is sending a newer policy.
    pub fn is_fetching_from_known(&self) -> bool {
        self.open.values().any(|it| it.is_known && it.fetch.is_some())
    }

    pub fn is_fetching(&self) -> bool {
        self.open.values().any(|it| it.fetch.is_some())
    }

    /// Sends a frame of the finder's, or for a pool.
    pub fn send(&mut self, visit: u8, frame: &[u8]) {
        if let Some(open) = self.open.get_mut(&visit) {
            open.send_bytes(&mut self.outbox, frame);
        }
    }

    /// Where the seeds that have names were last found.
    pub fn seed_addresses(&self) -> Vec<IpAddr> {
        self.rounds.seeds.values().flatten().map(|it| it.ip().to_canonical()).collect()
    }

    /// The highest version that another node has said, at a visit, that it holds.
    pub fn newest_told(&self) -> Option<u64> {
        self.newest_told
    }

    /// Visits a node that has called for a tunnel which this one does not have. One of the two may have an outdated
    /// directory, or none.
    pub fn call_back(
        &mut self,
        now: Time,
        guard: &HandshakeGuard,
        config: &Config,
        key: PublicKey,
        path: Path,
    ) {
        if config.may_have_directory()
            && !is_revoked(config, &key)
            && !self.is_visiting(now, key)
            && self.calls_back.allow(now)
        {
            self.call(now, guard, config, key, path);
        }
    }

    fn is_visiting(&self, now: Time, key: PublicKey) -> bool {
        self.open.values().any(|it| it.visit.key == key && !it.is_for_finder && now - it.heard < ROUND / 2)
    }

    fn call(&mut self, now: Time, guard: &HandshakeGuard, config: &Config, key: PublicKey, path: Path) {
        let call = Visit::call(guard, self.free_number(), key, path);
        self.begin(now, config, call);
    }

    /// The numbers go round, so that a late message seldom meets a new visit.
    fn free_number(&mut self) -> u8 {
        loop {
            self.last_number = self.last_number.wrapping_add(1);
            if !self.open.contains_key(&self.last_number) {
                return self.last_number;
            }
        }
    }

    /// Takes up a visit that has the last [free number](Self::free_number), and sends its handshake message.
    fn begin(&mut self, now: Time, config: &Config, (visit, message): (Visit, Vec<u8>)) {
        if self.open.len() >= if is_gateway(config) { MOST_AT_A_GATEWAY } else { MOST_VISITS } {
            let spare = self.open.iter().filter(|(_, it)| !it.is_known || now - it.heard >= ROUND);
            let Some((&number, _)) = spare.min_by_key(|(_, it)| it.heard) else { return };
            self.open.remove(&number);
        }
        let is_known =
            is_listed(config, &visit.key) || config.seeds.iter().flatten().any(|it| it.key == visit.key);
        let is_known = is_known && !is_revoked(config, &visit.key);
        self.outbox.push((message, visit.path));
        self.open.insert(
            self.last_number,
            Open {
                visit,
                heard: now,
                is_known,
                is_for_finder: false,
                pool: PoolTalk::default(),
                offer: None,
                fetch: None,
                halves: Halves::default(),
            },
        );
    }

    /// The node holds another policy, so what others have asked for is void.
    pub fn policy_changed(&mut self) {
        self.sending.clear();
    }

    /// `routed` are the other nodes that this one reaches.
    pub fn advance(&mut self, now: Time, guard: &HandshakeGuard, config: &Config, routed: &BTreeSet<NodeId>) {
        let Some(own) = summary(config) else { return };
        self.open.retain(|_, it| now - it.heard < STALLED_AFTER);
        let mut calls = self.rounds.poll(now, config, routed);
        // A member calls its gateways all the time, but perhaps at addresses that are wrong.
        calls.retain(
            |&(key, _)| if config.is_member() { self.showing.is_some() } else { !self.is_visiting(now, key) },
        );
        for (key, path) in calls.into_iter().map(|(key, address)| (key, Path::to(address, LISTENING))) {
            match self.showing.as_ref().map(Request::encode) {
                Some(frame) => self.call_for_pool(now, guard, config, key, path, &frame),
                None => self.call(now, guard, config, key, path),
            }
        }
        self.review_fetches(now, own);
        for open in self.open.values_mut() {
            if let Some(request) = open.fetch.as_mut().and_then(|it| it.poll(now)) {
                if open.fetch.as_ref().is_some_and(|it| it.may_be_too_large(now)) {
                    open.send_bytes(&mut self.outbox, &WANT_HALVES);
                }
                open.send(&mut self.outbox, request);
            }
        }
        while let Some((number, digest, index)) = self.sending.poll(now, |_| Span::ZERO) {
            let open = self.open.get_mut(&(number.0 as u8)).filter(|it| it.may_have_policy(config));
            if let Some((open, piece)) = open.zip(piece(config, digest, index)) {
                open.halves.split(piece.encode()).iter().for_each(|it| open.send_bytes(&mut self.outbox, it));
            }
        }
    }

    /// Ends the fetches that lead nowhere, and begins those that are worth it.
    fn review_fetches(&mut self, now: Time, own: PolicySummary) {
        for open in self.open.values_mut() {
            open.offer.take_if(|it| !is_worth_fetching(*it, own));
            open.fetch.take_if(|it| !it.is_wanted(own) || it.has_stalled(now));
        }
        let offers = self.open.iter().filter_map(|(&number, it)| Some((number, it.offer?, it.is_known)));
        for (number, offer, is_known) in Vec::from_iter(offers) {
            // A stranger's word must not hold up a fetch from a node that is known.
            let rivals =
                self.open.values().filter(|it| it.is_known == is_known).filter_map(|it| it.fetch.as_ref());
            let is_coming = rivals.clone().any(|it| it.offer.digest == offer.digest && !it.is_slow(now));
            if !is_coming && rivals.count() < MOST_FETCHES && self.fetches[usize::from(is_known)].allow(now) {
                self.open.entry(number).and_modify(|it| {
                    (it.offer, it.fetch) = (None, Some(Fetch::new(now, offer, Some(own.digest))))
                });
            }
        }
    }

    /// A policy that has arrived whole, still packed and unchecked.
    pub fn take_fetched(&mut self) -> Option<Fetch> {
        self.open.values_mut().find_map(|it| it.fetch.take_if(|it| it.is_whole()))
    }

    /// The messages to send, each with its path.
    pub fn take_outbox(&mut self) -> Vec<(Vec<u8>, Path)> {
        std::mem::take(&mut self.outbox)
    }

    pub fn deadline(&self) -> Time {
        let fetches = self.open.values().filter_map(|it| it.fetch.as_ref()).map(Fetch::deadline);
        fetches.fold(self.rounds.deadline().min(self.sending.deadline()), Time::min)
    }
}
