//! Sealing from end to end, as `neap status` and `neap why` show it.

use neap_api::control::sealing::{SealingStatus, Session};
use neap_api::text::Plain;

use crate::check::list;

const UNANSWERED: &str =
    "a relay may be dropping the handshakes, or that node may lack this one's key in its policy";

pub fn state(status: &SealingStatus) -> String {
    let state = if status.strict { "sealed" } else { "beginning to seal" };
    format!("{state}; sessions: {}", status.sessions)
}

/// A sentence for each thing that is amiss.
pub fn notes(status: &SealingStatus) -> Vec<String> {
    let names = Vec::from_iter(status.unanswered.iter().map(|it| Plain(it).to_string()));
    let notes = [
        status.problem.as_ref().map(|why| format!("Nothing can be sealed, so none of this node's traffic crosses: {why}.")),
        (!status.by_file).then(|| {
            "Only the policy says `sealed = true`, so an empty disk could be given an older one; reload with this \
             node's new file."
                .into()
        }),
        (!names.is_empty()).then(|| format!("No key has been agreed with {}: {UNANSWERED}.", list(&names))),
    ];
    notes.into_iter().flatten().collect()
}

pub fn session(session: &Session) -> String {
    match session {
        Session::Agreed { age_s } => {
            format!("Packets are sealed from end to end, with a key that is {age_s:.0} s old.")
        }
        Session::Idle => {
            "Packets are sealed from end to end. The next one waits a round trip for a key.".into()
        }
        Session::Unanswered => {
            format!("But packets must be sealed, and no key has been agreed: {UNANSWERED}.")
        }
        Session::Impossible { why } => format!("But packets must be sealed, and cannot be: {why}."),
    }
}
