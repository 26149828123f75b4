# With 10,000 classes a restart held packets for 3 s

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** With a leftover `fleet.policy` it lost a quarter of 600 pings.

**Cause.** Each reading of a policy compared every class with all earlier ones, and a leftover file was read as well.

**Fix.** A signed policy is not searched for hidden classes again, and a leftover file that equals the stored one is skipped. For other files, up to 16 packets of each class are looked up in the classifier's index, and only a class that wins none is searched. The script's slowest ping then took 244 ms, and none was lost.

**Test.** `ten_thousand_ordinary_classes_need_no_search` counts searches, not time. It names a new function, so only the script was seen to fail before.

**Cost.** Thousands of classes that are each almost hidden would still be slow in a node's own file.
