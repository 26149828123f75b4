//! Decides which of an exit's ways out are its clients'. Nothing here does I/O.
//!
//! A way is theirs if their packets have taken it, or if their [probes](super::probes) would. So no refused packet can
//! withdraw an exit through which its clients could browse, and one that has withdrawn needs no packet to return.

use std::collections::{BTreeMap, BTreeSet};

use neap_core::{Span, Time};

use super::probes::{Fate, Fates, OTHER_PORT};

/// So many packets between two looks show that a mark is in use, though no probe gets it.
const ENOUGH: u64 = 20;
/// Such a mark makes up for the loss of the others only if it has carried one in so many of all packets.
const LEAST_SHARE: u64 = 10;
/// An exit that has passed neither a packet nor a probe may yet have a way for other packets. It is tried again after the
/// first span for each packet that it has refused, but within the bounds of the other two.
const RETRY: (Span, Span, Span) = (Span::secs(10), Span::secs(30), Span::secs(600));

/// For one IP version.
#[derive(Default)]
pub struct Usage {
    /// The marks with which the clients' packets have found a way out.
    pub served: BTreeSet<u32>,
    /// How many have done so in this run, by their marks.
    carried: BTreeMap<u32, u64>,
    /// The probes' fates at the last look, and the fates that had a way out then.
    fates: Fates,
    open: BTreeSet<Fate>,
    /// The packets that have come while no mark was served, and until when they count.
    refused: (u64, Time),
}

impl Usage {
    pub fn fates(&self) -> &Fates {
        &self.fates
    }

    pub fn forget(&mut self) {
        (self.served, self.carried, self.refused) = Default::default();
    }

    /// Gives those of the `open` fates, which have a way out, that are the clients'. `packets` have come since the last look.
    pub fn review(
        &mut self,
        now: Time,
        open: BTreeSet<Fate>,
        packets: &BTreeMap<u32, u64>,
        fates: Fates,
    ) -> BTreeSet<Fate> {
        let had_way = &std::mem::replace(&mut self.open, open) | &self.open;
        let before = std::mem::replace(&mut self.fates, fates);
        self.count(packets, &had_way);
        self.follow_moves(&before);
        let count: u64 = packets.values().sum();
        if self.served.is_empty() && count > 0 {
            self.refused.0 += count;
            // A firewall that marks every probe has a way in mind for the clients, and that is down.
            let is_all_marked = self.fates.values().all(|&it| it != Fate::Marked(0));
            let least = if is_all_marked { RETRY.2 } else { RETRY.1 };
            self.refused.1 = now + (RETRY.0 * self.refused.0.min(1000)).clamp(least, RETRY.2);
        }
        if self.fates.is_empty() || self.served.is_empty() && now >= self.refused.1 {
            return self.open.clone();
        }
        // Not every node is a client, and the firewall may treat the others differently.
        let served = BTreeSet::from_iter(self.served.iter().copied().map(Fate::Marked));
        let clients =
            BTreeSet::from_iter(self.fates.iter().filter(|it| served.contains(it.1)).map(|it| it.0.0));
        let theirs = self.fates.iter().filter(|it| clients.is_empty() || clients.contains(&it.0.0));
        let theirs = theirs.filter(|it| it.0.1 != OTHER_PORT || served.is_empty());
        let all: u64 = self.carried.values().sum();
        let is_major =
            |mark: &u32| clients.is_empty() || self.carried.get(mark).unwrap_or(&0) * LEAST_SHARE >= all;
        let major = self.served.iter().copied().filter(is_major).map(Fate::Marked);
        let ways =
            BTreeSet::from_iter(theirs.map(|it| *it.1).chain(major).filter(|it| self.open.contains(it)));
        if ways.is_empty() && clients.is_empty() && !self.served.is_empty() {
            // No probe could show that these clients have moved to another mark, so the exit must be tried again.
            (self.served, self.refused) = (BTreeSet::new(), (0, now + RETRY.1));
        } else if ways.is_empty() {
            // The next run will not know how little these have carried.
            self.served.retain(|&it| !self.open.contains(&Fate::Marked(it)));
        }
        ways
    }

    fn count(&mut self, packets: &BTreeMap<u32, u64>, had_way: &BTreeSet<Fate>) {
        for (&mark, count) in packets.iter().filter(|it| had_way.contains(&Fate::Marked(*it.0))) {
            *self.carried.entry(mark).or_default() += count;
        }
        // Any other mark is refused on purpose.
        let counts = |mark: &u32| had_way.contains(&Fate::Marked(*mark)) || self.served.contains(mark);
        let most = packets.iter().filter(|it| *it.1 > 0 && counts(it.0)).max_by_key(|it| it.1);
        let Some((&mark, &count)) = most else { return };
        let is_probed = |mark| self.fates.values().any(|&it| it == Fate::Marked(mark));
        if count >= ENOUGH && !had_way.contains(&Fate::Marked(mark)) && is_probed(mark) {
            // Most packets are being lost, and a way for some special ones does not make up for that.
            self.served.retain(|&it| is_probed(it));
        }
        if count >= ENOUGH
            || is_probed(mark)
            || !self.fates.values().any(|it| had_way.contains(it)) && self.served.is_empty()
        {
            self.served.insert(mark);
        }
    }

    /// The firewall may have moved a client from a mark that it used to one that has a way out.
    fn follow_moves(&mut self, before: &Fates) {
        let served = self.served.clone();
        let moves = self.fates.iter().filter_map(|(probe, fate)| match (*before.get(probe)?, *fate) {
            (Fate::Marked(old), Fate::Marked(new)) if old != new => Some((old, new)),
            _ => None,
        });
        let is_open = |mark| self.open.contains(&Fate::Marked(mark));
        let (left, joined): (Vec<_>, Vec<_>) =
            moves.filter(|it| served.contains(&it.0) && is_open(it.1)).unzip();
        self.served.retain(|it| !left.contains(it));
        self.served.extend(joined);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the exit is announced after a look at which these marks have a way, and each node's probe gets one of `probes`.
    fn stays(usage: &mut Usage, second: u64, open: &[u32], packets: &[(u32, u64)], probes: &[u32]) -> bool {
        let fates =
            (1..).zip(probes).map(|(node, &mark)| (([10, 9, 0, node].into(), 443), Fate::Marked(mark)));
        let (now, open) = (Time(0) + Span::secs(second), open.iter().copied().map(Fate::Marked).collect());
        !usage.review(now, open, &packets.iter().copied().collect(), fates.collect()).is_empty()
    }

    #[test]
    fn the_loss_of_a_way_for_special_packets_withdraws_nothing_however_many_they_are() {
        let usage = &mut Usage::default();
        assert!((0..20).all(|second| stays(usage, second, &[0, 2], &[(2, 500)], &[0])));
        assert!((20..40).all(|second| stays(usage, second, &[0], &[(2, 500)], &[0])));
    }

    #[test]
    fn nor_does_such_a_way_keep_an_exit_that_loses_most_packets() {
        let usage = &mut Usage::default();
        assert!([0, 2].into_iter().all(|mark| stays(usage, 0, &[0, 2], &[(mark, 50)], &[0])));
        stays(usage, 1, &[2], &[], &[0]);
        assert!(!stays(usage, 5, &[2], &[(0, 50), (2, 30)], &[0]));
    }

    #[test]
    fn nor_does_a_trickle_that_has_had_a_quiet_minute_to_itself() {
        let usage = &mut Usage::default();
        assert!(stays(usage, 0, &[0, 2], &[(2, 20_000)], &[2]));
        assert!((1..13).all(|look| stays(usage, 5 * look, &[0, 2], &[(0, 50)], &[2])));
        assert!(!stays(usage, 65, &[0], &[(0, 50)], &[2]));
        let restarted = &mut Usage { served: usage.served.clone(), ..Usage::default() };
        assert!(!stays(restarted, 70, &[0], &[], &[2]));
    }

    #[test]
    fn a_client_that_is_blocked_withdraws_nothing_but_one_that_has_lost_its_way_does() {
        let usage = &mut Usage::default();
        assert!(stays(usage, 0, &[0, 2], &[(9, 500)], &[9, 0]));
        assert!(stays(usage, 5, &[0, 2], &[(2, 5)], &[2, 0]));
        assert!(stays(usage, 10, &[0, 2], &[(9, 500)], &[9, 0]));
        assert!(!stays(usage, 15, &[0], &[], &[2, 0]));
        assert!(stays(usage, 20, &[0], &[], &[0, 0]));
    }

    #[test]
    fn an_exit_whose_marked_way_is_down_from_its_start_stays_away_until_that_is_up() {
        let usage = &mut Usage::default();
        assert!(!stays(usage, 0, &[0], &[(2, 1)], &[2]));
        assert!(!stays(usage, 500, &[0], &[], &[2]));
        assert!(stays(usage, 505, &[0, 2], &[], &[2]));
    }

    #[test]
    #[should_panic(expected = "known issue: an exit is announced to all clients or to none")]
    fn an_exit_withdraws_when_most_of_its_clients_have_lost_their_way() {
        let usage = &mut Usage::default();
        assert!([1, 2].into_iter().all(|mark| stays(usage, 0, &[1, 2], &[(mark, 50)], &[1, 2, 2])));
        let has_stayed = stays(usage, 5, &[1], &[(2, 500)], &[1, 2, 2]);
        assert!(!has_stayed, "known issue: an exit is announced to all clients or to none");
    }

    #[test]
    fn clients_that_no_probe_resembles_can_be_moved_before_or_after_their_way_is_lost() {
        let usage = &mut Usage::default();
        assert!(stays(usage, 0, &[1, 2, 3], &[(1, 20_000)], &[0]));
        assert!(stays(usage, 5, &[1, 2, 3], &[(2, 50)], &[0]));
        assert!(stays(usage, 10, &[2, 3], &[], &[0]));
        assert!(!stays(usage, 15, &[3], &[], &[0]));
        assert!(stays(usage, 45, &[3], &[], &[0]));
    }

    #[test]
    #[should_panic(expected = "known issue: a trickle keeps an exit whose traffic no probe resembles")]
    fn a_trickle_by_another_mark_does_not_keep_such_clients_on_a_dead_exit() {
        let usage = &mut Usage::default();
        assert!(stays(usage, 0, &[1, 2], &[(1, 20_000)], &[0]));
        assert!(stays(usage, 5, &[1, 2], &[(2, 30)], &[0]));
        let has_stayed = (2..20).all(|look| stays(usage, 5 * look, &[2], &[(1, 500)], &[0]));
        assert!(!has_stayed, "known issue: a trickle keeps an exit whose traffic no probe resembles");
    }

    #[test]
    #[should_panic(expected = "known issue: such an exit returns only at its next retry")]
    fn their_exit_returns_as_soon_as_their_way_does() {
        let usage = &mut Usage::default();
        assert!(stays(usage, 0, &[1], &[(1, 500)], &[0]));
        assert!(!stays(usage, 5, &[], &[], &[0]));
        let is_prompt = stays(usage, 10, &[1], &[], &[0]);
        assert!(stays(usage, 35, &[1], &[], &[0]));
        assert!(is_prompt, "known issue: such an exit returns only at its next retry");
    }

    #[test]
    fn a_new_exit_stays_if_only_its_web_traffic_has_no_way() {
        let fates = [(443, 2), (OTHER_PORT, 0)]
            .map(|(port, mark)| (([10, 9, 0, 1].into(), port), Fate::Marked(mark)));
        let open = BTreeSet::from([Fate::Marked(0)]);
        assert_eq!(Usage::default().review(Time(0), open.clone(), &[(2, 1)].into(), fates.into()), open);
    }

    #[test]
    fn an_exit_that_lets_no_web_traffic_out_stays_once_it_has_passed_a_packet() {
        let usage = &mut Usage::default();
        assert!(stays(usage, 0, &[2], &[(0, 500), (2, 1)], &[0]));
        assert!(stays(usage, 5, &[2], &[(0, 500)], &[0]));
    }

    #[test]
    #[should_panic(expected = "known issue: it looks like an exit that is dead from its start")]
    fn and_before_that_too() {
        let usage = &mut Usage::default();
        let has_stayed = stays(usage, 0, &[2], &[(0, 3)], &[0]);
        assert!(stays(usage, 30, &[2], &[], &[0]));
        assert!(has_stayed, "known issue: it looks like an exit that is dead from its start");
    }
}
