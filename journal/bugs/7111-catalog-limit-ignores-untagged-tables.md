# Bug 111: the catalog's size limit ignored tables without tags

**Found by** the independent test of guards and limits.

**Symptom.** A cluster accepted 45 MB of table definitions, and 57 MB with time to live attributes. The limit is 24 MB, and the largest message 35 MB.

**Cause.** The check was skipped for a table without tags, although long attribute names give 10,000 such tables over 20 MB.

**Fix.** Every change that enlarges a table is checked. The ledger and the two state tables of backups are exempt, so a full catalog can be backed up.

**Cost.** Each such change sums the sizes of all definitions. A catalog that is already above the limit accepts only changes that do not enlarge it.

**Test.** `test_size_limit_covers_tables_without_tags_and_exempts_the_state_of_backups`.
