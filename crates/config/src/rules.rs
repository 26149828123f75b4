//! The keys of the rules about paths: `metered` on a tunnel or a class, `tags` and `within`.

use jiff::SignedDuration;
use neap_core::{MAX_TAG_BYTES, Metered, Span};
use toml::{Spanned, Value};

use crate::classes::{Key, values};
use crate::source::{Error, Source, Text};
use crate::values::node_name;

/// No path on Earth saves more.
const MOST_SAVED: SignedDuration = SignedDuration::from_secs(1);

fn class_metered(text: &str) -> Result<Metered, String> {
    let text = text.trim().to_lowercase();
    match (text.as_str(), text.parse::<SignedDuration>()) {
        ("never", _) => Ok(Metered::Never),
        ("failure", _) => Ok(Metered::Failure),
        ("overflow", _) => Ok(Metered::Overflow),
        (_, Ok(time)) if time.is_negative() || time > MOST_SAVED => {
            Err("is out of range; use \"0ms\" to \"1s\"".into())
        }
        (_, Ok(time)) => Ok(Metered::Saving(Span(time.as_micros() as u64))),
        _ => Err("does not say when the class may use a metered tunnel; use \"never\", \"failure\", \"overflow\", \
                  or the delay that it must save, like \"10ms\""
            .into()),
    }
}

pub(crate) fn tunnel_metered(value: &Value) -> Result<bool, String> {
    let problem = "is neither true nor false, without quotes; when to use the tunnel goes under [[class]]";
    value.as_bool().ok_or_else(|| problem.into())
}

/// A comma would hide a second tag.
pub(crate) fn tag(text: &str) -> Result<String, String> {
    match text.contains(',') {
        true => Err("has a comma; list each tag by itself, as in [\"eu\", \"uk\"]".into()),
        false => node_name(text).map_err(|problem| problem.replace("no name", "no tag")),
    }
}

impl Source<'_> {
    pub(crate) fn class_metered(&self, field: &str, given: &Key) -> Result<Option<Metered>, Error> {
        let read = |it: &Spanned<Value>| {
            self.check(field, &Text::new(it.span(), values::text(it.get_ref())), |it| class_metered(it))
        };
        given.as_ref().map(read).transpose()
    }

    /// Gives them in order, and each once.
    pub(crate) fn tags(&self, field: &str, given: &Key) -> Result<Vec<String>, Error> {
        let Some(value) = given else { return Ok(Vec::new()) };
        let at = |problem: &str| self.error(Some(value.span().start), format!("{field}: {problem}"));
        let listed = value.get_ref().as_array().map_or(std::slice::from_ref(value.get_ref()), Vec::as_slice);
        if !listed.iter().all(Value::is_str) {
            return Err(at("each tag is a word in quotes, as in [\"eu\", \"uk\"]"));
        }
        let mut tags = self.items(field, given, tag)?;
        tags.sort_unstable();
        tags.dedup();
        Ok(tags)
    }

    /// The tags in a node's own file, which must fit its record.
    pub(crate) fn own_tags(&self, given: &Key) -> Result<Vec<String>, Error> {
        let tags = self.tags("tags", given)?;
        if tags.iter().map(|it| it.len() + 1).sum::<usize>() > MAX_TAG_BYTES {
            let message = format!("tags: over {MAX_TAG_BYTES} bytes in all; use fewer, or shorter ones");
            return Err(self.error(given.as_ref().map(|it| it.span().start), message));
        }
        Ok(tags)
    }

    pub(crate) fn within(&self, field: &str, given: &Key) -> Result<Vec<String>, Error> {
        let tags = self.tags(field, given)?;
        match given.as_ref().filter(|_| tags.is_empty()) {
            Some(empty) => {
                let message =
                    format!("{field}: an empty list allows no node; list some tags, or leave it out");
                Err(self.error(Some(empty.span().start), message))
            }
            None => Ok(tags),
        }
    }
}
