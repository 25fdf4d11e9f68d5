# The last known ways to lose data or answer wrongly

## Problem

Entries 170, 172 and 190 left four faults, each with a warning in the manuals. Entry 182 had 584 failed requests beside one slow disk.

| Fault | Fix | Test |
| --- | --- | --- |
| A first attempt that arrived after its own retry applied again, if the table was deleted and created again in between | Groups record the calls that a retry executed | `test_first_try_that_follows_its_retry_does_not_apply_to_a_table_that_was_created_again`, `first-try-ignores-deleted-table` |
| A one-node backup led alone once `--join` was dropped | The directory stores its join addresses. One case cannot be closed; see below. | `test_backup_of_one_node_cluster_serves_no_old_value_without_its_join_addresses`, `join-addresses-forgotten` |
| A restart marker stayed valid while a copy of the directory ran elsewhere | Generations | `test_marker_is_void_after_a_copy_of_the_disk_has_run`, `test_superseded_disk_is_no_witness`, `superseded-disk-trusted` |
| A node did not start on a disk without a free block | A reserve file | The full-disk fault of `tests/promises`. The previous binary exits in it with "Unable to persist Options file". |
| A leader with slow syncs kept its groups | It hands off | `test_leader_with_slow_disk_hands_off_and_refuses_no_write`, which failed before |

Names with hyphens are planted bugs. None of the rejected options below was built.

## The late first attempt

| Option | Verdict |
| --- | --- |
| Every write to a recreated table asks all groups, as a retry does | One request for each group and write, for 310 s |
| The same, but only if a retry was executed on the old table | A busy table always has one. |
| Each gateway fetches the calls that a retry executed on the old table, once | Chosen. Only an executed retry logs a key, and only the first write waits for a round trip. |

The set is final, because the name is free only after every group has logged the deletion. It holds 20 bits of each call id, which
bounds it; a false match costs one lookup. A write must now wait until the gateway's map has its table, which the router did before,
and a retry waits too where it used to be refused.

**Left:** a retry that finds no table gets `ResourceNotFoundException`, and its first attempt can still arrive after such a table is
created. It applies once, so P8 holds, but the refusal was untrue. Answering 500 would close that, and would turn the documented error
for a missing table into `InternalServerError` whenever a first attempt was throttled. P5's conditions now name the case.

## The one-node backup

The stored addresses are merged with those of the command line while any replica is rejoining, and replaced otherwise. So an operator
can still drop an address that will never answer, on a disk that is known to be current.

**What cannot be closed.** Take a node that is a cluster of its own and has no `--join`, and a backup of its machine. In one history
it reboots. In the other it is restarted with `--join`, grows, and is later restored from the backup, started with the old command line
and cut off from its peers. Its disk, its arguments and the messages that it receives are equal in both. It must serve in the first and
must not in the second, so no program is right in both. Only giving up a feature helps: a single node that reboots without an operator,
or its growth in place. A record outside the data directory would help only if the rest of the machine were not restored too, and would
block the legitimate restore of a single node's backup on that machine.

## The marker of a copy

The copy has no marker, so it rejoins, and a rejoin hears from every member. The members therefore have the evidence that the original
lacks. A marker that expires would only narrow the window, and a directory that is bound to a machine could not be moved.

- The generation is ordered, not just random, because a delayed query of the original must not replace the copy's.
- A voter that is added later may never hear from the copy, so messages with a configuration carry the members' generations. It needs
  such a message before it can campaign, and only a candidate or a leader counts another node's answers.
- A witness does not travel as a replica message, and needed its own check.

A vote that was cast before a rejoin and arrives after it is now ignored. `test_old_disk_does_not_vote_twice_in_a_term` relied on such
a vote to elect the other candidate, so it now asserts that neither candidate wins the term. It still fails when the rule is removed.
The simulator has the fault too, and caught the planted bug at seed 179 as a key with two owners.

A snapshot that rolls back memory and disk together involves no rejoin, and cannot be told from a pause.

## The full disk

Opening RocksDB read-only would need no block, but a restarted group serves reads only after an election, which needs the log, and a
process never appends to an earlier one's segment. So a start needs space in any case. The reserve is halved by each start on a full
volume and restored by a start with space. It does not help where freed blocks are not available to the node: under a file system
snapshot, or after root has also used up ext4's reserved blocks. Only tmpfs was tested.

## The slow disk

With syncs of 450 ms in the node tests' virtual time, the leader committed through its two followers, and kept its groups for as long as
the test ran. Only 1 s without any sync counted as a stall. Such a leader refuses writes once its checkpoints fall behind, which is the
probable cause in entry 182; that run was not repeated. A count now rises with each tick without a finished sync and falls with each
other, and at ten the node declines leadership. Syncs under 200 ms never reach that. A run on real processes with delayed syncs was
discarded, because other work had saturated the cores.
