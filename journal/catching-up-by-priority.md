# Catching up by priority (bug 1317)

**How it showed.** On real daemons a destination was away for 3.5 s, behind a full shaper. Games to it were then seconds late for a minute.

**Cause.** Packets that have waited for a restart are released only as fast as their way has room. A full line has nearly none. Games waited in the same line as the streams between the same two hosts, and counted those streams as firm load.

**Fix.** Each priority has its own line. Its room includes what lower priorities would yield, which a trace already carries.

**Not cured.** The lowest priority on a full tunnel still takes twenty times as long as the wait. Dropping its backlog would break Safe restart.

**Test.** `a_high_flow_soon_catches_up_after_a_long_wait_though_a_load_between_the_same_hosts_fills_its_tunnel` in `crates/node/tests/node/restarts.rs`.
