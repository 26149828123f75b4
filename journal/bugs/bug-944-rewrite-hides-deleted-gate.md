# A rewrite of the rules hid a deleted gate

**Found by** reading, by the model that wrote [the exit's seal](../sealing-exits.md).

**How it showed.** It was never seen on the wire.

**Cause.** Each rewrite added a new gate, and so made the proof valid for a socket that had connected a moment before.

**Fix.** A gate that is right stays. While one moves, the seal doubts every proof.

**Test.** `a_rewrite_does_not_hide_that_the_gate_was_deleted_just_before_it`, which was not run on the old code.

**Cost.** Calls from an outside address are refused for the moment in which a new rule moves the gate.
`a_change_of_the_rules_refuses_no_call_from_an_outside_address` is expected to fail. It first had to hit that moment by chance, and now tries the call at each of the daemon's system calls. A fixed gate with a moving jump to it was dropped on paper: with only that jump deleted, an IPv6 socket that names the uplink would meet the operator's rule and still have the proof.
