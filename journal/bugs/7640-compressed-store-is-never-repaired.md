# Bug 640: a lost store of compressible items never fitted its volume again

**Found by** the independent test of the store.

**Symptom.** Three volumes of 500 MB held 2,000 MB of items that compress 8 to 1. One node lost its manifest. Its repair stopped at the disk reserve, while its peers held the same items with a quarter of their volumes free.

**Cause.** Bases are compressed only once the tables take half of the available space. Random writes rewrite the earlier bases after that, but a repair writes in ascending order, so half of the volume stayed uncompressed.

**Fix.** While compression is on and the free space is below twice the reserve, an uncompressed base is a candidate for a merge, below every merge that keeps up with the writes. That also helps a load, and a node that refuses writes in this state.

**Test.** `test_uncompressed_bases_are_compressed_once_the_free_space_nears_the_reserve`, with a restart. On real processes the repair now finishes with 148 MB free, against 159 MB before the damage.

**Cost.** Each such base is rewritten once, also if its items turn out not to compress.
