//! What the forwarding threads and the control thread tell each other of the rules about paths.
//!
//! A packet's class and tenants give its [`Terms`]. The control thread makes a rule of each kind of terms that is in use, and
//! the core finds paths for that. Whatever a packet lacks of this, it [wishes](Wish) for and then waits for. So a bound
//! packet never leaves by a guess, and no work is done for the many combinations that no packet has.

mod book;
mod totals;
mod wishes;

pub(crate) use self::book::Keeping;
pub use self::book::{Allowed, Rulebook, Substitute, Terms};
pub(crate) use self::totals::RuleTally;
pub use self::totals::{Dropping, RuleTotal, RuleTotals};
pub use self::wishes::{Wish, Wishes};
