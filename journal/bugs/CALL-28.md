# CALL-28: each plain write was compared with all that were unanswered

**Found by** a profile of an overloaded node. It came with the fix of [CALL-21](CALL-21.md), and cost time but no answer.

**How it showed.** Without write tokens, `PlainWriteOrder.await` took 60% of the node, which saved 4,550 writes a second against 7,355. The longer the queue, the dearer each write, so an overload fed itself.

**Fix.** `UnansweredWrites` keeps them in a skip list by collection, hash of the id, and arrival. A write looks up its own rows and waits for the same writes as before. Ids are still read only once calls overlap, and never on an event loop.

| option | why not |
| --- | --- |
| Keep only each row's newest write | That one may give up its wait, or be a repeat with the same key, while an older one is still under way. |
| Index every row | An entry takes about 70 bytes, which is more than a line of a large batch of deletes, and nothing charges it. So a write of over 1,024 rows, or one that finds 131,072 rows indexed, is still compared with each later write. |

**Gain.** These are microseconds of CPU to enter, order and end a write of one row, with skewed ids, on one thread of a busy machine. They are the range of three warm rounds. The scan is the new class with no room in its index, which compares as the old one did but tries the index for each write too, so it overstates the old cost. The node's throughput was not measured again.

| unanswered writes | scan | index |
| --- | --- | --- |
| 10 | 7 | 4 |
| 1,000 | 650 to 700 | 8 to 11 |
| 10,000 | 7,800 to 9,600 | 13 to 14 |

**Test.** `UnansweredWritesTest` checks seeded writes against a model that compares every pair, with no, little and ample room in the index. It also checks each row's order among threads.
