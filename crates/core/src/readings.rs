//! Keeps what has been read from the forwarding plane's tables of flows and senders. Each reading scans a table, which is
//! too slow to do at every call.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::{Ended, Flow, LinkId, Meter, Rate, Sender, Span, Time};

/// How long a reading of the flows or of a link's senders is reused.
const READING_KEEPS: Span = Span::millis(100);
/// How long a reading of the flows will do where one that has just begun matters.
const FRESH_READING: Span = Span::millis(10);
/// That time grows by this for each flow, so that readings never take much of a busy node's time.
const FRESH_FOR_EACH_FLOW: Span = Span(10);
/// How long a reading of the flows that have ended is reused. They are remembered for far longer.
const ENDED_KEEPS: Span = Span::secs(2);

/// The mean rate of the flows that are not elastic, since an elastic flow may be bulk and take any rate. If
/// all the flows are elastic, it is the mean of them all.
pub(crate) fn typical_rate(flows: &[Flow]) -> Rate {
    let mean = |elastic: bool| {
        let rates = flows.iter().filter(|flow| elastic || !flow.elastic).map(|flow| flow.rate);
        Some(rates.clone().sum::<Rate>() / rates.count() as f64).filter(|mean| mean.is_finite())
    };
    mean(false).or(mean(true)).unwrap_or(0.0)
}

/// This node's running flows.
#[derive(Clone)]
pub(crate) struct Running {
    /// Sorted by destination, and then heaviest first.
    pub flows: Arc<[Flow]>,
    pub read: Time,
    /// Their [`typical_rate`].
    pub typical: Rate,
}

/// Has a lock, which nobody contends for, so that a shared reference is enough to take a reading.
#[derive(Default)]
pub(crate) struct Readings(Mutex<Cache>);

impl Readings {
    pub fn lock(&self) -> MutexGuard<'_, Cache> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Clone for Readings {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.lock().clone()))
    }
}

#[derive(Clone, Default)]
pub(crate) struct Cache {
    /// When the next three were last thrown away.
    cleared: Time,
    running: Option<Running>,
    senders: BTreeMap<LinkId, Arc<[Sender]>>,
    bursty_senders: Option<BTreeMap<LinkId, Arc<[Sender]>>>,
    /// With the time of the reading.
    ended: Option<(Arc<[Ended]>, Time)>,
}

impl Cache {
    fn age(&mut self, now: Time) {
        if now - self.cleared > READING_KEEPS {
            *self = Self { cleared: now, ended: self.ended.take(), ..Self::default() };
        }
    }

    /// Has the flows read anew, unless that has only just been done.
    pub fn want_fresh_flows(&mut self, now: Time) {
        self.running
            .take_if(|it| now - it.read > FRESH_READING + FRESH_FOR_EACH_FLOW * it.flows.len() as u64);
    }

    pub fn running(&mut self, now: Time, meter: &dyn Meter) -> Running {
        self.age(now);
        let read = || {
            let mut flows = meter.flows();
            flows.retain(|flow| flow.rate > 0.0);
            flows.sort_by(|a, b| a.dest.cmp(&b.dest).then(b.rate.total_cmp(&a.rate)).then(a.id.cmp(&b.id)));
            Running { typical: typical_rate(&flows), flows: flows.into(), read: now }
        };
        self.running.get_or_insert_with(read).clone()
    }

    /// This node's flows that have ended lately, in order of destination.
    pub fn ended(&mut self, now: Time, meter: &dyn Meter) -> Arc<[Ended]> {
        self.ended.take_if(|(_, read)| now - *read > ENDED_KEEPS);
        let read = || {
            let mut ended = meter.ended();
            ended.sort_by_key(|ended| (ended.dest, ended.path));
            (ended.into(), now)
        };
        Arc::clone(&self.ended.get_or_insert_with(read).0)
    }

    pub fn senders(&mut self, now: Time, meter: &dyn Meter, link: LinkId) -> Arc<[Sender]> {
        self.age(now);
        Arc::clone(self.senders.entry(link).or_insert_with(|| meter.senders(link).into()))
    }

    /// The link's [`Meter::bursty_senders`].
    pub fn bursty_senders(&mut self, now: Time, meter: &dyn Meter, link: LinkId) -> Arc<[Sender]> {
        self.age(now);
        let by_link = self.bursty_senders.get_or_insert_with(|| {
            let mut all = meter.bursty_senders();
            all.sort_by_key(|(link, _)| *link);
            let runs = all.chunk_by(|a, b| a.0 == b.0);
            runs.map(|run| (run[0].0, run.iter().map(|(_, sender)| *sender).collect())).collect()
        });
        by_link.get(&link).cloned().unwrap_or_default()
    }
}
