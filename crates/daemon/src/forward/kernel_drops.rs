//! Tells why the kernel dropped datagrams for our sockets.
//!
//! A socket has one count for those that had no room and those with a wrong checksum. Only the host counts the second
//! kind by itself, for all its sockets together. So ours are put down to damage as far as that count has just risen too.

use std::fs;

use neap_core::{Span, Time};

/// While our sockets drop nothing, the host's count is read this often, so that other sockets' errors do not add up.
const REFRESH_EVERY: Span = Span::secs(10);

#[derive(Default)]
pub struct KernelDrops {
    /// When the host's count was last read, and what it was.
    errors: Option<(Time, u64)>,
    /// How much of its last rise was not ours. The two counts are read a moment apart, so ours may yet follow.
    unclaimed: u64,
    pub overload: u64,
    pub damaged: u64,
}

/// The UDP datagrams of both IP versions that the host has dropped for their checksums.
fn checksum_errors() -> u64 {
    let [v4, v6] =
        ["snmp", "snmp6"].map(|file| fs::read_to_string(format!("/proc/net/{file}")).unwrap_or_default());
    let mut rows = v4.lines().filter(|line| line.starts_with("Udp:")).map(str::split_whitespace);
    let columns = rows.next().into_iter().flatten().zip(rows.next().into_iter().flatten());
    let counts = columns.chain(v6.lines().filter_map(|line| line.split_once(char::is_whitespace)));
    let errors = counts.filter(|(name, _)| matches!(*name, "InCsumErrors" | "Udp6InCsumErrors"));
    errors.filter_map(|(_, count)| count.trim().parse::<u64>().ok()).sum()
}

impl KernelDrops {
    /// `total` is all that the sockets have dropped.
    pub fn update(&mut self, now: Time, total: u64) {
        let more = total.saturating_sub(self.overload + self.damaged);
        if more == 0 && self.errors.is_some_and(|(at, _)| now - at < REFRESH_EVERY) {
            return;
        }
        let errors = checksum_errors();
        let rise = self.errors.replace((now, errors)).map_or(0, |(_, before)| errors.saturating_sub(before));
        let damaged = more.min(rise + self.unclaimed);
        self.unclaimed = rise.min(rise + self.unclaimed - damaged);
        (self.overload, self.damaged) = (self.overload + more - damaged, self.damaged + damaged);
    }
}
