# Bug 1712: a peer could not call from inside `networks`

**Found by** a Claude model's check of 0.5.0 against problems that users of similar programs report.

**How it showed.** The hub's answers went into the TUN device.

**Cause.** The tunnels' table copied the kernel's route for the network of the node's address, which leads into that device.

**Fix.** It copies no route into the device.

**Test.** `a_gateway_answers_callers_inside_its_ranges_and_is_warned_of_a_name_server_there`.

**Cost.** None.
