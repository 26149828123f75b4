//! Entries name a tunnel as it was called at their time. To match them with each other, this gives today's names.

use std::collections::BTreeMap;

use jiff::Timestamp;
use neap_api::control::history::{Entry, Event};

/// For each name, the times at which a tunnel gave it up, and the name that it took.
pub(crate) struct Names<'a>(BTreeMap<&'a str, BTreeMap<Timestamp, &'a str>>);

impl<'a> Names<'a> {
    pub fn new(entries: &'a [Entry]) -> Self {
        let mut changes = BTreeMap::<_, BTreeMap<_, _>>::new();
        for entry in entries {
            if let (Event::Renamed { from }, Some(to)) = (&entry.event, &entry.tunnel) {
                changes.entry(from.as_str()).or_default().insert(entry.time, to.as_str());
            }
        }
        Self(changes)
    }

    pub fn today(&self, time: Timestamp, name: &'a Option<String>) -> Option<&'a str> {
        name.as_deref().map(|name| self.follow(time, name))
    }

    fn follow(&self, mut time: Timestamp, mut name: &'a str) -> &'a str {
        while let Some((&when, &next)) =
            self.0.get(name).and_then(|changes| changes.range(time..).find(|(when, _)| **when > time))
        {
            (time, name) = (when, next);
        }
        name
    }

    /// The other names that the tunnel which has this `name` today had at that `time`.
    pub fn former(&self, time: Timestamp, name: &str) -> impl Iterator<Item = &'a str> {
        self.0.keys().copied().filter(move |it| self.follow(time, it).eq_ignore_ascii_case(name.trim()))
    }

    pub fn of(&self, entry: &'a Entry) -> Option<&'a str> {
        self.today(entry.time, &entry.tunnel)
    }
}
