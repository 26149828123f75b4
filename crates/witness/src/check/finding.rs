//! One promise's verdict, with its evidence.

use std::fmt;

const EXAMPLES: usize = 12;

pub struct Finding {
    pub promise: &'static str,
    pub judged: bool,
    /// What was looked at, and the figures.
    pub notes: Vec<String>,
    pub breaches: Vec<String>,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match (self.breaches.len(), self.judged) {
            (0, true) => writeln!(f, "{}: held", self.promise)?,
            (0, false) => writeln!(f, "{}: NOT SHOWN", self.promise)?,
            _ => writeln!(f, "{}: BROKEN", self.promise)?,
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "    {note}"))?;
        self.breaches.iter().take(EXAMPLES).try_for_each(|breach| writeln!(f, "  ! {breach}"))?;
        match self.breaches.len().saturating_sub(EXAMPLES) {
            0 => Ok(()),
            more => writeln!(f, "  ! and {more} more"),
        }
    }
}
