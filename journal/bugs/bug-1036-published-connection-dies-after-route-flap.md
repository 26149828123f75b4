# A published connection died when the default route had been away

**Found by** the tester of clients and connectors, a Claude model that had not written the code.

**How it showed.** Connections that sent in those 2 s were never answered again. Nor were calls that came by a second port.

**Cause.** A caller by any port without a default route was labelled as a LAN's, for good.

**Fix.** A port that has had a default route, or a public caller of a published port, counts as a LAN's only if the host has had a route to the caller. The first fix asked only that, and [leaked](bug-1048-masqueraded-answers-leak.md).

**Test.** `a_caller_from_the_internet_is_answered_again_after_the_default_route_has_been_away` and `so_is_one_whose_calls_come_by_another_port`.
