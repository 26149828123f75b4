# Bug 912: with `bind` to a device, IPv6 answers left from another address

**Found by** the check of clients and connectors at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** The device had two IPv6 addresses, and answers left from the kernel's favourite. A caller with a stateful firewall dropped them, so the tunnel never came up.

**Cause.** The source was left out on purpose. If a datagram names both a source and a device, IPv6 takes the device as a mere preference.

**Fix.** Such a path sends from sockets that are bound to the device. Simply naming the source would have let a better route on another device take the datagrams, against the promise of `bind`. A socket on the same port that is bound to the device alone would take that device's datagrams from the receive queues. So it is bound to the interface-local group `ff01::1`, which implies the device and receives nothing.

Keeping to the source would have broken callers whose temporary address expires. A caller that leaves from the kernel's choice for the device goes on following that choice, as one without `bind` does.

**Tests.** `a_tunnel_that_is_bound_to_a_device_answers_there_from_the_ipv6_address_that_was_called`, which failed before and has the better route too. `a_caller_that_is_bound_to_a_device_stays_up_when_its_ipv6_address_is_replaced` passed before, and still does.

**Cost.** One more descriptor for each such device, and a read lock for each batch on such a tunnel.
