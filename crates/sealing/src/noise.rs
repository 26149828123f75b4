//! The key exchanges of a handshake, which are too slow for the control thread.
//!
//! The pattern is Noise's IK, as in the tunnels. The protocol's name and the prologue go into every key, so no message of
//! this handshake is valid in a tunnel's or a visit's, nor the other way round, though the static keys are the same.

use std::sync::Arc;

use neap_cipher::{Cipher, ReplayWindow, Wiped};
use neap_core::NodeId;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, RingResolver};
use snow::types::{Dh, Hash, Random};
use snow::{Builder, HandshakeState};
use x25519_dalek::StaticSecret;

use crate::door::Pairing;
use crate::keys::{OpeningKey, SealingKey, Secret};
use crate::message::{Handshake, Kind, Terms};
use crate::trust::PublicKey;

const PROTOCOL: &str = "Noise_IK_25519_ChaChaPoly_SHA256";
const PROLOGUE: &[u8] = b"Neap end to end 1";

/// The library's own X25519 would leave private keys in freed memory. This one wipes them. It also takes from the pairing what
/// follows from the static keys alone, which is a quarter of a handshake's work.
struct X25519 {
    secret: StaticSecret,
    public: PublicKey,
    pairing: Arc<Pairing>,
}

impl Dh for X25519 {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    /// The library sets only the static key, and generates the other.
    fn set(&mut self, _: &[u8]) {
        (self.secret, self.public) = (self.pairing.ours.secret.clone(), self.pairing.ours.public);
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), snow::Error> {
        let mut secret = Secret::default();
        random.try_fill_bytes(&mut *secret)?;
        self.secret = (*secret).into();
        self.public = x25519_dalek::PublicKey::from(&self.secret).to_bytes();
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public
    }

    fn privkey(&self) -> &[u8] {
        self.secret.as_bytes()
    }

    fn dh(&self, public: &[u8], out: &mut [u8]) -> Result<(), snow::Error> {
        let theirs = *public.first_chunk().ok_or(snow::Error::Dh)?;
        let fresh = ([self.public, theirs] != self.pairing.keys())
            .then(|| self.secret.diffie_hellman(&theirs.into()));
        let shared = fresh.as_ref().unwrap_or(&self.pairing.shared);
        out[..32].copy_from_slice(shared.as_bytes());
        shared.was_contributory().then_some(()).ok_or(snow::Error::Dh)
    }
}

struct Primitives(Arc<Pairing>);

impl CryptoResolver for Primitives {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        RingResolver.resolve_rng()
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(X25519 { secret: [0; 32].into(), public: [0; 32], pairing: self.0.clone() }))
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn snow::types::Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}

/// One end's state between two messages.
pub(crate) struct Noise {
    pub pairing: Arc<Pairing>,
    ours: Terms,
    state: Box<Wiped<HandshakeState>>,
}

/// What comes of a handshake.
pub(crate) struct Agreed {
    pub pairing: Arc<Pairing>,
    pub sealing: SealingKey,
    pub opening: OpeningKey,
    /// The other end's.
    pub run: u32,
}

impl Noise {
    /// `first` is the kind of message that this end sends.
    fn new(
        first: Kind,
        [me, node]: [NodeId; 2],
        stamp: u64,
        pairing: Arc<Pairing>,
        ours: Terms,
    ) -> Option<Self> {
        let [caller, callee] = if first == Kind::Call { [me, node] } else { [node, me] };
        let prologue =
            [PROLOGUE, &caller.0.to_be_bytes(), &callee.0.to_be_bytes(), &stamp.to_be_bytes()].concat();
        let builder = Builder::with_resolver(PROTOCOL.parse().ok()?, Box::new(Primitives(pairing.clone())));
        let builder =
            builder.prologue(&prologue).ok()?.local_private_key(pairing.ours.secret.as_bytes()).ok()?;
        let state = match first {
            Kind::Call => builder.remote_public_key(&pairing.theirs).ok()?.build_initiator(),
            _ => builder.build_responder(),
        };
        Some(Self { state: Box::new(Wiped::new(state.ok()?)), pairing, ours })
    }

    fn write(&mut self, kind: Kind, stamp: u64, attempt: u8) -> Option<Handshake> {
        let mut noise = vec![0; kind.noise()];
        self.state.write_message(&self.ours.encode(), &mut noise).ok()?;
        Some(Handshake { kind, stamp, attempt, noise })
    }

    fn read(&mut self, message: &Handshake) -> Option<Terms> {
        let mut terms = [0; Terms::SIZE];
        self.state.read_message(&message.noise, &mut terms).ok()?;
        // Noise shows that the sender has the key that it names. Only this shows that it is the node's key.
        (self.state.get_remote_static()? == self.pairing.theirs).then(|| Terms::decode(terms))
    }

    fn finish(mut self, theirs: Terms) -> Agreed {
        let (callers, callees) = self.state.dangerously_get_raw_split();
        let [outbound, inbound] =
            if self.state.is_initiator() { [callers, callees] } else { [callees, callers] }.map(Secret::new);
        let cipher = if self.ours.has_aes && theirs.has_aes { Cipher::Aes } else { Cipher::ChaCha };
        Agreed {
            sealing: SealingKey::new(theirs.session, cipher, outbound, 0),
            opening: OpeningKey::new(self.ours.session, cipher, inbound, ReplayWindow::default()),
            pairing: self.pairing,
            run: theirs.run,
        }
    }
}

pub(crate) enum Task {
    /// Makes a call for each pairing, as the caller cannot know which of its keys the callee has.
    Call {
        stamp: u64,
        pairings: Vec<Arc<Pairing>>,
        terms: Terms,
    },
    Answer {
        pairing: Arc<Pairing>,
        call: Handshake,
        terms: Terms,
    },
    Finish {
        noise: Noise,
        answer: Handshake,
    },
}

pub(crate) enum Outcome {
    Called(Vec<(Noise, Handshake)>),
    Answered(Box<Agreed>, Handshake),
    /// With the attempt that was answered.
    Finished(Box<Agreed>, u8),
}

pub struct Work {
    /// This node, and the other.
    pub(crate) ends: [NodeId; 2],
    pub(crate) task: Task,
}

/// The result of [`Work`], for [`Exchange::finish`](crate::Exchange::finish).
pub struct Done {
    pub(crate) node: NodeId,
    /// There is none if the other node's message was not authentic.
    pub(crate) outcome: Option<Outcome>,
}

impl Work {
    /// Takes 0.1 to 0.3 ms. Any thread may call it, and pieces of work may run together or in any order.
    pub fn run(self) -> Done {
        Done { node: self.ends[1], outcome: self.outcome() }
    }

    fn outcome(self) -> Option<Outcome> {
        match self.task {
            Task::Call { stamp, pairings, terms } => {
                let call = |pairing| {
                    let mut noise = Noise::new(Kind::Call, self.ends, stamp, pairing, terms)?;
                    noise.write(Kind::Call, stamp, 0).map(|call| (noise, call))
                };
                Some(Outcome::Called(pairings.into_iter().filter_map(call).collect()))
            }
            Task::Answer { pairing, call, terms } => {
                let mut noise = Noise::new(Kind::Answer, self.ends, call.stamp, pairing, terms)?;
                let theirs = noise.read(&call)?;
                let answer = noise.write(Kind::Answer, call.stamp, call.attempt)?;
                Some(Outcome::Answered(noise.finish(theirs).into(), answer))
            }
            Task::Finish { mut noise, answer } => {
                let theirs = noise.read(&answer)?;
                Some(Outcome::Finished(noise.finish(theirs).into(), answer.attempt))
            }
        }
    }
}
