# Three valid calls were refused

| Found by the independent test of | Call | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| Connectors | `LATEST` while its shard ends got a `ThrottlingException` after 5 s. | It waited for `visible`, which stops once a feed has an end. | It also watches the node's map for the end. A new member of `Visibility` would have needed a format version. | `test_latest_iterator_is_issued_while_its_shard_ends` |
| Indexes | An update of one index key, beside another that was invalid before the index existed | One changed attribute validated all. | An unchanged attribute that is invalid by itself is left out. The others still count towards the key's size. | `test_update_is_refused_only_for_the_key_attributes_that_it_changes` |
| Permissions | `delete-streams` by the table's admin | The check took the table's name from a function that omits tables which need not exist. | The command has its own check. | `test_key_with_tables_can_use_only_their_streams` |

The last test had expected the refusal "concerns the whole cluster" for another table. It now expects "may not use table" there, and success for the key's own.
