# Bug 208: a gateway without carrier sent to its standby from an anycast address

**Found** as a lead by a Claude model that read the code, and confirmed on real daemons by the model that fixed it.

**How it showed.** The gateway's own traffic for its LAN had a source that another node has too, so the answers could go there.

**Cause.** The routes that lead past a port without carrier named no source, and the kernel chose the device's first address.

**Fix.** They have the source that any other route into the device has.

**Test.** `a_gateway_without_carrier_does_not_send_to_its_standby_from_a_shared_address`, which failed before.

**Cost.** None.
