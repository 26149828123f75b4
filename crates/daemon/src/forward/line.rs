//! Lets several threads work on one source's batches, and finishes them in the order in which they were read.
//!
//! No thread waits for its turn. One that is early leaves its batch in the line, and whoever brings the oldest
//! finishes all that are ready.

use std::collections::VecDeque;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Batches that may be under way at once. This bounds both memory and how far out of order sealing can run.
const DEPTH: usize = 8;

pub struct Ticket(u64);

pub struct Line<T> {
    state: Mutex<State<T>>,
    room: Condvar,
}

struct State<T> {
    /// From the oldest on. A batch that is being worked on or finished has left its place empty.
    places: VecDeque<Option<Box<T>>>,
    oldest: u64,
    spare: Vec<Box<T>>,
}

impl<T> Line<T> {
    pub fn new() -> Self {
        let state = State { places: VecDeque::new(), oldest: 0, spare: Vec::new() };
        Self { state: Mutex::new(state), room: Condvar::new() }
    }

    pub fn has_room(&self) -> bool {
        self.state.lock().places.len() < DEPTH
    }

    /// Takes the next place, waiting for one if need be, and a used batch if there is one.
    pub fn enter(&self) -> (Ticket, Option<Box<T>>) {
        let mut state = self.state.lock();
        self.room.wait_while(&mut state, |state| state.places.len() >= DEPTH);
        state.places.push_back(None);
        (Ticket(state.oldest + state.places.len() as u64 - 1), state.spare.pop())
    }

    /// Hands a batch in. `finish` runs on one thread at a time, in the order of the tickets.
    pub fn leave(&self, ticket: Ticket, batch: Box<T>, mut finish: impl FnMut(&mut T)) {
        let mut state = self.state.lock();
        let place = (ticket.0 - state.oldest) as usize;
        state.places[place] = Some(batch);
        while let Some(mut batch) = state.places.front_mut().filter(|_| place == 0).and_then(Option::take) {
            MutexGuard::unlocked(&mut state, || finish(&mut batch));
            state.places.pop_front();
            state.oldest += 1;
            state.spare.push(batch);
            self.room.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_finish_in_the_order_of_reading_whatever_the_threads_do() {
        let (line, source, finished) = (Line::new(), Mutex::new(0..20_000), Mutex::new(Vec::new()));
        let work = || {
            loop {
                let mut source = source.lock();
                let Some(number) = source.next() else { return };
                let (ticket, _) = line.enter();
                drop(source);
                if number % 7 == 0 {
                    std::thread::yield_now();
                }
                line.leave(ticket, Box::new(number), |number| finished.lock().push(*number));
            }
        };
        std::thread::scope(|scope| (0..12).for_each(|_| drop(scope.spawn(work))));
        assert!(finished.into_inner().into_iter().eq(0..20_000));
    }
}
