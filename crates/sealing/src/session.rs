//! The sessions with one node: which of them seals, when each ends, and what is left of them after a restart.

use std::sync::Arc;

use neap_cipher::{Awaited, Cipher, ReplayWindow};
use neap_core::{NodeId, Span, Time};
use serde::{Deserialize, Serialize};

use crate::keyring::Entry;
use crate::keys::{OpeningKey, SealingKey, Secret, SessionId};
use crate::noise::Agreed;
use crate::trust::{PublicKey, Trust};

/// No key seals for longer, as in WireGuard. It does not follow `rekey_seconds`, which may differ between the ends.
const SEALS_FOR: Span = Span::secs(180);
/// A key opens for so much longer. The other end counts from up to 10 s later, and its last packets may wait for a restart.
const OPENS_AFTER: Span = Span::secs(20);
/// A session whose static key has been withdrawn, but not revoked, seals for this long, so that the next key can take over.
const GRACE: Span = Span::secs(5);
/// At the shortest `rekey_seconds`, these still cover a packet that has waited for a restart.
const MOST_SESSIONS: usize = 12;
/// Calls that come to nothing push out only each other.
const MOST_UNCONFIRMED: usize = 2;

pub(crate) struct Session {
    /// Our static key, and theirs.
    keys: [PublicKey; 2],
    opening: Arc<OpeningKey>,
    /// One that was worn when it was handed over has none.
    sealing: Option<Arc<SealingKey>>,
    /// The other end is known to have the session.
    is_confirmed: bool,
    /// The other end's run.
    pub run: u32,
    /// When its handshake began here.
    pub born: Time,
    pub ageing_from: Time,
    seals_until: Time,
    opens_until: Time,
}

impl Session {
    /// `life` is the time within which keys that are in use are to be replaced. The caller begins that after a half to seven
    /// eighths of it, so sessions that began together are not renewed together. The callee takes over after fifteen sixteenths.
    pub fn new(agreed: Agreed, is_caller: bool, born: Time, life: Span) -> Self {
        let Agreed { pairing, sealing, opening, run } = agreed;
        let part = if is_caller { 512 + u64::from(opening.session ^ sealing.session) % 384 } else { 960 };
        Self {
            keys: pairing.keys(),
            opening: opening.into(),
            sealing: Some(sealing.into()),
            is_confirmed: is_caller,
            run,
            born,
            ageing_from: born + life * part / 1024,
            seals_until: born + SEALS_FOR,
            opens_until: born + SEALS_FOR + OPENS_AFTER,
        }
    }

    /// Its key, if that may be used.
    pub fn sealing(&self, now: Time) -> Option<&Arc<SealingKey>> {
        self.sealing.as_ref().filter(|_| self.is_confirmed && now < self.seals_until)
    }

    pub fn has_opened(&self) -> bool {
        self.opening.has_opened()
    }
}

/// The newest is first.
#[derive(Default)]
pub(crate) struct Sessions(Vec<Session>);

impl Sessions {
    /// A handshake that a relay has held up does not come ahead of a later one, which may be with the node's next run.
    pub fn add(&mut self, session: Session) {
        self.0.insert(self.0.partition_point(|it| it.born > session.born), session);
        self.confirm();
        let mut unconfirmed = 0;
        self.0.retain(|it| {
            unconfirmed += usize::from(!it.is_confirmed);
            it.is_confirmed || unconfirmed <= MOST_UNCONFIRMED
        });
        self.0.truncate(MOST_SESSIONS);
    }

    pub fn confirm(&mut self) {
        self.0.iter_mut().for_each(|it| it.is_confirmed |= it.has_opened());
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|it| now < it.opens_until);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The one that seals.
    pub fn current(&self, now: Time) -> Option<&Session> {
        self.0.iter().find(|it| it.sealing(now).is_some())
    }

    pub fn newest(&self) -> Option<&Session> {
        self.0.first()
    }

    /// The first name after `last` that no session has.
    pub fn free_id(&self, last: SessionId) -> SessionId {
        let mut ids = (1..).map(|step| last.wrapping_add(step));
        ids.find(|&id| self.0.iter().all(|it| it.opening.session != id)).expect("there are few sessions")
    }

    /// Ends those whose keys are no longer trusted, at once or after a grace. Says whether any grace has begun.
    pub fn follow(&mut self, now: Time, node: NodeId, trust: &impl Trust) -> bool {
        self.0.retain(|it| !trust.is_revoked(node, &it.keys[1]));
        let listed = if self.is_empty() { Vec::new() } else { trust.keys_of(node) };
        let is_withdrawn = |Session { keys: [ours, theirs], .. }: &Session| {
            !listed.contains(theirs) || trust.own_keys().iter().all(|it| it.public != *ours)
        };
        let mut has_begun = false;
        for session in self.0.iter_mut().filter(|it| is_withdrawn(it)) {
            has_begun |= now + GRACE * 2 < session.opens_until;
            session.ageing_from = session.ageing_from.min(now);
            session.seals_until = session.seals_until.min(now + GRACE);
            session.opens_until = session.opens_until.min(now + GRACE * 2);
        }
        has_begun
    }

    /// When the [entry](Self::entry) next changes by itself.
    pub fn deadline(&self, now: Time) -> Time {
        let current = self.current(now).into_iter().flat_map(|it| [it.ageing_from, it.seals_until]);
        let times = current.chain(self.0.iter().map(|it| it.opens_until));
        times.filter(|&it| it > now).min().unwrap_or(Time::NEVER)
    }

    pub fn entry(&self, now: Time) -> Entry {
        let current = self.current(now);
        Entry {
            door: None,
            current: current.and_then(|it| it.sealing.clone()),
            is_ageing: current.is_some_and(|it| now >= it.ageing_from),
            sealing: self.0.iter().filter_map(|it| it.sealing.clone()).collect(),
            opening: self.0.iter().map(|it| it.opening.clone()).collect(),
        }
    }

    /// These sessions seal and open nothing here from now on.
    pub fn bequeath(&self, node: NodeId) -> impl Iterator<Item = Bequeathed> {
        self.0.iter().map(move |it| {
            let (opening, Awaited { gaps, next }) = (&it.opening, it.opening.window.close());
            Bequeathed {
                node: node.0,
                keys: it.keys,
                is_aes: opening.cipher == Cipher::Aes,
                sealing: it
                    .sealing
                    .as_ref()
                    .and_then(|key| Some((key.session, key.secret.clone(), key.close()?))),
                opening: (opening.session, opening.secret.clone(), next),
                gaps: gaps.into_iter().map(|it| [it.start, it.end]).collect(),
                is_confirmed: it.is_confirmed || it.has_opened(),
                run: it.run,
                times_us: [it.born, it.ageing_from, it.seals_until, it.opens_until].map(|it| it.0),
            }
        })
    }

    /// Takes them in the order in which they were [bequeathed](Self::bequeath).
    pub fn inherit(&mut self, it: Bequeathed) {
        let (session, secret, next) = it.opening;
        let gaps = it.gaps.into_iter().map(|[start, end]| start..end).collect();
        let window = ReplayWindow::resume(&Awaited { gaps, next });
        let cipher = if it.is_aes { Cipher::Aes } else { Cipher::ChaCha };
        let [born, ageing_from, seals_until, opens_until] = it.times_us.map(Time);
        self.0.push(Session {
            keys: it.keys,
            opening: OpeningKey::new(session, cipher, secret, window).into(),
            sealing: it
                .sealing
                .map(|(session, secret, next)| SealingKey::new(session, cipher, secret, next).into()),
            is_confirmed: it.is_confirmed,
            run: it.run,
            born,
            ageing_from,
            seals_until,
            opens_until,
        });
    }
}

/// What a daemon that stops leaves for the next, so that no packet waits for a key or finds none.
/// It has secrets. It must reach no disk, and no more than one daemon, as two would use the same nonces.
#[derive(Serialize, Deserialize)]
pub struct Bequest {
    pub(crate) run: u32,
    pub(crate) sessions: Vec<Bequeathed>,
}

/// A [`Session`]. Each direction has its name, its secret and its next counter.
#[derive(Serialize, Deserialize)]
pub(crate) struct Bequeathed {
    pub node: u16,
    keys: [PublicKey; 2],
    is_aes: bool,
    sealing: Option<(SessionId, Secret, u64)>,
    opening: (SessionId, Secret, u64),
    gaps: Vec<[u64; 2]>,
    is_confirmed: bool,
    run: u32,
    times_us: [u64; 4],
}
