//! Reads what the kernel dropped at our device, and tells why it dropped datagrams for our sockets.
//!
//! A socket has one count for those that had no room and those with a wrong checksum. Only the host counts the second
//! kind by itself, for all its sockets together. So ours are put down to damage as far as that count has just risen too.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};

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

/// The packets that the kernel has dropped at a device, either way. It also counts the writes that it refused, which we
/// have counted as `failed_writes` already.
///
/// Netlink would wait for the kernel's routing lock, and `/sys` may show another network namespace.
pub fn at_device(name: &str, failed_writes: u64) -> u64 {
    let drops = File::open("/proc/net/dev").ok().and_then(|file| drops_in(BufReader::new(file), name));
    drops.map_or(0, |[received, sent]| sent + received.saturating_sub(failed_writes))
}

/// Each direction has eight columns, of which the fourth is its drops.
fn drops_in(table: impl BufRead, name: &str) -> Option<[u64; 2]> {
    table.split(b'\n').map_while(Result::ok).find_map(|line| {
        let counts = line.trim_ascii_start().strip_prefix(name.as_bytes())?.strip_prefix(b":")?;
        let mut counts = str::from_utf8(counts).ok()?.split_whitespace();
        Some([counts.nth(3)?.parse().ok()?, counts.nth(7)?.parse().ok()?])
    })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_is_found_by_its_whole_name_among_any_others() {
        let table = b"Inter-| Receive\n  \xff: 0\nneap01: 9 9 9 9 9 9 9 9 9 9 9 9\n neap0: 1 2 3 4 5 6 7 8 9 10 11 12 13\n";
        assert_eq!(["neap0", "neap"].map(|name| drops_in(&table[..], name)), [Some([4, 12]), None]);
    }
}
