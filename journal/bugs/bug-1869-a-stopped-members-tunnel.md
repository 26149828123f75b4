# Bug 1869: a stopped member made every `neap drain SITE` unknown after its gateway restarted

**Found by** a Claude model's check of the fix for [bug 1757](bug-1757-a-sites-drain-skips-a-tunnel.md), which caused it.

**How it showed.** The drain of another site exited with 3, and named the member's tunnel as one that might lead there.

**Cause.** Only the inventory's nodes were looked up in the directory.

**Fix.** A member is looked up in the roll, and is in its pool's site.

**Test.** `the_tunnel_to_a_member_that_has_stopped_is_known_to_lead_to_its_pools_site`.

**Cost.** None.
