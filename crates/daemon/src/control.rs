//! The control thread: the caller's side of the contract in [`Node`]. It decides nothing.

use std::collections::BTreeMap;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use jiff::Timestamp;
use neap_api::control::Answer;
use neap_core::Time;
use neap_history::{Archive, Writer};
use neap_node::saved::Saved;
use neap_node::{Asker, ClientId, Input, Node, Now, Output, SeatEnd, Start};
use neap_plane::{Plane, Unsent};
use neap_relay::Director;
use neap_sys as sys;

use crate::change_log::ChangeLog;
use crate::inbox::{Command, Inbox, Inputs};
use crate::keeper::{Inheritance, Notes};
use crate::kernel::Kernel;
use crate::key_workers::KeyWorkers;
use crate::reading_lag::{ReadingLag, TOLERATED};
use crate::recall::{HistoryReader, ReplyTo};
use crate::state::Store;

/// Between looks at whether forwarding has caught up. The pause grows, since each look takes time from a host that lacks it.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(16);
/// So many pieces of key work take a few milliseconds, and answer the calls of 32 neighbours.
const FIRST_KEY_WORK: usize = 64;
/// How long a daemon that has said goodbye waits for its disk. Packets wait meanwhile.
const LAST_WRITE: Duration = Duration::from_millis(200);

/// Where the node's inputs come from, and its outputs go.
pub struct Channels {
    pub inbox: Arc<Inbox>,
    pub plane: Arc<Plane>,
    pub kernel: Arc<Kernel>,
    pub store: Arc<Store>,
    pub history: Arc<Archive>,
    pub change_log: Option<ChangeLog>,
    pub notes: Arc<Notes>,
    pub relay: Director,
}

pub struct ControlThread {
    node: Node,
    io: Channels,
    history_writer: Writer,
    history_reader: HistoryReader,
    key_workers: Arc<KeyWorkers>,
    /// The requests that the node has yet to answer.
    clients: BTreeMap<ClientId, SyncSender<Answer>>,
    last_client: ClientId,
    has_exited: bool,
    seat_end: Option<SeatEnd>,
    lag: ReadingLag,
}

fn clocks() -> Now {
    Now {
        time: sys::now(),
        wall: Timestamp::UNIX_EPOCH.checked_add(sys::unix_time()).unwrap_or(Timestamp::MAX),
    }
}

impl ControlThread {
    /// Also gives the packets that the last run could not send.
    pub fn new(
        io: Channels,
        saved: Saved,
        inheritance: Option<Inheritance>,
    ) -> anyhow::Result<(Self, Option<Unsent>)> {
        let store = io.store.clone();
        let history_writer = io.history.clone().writer(move |node| store.name(node))?;
        let history_reader = HistoryReader::start(io.history.clone(), io.inbox.clone())?;
        let key_workers = KeyWorkers::start(io.inbox.clone())?;
        let notes = io.notes.clone();
        // The file is in memory, so this waits for no disk.
        let mirror = move |offset, bytes: &[u8]| drop(notes.connections.write_all_at(bytes, offset));
        io.plane.traffic.connections.mirror_to(mirror);
        let start = Start {
            host: io.kernel.take_host().expect("the kernel thread begins with a look at the host"),
            facts: io.kernel.take_facts().unwrap_or_default(),
            plane: io.plane.clone(),
            device: io.kernel.device,
            seed: getrandom::u64()?,
            saved,
            inherited: std::mem::take(&mut io.kernel.inherited.lock()),
            handover: inheritance.as_ref().map(|it| &it.handover[..]),
            connections: inheritance.as_ref().map(|it| &it.connections[..]),
        };
        let (node, unsent) = Node::new(clocks(), start);
        let mut thread = Self {
            node,
            io,
            history_writer,
            history_reader,
            key_workers,
            clients: BTreeMap::new(),
            last_client: ClientId(0),
            has_exited: false,
            seat_end: None,
            lag: ReadingLag::default(),
        };
        thread.carry_out_first();
        Ok((thread, unsent))
    }

    /// Answers the first calls on this thread, so that the answers travel while the keeper and the other threads start.
    fn carry_out_first(&mut self) {
        let mut room = FIRST_KEY_WORK;
        while let Some(output) = self.node.poll_output(sys::now()) {
            match output {
                Output::KeyWork(work) if room > 0 => {
                    room -= 1;
                    self.node.handle(clocks(), Input::KeyWorkDone(work.run()));
                }
                output => self.carry_out(output),
            }
        }
    }

    /// Runs until the node has left the network, or another thread fails. Says how a member's seat has ended, if it has.
    pub fn run(mut self) -> anyhow::Result<Option<SeatEnd>> {
        let mut inputs = Inputs::default();
        while !self.has_exited {
            self.io.inbox.wait(self.node.deadline(), self.io.relay.relay());
            self.answer_at_once();
            let woken = sys::now();
            self.wait_for_forwarding(woken)?;
            self.io.relay.relay().post_control_packets();
            self.io.inbox.take(&mut inputs);
            self.turn(woken, &mut inputs)?;
        }
        self.io.store.wait_until_idle(LAST_WRITE);
        // Packets wait for the exit, which frees a large node's memory far sooner than dropping it would.
        std::mem::forget(self.node);
        Ok(self.seat_end)
    }

    /// Answers the questions that only read, ahead of all work on routes.
    fn answer_at_once(&mut self) {
        for (question, client) in self.io.inbox.take_questions() {
            self.take_facts(clocks());
            self.io.relay.report();
            let _ = client.send(self.node.read(sys::now(), &question));
        }
    }

    fn take_facts(&mut self, now: Now) {
        if let Some(facts) = self.io.kernel.take_facts() {
            self.node.handle(now, Input::Facts(facts.into()));
        }
    }

    /// Holds due timers back for as long as [`ReadingLag`] says.
    fn wait_for_forwarding(&mut self, woken: Time) -> anyhow::Result<()> {
        let due = self.node.timers_due();
        if woken < due {
            return Ok(());
        }
        // Only a node without a stand-in excuses all silence since its timers were due.
        let due = if self.io.plane.stand_in.exists() { woken } else { due };
        let mut pause = FIRST_PAUSE;
        let plane = self.io.plane.clone();
        self.lag.begin_wait(due, plane.waits.messages_read());
        while !self.lag.may_run_timers(sys::now(), plane.waits.messages_read(), |time| plane.has_read(time)) {
            self.io.inbox.take_failure()?;
            std::thread::sleep(pause);
            pause = LONGEST_PAUSE.min(pause * 2);
            self.answer_at_once();
        }
        Ok(())
    }

    fn turn(&mut self, woken: Time, inputs: &mut Inputs) -> anyhow::Result<()> {
        let now = clocks();
        let mut unread_since = self.lag.unread_since();
        if let Some(late) = self.io.plane.stand_in.take_lateness(now.time) {
            self.node.handle(now, Input::StandIn(late));
            // This thread may have lost its core since it took the inputs.
            unread_since = unread_since.or((now.time - woken > TOLERATED).then_some(woken));
        }
        self.node.handle(now, Input::UnreadSince(unread_since));
        self.take_facts(now);
        self.io.relay.collect();
        for done in inputs.key_work.drain(..) {
            self.give(now, Input::KeyWorkDone(done));
        }
        for (envelope, datagram) in inputs.packets() {
            self.give(now, Input::Packet(envelope, datagram));
        }
        for message in &inputs.visits {
            self.give(now, Input::Visit(message));
        }
        for handshake in &inputs.handshakes {
            self.give(now, Input::Handshake(handshake));
        }
        for command in inputs.commands.drain(..) {
            self.take_command(now, command)?;
        }
        while let Some((id, answer)) = self.history_reader.take_answer() {
            self.give(now, Input::HistoryAnswer(id, answer));
        }
        self.node.advance(now);
        self.io.relay.renew(now.time, self.node.grace(now.time));
        let mut key_work = Vec::new();
        while let Some(output) = self.node.poll_output(sys::now()) {
            match output {
                Output::KeyWork(work) => key_work.push(work),
                output => self.carry_out(output),
            }
        }
        self.io.plane.stand_in.end_turn(now.time, self.node.needs_stand_in(now.time));
        self.io.relay.follow();
        if let Some(log) = &mut self.io.change_log {
            log.flush();
        }
        self.key_workers.do_or_add(key_work, &self.io.inbox);
        Ok(())
    }

    fn take_command(&mut self, now: Now, command: Command) -> anyhow::Result<()> {
        match command {
            Command::Ask(request, client) => {
                self.io.relay.report();
                self.last_client.0 += 1;
                self.clients.insert(self.last_client, client);
                self.give(now, Input::Request(self.last_client, request));
            }
            Command::HostChanged => {
                if let Some(host) = self.io.kernel.take_host() {
                    // The facts must be no older than the host.
                    self.take_facts(now);
                    self.give(now, Input::Host(host.into()));
                }
            }
            Command::PolicyChecked(outcome) => self.give(now, Input::PolicyChecked(outcome)),
            Command::PolicyStored(digest, outcome) => self.give(now, Input::PolicyStored(digest, outcome)),
            Command::Saved(number, is_written) => self.give(now, Input::Saved { number, is_written }),
            Command::Leave => self.give(now, Input::Stop),
            Command::Fail(error) => return Err(error),
        }
        Ok(())
    }

    fn give(&mut self, now: Now, input: Input<'_>) {
        self.node.handle(now, input);
        self.carry_out_all();
    }

    fn carry_out_all(&mut self) {
        while let Some(output) = self.node.poll_output(sys::now()) {
            self.carry_out(output);
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Transmit(transmit) => {
                self.io.relay.follow();
                transmit.send(&self.io.plane);
            }
            Output::KeyWork(work) => self.key_workers.add(work),
            Output::Host(request) => self.io.kernel.request(request),
            Output::Answer(client, answer) => drop(self.take_client(client).send(answer)),
            Output::Update(update) => self.io.store.update_node(update),
            Output::Save(number) => self.io.store.save_for_node(number),
            Output::AvoidSlowWrites => self.io.store.close(),
            Output::Change(time, line) => {
                if let Some(log) = &mut self.io.change_log {
                    log.add(time, line);
                }
            }
            Output::History(batch) => {
                if let Err(batch) = self.history_writer.send(batch) {
                    self.node.handle(clocks(), Input::HistoryRefused(batch));
                }
            }
            Output::Readings(host, tunnels) => self.io.history.note_readings(host, tunnels),
            Output::Sla(update) => self.io.history.sla.note(update),
            Output::QueryHistory(query) => {
                let reply_to = match query.asker {
                    Some(Asker::Client(client)) => ReplyTo::Client(self.take_client(client)),
                    Some(Asker::Node(id)) => ReplyTo::Node(id),
                    None => ReplyTo::Nobody,
                };
                self.history_reader.ask(query.about, reply_to);
            }
            Output::CheckPolicy(packed) => self.io.kernel.check_policy(packed),
            Output::SeatEnded(end) => self.seat_end = Some(end),
            Output::Exit(handover) => {
                let _ = (&self.io.notes.handover).write_all(&handover);
                self.has_exited = true;
            }
        }
    }

    fn take_client(&mut self, client: ClientId) -> SyncSender<Answer> {
        self.clients.remove(&client).expect("each request is answered once")
    }
}
