# Bug 301: the manual's steps for a copy used the original's variables

**Found by** an independent test of the operator's tools. With the variables that `docs/guide/operations.md` exports, `coppice keygen` failed on the original's credentials file. By reading, `coppice backup stop` would have stopped the original's backup.

**Cause.** Both commands read `COPPICE_CREDENTIALS_FILE` or `COPPICE_ENDPOINT` unless a flag overrides it.

**Fix.** The steps pass both output files and the copy's endpoint as flags.

**Test.** None, since only the manual has changed.
