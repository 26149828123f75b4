# Bug 1767: large transit is lost whenever the host forgets a path's MTU

Found by a Claude model's check of the forwarding plane of 0.5.0, on real daemons.

**How it showed.** On a steady narrow path, large transit was lost for 0.6 s every ten minutes.

**Cause.** The limit followed the host's cache, whose entries expire.

**Fix.** It rises only once a larger probe has passed unfragmented. On a path that is still narrow, that probe draws a new ICMP report. See [the design](../tests-take-the-way-of-the-data.md).

**Cost.** After a path has widened, packets go in pieces for one more round trip and up to half a second.

**Test.** `nothing_is_lost_when_the_host_forgets_a_paths_mtu`.
