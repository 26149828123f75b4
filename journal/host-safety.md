# Keeping the host's own traffic and the overlay's apart

## No leak while the daemon is dead

Routes into a TUN device vanish with it, and the default route then takes the overlay's traffic, in the clear.

- A persistent device would keep its routes, and halve their number. But a host with `ignore_routes_with_linkdown`
  skips them, and otherwise senders get silence instead of an error. Not built then; see [leaks.md](leaks.md) for why the device now persists, with the guards behind it.
- One `unreachable` route for the whole overlay needs a range from the operator, and the smallest configuration has none.
- An `unreachable` route behind each prefix needs neither. Chosen.

The worry was the price of doubling the routes when 900 daemons start at once. In batches of 128 requests with one
acknowledgement, 1,000 prefixes (2,000 routes) cost the kernel thread 14 ms of CPU for IPv6 and 13 ms for IPv4; one run,
one daemon, so without contention for the routing lock. It is a thread of its own because that lock can be held by anyone, for any time.

That guess of a low price was wrong for many daemons on one machine. For each route the kernel walks every netlink listener in every
namespace, for IPv4 under its one routing lock: with 900 listeners the same 2,000 routes took 40 ms (IPv6) and 52 ms (IPv4). So a daemon with
a backlog of routes stops listening until it is through. With 900 daemons in pairs, each installing 300 IPv4 prefixes at once, one run each,
that cut the time until all reported their routes from 14.9 s to 10.8 s, and the kernel threads' CPU from 210 s to 69 s. It was still too slow for 900 IPv4
prefixes on each of 900.

Merging adjacent prefixes avoids the work. It was first turned down, because a host's own route could beat the shorter prefix and other
routing daemons would not see what was announced. Both worries shrink if only whole blocks of 16 host addresses merge, only in the main table, and only
past 128 prefixes. Merging just the guards would at best halve the work, and putting them off would open a window for leaks; neither was built.
A backlog waits up to 3 s for its blocks to fill, as prefixes arrive in no order. Seconds until 900 daemons with an IPv4 and an IPv6 address each had
all their routes, one run each, beside builds on a shared 32-core VM:

| network | separate routes | blocks |
|---|---|---|
| a tree of 899 tunnels, where routing itself is cheap | 38.6 | 12.7 |
| a provider's 7,000 tunnels; the second build also had other changes | 32.9 | 19.9 |

The trap is that the longest match wins whatever the metric: a host's guard hides its block's route. So a route now goes in before its guard, and
a block with any other prefix inside it is not merged.

An unreachable prefix keeps its route into the device for 10 s. Removing it at once would turn a repair of 300 ms
into errors from `sendto` in every application.

## No neighbour takes the default route or a tunnel's endpoint

Refusing `/0` is not enough: two `/1` do the same, and one `/32` captures a tunnel's endpoint, which the daemon cannot see on
a tunnel that others set up. Refusing all that the host already reaches through a gateway fails the other way, as cloud hosts
route all of 10.0.0.0/8 like that. So the default accepts private space only, less the networks on the host's interfaces.

What remains: an endpoint in private space behind a gateway needs `protect`, and an overlay with public addresses needs `accept`.

## Who is a neighbour

One socket serves all tunnels, since the kernel gives each link-local source the scope of the interface that it came
in by. Packets out of the overlay have the TUN device's scope, or none. Demanding the daemon's own port as the source
also shuts out ordinary users of both hosts. Discovery uses `ff02::1`, so 500 tunnels need no group memberships.

Two idle daemons joined by parallel veth pairs, one run of 5 s each: 0.26% of a core and 6.5 MiB with 15 tunnels, and 12% and 8.3 MiB with 500.
That is 47 times the CPU for 33 times the tunnels; [forwarding.md](forwarding.md) has the cause.

## After a reboot, and when someone else meddles

The kernel forgets the guards when it restarts, so a rebooted node sent overlay traffic out in the clear until a neighbour answered, which with its
tunnels down was never. The guards are now in the state file. That does nothing for a first boot, so the network of an address with a length
is guarded too, and `neap fleet` writes that length.

Routes that someone removed were found by a look once a minute. Now the kernel's notices say so. They are put back 200 ms later and not at once,
as `ip route flush` keeps going while it finds any.
