//! Writes the table to the kernel, and follows what other programs do to the host's firewall.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use netfilter_core::{NLM_F_ACK, NLM_F_DUMP};
use netlink_packet_netfilter::nftables::{
    ChainMessage, GenMessage, NfTablesMessage as Request, RuleAttribute, RuleMessage,
};
use netlink_sys::Socket;

use super::channel::{self, Frame, encode, sets_of};
use super::deed::Deed;
use super::table::{self, Counts, NAME, Names, Table};

/// The stale copies that a saved firewall can bring, which are deleted whenever they show: the table of release 0.4.1, and
/// ours if the `nft` that saved it did not know of owners.
const STALE: [&str; 2] = ["neap_daemon", NAME.trim_ascii_end()];

pub struct Firewall {
    deed: &'static Deed,
    /// For reading, which needs no deed.
    requests: Socket,
    notices: Socket,
    /// What the kernel has, if that is known.
    written: Option<Table>,
    /// Whether any table has a chain that translates addresses, if that is known.
    has_nat: Option<bool>,
}

impl Firewall {
    /// Fails on a kernel without nftables, or if the table's holder does not answer.
    pub fn open() -> io::Result<Self> {
        let (deed, notices) = (Deed::claim()?, channel::subscribe()?);
        let requests = Socket::new(libc::NETLINK_NETFILTER)?;
        Ok(Self { deed, requests, notices, written: None, has_nat: None })
    }

    /// Call it when the descriptor is readable. Only `neap guard` can have changed the table.
    pub fn listen(&mut self) {
        if self.read_notices() {
            self.written = None;
        }
    }

    /// Whether the kernel is known to have the table that was last written.
    pub fn is_current(&self) -> bool {
        self.written.is_some()
    }

    /// Makes the kernel's table equal to this one. It costs no system call if that is known to be so.
    pub fn write(&mut self, table: &Table) -> io::Result<()> {
        if self.written.as_ref() == Some(table) {
            return Ok(());
        }
        let before = self.read_generation()?;
        self.listen();
        let counts = self.counts().unwrap_or_default();
        let requests = match self.written.take() {
            Some(old) => table.changes_from(&old, &counts),
            None => table.replacement(&self.read_names()?, &[], &counts),
        };
        // Another version may have left a chain on another hook, which cannot be changed in place.
        let afresh = || [self.deed.renewal(), table.replacement(&Names::default(), &[], &counts)].concat();
        let commit = |requests| channel::commit(self.deed.socket(), requests);
        let mut transactions = commit(requests).or_else(|_| commit(afresh()))?;
        for stale in STALE.into_iter().filter(|it| self.ask(encode(table::question(it), 0), |_| {}).is_ok()) {
            transactions += commit(vec![table::deletion(stale)]).unwrap_or(0);
        }
        // The notices do not say which process has used the shared socket, but the kernel counts all transactions.
        self.read_notices();
        let was_alone = self.read_generation()?.wrapping_sub(before) <= transactions;
        self.written = was_alone.then(|| table.clone());
        Ok(())
    }

    /// Says whether any of them may have been about our table, or about a stale copy.
    fn read_notices(&mut self) -> bool {
        let (mut is_ours, mut is_nat) = (false, false);
        let outcome = channel::read(self.notices.as_fd(), |it| {
            is_ours |= it.is_about(NAME) || STALE.iter().any(|stale| it.is_about(stale));
            // The notice of a deleted chain does not give its type.
            is_nat |= it.is_nat_chain() || it.is(libc::NFT_MSG_DELCHAIN);
        });
        self.has_nat.take_if(|_| is_nat || outcome.is_err());
        is_ours || outcome.is_err()
    }

    /// Whether any table has a chain that translates addresses.
    pub fn has_nat(&mut self) -> io::Result<bool> {
        if self.has_nat.is_none() {
            self.has_nat = Some(channel::has_chain(self.requests.as_fd(), |it| it.is_nat_chain())?);
        }
        Ok(self.has_nat == Some(true))
    }

    pub(super) fn counts(&mut self) -> io::Result<Counts> {
        let mut counts = Counts::new();
        let rules = Request::GetRule(RuleMessage { attributes: vec![RuleAttribute::Table(NAME.into())] });
        self.ask(encode(rules, NLM_F_DUMP), |rule| counts.extend(rule.text(2).zip(rule.count())))?;
        Ok(counts)
    }

    fn read_generation(&self) -> io::Result<u32> {
        let mut generation = 0;
        let request = Request::GetGen(GenMessage { attributes: Vec::new() });
        self.ask(encode(request, NLM_F_ACK), |answer| generation = answer.number(1).unwrap_or(generation))?;
        Ok(generation)
    }

    fn read_names(&self) -> io::Result<Names> {
        let (request, mut chains) = (Request::GetChain(ChainMessage { attributes: Vec::new() }), Vec::new());
        self.ask(encode(request, NLM_F_DUMP), |it| chains.extend(it.text(3).filter(|_| it.is_about(NAME))))?;
        Ok(Names { chains, sets: sets_of(NAME).unwrap_or_default() })
    }

    fn ask(&self, request: Vec<u8>, each: impl FnMut(&Frame)) -> io::Result<()> {
        channel::ask(self.requests.as_fd(), &request, each)
    }
}

/// The names of the sets that an earlier run has left in the kernel's table.
pub fn inherited_sets() -> Vec<String> {
    STALE.into_iter().chain([NAME]).flat_map(sets_of).flatten().collect()
}

impl AsFd for Firewall {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.notices.as_fd()
    }
}
