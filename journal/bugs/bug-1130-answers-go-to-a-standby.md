# Bug 1130: answers went to a gateway that had not seen their calls

**Found by** a tester of the newest fixes, a Claude model, on real daemons. The fixes of [bug 1004](bug-1004-dark-priority-keeps-its-gateway.md), [bug 1098](bug-1098-sound-flow-passes-shared-test.md) and [bug 1103](bug-1103-dark-answers-keep-their-gateway.md) caused it.

**How it showed.** A LAN has two gateways with stateful firewalls. For 10 s, the path between its router and a server dropped one port, in either direction. Every new connection then failed for two minutes, and a running one died. 0.4.0 loses nothing after the fault.

**Cause.** The server's node took the verdict for a reason to use the other gateway. That helps a caller. An answer is dropped there.

**Fix.** Only calls go to a standby. A SYN with ACK is an answer, and so is any packet from a port under 32,768 to one above.

**What failed.** At first a verdict of the far end moved no running TCP or QUIC connection at all. Another tester, a Claude model, showed on real daemons that a caller's QUIC session then went unanswered for good (`so_does_a_quic_session`).

**Not chosen.** The node does not remember which end of a flow sent first. Doing so would cost a look-up for every new flow.

**Cost.** A server's answers stay on a gateway that they cannot reach, as in 0.4.0, even if the other has no firewall (`answers_leave_a_gateway_whose_path_drops_them_for_good`, expected to fail). So do calls from a low port to a high one.

**What is left.** A server on a high port, or one whose client has a low one, still passes for a caller, except in TCP's handshake (`so_do_the_answers_to_calls_from_low_ports`, expected to fail).

**Tests.** `answers_keep_a_gateway_whose_calls_are_dropped_for_a_while`, `no_answer_goes_to_a_standby_that_has_not_seen_its_call` and `a_servers_session_that_falls_silent_keeps_its_gateway`.
