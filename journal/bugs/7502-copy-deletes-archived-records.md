# A copy of a cluster deletes the original's archived records

Found by the independent test of streams, and reproduced by that of the stated limits.

## Symptom

A copy with a new cluster key shortened its own retention. Within 7 s the original, whose retention was 24 h, could read 0 of 100 records.
The copy had either repeated `set-stream-archive`, or run at the original's address on a block-level copy of its disk.

## Cause

The command made its receiver an owner of the archive, and an owner's id covers the address, the directory and the machine, but not the key.

## Fix

- Repeating the command changes no ownership unless it has `--take-over`. That also protects the original from a copy with the same key, or with none.
- The archive's marker holds a fingerprint of the cluster key, and a cluster with another key deletes nothing. `status` and `coppice_stream_archive_failing` report that. An owner fills in the empty marker of release 0.2.0.

The fingerprint is not a part of the owner's id, because every owner would have lost its place in the upgrade. Keeping the earlier ids beside the new ones would have let the copy match those.

## Tests, cost and what remains

`test_cluster_with_another_key_deletes_no_object` and `test_copy_deletes_no_object_of_the_stream_archive_until_it_is_confirmed`.

After a change of the cluster key, nothing expires in the archive until the operator passes `--take-over`.

An exact clone with the same key gets the same input as the original after a restart, so it deletes like the original. `test_exact_copy_deletes_no_object_of_its_original` is expected to fail. The report also proposed to delay a shortened retention for archived objects, which would only slow such a clone down. That was not built.
