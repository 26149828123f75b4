//! What `neap apply` works out before and after it hands a policy over.

pub mod changes;
pub mod confirm;
pub mod conflicts;
pub mod format;
pub mod gateways;
pub mod hazards;
pub mod members;
pub mod parting;
pub mod rules;
pub mod survey;
pub mod tenants;
pub mod trust;
pub mod underlay;
pub mod unheard;
