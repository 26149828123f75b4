//! Runs `neap drain` and `neap undrain` in virtual time.
//!
//! A command has threads of its own. The network runs only while every one of them waits for an answer or sleeps.

#![expect(clippy::disallowed_methods, reason = "the commands need threads, and an `Instant` to count from")]

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use neap_api::control::{Daemon, Error, Request};
use neap_cli::drain;
use neap_core::{Span, Time};
use neap_node::ClientId;
use parking_lot::{Condvar, Mutex};

/// What a command prints, or its error.
pub type Outcome = Result<String, String>;

#[derive(Parser)]
enum Command {
    Drain(drain::Args),
    Undrain(drain::Subject),
}

/// A thread that waits.
pub struct Wait {
    pub node: usize,
    /// What it asks of the node, and then the number that the request has got.
    pub request: Option<Request>,
    pub client: Option<ClientId>,
    pub until: Time,
    wake: mpsc::Sender<Option<String>>,
}

#[derive(Default)]
struct State {
    now: Time,
    running: usize,
    new_waits: Vec<Wait>,
}

#[derive(Default)]
pub struct Threads {
    state: Mutex<State>,
    all_wait: Condvar,
}

/// Counts a thread as running until it is dropped, also by a panic.
struct Running<'a>(&'a Threads);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.state.lock().running -= 1;
        self.0.all_wait.notify_one();
    }
}

/// Where the result of a command comes.
pub type Job<T> = mpsc::Receiver<T>;

impl Threads {
    pub fn start<T: Send + 'static>(
        self: &Arc<Self>,
        now: Time,
        node: usize,
        work: impl FnOnce(&dyn Daemon) -> T + Send + 'static,
    ) -> Job<T> {
        self.add_running(now);
        let (client, (finished, result)) =
            (Client { threads: self.clone(), node, epoch: Instant::now() }, mpsc::channel());
        thread::spawn(move || {
            let _running = Running(&client.threads);
            let _ = finished.send(work(&client));
        });
        result
    }

    fn add_running(&self, now: Time) {
        let mut state = self.state.lock();
        state.now = now;
        state.running += 1;
    }

    /// Returns once no thread is running, with those that have begun to wait since the last call.
    pub fn settle(&self) -> Vec<Wait> {
        let mut state = self.state.lock();
        self.all_wait.wait_while(&mut state, |state| state.running > 0);
        std::mem::take(&mut state.new_waits)
    }

    pub fn wake(&self, now: Time, wait: &Wait, answer: Option<String>) {
        self.add_running(now);
        wait.wake.send(answer).unwrap();
    }
}

struct Client {
    threads: Arc<Threads>,
    node: usize,
    /// What stands for the virtual clock's zero.
    epoch: Instant,
}

impl Client {
    fn wait(&self, request: Option<Request>, longest: Duration) -> Option<String> {
        let ((wake, woken), mut state) = (mpsc::channel(), self.threads.state.lock());
        let until = state.now + Span(longest.as_micros() as u64);
        state.new_waits.push(Wait { node: self.node, request, client: None, until, wake });
        drop((state, Running(&self.threads)));
        woken.recv().unwrap_or_else(|_| {
            self.threads.state.lock().running += 1;
            panic!("the test has ended before its command")
        })
    }
}

impl Daemon for Client {
    fn exchange(&self, request: &Request, timeout: Duration) -> Result<String, Error> {
        self.wait(Some(request.clone()), timeout)
            .ok_or_else(|| Error::Refused("the daemon does not answer".into()))
    }

    fn now(&self) -> Instant {
        self.epoch + Duration::from_micros(self.threads.state.lock().now.0)
    }

    fn sleep(&self, duration: Duration) {
        self.wait(None, duration);
    }

    /// The new threads take the place of the calling one, and the last to end gives that place back.
    fn side_by_side(&self, count: usize, work: &(dyn Fn(usize) + Sync)) {
        struct Share<'a>(&'a Threads, &'a AtomicUsize);
        impl Drop for Share<'_> {
            fn drop(&mut self) {
                if self.1.fetch_sub(1, SeqCst) > 1 {
                    drop(Running(self.0));
                }
            }
        }
        self.threads.state.lock().running += count.saturating_sub(1);
        let left = &AtomicUsize::new(count);
        thread::scope(|scope| {
            for number in 0..count {
                scope.spawn(move || {
                    let _share = Share(&self.threads, left);
                    work(number);
                });
            }
        });
    }
}

pub fn execute(daemon: &dyn Daemon, line: &str) -> Outcome {
    let outcome = match Command::try_parse_from(["neap"].into_iter().chain(line.split(' '))).unwrap() {
        Command::Drain(args) => drain::drain(daemon, &args),
        Command::Undrain(subject) => drain::undrain(daemon, &subject),
    };
    outcome.map_err(|error| format!("{error:#}"))
}

pub fn report(daemon: &dyn Daemon, line: &str) -> drain::Report {
    let Command::Drain(args) = Command::parse_from(["neap"].into_iter().chain(line.split(' '))) else {
        panic!()
    };
    drain::report(daemon, &args).0
}
