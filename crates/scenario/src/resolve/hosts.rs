//! Validates the entries of `hosts`.

use std::ops::RangeInclusive;

use super::fields::{Checked, check_name, entry, lifetime, within};
use crate::file::{BusyEntry, HostEntry, MAX_BUSY_SPELLS};
use crate::*;

const CORES: RangeInclusive<f64> = 1.0..=1024.0;
const LOOPS: RangeInclusive<f64> = 0.0..=1024.0;
const SPEED: RangeInclusive<f64> = 0.01..=100.0;
/// A host that stands still for longer is better played by a `pause`.
const STALL_MS: RangeInclusive<f64> = 0.0..=1000.0;
const STALL_EVERY_S: RangeInclusive<f64> = 0.01..=86_400.0;

pub fn resolve(host: &HostEntry) -> Checked<Host> {
    check_name("name", &host.name)?;
    if host.busy.len() > MAX_BUSY_SPELLS {
        return Err(Error::new(
            "busy",
            format!("has {} entries; use at most {MAX_BUSY_SPELLS}", host.busy.len()),
        ));
    }
    let spells = host.busy.iter().enumerate().map(|(index, spell)| entry("busy", index, busy(spell)));
    Ok(Host {
        cores: within("cores", host.cores.into(), CORES)? as usize,
        speed: within("speed", host.speed.unwrap_or(1.0), SPEED)?,
        stall: from_seconds(within("stall_ms", host.stall_ms.unwrap_or(0.0), STALL_MS)? / 1e3),
        stall_gap: from_seconds(within("stall_every_s", host.stall_every_s.unwrap_or(10.0), STALL_EVERY_S)?),
        busy: spells.collect::<Checked<_>>()?,
    })
}

fn busy(spell: &BusyEntry) -> Checked<Busy> {
    let loops = within("loops", spell.loops.into(), LOOPS)? as usize;
    Ok(Busy { loops, during: lifetime(spell.start_s, spell.stop_s)? })
}
