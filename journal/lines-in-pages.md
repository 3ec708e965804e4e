# Lines in pages, and pages in files

## The problem

A small write was four objects in the catalog, and every snapshot compressed and wrote all of them again. In a prototype, snapshots from 145 MB up were followed by commits of 0.5 to 1 s, and one of 1 GB by a change of leader. So all tails were held to a sixteenth of the heap, and flushed far more often than the store's target allows.

## The design

**On the heap** a write log is a run of append-only pages of 32 KiB (`PagedLog`). It is still an immutable value that any thread may read, and an entry is decoded when it is asked for.

**In a snapshot** the logs are taken out of the catalog (`SplitImage`), and an index says where their *parts* lie in page files (`PageIndex`). A part is known by its range of changes, its length and its checksum. The writer takes an earlier index, keeps each part that the log still has, and writes the rest. It has no other state, so one class serves a member's disk, the archive and backups, across restarts, leaders and restores. The price is a CRC-32C over all lines at each snapshot.

| danger | rule |
| --- | --- |
| One old line pins a file | A file that is less than half in use, or has under 512 KiB in use, is written again. |
| One old line pins a page | A trim copies what is left of its last page. |
| 100,000 trickles bloat the index | A last part under 2 KiB is written again with what follows it. |
| The planner's catalog and the committed one each copy the lines | Pages are interned by their first entry, and an append that finds its bytes in place shares them. This can go once only the apply thread appends. |
| A file goes bad, and every later snapshot names it | Each snapshot looks for all, and reads about eight. |
| Snapshots come every few seconds, and sending a gigabyte takes longer | While a follower lags, the log stays until it outweighs the pages. |
| The archive's spare snapshot shares the damaged file | A snapshot there builds on the last but one. That writes each line twice. |
| A restored catalog is one log entry, and several times on the heap | Its lines go ahead in entries of 4 MiB (`StagedLines`). |
| 0.6.0, started by mistake, deletes files that it does not know before it refuses the snapshot | The `member` file gets format 7 before the first page file. |

All tails may now take a quarter of the heap. One keeps its 48 MiB, since a checkpoint holds it as one object. What drafts copy is still in every snapshot, and keeps its old room.

## Measured

Five million writes of 120 bytes to 1,200 skewed logs, on one thread of a busy machine, in four rounds:

| | objects | pages |
| --- | --- | --- |
| an append, ns | 303 to 355 | 420 to 681 |
| reading an entry, ns | 26 to 43 | 63 to 99 |
| heap for a write, bytes | 298 to 323 | 138 to 154 |
| a full serial collection, ms | 2,145 to 3,231 | 84 to 301 |

`SnapshotCost` commits 20,000 rows of 1 KB a second to three members in one JVM, which share one disk. The old and the new code ran in turn, three times each, on an idle machine of 32 cores that waited under 0.3 s for its host. Times are p99 / worst commit, in ms.

| lines held | before | after |
| --- | --- | --- |
| 150 MB, for 14 s | 381 / 487; 106 / 155; 54 / 87 | 62 / 130; 171 / 262; 117 / 197 |
| 1 GB, for 32 s | 218 / 364; two runs had not finished after 90 s | 93 / 337; 209 / 342; 333 / 435 |
| 150 MB, beside a member with an empty disk | 38 / 68; 183 / 258; one had not finished | 595 / 662; 404 / 417; one had not finished |
| CPU for a whole run, s | 505 to 585 | 329 to 345 |

**This shows no gain in the latency of commits,** and a loss beside an empty member. No run reproduced the prototype's stalls of a second either. It shows that a gigabyte is carried with a snapshot every three seconds, for less CPU. Every run was ended by its time limit, so the CPU is for unequal work, and no run reached the end of the empty member's catching up.

One longer run, on a busy machine, held 1 GB at 2,000 writes a second. A member with an empty disk caught up in 24 s with one snapshot, and commits meanwhile took 11 ms at p99 and 77 at worst.

The wrong guess was that the old snapshots wrote far more. One was due only once the log outweighed the last, so both designs write about as much as the log does. The old one did it seldom and in one lump. The shared disk, which takes six times the 20 MB a second, probably sets these times, but that was not traced. Members on their own disks have not been measured.

## Not chosen

| option | why not |
| --- | --- |
| Map the files, and keep no lines on the heap | A bad or slow disk would then reach the apply thread and the feeders, and a member could not repair a file from memory. Restores and backups would have to stream. It is the next step if a quarter of the heap is too little. |
| A file for each collection | 100,000 collections would need as many syncs. |
| Append to the files as entries are applied | The log already makes them durable, and lines that are flushed before a snapshot need never be written. |
| Know a saved page by its identity in memory | It needs no checksums, but a new leader or the next backup could reuse nothing. |
| Sync page files in pieces of 1 MiB | It was tried only on an overloaded machine, where the figures meant nothing. Try it first if commits wait for snapshots. |

## Found on the way

With `--history`, a leader added entries to the last generation while a later claim's first snapshot was still on its way. That snapshot then hid them until the next. Nothing had been reported as archived, so no promise broke. Such a generation is now left as it ended (`ArchiveTest.aFirstSnapshotThatArrivesLateHidesNoEntry`).

It deleted `TailEntries`, and the cap of 1 GiB on all tails.
