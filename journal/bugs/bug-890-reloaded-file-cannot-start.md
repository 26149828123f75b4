# A file that a reload had accepted could not start

**Found by** the independent check `operator` of 0.4.0, by a model that had not written the code.

**How it showed.** `metrics` was on the node's overlay address, and a reload changed that address.

**Cause.** Binding to an address that the host lacks ended the daemon.

**Fix.** The daemon warns, and binds all the same, so that it serves once the address comes. A reload that takes the address away is refused.

**Test.** `the_address_of_the_metrics_cannot_go_unnoticed_and_keeps_no_daemon_from_starting`.

**Cost.** A mistyped address is now a warning in the log.
