//! Decides whether each half of the fast path works for one tunnel. Its hellos go through the kernel, and cannot tell.

use neap_core::{Span, Time};

/// The pause before something that has failed is tried again. It doubles, until that has long been sound.
#[derive(Default)]
pub struct Backoff {
    until: Time,
    pause: Span,
}

impl Backoff {
    /// The longest pause, as a multiple of the first.
    const GROWTH: u64 = 64;

    pub fn fail(&mut self, now: Time, first: Span) {
        let is_forgiven = now - self.until > first * Self::GROWTH;
        self.pause = if is_forgiven { first } else { (self.pause * 2).clamp(first, first * Self::GROWTH) };
        self.until = now + self.pause;
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.until
    }
}

const FIRST_PAUSE: Span = Span::secs(10);
pub const CHECK_EVERY: Span = Span::secs(1);
/// Chance explains this many once in 500,000 checks if a tenth of all packets is lost each way.
const MISSES: u32 = 8;
/// A neighbour that answers no probe at all for this long shows no fault of the ring, but no longer vouches for it.
const SILENCE: Span = Span::secs(2);

/// A ring is left once this share of its data has been lost at so many checks in a row, each of at least so many packets.
const LOSSY: f64 = 0.03;
const LOSSY_CHECKS: u32 = 3;
const LEAST_SENT: u64 = 10;
/// By then the far end's reports tell of the socket alone.
const LOSS_SHOWS_WITHIN: Span = Span::secs(3);
const TOLERATED_FOR: Span = Span::secs(300);

/// A ring may lose only some frames, and none of the probes. So a tunnel that loses data tries its socket. If the loss goes
/// on it is the path's, and the tunnel returns to the ring at once.
#[derive(Default)]
struct Loss {
    /// When it was last weighed, and the totals then.
    weighed: Time,
    sent: u64,
    lost: u64,
    streak: u32,
    /// The ring has lost data that the socket did not, and no check has found it sound since. One check then condemns it.
    is_guilty: bool,
    /// When the socket is to be judged, and the share that the ring lost.
    trial: Option<(Time, f64)>,
    tolerated: f64,
    tolerated_until: Time,
}

/// Data takes the ring only while probes that take it are answered. One that is not is sent again and again, with one
/// through the kernel behind it. An answer to that one alone is a miss, so a tunnel that is dead blames no ring.
#[derive(Default)]
pub struct Sending {
    is_proven: bool,
    unanswered_since: Option<Time>,
    misses: u32,
    pub has_failed: bool,
    loss: Loss,
    backoff: Backoff,
}

impl Sending {
    pub fn works(&self) -> bool {
        self.is_proven
    }

    /// Forgets all but the failures, as the frames have changed.
    pub fn doubt(&mut self) {
        (self.is_proven, self.unanswered_since, self.misses) = (false, None, 0);
    }

    pub fn may_probe(&self, now: Time) -> bool {
        self.backoff.is_over(now)
    }

    pub fn awaits_answer(&self) -> bool {
        self.unanswered_since.is_some()
    }

    /// Whether to probe ahead of the next check.
    pub fn is_urgent(&self, now: Time) -> bool {
        self.unanswered_since.is_some_and(|since| now - since < SILENCE)
    }

    pub fn probed(&mut self, now: Time) {
        self.unanswered_since.get_or_insert(now);
    }

    fn fail(&mut self, now: Time) {
        self.doubt();
        self.has_failed = true;
        self.backoff.fail(now, FIRST_PAUSE);
    }

    /// Takes the totals of the data that was sent and of what the far end has missed, and whether that `takes_ring` now.
    pub fn weigh_loss(&mut self, now: Time, sent: u64, lost: u64, takes_ring: bool) {
        let loss = &mut self.loss;
        if sent - loss.sent < LEAST_SENT || now - loss.weighed < CHECK_EVERY {
            return;
        }
        let share = ((lost - loss.lost) as f64 / (sent - loss.sent) as f64).min(1.0);
        let bound = if now < loss.tolerated_until { loss.tolerated } else { LOSSY };
        (loss.weighed, loss.sent, loss.lost) = (now, sent, lost);
        loss.streak = if takes_ring && share > bound { loss.streak + 1 } else { 0 };
        loss.is_guilty &= !takes_ring || loss.streak > 0;
        if loss.streak >= if loss.is_guilty { 1 } else { LOSSY_CHECKS } {
            (loss.trial, loss.is_guilty) = (Some((now + LOSS_SHOWS_WITHIN, share)), true);
            self.fail(now);
        } else if let Some((_, on_ring)) = loss.trial.take_if(|&mut (end, _)| now >= end)
            && !takes_ring
            && share >= on_ring / 2.0
        {
            (loss.tolerated, loss.tolerated_until) = (2.0 * on_ring, now + TOLERATED_FOR);
            (self.has_failed, self.backoff.until, loss.is_guilty) = (false, now, false);
        }
    }

    /// Takes the numbers of new answers to the probes of either way.
    pub fn hear(&mut self, now: Time, by_ring: u32, by_kernel: u32) {
        let Some(since) = self.unanswered_since else { return };
        self.misses += by_kernel;
        if by_ring > 0 {
            self.doubt();
            (self.is_proven, self.has_failed) = (true, false);
        } else if self.misses >= MISSES {
            self.fail(now);
        } else if now - since >= SILENCE {
            self.is_proven = false;
        }
    }
}

/// The XDP program counts the datagrams that it takes from the kernel. If for long under half of them turn out to be the
/// neighbour's, the tunnel goes back to its socket. Only real data can show that, so after a failure it has little patience.
#[derive(Default)]
pub struct Receiving {
    /// Both counts, as of the last check that found enough accepted.
    picked: u64,
    accepted: u64,
    last_picked: Time,
    /// The first and the last check of those that have since found too little.
    missing: Option<(Time, Time)>,
    /// All its latest data has come by the socket, as when it arrives at another device than the one that it is sent by.
    pub is_bypassed: bool,
    /// It has failed, and no data has arrived by the ring since.
    is_on_trial: bool,
    backoff: Backoff,
}

impl Receiving {
    const PATIENCE: Span = Span::secs(1);
    const PATIENCE_ON_TRIAL: Span = Span::millis(80);

    pub fn may_begin(&self, now: Time) -> bool {
        self.backoff.is_over(now)
    }

    pub fn begin(&mut self, now: Time, accepted: u64) {
        (self.picked, self.accepted, self.last_picked, self.is_bypassed) = (0, accepted, now, false);
    }

    /// The missing data may itself have ended the tunnel, and would do so again each time that it came up.
    pub fn end(&mut self) {
        if let Some((_, last)) =
            self.missing.take().filter(|&(first, last)| last - first >= Self::PATIENCE / 3)
        {
            self.fail(last);
        }
    }

    fn fail(&mut self, now: Time) {
        (self.missing, self.is_on_trial) = (None, true);
        self.backoff.fail(now, FIRST_PAUSE);
    }

    /// Says whether it still works. What is missing `is_excused` if this node has been too slow to read it.
    pub fn check(&mut self, now: Time, accepted: u64, picked: u64, is_excused: bool) -> bool {
        if picked != self.picked {
            self.last_picked = now;
        }
        if accepted != self.accepted {
            self.is_bypassed = now - self.last_picked > Self::PATIENCE;
        }
        if is_excused || 2 * (accepted - self.accepted) >= picked.saturating_sub(self.picked) {
            self.is_on_trial &= picked == self.picked;
            (self.picked, self.accepted, self.missing) = (picked, accepted, None);
            return true;
        }
        let first = self.missing.map_or(now, |(first, _)| first);
        self.missing = Some((first, now));
        let works = now - first < if self.is_on_trial { Self::PATIENCE_ON_TRIAL } else { Self::PATIENCE };
        if !works {
            self.fail(now);
        }
        works
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which sending began or ceased to work, if in each second these ways carry a probe.
    fn changes(seconds: u64, carries: impl Fn(u64) -> [bool; 2]) -> Vec<u64> {
        let (mut sending, mut changes) = (Sending::default(), Vec::new());
        for tenth in 0..seconds * 10 {
            let (now, worked, [ring, kernel]) = (Time(tenth * 100_000), sending.works(), carries(tenth / 10));
            let probes = sending.may_probe(now) && (tenth % 10 == 0 || sending.is_urgent(now));
            let twin = sending.awaits_answer();
            if probes {
                sending.probed(now);
            }
            sending.hear(now, (probes && ring).into(), (probes && twin && kernel).into());
            changes.extend((sending.works() != worked).then_some(tenth / 10));
        }
        changes
    }

    #[test]
    fn a_ring_that_keeps_failing_is_left_at_once_and_tried_ever_more_seldom() {
        assert_eq!(changes(100, |_| [false, true]), [0; 0]);
        assert_eq!(changes(150, |second| [second % 5 != 4, true]), [0, 4, 15, 19, 40, 44, 85, 89]);
    }

    #[test]
    fn a_dead_tunnel_costs_its_ring_no_pause() {
        assert_eq!(changes(30, |second| [!(5..9).contains(&second); 2]), [0, 7, 9]);
    }

    #[test]
    fn a_tunnel_that_ends_while_its_data_is_missing_comes_back_on_its_socket() {
        for picked in [0, 1] {
            let mut receiving = Receiving::default();
            assert!((0..5).all(|tick| receiving.check(Time(tick * 100_000), 0, picked, false)));
            receiving.end();
            assert_eq!(receiving.may_begin(Time(500_000)), picked == 0);
        }
    }

    #[test]
    fn receiving_that_fails_again_is_left_at_the_second_look() {
        let mut receiving = Receiving::default();
        let looks = [0, 20].map(|second| {
            let began = Time(0) + Span::secs(second);
            receiving.begin(began, 0);
            (1..).find(|&tick| !receiving.check(began + Span::millis(100) * tick, 0, tick, false))
        });
        assert_eq!(looks, [Some(11), Some(2)]);
    }

    #[test]
    fn loss_keeps_a_tunnel_off_its_ring_only_if_the_socket_has_none() {
        let seconds_on_ring = |lost_on_ring, lost_on_socket| {
            let (mut sending, mut lost) = (Sending::default(), 0);
            let takes_ring = |&second: &u64| {
                let now = Time(0) + Span::secs(second);
                let takes_ring = sending.may_probe(now);
                lost += if takes_ring { lost_on_ring } else { lost_on_socket };
                sending.weigh_loss(now, 100 * second, lost, takes_ring);
                takes_ring
            };
            (1..=200).filter(takes_ring).count()
        };
        assert_eq!([seconds_on_ring(1, 1), seconds_on_ring(30, 30), seconds_on_ring(30, 0)], [200, 197, 7]);
    }

    #[test]
    #[should_panic(expected = "known issue: only data tries a lossy ring")]
    fn a_ring_that_loses_data_gets_none_after_the_first_seconds() {
        let (mut sending, mut lost) = (Sending::default(), 0);
        for second in 1..=60 {
            let now = Time(0) + Span::secs(second);
            let takes_ring = sending.may_probe(now);
            lost += 30 * u64::from(takes_ring);
            sending.weigh_loss(now, 100 * second, lost, takes_ring);
            assert!(second <= 3 || !takes_ring, "known issue: only data tries a lossy ring");
        }
    }

    #[test]
    fn a_ring_that_loses_data_again_is_left_at_the_first_check() {
        let (mut sending, mut lost) = (Sending::default(), 0);
        let seconds = Vec::from_iter((1..=60).map(|second| {
            let now = Time(0) + Span::secs(second);
            let takes_ring = sending.may_probe(now);
            lost += 30 * u64::from(takes_ring);
            sending.weigh_loss(now, 100 * second, lost, takes_ring);
            takes_ring
        }));
        let mut spells = seconds.split(|takes_ring| !takes_ring).map(<[_]>::len).filter(|&it| it > 0);
        assert_eq!(spells.next(), Some(3));
        assert!(spells.all(|seconds| seconds == 1), "a retry is as patient as the first try");
    }

    #[test]
    fn receiving_fails_only_if_what_was_picked_stays_missing() {
        let verdicts = |counts: [(u64, u64); 4]| {
            let (mut receiving, mut now) = (Receiving::default(), Time(0));
            counts.map(|(accepted, picked)| {
                now += CHECK_EVERY;
                receiving.check(now, accepted, picked, false) && receiving.may_begin(now)
            })
        };
        assert_eq!(verdicts([(5, 5), (5, 5), (5, 5), (5, 5)]), [true; 4], "idle");
        assert_eq!(verdicts([(0, 1), (1, 1), (1, 2), (800, 900)]), [true; 4], "read a little late");
        assert_eq!(verdicts([(5, 5), (8, 100), (9, 200), (9, 200)])[..3], [true, true, false], "a trickle");
        assert_eq!(verdicts([(5, 5), (5, 6), (5, 6), (9, 9)]), [true, true, false, false]);
    }
}
