# Bug 126: `scripts/start-node` under `ssh -t` left no node

**Found by** the independent test of operations: the script exited with 0, and its node died.

**Cause.** The exit of a terminal's controlling process sends SIGHUP to its process group, which had the nodes.

**Fix.** The script ignores SIGHUP before it starts them, and they inherit that. `nohup` or `setsid` would race with the script's exit.

**Test.** `tests/clients/test_start_node.py`.
