//! Keeps other people's text from acting on a terminal or forging a line in a log.

use std::fmt::{self, Write};

/// Shows control and invisible characters as escapes, and everything else as it is.
pub struct Plain<'a>(pub &'a str);

impl fmt::Display for Plain<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|c| match c {
            '"' | '\'' => f.write_char(c),
            _ => c.escape_debug().fmt(f),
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
    }
}
