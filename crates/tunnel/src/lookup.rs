//! Looks host names up in the background, a bounded number at a time.
//!
//! Each lookup takes a thread and some descriptors for as long as the resolver is silent. So the rest wait their turn.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddrV6, ToSocketAddrs};
use std::sync::{Arc, Weak};
use std::thread;

use neap_config::Endpoint;
use neap_packet::path::mapped;
use parking_lot::Mutex;

/// For each queue. With three name servers, both together take 384 of the usual 1,024 descriptors.
const MOST_AT_ONCE: usize = 64;
const MOST_ADDRESSES: usize = 32;

type Answer = Mutex<Option<io::Result<Vec<SocketAddrV6>>>>;

struct Queue {
    waiting: VecDeque<(Endpoint, Weak<Answer>)>,
    threads: usize,
}

/// The second is for urgent lookups, so that a crowd of names that get no answer does not hold those up.
static QUEUES: [Mutex<Queue>; 2] = [const { Mutex::new(Queue { waiting: VecDeque::new(), threads: 0 }) }; 2];

/// One that is dropped while it waits is never made.
#[derive(Clone)]
pub struct Lookup(Arc<Answer>);

impl Lookup {
    /// `None` if there is no thread to make it.
    pub fn start(endpoint: &Endpoint, is_urgent: bool) -> Option<Self> {
        let shared = &QUEUES[usize::from(is_urgent)];
        let (answer, mut queue, serve) = (Arc::default(), shared.lock(), || serve(shared));
        if queue.threads < MOST_AT_ONCE && thread::Builder::new().name("lookup".into()).spawn(serve).is_ok() {
            queue.threads += 1;
        }
        (queue.threads > 0).then(|| {
            queue.waiting.push_back((endpoint.clone(), Arc::downgrade(&answer)));
            Self(answer)
        })
    }

    pub fn take_answer(&self) -> Option<io::Result<Vec<SocketAddrV6>>> {
        self.0.lock().take()
    }
}

fn serve(queue: &Mutex<Queue>) {
    let next = || {
        let mut queue = queue.lock();
        let next = queue.waiting.pop_front();
        queue.threads -= usize::from(next.is_none());
        next
    };
    while let Some((Endpoint { host, port }, answer)) = next() {
        let Some(answer) = answer.upgrade() else { continue };
        let found = (host, port).to_socket_addrs().map(|all| all.map(mapped).take(MOST_ADDRESSES).collect());
        *answer.lock() = Some(found);
    }
}
