# Bug 234: behind a relay of 0d14617, a client leaves its exit at each restart (open)

**Found** by the third tester of the record against the promises, a Claude model that had not written the code, on real daemons.

**How it shows.** The exit is back 0.7 s after SIGTERM, and the client has used another for 1.1 s. A client of 0d14617 does that behind any relay.

**Cause.** The old relay passes the exit's record on without the flag that tells a stop from a drain.

**Not fixed.** The old program cannot be changed. The client could wait out every drain of an exit for as long as a stop takes, but that would slow all drains for good, for the sake of one upgrade. The changelog says to upgrade exits last.

**Test.** `a_client_keeps_an_exit_that_restarts_behind_a_relay_of_the_last_release` gives the directory the record that such a relay passes on, and is expected to fail.
