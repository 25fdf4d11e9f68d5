# Bug 249: an import ignored the checksums of its manifests

**Found by** an earlier test of the operator's tools. An export with a wrong `manifest-summary.checksum` was imported without an error.

**Cause.** An import verified the data files against `manifest-files.json`, but neither manifest against its own checksum file. A damaged list of files passed if its item counts kept their sum.

**Fix.** Both manifests must match each `.checksum` or `.md5` file beside them, which holds an MD5 digest in hexadecimal or Base64. An export without such files is still accepted. No export of DynamoDB itself was available for the test.

**Cost.** After editing a manifest on purpose, the operator must delete its checksum file. The error says so.

**Tests.** `test_import_verifies_the_checksums_of_its_manifests` in `crates/sim/src/backup/tests/jobs.rs`.
