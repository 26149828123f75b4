# Bug 931: `neap map SITE --down` missed a node that never came up

**Found by** the check of the operator's tools at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** The runbook's check of a new site without a mesh said "0 down", though one of its nodes had never started.

**Cause.** A tunnel that has never been up has no far node, so narrowing the map to a place dropped it.

**Fix.** Such a tunnel is kept unless its peer's name points elsewhere: to another known node, or to the nodes of another site. Keeping only those whose name points here would still miss a peer without a `name`.

**Test.** `a_place_keeps_the_tunnels_that_never_came_up_unless_their_names_put_them_elsewhere`, which failed before.

**Cost.** A tunnel whose name says nothing is listed for every place. One that is named like another site's nodes only is listed for that site.
