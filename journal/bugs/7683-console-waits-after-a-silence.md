# The console stayed stale after its node resumed

**Found by** the independent test of the console.

**Symptom.** After its node had been paused for 22 s, the page showed an old state for 20 s more, undimmed.

**Cause.** The page waits as long as its last refresh took, to spare a slow cluster, and that time included the pause.

**Fix.** A refresh during which a probe of the node failed is followed by the usual interval.

**Test.** `test_paused_page_and_silent_node_are_marked_stale`.
