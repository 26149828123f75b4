# Bug 889: protected originals stayed on a stopping relay

Found by the independent check `record`, made by a model that had not written the code, on real daemons.

**How it showed.** The upgrade of a relay cost a protected flow a few packets, and ordinary flows beside it none.

**Cause and fix.** Those of [bug 853](bug-853-a-stop-costs-more-than-a-kill.md). A protected flow's first path is a detour along the vector's, so it always met that case.

**Test.** `an_orderly_stop_darkens_no_flow_whose_detour_shares_the_relay_with_the_vector` has the cause. The check's script passes with it.
