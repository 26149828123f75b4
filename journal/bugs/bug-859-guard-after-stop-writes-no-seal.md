# `neap guard` just after a stop wrote no seal

**Found by** the independent check `outside` at 0c5338a0, by a model that had not written the code.

**How it showed.** It exited with 0, and 10 of 10 packets left in the clear.

**Cause.** A device with a carrier passed for a running daemon, but the keeper and a frozen daemon hold it too.

**Fix.** It no longer guesses, and always writes the table. A running daemon puts its own back. It fails if the kernel refuses the seal.

**Test.** `neap_guard_seals_a_host_whose_daemon_is_frozen_or_has_only_just_gone`.

**Cost.** `neap-guard.service` fails on a host without nftables, after it has set the routes.
