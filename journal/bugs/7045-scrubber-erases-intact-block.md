# Bug 45: One wrong read made the scrubber erase an intact block

**Found by** the independent test of storage, which changed four bytes of one `pread`. The node logged a repair, and consistent reads then missed acknowledged items.

**Cause.** The scrubber searched for a block's last key by seeks that had to fail again. When they succeeded, the range shrank to one key of the previous block.
The block was then overwritten without another look at it.

**Fix.** The scrubber reads the file itself, with the parser of the lookups. A block is damaged only if three further reads of the device fail its checksum. Its range comes
from the index and the previous block, which have passed theirs. Before the overwrite the file is read once more, and a block that passes stays. The new block's checksum
is derived from the footer, not from the bytes that are in doubt. `find_space` no longer takes the short key of a discarded block for the end of the store.

**Cost.** A damaged file is read twice more.

**Tests.** `test_one_wrong_or_failed_read_of_the_scrubber_is_no_damage` and `test_block_that_passes_its_checksum_again_is_not_overwritten` in `crates/rocksdb/tests/damage`.
