//! The daemon's nftables table, which no other program can change or flush: see [`Deed`].
//!
//! Its users describe it as a value, a [`Table`]. [`Writer`] makes the kernel's table equal to that value in one transaction.
//!
//! Operators save their firewall with `nft list ruleset`, so all that is written here must print as text that loads again.

mod channel;
mod deed;
mod firewall;
mod rule;
mod set;
mod table;
#[cfg(test)]
mod tests;
mod unfiltered;
mod writer;

pub use self::deed::Deed;
pub use self::firewall::inherited_sets;
pub use self::rule::{
    Field, ORIGINAL, REPLY, Rule, STATUS_CONFIRMED, STATUS_DNAT, STATUS_EXPECTED, STATUS_SEEN_REPLY,
    STATUS_SNAT, Version,
};
pub use self::set::Set;
pub use self::table::{Chain, Hook, Table};
pub use self::unfiltered::Unfiltered;
pub use self::writer::Writer;
