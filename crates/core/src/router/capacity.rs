//! Drives the measurement of the links' capacities, and reports what is known of them.

use super::Router;
use crate::link::{Link, uplink_usage};
use crate::wire::Message;
use crate::{LinkId, Meter, Rate, Rehearsed, Shown, Span, Time, UNHINDERED, UplinkId, Usage};

impl Router {
    /// The link's capacity and load. It is `None` unless the link is up.
    pub fn usage(&self, now: Time, link: LinkId) -> Option<Usage> {
        self.links.get(link.index())?.as_ref()?.usage(now)
    }

    pub fn uplink_usage(&self, now: Time, uplink: UplinkId) -> Option<Usage> {
        uplink_usage(&self.links, now, uplink)
    }

    /// Asks whether the link could carry a total of `rate`. Once it has been measured, [`Self::usage`] has
    /// the answer.
    pub fn measure(&mut self, now: Time, link: LinkId, rate: Rate) {
        if let Some(link) = self.link_mut(link) {
            link.measure(now, rate);
            self.stir();
        }
    }

    /// Begins to measure the link afresh, until it has shown its capacity or the rate that is `enough`.
    pub fn begin_survey(&mut self, now: Time, link: LinkId, enough: Rate) {
        if let Some(link) = self.link_mut(link) {
            link.capacity.begin_survey(now, enough);
            self.stir();
        }
    }

    /// Begins to bring the link's load up to a rate with filler, to see whether it carries that for some seconds.
    pub fn begin_rehearsal(&mut self, now: Time, link: LinkId, load: Rate) {
        if let Some(link) = self.link_mut(link) {
            link.capacity.begin_rehearsal(now, load);
            self.stir();
        }
    }

    /// The result of [`Self::begin_rehearsal`], once there is one. That takes at most 5 s.
    pub fn finish_rehearsal(&mut self, now: Time, link: LinkId) -> Option<Rehearsed> {
        self.link_mut(link)?.capacity.finish_rehearsal(now)
    }

    /// The result of [`Self::begin_survey`], once there is one. That takes at most 5 s.
    pub fn finish_survey(&mut self, now: Time, link: LinkId) -> Option<Shown> {
        self.link_mut(link)?.capacity.finish_survey(now)
    }

    /// Starts our trains, reports on the neighbours' trains, and sets the links' paces. Returns whether the
    /// very next tick is needed too.
    pub(super) fn tick_capacities(&mut self, now: Time, meter: &impl Meter) -> bool {
        let host = self.host_delay.host(now);
        let late = host.overrun || host.delay > Span::ZERO;
        self.uplinks.tick(now, &mut self.allowances, late, &mut self.links);
        let bulk_limit = self.host_delay.bulk_limit();
        let bulk: Rate =
            bulk_limit.map_or(0.0, |_| self.links.iter().flatten().map(|link| link.capacity.bulk()).sum());
        let mut active = false;
        for id in self.link_ids() {
            let Some(link) = &mut self.links[id.index()] else { continue };
            // A link may have what the others leave, and at least its present share.
            let own = link.capacity.bulk();
            let share = |limit: Rate| {
                if limit < UNHINDERED {
                    (limit - (bulk - own)).max(limit * own / bulk.max(1.0))
                } else {
                    limit
                }
            };
            let pace = link.capacity.pace(now, bulk_limit.map(share), || meter.queued(id));
            active |= link.capacity.is_active(now);
            self.vector.table_version += u64::from(self.vector.table.set_pace(id, pace));
            self.report_train(now, id, now);
        }
        active
    }

    /// Answers a ping that came with a hello. Such a ping also shows that the neighbour's train has passed,
    /// so the train is reported on.
    pub(super) fn answer_hello(&mut self, now: Time, id: LinkId) {
        self.link_mut(id).into_iter().for_each(|link| link.want_hello(now));
        self.report_train(now, id, Time::NEVER);
    }

    fn report_train(&mut self, now: Time, id: LinkId, passed_by: Time) {
        if let Some(Link { epoch: Some(epoch), capacity, .. }) = self.link_mut(id)
            && let Some(reach) = epoch.arriving_train.report(passed_by, capacity.jitter())
        {
            self.vector.post(now, id, Message::TrainReport(reach));
        }
    }
}
