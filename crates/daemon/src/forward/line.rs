//! Lets several threads work on one source's batches, and finishes them in the order in which they were read.
//!
//! No thread waits for its turn. One that is early leaves its batch in the line, and whoever brings the oldest
//! finishes all that are ready.

use std::collections::VecDeque;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Batches that may be under way at once, which bounds memory.
const DEPTH: usize = 8;
/// What they may weigh together. See [`crate::secure::Spread`]: the rest of the 1,024 is for the network's reordering.
const HEAVIEST: u64 = 768;

pub struct Ticket(u64);

pub struct Line<T> {
    state: Mutex<State<T>>,
    room: Condvar,
}

struct State<T> {
    /// From the oldest on. A batch that is being worked on or finished has left its place empty.
    places: VecDeque<Place<T>>,
    oldest: u64,
    spare: Vec<Box<T>>,
}

struct Place<T> {
    weight: u64,
    batch: Option<Box<T>>,
}

impl<T> State<T> {
    /// A batch of any weight may go alone.
    fn has_room(&self, weight: u64) -> bool {
        let total = self.places.iter().fold(weight, |total, place| total.saturating_add(place.weight));
        self.places.is_empty() || self.places.len() < DEPTH && total <= HEAVIEST
    }
}

impl<T> Line<T> {
    pub fn new() -> Self {
        let state = State { places: VecDeque::new(), oldest: 0, spare: Vec::new() };
        Self { state: Mutex::new(state), room: Condvar::new() }
    }

    /// Whether a batch of ordinary weight could enter at once.
    pub fn has_room(&self) -> bool {
        self.state.lock().has_room(HEAVIEST / DEPTH as u64)
    }

    /// Takes the next place, waiting for one if need be, and a used batch if there is one.
    pub fn enter(&self, weight: u64) -> (Ticket, Option<Box<T>>) {
        let mut state = self.state.lock();
        self.room.wait_while(&mut state, |state| !state.has_room(weight));
        state.places.push_back(Place { weight, batch: None });
        (Ticket(state.oldest + state.places.len() as u64 - 1), state.spare.pop())
    }

    /// Hands a batch in. `finish` runs on one thread at a time, in the order of the tickets.
    pub fn leave(&self, ticket: Ticket, batch: Box<T>, mut finish: impl FnMut(&mut T)) {
        let mut state = self.state.lock();
        let place = (ticket.0 - state.oldest) as usize;
        state.places[place].batch = Some(batch);
        while let Some(mut batch) =
            state.places.front_mut().filter(|_| place == 0).and_then(|it| it.batch.take())
        {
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
                let (ticket, _) = line.enter(number % 1000);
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

    #[test]
    fn batches_that_are_too_heavy_together_go_one_by_one() {
        let line = Line::new();
        let (ticket, _) = line.enter(u64::MAX);
        assert!(!line.has_room());
        line.leave(ticket, Box::new(()), |_| {});
        line.enter(HEAVIEST / 2);
        assert!(line.has_room() && !line.state.lock().has_room(HEAVIEST / 2 + 1));
    }
}
