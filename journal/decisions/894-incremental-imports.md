# An incremental import writes through fenced transactions

**Problem.** `import` took only a full export into a new table, so a move from DynamoDB meant stopping writes for the whole export and import. An incremental export has the last state of each changed item, which makes applying it idempotent.
The danger is a late write. A task whose coordinator has changed keeps running, and a paused node can resume hours later, after the next export or after the cutover.

| Option | Result |
| --- | --- |
| Plain puts and deletes | The first plan. The late task undoes newer writes; the simulator's test shows that without the fence. |
| A full import of the full export and all increments at once | It uses the existing fence of hidden tables, but the pause is then a whole import. |
| Keep the table hidden between imports | It cannot be checked or indexed meanwhile, and a late task of one increment could still follow the next. |
| A lease: read the job's state, and write within 5 s | A pause between the check of the clock and the write defeats it. |
| A transaction that checks the job's state item | Correct, but every transaction of the job locks that one item. |
| **A transaction that checks one of 256 fence items** | Chosen. The job's end raises them all, so nothing is written at its start and a deposed coordinator cannot reopen them. |

The table's position is in its tags, where the operator can read the next export's start, and can end the import by removing them. A third tag has the end of the last *started* export. Without it, another period could follow a failed one, whose partial changes it does not account for. Periods must meet exactly; see [bug 473](../bugs/7473-overlapping-export-keeps-a-deleted-item.md).

Each file is read twice, since its checksum is known only at its end and these writes cannot be taken back. A table that is deleted, and imported again under its name, between a job's check and its tag update would get that tag; the job slot prevents the import.

**Bare files** need `--format`. Guessing from a missing manifest would import half a copied export without a word. The CSV parser accepts an open quote at the end of a file, which would swallow the remaining rows into one field, so it is never told of the end, and a row in progress is an error.
