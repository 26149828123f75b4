# `neap forget` said "forgotten" of a network that stayed refused

**Found by** the independent check `operator` of 0.4.0, by a model that had not written the code.

**How it showed.** After the runbook for retiring a node, the policy still listed its network, and the command did not mention it.

**Cause.** The answer had only what was lifted. The runbooks' roll-out lacked `neap apply`.

**Fix.** The answer also has `listed` and `shared`, and the command gives the remedy for each. A roll-out ends with `neap apply`.

**Test.** `forget_names_a_network_that_stays_refused`. `policies::runbooks` follows the four runbooks that change a fleet, with a policy and without.

**Cost.** None.
