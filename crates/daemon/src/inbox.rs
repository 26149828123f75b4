//! The one queue into the control thread: control packets from the tunnels, and commands from other threads.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use neap_api::control::{Answer, Request};
use neap_core::{Span, Time};
use neap_node::KeyWorkDone;
use neap_plane::{Envelope, Mailbox};
use neap_relay::Relay;
use neap_tunnel::{Handshake, VisitMessage};
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};
use parking_lot::{Mutex, MutexGuard};

/// Past this many packets the control thread is woken even for hellos that could wait.
const WAKE_AT: usize = 256;
/// Past this many, a link may only have its reserve, so one neighbour's flood cannot crowd out the rest.
const SHARED: usize = 1024;
const RESERVE: u32 = 16;
/// Two for each of the most peers that a node may have. They only pass through here, to the node's fair queue.
const HANDSHAKES: usize = 8192;
/// A few windows of a policy's pieces, and calls.
const VISIT_MESSAGES: usize = 256;

/// Each sender has a bounded number of these outstanding.
pub enum Command {
    Ask(Request, SyncSender<Answer>),
    /// The kernel thread has published a new view of the host.
    HostChanged,
    /// These two are as in [`neap_node::Input`].
    PolicyChecked(Result<(), String>),
    PolicyStored(u64, Result<(), String>),
    /// The node's save of this number has been tried, and whether it is on the disk.
    Saved(u64, bool),
    Leave,
    /// Another thread cannot go on.
    Fail(anyhow::Error),
}

#[derive(Default)]
pub struct Inputs {
    bytes: Vec<u8>,
    packets: Vec<(Envelope, Range<usize>)>,
    per_link: Vec<u32>,
    pub handshakes: Vec<Handshake>,
    pub visits: Vec<VisitMessage>,
    pub key_work: Vec<KeyWorkDone>,
    pub commands: Vec<Command>,
    urgent: bool,
    /// The control thread needs the bell to notice that.
    is_asleep: bool,
}

impl Inputs {
    pub fn packets(&self) -> impl Iterator<Item = (Envelope, &[u8])> {
        self.packets.iter().map(|(envelope, range)| (*envelope, &self.bytes[range.clone()]))
    }
}

pub struct Inbox {
    inputs: Mutex<Inputs>,
    bell: EventFd,
}

impl Mailbox for Inbox {
    fn ring(&self) {
        self.wake(self.inputs.lock());
    }

    fn packet(&self, envelope: Envelope, datagram: &[u8], can_wait: bool) -> bool {
        let mut inputs = self.inputs.lock();
        let link = envelope.link.index();
        if inputs.per_link.len() <= link {
            inputs.per_link.resize(link + 1, 0);
        }
        if inputs.packets.len() >= SHARED && inputs.per_link[link] >= RESERVE {
            return false;
        }
        inputs.per_link[link] += 1;
        let start = inputs.bytes.len();
        inputs.bytes.extend_from_slice(datagram);
        inputs.packets.push((envelope, start..start + datagram.len()));
        if !can_wait || inputs.packets.len() >= WAKE_AT {
            self.wake(inputs);
        }
        true
    }

    fn handshake(&self, handshake: Handshake) -> bool {
        let mut inputs = self.inputs.lock();
        let room = inputs.handshakes.len() < HANDSHAKES;
        inputs.handshakes.extend(room.then_some(handshake));
        self.wake(inputs);
        room
    }

    fn visit(&self, message: VisitMessage) -> bool {
        let mut inputs = self.inputs.lock();
        let room = inputs.visits.len() < VISIT_MESSAGES;
        inputs.visits.extend(room.then_some(message));
        self.wake(inputs);
        room
    }
}

impl Inbox {
    pub fn new() -> io::Result<Self> {
        let bell = EventFd::from_flags(EfdFlags::EFD_NONBLOCK | EfdFlags::EFD_CLOEXEC)?;
        Ok(Self { inputs: Mutex::default(), bell })
    }

    pub fn command(&self, command: Command) {
        let mut inputs = self.inputs.lock();
        inputs.commands.push(command);
        self.wake(inputs);
    }

    pub fn key_work_done(&self, done: KeyWorkDone) {
        let mut inputs = self.inputs.lock();
        inputs.key_work.push(done);
        self.wake(inputs);
    }

    fn wake(&self, mut inputs: MutexGuard<'_, Inputs>) {
        inputs.urgent = true;
        if std::mem::take(&mut inputs.is_asleep) {
            drop(inputs);
            let _ = self.bell.write(1);
        }
    }

    /// Sleeps until something urgent is queued, or until the `deadline`. The kernel's relay has queued all that it has by then.
    pub fn wait(&self, deadline: Time, relay: &Relay) {
        loop {
            relay.post_control_packets();
            let (left, mut inputs) = (deadline - neap_sys::now(), self.inputs.lock());
            if inputs.urgent || left == Span::ZERO {
                return;
            }
            inputs.is_asleep = true;
            drop(inputs);
            let files = [self.bell.as_fd(), relay.control_ring().unwrap_or(self.bell.as_fd())];
            let mut files = files.map(|file| PollFd::new(file, PollFlags::POLLIN));
            let _ = ppoll(&mut files, Some(Duration::from_micros(left.0).into()), None);
            self.inputs.lock().is_asleep = false;
            if files[0].any() != Some(false) {
                let _ = self.bell.read();
            }
        }
    }

    /// Replaces `inputs` with all that is queued. The buffers go back and forth, so nothing is allocated.
    pub fn take(&self, inputs: &mut Inputs) {
        inputs.bytes.clear();
        inputs.packets.clear();
        inputs.per_link.clear();
        inputs.handshakes.clear();
        inputs.visits.clear();
        inputs.commands.clear();
        inputs.urgent = false;
        std::mem::swap(&mut *self.inputs.lock(), inputs);
    }

    /// Takes the requests that only read, as far as the first other command, which they must not overtake.
    pub fn take_questions(&self) -> Vec<(Request, SyncSender<Answer>)> {
        let commands = &mut self.inputs.lock().commands;
        let reads = |command: &&Command| matches!(command, Command::Ask(request, _) if request.only_reads());
        let count = commands.iter().take_while(reads).count();
        let question = |command| if let Command::Ask(it, reply) = command { Some((it, reply)) } else { None };
        commands.drain(..count).filter_map(question).collect()
    }

    /// Fails with the error of a thread that cannot go on, ahead of all other commands.
    pub fn take_failure(&self) -> anyhow::Result<()> {
        match self.inputs.lock().commands.extract_if(.., |command| matches!(command, Command::Fail(_))).next()
        {
            Some(Command::Fail(error)) => Err(error),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use neap_core::{Arrival, Count, LinkId};
    use neap_packet::path::Path;

    use super::*;

    #[test]
    fn a_flood_on_one_link_leaves_room_for_the_others() {
        let inbox = Inbox::new().unwrap();
        let arrival = Arrival { at: Time(0), data: Count::default() };
        let path = Path::to("[::1]:1".parse().unwrap(), 0);
        let on = |link| Envelope { link: LinkId(link), serial: 0, path, keys: 0, arrival };
        assert_eq!((0..5000).filter(|_| inbox.packet(on(0), b"flood", false)).count(), SHARED);
        assert!(inbox.packet(on(1), b"hello", true));

        let mut inputs = Inputs::default();
        inbox.take(&mut inputs);
        assert_eq!(inputs.packets().last().unwrap().1, b"hello");
        assert!(inbox.packet(on(0), b"again", false));
    }
}
