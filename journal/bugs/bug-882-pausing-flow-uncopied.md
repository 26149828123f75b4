# Bug 882: a protected flow that paused rode the lossy path without copies

**Found by** the independent check `plane` of 0c5338a0, made by a model that had not written the code.

**How it showed.** With 12 s between its bursts it lost 10%, and its unprotected twin nothing.

**Cause.** The session's lease ran through the pause, though only data asks for reports. Its packets were still placed on the fastest path, lossy or not.

**Fix.** The lease runs only while a request is unanswered. A session outlasts 25 s of silence, which is under the egress's 30. A packet that gets no number leaves a first path that has a price for loss, for the path of new flows.

**Tests.** `a_flow_that_pauses_is_not_left_on_a_lossy_path_without_copies`, with pauses of 12, 40 and 70 s, which failed before. The script passed three times, and once as its control.

**Cost.** After over 25 s the first round trip's packets still have no copy. They are counted under the first path, though they take another. Longer sessions would have made [bug 960](bug-960-crash-in-a-pause.md) worse.
