//! `neap leave`.

use std::time::Duration;

use anyhow::{Context, ensure};
use neap_api::control::pools::Leaving;
use neap_api::control::{self, DEFAULT_TIMEOUT, Daemon, Drained, Request, Status};
use neap_api::text::Plain;

use crate::io::DISK_TIMEOUT;

/// Other nodes move what they can to another announcer in this time.
const DRAIN: Duration = Duration::from_secs(1);
/// The longest that the daemon takes to say goodbye, and then to stop as on a signal.
const STOPS_WITHIN: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Returns once the daemon has stopped, with the words for an operator.
pub fn leave(daemon: &dyn Daemon) -> anyhow::Result<String> {
    let ask_status = || control::ask::<Status>(daemon, &Request::Status, DEFAULT_TIMEOUT);
    let status = ask_status()?;
    let name = Plain(&status.name);
    ensure!(
        status.member.is_some(),
        "{name} is no member of a pool; stop it, and take it out of the inventory"
    );
    control::ask::<Drained>(daemon, &Request::Drain { peer: None }, DISK_TIMEOUT)?;
    daemon.sleep(DRAIN);
    let Leaving { is_heard, unkept, unsaved } =
        control::ask(daemon, &Request::Leave, DISK_TIMEOUT + STOPS_WITHIN).with_context(|| {
            format!("it is not known whether {name} has left; if its daemon runs or starts, run this again")
        })?;
    let end = daemon.now() + STOPS_WITHIN;
    // A daemon that refuses the question has yet to exit.
    while matches!(ask_status(), Ok(_) | Err(control::Error::Refused(_))) {
        ensure!(daemon.now() < end, "{name} has left, but its daemon has not stopped; see its log");
        daemon.sleep(LOOK_EVERY);
    }
    let words = match is_heard {
        true => format!("{name} has left, and has given the id {} back", status.id),
        false => format!(
            "{name} has left, but reached no gateway that confirmed it; its id and name may stay in use for the pool's `gone_after`"
        ),
    };
    let unsaved = unsaved.map(|why| {
        format!(
            "\nits next start would join again: {}; mend that, start the daemon, and run this again",
            Plain(&why)
        )
    });
    let unkept =
        unkept.map(|why| format!("\nno gateway has stored its figures for `neap sla`: {}", Plain(&why)));
    let failures = String::from_iter(unsaved.into_iter().chain(unkept));
    ensure!(failures.is_empty(), "{words}, but:{failures}");
    Ok(words)
}
