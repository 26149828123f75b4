//! Tries the other addresses that a peer's name has, such as its other IP version, while the tunnel stays where it is.
//!
//! A scout goes there under the tunnel's keys, and the peer answers by the same path. So an answer shows that the path works
//! both ways, and how long it is. It *beats* the present path if the link is down, or if it is clearly faster than that
//! path is without queues. Our own load therefore never moves a tunnel, and each move for speed is to a shorter path.
//! Nothing would bring a tunnel back from there, so such a path must first show that it loses nothing.

use neap_core::{Span, Time};
use neap_packet::path::Path;

/// So many scouts in a row must beat the present path. A link whose peer has only paused is up again by then.
const WINS: u16 = 3;
/// A link that is up moves only once so many in a row have been answered, which a loss of 1% each way allows once in 170
/// tries. So many of them are under way at once.
const PROOF: u16 = 256;
const AT_ONCE: u16 = 32;
/// Each proof that fails doubles the time between scouts, up to so many times. Luck would otherwise come with the tries.
const MOST_FAILURES: u8 = 10;
/// The time between scouts that do not beat the present path, while the link is up and while it is down.
const EVERY: Span = Span::secs(20);
const DOWN_EVERY: Span = Span::millis(300);
/// A link that has been down for longer is left to the handshakes, as the peer may have lost its keys.
const DOWN_FOR: Span = Span::secs(10);
/// A faster path saves this much, and a tenth of the round trip on top.
const LEAST_GAIN: Span = Span::millis(2);

#[derive(Clone, Default)]
pub(super) struct Race {
    /// The present path's round trip without queues, if the link is up, and when it last was.
    to_beat: Option<Span>,
    last_up: Option<Time>,
    /// When the last scout was sent, and how many have gone round the addresses.
    sent: Option<Time>,
    turn: usize,
    leader: Option<Leader>,
    failures: u8,
}

/// The path that has last beaten the present one, and the scouts that it has had since it began to.
#[derive(Clone, Copy)]
struct Leader {
    path: Path,
    sent: u16,
    answered: u16,
}

impl Leader {
    /// Scouts that are timed go one by one.
    fn is_due(&self) -> bool {
        self.sent < PROOF.min(self.answered + if self.answered < WINS { 1 } else { AT_ONCE })
    }
}

impl Race {
    /// The path to scout now, if one is due and the node `can_afford` it. `others` gives those that there are.
    pub fn poll(
        &mut self,
        now: Time,
        to_beat: Option<Span>,
        others: impl FnOnce() -> Vec<Path>,
        can_afford: impl FnOnce() -> bool,
    ) -> Option<Path> {
        if self.to_beat.is_some() != to_beat.is_some() {
            (self.sent, self.leader, self.failures) = (None, None, 0);
        }
        (self.to_beat, self.last_up) = (to_beat, to_beat.map(|_| now).or(self.last_up));
        self.last_up.filter(|&at| now - at < DOWN_FOR)?;
        if let Some(leader) = self.leader.as_mut().filter(|it| it.is_due()) {
            can_afford().then_some(())?;
            (leader.sent, self.sent) = (leader.sent + 1, Some(now));
            return Some(leader.path);
        }
        let every = if to_beat.is_some() { EVERY * (1 << self.failures) } else { DOWN_EVERY };
        if self.sent.is_some_and(|at| now - at < every) || !can_afford() {
            return None;
        }
        // While the link is down any answer counts, however many scouts have left since.
        if self.leader.take_if(|_| to_beat.is_some()).is_some_and(|it| it.answered >= WINS) {
            self.failures = MOST_FAILURES.min(self.failures + 1);
        }
        let others = others();
        (self.sent, self.turn) = (Some(now), self.turn + 1);
        others.get(self.turn.checked_rem(others.len())?).copied()
    }

    /// Takes an answer that arrived by another path than the tunnel's, and says whether the tunnel is to move there.
    pub fn is_won_by(&mut self, at: Time, path: &Path) -> bool {
        let is_faster = |took: Span, least: Span| took + least / 10 + LEAST_GAIN < least;
        let known = self.leader.filter(|it| it.path.remote == path.remote);
        let (sent, answered) = known.map_or((1, 1), |it| (it.sent, it.answered + 1));
        let beats = answered > WINS
            || self.sent.is_some_and(|sent| self.to_beat.is_none_or(|it| is_faster(at - sent, it)));
        let is_won = beats && answered == if self.to_beat.is_some() { PROOF } else { WINS };
        self.leader =
            (beats && !is_won).then_some(Leader { path: *path, sent: sent.max(answered), answered });
        self.failures *= u8::from(!is_won);
        is_won
    }
}
