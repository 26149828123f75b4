# Bug 1860: joins at many sites jammed all gateways

**Found by** a Claude model that tested the first fixes of pools, before any release.

**How it showed.** With six sites or more, most joins failed, and retries kept that going.

**Cause.** Each admission read the whole rolls of all pools, and a node answers only ten errands a second.

**Fix.** Other pools are only asked about names, at a pace that falls with the number of gateways, and a short reply costs a tenth. See [the design](../pools-confirm-what-is-stored.md).

**Test.** `servers_that_keep_joining_at_many_sites_hold_each_other_up_nowhere_and_share_no_name`.

**Cost.** With 60 gateways, batches of joins at one site are 0.9 s apart.
