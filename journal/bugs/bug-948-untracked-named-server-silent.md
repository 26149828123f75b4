# An untracked UDP server that names the uplink is silent

**Found by** the tester of this round's fixes of the seal, a Claude model that had not written them.

**How it showed.** A DNS server with `notrack` answered nobody on an exit's client. 0.4.0 answered.

**Cause.** It came with the fix of 856. Without tracking, its answer looks like a call.

**Fix.** None. Passing it would reopen that leak.

**Test.** `an_untracked_server_that_names_the_uplink_answers` is expected to fail.

## Fixed since

nftables notes each datagram from afar that tracking has seen no answer to, for 30 s. An untracked datagram to such a caller is marked as an answer, and any other stays refused.

**Test.** `an_untracked_server_that_names_the_uplink_answers_and_calls_nobody`.

**Cost.** A set of up to a million callers, which is state that the operator had meant to avoid.
