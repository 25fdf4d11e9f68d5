# An upload below the mount point of an unmounted volume counts as archived

Found by the independent test of streams. That of the operator's tools found the same in a backup: an unmount of 8 s during a scan made every restore fail, while `backup status` showed restorable times.

## Symptom

A `file://` stream archive was unmounted for 8 s during a pass. The pass wrote 7 objects below the empty mount point and deleted their records, so 336 of 1,200 stayed readable. `status` had no error.

## Cause

A pass read the marker once, before any number of uploads, and an upload creates missing directories. A backup did the same for each task and each manifest.

## Fix

After each upload, the stream archive and the backup read the marker, and then the first byte of the object. Only then do they list it or free its source.
The marker alone, as the report proposed, misses a volume that returns between the upload and that read. The other order of the two reads misses one that returns between them.
The deletion of a stream's objects also reads the marker afterwards, because an unmounted volume has an empty listing.

## Tests and cost

`test_records_stay_if_their_object_is_uploaded_below_the_mount_point` and `test_upload_that_misses_the_volume_is_repeated`.

Each object costs two small reads. An object that missed the volume stays below the mount point, where nothing deletes it.
A backup renews its marker once for each base, directly after it has read it. An unmount between those two requests would put a marker below the mount point; that window remains.
