# Accepting an exit silenced the ports that a host published by DNAT

**Found by** the check of situations from public reports at 0d14617, by a model that had not written the code.

**How it showed.** No caller of a container's port was answered.

**Cause.** An answer is routed before its source is translated back, so the rule for the host's address never saw it.

**Fix.** An nftables table gives the tunnels' mark to answers in connections that were made to one of the host's outside addresses and translated. It is made only on a host that already tracks connections, and is put back within 5 s of a flush.

**Test.** `a_published_port_answers_its_callers_also_after_the_firewall_is_reloaded`, on real daemons. It fails on 0d14617.

**Cost.** A new dependency, `netlink-packet-netfilter`, and a table that outlives the daemon, so the clean-up has one more line.

**A strict IPv4 reverse-path filter** still dropped the callers, as its lookup sees a mark only with `src_valid_mark`. The callers' packets now get the mark too, unless they are bound for the overlay, and the daemon sets that on the interfaces with such a filter. It uses the value 78, by which a later run knows it as its own.
The setting changes what the operator's marks do, and could lock a host out. So it is not made while an IPv4 rule of theirs looks at marks, and on such a host the filter must be loose: the setting holds for all marks on an interface, and without it the filter's lookup is that of the container's own calls. `a_published_port_answers_behind_a_strict_filter_beside_a_rule_for_a_mark` is expected to fail. `a_published_port_answers_behind_a_strict_reverse_path_filter` failed before.

The mark also caused [bug 130](bug-130-published-port-leaks.md).

**Mended since** by [steering by marks](../steering-by-marks.md). Nothing above is expected to fail any more.
