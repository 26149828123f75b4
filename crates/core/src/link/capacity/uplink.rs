//! Finds the links that share a bottleneck, and has one of each such uplink act for all.
//!
//! RFC 8382 groups flows whose delays vary alike. Here that would group tunnels of one size that one herd has filled,
//! so the delay is varied on purpose: halfway through a train's passage, a hello leaves on every link. A link whose
//! hello is held up as long as the train's own has felt it. Two links share an uplink if each has felt the other's
//! train, which also tells an uplink from a wide port that a narrow tunnel merely crosses. They part when either
//! fails to, twice if it has often felt it, or when one is congested for a second and the other is not.

use std::collections::BTreeSet;

use super::load::Load;
use super::{Capacity, UplinkId};
use crate::{LinkId, Rate, Span, Time};

/// How long a test waits for the echoes, and keeps the next test waiting.
const TEST_LASTS: Span = Span::millis(600);
const DIFFER_FOR: Span = Span::secs(1);

#[derive(Clone, Debug, Default)]
pub(crate) struct Uplinks {
    /// The link whose train is out, and when the hellos leave.
    test: Option<(usize, Time)>,
    /// Hellos left on every link at the last tick, so the queues before a train are known.
    primed: bool,
    /// The second link felt the first one's last train.
    felt: BTreeSet<(usize, usize)>,
    /// It had felt the one before too, so one miss may be chance.
    confirmed: BTreeSet<(usize, usize)>,
    groups: Vec<Vec<usize>>,
}

fn each<L: AsMut<Capacity>>(links: &mut [Option<L>]) -> impl Iterator<Item = (usize, &mut Capacity)> {
    links.iter_mut().enumerate().filter_map(|(index, link)| Some((index, link.as_mut()?.as_mut())))
}

fn at<L: AsMut<Capacity>>(links: &mut [Option<L>], index: usize) -> &mut Capacity {
    links[index].as_mut().expect("a link is forgotten before it is removed").as_mut()
}

impl Uplinks {
    /// Call it at every tick, between [`Capacity::count`] and [`Capacity::pace`].
    pub fn tick<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) {
        let known = self.felt.len();
        let mut changed = self.read_test(now, links);
        self.part_those_that_differ(now, links);
        self.join_those_that_blame_each_other(now, links);
        changed |= self.felt.len() != known;
        if changed {
            self.regroup(links);
        }
        self.groups.iter().for_each(|members| act_as_one(members, links));
        // Two trains at once would each pass for the other's echo.
        for (index, link) in each(links) {
            if let Some(hellos) = link.start_train(now, self.primed && self.test.is_none()) {
                self.test = Some((index, hellos));
            }
        }
        self.primed = self.test.is_none() && each(links).any(|(_, link)| link.next_train(now).is_some());
        if self.primed {
            each(links).filter(|(_, link)| link.is_up()).for_each(|(_, link)| link.hello_at = Some(now));
        }
        if let Some((_, hellos)) = self.test.filter(|test| test.1 > now) {
            each(links).for_each(|(_, link)| link.witness(hellos));
        }
    }

    /// The link is about to be removed.
    pub fn forget<L: AsMut<Capacity>>(&mut self, link: LinkId, links: &mut [Option<L>]) {
        self.test.take_if(|test| test.0 == link.index());
        self.felt.retain(|&(from, to)| from != link.index() && to != link.index());
        self.regroup(links);
    }

    /// Says whether a test has ended.
    fn read_test<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) -> bool {
        let mut answered = || each(links).all(|(_, link)| !link.is_up() || link.rise.is_some());
        let Some((tested, _)) =
            self.test.take_if(|test| now > test.1 && (now - test.1 > TEST_LASTS || answered()))
        else {
            return false;
        };
        let own = at(links, tested);
        let (Some(rise), noise, rate) = (own.rise, own.detector.noise(), own.bottleneck.line.rate) else {
            return false;
        };
        let (mut with, mut without) = (vec![tested], Vec::new());
        for (index, link) in each(links).filter(|(index, _)| *index != tested) {
            match link.rise.filter(|_| rise > noise.max(link.detector.noise()) * 2) {
                Some(theirs) if theirs < rise / 2 => without.push(index),
                Some(theirs) if theirs < rise * 3 / 2 => {
                    with.push(index);
                    if !self.felt.insert((tested, index)) {
                        self.confirmed.insert((tested, index));
                    } else if !self.felt.contains(&(index, tested)) {
                        link.owed_train = Some(rate);
                    }
                }
                _ => {}
            }
        }
        self.confirmed.retain(|pair| self.felt.contains(pair));
        if self.confirmed.iter().any(|pair| with.contains(&pair.0) && without.contains(&pair.1)) {
            at(links, tested).owed_train = Some(rate);
        }
        self.felt.retain(|pair| {
            !(with.contains(&pair.0) && without.contains(&pair.1)) || self.confirmed.remove(pair)
        });
        true
    }

    /// Links that fill an uplink together may each take the rest for other people's traffic, and no train fits into
    /// their queue. So they are taken to be one if they stand in the same queue, until a train can tell.
    fn join_those_that_blame_each_other<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) {
        let full = each(links).filter(|(_, link)| link.is_queueing(now));
        let full: Vec<_> = full
            .map(|(index, link)| (index, link.queue, link.detector.noise(), link.bottleneck.is_shared()))
            .collect();
        for &(blaming, queue, noise, _) in full.iter().filter(|link| link.3) {
            let same = full
                .iter()
                .filter(|other| other.0 != blaming && other.1.0.abs_diff(queue.0) < (noise + queue / 16).0);
            self.felt.extend(same.flat_map(|other| [(blaming, other.0), (other.0, blaming)]));
        }
    }

    fn part_those_that_differ<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) {
        for members in &self.groups {
            // The pace of an overloaded uplink keeps its queue empty, so any trouble is one link's own.
            let first = at(links, members[0]);
            if first.membership.is_some_and(|it| it.load.firm > first.bottleneck.capacity()) {
                continue;
            }
            let mut lately = |index: usize| {
                let link = at(links, index);
                [link.calm_at, link.troubled_at].map(|at| now - at < DIFFER_FOR)
            };
            if members.iter().any(|&index| lately(index) == [true, false]) {
                for odd in members
                    .iter()
                    .copied()
                    .filter(|&index| lately(index) == [false, true])
                    .collect::<Vec<_>>()
                {
                    self.felt.retain(|&(from, to)| from != odd && to != odd);
                    // Its path may only have become longer.
                    at(links, odd).owed_train = at(links, odd).bottleneck.line.exactly();
                }
            }
        }
    }

    fn regroup<L: AsMut<Capacity>>(&mut self, links: &mut [Option<L>]) {
        let mut groups: Vec<Vec<usize>> = Vec::new();
        for &(low, high) in
            self.felt.iter().filter(|&&(from, to)| from < to && self.felt.contains(&(to, from)))
        {
            let joined = groups.extract_if(.., |group| group.contains(&low) || group.contains(&high));
            let members: BTreeSet<_> = joined.flatten().chain([low, high]).collect();
            groups.push(members.into_iter().collect());
        }
        each(links).for_each(|(_, link)| link.membership = None);
        for members in &groups {
            if !self.groups.iter().any(|old| members.iter().all(|member| old.contains(member))) {
                members.iter().for_each(|&index| at(links, index).bottleneck.widen());
            }
        }
        self.groups = groups;
    }
}

/// A link's place in an uplink.
#[derive(Clone, Copy, Debug)]
pub(super) struct Membership {
    pub id: UplinkId,
    /// All that the uplink is offered.
    pub load: Load,
    /// Whether this link's hellos and trains measure the uplink.
    pub leads: bool,
    pub measuring: bool,
}

/// The first link that carries a fair part of the traffic leads, and the others take what it believes.
fn act_as_one<L: AsMut<Capacity>>(members: &[usize], links: &mut [Option<L>]) {
    let load: Load = members.iter().map(|&index| at(links, index).meter.load).sum();
    let sent: u64 = members.iter().map(|&index| at(links, index).sent_in_tick).sum();
    let fair = load.offered() / (4 * members.len()) as Rate;
    let leads = |&index: &usize| at(links, index).is_up() && at(links, index).meter.load.offered() >= fair;
    let leader = members.iter().copied().find(leads).unwrap_or(members[0]);
    let Capacity { bottleneck, mut schedule, train, .. } = *at(links, leader);
    members.iter().for_each(|&index| schedule.merge(&at(links, index).schedule));
    for &index in members {
        let link = at(links, index);
        (link.bottleneck, link.schedule) = (bottleneck, schedule);
        link.siblings_sent = link.siblings_sent.wrapping_add(sent - link.sent_in_tick);
        let id = UplinkId(LinkId(members[0] as u16));
        link.membership = Some(Membership { id, load, leads: index == leader, measuring: train.is_some() });
    }
}
