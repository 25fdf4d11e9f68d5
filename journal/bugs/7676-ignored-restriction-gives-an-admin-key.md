# A misplaced restriction gave an admin key for every table

**Found by** the independent test of permissions.

**Symptom.** `role` and `tables` in a second section of the same name, under `[profile NAME]` or `[DEFAULT]`, above the first header, or misspelled as `roles = readonly` or `talbes`, were skipped without a warning. The key then deleted another team's table. The manual's rotation command omitted `--tables` too.

**Cause.** One parser served clients and nodes. It skipped what it did not know, as a client must, and two heuristics tried to guess misspellings.

**Fix.** A node accepts only its four settings and ten of AWS's tools, and refuses a restriction in a section without a key. The error gives the line but not the name, which can be part of a secret. The node logs each key's role and tables at every load. Clients read their files as before.

**Test.** `test_node_refuses_a_file_with_a_setting_that_it_would_ignore`.

**Cost.** A node does not start with a file that has any other setting; the changelog has the step.
