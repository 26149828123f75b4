# Bug 1715: a wired tunnel comes up over the mobile line

Found by a Claude model's check of users' reports against 0.5.0, on real daemons.

**How it showed.** A branch had two providers, by the manual's recipe, and masqueraded on both. When its wired interface went down, the tunnel that was bound to the wired address carried on over the mobile line, with all the traffic of a class with `metered = "never"`.

**Cause.** An interface that goes down takes its routes with it, so the rule for its address finds an empty table, and the main table's mobile route serves. A tunnel's `bind` named only an address. A tunnel without `bind` followed the default route there too.

**Fix.** A line is reserved if only metered tunnels are bound to it. On a host with such a line, each other built-in tunnel names, in every datagram, the device by which its peer is heard (`tunnel/src/lines.rs`). The kernel then refuses the other route by itself, so there is no moment in which the daemon has yet to notice. Nor does such a tunnel take datagrams from a reserved line, if anything shows that it belongs elsewhere.

The first design, "Keep other tunnels off a metered tunnel's line", named the device that has the tunnel's address, and remembered its former line by index. It caused bugs 1846 and 1851, and left 1850. "Keep a tunnel to the line by which its peer is heard" replaced it.

**What was weighed.**

- Only refusing what arrives by the paid line leaks until the link has timed out, and for good if the replies still take the wired one.
- Barring every line that a metered tunnel uses would cut off a hub, whose one line carries both kinds. From one end a hub looks just like a branch whose wired line is dead. So `bind` is taken as the declaration, and an unbound tunnel to another peer is barred only once it has had another line.
- Calling a tunnel metered while it runs over such a line keeps it up, but the mark would follow the change of routes by some milliseconds.

**Cost.** Beside a reserved line, a tunnel needs a route by the device that its peer's datagrams come in by, and does not move to a better route until its own fails. One that is kept down still calls over the paid line every 2 s. An unbound tunnel stays down if it would share the very address, or the device, that only a metered tunnel to the same peer is bound to. The log says so.

**Not covered.** An unbound tunnel to another peer that has never been up on another line, a metered tunnel without `bind`, and `interface` tunnels. The guide says so.

**Tests.** `a_tunnel_that_is_bound_to_an_address_does_not_fall_back_on_a_metered_tunnels_line` and the two after it. All three fail on 0.5.0.
