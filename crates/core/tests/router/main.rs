//! Tests of real routers through their public interface, in virtual time.

mod dice;
mod duplicates;
mod links;
mod net;
mod nonsense;
mod puppet;
mod records;
mod reparse;
mod storms;
mod wire;
