# Bug 1715: a wired tunnel comes up over the mobile line

Found by a Claude model's check of users' reports against 0.5.0, on real daemons.

**How it showed.** A branch had two providers, by the manual's recipe, and masqueraded on both. When its wired interface went down, the tunnel that was bound to the wired address carried on over the mobile line, with all the traffic of a class with `metered = "never"`.

**Cause.** An interface that goes down takes its routes with it, so the rule for its address finds an empty table, and the main table's mobile route serves. A tunnel's `bind` named only an address. A tunnel without `bind` followed the default route there too.

**Fix.** On a host with a metered tunnel, each other built-in tunnel names the device of its address in every datagram (`tunnel/src/lines.rs`). The kernel then refuses the other route by itself, so there is no moment in which the daemon has yet to notice. A tunnel without `bind` also does not call from, or accept, a line that only metered tunnels are bound to.

**What was weighed.**

- Judging by the device that datagrams arrive by leaks until the link has timed out, and for good if the replies still take the wired line.
- Barring every line that a metered tunnel uses would cut off a hub, whose one line carries both kinds. From one end a hub looks just like a branch whose wired line is dead. So `bind` is taken as the declaration, and an unbound tunnel to another peer is barred only once it has had another line.
- Calling a tunnel metered while it runs over such a line keeps it up, but the mark would follow the change of routes by some milliseconds.

**Cost.** On a host with a metered tunnel, a bound tunnel whose address is on one real device needs a route by that device. An unbound one beside a reserved line no longer moves to a better route until its own fails. An unbound tunnel stays down if it would share the very address, or the device, that only a metered tunnel to the same peer is bound to. The log says so.

**Not covered.** An unbound tunnel to another peer, on a daemon that starts while only the paid line works, and `interface` tunnels. The guide says both.

**Tests.** `a_tunnel_that_is_bound_to_an_address_does_not_fall_back_on_a_metered_tunnels_line` and the two after it. All three fail on 0.5.0.
