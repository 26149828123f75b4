# An exit with a transparent proxy's rule never withdrew

**Found by** the independent check `outside` at 0c5338a0, by a model that had not written the code.

**How it showed.** Its client had no Internet for 40 s beside a sound second exit.

**Cause.** A default route in the table of nearly any rule counted as a way out.

**Fix.** The kernel is asked for its route for a client's packet from the TUN device. It cannot know what mark the firewall would give. The first guess was "none, if the exit ever had a way out without one", and a tester broke that both ways. Counters now show which rules' marks the clients' packets have. A second tester found that a withdrawn exit never learned of a new mark, so any change of another table's rules makes it forget. One marked packet also kept an exit announced, so only the commonest mark counts.

**Test.** `an_exit_is_announced_only_while_its_clients_packets_have_a_way_out`.

**Cost.** Before its first client packet, an exit counts the ways of all marks, and so may draw traffic for some 5 s. A change of marks by legacy iptables or by a set's elements needs `neap reload` on an exit that has withdrawn.

**Since then** the exit [asks its firewall with probes](../an-exits-way-out.md). No change of marks needs a reload.
