# Bug 1731: a returning gateway revived a dead member

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** The live server of that name lost its tunnels for `gone_after`.

**Cause.** Restored rows counted as just heard, and the shorter silence won at every gateway.

**Fix.** Rows that have been through a start or a pause give way to those of a node that went on listening. An admission ends all other seats of its name. See [the design](../pools-confirm-what-is-stored.md).

**Test.** `a_gateway_that_returns_revives_no_dead_member`.

**Cost.** A gateway gives out no id for 2 s after a pause.
