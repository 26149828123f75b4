//! The lines in which a policy differs from the one before it.
//!
//! Most edits change a few of a directory's thousands of lines. A node that holds the earlier policy fetches only those,
//! so a revocation crosses each tunnel in a few packets. A change needs no signature, as the text that it gives has one.

use std::collections::BTreeMap;
use std::fmt::Write;

use super::envelope::{MAX_BYTES, pack};

/// No policy begins like this. Each further line is a `+` and a line of the new text, or the numbers of a run of the old
/// one's lines: the first, from 0, and how many.
const HEAD: &str = "# Neap change\n";

pub struct Change {
    /// The digest of the policy that it applies to.
    pub base: u64,
    pub packed: Vec<u8>,
}

impl Change {
    pub(super) fn between(base: u64, old: &str, new: &str) -> Self {
        let old = Vec::from_iter(old.split_inclusive('\n'));
        let numbers = BTreeMap::from_iter(old.iter().copied().zip(0..));
        let (mut text, mut lines) = (String::from(HEAD), new.split_inclusive('\n').peekable());
        while let Some(line) = lines.next() {
            let Some(&first) = numbers.get(line) else {
                text.extend(["+", line]);
                continue;
            };
            let count = 1 + old[first + 1..].iter().take_while(|&it| lines.next_if_eq(it).is_some()).count();
            let _ = writeln!(text, "{first} {count}");
        }
        Self { base, packed: pack(&text) }
    }
}

pub(super) fn is_change(text: &str) -> bool {
    text.starts_with(HEAD)
}

/// Gives nothing if the change does not fit the old text, or would make one that is too large for a policy.
pub(super) fn apply(change: &str, old: &str) -> Option<String> {
    let (old, mut new) = (Vec::from_iter(old.split_inclusive('\n')), String::new());
    for line in change.strip_prefix(HEAD)?.split_inclusive('\n') {
        if let Some(line) = line.strip_prefix('+') {
            new += line;
        } else {
            let (first, count) = line.trim_end().split_once(' ')?;
            new.extend(old.get(first.parse().ok()?..)?.get(..count.parse().ok()?)?.iter().copied());
        }
        if new.len() > MAX_BYTES {
            return None;
        }
    }
    Some(new)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::envelope::unpack;
    use super::*;

    proptest! {
        #[test]
        fn a_change_gives_the_new_text(old in "([ab+1 ]{0,2}\n){0,12}", new in "([ab+1 ]{0,2}\n){0,12}") {
            let change = unpack(&Change::between(0, &old, &new).packed).unwrap();
            prop_assert_eq!(apply(&change, &old), Some(new));
        }
    }

    #[test]
    fn a_change_that_does_not_fit_or_would_swell_gives_nothing() {
        let old = "line\n".repeat(1000);
        for lines in ["1000 1\n", "1 18446744073709551615\n", "-1 1\n", "x\n", &"0 1000\n".repeat(1000)] {
            assert_eq!(apply(&format!("{HEAD}{lines}"), &old), None);
        }
    }
}
