//! A link's place in an uplink, and what it knows of its own tunnel meanwhile.
//!
//! A tunnel on an uplink may pass a narrower bottleneck of its own, or have its own `bandwidth`. Its link then knows two
//! bottlenecks. It measures one, and keeps the other *aside*. Its room and its pace must fit both.

use super::bottleneck::{Bottleneck, Source};
use super::estimate::ALIKE;
use super::load::Load;
use super::{Capacity, UplinkId, pace};
use crate::{Rate, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// The link's hellos and trains measure the uplink.
    Leads,
    /// The link measures nothing, and is told what the leader finds.
    Follows,
    /// The link measures its own, narrower bottleneck, as if it shared nothing. The uplink's is aside.
    Apart,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Membership {
    pub id: UplinkId,
    /// The load of all the uplink's links together.
    pub load: Load,
    pub role: Role,
}

impl Capacity {
    /// The link's place in an uplink, if that uplink is the bottleneck which it goes by.
    pub(super) fn sharing(&self) -> Option<Membership> {
        self.membership.filter(|membership| membership.role != Role::Apart)
    }

    pub(super) fn leads_uplink(&self) -> bool {
        self.membership.is_some_and(|membership| membership.role == Role::Leads)
    }

    /// The uplink's bottleneck, if the link stands apart from it.
    pub(super) fn uplink_aside(&self) -> Option<&Bottleneck> {
        self.aside.as_deref().filter(|_| self.sharing().is_none())
    }

    /// The tunnel's own bottleneck, if the link goes by its uplink's although its own is narrower.
    pub(super) fn narrower_aside(&self) -> Option<&Bottleneck> {
        self.aside
            .as_deref()
            .filter(|own| self.sharing().is_some() && own.capacity() < self.bottleneck.capacity())
    }

    /// The link's part of the uplink's pace, if it stands apart from that uplink.
    pub(super) fn pace_aside(&self, now: Time) -> Option<Rate> {
        let all = self.membership?.load;
        Some(pace::share(self.uplink_aside()?.pace(now, all)?, self.meter.load, all))
    }

    /// Makes a link that stands apart go by its uplink again, with its own bottleneck aside.
    pub(super) fn fall_in(&mut self) {
        if self.sharing().is_none() {
            self.swap_bottlenecks(Role::Follows);
        }
    }

    /// Makes a link that goes by its uplink stand apart, if it must measure its own limit. A `bandwidth` that the load
    /// is far from needs no measuring, so the link can still measure the uplink.
    pub(super) fn stand_apart_if_narrower(&mut self, now: Time) {
        self.aside.take_if(|own| own.limit().is_none());
        let is_needed = |own: &Bottleneck| {
            let is_near = own.is_congested(now) || 2.0 * self.meter.load.offered() > own.capacity();
            ALIKE * own.rate() < self.bottleneck.rate() && (is_near || !own.is_only_declared())
        };
        if self.aside.as_deref().is_some_and(is_needed) {
            self.swap_bottlenecks(Role::Apart);
        }
    }

    fn swap_bottlenecks(&mut self, role: Role) {
        if let (Some(membership), Some(aside)) = (&mut self.membership, &mut self.aside) {
            std::mem::swap(&mut self.bottleneck, aside);
            membership.role = role;
        }
    }

    /// Joins an `uplink`, perhaps from another. A limit that the link had by itself is kept if it is narrower, unless it
    /// `was_a_share` of that uplink.
    pub(super) fn join(&mut self, now: Time, uplink: Bottleneck, was_a_share: bool) {
        let mut own = std::mem::replace(&mut self.bottleneck, uplink);
        self.schedule.last_with_feelers = None;
        if self.membership.is_some() {
            return;
        }
        own.line = uplink.line;
        if was_a_share || ALIKE * own.rate() >= uplink.rate() {
            own.keep_only_declared(now);
        }
        self.aside = own.limit().map(|_| Box::new(own));
    }

    /// Makes the link's own bottleneck its only one again, if it knows one.
    pub(super) fn leave(&mut self) {
        self.bottleneck = self.aside.take().map_or(self.bottleneck, |own| *own);
    }

    /// Replaces the learned limit with the `bandwidth` of the configuration, or with none.
    pub fn declare(&mut self, now: Time, capacity: Option<Rate>) {
        self.fall_in();
        let own = match self.membership {
            Some(_) => self.aside.insert(Box::new(self.bottleneck)),
            None => &mut self.bottleneck,
        };
        own.set_hint(now, capacity, Source::Configuration);
    }
}
