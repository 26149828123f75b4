//! The tunnels' fields, as the entries and `set` events so far have left them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::fields::{Checked, FLOW_MBIT, check_name, packet_size, within};
use crate::file::{EventEntry, SharedBurstsEntry, TunnelEntry};
use crate::*;

const DELAY_MS: RangeInclusive<f64> = 0.0..=60_000.0;
const TUNNEL_MBIT: RangeInclusive<f64> = 0.001..=1e7;
const PPS: RangeInclusive<f64> = 1.0..=1e9;
const RATE_SWING: RangeInclusive<f64> = 1.0..=1000.0;
const SWING_MS: RangeInclusive<f64> = 10.0..=60_000.0;
const CROSS_FLOWS: RangeInclusive<f64> = 0.0..=1000.0;
const UPLINK_FIELDS: [&str; 2] = ["uplink", "uplink_back"];

/// What the directions of an uplink must agree on: the bits of its rates, its times, and the policer.
type Shape = ([u64; 3], [Nanos; 3], bool);

fn shape(params: &Params) -> Shape {
    let rates = [params.rate_bps, params.max_pps, params.rate_swing];
    (rates.map(f64::to_bits), [params.buffer, params.bucket, params.swing_period], params.policed)
}

#[derive(Default)]
pub struct Tunnels {
    tunnels: Vec<[Params; 2]>,
    /// For each tunnel, whether its delay and its rate were ever given for the way back. Until then one sets both directions.
    asymmetric: Vec<[bool; 2]>,
    by_name: BTreeMap<String, UplinkIx>,
    /// Each uplink's directions. Sorted so, they all agree if the first and the last do.
    members: Vec<BTreeSet<(Shape, DirIx)>>,
    shared_bursts: BTreeMap<String, SharedBursts>,
}

impl Tunnels {
    /// `seed` is the scenario's.
    pub fn add_shared_bursts(&mut self, bursts: &SharedBurstsEntry, seed: u64) -> Checked<()> {
        check_name("name", &bursts.name)?;
        let loss = within("loss", bursts.loss, 1e-6..=0.99)?;
        let mean_length = from_seconds(within("loss_burst_ms", bursts.loss_burst_ms, 1.0..=60_000.0)? / 1e3);
        let seed = seed.rotate_left(32) ^ self.shared_bursts.len() as u64;
        match self.shared_bursts.insert(bursts.name.clone(), SharedBursts { seed, loss, mean_length }) {
            Some(_) => Err(Error::new("name", "is used twice; give each entry its own")),
            None => Ok(()),
        }
    }

    pub fn add(&mut self, tunnel: &TunnelEntry) -> Checked<[Params; 2]> {
        let named = |name| {
            self.shared_bursts.get(name).copied().ok_or_else(|| {
                Error::new(
                    "shared_bursts",
                    format!("`{name}` is not in the scenario's `shared_bursts`; list it there"),
                )
            })
        };
        let shared_bursts = tunnel.shared_bursts.as_ref().map(named).transpose()?;
        self.tunnels.push([Params { shared_bursts, ..Params::new(0, 0.0) }; 2]);
        self.asymmetric.push([false; 2]);
        let fields = EventEntry {
            delay_ms: Some(tunnel.delay_ms),
            delay_back_ms: tunnel.delay_back_ms,
            rate_mbit: Some(tunnel.rate_mbit),
            rate_back_mbit: tunnel.rate_back_mbit,
            buffer_ms: tunnel.buffer_ms,
            bucket_ms: tunnel.bucket_ms,
            jitter_ms: tunnel.jitter_ms,
            loss: tunnel.loss.or(Some(0.0)),
            data_loss: tunnel.data_loss,
            max_bytes: Some(tunnel.max_bytes),
            blocked_port: Some(tunnel.blocked_port),
            damages: tunnel.damages,
            cross_mbit: tunnel.cross_mbit,
            policed: tunnel.policed,
            uplink: Some(tunnel.uplink.clone()),
            uplink_back: Some(tunnel.uplink_back.clone()),
            max_pps: Some(tunnel.max_pps),
            rate_swing: tunnel.rate_swing,
            swing_ms: tunnel.swing_ms,
            loss_burst_ms: tunnel.loss_burst_ms,
            cross_flows: tunnel.cross_flows,
            ..<_>::default()
        };
        self.update(2 * (self.tunnels.len() - 1), &fields)
    }

    /// Takes the tunnel fields that `change` gives, whose `a` sends on `forth`. Returns the tunnel's new state.
    pub fn update(&mut self, forth: DirIx, change: &EventEntry) -> Checked<[Params; 2]> {
        let checked = |field, value: Option<f64>, range| value.map(|v| within(field, v, range)).transpose();
        let time = |field, ms| Ok(checked(field, ms, DELAY_MS)?.map(|ms| from_seconds(ms / 1e3)));
        let delay = time("delay_ms", change.delay_ms)?;
        let delay_back = time("delay_back_ms", change.delay_back_ms)?;
        let buffer = time("buffer_ms", change.buffer_ms)?;
        let bucket = time("bucket_ms", change.bucket_ms)?;
        let jitter = time("jitter_ms", change.jitter_ms)?;
        let rate_mbit = checked("rate_mbit", change.rate_mbit, TUNNEL_MBIT)?;
        let rate_back = checked("rate_back_mbit", change.rate_back_mbit, TUNNEL_MBIT)?;
        let loss = checked("loss", change.loss, 0.0..=1.0)?;
        let data_loss = checked("data_loss", change.data_loss, 0.0..=1.0)?;
        let cross_mbit = checked("cross_mbit", change.cross_mbit, FLOW_MBIT)?;
        checked("cross_flows", change.cross_flows.map(f64::from), CROSS_FLOWS)?;
        let max_pps = change.max_pps.map(|pps| checked("max_pps", pps, PPS)).transpose()?;
        let rate_swing = checked("rate_swing", change.rate_swing, RATE_SWING)?;
        let swing_period = time("swing_ms", checked("swing_ms", change.swing_ms, SWING_MS)?)?;
        let loss_burst = time("loss_burst_ms", change.loss_burst_ms)?;
        let size = |bytes: Option<u32>| bytes.map(|bytes| packet_size("max_bytes", bytes)).transpose();
        let max_bytes = change.max_bytes.map(size).transpose()?;
        let tunnel = forth / 2;
        let [delays_differ, rates_differ] = self.asymmetric[tunnel];
        let [delays_differ, rates_differ] =
            [delays_differ || delay_back.is_some(), rates_differ || rate_back.is_some()];
        self.asymmetric[tunnel] = [delays_differ, rates_differ];
        for (back, name) in [(false, &change.uplink), (true, &change.uplink_back)] {
            let dir = forth ^ usize::from(back);
            let old = self.tunnels[tunnel][dir % 2];
            let delay = if back && delays_differ { delay_back } else { delay };
            let rate_mbit = if back && rates_differ { rate_back } else { rate_mbit };
            let uplink = match name {
                Some(Some(name)) => Some(self.uplink(UPLINK_FIELDS[usize::from(back)], name)?),
                Some(None) => None,
                None => old.uplink,
            };
            let new = Params {
                delay: delay.unwrap_or(old.delay),
                rate_bps: rate_mbit.map_or(old.rate_bps, |mbit| mbit * 1e6),
                max_pps: max_pps.map_or(old.max_pps, |pps| pps.unwrap_or(f64::INFINITY)),
                rate_swing: rate_swing.unwrap_or(old.rate_swing),
                swing_period: swing_period.unwrap_or(old.swing_period),
                loss_burst: loss_burst.unwrap_or(old.loss_burst),
                cross_flows: change.cross_flows.filter(|_| !back).unwrap_or(old.cross_flows),
                buffer: buffer.unwrap_or(old.buffer),
                bucket: bucket.unwrap_or(old.bucket),
                jitter: jitter.unwrap_or(old.jitter),
                loss: loss
                    .map_or(old.loss, |own| own + (1.0 - own) * old.shared_bursts.map_or(0.0, |it| it.loss)),
                shared_bursts: old.shared_bursts,
                data_loss: data_loss.filter(|_| !back).unwrap_or(old.data_loss),
                max_bytes: max_bytes.unwrap_or(old.max_bytes),
                blocked_port: change.blocked_port.filter(|_| !back).unwrap_or(old.blocked_port),
                damages: change.damages.filter(|_| !back).unwrap_or(old.damages),
                cross_bps: cross_mbit.filter(|_| !back).map_or(old.cross_bps, |mbit| mbit * 1e6),
                policed: change.policed.unwrap_or(old.policed),
                uplink,
            };
            if let Some(uplink) = old.uplink {
                self.members[uplink].remove(&(shape(&old), dir));
            }
            if let Some(uplink) = new.uplink {
                self.members[uplink].insert((shape(&new), dir));
            }
            self.tunnels[tunnel][dir % 2] = new;
        }
        Ok(self.tunnels[tunnel])
    }

    /// Refuses a tunnel that differs from another on one of its uplinks. The entry's `a` sends on `side`.
    pub fn check_uplinks(&self, tunnel: TunnelIx, side: usize) -> Checked<()> {
        for (back, field) in UPLINK_FIELDS.into_iter().enumerate() {
            let params = &self.tunnels[tunnel][side ^ back];
            let Some(members) = params.uplink.map(|uplink| &self.members[uplink]) else { continue };
            let mut extremes = members.first().into_iter().chain(members.last());
            if let Some((_, other)) = extremes.find(|member| member.0 != shape(params)) {
                let problem = format!(
                    "is shared with tunnels[{}], whose `rate_mbit`, `max_pps`, `rate_swing`, `swing_ms`, `buffer_ms`, \
                     `bucket_ms` or `policed` differs; give both the same, and change both at the same `at_s`",
                    other / 2
                );
                return Err(Error::new(field, problem));
            }
        }
        Ok(())
    }

    /// The uplinks' names, by index.
    pub fn into_uplinks(self) -> Vec<String> {
        let by_index: BTreeMap<_, _> = self.by_name.into_iter().map(|(name, index)| (index, name)).collect();
        by_index.into_values().collect()
    }

    fn uplink(&mut self, field: &str, name: &str) -> Checked<UplinkIx> {
        check_name(field, name)?;
        Ok(*self.by_name.entry(name.to_owned()).or_insert_with(|| {
            self.members.push(BTreeSet::new());
            self.members.len() - 1
        }))
    }
}
