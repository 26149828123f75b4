//! Exchanges in virtual time, joined by a relay that sees every message and may drop it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use neap_core::{NodeId, Span, Time};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::testing::key;
use crate::{Bequest, Exchange, Keyring, Need, Needs, OwnKey, PublicKey, Refused, Sender, Trailer, Trust};

pub const ONE_WAY: Span = Span::millis(20);
pub const LIFE: Span = Span::secs(120);
const STEP: Span = Span::millis(5);

#[derive(Clone, Default)]
pub struct Directory {
    pub own: Vec<Arc<OwnKey>>,
    pub keys: BTreeMap<NodeId, Vec<PublicKey>>,
    pub revoked: BTreeSet<PublicKey>,
}

impl Trust for Directory {
    fn own_keys(&self) -> &[Arc<OwnKey>] {
        &self.own
    }

    fn keys_of(&self, node: NodeId) -> Vec<PublicKey> {
        self.keys.get(&node).into_iter().flatten().copied().filter(|it| !self.revoked.contains(it)).collect()
    }

    fn is_revoked(&self, _: NodeId, key: &PublicKey) -> bool {
        self.revoked.contains(key)
    }
}

pub struct End {
    pub exchange: Exchange,
    pub keyring: Arc<Keyring>,
    pub directory: Directory,
    /// Its wall clock is so far ahead of the rig's.
    pub clock_ahead: Span,
    /// The pieces of work that it has done.
    pub work: usize,
}

#[derive(Clone)]
pub struct Message {
    pub from: u16,
    pub to: u16,
    pub bytes: Vec<u8>,
}

/// A sealed packet, whose payload was [`PAYLOAD`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Packet {
    pub from: u16,
    pub to: u16,
    pub payload: [u8; 16],
    pub trailer: Trailer,
}

pub const PAYLOAD: [u8; 16] = *b"a secret message";
pub const HEADER: &[u8] = b"header";

pub struct Rig {
    pub now: Time,
    pub rng: ChaCha8Rng,
    pub life: Span,
    ends: BTreeMap<u16, End>,
    under_way: Vec<(Time, Message)>,
    /// All that the relay has been given.
    pub seen: Vec<Message>,
    pub drops: Box<dyn FnMut(&Message) -> bool>,
}

impl Rig {
    /// Nodes `1..=nodes`, which all require sealing.
    pub fn new(nodes: u16, seed: u64) -> Self {
        let mut rig = Self {
            now: Time(0) + Span::secs(1000),
            rng: ChaCha8Rng::seed_from_u64(seed),
            life: LIFE,
            ends: BTreeMap::new(),
            under_way: Vec::new(),
            seen: Vec::new(),
            drops: Box::new(|_| false),
        };
        let keys = BTreeMap::from_iter((1..=nodes).map(NodeId).map(|it| (it, vec![key(it).public])));
        for node in 1..=nodes {
            rig.start(
                node,
                Directory { own: vec![key(NodeId(node))], keys: keys.clone(), revoked: [].into() },
                None,
            );
        }
        rig
    }

    pub fn end(&mut self, node: u16) -> &mut End {
        self.ends.get_mut(&node).unwrap()
    }

    fn start(&mut self, node: u16, directory: Directory, bequest: Option<Bequest>) {
        let mut exchange = Exchange::new(NodeId(node), self.rng.random(), || {});
        bequest.into_iter().for_each(|it| exchange.inherit(self.now, it));
        exchange.set_needs(Needs { own: Need::Required, ..Needs::default() });
        let (clock_ahead, work) =
            self.ends.get(&node).map_or((Span::ZERO, 0), |it| (it.clock_ahead, it.work));
        let keyring = exchange.take_keyring().unwrap();
        self.ends.insert(node, End { exchange, keyring, directory, clock_ahead, work });
        self.edit(node, |_| {});
    }

    pub fn crash(&mut self, node: u16) {
        let directory = self.end(node).directory.clone();
        self.start(node, directory, None);
    }

    pub fn restart(&mut self, node: u16) {
        let (directory, bequest) = (self.end(node).directory.clone(), self.end(node).exchange.bequeath());
        let text = serde_json::to_string(&bequest).unwrap();
        self.start(node, directory, Some(serde_json::from_str(&text).unwrap()));
    }

    /// Changes what a node trusts.
    pub fn edit(&mut self, node: u16, change: impl FnOnce(&mut Directory)) {
        let (now, life) = (self.now, self.life);
        let End { exchange, keyring, directory, .. } = self.end(node);
        change(directory);
        exchange.follow(now, directory, directory.keys.keys().copied().collect(), life);
        exchange.take_keyring().into_iter().for_each(|it| *keyring = it);
    }

    /// Gives a node a message at once.
    pub fn post(&mut self, Message { from, to, bytes }: &Message) {
        self.end(*to).keyring.post(NodeId(*from), bytes);
    }

    pub fn run_for(&mut self, span: Span) {
        let end = self.now + span;
        while self.now < end {
            let now = self.now;
            for (_, message) in Vec::from_iter(self.under_way.extract_if(.., |it| it.0 <= now)) {
                self.post(&message);
            }
            for (&from, End { exchange, keyring, directory, clock_ahead, work }) in &mut self.ends {
                loop {
                    for piece in exchange.advance((now, (now + *clock_ahead).0), directory, |_| ONE_WAY * 2) {
                        exchange.finish(now, piece.run());
                        *work += 1;
                    }
                    if exchange.deadline() > now {
                        break;
                    }
                }
                exchange.take_keyring().into_iter().for_each(|it| *keyring = it);
                for outgoing in exchange.take_outgoing() {
                    let message = Message { from, to: outgoing.dest.0, bytes: outgoing.bytes };
                    self.seen.push(message.clone());
                    self.under_way.extend((!(self.drops)(&message)).then_some((now + ONE_WAY, message)));
                }
            }
            self.now = now + STEP;
        }
    }

    /// Gives nothing if the packet has to wait.
    pub fn seal(&mut self, from: u16, to: u16) -> Option<Packet> {
        let Sender::Sealed(key) = self.end(from).keyring.sender(NodeId(to)) else { return None };
        let mut payload = PAYLOAD;
        let trailer = key.seal(HEADER, &mut payload);
        Some(Packet { from, to, payload, trailer })
    }

    pub fn open(&mut self, Packet { from, to, mut payload, trailer }: Packet) -> Result<(), Refused> {
        self.end(to).keyring.open(NodeId(from), HEADER, &mut payload, &trailer)?;
        assert_eq!(payload, PAYLOAD);
        Ok(())
    }

    pub fn delivers(&mut self, from: u16, to: u16) -> bool {
        self.seal(from, to).is_some_and(|it| self.open(it).is_ok())
    }

    /// Sends packets until one is delivered, and says how long that took.
    #[track_caller]
    pub fn connect(&mut self, from: u16, to: u16) -> Span {
        let began = self.now;
        while !self.delivers(from, to) {
            assert!(self.now - began < Span::secs(10), "nothing from {from} reaches {to}");
            self.run_for(STEP);
        }
        self.now - began
    }

    /// Has the two nodes exchange packets for so long, and fails if one waits or is refused.
    #[track_caller]
    pub fn flow(&mut self, (a, b): (u16, u16), span: Span) {
        let end = self.now + span;
        while self.now < end {
            let packets = [self.seal(a, b), self.seal(b, a)].map(|it| it.expect("it has a key"));
            self.run_for(ONE_WAY);
            packets.into_iter().for_each(|it| self.open(it).unwrap());
        }
    }

    /// Two nodes, of which the first has called the second a while ago.
    pub fn connected() -> Self {
        let mut rig = Self::new(2, 0);
        rig.connect(1, 2);
        rig.run_for(Span::secs(5));
        rig
    }
}
