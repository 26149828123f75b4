//! Makes and renews this node's sessions, and keeps the [`Keyring`] in step with them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use neap_cipher::has_aes;
use neap_core::{NodeId, Span, Time};

use crate::desk::{Counts, Desk, Flags, Letter, News};
use crate::door::Door;
use crate::keyring::{Keyring, Needs};
use crate::noise::{Done, Work};
use crate::peer::{Outgoing, Peer, Shared};
use crate::session::Bequest;
use crate::trust::Trust;

/// News of one kind from one node is taken at most this often.
const NEWS_EVERY: Span = Span::millis(100);
/// So many nodes are seen to in a turn. Each may take a key exchange for its door, so that is up to 2 ms.
const MOST_IN_A_TURN: usize = 32;
/// So many pieces of work may be out at once. A tunnel's handshake that comes behind them waits for about 20 ms.
const MOST_AT_WORK: usize = 96;

/// After a call of ours has been answered, hints start no other for this long for each node of the directory. So a relay that
/// forges packets in all their names causes 25 handshakes a second. No true hint is missed, as the node has that session.
const HINT_REST: Span = Span::millis(40);
/// The least outlasts the packets that were under way, and the most ends while the session still seals.
const LEAST_REST: Span = Span::secs(4);
const MOST_REST: Span = Span::secs(160);

/// What there is between this node and another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Summary {
    /// Nothing has needed a session lately.
    Idle,
    /// There is no key, and the node has lately been called in vain.
    Unanswered,
    Agreed {
        since: Time,
    },
}

/// It is driven in turns: [`finish`](Self::finish) any work, [`advance`](Self::advance), publish the
/// [keyring](Self::take_keyring), and only then send what is [outgoing](Self::take_outgoing).
pub struct Exchange {
    me: NodeId,
    keyring: Keyring,
    is_published: bool,
    shared: Shared,
    listed: BTreeSet<NodeId>,
    /// Each with its place in `agenda`, and its news. One stays for as long as it has a door, so the directory bounds them.
    peers: BTreeMap<NodeId, (Peer, Time, Flags)>,
    agenda: BTreeSet<(Time, NodeId)>,
    /// The flags that are raised, and when each is to be lowered.
    raised: VecDeque<(Time, NodeId, News)>,
    at_work: usize,
    random: u16,
}

impl Exchange {
    /// `random` must differ from run to run. `wake` is called by forwarding threads, and is to cause a turn.
    pub fn new(me: NodeId, random: u64, wake: impl Fn() + Send + Sync + 'static) -> Self {
        let desk = Arc::new(Desk::new(Box::new(wake)));
        let (run, outgoing) = (random as u32, Vec::new());
        Self {
            me,
            keyring: Keyring { entries: HashMap::default(), needs: Needs::default(), desk },
            is_published: false,
            shared: Shared {
                run,
                has_aes: has_aes(),
                life: Span::ZERO,
                hint_rest: Span::ZERO,
                wall_us: 0,
                lateness: Span::ZERO,
                outgoing,
                handshakes: 0,
            },
            listed: BTreeSet::new(),
            peers: BTreeMap::new(),
            agenda: BTreeSet::new(),
            raised: VecDeque::new(),
            at_work: 0,
            random: (random >> 32) as u16,
        }
    }

    /// Takes over from the last run. Call [`follow`](Self::follow) next.
    pub fn inherit(&mut self, now: Time, Bequest { run, sessions }: Bequest) {
        self.shared.run = run;
        for session in sessions {
            self.schedule(NodeId(session.node), now).0.sessions.inherit(session);
        }
    }

    /// Leaves the sessions to the next run. This one can use none of them from now on.
    pub fn bequeath(&self) -> Bequest {
        let sessions = self.peers.iter().flat_map(|(&node, (peer, ..))| peer.sessions.bequeath(node));
        Bequest { run: self.shared.run, sessions: sessions.collect() }
    }

    /// Other nodes learn from a change of this number that their sessions with this one are lost.
    pub fn run(&self) -> u32 {
        self.shared.run
    }

    /// Call this at the start, and whenever the `trust` has changed. `listed` are the nodes for which that has keys, and keys
    /// that are in use are replaced within `life`.
    pub fn follow(&mut self, now: Time, trust: &impl Trust, mut listed: BTreeSet<NodeId>, life: Span) {
        self.shared.life = life;
        listed.remove(&self.me);
        listed.symmetric_difference(&self.listed).for_each(|&node| self.keyring.desk.toggle(node));
        self.shared.hint_rest = (HINT_REST * listed.len() as u64).clamp(LEAST_REST, MOST_REST);
        self.listed = listed;
        for node in Vec::from_iter(self.peers.keys().copied()) {
            self.schedule(node, now).0.follow(now, trust);
            self.update_entry(now, node);
        }
        for (node, message) in self.keyring.desk.take_early() {
            match trust.keys_of(node).is_empty() {
                true => self.keyring.desk.keep_early(node, &message),
                false => self.keyring.post(node, &message),
            }
        }
    }

    pub fn set_needs(&mut self, needs: Needs) {
        self.is_published &= needs == self.keyring.needs;
        self.keyring.needs = needs;
    }

    /// Says how much longer than usual anything may take, as the host is short of processor time. Calls are repeated so much
    /// later, since repeats would only add to the work that their answers wait behind.
    pub fn set_lateness(&mut self, lateness: Span) {
        self.shared.lateness = lateness;
    }

    /// Takes the run that a node's record names. Nothing vouches for that, so the session in use goes on meanwhile.
    pub fn hear_of_run(&mut self, now: Time, node: NodeId, run: u32) {
        let current = self.peers.get(&node).and_then(|(peer, ..)| peer.sessions.current(now));
        if current.is_some_and(|it| it.run != run) {
            self.schedule(node, now).0.want(now);
        }
    }

    /// The nodes for which over so many packets have been sealed since this was last asked.
    pub fn busy(&mut self, now: Time, packets: u64) -> Vec<NodeId> {
        let is_busy =
            |(&node, (peer, ..)): (_, &mut (Peer, _, _))| (peer.count_sealed(now) > packets).then_some(node);
        self.peers.iter_mut().filter_map(is_busy).collect()
    }

    /// Sees to a key for the node, as if a packet had asked for one.
    pub fn prepare(&self, node: NodeId) {
        self.keyring.desk.raise(node, News::Demand);
    }

    /// Has the node seen to by then.
    fn schedule(&mut self, node: NodeId, at: Time) -> &mut (Peer, Time, Flags) {
        let new = || (Peer::new(node, self.random.wrapping_add(node.0)), Time::NEVER, Flags::default());
        let known = self.peers.entry(node).or_insert_with(new);
        if at < known.1 {
            self.agenda.remove(&(std::mem::replace(&mut known.1, at), node));
            self.agenda.insert((at, node));
        }
        known
    }

    fn update_entry(&mut self, now: Time, node: NodeId) {
        let entry = self.peers[&node].0.entry(now);
        if !self.keyring.entries.get(&node).is_some_and(|it| it.is_like(&entry)) {
            self.keyring.entries.insert(node, entry.into());
            self.is_published = false;
        }
    }

    pub fn finish(&mut self, now: Time, Done { node, outcome }: Done) {
        self.at_work -= 1;
        self.keyring.desk.forged.fetch_add(outcome.is_none().into(), Relaxed);
        if let Some((peer, ..)) = self.peers.get_mut(&node) {
            peer.finish(now, outcome, &mut self.shared);
            self.update_entry(now, node);
            self.schedule(node, now);
        }
    }

    /// Sees to the nodes that have waited longest, and gives their key exchanges. `wall_us` only orders this node's calls, and
    /// need not be right. `round_trip` says how long a node should take to answer.
    pub fn advance(
        &mut self,
        (now, wall_us): (Time, u64),
        trust: &impl Trust,
        round_trip: impl Fn(NodeId) -> Span,
    ) -> Vec<Work> {
        self.shared.wall_us = wall_us;
        self.take_news(now);
        let mut work = Vec::new();
        for _ in 0..MOST_IN_A_TURN {
            let Some(&(at, node)) = self.agenda.first().filter(|_| self.at_work < MOST_AT_WORK) else {
                break;
            };
            if at > now {
                break;
            }
            self.agenda.pop_first();
            work.extend(self.tend(now, node, trust, round_trip(node)));
        }
        work
    }

    fn take_news(&mut self, now: Time) {
        while let Some((_, node, news)) = self.raised.pop_front_if(|(until, ..)| now >= *until) {
            self.keyring.desk.lower(node, news);
            // A message or a first packet may have come while its flag was raised.
            self.schedule(node, now);
        }
        for (node, news) in self.keyring.desk.take_news() {
            self.raised.push_back((now + NEWS_EVERY, node, news));
            self.schedule(node, now).2.0 |= news as u8;
        }
    }

    fn tend(&mut self, now: Time, node: NodeId, trust: &impl Trust, round_trip: Span) -> Option<Work> {
        let (peer, at, flags) = self.peers.get_mut(&node)?;
        *at = Time::NEVER;
        peer.take_news(now, std::mem::take(flags), &mut self.shared);
        let unchecked = self.keyring.desk.take_unchecked(node);
        if peer.door.is_none() && (peer.is_wanted() || !unchecked.is_empty()) {
            peer.door = Door::new(self.me, node, trust).map(Arc::new);
        }
        let has_door = peer.door.is_some();
        if let Some(message) = unchecked.last().filter(|_| !has_door) {
            self.keyring.desk.keep_early(node, message);
        }
        if !has_door && !peer.is_at_work && peer.sessions.is_empty() {
            self.peers.remove(&node);
            self.is_published &= self.keyring.entries.remove(&node).is_none();
            return None;
        }
        self.update_entry(now, node);
        unchecked.into_iter().filter(|_| has_door).for_each(|message| self.keyring.post(node, &message));
        let (peer, ..) = self.peers.get_mut(&node)?;
        let task = peer.poll(now, round_trip, &mut self.shared);
        peer.is_at_work |= task.is_some();
        self.at_work += usize::from(task.is_some());
        let deadline = peer.deadline(now, round_trip);
        self.schedule(node, deadline);
        task.map(|task| Work { ends: [self.me, node], task })
    }

    /// When the next turn is needed, unless `wake` is called or work comes back before. It may lie in the past.
    ///
    /// Turns must also come several times a second, as they do for a node's hellos. Flags are lowered in those.
    pub fn deadline(&self) -> Time {
        self.agenda.first().filter(|_| self.at_work < MOST_AT_WORK).map_or(Time::NEVER, |it| it.0)
    }

    /// The keyring, if it has changed.
    pub fn take_keyring(&mut self) -> Option<Arc<Keyring>> {
        (!std::mem::replace(&mut self.is_published, true)).then(|| self.keyring.clone().into())
    }

    pub fn take_outgoing(&mut self) -> Vec<Outgoing> {
        std::mem::take(&mut self.shared.outgoing)
    }

    /// Leaves them for a forwarding thread to [take](Keyring::take_letters).
    pub fn send(&self, letters: Vec<Letter>) {
        self.keyring.desk.send(letters);
    }

    pub fn summary(&self, now: Time, node: NodeId) -> Summary {
        let Some((peer, ..)) = self.peers.get(&node) else { return Summary::Idle };
        match peer.sessions.current(now) {
            Some(session) => Summary::Agreed { since: session.born },
            None if now < peer.unanswered_until => Summary::Unanswered,
            None => Summary::Idle,
        }
    }

    /// The nodes that are not [idle](Summary::Idle).
    pub fn summaries(&self, now: Time) -> impl Iterator<Item = (NodeId, Summary)> {
        self.peers.keys().map(move |&node| (node, self.summary(now, node))).filter(|it| it.1 != Summary::Idle)
    }

    pub fn counts(&self) -> Counts {
        Counts { handshakes: self.shared.handshakes, forged: self.keyring.desk.forged.load(Relaxed) }
    }

    #[cfg(test)]
    pub(crate) fn lack_aes(&mut self) {
        self.shared.has_aes = false;
    }
}
