# ROW-44: a patch that took a row past 1 MiB was acknowledged and dropped

**Found by** a model that ruled on the limits in the manual.

**How it showed.** A patch with a new price and some text got 200. Its row was near 1 MiB, and the price stayed as it was.

**Cause.** It was the rule. A write is answered before its row is read, so a limit on rows could only ignore the line. A publish already applied such patches.

**Fix.** The limit is on a line. A row is bounded by its 128 fields, and by memory and quota, which refuse a write before it is saved. A page of one hit may pass the 8 MiB of a page, or such a row could be read only in parts.

A saved patch keeps the rule that it was saved under, so that no upgrade changes a row that has been served. A stored step has a new flag, which 0.6.0 reads to the same effect. A small write is stored as its lines, and each copy judges those, so they carry the rule too (`ShardLines.unlimitedRows`). Both are set from feature level 3 on.

| also weighed | why not |
| --- | --- |
| Refuse the write. | Its row would have to be read before the reply, in order with every other write. |
| Drop the limit for all lines in a tail, with no mark. | During an upgrade, two copies of a shard would give different rows, and an old worker's flush would undo a patch that had been served. |

**Cost.** A patch of text builds its whole row again, so it is as slow as the row is long. On a busy machine, with heaps of 1 GiB, 70 patches of 1 MB made a row of 70 MB. It was searched, compacted, read whole and published for other shards, and the last patch took about 20 s to be served. With words that were all different, a node of 2 GiB refused the 30th patch with `no_room`, and served the rest.

**Test.** `LongRowsTest`, in the engine and on processes.
