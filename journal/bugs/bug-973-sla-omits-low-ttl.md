# Packets with a TTL under 32 were not counted

**Found by** a model that listed what the journal and the manual of 0c5338a0 admit.

**How it showed.** They were in no figure.

**Cause.** They had no stamp, so that a `traceroute` would make no loss.

**Fix.** They have blocks of their own. Those that do not arrive are unknown.

**Test.** `packets_with_a_low_ttl_are_counted`, which was expected to fail.

**Cost.** 8 bytes in each. Much `traceroute` turns its class's figures into ranges.
