//! Whole nodes, each with its forwarding plane, on a network in virtual time.
//!
//! `NEAP_SEED` gives the nodes other random numbers, and the wires other noise. `NEAP_SEALED=1` has every fleet without a policy
//! seal from end to end, which the tests that read packets on the wire do not expect.

mod answers;
mod anycast;
mod bulk;
mod ciphers;
mod classes;
mod dark_paths;
mod dark_services;
mod detours;
mod drain_checks;
mod drains;
mod exit_checks;
mod gates;
mod gateways;
mod header;
mod heirs;
mod hints;
mod hubs;
mod known_issues;
mod last_resorts;
mod leaves;
mod marks;
mod network;
mod overloads;
mod paused_flows;
mod planned;
mod policies;
mod protection;
mod restarts;
mod scouts;
mod sealed;
mod series;
mod shortcuts;
mod sick_gateways;
mod sla;
mod tenants;
