# Bug 115: damaged datagrams were blamed on the host

**Found by.** A tester of the operator's tools, a Claude model, at 0d14617.

**How it showed.** On an idle node behind a line that damaged 5% of the datagrams, `overload_drops` rose, and the history said that the host could not keep up.

**Cause.** A socket has one count for all that the kernel drops.

**Fix.** As far as the host's count of UDP checksum errors has just risen too, they go to a new `checksum_drops`. Errors on other programs' sockets during an overload can move that many drops to it.

**Tests.** `datagrams_that_the_line_has_damaged_are_not_taken_for_an_overload` in `tests/network/whole.rs`, which failed before.

**Cost.** Two files in `/proc` are read every 10 s, and whenever the sockets' count has risen.
