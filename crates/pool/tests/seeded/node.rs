//! A listed node: its roll and desk, its disk and its clock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jiff::Timestamp;
use neap_api::control::errand::Errand;
use neap_api::control::pools::Attendance;
use neap_config::keys::PublicKey;
use neap_core::{NodeId, Span, Time};
use neap_pool::{Desk, Gate, MEMBERS_CALL_WITHIN, Question, Reply, Request, Roll, SavedRow, Seat};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{GONE_AFTER, KEYS, Message, NODES, POLICIES, POOLS};

const COUNT_EVERY: Span = Span::millis(500);

struct Daemon {
    roll: Roll,
    desk: Desk,
    counted: Time,
    /// The process of each server that has called last.
    callers: BTreeMap<PublicKey, u32>,
    remembered: u64,
    /// The write that is under way: its rows, their revision, and when it ends.
    writing: Option<(Vec<SavedRow>, u64, Time)>,
}

#[derive(Default)]
pub struct Node {
    number: usize,
    run: u32,
    daemon: Option<Daemon>,
    disk: Vec<SavedRow>,
    /// The rows and the policy's version at an earlier start.
    backup: (Vec<SavedRow>, usize),
    pub version: usize,
    pub side: u8,
    pub clock_s: i64,
    pub is_paused: bool,
    pub is_disk_full: bool,
    /// It crashes before its next step.
    pub is_doomed: bool,
}

impl Node {
    pub fn new(number: usize, now: Time) -> Self {
        let mut node = Self { number, version: 1, backup: (Vec::new(), 1), ..Self::default() };
        node.start(now, 0);
        node
    }

    pub fn is_awake(&self) -> bool {
        self.daemon.is_some() && !self.is_paused
    }

    fn awake(&mut self) -> Option<&mut Daemon> {
        self.daemon.as_mut().filter(|_| !self.is_paused)
    }

    /// Starts it unless it runs: with its own disk for 0, an old one for 1, and an empty one for 2.
    pub fn start(&mut self, now: Time, disk: u8) {
        if self.daemon.is_some() && !self.is_doomed {
            return;
        }
        let own = (std::mem::take(&mut self.disk), self.version);
        (self.disk, self.version) = match disk {
            0 => own,
            1 => std::mem::replace(&mut self.backup, own),
            _ => (Vec::new(), 1),
        };
        let roll = Roll::new(NodeId(self.number as u16 + 1), POLICIES[self.version - 1].clone(), &self.disk);
        self.daemon = Some(Daemon {
            roll,
            desk: Desk::default(),
            callers: BTreeMap::new(),
            counted: now,
            remembered: 0,
            writing: None,
        });
        (self.run, self.is_doomed, self.is_paused) = (self.run + 1, false, false);
    }

    pub fn follow(&mut self, version: usize) {
        if version > self.version {
            self.version = version;
            self.daemon.iter_mut().for_each(|it| it.roll.follow(POLICIES[version - 1].clone()));
        }
    }

    /// Its side, its policy and its rows: `x` has left, `-` is gone, and `?` is unsure.
    pub fn describe(&self) -> String {
        let Some(Daemon { roll, desk, .. }) = self.daemon.as_ref().filter(|_| !self.is_paused) else {
            return if self.daemon.is_some() { "paused" } else { "down" }.into();
        };
        let pages = POOLS.map(|(pool, _)| desk.page(roll, pool, NodeId(0), None));
        let rows = pages.iter().flat_map(|page| {
            page.rows.iter().map(|&Attendance(id, generation, silent_ms, has_left)| {
                let marks = [
                    (has_left, 'x'),
                    (silent_ms * 1000 >= GONE_AFTER.0, '-'),
                    (page.unsure.contains(&id), '?'),
                ];
                format!(
                    " {id}.{}{}",
                    generation % 997,
                    String::from_iter(marks.iter().filter(|it| it.0).map(|it| it.1))
                )
            })
        });
        format!("s{} v{}{}", self.side, self.version, String::from_iter(rows))
    }

    pub fn members(&self) -> impl Iterator<Item = &Arc<Seat>> {
        self.daemon.iter().flat_map(|it| it.roll.members())
    }

    pub fn guests(&self) -> Vec<Arc<Seat>> {
        let awake = self.daemon.iter().filter(|_| !self.is_paused);
        awake.flat_map(|it| it.roll.guests(|_| false)).cloned().collect()
    }

    /// Gives the reply if it comes at once.
    pub fn hear(&mut self, now: Time, process: u32, request: Request) -> Option<Reply> {
        let Daemon { roll, desk, callers, .. } = self.awake()?;
        callers.insert(request.pass().key, process);
        desk.hear(now, roll, request.pass().key, request).err().map(Reply::Refused)
    }

    pub fn answer(&self, errand: &Errand) -> Vec<u8> {
        let Daemon { roll, desk, .. } = self.daemon.as_ref().unwrap();
        let answer = match errand {
            Errand::Roll { pool, from, since } => {
                serde_json::to_vec(&desk.page(roll, pool, NodeId(*from), *since))
            }
            Errand::Names { names } => serde_json::to_vec(&desk.names_in_use(roll, names)),
            Errand::Seats { ids } => serde_json::to_vec(&roll.seats_of(ids)),
            _ => unreachable!(),
        };
        answer.unwrap()
    }

    pub fn hear_answer(&mut self, now: Time, run: u32, question: Question, answer: Option<Vec<u8>>) {
        let answer = answer.filter(|_| !self.is_paused);
        if let Some(Daemon { roll, desk, .. }) = self.daemon.as_mut().filter(|_| run == self.run) {
            desk.hear_answer(now, roll, question, answer.as_deref());
        }
    }

    /// The `members` have routes here.
    pub fn step(
        &mut self,
        now: Time,
        routed: &BTreeSet<NodeId>,
        members: &[Arc<Seat>],
        rng: &mut ChaCha8Rng,
    ) -> Vec<Message> {
        let crashed = self.daemon.take_if(|_| self.is_doomed);
        if let Some((rows, ..)) = crashed.and_then(|it| it.writing).filter(|_| rng.random()) {
            self.disk = rows;
        }
        let Some(it) = self.daemon.as_mut().filter(|_| !self.is_paused) else { return Vec::new() };
        let elapsed = now - it.counted;
        if elapsed > MEMBERS_CALL_WITHIN {
            it.desk.doubt(now, &mut it.roll);
        }
        let is_count = elapsed >= COUNT_EVERY;
        if is_count {
            it.roll.age(elapsed.min(COUNT_EVERY * 2));
            it.counted = now;
        }
        members.iter().for_each(|seat| _ = it.roll.hear(seat));
        if let Some((rows, revision, _)) = it.writing.take_if(|it| now >= it.2) {
            it.desk.saved(&mut it.roll, revision, !self.is_disk_full);
            self.disk = if self.is_disk_full { std::mem::take(&mut self.disk) } else { rows };
        }
        let mut messages = Vec::new();
        if is_count || now >= it.desk.deadline() {
            let wall =
                Timestamp::from_millisecond(1_800_000_000_000 + self.clock_s * 1000 + (now.0 / 1000) as i64);
            let is_neighbour = |node: NodeId| usize::from(node.0) <= NODES;
            let gate =
                Gate { key: &KEYS[self.number], wall: wall.unwrap(), routed, is_neighbour: &is_neighbour };
            let questions = it.desk.advance(now, &gate, &mut it.roll).into_iter();
            messages.extend(questions.map(|question| Message::Question((self.number, self.run), question)));
        }
        if it.writing.is_none() && (it.desk.awaits_disk() || is_count && it.roll.revision() != it.remembered)
        {
            it.remembered = it.roll.revision();
            it.writing = Some((it.roll.save(), it.remembered, now + Span::millis(rng.random_range(0..300))));
        }
        let reply = |(request, reply): (Request, _)| {
            let key = request.pass().key;
            Message::Reply { node: self.number, caller: (key, it.callers[&key]), reply }
        };
        messages.extend(it.desk.take_replies(&mut it.roll).into_iter().map(reply));
        messages
    }
}
