# Bug 1772: the kernel has no room for some of a pool's members

Found by a Claude model's outside review of 0.5.0, on real daemons.

**How it showed.** A gateway with one listed peer and 80 members left some of them to its daemon, even after a restart.

**Cause.** The room for built-in tunnels was made for the listed peers alone.

**Fix.** It also counts the sizes of the pools that the node is a gateway of, and the most found tunnels that the policy allows.

**Cost.** About 17 kB of the kernel's memory for each, and 17 MB at most.

**Test.** It has none in the project, as it takes over 64 daemons. The reviewer's script holds.
