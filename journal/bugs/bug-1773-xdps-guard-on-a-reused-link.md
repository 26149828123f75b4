# Bug 1773: XDP's guard against loss is blind on a link number that is used again

Found by a Claude model's outside review of 0.5.0, on real daemons.

**How it showed.** A tunnel took the link of one that had sent 100,000 packets. It lost 10%, and stayed on XDP.

**Cause.** The guard kept its counts by link number, and waited for the new tunnel's to pass the old one's.

**Fix.** They are kept by the tunnel's serial number, and dropped with it.

**Cost.** None.

**Test.** It has none in the project. The reviewer's script holds: the tunnel leaves XDP after 3 s.
