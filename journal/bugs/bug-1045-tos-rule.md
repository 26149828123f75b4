# The seal dropped classes that a `tos` rule exempts

**Found by** an independent check of 0.4.0, as a lead, by a model that had not written the code.

**How it showed.** With an exit in the operator's table and a rule for 0x10, a datagram with 0x90 was refused.

**Cause.** For IPv4 the kernel ignores the upper three bits.

**Fix.** So does the seal.

**Test.** `a_rule_for_a_type_of_service_exempts_every_class_that_the_kernel_takes_it_for`.
