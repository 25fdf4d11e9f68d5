# The retention and an import of one file hold whole listings

Found by the independent test of restores and imports. With 3 million names in a mock of S3, a node with `--memory=256MB` took 456 MB to delete its first base, and 404 MB and 6,002 requests to import two rows.

**Cause.** An archive could only return a whole listing, and had no request for one object's size.

**Fix.** A listing is a stream of pages, and each deletion holds one page. The retention stops at the first retained object of a bucket's page, unless the server has not sorted that page. A directory has no order, so it is read to its end.
An import of one file asks for that object alone.

Two loops were quadratic, by reading. An export's manifest rebuilt the index of the listing for each file, and a restore counted all merges for each table. Both now build one map. No test covers them, since only their time differs.

**What remains.** A restore lists all manifests, one for each 5 s. An import of an export or a directory lists its source, and the stream archive lists one shard or one deleted stream at a time.

**Tests.** `test_deletion_lists_no_page_after_the_first_retained_object`, `test_import_of_one_file_lists_nothing`, `test_only_ascending_pages_of_a_bucket_count_as_sorted` and `test_object_is_described_without_a_listing`.
