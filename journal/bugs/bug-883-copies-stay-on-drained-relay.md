# Bug 883: copies never left a drained relay

**Found by** the independent check `operator` of 0c5338a0, made by a model that had not written the code.

**How it showed.** With two paths, `neap drain` on the copies' relay failed with "traffic still passes".

**Cause.** A failed second path stayed in use until another was found. Each probe that came back cleared its failure and set it anew, so it never grew old enough to be dropped.

**Fix.** A second path that has become a last resort, which the vector avoids, gets no copy from then on, and its failure stands. After 7.5 s it is dropped, and the copies ask for room beside their originals. A route now acts on such a failure with the next hellos.

**What failed.** Letting every failure stand stopped the copies on a sole path that loses 10%.

**Tests.** `copies_leave_what_is_drained_though_they_have_no_third_path`, which failed before. The last copy passes after 0.3 s. The script passed three times, and once as its control.

**Cost.** No copies for those 7.5 s. A path that loses so much as to be a last resort is left too. An ingress of 0.4.0 still keeps the drain waiting.
