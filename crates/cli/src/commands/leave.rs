//! `neap leave`.

use std::time::Duration;

use anyhow::ensure;
use neap_api::control::pools::Leaving;
use neap_api::control::{self, DEFAULT_TIMEOUT, Daemon, Drained, Request, Status};
use neap_api::text::Plain;

use crate::io::DISK_TIMEOUT;

/// Other nodes move what they can to another announcer in this time.
const DRAIN: Duration = Duration::from_secs(1);
/// The daemon takes up to 14 s to say goodbye, and then stops as on a signal.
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
    let Leaving { is_heard } = control::ask(daemon, &Request::Leave, DEFAULT_TIMEOUT)?;
    let end = daemon.now() + STOPS_WITHIN;
    // A daemon that refuses the question is exiting, and has yet to note that it has left.
    while matches!(ask_status(), Ok(_) | Err(control::Error::Refused(_))) {
        ensure!(
            daemon.now() < end,
            "{name} has given its id back, but its daemon has not stopped; see its log"
        );
        daemon.sleep(LOOK_EVERY);
    }
    Ok(match is_heard {
        true => format!("{name} has left, and has given the id {} back", status.id),
        false => format!(
            "{name} has left, but reached no gateway; its id and name are free after the pool's `gone_after`"
        ),
    })
}
