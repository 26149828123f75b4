# After the runbook for a stolen key, the old id stayed lost

**Found by** the independent check `operator` of 0.4.0, by a model that had not written the code.

**How it showed.** An alert fired for good, the node's name was ambiguous, and its drain was refused.

**Cause.** A revoked id stays known for the sake of its guards, and all who asked for the known nodes took it for one that may return.

**Fix.** A revoked id is no lost destination and no standby, and a name goes to the node that is neither revoked nor forgotten.

**Test.** `runbooks::a_stolen_key`.

**Cost.** Traffic that is refused because its node is revoked raises no alert.
