//! Keeps the kernel's table as it is wanted, or says why it cannot.

use std::fs;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;

use neap_core::{Span, Time};
use neap_sys as sys;

use super::firewall::Firewall;
use super::table::Table;

/// On a host whose firewall changes all the time, writes must not take a core.
const REST_PER_REPAIR: u64 = 10;
const RETRY_AFTER: Span = Span::secs(30);
/// A storm of route changes brings hundreds of turns a second.
const LEGACY_READ_EVERY: Span = Span::secs(1);

/// A part of the table, and what to tell the operator if it cannot be written.
pub type Part<'a> = (&'a Table, &'static str);
/// Why each part is not in the kernel.
type Faults = Vec<Option<String>>;

/// If the kernel lacks something that one part of the table needs, the others are still written.
#[derive(Default)]
pub struct Writer {
    firewall: Option<Firewall>,
    /// Each part as it was last wanted, and why it is not in the kernel.
    parts: Vec<(Table, Option<String>)>,
    next_repair: Time,
    next_retry: Time,
    /// Whether the legacy iptables translate, and until when that is not read again.
    legacy_nat: (bool, Time),
}

impl Writer {
    /// It is readable when any table has changed.
    pub fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.firewall.as_ref().map(Firewall::as_fd)
    }

    pub fn listen(&mut self) {
        self.firewall.iter_mut().for_each(Firewall::listen);
    }

    /// When the table must be written again although it is wanted as before.
    pub fn due(&self) -> Time {
        match self.firewall.as_ref().map(Firewall::is_current) {
            Some(true) if self.parts.iter().all(|it| it.1.is_none()) => Time::NEVER,
            Some(false) => self.next_repair,
            _ => self.next_retry,
        }
    }

    /// Lets the next repair come at once, however recent the last.
    pub fn end_rest(&mut self) {
        (self.next_repair, self.legacy_nat.1) = (Time(0), Time(0));
    }

    /// Why the part at this position is not in the kernel.
    pub fn fault(&self, part: usize) -> Option<&str> {
        self.parts.get(part)?.1.as_deref()
    }

    /// Whether the host may translate addresses, and so tracks connections already. Only root may list the tables of the
    /// legacy iptables, so for others its module stands for them.
    pub fn host_translates(&mut self, now: Time) -> bool {
        let has_legacy_nat = |ip: &str| match fs::read_to_string(format!("/proc/self/net/{ip}_tables_names"))
        {
            Ok(tables) => tables.contains("nat"),
            Err(_) => Path::new(&format!("/sys/module/{ip}table_nat")).exists(),
        };
        if now >= self.legacy_nat.1 {
            self.legacy_nat = (["ip", "ip6"].into_iter().any(has_legacy_nat), now + LEGACY_READ_EVERY);
        }
        self.opened().is_some_and(|it| it.has_nat().unwrap_or(true)) || self.legacy_nat.0
    }

    /// After the first write, only a retry opens it.
    fn opened(&mut self) -> Option<&mut Firewall> {
        if self.parts.is_empty() && self.firewall.is_none() {
            self.firewall = Firewall::open().ok();
        }
        self.firewall.as_mut()
    }

    /// The packets that these chains have counted.
    pub fn packets(&mut self, chains: &[&str]) -> Option<u64> {
        let counts = self.opened()?.counts().ok()?;
        Some(chains.iter().filter_map(|&it| counts.get(it)).map(|it| it[0]).sum())
    }

    /// Writes the parts if they have changed, or if a repair is due. The most important comes first.
    pub fn write(&mut self, now: Time, parts: &[Part]) {
        let is_same = parts.iter().map(|it| it.0).eq(self.parts.iter().map(|it| &it.0));
        if now < self.due() && (is_same || self.firewall.is_none()) {
            return;
        }
        let (began, is_retry) = (sys::thread_time(), now >= self.next_retry);
        // A part that has failed is left out until the next retry or until its rules change, so that the others need only one transaction.
        let known = Vec::from_iter((0..parts.len()).map(|position| self.fault(position).map(str::to_owned)));
        let mut faults = if is_retry { vec![None; parts.len()] } else { known.clone() };
        for ((fault, new), old) in faults.iter_mut().zip(parts).zip(&self.parts) {
            fault.take_if(|_| new.0.chains != old.0.chains);
        }
        match self.firewall.take().map_or_else(Firewall::open, Ok) {
            Ok(firewall) => faults = write_sound(self.firewall.insert(firewall), parts, faults, known),
            Err(error) => faults.fill(Some(error.to_string())),
        }
        for (position, (&(table, warning), fault)) in parts.iter().zip(&faults).enumerate() {
            match (self.fault(position), fault) {
                (None, Some(why)) if position == 0 || !table.chains.is_empty() => {
                    tracing::warn!("{warning}: cannot write the nftables table: {why}")
                }
                (Some(_), None) if !table.chains.is_empty() => {
                    tracing::info!("the nftables table is written again")
                }
                _ => {}
            }
        }
        let is_hopeless = faults.iter().all(Option::is_some);
        self.parts = parts.iter().map(|it| it.0.clone()).zip(faults).collect();
        self.next_repair =
            now + if is_hopeless { RETRY_AFTER } else { (sys::thread_time() - began) * REST_PER_REPAIR };
        if is_retry {
            self.next_retry = now + RETRY_AFTER;
        }
    }
}

/// Writes the parts that have no fault in `hoped`, or else in `known`, or else all that the kernel takes. Returns the faults.
fn write_sound(firewall: &mut Firewall, parts: &[Part], hoped: Faults, known: Faults) -> Faults {
    let mut attempt = |faults: &Faults| {
        let sound = parts.iter().zip(faults).filter(|it| it.1.is_none());
        firewall.write(&sound.fold(Table::default(), |all, (part, _)| all.merged(part.0.clone())))
    };
    if attempt(&hoped).is_ok() {
        return hoped;
    }
    if known != hoped && attempt(&known).is_ok() {
        return known;
    }
    let mut faults = vec![Some(String::new()); parts.len()];
    for position in 0..parts.len() {
        faults[position] = None;
        faults[position] = attempt(&faults).err().map(|error| error.to_string());
    }
    faults
}
