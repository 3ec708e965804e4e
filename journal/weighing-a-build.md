# Weighing a build by its heap

## The problem

Nodes build patched rows, and workers build patched and converted ones. Both bounded the heap by a stand-in. A node took 2 MiB of rows as sent, and a worker a thirty-second of its heap as stored. Rows that share keywords are 35 times larger sent than stored ([ROW-4](bugs/ROW-4.md), [ROW-6](bugs/ROW-6.md)), and text whose words all differ takes over fifty times its length while it is indexed.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Cut by the length as sent, everywhere. | Every segment repeats the keywords that its rows share. With a large dictionary, the outputs would take many times the room that was kept for them. |
| Take all text at its worst. | A draft of ordinary text would come out in segments of under 5 MB, on a worker of 1 GiB. |
| Catch the lack of heap, and try half. | Any other thread may be the one that runs out, and the process exits on it. |
| **Keep unchanged values in their object, and weigh each keyword and word by whether the segment has it already.** | Chosen. |

`BuildHeap` adds up the weights. They come from reading what the writers allocate, and `SmallHeapTest` checks them together, in a small heap. Rows that a compaction only copies are not weighed: they go from number to number, and their stored bytes do bound that.

A worker's job is given its memory before it has read a row, so that cannot go by the weight. Instead weighed builds take turns in a quarter of the heap, on nodes too. A build of under a thirty-second of that takes no turn, so a small patch never waits for a large one.

## One row

A row cannot be cut. The least heap in which a process sealed one row of 1 MB, of the four sizes 48, 80, 139 and 300 MiB, with `english_folded`:

| text | heap |
| --- | --- |
| one accented capital, repeated | 48 |
| random words of four letters, part numbers, or hyphenated codes | 80 |
| random Chinese characters | 139 |
| U+FDFA, which folds to four words | 139 |
