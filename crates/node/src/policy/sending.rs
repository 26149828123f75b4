//! Sends neighbours the pieces of this node's policy that they have asked for, at a bounded rate.

use std::collections::BTreeMap;

use neap_core::{LinkId, Span, Time};

/// The node sends at most about 1 MB of pieces a second, however many neighbours ask.
const NODE_GAP: Span = Span::millis(1);
/// A link gets at most about 200 kB a second, like its other control traffic.
const LINK_GAP: Span = Span::millis(5);
/// Both may be this far ahead of their rates, so that a small policy leaves at once.
const BURST: Span = Span::millis(40);

#[derive(Default)]
struct Request {
    digest: u64,
    first: u16,
    /// The bits of the pieces that have yet to be sent.
    pieces: u32,
    /// When the link's rate will have made up for the pieces so far.
    paid: Time,
}

#[derive(Default)]
pub struct Sending {
    requests: BTreeMap<LinkId, Request>,
    /// The same for the node's rate.
    paid: Time,
    /// The link whose turn is next.
    next: u16,
}

impl Sending {
    pub fn want(&mut self, link: LinkId, digest: u64, first: u16, pieces: u32) {
        let request = self.requests.entry(link).or_default();
        (request.digest, request.first, request.pieces) = (digest, first, pieces);
    }

    /// Drops all requests, as they were for another policy.
    pub fn clear(&mut self) {
        self.requests.clear();
    }

    pub fn deadline(&self) -> Time {
        let waiting = self.requests.values().filter(|it| it.pieces != 0).map(|it| it.paid).min();
        waiting.map_or(Time::NEVER, |paid| Time(paid.max(self.paid).0.saturating_sub(BURST.0)))
    }

    /// The link, digest and index of the next piece that may be sent. The links take turns. `slow_gap` is the time that a slow link needs for a piece.
    pub fn poll(&mut self, now: Time, slow_gap: impl Fn(LinkId) -> Span) -> Option<(LinkId, u64, u16)> {
        let is_due = |(_, it): &(&LinkId, &Request)| it.pieces != 0 && it.paid.max(self.paid) <= now + BURST;
        let mut in_turn =
            self.requests.range(LinkId(self.next)..).chain(self.requests.range(..LinkId(self.next)));
        let Some((&link, _)) = in_turn.find(is_due) else {
            self.requests.retain(|_, it| it.pieces != 0 || it.paid > now);
            return None;
        };
        let request = self.requests.get_mut(&link)?;
        let index = request.first.saturating_add(request.pieces.trailing_zeros() as u16);
        request.pieces &= request.pieces - 1;
        request.paid = request.paid.max(now) + slow_gap(link).max(LINK_GAP);
        self.paid = self.paid.max(now) + NODE_GAP;
        self.next = link.0.wrapping_add(1);
        Some((link, request.digest, index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pieces that each of so many neighbours gets in ten seconds, if all ask without end.
    fn served(links: u16) -> Vec<usize> {
        let (mut sending, mut counts) = (Sending::default(), vec![0; links.into()]);
        for now in (0..10_000).map(|ms| Time(0) + Span::millis(1000 + ms)) {
            (0..links).for_each(|link| sending.want(LinkId(link), 1, 0, u32::MAX));
            while let Some((link, ..)) = sending.poll(now, |_| Span::ZERO) {
                counts[link.index()] += 1;
            }
            assert!(sending.deadline() > now);
        }
        counts
    }

    #[test]
    fn neighbours_that_ask_without_end_share_a_bounded_rate() {
        assert_eq!(served(1), [2008]);
        assert!(served(100).iter().all(|count| (100..=101).contains(count)));
    }
}
