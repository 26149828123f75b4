//! Lets several threads work on batches, and finishes those that share a flow in the order of reading.
//!
//! No thread waits for its turn. One that is early leaves its batch in the buffer, for whoever finishes the last that
//! it must follow. So acknowledgements, and other peers' packets, pass a bulk transfer's batches.

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Batches of one flow that may be under way at once, which bounds memory.
const DEPTH: usize = 8;
/// What they may weigh together, as a [`neap_tunnel::CounterSpan`]. The rest of the 1,024 is for the network's reordering.
const HEAVIEST: u64 = 768;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ticket(u64);

/// The flows that a batch may hold, as one bit for each hash.
#[derive(Clone, Copy)]
pub struct Flows(u64);

impl Flows {
    pub const ANY: Self = Self(u64::MAX);

    pub fn one(hash: u64) -> Self {
        Self(1 << (hash % 64))
    }

    /// The bits are in this many groups, which share no flow.
    pub const GROUPS: usize = 8;

    /// A flow of one group, or any of them.
    pub fn in_group(group: usize, hash: Option<u64>) -> Self {
        Self(hash.map_or(0xff, |hash| 1 << (hash % 8)) << (8 * group))
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// `None` stands for a packet that may be of any flow.
impl FromIterator<Option<u64>> for Flows {
    fn from_iter<I: IntoIterator<Item = Option<u64>>>(hashes: I) -> Self {
        Self(hashes.into_iter().fold(0, |bits, hash| bits | hash.map_or(Self::ANY, Self::one).0))
    }
}

/// What the buffer knows of a batch.
#[derive(Clone, Copy)]
pub struct Contents {
    pub flows: Flows,
    /// How far it moves a tunnel's counter on.
    pub weight: u64,
    /// More packets would not have made each one cheaper.
    pub is_full: bool,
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
    contents: Contents,
    /// Not here while it is being filled or finished.
    batch: Option<T>,
}

impl<T> State<T> {
    fn entry(&mut self, ticket: Ticket) -> &mut Entry<T> {
        self.entries.iter_mut().find(|entry| entry.ticket == ticket).expect("it has entered")
    }

    fn sharing(&self, flows: Flows) -> impl Iterator<Item = Contents> {
        self.entries.iter().map(|entry| entry.contents).filter(move |it| it.flows.0 & flows.0 != 0)
    }

    /// A batch of any weight may go alone.
    fn has_room(&self, flows: Flows, weight: u64) -> bool {
        // The flows that are in over no batch, in over one, and so on.
        let (mut over, mut total) = ([0; DEPTH], weight);
        for it in self.sharing(flows) {
            (1..DEPTH).rev().for_each(|count| over[count] |= over[count - 1] & it.flows.0);
            over[0] |= it.flows.0 & flows.0;
            total = total.saturating_add(it.weight);
        }
        over[0] == 0 || over[DEPTH - 1] == 0 && total <= HEAVIEST
    }

    /// A batch that was handed in and follows no other.
    fn take_ready(&mut self) -> Option<(Ticket, T)> {
        let mut ahead = 0;
        self.entries.iter_mut().find_map(|entry| {
            let free = ahead & entry.contents.flows.0 == 0;
            ahead |= entry.contents.flows.0;
            Some((entry.ticket, entry.batch.take_if(|_| free)?))
        })
    }
}

impl<T> Default for ReorderBuffer<T> {
    fn default() -> Self {
        let state = State { entries: Vec::new(), issued: 0 };
        Self { state: Mutex::new(state), room: Condvar::new() }
    }
}

impl<T> ReorderBuffer<T> {
    /// Whether a batch of these flows is worth beginning now. Behind batches that were not full, more packets had better gather.
    pub fn invites(&self, flows: Flows) -> bool {
        let state = self.state.lock();
        let is_behind = state.sharing(flows).map(|it| it.is_full).max();
        is_behind.is_none_or(|is_behind| is_behind && state.has_room(flows, HEAVIEST / DEPTH as u64))
    }

    /// Takes the next entry, waiting for one if need be.
    pub fn enter(&self, contents: Contents) -> Ticket {
        let mut state = self.state.lock();
        self.room.wait_while(&mut state, |state| !state.has_room(contents.flows, contents.weight));
        state.issued += 1;
        let ticket = Ticket(state.issued);
        state.entries.push(Entry { ticket, contents, batch: None });
        ticket
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().entries.is_empty()
    }

    /// Hands a batch in, and finishes all that are ready.
    pub fn leave(&self, ticket: Ticket, batch: T, mut finish: impl FnMut(T)) {
        let mut state = self.state.lock();
        state.entry(ticket).batch = Some(batch);
        while let Some((ticket, batch)) = state.take_ready() {
            MutexGuard::unlocked(&mut state, || finish(batch));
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

    fn flows(hashes: &[u64]) -> Contents {
        Contents { flows: hashes.iter().copied().map(Some).collect(), weight: 0, is_full: true }
    }

    #[test]
    fn each_flow_finishes_in_the_order_of_reading_whatever_the_threads_do() {
        let (buffer, source, finished) =
            (ReorderBuffer::default(), Mutex::new(0..20_000), Mutex::new(Vec::new()));
        let flows_of = |number: u64| [number % 3, number % 5];
        let work = || {
            loop {
                let mut source = source.lock();
                let Some(number) = source.next() else { return };
                let ticket = buffer.enter(Contents { weight: number % 1000, ..flows(&flows_of(number)) });
                drop(source);
                if number % 7 == 0 {
                    std::thread::yield_now();
                }
                buffer.leave(ticket, number, |number| finished.lock().push(number));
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
        let (buffer, mut finished) = (ReorderBuffer::default(), Vec::new());
        let unknown = Contents { flows: [None].into_iter().collect(), ..flows(&[]) };
        let tickets =
            [flows(&[1]), flows(&[2]), flows(&[1, 3]), flows(&[3]), unknown].map(|it| buffer.enter(it));
        for index in [4, 3, 2, 1, 0] {
            buffer.leave(tickets[index], index, |index| finished.push(index));
        }
        assert_eq!(finished, [1, 0, 2, 3, 4]);
    }

    #[test]
    fn packets_gather_behind_a_small_batch_unless_a_full_one_is_under_way_too() {
        let (buffer, flow) = (ReorderBuffer::default(), Flows::one(1));
        let small = Contents { is_full: false, ..flows(&[1]) };
        let [first, second] = [flows(&[1]), small].map(|it| buffer.enter(it));
        assert!(buffer.invites(flow));
        buffer.leave(first, (), |_| {});
        assert!(!buffer.invites(flow));
        buffer.leave(second, (), |_| {});
        assert!(buffer.invites(flow));
    }

    #[test]
    fn the_depth_is_that_of_each_flow_and_a_fragment_follows_its_whole_group() {
        let (buffer, mut finished) = (ReorderBuffer::default(), Vec::new());
        let enter =
            |group, hash| buffer.enter(Contents { flows: Flows::in_group(group, hash), ..flows(&[]) });
        let tickets = [enter(0, Some(5)), enter(0, None), enter(1, None)];
        for (index, ticket) in tickets.into_iter().enumerate().rev() {
            buffer.leave(ticket, index, |index| finished.push(index));
        }
        assert_eq!(finished, [2, 0, 1]);
        (1..DEPTH).flat_map(|_| 0..Flows::GROUPS).for_each(|group| _ = enter(group, None));
        assert!(buffer.invites(Flows::ANY));
        enter(3, Some(1));
        assert!(!buffer.invites(Flows::ANY) && buffer.invites(Flows::in_group(3, Some(2))));
    }

    #[test]
    fn batches_that_are_too_heavy_together_go_one_by_one() {
        let (buffer, flow) = (ReorderBuffer::default(), Flows::one(1));
        let ticket = buffer.enter(Contents { weight: u64::MAX, ..flows(&[1]) });
        assert!(!buffer.invites(flow) && buffer.invites(Flows::one(2)));
        buffer.leave(ticket, (), |_| {});
        buffer.enter(Contents { weight: HEAVIEST / 2, ..flows(&[1]) });
        assert!(buffer.invites(flow) && !buffer.state.lock().has_room(flow, HEAVIEST / 2 + 1));
    }
}
