//! Keeps the kernel's table as it is wanted, or says why it cannot.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use neap_core::{Span, Time};
use neap_sys as sys;

use super::firewall::Firewall;
use super::table::Table;

/// Two programs that undo each other's changes must not take a core for it.
const REST_PER_REPAIR: u64 = 10;
const RETRY_AFTER: Span = Span::secs(30);

/// The table has two parts. If the kernel lacks something that one needs, the other is still written.
#[derive(Default)]
pub struct Writer {
    firewall: Option<Firewall>,
    parts: [Table; 2],
    /// Why each part is not in the kernel.
    faults: [Option<String>; 2],
    next_repair: Time,
    next_retry: Time,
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
        match self.firewall.as_ref().is_some_and(Firewall::is_current) {
            true if self.faults == [None, None] => Time::NEVER,
            false if self.firewall.is_some() => self.next_repair,
            _ => self.next_retry,
        }
    }

    pub fn faults(&self) -> [Option<&str>; 2] {
        self.faults.each_ref().map(Option::as_deref)
    }

    pub fn packets(&mut self, counter: &str) -> Option<u64> {
        self.firewall.as_mut()?.packets(counter).ok()
    }

    /// Writes the parts if they have changed, or if a repair is due.
    pub fn write(&mut self, now: Time, parts: [&Table; 2]) {
        if now < self.due() && (self.firewall.is_none() || parts == self.parts.each_ref()) {
            return;
        }
        let (began, [first, second]) = (sys::thread_time(), parts);
        self.parts = parts.map(Table::clone);
        let outcome = self.attempt(&first.clone().merged(second.clone())).map_err(|error| error.to_string());
        let mut rest = Span(0);
        self.faults = match outcome {
            Ok(()) => [None, None],
            Err(why) if self.attempt(first).is_ok() => [None, Some(why)],
            Err(why) if self.attempt(second).is_ok() => [Some(why), None],
            Err(why) => {
                rest = RETRY_AFTER;
                [Some(why.clone()), Some(why)]
            }
        };
        self.next_repair = now + rest.max((sys::thread_time() - began) * REST_PER_REPAIR);
        self.next_retry = now + RETRY_AFTER;
    }

    fn attempt(&mut self, table: &Table) -> io::Result<()> {
        match &mut self.firewall {
            Some(firewall) => firewall.write(table),
            None => self.firewall.insert(Firewall::open()?).write(table),
        }
    }
}
