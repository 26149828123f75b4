//! The part of a link's cost that stands for the time in which a narrow line sends a packet.
//!
//! Hellos are too small to meet that time. It counts only where it is a large part of the delay, so measuring an
//! ordinary line changes no cost.

use super::capacity::Capacity;
use super::cost::apart;
use crate::{Rate, Span, Time};

/// A cost is that of a packet with so many more bytes than a hello. No packet takes much over twice as long to send.
const MIDDLE_SIZE: f64 = 700.0;
/// A shorter time than this never counts, and nor does one under this part of the link's distance.
const LEAST: Span = Span(100);
const PART: u64 = 4;
/// A thin load calls for no measurement. On a link that is shorter than this, it does so once.
const SHORT: Span = Span::millis(1);
/// The load for which such a link is measured, in bytes a second. That takes about twenty packets.
const ASKED: Rate = 1e6;
/// The price may keep away all the traffic that would find out that the line has grown. So the line is measured again
/// whenever the price is twice as old, within these bounds.
const MEASURED_AFTER: [Span; 2] = [Span::secs(2), Span::secs(600)];

#[derive(Clone, Debug, Default)]
pub(super) struct WireTime {
    pub time: Span,
    since: Time,
    next_measurement: Time,
    has_asked: bool,
}

impl WireTime {
    pub fn review(&mut self, now: Time, capacity: &mut Capacity, distance: Span, is_sending: bool) {
        let line = capacity.line_rate();
        let time = line.map_or(Span::ZERO, |rate| Span((1e6 * MIDDLE_SIZE / rate.max(MIDDLE_SIZE)) as u64));
        if apart(time, self.time) >= self.time / 3 {
            self.time = if time > LEAST.max(distance / PART) { time } else { Span::ZERO };
            (self.since, self.next_measurement) = (now, now + MEASURED_AFTER[0]);
        }
        if is_sending {
            if distance < SHORT && !std::mem::replace(&mut self.has_asked, true) {
                capacity.measure(now, ASKED);
            }
        } else if let Some(rate) = line.filter(|_| now >= self.next_measurement) {
            capacity.measure(now, 1.1 * rate);
            self.next_measurement = now + (now - self.since).clamp(MEASURED_AFTER[0], MEASURED_AFTER[1]);
        }
    }
}
