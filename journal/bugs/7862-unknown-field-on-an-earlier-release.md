# `recover-group --remaining-nodes` gave a parser's error through a node of release 0.2.0

**Found by** the independent test of the operator's tools.

**Cause.** That release refuses unknown fields, which is right: to ignore the flag would skip the check of bug 604.

**Fix.** Every command explains such an error, and says to name an upgraded node. Step 5 of the procedure says so too.

**Test.** `test_option_that_an_earlier_release_lacks_is_explained`.
