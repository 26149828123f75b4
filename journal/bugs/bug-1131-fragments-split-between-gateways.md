# Bug 1131: a datagram's fragments went to two gateways

**Found by** a tester of the newest fixes, a Claude model, on real daemons. The last fix of [bug 1098](bug-1098-sound-flow-passes-shared-test.md) caused it.

**How it showed.** While one service avoided its nearest gateway, all its datagrams of 2,000 bytes were lost.

**Cause.** Each fragment was judged by its own ports, and only the first has any.

**Fix.** The first fragment leaves word of its choice for the others, as it does for its flow and class.

**Cost.** A table of 4 kB, once a fragment has met a standby.

**Test.** `a_datagrams_fragments_all_go_where_its_service_does`.
