# `neap map` put a dead node in another site

**Found by** the check of answers and input at 0d14617, by a model that had not written the code.

**How it showed.** With nodes named `edge-001` and so on, a dead node of `fra` was listed under `lon`. `map --local` put all in the asker's site.

**Cause.** Only a node's answer had its site. One that gave none got the site of the last node with a name like it.

**Fix.** The site is an optional item of the node's record, so every node has it for as long as it has the name. The guess by name is left for records without it, and only where all such nodes agree.

**Test.** `a_dead_node_stays_in_its_site_whatever_its_name`, on real daemons, which failed with the wrong site.

**Cost.** Up to 66 bytes more in each part of a record. Older nodes skip the item, and do not pass it on.
