//! Keeps customers apart, and says whose each packet is.

mod definition;

pub use self::definition::Tenant;
pub(crate) use self::definition::name_key;
