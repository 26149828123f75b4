//! Lets several threads work on one source's batches, and finishes those that share a flow in the order of reading.
//!
//! No thread waits for its turn. One that is early leaves its batch in the buffer, for whoever finishes the last that
//! it must follow. So acknowledgements, and other peers' packets, pass a bulk transfer's batches.

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Batches that may be under way at once, which bounds memory.
const DEPTH: usize = 8;
/// What they may weigh together, as a [`crate::secure::CounterSpan`]. The rest of the 1,024 is for the network's reordering.
const HEAVIEST: u64 = 768;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ticket(u64);

/// The flows that a batch may hold, as one bit for each hash.
#[derive(Clone, Copy)]
pub struct Flows(u64);

/// `None` stands for a packet that may be of any flow.
impl FromIterator<Option<u64>> for Flows {
    fn from_iter<I: IntoIterator<Item = Option<u64>>>(hashes: I) -> Self {
        Self(hashes.into_iter().fold(0, |bits, hash| bits | hash.map_or(u64::MAX, |hash| 1 << (hash % 64))))
    }
}

pub struct ReorderBuffer<T> {
    state: Mutex<State<T>>,
    room: Condvar,
}

struct State<T> {
    /// From the oldest on.
    entries: Vec<Entry<T>>,
    issued: u64,
}

struct Entry<T> {
    ticket: Ticket,
    flows: Flows,
    weight: u64,
    /// Not here while it is being filled or finished.
    batch: Option<T>,
}

impl<T> State<T> {
    /// A batch of any weight may go alone.
    fn has_room(&self, weight: u64) -> bool {
        let total = self.entries.iter().fold(weight, |total, entry| total.saturating_add(entry.weight));
        self.entries.is_empty() || self.entries.len() < DEPTH && total <= HEAVIEST
    }

    /// A batch that was handed in and follows no other, and whether it is the oldest.
    fn take_ready(&mut self) -> Option<(Ticket, T, bool)> {
        let mut ahead = 0;
        self.entries.iter_mut().enumerate().find_map(|(index, entry)| {
            let free = ahead & entry.flows.0 == 0;
            ahead |= entry.flows.0;
            Some((entry.ticket, entry.batch.take_if(|_| free)?, index == 0))
        })
    }
}

impl<T> ReorderBuffer<T> {
    pub fn new() -> Self {
        let state = State { entries: Vec::new(), issued: 0 };
        Self { state: Mutex::new(state), room: Condvar::new() }
    }

    /// Whether a batch of ordinary weight could enter at once.
    pub fn has_room(&self) -> bool {
        self.state.lock().has_room(HEAVIEST / DEPTH as u64)
    }

    /// Takes the next entry, waiting for one if need be.
    pub fn enter(&self, flows: Flows, weight: u64) -> Ticket {
        let mut state = self.state.lock();
        self.room.wait_while(&mut state, |state| !state.has_room(weight));
        state.issued += 1;
        let ticket = Ticket(state.issued);
        state.entries.push(Entry { ticket, flows, weight, batch: None });
        ticket
    }

    /// Hands a batch in, and finishes all that are ready. `finish` is told whether all earlier ones are finished.
    pub fn leave(&self, ticket: Ticket, batch: T, mut finish: impl FnMut(T, bool)) {
        let mut state = self.state.lock();
        let entry = state.entries.iter_mut().find(|entry| entry.ticket == ticket);
        entry.expect("it has entered").batch = Some(batch);
        while let Some((ticket, batch, oldest)) = state.take_ready() {
            MutexGuard::unlocked(&mut state, || finish(batch, oldest));
            state.entries.retain(|entry| entry.ticket != ticket);
            self.room.notify_all();
        }
    }

    /// Waits until all that have entered so far are finished.
    pub fn wait_for_earlier(&self) {
        let mut state = self.state.lock();
        let last = state.issued;
        self.room.wait_while(&mut state, |state| state.entries.first().is_some_and(|it| it.ticket.0 <= last));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flows(hashes: &[u64]) -> Flows {
        hashes.iter().copied().map(Some).collect()
    }

    #[test]
    fn each_flow_finishes_in_the_order_of_reading_whatever_the_threads_do() {
        let (buffer, source, finished) =
            (ReorderBuffer::new(), Mutex::new(0..20_000), Mutex::new(Vec::new()));
        let flows_of = |number: u64| [number % 3, number % 5];
        let work = || {
            loop {
                let mut source = source.lock();
                let Some(number) = source.next() else { return };
                let ticket = buffer.enter(flows(&flows_of(number)), number % 1000);
                drop(source);
                if number % 7 == 0 {
                    std::thread::yield_now();
                }
                buffer.leave(ticket, number, |number, _| finished.lock().push(number));
            }
        };
        std::thread::scope(|scope| (0..12).for_each(|_| drop(scope.spawn(work))));
        let finished = finished.into_inner();
        for flow in 0..5 {
            let has_it = |number: &u64| flows_of(*number).contains(&flow);
            assert!(finished.iter().copied().filter(has_it).eq((0..20_000).filter(has_it)));
        }
    }

    #[test]
    fn a_batch_passes_only_those_of_other_flows() {
        let (buffer, mut finished) = (ReorderBuffer::new(), Vec::new());
        let unknown = [None].into_iter().collect();
        let tickets =
            [flows(&[1]), flows(&[2]), flows(&[1, 3]), flows(&[3]), unknown].map(|it| buffer.enter(it, 0));
        for index in [4, 3, 2, 1, 0] {
            buffer.leave(tickets[index], index, |index, oldest| finished.push((index, oldest)));
        }
        assert_eq!(finished, [(1, false), (0, true), (2, true), (3, true), (4, true)]);
    }

    #[test]
    fn batches_that_are_too_heavy_together_go_one_by_one() {
        let buffer = ReorderBuffer::new();
        let ticket = buffer.enter(flows(&[]), u64::MAX);
        assert!(!buffer.has_room());
        buffer.leave(ticket, (), |_, _| {});
        buffer.enter(flows(&[]), HEAVIEST / 2);
        assert!(buffer.has_room() && !buffer.state.lock().has_room(HEAVIEST / 2 + 1));
    }
}
