# Bug 1775: with tstamp_allow_data = 0 the relay is off, and status blames NAT

Found by a Claude model's outside review of 0.5.0, on real daemons.

**How it showed.** A relay that ran with the unit's capabilities relayed nothing in its kernel.

**Cause.** The daemon sees its own frames by their timestamps, and that setting withholds them from a process without `CAP_NET_RAW`. Any missing sample was put down to NAT or IPsec.

**Fix.** `neap status` names the setting, and so does the guide. The relay stays off on built-in tunnels there, since without the sample nothing shows that the host does not translate them.

**Cost.** None.

**Test.** It has none in the project, as kernels before 6.13 have the setting only for the whole host. The reviewer's script holds.
