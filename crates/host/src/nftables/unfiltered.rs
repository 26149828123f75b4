//! Tells whether the host has no firewall besides the daemon's own table.
//!
//! The forwarding threads ask before they hand the host many UDP datagrams as one packet, which a rule on length, payload or
//! rate would misjudge. The kernel queues its notice of a new rule before the program that adds it goes on. So a thread that
//! reads the notices itself is never behind, as it could be if another thread told it.

use std::os::fd::AsFd;
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, io};

use netlink_sys::Socket;

use super::channel;
use super::table::NAME;

/// No notice tells of the first table of `iptables-legacy`.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// It opens nothing until it is first asked.
#[derive(Default)]
pub struct Unfiltered(Mutex<State>);

#[derive(Default)]
struct State {
    notices: Option<Socket>,
    /// Whether another table of nftables has a chain, if that is known.
    has_chains: Option<bool>,
    has_legacy_tables: Option<(Instant, bool)>,
}

impl Unfiltered {
    /// What cannot be found out counts as a firewall.
    pub fn is_so(&self) -> bool {
        self.0.lock().is_ok_and(|mut it| !it.has_chains().unwrap_or(true) && !it.has_legacy_tables())
    }
}

impl State {
    fn has_chains(&mut self) -> io::Result<bool> {
        let notices = match &self.notices {
            Some(notices) => notices,
            None => self.notices.insert(channel::subscribe()?),
        };
        let mut has_changed = false;
        let outcome = channel::read(notices.as_fd(), |it| {
            has_changed |= it.is(libc::NFT_MSG_NEWCHAIN) || it.is(libc::NFT_MSG_DELCHAIN);
        });
        if let Some(known) = self.has_chains.filter(|_| !has_changed && outcome.is_ok()) {
            return Ok(known);
        }
        // An error below must leave it known as filtered, or every batch would ask again.
        self.has_chains = Some(true);
        let found =
            channel::has_chain(Socket::new(libc::NETLINK_NETFILTER)?.as_fd(), |it| !it.is_about(NAME))?;
        Ok(*self.has_chains.insert(found))
    }

    fn has_legacy_tables(&mut self) -> bool {
        self.has_legacy_tables.take_if(|it| it.0.elapsed() >= LOOK_EVERY);
        let look = || (Instant::now(), ["ip_tables", "ip6_tables"].into_iter().any(may_have_tables));
        self.has_legacy_tables.get_or_insert_with(look).1
    }
}

fn may_have_tables(module: &str) -> bool {
    match fs::read(format!("/proc/net/{module}_names")) {
        Ok(names) => !names.is_empty(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => false,
        // Only root may read the names. Each kind of table is a module that holds on to this one.
        Err(_) => !fs::read(format!("/sys/module/{module}/refcnt")).is_ok_and(|users| users == b"0\n"),
    }
}
