//! Lets a UDP server on the wildcard address answer callers from outside the overlay.
//!
//! Such a server leaves the source of its answer to the route, which is the exit's. The answer then belongs to no
//! connection, and so gets no [mark](super::marks). So the address that each caller has called is noted, and is made the
//! source of the answers before tracking sees them.

use std::time::Duration;

use super::marks::{FIRST, LAST, Marking, OUTSIDE, UDP, inside_set};
use super::sink;
use crate::nftables::{
    Chain, Field, Hook, ORIGINAL, Rule, STATUS_CONFIRMED, STATUS_SEEN_REPLY, Set, Table, Version,
};

/// Tracking remembers an idle stream of datagrams as long.
const REMEMBERED_FOR: Duration = Duration::from_secs(120);
/// By default tracking has room for a quarter as many at most, but keeps a single exchange only a quarter as long.
const MAX_FLOWS: u32 = 1 << 20;

pub fn table(marking: &Marking, tunnel_port: u16) -> Table {
    if !marking.is_tracking {
        return Table::default();
    }
    let (mut sets, mut heard, mut sent, mut calls, mut answers) = (vec![], vec![], vec![], vec![], vec![]);
    for version in Version::BOTH {
        let [called, inside] = version.pick(["called4", "by_overlay4"], ["called6", "by_overlay6"]);
        sets.push(Set::flows(called, version, REMEMBERED_FOR, MAX_FLOWS).with_addresses(version));
        let calling = version.pick("calling4", "calling6");
        sets.extend([inside, calling].map(|it| Set::flows(it, version, REMEMBERED_FOR, MAX_FLOWS)));
        let (source, destination) = (Field::Saddr(version), Field::Daddr(version));
        let (from, to) = ([Field::Sport, Field::Dport, source], [Field::Dport, Field::Sport, destination]);
        let datagram = || Rule::new().version(version).is(Field::L4Proto, UDP);
        let wildcard = |rule: Rule| rule.is(Field::IsWildcard, 1_u8);
        let outsider = datagram().differs(Field::Dport, tunnel_port.to_be_bytes());
        let untracked = outsider.clone().untracked().differs(Field::IifName, marking.device);
        let untracked = untracked.differs(Field::IifName, "lo").outside(&[destination], inside_set(version));
        let outsider = outsider.is(Field::CtDirection, ORIGINAL).labelled(OUTSIDE);
        // A flow that uses the overlay stays there, so that no forged packet can draw it out.
        heard.push(wildcard(datagram().is(Field::IifName, marking.device)).remember(&from, inside));
        // The same caller may have called another address before.
        heard.push(outsider.clone().bits(Field::CtStatus, STATUS_CONFIRMED, 0).forget_with(
            &from,
            destination,
            called,
        ));
        heard.push(datagram().within(&[destination], inside_set(version)).forget_with(
            &from,
            destination,
            called,
        ));
        // The server may have sent first since the sets were made. Tracking still knows that it had answered.
        let answered = outsider.clone().bits_not(Field::CtStatus, STATUS_SEEN_REPLY, 0);
        heard.push(answered.forget(&from, calling));
        heard.push(outsider.clone().within(&from, calling).remember(&from, inside));
        heard.extend([outsider, untracked].map(|it| wildcard(it).remember_with(&from, destination, called)));
        calls.push(datagram().within(&to, inside).remember(&to, inside).accept());
        calls.push(datagram().remember(&to, calling));
        let by_route = [
            datagram().within(&[source], inside_set(version)),
            datagram().is(source, sink::SOURCES[version.pick(0, 1)]),
        ];
        sent.extend(by_route.map(|it| wildcard(it).goto("wildcard_answers")));
        let answer = datagram().outside(&to, inside).outside(&to, calling).set_source(version, &to, called);
        answers.push(answer.remember_with(&to, source, called).accept());
    }
    answers.push(Rule::new().goto("wildcard_calls"));
    let chains = vec![
        Chain::base("wildcard_heard", Hook::Input, LAST, heard),
        Chain::base("wildcard_sent", Hook::Route, FIRST, sent),
        Chain::new("wildcard_answers", answers),
        Chain::new("wildcard_calls", calls),
    ];
    Table { chains, sets }
}
