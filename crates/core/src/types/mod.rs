//! The units, and all that the core and its caller hand each other. Nothing here depends on the rest of the core.

pub mod blocks;
pub mod cost;
pub mod event;
pub mod histogram;
pub mod label;
pub mod law;
pub mod meter;
pub mod own_doing;
pub mod record;
pub mod rivals;
pub mod rule;
#[cfg(feature = "sabotage")]
pub mod sabotage;
pub mod services;
pub mod stream_meter;
pub mod streams;
pub mod table;
pub mod units;
pub mod view;
