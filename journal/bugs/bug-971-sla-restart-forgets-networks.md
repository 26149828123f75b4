# A restart forgot which networks were in use

**Found by** a model that listed what the journal and the manual of 0c5338a0 admit.

**How it showed.** A withdrawn network was no longer lacking.

**Cause.** Only the far nodes' sites were saved.

**Fix.** Their classes and up to 64 networks each are saved too.

**Test.** `a_withdrawn_network_stays_lacking_after_a_restart`, which was expected to fail.

**Cost.** A larger state file.
