# Bug 210: UDP that began with a counter was taken for QUIC

**Found** as a lead by a Claude model, and shown in the queue's own tests, not on real daemons.

**How it showed.** A heavy flow of large datagrams counted as bulk, which is expected to slow down, if its first byte was a counter that skipped: one that flows share, one after loss, or a digit.

**Cause.** Any step other than 0 or 1 counted as scrambled, and such steps added up without end.

**Fix.** The first byte must turn between rising and falling ten times in a run of 24. A scrambled one turns two times in three, and a counter only where it wraps.

**Test.** Three more cases in `quic_is_bulk_on_any_port_and_other_udp_is_not`.

**Cost.** Now and then QUIC takes a second run to be known. Payloads whose first byte alternates between kinds of message can still pass for it.
