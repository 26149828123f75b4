//! Words for people. Other people's text is kept from acting on a terminal or forging a line in a log.

use std::fmt;

use neap_core::{Cause, Condition, DownReason, NodeId};
use neap_packet::{Conflict, ConflictKind};

pub fn cause(cause: Cause) -> &'static str {
    match cause {
        Cause::Found => "a route was found",
        Cause::Lost => "the last route was lost",
        Cause::Repair => "the way in use was lost or fell silent",
        Cause::Settle => "a faster path, just after a change of topology",
        Cause::Better => "a faster path had room",
        Cause::Protect => "protected flows and their copies need fast paths that lie apart",
        Cause::Spill => "the path was overloaded",
    }
}

/// A path, given the names of the nodes after this one. The next hop's path may not be known.
pub fn path(names: &[String]) -> String {
    if names.is_empty() { "the next hop".into() } else { names.join(" > ") }
}

pub fn paths(paths: impl IntoIterator<Item = Vec<String>>) -> String {
    let paths: Vec<_> = paths.into_iter().map(|names| path(&names)).collect();
    if paths.is_empty() { "no path".into() } else { paths.join(" and ") }
}

pub fn drained(drained: bool) -> &'static str {
    if drained { "drained" } else { "undrained" }
}

pub fn down_reason(reason: DownReason) -> &'static str {
    match reason {
        DownReason::Silent => "it went silent",
        DownReason::Unacknowledged => "it did not acknowledge our announcements",
        DownReason::Ended => "it stopped, restarted or gave up on us",
        DownReason::Paused => "this node was paused for too long",
        DownReason::Closed => "the tunnel was closed at this end",
    }
}

pub fn conflict(conflict: &Conflict, name: impl Fn(NodeId) -> String) -> String {
    let Conflict { kind, node, prefix, other: (other, inner) } = *conflict;
    let (node, other) = (name(node), name(other));
    match kind {
        ConflictKind::Address => {
            format!("{node} announces {prefix}, which is refused, as it is the own address of {other}")
        }
        ConflictKind::Overlap => format!("{node} announces {prefix}, which lies around {inner} of {other}"),
        ConflictKind::Shared => {
            format!("{node} and {other} both announce {prefix}; each sender uses the nearest")
        }
    }
}

pub fn condition(condition: Condition, loss: f64) -> String {
    match condition {
        Condition::Sound => "carries data again".into(),
        Condition::Lossy => {
            format!("loses {:.0}% of some packets, so other paths are preferred", loss * 100.0)
        }
        Condition::Suspended => "suspended: one end has stopped hearing the other".into(),
    }
}

/// Shows control and invisible characters as escapes, and everything else as it is.
pub struct Plain<'a>(pub &'a str);

impl fmt::Display for Plain<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A string's own escaping keeps the accents that follow a letter, but would escape quotes.
        self.0.split_inclusive(['"', '\'']).try_for_each(|part| {
            let text = part.trim_end_matches(['"', '\'']);
            write!(f, "{}{}", text.escape_debug(), &part[text.len()..])
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Plain;

    #[test]
    fn escapes_and_line_breaks_become_text() {
        assert_eq!(Plain("a\x1b[2J\nb\u{202e}\u{9b}").to_string(), r"a\u{1b}[2J\nb\u{202e}\u{9b}");
        assert_eq!(Plain("zürich's-東京").to_string(), "zürich's-東京");
        assert_eq!(Plain("मुंबई-zu\u{308}rich").to_string(), "मुंबई-zu\u{308}rich");
    }
}
