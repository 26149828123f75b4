//! Tries the other addresses that a peer's name has, such as its other IP version, while the tunnel stays where it is.
//!
//! A scout goes there under the tunnel's keys, and the peer answers by the same path. So an answer shows that the path works
//! both ways, and how long it is. It *beats* the present path if the link is down, or if it is clearly faster than that
//! path is without queues. Our own load therefore never moves a tunnel, and each move for speed is to a shorter path.

use neap_core::{Span, Time};
use neap_packet::path::Path;

/// So many scouts in a row must beat the present path. A link whose peer has only paused is up again by then.
const WINS: u8 = 3;
/// The time between scouts that do not, while the link is up and while it is down.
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
    /// The path that has last beaten the present one, how often in a row, and whether its next scout is still to be sent.
    leader: Option<(Path, u8, bool)>,
}

impl Race {
    /// The path to scout now, if one is due. `others` gives those that there are.
    pub fn poll(
        &mut self,
        now: Time,
        to_beat: Option<Span>,
        others: impl FnOnce() -> Vec<Path>,
    ) -> Option<Path> {
        if self.to_beat.is_some() != to_beat.is_some() {
            (self.sent, self.leader) = (None, None);
        }
        (self.to_beat, self.last_up) = (to_beat, to_beat.map(|_| now).or(self.last_up));
        self.last_up.filter(|&at| now - at < DOWN_FOR)?;
        if let Some((path, _, is_due @ true)) = &mut self.leader {
            (*is_due, self.sent) = (false, Some(now));
            return Some(*path);
        }
        if self.sent.is_some_and(|at| now - at < if to_beat.is_some() { EVERY } else { DOWN_EVERY }) {
            return None;
        }
        // While the link is down any answer counts, however many scouts have left since.
        self.leader.take_if(|_| to_beat.is_some());
        let others = others();
        (self.sent, self.turn) = (Some(now), self.turn + 1);
        others.get(self.turn.checked_rem(others.len())?).copied()
    }

    /// Takes an answer that arrived by another path than the tunnel's, and says whether the tunnel is to move there.
    pub fn is_won_by(&mut self, at: Time, path: &Path) -> bool {
        let is_faster = |took: Span, least: Span| took + least / 10 + LEAST_GAIN < least;
        let beats = self.sent.is_some_and(|sent| self.to_beat.is_none_or(|it| is_faster(at - sent, it)));
        let wins = self.leader.filter(|it| it.0.remote == path.remote).map_or(0, |it| it.1) + 1;
        self.leader = (beats && wins < WINS).then_some((*path, wins, true));
        beats && wins == WINS
    }
}
