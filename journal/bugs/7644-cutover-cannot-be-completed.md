# The cutover from DynamoDB stops, and an unreadable file blocks all restores

Found by the independent test of restores and imports.

## Times with milliseconds

A full export without `ExportTime` is dated with milliseconds, and botocore sends a timestamp as `int(calendar.timegm(...))`. The next export then starts before the table's time, and is refused on every repetition.
The refusal is right, because such an export has no record of an item that was created in that fraction and deleted later ([473](7473-overlapping-export-keeps-a-deleted-item.md)). So the guide now passes whole seconds for `ExportTime` and `ExportToTime`.
An import warns of a time with a fraction, a full one already at its start, and the refusal names the remedy. AWS documents both fields as "counted in seconds". Nothing was run against AWS.

## An item without an index entry

An incremental import sent each change as a put, which an invalid index key refuses even if the item had it before the index existed. A refused put is now repeated as the update that turns the stored item into the new one, and an update can keep such a key.
The report proposed to skip the validation for a job's writes. That needs a new field in a released message, whereas this works beside nodes of 0.2.0.

A change that sets an invalid key is still refused, as DynamoDB would refuse it with the same index. So is one whose update exceeds the limits of an expression. The error now names the item and the remedy.
Each such item costs a read and another transaction. A client's write of that item between the read and the update can leave an attribute that a put would remove.

## An unreadable file

The library reports `EACCES` and a name like `players#2` as generic errors, which counted as transient, so the import held the job slot for 319 s. Both are now permanent, as the refusal of a bucket already was.
The report proposed to read a byte of each file in the plan, which would miss a file that only another node cannot read. There is still no command that cancels a job.

## Tests

`test_time_with_a_fraction_gets_a_warning_and_its_truncation_stays_refused`, `test_change_applies_if_it_keeps_an_invalid_index_key_and_is_named_if_it_sets_one` and `test_file_that_no_retry_can_read_fails_permanently`.
