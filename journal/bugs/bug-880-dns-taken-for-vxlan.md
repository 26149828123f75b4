# DNS answers within a tenant were dropped as another tenant's VXLAN

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** Half the answers to a client on port 4789 were lost if another tenant had VNI 256.

**Cause.** One bit of the first byte decided.

**Fix.** A datagram has a VNI if Linux would unwrap it with any extension, or if its frame has a type that can carry traffic. The second test is for hosts that ignore reserved bits. Geneve needs such a type in its header.

**Test.** `a_dns_answer_to_a_wrappers_port_has_no_vni_and_whatever_a_host_would_unwrap_has`.

**Cost.** Some 1 in 16,000 DNS ids still look like VXLAN with remote checksums. Linux would unwrap those very bytes, so passing them would open the other tenant's network. `a_dns_answer_to_vxlans_port_passes_whatever_its_id` is expected to fail. A frame with both reserved bits and an unusual type now passes.
