//! `[discover]`, in an inventory and in a policy.

use std::ops::RangeInclusive;

use jiff::SignedDuration;
use neap_core::Span;
use neap_finder::Rules;
use serde::Deserialize;
use toml::{Spanned, Value};

use crate::source::{Error, Source};
use crate::values::within;

/// Under this, the noise of a measurement would open tunnels.
const LEAST_GAIN_US: RangeInclusive<i128> = 500..=1_000_000;
const MOST: RangeInclusive<u16> = 0..=1024;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [discover] table")]
pub struct RawDiscover {
    least_gain: Option<Spanned<Value>>,
    most: Option<Spanned<i64>>,
}

fn least_gain(value: &Value) -> Result<Span, String> {
    let time = value.as_str().and_then(|text| text.trim().parse::<SignedDuration>().ok());
    match time.ok_or("is no time; write one with its unit, like \"2.5ms\"")?.as_micros() {
        us if LEAST_GAIN_US.contains(&us) => Ok(Span(us as u64)),
        _ => Err("is out of range; use \"0.5ms\" to \"1s\"".into()),
    }
}

/// The table as a policy has it, with its defaults written out.
pub fn table(Rules { least_gain, most }: Rules) -> String {
    format!("\n[discover]\nleast_gain = \"{}ms\"\nmost = {most}\n", least_gain.0 as f64 / 1e3)
}

impl Source<'_> {
    pub(crate) fn discover(&self, raw: &RawDiscover) -> Result<Rules, Error> {
        let gain = raw.least_gain.as_ref().map(|it| self.check("discover.least_gain", it, least_gain));
        let most = raw.most.as_ref().map(|it| self.check("discover.most", it, within(MOST)));
        let usual = Rules::default();
        Ok(Rules {
            least_gain: gain.transpose()?.unwrap_or(usual.least_gain),
            most: most.transpose()?.map_or(usual.most, usize::from),
        })
    }
}
