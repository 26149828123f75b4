//! Which of several tunnels to one peer a call is for. They share a key, so the addresses must tell.
//!
//! A provider can give the peer an address that no tunnel lists. Such a call gets a tunnel that is down, once the
//! addresses that are listed have had time to bring that up. Where only some of the tunnels are metered, the call says which
//! kind it wants. One that does not say is taken for the metered kind while such a tunnel is down.

use neap_core::{LinkId, Span, Time};

use super::dialer::Dialer;
use super::handshake::Handshake;

/// A tunnel that is down is kept for its own addresses for this long, which leaves time to repair it within 10 s.
const RESERVED_FOR: Span = Span::secs(3);

/// Why a call may be for a tunnel, the strongest reason first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    HoldsThePath,
    ListsTheAddress,
    /// It is held at that address by another path, as when a call comes from a spare port. It will turn the call away.
    HoldsTheAddress,
    /// It was last at that address, or with that tunnel of the peer's.
    HadTheCaller,
    Vacant,
    /// It will be vacant for a later call.
    Reserved,
    /// It will turn the call away, and find out whether it is a clone's.
    HeldElsewhere,
}

/// `tunnels` are all that have the caller's key, each with whether its link is up.
pub fn callee(now: Time, call: &Handshake, tunnels: &[(LinkId, &Dialer, bool)]) -> Option<LinkId> {
    let (path, sender) = (&call.path, call.sender());
    let admitting: Vec<_> = tunnels.iter().filter(|(_, dialer, _)| dialer.locator.admits(path)).collect();
    if let [&(only, ..)] = admitting[..] {
        return Some(only);
    }
    let mut far_ends = tunnels.iter().filter_map(|&(_, dialer, up)| dialer.far_end().filter(|_| up));
    let is_clone = far_ends.any(|it| !it.shares_daemon_with(sender));
    let has = |wanted, only_down: bool| {
        admitting
            .iter()
            .any(|&&(_, dialer, up)| dialer.is_the_metered_one == Some(wanted) && !(only_down && up))
    };
    let other_kind = sender.is_metered.filter(|&it| has(it, false)).map(|it| !it);
    let is_in_doubt = sender.is_metered.is_none() && has(true, true);
    let claim = |dialer: &Dialer, up: bool| {
        let (locator, last) = (&dialer.locator, dialer.locator.inward());
        let is_held = up || locator.is_on_probation(now);
        let was_there = last.is_some_and(|it| it.remote.ip() == path.remote.ip());
        let was_its_far_end =
            dialer.far_end().is_some_and(|it| it.shares_daemon_with(sender) && it.link() == sender.link());
        Some(match is_held {
            true if last.is_some_and(|it| (it.remote, it.local) == (path.remote, path.local)) => {
                Claim::HoldsThePath
            }
            true if was_there => Claim::HoldsTheAddress,
            true => Claim::HeldElsewhere,
            false if locator.lists(path.remote) => Claim::ListsTheAddress,
            false if is_clone => return None,
            false if other_kind.is_some() && dialer.is_the_metered_one == other_kind => return None,
            false if was_there || was_its_far_end => Claim::HadTheCaller,
            false if is_in_doubt && dialer.is_the_metered_one == Some(false) => return None,
            false if now - dialer.last_up() >= RESERVED_FOR => Claim::Vacant,
            false => Claim::Reserved,
        })
    };
    let (claim, link) = admitting.iter().filter_map(|&&(link, it, up)| Some((claim(it, up)?, link))).min()?;
    (claim != Claim::Reserved).then_some(link)
}
