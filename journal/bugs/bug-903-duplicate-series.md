# A protected class named `voice` had two series with the same labels

**Found by** the independent check `reports` of 0c5338a0, by a model that had not written the code. The check `operator` found the second part.

**How it showed.** The series came twice. And a daemon of 0.3.0 refused `neap flows`.

**Cause.** Protection tells classes apart, but is no label. A null `class` was sent.

**Fix.** Classes with the same labels are summed, since a new label would rename every series. The null is not sent, and a question may have any null key.

**Test.** `a_protected_class_with_a_built_in_name_has_each_series_once`, which failed before, and `a_filter_that_is_not_given_is_not_sent_but_may_be_null`.

**Cost.** None.
