# Bug 1558: neighbours with old disks keep to an old rule (a limit)

**How it showed.** A leaf and its gateway started together from old disks. The leaf took the gateway's policy for the newest, and sent packets by a rule that a later one had withdrawn.

**What was mended.** A node now fetches a neighbour's newer policy before its first epoch (c459daed).

**Why the rest is a limit.** Take two neighbours that start with one policy and hear nobody else. Either their disks are old and they are cut off, or their policy is the newest and the other nodes are dead. They get the same packets in both cases, and have the same disks, so they must do the same. In the second case Repair demands that they route.

| way out | against it |
|---|---|
| wait for a majority of the directory | The smaller part of a fleet would stay dark after a power cut. The majority may have old disks too, or be of a directory that has since grown |
| hold back only bound traffic | The old policy may have no rule for the packets that the new one binds |
| policies expire unless they are signed again | The signing key must then be online, and clocks right. A fleet stops when it is not, and an old disk still serves until its policy expires |
| a node that has not caught up says so, and its neighbours wait | It shortens the leak along a chain of such nodes, but not behind a cut. It needs a flag on the wire, and delays every start of a whole fleet |

None was built. A missed revocation has [the same limit](bug-629-missed-revocation.md).

**Test.** `two_neighbours_with_old_disks_keep_to_the_old_rule_only_until_one_hears_a_node_that_is_up_to_date` shows the limit, and that it ends within 2 s of the tunnel's return.
