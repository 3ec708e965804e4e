# FIND-19: a deep page with `group_by` or `vector` was refused for its long keywords

**Partly open.** **Found by** a model that checked the fix of [FIND-15](FIND-15.md), which set the limit.

**How it showed.** One node with a heap of 250 MB held 11,000 rows, and was asked for 1,000 hits at an offset of 10,000.

| the search | 367849ef | after FIND-15 | now |
| --- | --- | --- | --- |
| grouped by values of 800 or 4,000 bytes | answered | 413 | answered |
| grouped, and sorted by values of 800 bytes | answered | 413 | 413 |
| by vector, and sorted by values of 800 or 4,000 bytes | answered | 413 | 413 |
| grouped, and sorted by two keys of 4,000 bytes | 429 | 413 | 413 |
| the same with four keys | ended the node | 413 | 413 |

So 367849ef answered while the sort values and rows of all parts were within the 48 MiB that an entry holds for a collection. On three nodes it answered 429 to a page with 44 MB of them.

**Cause.** Each hit carried its group's whole value and its sort values. FIND-15 bounded both at 8 MiB, and gave a way round only to searches that have a cursor.

**Fix, for groups.** Groups are only compared for equality, so a value of over 128 bytes travels as its SHA-256 (`Groups.keyOf`). A search that is not sorted by keywords then cannot reach the limit, wherever its shards are. An entry of 367849ef would take a value and its digest for two groups, so a node sends digests to other nodes only from feature level 2. A newer entry merges both forms.

**Cost.** One digest for each row with such a value that competes for the page. It was not timed. Until the upgrade is finalized, a part for another node is still refused past 8 MiB of values.

**Still open.** A search with `group_by` or `vector` that is sorted by keywords is refused past 8 MiB of sort values. That takes over 760 bytes for each hit at the deepest page. A part is refused by the values that it holds, so where lengths differ much, placement can decide.

| tried or weighed | why not |
| --- | --- |
| Raise the limit to 48 MiB, and hold each value once. Built as 91de39e8. | Eight such searches at once ended one of three nodes with the smallest documented heap, 285 MB. They ended two at 367849ef, and end none at 8 MiB. |
| Cut a part short at the limit, and let the merge decide. | It is not exact for groups, since another part may have a group's first hit with shorter values. It also keeps the limit. |
| Give these searches a cursor between nodes, and follow short pages. | It would remove both faults, but for a hybrid search whose fused score is a sort key. It needs a new kind of request, and was not built. |

**Test.** In `LongSortValuesTest`, `longValuesOfGroupsDoNotCount` failed without the fix, and `anEntryOfTheFirstLevelGetsWholeGroupsAndALaterOneMergesBothForms` covers an upgrade. `aGroupedPageWithNineMegabytesOfSortValuesIsAnswered` and `aPartIsNotRefusedForValuesThatAreOnNoPage` are expected to fail.
