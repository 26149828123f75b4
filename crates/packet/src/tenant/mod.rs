//! Keeps customers apart, and says whose each packet is.
//!
//! The ingress and the egress each check a packet against their own tenants, by its addresses, so one of them is enough.
//! Relays refuse nothing. What passes therefore never depends on the path that a packet takes.

mod checker;
mod definition;
mod numbers;
mod own_errors;
mod regions;
mod registry;
mod rules;
mod seen;

pub(crate) use self::checker::Checker;
pub(crate) use self::definition::name_key;
pub use self::definition::{Tenancy, Tenant};
pub use self::own_errors::UNFORWARDED_HOP_LIMIT;
pub use self::regions::{Bounds, Region, is_inside};
pub use self::registry::{TenantTotal, Tenants};
pub use self::rules::{Denial, TenantRules};
