# Deleting a revoked node's `announce` unguarded it

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** The next policy needed no `--force`, and a new host sent that network's traffic in the clear.

**Cause.** `neap fleet` took the prefixes from the inventory alone, and `neap apply` asked only whether the id had any prefix left.

**Fix.** A revoked node's prefixes are those of the inventory and of the last policy together. `neap apply` compares them one by one, for the case that the last policy was lost.

**Not chosen.** The check in `neap apply` alone would not do: revoking a live node needs `--force` anyway, so the same edit could drop the network unnoticed.

**Test.** `a_revoked_nodes_networks_outlast_its_announce_line`.

**Cost.** No edit of the inventory shortens that list. `neap forget` lifts a guard on one host.
