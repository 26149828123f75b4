//! The text of a file that someone wrote, and errors that point into it without showing a key.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use ipnet::IpNet;
use neap_api::text::Plain;
use neap_core::MAX_PREFIXES;
use toml::Spanned;

use super::values::{node_name, visible};
use crate::keys::hide_keys;

pub const MAX_FILE_MIB: u64 = 4;

#[derive(Debug, thiserror::Error)]
#[error("{}{}: {message}", file.display(), line.map(|line| format!(":{line}")).unwrap_or_default())]
pub struct Error {
    pub(super) file: PathBuf,
    pub(super) line: Option<usize>,
    pub(super) message: String,
}

pub type Text = Spanned<String>;

/// Reads a file that someone wrote. `remedy` is for one that cannot be opened.
pub fn read(file: &Path, remedy: &str) -> Result<String, Error> {
    let message = "it is not UTF-8; save it as UTF-8".into();
    String::from_utf8(read_bytes(file, remedy)?).map_err(|_| Error {
        file: file.to_owned(),
        line: None,
        message,
    })
}

pub(super) fn read_bytes(file: &Path, remedy: &str) -> Result<Vec<u8>, Error> {
    let refuse = |message| Error { file: file.to_owned(), line: None, message };
    let mut bytes = Vec::new();
    let size = File::open(file)
        .and_then(|file| file.take((MAX_FILE_MIB << 20) + 1).read_to_end(&mut bytes))
        .map_err(|error| refuse(format!("cannot read it: {error}; {remedy}")))?;
    if size as u64 > MAX_FILE_MIB << 20 {
        return Err(refuse(format!("it is over {MAX_FILE_MIB} MiB; is it the right file?")));
    }
    Ok(bytes)
}

/// How the errors about its name speak of a `[[class]]` or a `[[tenant]]`.
pub(super) struct NamedTable {
    pub kind: &'static str,
    pub example: &'static str,
    /// What to join, to make one table of two.
    pub lists: &'static str,
    pub start: Option<usize>,
}

pub struct Source<'a> {
    pub(super) file: &'a Path,
    pub(super) text: &'a str,
}

impl Source<'_> {
    pub(super) fn error(&self, offset: Option<usize>, message: String) -> Error {
        let line =
            offset.map(|offset| 1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count());
        Error { file: self.file.to_owned(), line, message: hide_keys(&message) }
    }

    /// Quotes the line, which shows the field that the parser's message leaves out.
    pub(super) fn syntax(&self, error: &toml::de::Error) -> Error {
        let message = plain_words(error.message());
        // It may quote a key or a value of any length.
        let message: String = hide_keys(&message).chars().take(500).collect();
        let mut error = self.error(error.span().map(|span| span.start), Plain(&message).to_string());
        if let Some(line) = error.line.and_then(|line| self.text.lines().nth(line - 1)) {
            let remedy = remedy(line, &message).map(|remedy| format!("; {remedy}")).unwrap_or_default();
            let line: String = hide_keys(line.trim()).chars().take(100).collect();
            error.message = format!("`{}`: {}{remedy}", Plain(&line), error.message);
        }
        error
    }

    /// Reads a table's name, and adds it to the `names` of the earlier tables of its kind.
    pub(super) fn unique_name(
        &self,
        NamedTable { kind, example, lists, start }: NamedTable,
        name: Option<&Text>,
        names: &mut BTreeSet<String>,
    ) -> Result<String, Error> {
        let nameless =
            || self.error(start, format!("{kind}.name is missing; add a line such as name = \"{example}\""));
        self.check(&format!("{kind}.name"), name.ok_or_else(nameless)?, |name| match node_name(name)? {
            name if names.insert(name.clone()) => Ok(name),
            _ => Err(format!("is there twice; rename one, or join their {lists}")),
        })
    }

    pub(super) fn check<T: Display, U>(
        &self,
        field: &str,
        value: &Spanned<T>,
        check: impl FnOnce(&T) -> Result<U, String>,
    ) -> Result<U, Error> {
        check(value.get_ref()).map_err(|problem| {
            let shown: String = hide_keys(&value.get_ref().to_string()).chars().take(100).collect();
            // A value that looks right would leave any other complaint a puzzle.
            let problem = visible(shown.trim()).err().unwrap_or(problem);
            self.error(Some(value.span().start), format!("{field}: `{}` {problem}", Plain(&shown)))
        })
    }

    pub(super) fn list(
        &self,
        field: &str,
        values: &[Text],
        mut check: impl FnMut(&str) -> Result<IpNet, String>,
    ) -> Result<Vec<IpNet>, Error> {
        if values.len() > MAX_PREFIXES {
            return Err(
                self.error(None, format!("{field}: over {MAX_PREFIXES} entries; use shorter prefixes"))
            );
        }
        values.iter().map(|value| self.check(field, value, |text| check(text))).collect()
    }
}

/// The parser guesses a bare word's type, so it takes `no` for a misspelt `nan`, and `27000-27100` for a date.
fn plain_words(message: &str) -> String {
    let guesses = [
        "invalid float",
        "invalid boolean",
        "invalid date",
        "invalid time",
        "string values must be quoted",
        "unexpected leading zero",
    ];
    if guesses.iter().any(|guess| message.starts_with(guess)) {
        return "that is no value; write `true` or `false` for yes or no, digits alone for a number, \
                and anything else in quotes"
            .into();
    }
    // Keys that are only known so as to be refused are no suggestions.
    message
        .replace("`priority`, `protect`", "`priority`")
        .replace("expected i64", "expected a whole number without quotes")
        .replace("expected a boolean", "expected `true` or `false`, without quotes")
        .replace("expected a string", "expected text in quotes")
}

/// For the slips that the parser's own words leave a puzzle.
fn remedy(line: &str, message: &str) -> Option<&'static str> {
    let wants_list = message.contains("expected a sequence");
    Some(match () {
        () if wants_list && line.trim_start().starts_with("[class") => "double the brackets, as in [[class]]",
        () if wants_list && line.trim_start().starts_with("[tenant") => {
            "double the brackets, as in [[tenant]]"
        }
        () if wants_list && line.trim_start().starts_with("[pool") => "double the brackets, as in [[pool]]",
        () if wants_list && line.trim_start().starts_with("[seed") => "double the brackets, as in [[seed]]",
        () if wants_list && line.trim_start().starts_with('[') => "double the brackets, as in [[peer]]",
        () if wants_list => "put the value in brackets, as in [\"a\", \"b\"]",
        () if message.starts_with("unknown field")
            && ["`bandwidth`", "`endpoint` or `public_key`", "`weight`, `may_reach`"]
                .iter()
                .any(|it| message.contains(it)) =>
        {
            "a key for the whole file goes above every [[table]]"
        }
        () if message.starts_with("unknown field") && message.contains("`match`, `priority`") => {
            "a condition goes inside `match`, and a key for the whole file above every [[table]]"
        }
        () if line.contains(['“', '”', '‘', '’']) => "retype the quotes as plain ones",
        () if line.contains('\u{a0}') => "retype the no-break space as a plain one",
        () if line.contains('\r') => "save the file with Unix or Windows line endings",
        () if visible(line).is_err() => "retype the line, which has an invisible character",
        () if line.starts_with("```") => "remove the Markdown fence around the text",
        () if line.trim_start().starts_with([';', '/']) => "start a comment with `#`",
        () if message.starts_with("key with no value") => "write each setting as key = value",
        () if message.starts_with("unexpected key or value") => {
            "write one value, a number without separators, and a list in brackets"
        }
        () => return None,
    })
}
