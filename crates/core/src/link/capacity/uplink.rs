//! Finds the links of this node that share one bottleneck, an *uplink*, and has one link of each uplink
//! measure it for all. It also gives the links their turns at sending trains.
//!
//! RFC 8382 groups flows whose delays vary alike. Here that would also group separate tunnels of one size
//! that were all filled at once. So the delay is varied on purpose: halfway through a train's passage, a
//! hello called a *feeler* leaves on every link. A link has *felt* the train if its feeler is held up about
//! as long as the one on the train's own link.
//!
//! Two links share an uplink if each has felt the other's train. Requiring both also tells an uplink from a
//! wide port that a narrow tunnel merely crosses. The links part again after two tests in a row in which one
//! does not feel the other. Links that share an uplink without knowing it take each other for other people's
//! traffic.
//!
//! A shaper's bucket lets trains through unfelt. The links behind it show themselves only by jamming together, and each
//! then takes its share for its limit. Separate shapers may do that too. So such links are joined only once one of them
//! has passed more than its share, and the sum of the shares is then the uplink's limit.
//!
//! A limit that only one link of an uplink runs into is [that tunnel's own](super::membership), and outlives any grouping.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::detector::NOTABLE_QUEUE;
use super::estimate::{ALIKE, Limit, Line, ROUGHLY};
use super::load::Load;
use super::membership::{Membership, Role};
use super::pace::LAG;
use super::{ANSWERED_WITHIN, Capacity, UplinkId};
use crate::link::allowance::Allowances;
use crate::link::sample::Sample;
use crate::{LinkId, Rate, Span, Time};

/// Two links of an uplink part once this many tests in a row say that they share nothing. One such test may
/// be chance.
const MISSES: u8 = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct Uplinks {
    /// The test in progress: the index of the link whose train is out, and when the feelers leave.
    test: Option<(usize, Time)>,
    /// Hellos left on every link at the last tick, so each link will know what its queue was before a train.
    primed: bool,
    /// The index of the link that sent the last train. All the other links have their turns before it sends
    /// again.
    last: usize,
    /// Has an entry for `(a, b)` if link `b` has felt a train of link `a`. The value is how many more tests
    /// in a row would have to miss to undo that.
    felt: BTreeMap<(usize, usize), u8>,
    /// The indices of the links of each uplink.
    groups: Vec<Vec<usize>>,
    /// For each link that our load has jammed together with others, the rates that all of them delivered in the last
    /// such jam.
    jams: BTreeMap<usize, Vec<(usize, Rate)>>,
}

fn each<L: AsMut<Capacity>>(links: &mut [Option<L>]) -> impl Iterator<Item = (usize, &mut Capacity)> {
    links.iter_mut().enumerate().filter_map(|(index, link)| Some((index, link.as_mut()?.as_mut())))
}

fn at<L: AsMut<Capacity>>(links: &mut [Option<L>], index: usize) -> &mut Capacity {
    links[index].as_mut().expect("a link is forgotten before it is removed").as_mut()
}

/// Whether the link's own line accounts for all that it delivered.
fn fills(line: Line, it: &Sample) -> bool {
    line.exact && ALIKE * it.delivered() > line.rate
}

/// The sum of the rates in a jam, unless the line of one of its links cannot have passed that much.
fn delivered_together<L: AsMut<Capacity>>(jam: &[(usize, Rate)], links: &mut [Option<L>]) -> Option<Rate> {
    let sum = jam.iter().map(|it| it.1).sum();
    jam.iter().all(|it| sum < ALIKE * at(links, it.0).bottleneck.line.rate).then_some(sum)
}

fn meet_one_queue(a: &Sample, b: &Sample, noise: Span) -> bool {
    (a.queue.max(b.queue) - a.queue.min(b.queue) - noise).as_secs() < (ALIKE - 1.0) * a.queue.as_secs()
}

impl Uplinks {
    /// Call this at every tick, between [`Capacity::count`] and [`Capacity::pace`]. `late` says that the host
    /// is short of processor time.
    pub fn tick<L: AsMut<Capacity>>(
        &mut self,
        now: Time,
        allowances: &mut Allowances,
        late: bool,
        links: &mut [Option<L>],
    ) {
        self.groups.iter().for_each(|members| single_out(now, members, links));
        self.read_test(now, links);
        self.note_jam(now, links);
        self.join_jammed(now, links);
        self.compare_queues(now, links);
        self.part_by_queues(now, links);
        let jams = each(links).filter(|(_, link)| now < link.jammed_until).count();
        each(links).for_each(|(_, link)| link.beside_jam = jams > usize::from(now < link.jammed_until));
        self.watch_ramps(now, links);
        self.groups.iter().for_each(|members| act_as_one(now, members, links));
        let (primed, mut waiting) = (std::mem::take(&mut self.primed), false);
        for index in (self.last + 1..links.len()).chain(0..links.len().min(self.last + 1)) {
            let Some(link) = links[index].as_mut().map(L::as_mut) else { continue };
            link.buy_filler(now, allowances, late);

            if !link.wants_train(now) {
                continue;
            }
            // Only one train with feelers may be out at a time, or a feeler could not tell which train had
            // held it up. A host that runs late sends no feelers on the other links, to save itself the work.
            let with_feelers = link.needs_feelers() && !late;
            if with_feelers && !(primed && self.test.is_none()) {
                waiting |= !primed && link.can_afford_train(now, allowances);
            } else if let Some(hellos) = link.start_train(now, allowances, late) {
                self.last = index;
                if with_feelers {
                    self.test = Some((index, hellos));
                    each(links).for_each(|(_, link)| link.send_feeler(hellos));
                }
            }
        }
        if waiting && self.test.is_none() {
            self.primed = true;
            each(links).filter(|(_, link)| link.is_up()).for_each(|(_, link)| link.hello_at = Some(now));
        }
    }

    /// Takes a link out of its uplink. Call it before the link is removed.
    pub fn forget<L: AsMut<Capacity>>(&mut self, now: Time, link: LinkId, links: &mut [Option<L>]) {
        self.test.take_if(|test| test.0 == link.index());
        self.jams.retain(|_, jam| jam.iter().all(|it| it.0 != link.index()));
        self.felt.retain(|&(from, to), _| from != link.index() && to != link.index());
        self.regroup(now, links);
    }

    /// Once the feelers of a test have been echoed or are overdue, notes which links felt the train.
    fn read_test<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) {
        let mut answered = || each(links).all(|(_, link)| !link.is_up() || link.feeler.rise.is_some());
        let is_over =
            |test: &mut (usize, Time)| now > test.1 && (now - test.1 > ANSWERED_WITHIN || answered());
        let Some((tested, _)) = self.test.take_if(is_over) else { return };
        let own = at(links, tested);
        let (noise, before, rate) = (own.detector.noise(), own.feeler.before, own.bottleneck.line.rate);
        // The test proves nothing if the tested link had a long queue before the train. That queue may have
        // been full, or growing by itself.
        let Some(rise) = own.feeler.rise.filter(|rise| before <= noise.max(*rise * 2)) else { return };
        let (mut with, mut without) = (vec![tested], Vec::new());
        for (index, link) in each(links).filter(|(index, _)| *index != tested) {
            let telling = rise > noise.max(link.detector.noise()) * 2;
            let Some(theirs) = link.feeler.rise.filter(|theirs| telling && *theirs < rise + rise / 2) else {
                continue;
            };
            // A link that has passed a far higher rate than the tested line's cannot be behind the same
            // bottleneck.
            if theirs >= rise / 2 && link.bottleneck.line.rate < ROUGHLY * rate {
                with.push(index);
                self.felt.insert((tested, index), MISSES);
                link.owed_train =
                    link.owed_train.or((!self.felt.contains_key(&(index, tested))).then_some(rate));
            } else {
                without.push(index);
            }
        }
        for (_, misses) in
            self.felt.iter_mut().filter(|((from, to), _)| with.contains(from) && without.contains(to))
        {
            *misses -= 1;
            at(links, tested).owed_train = Some(rate);
        }
        self.felt.retain(|_, misses| *misses > 0);
        self.regroup(now, links);
    }

    /// Notes the links that stand in a queue of one length, if it is of our making and no link's line explains it.
    fn note_jam<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) {
        let jammed = each(links).filter(|(_, link)| link.leads() && link.is_congested(now)).filter_map(
            |(index, link)| {
                let it = link.detector.lately_standing().filter(|it| !fills(link.bottleneck.line, it))?;
                Some((index, it, link.detector.noise()))
            },
        );
        let jammed: Vec<_> = jammed.collect();
        for &(index, sample, noise) in &jammed {
            let beside = jammed.iter().filter(|it| meet_one_queue(&sample, &it.1, noise));
            let jam: Vec<_> = beside.map(|it| (it.0, it.1.delivered())).collect();
            if jam.len() > 1 && at(links, index).bottleneck.limit().is_some_and(|it| !it.is_shared()) {
                self.jams.extend(jam.iter().map(|it| (it.0, jam.clone())));
            }
        }
    }

    /// Joins the links of a jam once one of them has passed clearly more than its share of it.
    fn join_jammed<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) {
        let has_outgrown = |&(&index, jam): &(&usize, &Vec<(usize, Rate)>)| {
            let bottleneck = &at(links, index).bottleneck;
            let is_over = |rate| jam.iter().any(|&(it, share)| it == index && rate > ALIKE * share);
            match bottleneck.limit() {
                Some(limit) => bottleneck.paces(now) && is_over(limit.available),
                None => !bottleneck.is_congested(now),
            }
        };
        let Some((&index, jam)) = self.jams.iter().find(has_outgrown) else { return };
        let is_possible = delivered_together(jam, links).is_some();
        for &(other, _) in jam.iter().filter(|it| is_possible && it.0 != index) {
            self.felt.extend([(index, other), (other, index)].map(|pair| (pair, MISSES)));
        }
        self.regroup(now, links);
        self.jams.remove(&index);
    }

    /// Finds uplinks that are already full, where no train would fit into the queue.
    ///
    /// A jammed link that passes far less than its line's rate shares its queue with something, and links
    /// that meet a queue of the same length are the likely partners. Separate buffers of one size also give
    /// equal queues, so links are joined only as far as one line can have passed their total. A wrong choice
    /// still empties the queues, and trains then correct it.
    fn compare_queues<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) {
        let mut queues: Vec<_> = each(links)
            .filter(|(_, link)| link.leads())
            .filter_map(|(index, link)| Some((index, link.detector.standing()?)))
            .collect();
        queues.sort_by_key(|(_, it)| Reverse(it.delivered() as u64));
        let mut joined = BTreeSet::new();
        for &(first, sample) in &queues {
            let link = at(links, first);
            let (rate, noise) =
                (link.bottleneck.rate().max(link.bottleneck.line.rate), link.detector.noise());
            let fits =
                link.bottleneck.line.exactly().map_or(0.0..ROUGHLY * rate, |line| line / ALIKE..ALIKE * line);
            let sharing =
                link.bottleneck.limit().is_some_and(Limit::is_shared) && ALIKE * sample.delivered() < rate;
            if !sharing || now >= link.jammed_until || joined.contains(&first) {
                continue;
            }
            let (mut others, mut delivered) = (Vec::new(), sample.delivered());
            for &(other, it) in queues.iter().filter(|(other, _)| *other != first && !joined.contains(other))
            {
                let line = at(links, other).bottleneck.line;
                let (is_own, is_same) = (fills(line, &it), meet_one_queue(&sample, &it, noise));
                if is_same && !is_own && line.rate < ROUGHLY * rate && delivered + it.delivered() < fits.end {
                    others.push(other);
                    delivered += it.delivered();
                }
            }
            for other in others.into_iter().filter(|_| fits.contains(&delivered)) {
                self.felt.extend([(first, other), (other, first)].map(|pair| (pair, MISSES)));
                joined.extend([first, other]);
            }
        }
        if !joined.is_empty() {
            self.regroup_with(now, &joined, links);
        }
    }

    /// Parts links whose recent queues differ widely. Links that share a bottleneck would meet the same
    /// queue.
    fn part_by_queues<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) {
        let known = self.felt.len();
        self.felt.retain(|&(from, to), _| {
            let [a, b] = [from, to].map(|index| at(links, index).detector.queues_lately(now));
            a.zip(b).is_none_or(|(a, b)| a.start < b.end * 2 + NOTABLE_QUEUE)
        });
        if self.felt.len() < known {
            self.regroup(now, links);
        }
    }

    /// Finds uplinks whose bottleneck is a policer or a shallow buffer, which delays no feeler. A ramp that
    /// fills such a bottleneck makes the other links lose packets too. So filler stops as soon as another
    /// link loses, and links that began to lose together with the ramping one are taken to share its uplink.
    fn watch_ramps<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) {
        let filling = each(links).any(|(_, link)| link.filler.rate > 0.0 && !link.bottleneck.is_on_trial());
        // Filler that overfills a shallow buffer also keeps out the hellos that would show the loss.
        let is_blind = filling && each(links).any(|(_, link)| link.is_unheard(now));
        let mut hurt = Vec::new();
        for (index, link) in each(links) {
            if is_blind && link.filler.rate > 0.0 {
                link.bottleneck.interrupt(now);
            }
            link.ramped_at = if link.bottleneck.is_ramping() { Some(now) } else { link.ramped_at };
            link.beside_filler =
                if filling && link.filler.rate == 0.0 { Some(now) } else { link.beside_filler };
            hurt.extend(link.hurt_at.filter(|&at| now - at < ANSWERED_WITHIN).map(|at| (index, at)));
        }
        let (known, mut sharers) = (self.felt.len(), BTreeSet::new());
        for &(other, other_at) in &hurt {
            let (line, filled) = (at(links, other).bottleneck.line.rate, at(links, other).beside_filler);
            for (index, link) in each(links).filter(|(index, _)| *index != other) {
                if link.filler.rate > 0.0
                    && !link.bottleneck.is_on_trial()
                    && filled.is_some()
                    && other_at > link.bottleneck.acted_at
                {
                    link.bottleneck.interrupt(now);
                }
                let is_near = |at: Time| (at - other_at).max(other_at - at) < LAG * 2;
                let together = link.ramped_at.is_some_and(is_near) && link.hurt_at.is_some_and(is_near);
                let rate = link.bottleneck.line.rate;
                if together
                    && !link.bottleneck.is_line_bound()
                    && line < ROUGHLY * rate
                    && rate < ROUGHLY * line
                {
                    self.felt.extend([(index, other), (other, index)].map(|pair| (pair, MISSES)));
                    sharers.extend([index, other]);
                }
            }
        }
        if self.felt.len() > known {
            self.regroup_with(now, &sharers, links);
        }
    }

    fn regroup<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) {
        self.regroup_with(now, &BTreeSet::new(), links);
    }

    /// Makes the uplinks follow `felt`. The `sharers` have just been seen to fill one bottleneck together.
    fn regroup_with<L: AsMut<Capacity>>(
        &mut self,
        now: Time,
        sharers: &BTreeSet<usize>,
        links: &mut [Option<L>],
    ) {
        let mut groups: Vec<Vec<usize>> = Vec::new();
        for &(low, high) in
            self.felt.keys().filter(|&&(from, to)| from < to && self.felt.contains_key(&(to, from)))
        {
            let joined = groups.extract_if(.., |group| group.contains(&low) || group.contains(&high));
            let members: BTreeSet<_> = joined.flatten().chain([low, high]).collect();
            groups.push(members.into_iter().collect());
        }
        if groups == self.groups {
            return;
        }
        // When an uplink breaks up, what its links passed together says nothing of any part of them. So they
        // forget it.
        let is_whole =
            |old: &&Vec<usize>| groups.iter().any(|new| old.iter().all(|index| new.contains(index)));
        each(links).for_each(|(_, link)| link.fall_in());
        for &index in self.groups.iter().filter(|old| !is_whole(old)).flatten() {
            let link = at(links, index);
            if !link.bottleneck.line.exact {
                (link.bottleneck, link.schedule) = Default::default();
            }
            if groups.iter().all(|new| !new.contains(&index)) {
                link.leave();
            }
        }
        for members in groups.iter().filter(|members| !self.groups.contains(members)) {
            // The limit of a link that has filled the uplink beside others was only what those left it. So a new uplink
            // starts from the best-known line, and from what its members delivered together in a jam. One that has
            // merely gained or lost a member keeps its limit.
            let shares = Vec::from_iter(
                members.iter().map(|index| sharers.contains(index) || self.jams.contains_key(index)),
            );
            let known = members.iter().filter(|_| !shares.contains(&true)).find_map(|&index| {
                let link = at(links, index);
                let is_limited = link.bottleneck.limit().is_some_and(|limit| !limit.is_shared());
                (link.membership.is_some() && is_limited).then_some(link.bottleneck)
            });
            let mut bottleneck = known.unwrap_or_default();
            let lines = members.iter().map(|&index| at(links, index).bottleneck.line);
            bottleneck.line = lines.max_by_key(|line| (line.exact, line.rate as u64)).unwrap_or_default();
            let delivered = |link: &mut Capacity| {
                link.detector.standing().filter(|_| link.leads()).map(|it| it.delivered())
            };
            if let Some(rate) =
                members.iter().filter_map(|&index| delivered(at(links, index))).reduce(|a, b| a + b)
                && ALIKE * rate > bottleneck.line.rate
            {
                bottleneck.meet(now, Limit::exclusive(rate));
            }
            let jams = members.iter().filter_map(|index| self.jams.remove(index));
            let jams = jams.filter(|jam| jam.iter().all(|it| members.contains(&it.0)));
            let jams = jams.filter_map(|jam| delivered_together(&jam, links));
            if let Some(rate) = jams.reduce(Rate::max) {
                bottleneck.meet(now, Limit::exclusive(rate));
            }
            // Earlier samples count only one link's traffic.
            bottleneck.interrupt(now);
            for (&index, was_a_share) in members.iter().zip(shares) {
                at(links, index).join(now, bottleneck, was_a_share);
            }
        }
        each(links).for_each(|(_, link)| link.membership = None);
        self.groups = groups;
        self.groups.iter().for_each(|members| assign_roles(now, members, links));
    }
}

/// Gives an uplink's new limit to its leader alone, if none of the other links has felt the trouble that set it.
fn single_out<L: AsMut<Capacity>>(now: Time, members: &[usize], links: &mut [Option<L>]) {
    let has_news = |link: &mut Capacity| link.leads_uplink() && link.bottleneck.has_new_limit(now);
    let Some(leader) = members.iter().copied().find(|&index| has_news(at(links, index))) else { return };
    let own = at(links, leader).detector.clone();
    let is_alone =
        members.iter().all(|&index| index == leader || !at(links, index).detector.has_trouble_of(&own));
    if let Some(share) = own.own_share().filter(|_| is_alone) {
        let link = at(links, leader);
        let own = link.bottleneck.hand_over_limit(now, share, link.aside.as_deref());
        link.aside = Some(Box::new(own));
        assign_roles(now, members, links);
    }
}

/// Tells each link of an uplink what the others have sent, and gives it its role.
fn act_as_one<L: AsMut<Capacity>>(now: Time, members: &[usize], links: &mut [Option<L>]) {
    assign_roles(now, members, links);
    let sent: u64 = members.iter().map(|&index| at(links, index).sent_in_tick).sum();
    for &index in members {
        let link = at(links, index);
        if link.sharing().is_some() {
            link.siblings_sent = link.siblings_sent.wrapping_add(sent - link.sent_in_tick);
        }
    }
}

/// Picks the link that leads an uplink, and copies what the leader knows of the bottleneck to all the
/// members. The link that carries the most leads, but it must carry twice as much as the present leader to
/// take over. A link that stands apart never leads.
fn assign_roles<L: AsMut<Capacity>>(now: Time, members: &[usize], links: &mut [Option<L>]) {
    let load: Load = members.iter().map(|&index| at(links, index).meter.load).sum();
    let led = members.iter().copied().find(|&index| at(links, index).leads_uplink());
    let source = at(links, led.unwrap_or(members[0]));
    source.fall_in();
    let (bottleneck, id) = (source.bottleneck, UplinkId(LinkId(members[0] as u16)));
    for &index in members {
        let link = at(links, index);
        link.fall_in();
        (link.bottleneck, link.membership) = (bottleneck, Some(Membership { id, load, role: Role::Follows }));
        link.stand_apart_if_narrower(now);
    }
    let members =
        Vec::from_iter(members.iter().copied().filter(|&index| at(links, index).sharing().is_some()));
    let weight = |index: &usize| {
        let link = at(links, *index);
        // A link that loses more than the others has a loss of its own, and so makes a poor leader. But a
        // link that is jammed, or whose loss awaits a trial, may be showing the uplink's congestion, and is
        // preferred.
        let carried: Rate = link.meter.load.offered() * ((1.0 - link.detector.loss).powi(16)) + 1.0;
        (
            link.is_up(),
            now < link.jammed_until || link.losing_since.is_some(),
            (carried * if Some(*index) == led { 2.0 } else { 1.0 }) as u64,
        )
    };
    let Some(leader) = members.iter().copied().max_by_key(weight) else { return };
    let mut schedule = at(links, led.unwrap_or(leader)).schedule;
    members.iter().for_each(|&index| schedule.merge(now, &at(links, index).schedule));
    members.iter().for_each(|&index| at(links, index).schedule = schedule);
    at(links, leader).membership = Some(Membership { id, load, role: Role::Leads });
}

#[cfg(test)]
mod tests {
    use super::*;

    impl AsMut<Capacity> for Capacity {
        fn as_mut(&mut self) -> &mut Capacity {
            self
        }
    }

    #[test]
    fn filler_stops_when_a_busy_link_beside_it_is_no_longer_heard() {
        let now = Time(0) + Span::secs(2);
        let goes_on = |heard| {
            let mut filling = Capacity::default();
            filling.filler.rate = 1e6;
            filling.bottleneck.start_ramp(Time(0), Limit::exclusive(1e6), Some(2e6));
            let mut busy = Capacity { sent: Some(0), heard, ..Capacity::default() };
            busy.meter.packets = 1000.0;
            let mut links = [Some(filling), Some(busy)];
            Uplinks::default().watch_ramps(now, &mut links);
            at(&mut links, 0).bottleneck.is_ramping()
        };
        assert_eq!([now, Time(0)].map(goes_on), [true, false]);
    }
}
