# Catching up by priority (bug 1317)

**How it showed.** On real daemons a destination was away for 3.5 s, behind a full shaper. Games to it were then seconds late for a minute.

**Cause.** Packets that have waited for a restart are released only as fast as their way has room. A full line has nearly none. Games waited in the same line as the streams between the same two hosts, and counted those streams as firm load.

**Fix.** Each priority has its own line. Its room includes what lower priorities would yield, which a trace already carries.

**Not cured.** The lowest priority on a full tunnel still takes twenty times as long as the wait. Dropping its backlog would break Safe restart.

**Test.** `a_high_flow_soon_catches_up_after_a_long_wait_though_a_load_between_the_same_hosts_fills_its_tunnel` in `crates/node/tests/node/restarts.rs`.

## Games after a whole fleet's restart (bug 1177)

It was seen once on real daemons, and two attempts did not reproduce it. It needs neither a whole fleet nor a peak, only a long wait, which restarts that overlap give. Every line aimed to catch up in 3.5 s, after 1.5 s at the least pace.
So among five whole nodes, games that had waited 0.3 s were late for 4 to 7 s, and after 1.1 s for 7 s, beside ample room (four seeds each).

A line of high priority now aims at 0.5 s, and is still bounded by the room that its trace shows. The first 1.5 s stay, as no report shows the load before that. The test is `games_are_soon_on_time_after_a_whole_fleet_has_restarted_at_peak`, and passed on twelve seeds.
