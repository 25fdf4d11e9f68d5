# A restriction after other text on its line gave an admin key

**Found by** the independent test of the operator's tools, as a remainder of [bug 676](7676-ignored-restriction-gives-an-admin-key.md).

**Symptom.** `tables = game-* ; role = read-only` gave an admin key for those tables. `region = us-east-1role = read-only`, as after an append to a file without a final newline, gave one for every table.

**Cause.** The restriction was a part of a comment, or of a value that a node skips.

**Fix.** A node refuses a line that has `role = read...` or `tables =` after its start, with an equals sign or a colon, unless the whole line is a comment. Clients read their files as before.

**Cost.** A trailing comment such as `# was role = read-only` is refused too. **What remains.** A restriction that is appended to a line which is only a comment cannot be told from one that is commented out.

**Tests.** `test_node_refuses_a_file_with_a_setting_that_it_would_ignore` has nine more cases, and `test_node_accepts_comments_that_mention_restrictions` checks the opposite.

**A fault of the first fix.** It accepted `tables:`, so that a comment such as `# tables: all of them` could stay. Its independent test showed that `role = read-write ; tables: game-*` then still covered all tables.
That comment is now refused too. The same test found three harmless comments that release 0.2.0 accepted. They stay refused, with the number of their line, because a wrong guess would give a key more permissions.
