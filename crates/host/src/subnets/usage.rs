//! Decides which of an exit's ways out are its clients'. Nothing here does I/O.
//!
//! A way is theirs if their packets have taken it, or if their [probes](super::probes) would. So no refused packet can
//! withdraw an exit through which its clients could browse, and one that has withdrawn needs no packet to return.
//! Where no probe resembles their traffic, only [`Witnesses`] and a [`Trial`] can tell.

use std::collections::{BTreeMap, BTreeSet};

use neap_core::Time;

use super::probes::{Call, Fate, Fates, OTHER_PORT};
use super::trial::{ENOUGH, Trial};
use super::witnesses::{Move, Witnesses};

/// A mark makes up for the loss of the probes' way only if it has carried one in so many of all packets.
const LEAST_SHARE: u64 = 10;
/// Only so many leading bits of a count are saved, so that the state seldom changes.
const SAVED_BITS: u32 = 4;

/// For one IP version.
#[derive(Default)]
pub struct Usage {
    /// The marks with which the clients' packets have found a way out.
    pub served: BTreeSet<u32>,
    /// How many have done so, for each mark that any packet has had.
    carried: BTreeMap<u32, u64>,
    /// The probes' fates at the last look, and the fates that had a way out then.
    fates: Fates,
    open: BTreeSet<Fate>,
    pub trial: Trial,
    witnesses: Witnesses,
    /// A reload has come since the last look.
    pub may_forget: bool,
}

impl Usage {
    pub fn recall(served: BTreeSet<u32>, carried: BTreeMap<u32, u64>) -> Self {
        Self { served, carried, trial: Trial::after_restart(), ..Self::default() }
    }

    /// About how many packets each mark has carried.
    pub fn history(&self) -> impl Iterator<Item = (u32, u64)> {
        self.carried.iter().filter_map(|(&mark, &count)| {
            let dropped = (count.checked_ilog2()? + 1).saturating_sub(SAVED_BITS);
            Some((mark, count >> dropped << dropped))
        })
    }

    pub fn fates(&self) -> &Fates {
        &self.fates
    }

    /// The calls to show the firewall beside the usual probes. `samples` gives some of a mark's `packets`.
    pub fn witnesses(
        &mut self,
        open: &BTreeSet<Fate>,
        packets: &BTreeMap<u32, u64>,
        mut samples: impl FnMut(u32) -> Vec<Call>,
    ) -> BTreeSet<Call> {
        if self.served.iter().any(|&it| self.is_probed(it)) {
            self.witnesses = Witnesses::default();
            return BTreeSet::new();
        }
        for (&mark, &count) in packets.iter().filter(|it| open.contains(&Fate::Marked(*it.0))) {
            self.witnesses.add(mark, count, || samples(mark));
        }
        self.witnesses.calls(self.served.iter().any(|&it| !open.contains(&Fate::Marked(it)))).collect()
    }

    /// Traffic that the firewall has moved takes its share of the old mark's history along.
    pub fn hear_witnesses(&mut self, open: &BTreeSet<Fate>, fates: &BTreeMap<Call, Fate>) {
        let (is_open, before) = (|mark| open.contains(&Fate::Marked(mark)), self.carried.clone());
        let moves = self.witnesses.moves(fates, |mark| is_open(mark) || self.served.contains(&mark));
        for Move { from, to, of } in moves {
            let share = before.get(&from).unwrap_or(&0) / of;
            *self.carried.entry(from).or_default() -= share;
            *self.carried.entry(to).or_default() += share;
            if self.served.contains(&from) && is_open(to) {
                self.served.insert(to);
                self.trial = Trial::default();
            }
        }
    }

    fn is_probed(&self, mark: u32) -> bool {
        self.fates.values().any(|&it| it == Fate::Marked(mark))
    }

    /// Gives those of the `open` fates, which have a way out, that are the clients'. `packets` have come since the last look.
    pub fn review(
        &mut self,
        now: Time,
        open: BTreeSet<Fate>,
        packets: &BTreeMap<u32, u64>,
        fates: Fates,
    ) -> BTreeSet<Fate> {
        if std::mem::take(&mut self.may_forget) {
            let ways = self.review(now, open.clone(), packets, fates.clone());
            if !ways.is_empty() {
                return ways;
            }
            (self.served, self.carried, self.trial, self.witnesses) = Default::default();
        }
        let was_open = std::mem::replace(&mut self.open, open);
        let had_way = &was_open | &self.open;
        let before = std::mem::replace(&mut self.fates, fates);
        let was_new = self.served.is_empty();
        self.count(packets, &had_way);
        self.follow_moves(&before);
        // Not every node is a client, and the firewall may treat the others differently.
        let served = BTreeSet::from_iter(self.served.iter().copied().map(Fate::Marked));
        let clients =
            BTreeSet::from_iter(self.fates.iter().filter(|it| served.contains(it.1)).map(|it| it.0.0));
        let tried = self.carried.keys().filter(|_| was_new);
        let mut known = self.served.iter().chain(tried).copied().map(Fate::Marked);
        let has_changed = known.any(|it| was_open.contains(&it) != self.open.contains(&it));
        if has_changed || was_new != served.is_empty() || !clients.is_empty() {
            self.trial = Trial::default();
        }
        let marks = if clients.is_empty() { self.marks_on_trial(now, packets) } else { self.major_marks() };
        if self.fates.is_empty() {
            return self.open.clone();
        }
        let theirs = self.fates.iter().filter(|it| clients.is_empty() || clients.contains(&it.0.0));
        let theirs = theirs.filter(|it| it.0.1 != OTHER_PORT || served.is_empty()).map(|it| *it.1);
        let ways = &theirs.chain(marks).collect() & &self.open;
        if ways.is_empty() && !clients.is_empty() {
            // These have carried too little to count.
            self.served.retain(|&it| !self.open.contains(&Fate::Marked(it)));
        }
        ways
    }

    fn major_marks(&self) -> Vec<Fate> {
        let all: u64 = self.carried.values().sum();
        let is_major = |mark: &u32| self.carried.get(mark).unwrap_or(&0) * LEAST_SHARE >= all;
        self.served.iter().copied().filter(is_major).map(Fate::Marked).collect()
    }

    /// The served marks that have a way. Without one, the firewall may have moved the clients to any other.
    fn marks_on_trial(&mut self, now: Time, packets: &BTreeMap<u32, u64>) -> Vec<Fate> {
        let is_in_use = |it: &(&u32, &u64)| *it.1 >= ENOUGH && self.open.contains(&Fate::Marked(*it.0));
        self.served.extend(self.carried.iter().filter(is_in_use).map(|it| *it.0));
        let (left, mut gone): (Vec<_>, Vec<_>) =
            self.served.iter().partition(|&&it| self.open.contains(&Fate::Marked(it)));
        // Beside a way that works, one that no packet misses has no say.
        gone.retain(|mark| left.is_empty() || packets.get(mark) > Some(&0));
        let carried = |marks: &[u32]| marks.iter().filter_map(|it| self.carried.get(it)).sum();
        if self.served.is_empty() {
            self.trial.judge_new(now, self.fates.values().all(|&it| it != Fate::Marked(0)));
        } else {
            self.trial.judge(now, carried(&gone), (!left.is_empty()).then(|| carried(&left)));
        }
        match (self.trial.has_failed(now), left.is_empty()) {
            (true, _) => Vec::new(),
            (false, true) => self.open.iter().copied().collect(),
            (false, false) => left.into_iter().map(Fate::Marked).collect(),
        }
    }

    fn count(&mut self, packets: &BTreeMap<u32, u64>, had_way: &BTreeSet<Fate>) {
        for (&mark, &count) in packets.iter().filter(|it| *it.1 > 0) {
            let carried = self.carried.entry(mark).or_default();
            if had_way.contains(&Fate::Marked(mark)) {
                *carried += count;
                self.trial.passed += count;
            } else if self.served.is_empty() || self.served.contains(&mark) {
                self.trial.lost += count;
            }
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
        let mut known = self.fates.values().copied().chain(self.served.iter().copied().map(Fate::Marked));
        if count >= ENOUGH || is_probed(mark) || !known.any(|it| had_way.contains(&it)) {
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
    use neap_core::Span;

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

    /// Mark 1 has carried nearly all, and has just lost its way. Mark 2 has carried a trickle.
    fn bereft() -> Usage {
        let mut usage = Usage::default();
        assert!(stays(&mut usage, 0, &[1, 2], &[(1, 2_000_000)], &[0]));
        assert!(stays(&mut usage, 5, &[1, 2], &[(2, 30_000)], &[0]));
        assert!(stays(&mut usage, 9, &[2], &[(1, 500)], &[0]));
        usage
    }

    /// The seconds from 10 to 999 at which the exit is announced. Only then do the packets of a second come.
    fn announced(usage: &mut Usage, open: &[u32], packets: impl Fn(u64) -> Vec<(u32, u64)>) -> Vec<u64> {
        let mut is_there = true;
        Vec::from_iter((10..1000).filter(|&second| {
            let packets = if is_there { packets(second) } else { Vec::new() };
            is_there = stays(usage, second, open, &packets, &[0]);
            is_there
        }))
    }

    #[test]
    fn a_trickle_by_another_mark_does_not_keep_such_clients_on_a_dead_exit() {
        let mut restarted = Usage::recall(bereft().served, bereft().history().collect());
        stays(&mut restarted, 9, &[2], &[], &[0]);
        for mut usage in [bereft(), restarted] {
            assert_eq!(announced(&mut usage, &[2], |_| vec![(1, 50), (2, 30)]), [40, 161, 642]);
            assert!(stays(&mut usage, 1000, &[1, 2], &[], &[0]));
        }
    }

    #[test]
    fn nor_does_it_if_they_send_little() {
        assert!(!announced(&mut bereft(), &[2], |_| vec![(1, 1)]).contains(&30));
    }

    #[test]
    fn a_flow_that_a_failover_has_left_behind_withdraws_nothing_in_a_quiet_spell() {
        let packets = |second| vec![(1, 1), (2, if second < 20 { 500 } else { 0 })];
        assert_eq!(announced(&mut bereft(), &[2], packets).len(), 990);
    }

    #[test]
    fn a_late_failover_is_found_by_the_next_trial_however_little_it_carries() {
        for (open, mark) in [(&[2, 3][..], 2), (&[2, 3], 3), (&[3], 3)] {
            let packets = |second| vec![if second < 20 { (1, 50) } else { (mark, 1) }, (9, 50)];
            assert_eq!(announced(&mut bereft(), open, packets), Vec::from_iter(40..1000));
        }
    }

    /// No witness resembles these packets.
    #[test]
    #[should_panic(expected = "known issue: only a trial shows a failover that no probe meets")]
    fn a_failover_to_an_unused_mark_ends_the_outage_at_once() {
        assert!(announced(&mut bereft(), &[3], |_| vec![(1, 50)]).len() < 10);
        let seconds = announced(&mut bereft(), &[3], |second| vec![(if second < 12 { 1 } else { 3 }, 50)]);
        assert!(seconds.contains(&15), "known issue: only a trial shows a failover that no probe meets");
    }

    #[test]
    fn a_restart_is_a_trial_too() {
        let usage = &mut Usage::recall([1].into(), [(1, 500)].into());
        assert!(stays(usage, 0, &[3], &[], &[0]));
        assert!(!stays(usage, 5, &[3], &[(1, 1)], &[0]));
    }

    #[test]
    fn the_loss_of_the_trickles_way_withdraws_nothing() {
        assert_eq!(announced(&mut bereft(), &[1], |_| vec![(2, 30)]).len(), 990);
    }

    #[test]
    fn nor_does_a_monitor_that_misses_it_for_ever() {
        let mut restarted = Usage::recall(bereft().served, bereft().history().collect());
        assert_eq!(announced(&mut restarted, &[1], |_| vec![(2, 30_000)]).len(), 990);
    }

    #[test]
    fn nor_one_that_began_before_clients_who_send_little() {
        let usage = &mut Usage::default();
        assert!(stays(usage, 0, &[1, 2], &[(2, 1)], &[0]));
        assert!((1..10).all(|second| stays(usage, second, &[1, 2], &[(1, 10), (2, 1)], &[0])));
        assert_eq!(announced(usage, &[1], |_| vec![(2, 5)]).len(), 990);
    }

    #[test]
    #[should_panic(expected = "known issue: a monitor that has sent most packets passes for the clients")]
    fn nor_one_that_has_sent_most_packets() {
        let usage = &mut Usage::default();
        assert!((0..10).all(|second| stays(usage, second, &[1, 2], &[(1, 3), (2, 5)], &[0])));
        let seconds = announced(usage, &[1], |_| vec![(1, 3), (2, 5)]).len();
        assert_eq!(seconds, 990, "known issue: a monitor that has sent most packets passes for the clients");
    }

    #[test]
    #[should_panic(expected = "known issue: an idle mark's history outlasts a restart")]
    fn nor_one_on_a_way_that_the_clients_left_before_a_restart() {
        let restarted = &mut Usage::recall([1, 2].into(), [(1, 20_000), (2, 500)].into());
        assert!(stays(restarted, 0, &[1, 2], &[(2, 500)], &[0]));
        let seconds = announced(restarted, &[2], |second| vec![(1, 1), (2, (second % 3 == 0).into())]).len();
        assert_eq!(seconds, 990, "known issue: an idle mark's history outlasts a restart");
    }

    #[test]
    #[should_panic(expected = "known issue: an idle mark's history outlasts a restart")]
    fn an_exit_withdraws_with_the_mark_to_which_its_clients_were_moved_before_a_restart() {
        let restarted = &mut Usage::recall([1, 2].into(), [(1, 20_000), (2, 500)].into());
        assert!(stays(restarted, 0, &[1, 2], &[(2, 500)], &[0]));
        let seconds = announced(restarted, &[1], |_| vec![(2, 50)]).len();
        assert!(stays(restarted, 1000, &[1, 2], &[], &[0]));
        assert!(seconds < 20, "known issue: an idle mark's history outlasts a restart");
    }

    #[test]
    fn a_reload_forgets_only_what_keeps_the_exit_away() {
        let usage = &mut Usage { may_forget: true, ..bereft() };
        assert_eq!(announced(usage, &[1], |_| vec![(2, 30)]).len(), 990);
        assert!(!stays(usage, 1000, &[3], &[], &[0]));
        usage.may_forget = true;
        assert!(stays(usage, 1001, &[3], &[], &[0]));
    }

    /// A look at which the `firewall` marks each port's calls, and each of `packets` is for the port that equals its mark.
    fn witness(usage: &mut Usage, open: &[u32], packets: &[(u32, u64)], firewall: fn(u16) -> u32) {
        let call = |mark| Call { from: [10, 9, 0, 1].into(), to: [20, 0, 0, 1].into(), port: mark as u16 };
        let open = open.iter().copied().map(Fate::Marked).collect();
        let calls = usage.witnesses(&open, &packets.iter().copied().collect(), |mark| vec![call(mark)]);
        usage.hear_witnesses(
            &open,
            &calls.into_iter().map(|it| (it, Fate::Marked(firewall(it.port)))).collect(),
        );
    }

    #[test]
    fn a_witness_whose_probe_never_had_its_mark_shows_no_failover() {
        for (at_first, has_moved) in [(u32::from as fn(u16) -> u32, true), (|_| 2, false)] {
            let usage = &mut bereft();
            witness(usage, &[1, 2], &[(1, 500), (2, 30)], at_first);
            witness(usage, &[2], &[], |_| 2);
            assert_eq!(stays(usage, 10, &[2], &[(1, 50)], &[0]), has_moved);
        }
    }

    #[test]
    fn their_exit_returns_as_soon_as_their_way_does() {
        for at_first in [&[1][..], &[]] {
            let usage = &mut Usage::default();
            stays(usage, 0, at_first, &[(1, 500)], &[0]);
            assert!(!stays(usage, 5, &[], &[], &[0]));
            assert!(!stays(usage, 7, &[3], &[], &[0]), "that way is not theirs");
            assert!(stays(usage, 10, &[1], &[], &[0]));
        }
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
