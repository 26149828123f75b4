//! Tells a dead neighbour from one that is quiet, or behind a lossy or congested tunnel.
//!
//! Any packet proves that the neighbour lives. Each end says in its hellos how long a silence of its own
//! would prove it gone, which is its *patience*. On a link that carries traffic the patience is short, and
//! each end sends a tiny *beat* in every tick in which it sent nothing else. An idle link has only hellos, so
//! a missed one is followed by a burst of *pings*, which ask for an answer at once. Either way, a neighbour
//! is given up only after so many packets have gone missing that chance cannot explain it.
//!
//! Long before that, a silence that is unusual for the link makes it *suspect*, and traffic goes round it
//! where that can do no harm. What is unusual is learned. Data that never pauses is missed after two ticks,
//! and a link or host that has stalled before is given that much longer.
//!
//! A burst of loss looks just like a cut too. On a tunnel that has bursts, no silence counts as a failure until
//! it is so many times their mean length that none of them should ever last as long.
//!
//! Until its packets arrive, a spike of delay looks just like a cut. So a silence that outlasts the patience
//! first *suspends* the link at both ends, and routes leave it as if it were gone. The end that hears nothing
//! is *deaf*, and says so in its hellos. The epoch ends only if the silence goes on. Otherwise the link
//! resumes with all that it had learned, as soon as a hello sent since the suspension has been echoed.

use super::grace::Asked;
use crate::{Span, Time};

/// How often the router looks at its links, while any of them needs close watching.
pub(crate) const TICK: Span = Span::millis(25);
pub(crate) const HELLO_INTERVAL: Span = Span::millis(200);
/// A link without beats is pinged once it has been silent for this long.
pub(super) const PINGED_AFTER: Span = Span(HELLO_INTERVAL.0 + 2 * TICK.0);
/// The patience of a link that has beats and no loss. If the link suddenly lost 10%, chance would explain
/// such a silence once in 10^8 times.
const LEAST_PATIENCE: Span = Span::millis(200);
/// The patience of a link without beats. Unanswered pings may suspend the link sooner.
pub(crate) const MOST_PATIENCE: Span = Span::secs(2);
/// A link gets beats while it carries this many data packets a second in either direction. Beats then never
/// outnumber the data.
const BUSY_PACKETS: f64 = 50.0;
/// Beats go on for this long after the last hello that promised them, so that the neighbour has surely heard
/// a later hello that does not.
pub(super) const BEAT_LINGER: Span = Span::secs(2);
/// A deaf end waits this much longer for a packet before it ends the epoch.
const REPRIEVE: Span = Span::millis(400);
/// A stall of our own does not excuse a silence that had already lasted this long. Otherwise a node that
/// keeps stalling would never find a cut.
const EXCUSABLE: Span = Span::secs(1);
/// The shortest silence that makes a link suspect. It is a little under two ticks, and longer than one tick
/// that runs late.
const LEAST_SUSPECT: Span = Span::millis(48);
/// A *lull* is a silence that the link outlived. The longest is remembered, and the memory fades by half in
/// this time.
const LULL_HALF_LIFE: Span = Span::secs(300);
/// A neighbour that sends no beats is pinged once this many data packets have gone to it since it was last
/// heard. Under [`BUSY_PACKETS`] a second, its next hello comes before that.
const UNANSWERED: u64 = 12;
/// After a tick with this many data packets, chance never leaves the next tick with as few as a quarter of
/// them.
const DENSE: u64 = 24;
/// A link that has outlived a spike of delay is not suspended by another like it, provided that it is no
/// longer than this.
const LONGEST_SPIKE: Span = Span::millis(500);
/// Stalls vary widely in length, so the next may be several times the longest so far. A silence suspends a link
/// only if it is this many times that, or [`LONGEST_SPIKE`].
const TIMES_LULL: u64 = 4;
/// A silence suspends a link only if it is this many times the mean length of its bursts of loss. If those are
/// exponential, one in half a million lasts 13 times the mean. The rest is for the error of the mean.
pub(super) const TIMES_BURST: u64 = 20;
/// A link that has had bursts is suspect only after this many times their mean length.
const SUSPECT_TIMES_BURST: u64 = 6;
/// A suspicion is *grave* once the silence has lasted this long. Few bursts do, even of the longest that are allowed for.
const GRAVE: Span = Span::millis(600);
/// No longer silence than this passes for a burst.
const LONGEST_BURST: Span = Span::millis(2600);
/// Data that arrives at this many packets a tick seldom leaves a tick empty by chance.
const STEADY: u64 = 4;
const PINGS_PER_TICK: u8 = 2;
/// The natural logarithm of the accepted chance that a live neighbour is given up.
const LOG_DOUBT: f64 = -20.0;
/// A stand-in's beats are few, so they count only on a link that loses less than this.
const LOSS_FOR_STAND_IN: f64 = 0.01;
/// A neighbour that others have given up gets only this part of the grace. That is still twice the stall that earned it.
const MISSED_GRACE_PART: u64 = 4;
/// The most grace that a node may have. Even with this much, a dead neighbour is found within five seconds.
pub(crate) const MOST_GRACE: Span = Span::secs(3);

/// How much longer than usual to wait for a neighbour.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Leniency {
    /// So much of its silence is explained by late hosts, and so much more by the link's rest.
    pub silence: Span,
    pub rest: Span,
    /// For the answer to a ping, unless a hello is overdue too. A stand-in answers none, but its next beat serves.
    pub answer: Span,
    /// From the link's suspension until the end of its epoch.
    pub epoch: Span,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Liveness {
    /// When the present silence began: at the last packet, or at the end of a stall of our own that excuses
    /// it.
    heard: Time,
    /// When a packet last came from the neighbour.
    last_packet: Time,
    /// The patience that the neighbour has asked for.
    patience: Span,
    /// The grace that the neighbour has asked for.
    pub asked: Asked,
    /// Data has been sent since the neighbour was last heard.
    has_sent_data: bool,
    /// Another node has said that it has lost the neighbour, which has not been heard since.
    is_reported_lost: bool,
    /// The mean lengths of a burst of loss to allow for before suspicion, and before suspension.
    pub bursts: [Span; 2],
    /// No shorter silence suspends the link, because it is new or has a deep buffer that is filling.
    pub excused: Span,
    /// Another node has just given the neighbour up. A silence on two of its tunnels at once is no burst or queue.
    pub has_witness: bool,
    pinging_since: Option<Time>,
    /// The first of those pings has left.
    has_pinged: bool,
    /// The number of data packets sent since the neighbour was last heard.
    unanswered: u64,
    /// By how long a beat, or the answer to a ping, was overdue at the last tick.
    overdue: Span,
    /// The longest lull that the link has outlived, and when it ended.
    longest_lull: (Span, Time),
    /// This end finds the neighbour's silence unusually long.
    suspect: bool,
    /// Until this time, the link is suspect because the neighbour has said that it does not hear us.
    missed_until: Time,
    /// Since when the neighbour has been saying so.
    missed_since: Time,
    /// When this end found the present silence too long.
    deaf_since: Option<Time>,
    /// When the link was suspended, because either end was deaf.
    suspended_at: Option<Time>,
    /// When this end was last deaf.
    deaf_at: Time,
    /// Until this time, our hellos ask for a short patience, and so promise beats.
    promising_until: Time,
    sent_since_tick: bool,
    sent_last_tick: u64,
    /// Roughly how many data packets arrived in each of the last ticks in which anything was heard.
    received_last: u64,
    pub beats_owed: u8,
    pub pings_owed: u8,
}

/// How many tries must fail in a row before chance no longer explains it, if each fails with the probability
/// `failure`.
fn tries(failure: f64) -> u64 {
    (LOG_DOUBT / failure.clamp(0.01, 0.9).ln()).ceil() as u64
}

impl Liveness {
    pub fn new(now: Time) -> Self {
        let asked = Asked { grace: MOST_GRACE, ..Asked::default() };
        Self { heard: now, last_packet: now, patience: MOST_PATIENCE, asked, ..Self::default() }
    }

    pub fn last_heard(&self) -> Time {
        self.heard
    }

    pub fn hear(&mut self, at: Time) {
        self.last_packet = self.last_packet.max(at);
        if self.overdue > self.usual_lull(at) * 3 / 4 {
            self.longest_lull = (self.overdue.max(self.usual_lull(at)), at);
        }
        self.end_silence(at);
    }

    /// Notes that this node did not run from `began` until `now`, and so may have missed packets.
    pub fn stalled(&mut self, began: Time, now: Time) {
        if began - self.last_packet < EXCUSABLE {
            self.end_silence(now);
        }
    }

    fn end_silence(&mut self, at: Time) {
        self.heard = self.heard.max(at);
        (self.pinging_since, self.has_pinged, self.deaf_since) = (None, false, None);
        (self.has_sent_data, self.is_reported_lost) = (false, false);
        (self.pings_owed, self.unanswered, self.overdue, self.suspect) = (0, 0, Span::ZERO, false);
    }

    fn usual_lull(&self, now: Time) -> Span {
        let (lull, at) = self.longest_lull;
        Span(lull.0 >> ((now - at).0 / LULL_HALF_LIFE.0).min(63))
    }

    pub fn misses_neighbour(&self) -> bool {
        self.suspect
    }

    /// Notes that the neighbour has not heard us for unusually long, as happens when the tunnel is cut one
    /// way. It says so at every tick for as long as that lasts.
    pub fn hear_suspicion(&mut self, at: Time) {
        if at > self.missed_until {
            self.missed_since = at;
        }
        self.missed_until = at + TICK * 2;
    }

    pub fn is_suspect(&self, now: Time) -> bool {
        (self.suspect || now < self.missed_until) && !self.is_suspended()
    }

    /// Whether the link, if it is suspect, has very likely failed.
    pub fn is_grave(&self, now: Time) -> bool {
        self.overdue >= GRAVE || now < self.missed_until && now - self.missed_since >= GRAVE
    }

    /// Starts to ping the neighbour, and goes on until it is heard.
    pub fn await_answer(&mut self) {
        (self.unanswered, self.pings_owed) = (UNANSWERED, self.pings_owed.max(1));
    }

    /// Takes another node's word that it has lost the neighbour. Returns whether that starts the pings of a link
    /// that has no beats.
    pub fn hear_of_loss(&mut self) -> bool {
        let is_news = self.patience == MOST_PATIENCE && !std::mem::replace(&mut self.is_reported_lost, true);
        if is_news {
            self.await_answer();
        }
        is_news
    }

    /// The part of the neighbour's grace that puts off pings and suspicion. A precaution does so only on a link that
    /// nobody is waiting for, so that a hub which stalls is not pinged by all its neighbours.
    fn grace_before_suspicion(&self) -> Span {
        let is_awaited =
            self.patience < MOST_PATIENCE || self.has_sent_data || self.is_reported_lost || self.has_witness;
        if self.asked.is_precaution && is_awaited { Span::ZERO } else { self.asked.grace }
    }

    /// Whether the neighbour will be heard on a link with this `loss`, however late its control thread runs.
    pub fn has_stand_in(&self, loss: f64) -> bool {
        self.asked.stand_in.is_some() && loss < LOSS_FOR_STAND_IN
    }

    /// How the two ends' grace is to be used. `witnesses` is the number of the neighbour's other neighbours that have
    /// given it up.
    pub fn share_out(&self, own: Asked, loss: f64, witnesses: u8) -> Leniency {
        let theirs = Asked { grace: self.grace_before_suspicion(), ..self.asked };
        let whole = own.grace.max(theirs.grace);
        // Others have outwaited the neighbour's grace already. A repair would otherwise wait for the latest host.
        let left = if witnesses > 1 { whole / MISSED_GRACE_PART } else { whole };
        if !self.has_stand_in(loss) {
            return Leniency { silence: left, ..Leniency::default() };
        }
        let silence = own.for_silence().max(theirs.for_silence());
        Leniency { silence, answer: theirs.for_silence(), epoch: left - silence, rest: Span::ZERO }
    }

    pub fn hear_promise(&mut self, patience: Span, asked: Asked) {
        self.asked = Asked { grace: asked.grace.min(MOST_GRACE), ..asked };
        self.patience = patience.clamp(LEAST_PATIENCE, MOST_PATIENCE);
    }

    /// Takes a hello's word on whether the neighbour is `deaf` to us, and suspends or resumes the link.
    /// `echoed` is when the hello of ours that it echoes left.
    pub fn hear_whether_heard(&mut self, now: Time, deaf: bool, echoed: Option<Time>) {
        if deaf {
            self.suspended_at.get_or_insert(now);
        } else {
            // An end that went deaf itself may now be reading hellos from before the silence. So it resumes
            // only on the echo of a hello that it sent since the suspension.
            self.suspended_at.take_if(|since| self.deaf_at < *since || echoed >= Some(*since));
        }
    }

    /// Whether a suspended link should send a hello at this tick, given when the `last` one left. The
    /// neighbour must learn at once that it is not heard. Once it is heard again, an echo is all that the
    /// link needs to resume.
    pub fn hurries_hello(&self, now: Time, last: Time) -> bool {
        self.is_suspended()
            && self.deaf_since.is_none_or(|since| last < since || now - last >= HELLO_INTERVAL / 2)
    }

    pub fn is_deaf(&self) -> bool {
        self.deaf_since.is_some()
    }

    pub fn suspended_at(&self) -> Option<Time> {
        self.suspended_at
    }

    pub fn is_suspended(&self) -> bool {
        self.suspended_at.is_some()
    }

    /// Notes the data packets that were sent in this tick, which may make a beat needless.
    pub fn sent_data(&mut self, packets: u64) {
        // If dense data has dwindled, it may have stopped early in the tick, and the neighbour would miss it
        // before the next. So a beat is sent all the same.
        let before = std::mem::replace(&mut self.sent_last_tick, packets);
        self.sent_since_tick = packets > if before >= DENSE { before / 4 } else { 0 };
        self.unanswered = self.unanswered.saturating_add(packets);
        self.has_sent_data |= packets > 0;
    }

    /// Notes the data packets that arrived in this tick. Call it at every tick.
    pub fn received_data(&mut self, now: Time, packets: u64) {
        if packets > 0 {
            self.hear(now);
        }
        if now - self.heard < TICK {
            self.received_last = packets.max(self.received_last / 2);
        }
    }

    /// Starts or prolongs the beats if the link carries enough data.
    pub fn weigh(&mut self, now: Time, packets_per_second: f64) {
        if packets_per_second >= BUSY_PACKETS {
            self.beat(now);
        }
    }

    /// Sends beats for the next few seconds.
    pub fn beat(&mut self, now: Time) {
        self.promising_until = now + Span::secs(1);
    }

    /// The patience to ask of the neighbour, given the share of our packets that it misses.
    pub fn promise(&self, now: Time, loss: f64) -> Span {
        if now < self.promising_until {
            (TICK * tries(loss)).max(self.bursts[1] * TIMES_BURST).clamp(LEAST_PATIENCE, MOST_PATIENCE - TICK)
        } else {
            MOST_PATIENCE
        }
    }

    fn beating(&self, now: Time) -> bool {
        self.promising_until != Time(0) && now < self.promising_until + BEAT_LINGER
    }

    /// Whether the link needs every tick.
    pub fn is_watchful(&self, now: Time) -> bool {
        self.beating(now)
            || self.patience < MOST_PATIENCE
            || self.pinging_since.is_some()
            || self.is_suspended()
    }

    /// Notes that a packet is leaving, and says whether it is a ping. A late host may send that long after its tick.
    pub fn take_ping(&mut self, now: Time) -> bool {
        let is_ping = self.pings_owed > 0;
        if is_ping && self.pinging_since.is_some() && !std::mem::replace(&mut self.has_pinged, true) {
            self.pinging_since = Some(now);
        }
        self.pings_owed = self.pings_owed.saturating_sub(1);
        is_ping
    }

    /// Queues the beats and pings that are due, and judges the silence. Returns false if the neighbour is
    /// gone.
    pub fn tick(&mut self, now: Time, rtt: Span, loss: f64, leniency: Leniency) -> bool {
        if !std::mem::take(&mut self.sent_since_tick) && self.beating(now) {
            self.beats_owed = self.beats_owed.max(1);
        }
        let beats = self.patience < MOST_PATIENCE;
        let silence = now - self.heard - leniency.silence - leniency.rest;
        // An idle link is pinged as soon as traffic comes to it, because that traffic may be fleeing a
        // failure that has cut this link too.
        let awaited = !beats && self.unanswered >= UNANSWERED && silence > Span::ZERO;
        let is_late =
            silence >= if beats { TICK * 3 } else { PINGED_AFTER } || awaited && self.is_reported_lost;
        if awaited || is_late {
            self.pinging_since.get_or_insert(now);
        }
        // Unanswered pings count only once the neighbour's hello is late too. Our new traffic's own queue may
        // hold up the pings, but not that hello. Another node's word is as good a sign.
        let pinging_for = self.pinging_since.filter(|_| is_late).map(|since| now - since);
        let misses_hello = silence >= PINGED_AFTER && leniency.rest == Span::ZERO;
        let answer = rtt + if misses_hello { Span::ZERO } else { leniency.answer };
        self.overdue = if beats { silence } else { pinging_for.unwrap_or_default() - answer };
        // With only beats or thin data, a lull of one tick is normal, whether or not our own ticks have
        // happened to see one.
        let least_lull = if beats && self.received_last < STEADY { TICK } else { Span::ZERO };
        let unremarkable = self.usual_lull(now).max(least_lull) * 3 / 2;
        let bursts = self.bursts[0] * SUSPECT_TIMES_BURST;
        self.suspect = self.overdue >= LEAST_SUSPECT + unremarkable.max(bursts);
        let pings = if self.pinging_since.is_some() { PINGS_PER_TICK } else { self.suspect.into() };
        self.pings_owed = self.pings_owed.max(pings);
        let Some(pinging_for) = pinging_for else { return true };
        // A ping fails if either it or its answer is lost. The loss is taken to be at least 10%, since it may
        // not have been measured yet.
        let failure = 1.0 - (1.0 - loss.max(0.1)).powi(2);
        let answers_overdue = pinging_for
            > (rtt + TICK * tries(failure).div_ceil(PINGS_PER_TICK.into())).max(answer + TICK * 2) + rtt / 4;
        let outlived = unremarkable.max(self.usual_lull(now) * TIMES_LULL).min(LONGEST_SPIKE);
        let excused = (self.bursts[1] * TIMES_BURST).min(LONGEST_BURST).max(self.excused);
        let outlived = if self.has_witness { outlived } else { outlived.max(excused) };
        let put_off = self.asked.grace - self.grace_before_suspicion();
        let is_urgent = beats || self.has_witness;
        let outlived = if put_off > Span::ZERO && !is_urgent {
            outlived.max(put_off + LEAST_PATIENCE)
        } else {
            outlived
        };
        if (silence >= self.patience || answers_overdue && (!beats || self.has_witness))
            && self.overdue >= outlived
        {
            self.deaf_since.get_or_insert(now);
            self.suspended_at.get_or_insert(now);
            (self.pings_owed, self.deaf_at) = (0, now);
        }
        self.deaf_since.is_none_or(|since| {
            now - since < leniency.epoch + if is_urgent { REPRIEVE + put_off } else { REPRIEVE }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A busy link that was last heard at time 0, after so many milliseconds of ticks, and whether its
    /// neighbour still counts as alive.
    fn silent_for(ms: u64) -> (Liveness, bool) {
        let mut liveness = Liveness::new(Time(0));
        liveness.hear_promise(LEAST_PATIENCE, Asked::default());
        let mut ticks = (0..=ms / 25).map(|tick| Time(0) + TICK * tick);
        let alive = ticks.all(|now| liveness.tick(now, Span::millis(20), 0.0, Leniency::default()));
        (liveness, alive)
    }

    #[test]
    fn silence_suspends_a_link_long_before_it_ends_the_epoch() {
        let state = |ms| (silent_for(ms).0.is_suspended(), silent_for(ms).1);
        assert_eq!(
            [175, 200, 575, 600].map(state),
            [(false, true), (true, true), (true, true), (true, false)]
        );
    }

    #[test]
    fn a_hub_s_precaution_puts_off_only_the_end_of_the_epoch_once_another_node_has_lost_it() {
        let after_600_ms = |has_witness| {
            let mut liveness = Liveness { has_witness, ..Liveness::new(Time(0)) };
            liveness.hear_promise(
                MOST_PATIENCE,
                Asked { grace: Span::millis(400), is_precaution: true, stand_in: None },
            );
            let grace = liveness.share_out(Asked::default(), 0.0, 0);
            let alive =
                (0..=24).all(|tick| liveness.tick(Time(0) + TICK * tick, Span::millis(20), 0.0, grace));
            (liveness.is_suspended(), alive)
        };
        assert_eq!([false, true].map(after_600_ms), [(false, true), (true, true)]);
    }

    #[test]
    fn one_stall_excuses_any_silence_and_a_spell_of_them_hides_no_cut() {
        let (mut liveness, at) = (silent_for(100).0, |ms| Time(0) + Span::millis(ms));
        let mut stall = |from, to| {
            liveness.stalled(at(from), at(to));
            liveness.tick(
                at(to),
                Span::millis(20),
                0.0,
                Leniency { silence: MOST_GRACE, ..Leniency::default() },
            );
            liveness.is_suspended()
        };
        assert!(!stall(125, 4000));
        assert_eq!((4000..20_000).step_by(100).find(|&ms| stall(ms + 25, ms + 100)), Some(7100));
    }

    #[test]
    fn a_link_resumes_only_on_the_echo_of_a_hello_that_left_while_it_was_suspended() {
        let (mut liveness, at) = (silent_for(300).0, |ms| Time(0) + Span::millis(ms));
        liveness.hear(at(310));
        for (deaf, echoed) in [(false, None), (false, Some(at(100))), (true, Some(at(250)))] {
            liveness.hear_whether_heard(at(600), deaf, echoed);
            assert!(liveness.is_suspended() && !liveness.is_deaf());
        }
        liveness.hear_whether_heard(at(610), false, Some(at(250)));
        assert!(!liveness.is_suspended());
    }
}
