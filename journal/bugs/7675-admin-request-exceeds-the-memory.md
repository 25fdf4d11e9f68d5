# A read-only key took 1.6 GB of a node with one request

**Found by** the independent test of permissions.

**Symptom.** 16 MB of `{"step":[{"":0},...]}` for `/admin/salvage_step` took 1.6 GB with `--memory 512MB`, and got 400 without an audit line. 400 concurrent calls of `check_index` took 680 MB with `--memory 256MB`.

**Cause.** The required role was derived from the parsed request, so the body was parsed first, into a tree of JSON values of a hundred times its size. Admin requests had no admission.

**Fix.** The role follows from the operation's name, and is checked before the body is looked at. The only large body, that of `salvage_step`, also needs a key for all tables, and is decoded directly into its type.
A node executes 16 commands and 16 inspections of one key at a time. One limit for the whole node would have let a read-only key keep the operator's commands out.

**Tests.** `test_roles_limit_what_a_key_may_do`, `test_large_admin_body_of_a_key_with_tables_is_not_parsed` and `test_excess_of_one_key_is_refused_and_delays_no_other`.

**Cost.** A key without the admin role gets 403, not 400, for an unknown operation. The slots are counted, and not charged to `--memory`, so many busy keys still add up.
