//! Keeps customers apart, and says whose each packet is.
//!
//! The ingress, every relay and the egress each check a packet against their own tenants, by its addresses. Nothing on
//! the wire says that a packet has been checked, so no node relies on another, which may be old or have other tenants.

mod ahead;
mod checker;
mod definition;
mod delivered;
mod own_errors;
mod registry;
mod rules;
mod stray_errors;

pub(crate) use self::ahead::{Lookout, Outlook};
pub use self::ahead::{RelayRules, RelayTenants, TenantsAhead};
pub(crate) use self::checker::Checker;
pub(crate) use self::definition::name_key;
pub use self::definition::{Tenancy, Tenant};
pub use self::own_errors::UNFORWARDED_HOP_LIMIT;
pub use self::registry::{TenantTotal, Tenants};
pub use self::rules::{Denial, TenantRules};
