# A policy that replaced an exit unsealed its clients

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** The default route was moved from a dead exit to one that started 3 s later. About 3,000 of a client's packets left in the clear.

**Cause.** A network that a policy takes from an unreachable node loses its guard. The successor's listed network stands in for it, but default routes were never listed. A live exit's own withdrawal had the same effect.

**Fix.** While the policy in force lists any exit, every default route that this host has guarded counts as listed, until `neap forget` or a change of `accept`. No policy lifts a lost exit's guard. A policy that drops the last exit needs `--force`.

**Not chosen.** Guarding every listed default route would seal hosts that have `accept = ["0.0.0.0/0"]` only to carry public prefixes, before any exit runs. So a client with a blank disk is still unsealed until it hears an exit.

**Test.** `policies::exits`, all three.

**Cost.** A client stays refused for an IP version that the new exit lacks, until `neap forget ::/0`. A replaced dead exit must be forgotten before its clients get their default route back.
