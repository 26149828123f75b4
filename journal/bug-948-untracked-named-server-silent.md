# An untracked UDP server that names the uplink is silent

**Found by** the tester of this round's fixes of the seal, a Claude model that had not written them.

**How it showed.** A DNS server with `notrack` answered nobody on an exit's client. 0.4.0 answered.

**Cause.** It came with the fix of 856. Without tracking, its answer looks like a call.

**Fix.** None. Passing it would reopen that leak.

**Test.** `an_untracked_server_that_names_the_uplink_answers` is expected to fail.
