//! The rest of the node, as far as the history's entries describe it.

use jiff::{SignedDuration, Timestamp};
use neap_api::control::errand::{FlowEnds, UNKNOWN_VNI};
use neap_api::control::history::{Named, Topic};
use neap_core::{NodeId, Router, Span, Time};
use neap_packet::FlowHeaders;
use neap_plane::Plane;

use crate::context::Context;
use crate::peers::Peers;

#[derive(Clone, Copy)]
pub struct Observed<'a> {
    pub now: Time,
    /// The wall clock, in the whole milliseconds that the history keeps.
    pub time: Timestamp,
    pub router: &'a Router,
    pub peers: &'a Peers,
    pub plane: &'a Plane,
    cx: &'a Context,
}

impl<'a> Observed<'a> {
    pub fn new(cx: &'a Context, now: Time, peers: &'a Peers) -> Self {
        let time = Timestamp::from_millisecond(cx.wall.as_millisecond()).unwrap_or(cx.wall);
        Self { now, time, router: &cx.router, peers, plane: &cx.plane, cx }
    }

    pub fn named(&self, node: NodeId) -> Named {
        self.cx.named(node)
    }

    pub fn topic_of_route(&self, dest: NodeId) -> Topic {
        Topic::of_route(self.plane.traffic.is_busy(dest))
    }

    pub fn device_drops(&self) -> u64 {
        self.plane.device_drops(&self.cx.config.device)
    }
}

pub fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

pub(super) fn duration(span: Span) -> SignedDuration {
    SignedDuration::from_micros(span.0.cast_signed())
}

/// What the wall clock showed `at` an earlier time.
pub(super) fn date(cx: &Context, now: Time, at: Time) -> Timestamp {
    cx.wall.checked_sub(duration(now - at)).unwrap_or(cx.wall)
}

pub fn flow_ends(flow: &FlowHeaders) -> FlowEnds {
    (flow.outer_addresses(), flow.wrapper.map(|it| it.vni).or(flow.may_hide_vni().then_some(UNKNOWN_VNI)))
}
