# Bug 1868: a plain drain fails for a session to the host's own anycast address

**Found by** a Claude model's check of the fix of bug 1817, on real daemons. That fix caused it, and it is open.

**How it showed.** A host had an anycast address itself, and forwarded to an idle shared address. A drain without `--connections` exited with 1 for a session to the former. An address that is held by a `local` route did the same by itself.

**Cause.** The time of the last packet is kept once for all anycast addresses, and an address with a `local` route passes for a machine behind the host.

**Why the fix of 1817 stays.** That bug was a false all-clear, and this is a needless refusal.

**Test.** `an_idle_address_behind_the_host_makes_no_drain_wait_for_the_hosts_own` is expected to fail.
