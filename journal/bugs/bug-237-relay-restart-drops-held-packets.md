# Bug 237: a relay's restart dropped the packets that it held for a restarting node

**Found** by a tester that checked a record of clients' packets, a Claude model that had not written the code, on real daemons. 0d14617 does it too, and loses more.

**How it showed.** A node was down for 2 s, and its neighbour was restarted meanwhile. A far sender lost the round trip's worth of packets that waited there.

**Cause.** A daemon left only its host's packets to the next.

**Fix.** It leaves other nodes' too, with their trails. They go on waiting until the new daemon may relay and has a fresh route, so safe restart and loop freedom hold for them as for any packet.

The first version still lost one packet in half of its runs: the old daemon tried it after its goodbye, and dropped it as transit.

**Set aside.** Putting off the relay's stop until it holds nothing would make a stop take 4 s longer.

**Test.** A second round in `no_packet_goes_to_wait_at_a_second_relay_where_it_would_overtake_those_at_the_first`.

**Cost.** None. 0d14617 neither leaves nor takes such packets.
