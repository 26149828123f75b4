# Bug 1779: a relay on a spare port never tries to cross a NAT

Found by a Claude model's check of users' reports against 0.5.0, on real daemons.

**How it showed.** A relay whose only tunnel had come up from a spare port never proposed or accepted a meeting.

**Cause.** It asked where it was seen only over tunnels from `listen_port`.

**Fix.** It asks over any tunnel, remembers the socket with the answer, and calls from that socket.

**Cost.** None is known.

**Test.** `they_meet_though_one_has_only_a_spare_port_that_works`.
