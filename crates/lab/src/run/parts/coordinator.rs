//! The connections between the first part and the others, over which they share results and keep in step.
//!
//! A run cannot do without any of its parts. So when one fails or falls silent, every part says why and exits
//! at once, from whichever thread noticed. The kernel tidies up, as after any end of the sandbox.

use std::io::ErrorKind;
use std::net::{Shutdown, TcpStream};
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use anyhow::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::rendezvous::{receive, send};
use super::{FIRST, PartIx, name};
use crate::run::findings::Batch;
use crate::run::outage_probes::Hits;
use crate::run::sys::priority;
use crate::run::threads::{spawn, tell};

const HEARTBEAT: Duration = Duration::from_secs(1);
const SILENCE: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
enum Message {
    /// A part's share in a step that all take together, or the first part's answer.
    Step(Vec<u8>),
    Findings(Batch),
    Hits(Hits),
    Heartbeat,
    Failed(String),
    Done,
}

/// Both ends of a channel, so that it never closes.
struct Mailbox<T>(Sender<T>, Mutex<Receiver<T>>);

impl<T> Mailbox<T> {
    fn new() -> Self {
        let (sender, receiver) = channel();
        Self(sender, Mutex::new(receiver))
    }

    fn put(&self, item: T) {
        _ = self.0.send(item);
    }

    fn wait(&self) -> T {
        self.1.lock().unwrap().recv().expect("the mailbox holds a sender")
    }

    fn take(&self) -> Vec<T> {
        self.1.lock().unwrap().try_iter().collect()
    }
}

pub struct Coordinator {
    pub me: PartIx,
    machines: Vec<String>,
    connections: Vec<Mutex<TcpStream>>,
    /// By the part that they came from.
    steps: Vec<Mailbox<Vec<u8>>>,
    findings: Mailbox<(PartIx, Batch)>,
    hits: Mailbox<Hits>,
    failing: Mutex<()>,
}

impl Coordinator {
    pub fn open(
        me: PartIx,
        machines: Vec<String>,
        connections: Vec<(PartIx, TcpStream)>,
    ) -> Result<&'static Self> {
        let writer = |(_, connection): &(_, TcpStream)| {
            connection.set_nodelay(true)?;
            connection.set_read_timeout(Some(SILENCE))?;
            connection.try_clone().map(Mutex::new)
        };
        let coordinator: &Self = Box::leak(Box::new(Self {
            me,
            connections: connections.iter().map(writer).collect::<Result<_, _>>()?,
            steps: (0..machines.len().max(1)).map(|_| Mailbox::new()).collect(),
            machines,
            findings: Mailbox::new(),
            hits: Mailbox::new(),
            failing: Mutex::new(()),
        }));
        for ((part, connection), writer) in connections.into_iter().zip(&coordinator.connections) {
            spawn("listener", move || coordinator.listen(part, connection));
            spawn("heartbeat", move || {
                priority::favoured();
                while send(&mut writer.lock().unwrap(), &Message::Heartbeat).is_ok() {
                    std::thread::sleep(HEARTBEAT);
                }
            });
        }
        Ok(coordinator)
    }

    pub fn parts(&self) -> usize {
        self.steps.len()
    }

    pub fn name(&self, part: PartIx) -> String {
        name(&self.machines, part)
    }

    fn listen(&self, part: PartIx, mut connection: TcpStream) {
        priority::favoured();
        let reason = loop {
            match receive(&mut connection, u32::MAX) {
                Ok(Message::Done) => return,
                Ok(Message::Failed(reason)) => break reason,
                Ok(message) => self.file(part, message),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    break format!("{} has been silent for {SILENCE:?}", self.name(part));
                }
                Err(_) => break format!("{} has gone before the end of the run", self.name(part)),
            }
        };
        // This frees any thread that is stuck writing to it.
        _ = connection.shutdown(Shutdown::Both);
        let _only_the_first_reason = self.failing.lock();
        tell(format!("neap-lab: {reason}"));
        self.tell_others(&Message::Failed(reason));
        std::process::exit(2);
    }

    fn file(&self, from: PartIx, message: Message) {
        match message {
            Message::Step(step) => self.steps[from].put(step),
            Message::Findings(batch) => self.findings.put((from, batch)),
            Message::Hits(hits) => self.hits.put(hits),
            Message::Heartbeat | Message::Failed(_) | Message::Done => {}
        }
    }

    fn tell_others(&self, message: &Message) {
        for connection in &self.connections {
            // A broken connection is its listener's to report.
            _ = send(&mut connection.lock().unwrap(), message);
        }
    }

    fn tell_first(&self, message: Message) {
        if self.me == FIRST { self.file(FIRST, message) } else { self.tell_others(&message) }
    }

    /// Gives the first part every part's `share`, and every part what the first makes of them.
    pub fn decide<S, T>(&self, share: &S, decide: impl FnOnce(Vec<S>) -> Result<T>) -> Result<T>
    where
        S: Serialize + DeserializeOwned,
        T: Serialize + DeserializeOwned,
    {
        self.tell_first(Message::Step(postcard::to_stdvec(share)?));
        if self.me != FIRST {
            return Ok(postcard::from_bytes(&self.steps[FIRST].wait())?);
        }
        let shares = self.steps.iter().map(|steps| postcard::from_bytes(&steps.wait()));
        let decision = decide(shares.collect::<Result<_, _>>()?)?;
        self.tell_others(&Message::Step(postcard::to_stdvec(&decision)?));
        Ok(decision)
    }

    /// Returns when every part has called it.
    pub fn barrier(&self) -> Result<()> {
        self.decide(&(), |_| Ok(()))
    }

    pub fn submit(&self, batch: Batch) {
        self.tell_first(Message::Findings(batch));
    }

    /// Waits for at least one batch. Only the first part gets any.
    pub fn findings(&self) -> impl Iterator<Item = (PartIx, Batch)> {
        [self.findings.wait()].into_iter().chain(self.findings.take())
    }

    pub fn publish(&self, hits: Hits) {
        self.tell_others(&Message::Hits(hits.clone()));
        self.hits.put(hits);
    }

    pub fn hits(&self) -> Vec<Hits> {
        self.hits.take()
    }

    /// Tells the others how this part ends.
    pub fn leave<T>(&self, outcome: &Result<T>) {
        let failing = self.failing.lock();
        self.tell_others(&match outcome {
            Err(error) if self.parts() > 1 => Message::Failed(format!("{}: {error:#}", self.name(self.me))),
            _ => Message::Done,
        });
        // From here on the others may go as they please.
        std::mem::forget(failing);
    }
}
