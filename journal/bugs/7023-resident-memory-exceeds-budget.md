# Bug 23: resident memory exceeded a small `--memory`

**Found by** the measurements of [entry 426](../decisions/426-resident-memory.md), and again by the independent test of client histories.

**Symptom.** A node with `--memory 128MB --direct-io` had 173 MB resident.

**Cause.** The program, its allocators and its connections take about 130 MB under load, whatever the setting.

**Fix.** [Entry 622](../decisions/622-smallest-memory-setting.md): a node refuses less than 256MB, and sets that fixed share aside.

**Cost.** No node runs in less than 256MB.

**Test.** `test_memory_setting_that_a_node_would_exceed_is_refused`.

The reproduction script passes `--memory 128MB`, which is now refused. With 256MB it holds: the three nodes peaked at 241, 241 and 196 MB on commit f41e0c6.
