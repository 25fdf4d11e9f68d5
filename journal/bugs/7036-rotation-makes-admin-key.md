# Bug 36: the manual's key rotation made an admin key

**Found by** reading, and shown by the independent test of guards in three forms: a rotated game key could delete tables, so could a read-only key whose last line was cut off,
and a deleted key kept working if the same edit left a stray line.

**Cause.** `keygen` defaulted to `admin` and wrote the role last. An unusable file kept every previous key.

**Fix.**

- `keygen --access-key-only` requires `--role`. A default of `read-write` would have raised a rotated read-only key, and locked out an admin.
- `keygen` always writes the role, as the first setting, so every prefix of its output is unusable or has that role.
- An unusable file revokes the keys whose id or secret it no longer has. That takes two equal readings, a second apart, because one reading can fall into an editor's rewrite.

A profile without a role is still an admin's, because released files have none. A lowered role takes effect only once the file is usable.

**Tests.** `test_keygen_makes_no_admin_key_unless_asked` in `coppicedb/tests/process/security.rs`, and `test_unusable_file_revokes_the_keys_that_it_lacks` in `api/src/credentials.rs`.
