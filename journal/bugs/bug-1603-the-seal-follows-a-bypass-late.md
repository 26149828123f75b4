# Bug 1603: the seal follows the rules for a tunnel's network late

**How it showed.** With the kernel thread delayed at random by up to 0.9 s, `the_network_stays_in_the_overlay_and_only_the_tunnel_and_ssh_pass_it_by` saw one packet on the uplink in 6 of 16 runs. It had not failed without that delay.

**Cause, from reading.** When a tunnel is known to work into an announced network, rules let the host answer that network from its server ports. They also pass the host's own calls from such a port, which only the seal stops. The seal rests for 250 ms after a review, so it came that much later.

**Fix.** A change of those rules ends the rest, and the seal is written in the same turn, just after the rules. The test then passed 16 of 16 times with the same delay.
