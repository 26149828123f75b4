# Bug 932: one dark flow moves those of other priorities (open)

**Found by** the independent check of the core and the record, by a Claude model that had not written the code, on real daemons.

**How it showed.** A tunnel dropped a thin flow that was the only one of its priority. All other flows to that node moved from 12 ms to 62. Every 65 s all came back, the thin flow was lost for 4 s, and all left again.

**Cause, from reading.** `Watch::dark_paths` takes a path to fail all flows if the stream of any one priority is dark. The path's test then copies a sound flow, and passes.

**Not reached.** A verdict should name the priorities that it covers.

**Test, expected to fail.** `a_dark_flow_that_is_alone_in_its_priority_leaves_by_itself`, in `crates/node/tests/node/dark_paths.rs`.
