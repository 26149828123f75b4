//! The threads that do the handshakes' key exchanges. One is always there, and it starts helpers while work piles up.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::Arc;
use std::{io, thread};

use neap_node::KeyWork;
use parking_lot::{Condvar, Mutex};

use crate::inbox::Inbox;

const THREAD_NAME: &str = "handshake";
/// Another helper is worth starting when this many pieces wait for each thread.
const BACKLOG_PER_THREAD: usize = 16;
/// The control thread could not take the results of more.
const MOST_THREADS: usize = 8;

/// So many pieces take about a millisecond.
const FEW: usize = 4;

/// The node bounds the work that it has out, and with that the queue.
#[derive(Default)]
pub struct KeyWorkers {
    queue: Mutex<VecDeque<KeyWork>>,
    wake: Condvar,
}

impl KeyWorkers {
    /// The results go to the inbox.
    pub fn start(inbox: Arc<Inbox>) -> io::Result<Arc<Self>> {
        let workers = Arc::<Self>::default();
        let shared = workers.clone();
        thread::Builder::new().name(THREAD_NAME.into()).spawn(move || shared.lead(&inbox))?;
        Ok(workers)
    }

    pub fn add(&self, work: KeyWork) {
        self.queue.lock().push_back(work);
        self.wake.notify_one();
    }

    /// Does a few pieces on the caller's thread. To wake a worker, and to be woken by it, would cost as much again.
    pub fn do_or_add(&self, pieces: Vec<KeyWork>, inbox: &Inbox) {
        let is_little = pieces.len() <= FEW;
        for work in pieces {
            if is_little { inbox.key_work_done(work.run()) } else { self.add(work) }
        }
    }

    /// Does one piece of work, if there is any. Gives the number of those that were waiting behind it.
    fn work(&self, inbox: &Inbox) -> Option<usize> {
        let mut queue = self.queue.lock();
        let (work, backlog) = (queue.pop_front()?, queue.len());
        drop(queue);
        inbox.key_work_done(work.run());
        Some(backlog)
    }

    fn lead(&self, inbox: &Inbox) {
        // One core is left for routing and forwarding.
        let most = (thread::available_parallelism().map_or(1, NonZero::get) - 1).min(MOST_THREADS);
        thread::scope(|scope| {
            let mut helpers: Vec<thread::ScopedJoinHandle<'_, ()>> = Vec::new();
            loop {
                self.wake.wait_while(&mut self.queue.lock(), |queue| queue.is_empty());
                let backlog = self.work(inbox).unwrap_or(0);
                helpers.retain(|helper| !helper.is_finished());
                if helpers.len() + 1 < most.min(backlog / BACKLOG_PER_THREAD) {
                    let help = || while self.work(inbox).is_some() {};
                    // If the host refuses a thread, the work only takes longer.
                    helpers.extend(thread::Builder::new().name(THREAD_NAME.into()).spawn_scoped(scope, help));
                }
            }
        })
    }
}
