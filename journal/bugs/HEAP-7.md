# HEAP-7: A blocked draft kept its collection's feed on the coordinators' heaps

**Found by** a model that read the code behind the bounds on drafts. Rank 2.

**How it showed.** A following copy retyped a field, and the live feed kept sending values that it could not convert. After about 110 MiB of small writes a coordinator with 384 MiB ran out of heap, and again after its restart. No fault was needed.

**Cause.** Each flush gave the copy the collection's lines as a waiting seal. Only the number of those was bounded. The bound in bytes counted the changes since the fork, which folds keep small.

**Fix.** `CatalogHeap` charges the lines in drafts' waiting seals, against a shared room of twice the tails'. A draft that has unconverted lines and no room for more stops taking its collection's writes, and its publish gets 409. The collection's writers are not slowed. That takes a new record, so it holds from feature level 2. A first attempt only recorded a miss, and the script still ended the coordinator, since a follower goes on after one.

**Cost.** A draft that stays blocked through more than a sixteenth of a heap of small writes must be made again, or published with `discard_changes`.

**A regression.** A model that tested this fix saw blocked drafts crowd out another collection's healthy one. Drafts that are not blocked now have [room of their own](HEAP-8.md).

**Test.** `HeapSharesTest.copiesThatCannotBuildWhatTheyFollowStopFollowing`, which failed before.
