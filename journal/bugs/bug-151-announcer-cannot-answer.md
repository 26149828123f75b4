# Bug 151: traffic kept going to an announcer whose way back dropped all data

**Found** by a second tester of recorded traffic, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** The nearer anycast node's only tunnel dropped all data towards the client, while hellos passed. All 596 queries of a minute went there, and none was answered.

**Cause.** The choice among announcers went by the penalties of the way there alone.

**Fix.** The map shows the tunnels of the way back too. A node from which every listed way back has a tunnel that loses over 55% counts as behind a failed path, as in bugs 139 and 140.
The map's own graph could not be used: it leaves such tunnels out, and so cannot tell them from a list that is late, or from a node that is never transit.

**Test.** `a_gateway_whose_way_back_drops_all_data_is_left`, which failed before.

**Cost.** A look through the lists after each change of the map, at most as often as prefixes are published, and two searches while some tunnel is dark. A hole on the way back is still not counted.
