//! Finds the links that share a bottleneck, and has one of each such uplink act for all.
//!
//! RFC 8382 groups flows whose delays vary alike. Here that would group tunnels of one size that one herd has filled,
//! so the delay is varied on purpose: halfway through a train's passage, a hello leaves on every link. A link whose
//! hello is held up as long as the train's own has felt it. Congestion well under the line rate is a test too, felt by
//! the links that meet the same queue or loss meanwhile. Two links share an uplink if each has felt the other, which
//! also tells an uplink from a wide port that a narrow tunnel merely crosses. They part after two misses in a row.

use std::collections::{BTreeMap, BTreeSet};

use super::detector::Sign;
use super::estimate::{ALIKE, Line, ROUGHLY};
use super::load::Load;
use super::{Capacity, SURGE, UplinkId};
use crate::{LinkId, Rate, Span, Time};

/// How long a test waits for the echoes, and keeps the next test waiting.
const TEST_LASTS: Span = Span::millis(600);
/// Between the trains of a strained host, on all its links together. They cost time too, and show little then.
const STRAINED_REST: Span = Span::secs(1);
/// Two links part once so many tests in a row say so. One may be chance.
const MISSES: u8 = 2;

#[derive(Clone, Debug, Default)]
pub(crate) struct Uplinks {
    /// The link whose train is out, and when the hellos leave.
    test: Option<(usize, Time)>,
    /// Hellos left on every link at the last tick, so the queues before a train are known.
    primed: bool,
    last_train: Time,
    /// The second link has felt a test of the first. With the misses that would undo that.
    felt: BTreeMap<(usize, usize), u8>,
    groups: Vec<Vec<usize>>,
}

fn each<L: AsMut<Capacity>>(links: &mut [Option<L>]) -> impl Iterator<Item = (usize, &mut Capacity)> {
    links.iter_mut().enumerate().filter_map(|(index, link)| Some((index, link.as_mut()?.as_mut())))
}

fn at<L: AsMut<Capacity>>(links: &mut [Option<L>], index: usize) -> &mut Capacity {
    links[index].as_mut().expect("a link is forgotten before it is removed").as_mut()
}

impl Uplinks {
    /// Call it at every tick, between [`Capacity::count`] and [`Capacity::pace`]. A `strained` host is short of processor time.
    pub fn tick<L: AsMut<Capacity>>(&mut self, now: Time, strained: bool, links: &mut [Option<L>]) {
        self.read_test(now, links);
        (0..links.len()).for_each(|index| self.read_spell(now, index, links));
        self.regroup(now, links);
        self.groups.iter().for_each(|members| act_as_one(members, links));
        // Two trains at once would each pass for the other's echo.
        let may_send = |last: Time| !strained || now - last >= STRAINED_REST;
        for (index, link) in each(links) {
            if may_send(self.last_train)
                && let Some(train) = link.start_train(now, self.primed && self.test.is_none())
            {
                (self.last_train, self.test) =
                    (now, train.lasts.and(link.witness).map(|hellos| (index, hellos)).or(self.test));
            }
        }
        self.primed = may_send(self.last_train)
            && self.test.is_none()
            && each(links).any(|(_, link)| link.next_train(now).is_some());
        if self.primed {
            each(links).filter(|(_, link)| link.is_up()).for_each(|(_, link)| link.hello_at = Some(now));
        }
        if let Some((_, hellos)) = self.test.filter(|test| test.1 > now) {
            each(links).for_each(|(_, link)| link.witness(hellos));
        }
    }

    /// The link is about to be removed.
    pub fn forget<L: AsMut<Capacity>>(&mut self, now: Time, link: LinkId, links: &mut [Option<L>]) {
        self.test.take_if(|test| test.0 == link.index());
        self.felt.retain(|&(from, to), _| from != link.index() && to != link.index());
        self.regroup(now, links);
    }

    fn read_test<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) {
        let mut answered = || each(links).all(|(_, link)| !link.is_up() || link.rise.is_some());
        let Some((tested, _)) =
            self.test.take_if(|test| now > test.1 && (now - test.1 > TEST_LASTS || answered()))
        else {
            return;
        };
        let own = at(links, tested);
        // A queue that is there already may be full, or growing by itself.
        let noise = own.detector.noise();
        let Some(rise) = own.rise.filter(|rise| own.queue <= noise.max(*rise / 2)) else { return };
        self.weigh(tested, links, |link| {
            let theirs = link.rise.filter(|_| rise > noise.max(link.detector.noise()) * 2)?;
            (theirs < rise * 3 / 2).then_some(theirs >= rise / 2)
        });
    }

    /// No train fits into a full queue, nor shows in one that is no deeper than the jitter. But then congestion is a test.
    fn read_spell<L: AsMut<Capacity>>(&mut self, now: Time, tested: usize, links: &mut [Option<L>]) {
        let Some((sign, spell, known)) = links[tested].as_mut().and_then(|link| link.as_mut().spell) else {
            return;
        };
        let ended = spell.began + spell.length;
        if now - known < TEST_LASTS
            && each(links).any(|(_, link)| link.is_up() && !link.detector.has_seen(ended))
        {
            return;
        }
        let own = at(links, tested);
        // One herd fills equal tunnels alike, but each of those passes its line rate.
        let line = own.bottleneck.line;
        let squeezed = ALIKE * spell.delivered() < line.rate && (line.exact || !own.detector.is_busy(&spell));
        let (telling, noise) =
            (squeezed && sign >= Sign::Losing || own.bottleneck.is_shared(), own.detector.noise());
        own.spell = None;
        if !own.leads() && !own.detector.is_busy(&spell) && !own.bottleneck.is_congested(now) {
            // No trial would tell that this loss is the link's own, and it is to count as one miss.
            own.detector.excuse(spell.loss());
        }
        let with = self.weigh(tested, links, |link| {
            link.detector.has_felt(&spell, noise).filter(|felt| telling || !felt)
        });
        // A link that was congested too is as wide as the rest, unless a train has shown otherwise.
        for index in with.into_iter().skip(1) {
            let link = at(links, index);
            if link.spell_ended > spell.began
                && link.bottleneck.line.exactly().is_none_or(|rate| ROUGHLY * rate > spell.delivered())
            {
                self.felt.insert((index, tested), MISSES);
            }
        }
    }

    /// Takes a test's evidence: whether each other link has `felt` it, if that can be told. What is new is checked by a train.
    fn weigh<L: AsMut<Capacity>>(
        &mut self,
        tested: usize,
        links: &mut [Option<L>],
        felt: impl Fn(&Capacity) -> Option<bool>,
    ) -> Vec<usize> {
        let Line { rate, exact, .. } = at(links, tested).bottleneck.line;
        let (mut with, mut without) = (vec![tested], Vec::new());
        for (index, link) in each(links).filter(|(index, _)| *index != tested) {
            match felt(link) {
                Some(false) => without.push(index),
                // It cannot be behind a narrower bottleneck than it has passed.
                Some(true) if exact && link.bottleneck.line.rate > ROUGHLY * rate => {}
                Some(true) => {
                    with.push(index);
                    self.felt.insert((tested, index), MISSES);
                    if !self.felt.contains_key(&(index, tested)) {
                        link.owed_train = Some(rate);
                    }
                }
                None => {}
            }
        }
        self.felt.retain(|(from, to), evidence| {
            if with.contains(from) && without.contains(to) {
                *evidence -= 1;
                at(links, tested).owed_train = Some(rate);
            }
            *evidence > 0
        });
        with
    }

    fn regroup<L: AsMut<Capacity>>(&mut self, now: Time, links: &mut [Option<L>]) {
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
        for members in &groups {
            if !self.groups.iter().any(|old| members.iter().all(|member| old.contains(member))) {
                let lines = members.iter().map(|&index| at(links, index).bottleneck.line);
                let line = lines.max_by_key(|line| (line.exact, line.rate as u64)).unwrap_or_default();
                // The old group, or else the link, that carries the most knows the most.
                let sent = |link: &Capacity, load: Load| {
                    link.bottleneck.limit.map_or(load.offered(), |it| it.rate.min(load.offered()))
                };
                let parts = members.iter().filter_map(|&index| {
                    let link = at(links, index);
                    link.leads().then(|| (link.bottleneck, sent(link, link.load())))
                });
                let parts: Vec<_> = parts.collect();
                let all: Rate = parts.iter().map(|part| part.1).sum();
                let (mut bottleneck, own) =
                    parts.into_iter().max_by_key(|part| part.1 as u64).unwrap_or_default();
                bottleneck.line = line;
                bottleneck.widen(all - own);
                bottleneck.acted_at = now;
                for &index in members {
                    let link = at(links, index);
                    (link.bottleneck, link.surge_until, link.owed_train) =
                        (bottleneck, now + SURGE, Some(line.rate));
                }
            }
        }
        each(links).for_each(|(_, link)| link.membership = None);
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

/// The first link that carries a fair part of the traffic leads, and the others take what it believes. The uplink
/// drops from all alike, so one that loses clearly more than another has a loss of its own, and does not lead.
fn act_as_one<L: AsMut<Capacity>>(members: &[usize], links: &mut [Option<L>]) {
    let load: Load = members.iter().map(|&index| at(links, index).meter.load).sum();
    let sent: u64 = members.iter().map(|&index| at(links, index).sent_in_tick).sum();
    let fair = load.offered() / (4 * members.len()) as Rate;
    let carrying = members.iter().filter_map(|&index| {
        let link = at(links, index);
        (link.is_up() && link.meter.load.offered() >= fair).then_some((
            index,
            link.detector.loss,
            link.rtt - link.queue,
        ))
    });
    let carrying: Vec<_> = carrying.collect();
    let least = carrying.iter().map(|it| it.1).fold(1.0, f64::min);
    let leader = carrying
        .iter()
        .filter(|it| it.1 <= ROUGHLY * least + 0.005)
        .min_by_key(|it| (it.2.0 / 8000 + 1).ilog2())
        .map_or(members[0], |it| it.0);
    let led = members.iter().copied().find(|&index| at(links, index).membership.is_some_and(|it| it.leads));
    let Capacity { bottleneck, mut schedule, train, .. } = *at(links, led.unwrap_or(leader));
    members.iter().for_each(|&index| schedule.merge(&at(links, index).schedule));
    for &index in members {
        let link = at(links, index);
        (link.bottleneck, link.schedule) = (bottleneck, schedule);
        link.siblings_sent = link.siblings_sent.wrapping_add(sent - link.sent_in_tick);
        let id = UplinkId(LinkId(members[0] as u16));
        link.membership = Some(Membership { id, load, leads: index == leader, measuring: train.is_some() });
    }
}
