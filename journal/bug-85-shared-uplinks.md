# Bug 85: trouble at shared uplinks outlasts its cause

**Found** by the work on [small ports](small-ports.md), by Claude models. No fix has been tried.

Seed 8811190 of the search is of this kind. An uplink falls from 1,000 to 6.7 Mbit/s behind a deep buffer. Its links lose 99% of a load that they had been carrying, so they pass for failed and are never paced.
Repair breaks in 11 of 16 draws. `an_uplink_that_collapses_is_paced` in `sim/tests/sim/false_failures.rs` plays that, and is expected to fail.
