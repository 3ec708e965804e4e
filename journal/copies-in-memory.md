# Searching copies in memory

## The problem

A node mapped its cache files and searched them in place. A disk can change such a page between any check and the next read, so [DISK-2](bugs/DISK-2.md) could only be narrowed, and each narrowing added a guard: a thread that read all files round after round, a way to reload an object under open views, and searches that read every file once more before a delete was made of them. Answers were still wrong for 5 s, and 8 s more for each GiB.

The rule now is that a node searches only bytes that it has checked and that no disk can change. It copies an object into memory, and checks the copy.

## Where the built-in engine's bytes go

A small C program loaded a cached file in each way, read it through as a checksum does, and freed it. These are means on a busy machine, in one run.

| | load of 8 MiB, ms | of 256 MiB | free of 256 MiB | a random read in it, ns |
| --- | --- | --- | --- | --- |
| check the file, then map it, as before | 2.9 | 142 | 10 | 209 |
| a sealed memfd, mapped | 6.8 | 231 | 56 | 237 |
| anonymous pages | 4.8 | 239 | 21 | 216 |
| anonymous huge pages | 2.6 | 153 | 1.5 | 156 |

We chose anonymous mappings, with huge pages from 2 MiB on. A memfd would have been one mechanism for both kinds of engine, but was the slowest in nearly everything. The C allocator was there already, and keeps freed memory that lies between live blocks. It still takes what is past the cap on mappings, and everything on other systems than Linux.

The copy is made read-only. That stops a stray write, and lets the benchmarks tell data from the rest of a process in `/proc/PID/maps`, so they still check from outside that what was reported freed is gone.

A file that is already on the disk used to be read twice, and is now read once. It is checked by itself only if its copy was bad. Rows that a node has patched went through a file just to be mapped, and are now written only if a pinned cursor needs them. Peers, and a store that has lost an object, get it from memory.

## The page cache

The file's pages stay cached beside the copy. Linux drops them before it kills anything, but a container seems to hold its data twice, and Kubernetes counts pages that were read twice against it. So `SpentPages` drops them a minute after the load.

Dropping them at once does not work for a new file, whose pages are dirty. It would also force to the disk each segment that is replaced within seconds. The files of sleepers and pins stay cached, since they are about to be read again.

## Own engines

We began with sealed memfds, given as `/proc/PID/fd/N`. SQLite resolves links by itself, and arrives at `/memfd:NAME (deleted)`. With `mode=ro` it fails, and with `immutable=1` it made an empty database of that name and answered from it. The protocol promises a file at a path, so that would have broken sound engines.

A file in `/dev/shm` has a real path. But Docker gives that 64 MB, and a host half its memory, which is less than a well-sized node's budget. So a node uses `/dev/shm` if it is as large as the budget, and else memfds, and says so. It decides once, since a fallback for each file would fail only when the node had filled. Files in `/dev/shm` outlive a kill, so each node locks its folder and deletes those that are not locked.

An engine that maps its file holds it once. One that parses it, or whose charge is under the file's length, now takes more than it declared.

| option | outcome |
| --- | --- |
| Add the length to every charge | It counts a mapped file twice, and changes sums that the catalog's replay computes. |
| Close the file after the load | An engine may open it at any time until the free. |
| Count the files towards the limit at which the engine is killed | A kill frees no file, so the engine would be killed for ever. |
| Let loads wait while files and engine together pass the charges and the allowance | Chosen. What is loaded goes on serving, and the failure names the cure. |

## What it costs

One node, with files in the page cache, on an idle machine of 32 cores. Releases ran in turn, three times each. Each figure is one run's median in milliseconds, with its worst in brackets. A wake also frees the collection that it displaces.

| | 436dc191 | 7de4e802 |
| --- | --- | --- |
| a wake of 200 MiB, which is nearly all loading | 72 (101), 80 (117), 83 (114) | 151 (184), 160 (276), 132 (211) |
| a wake of 1.5 MiB | 13 (36), 14 (38), 15 (43) | 15 (117), 15 (58), 13 (34) |
| a page of a pinned cursor, in a replaced version of 100 MiB | 16 (28), 15 (23), 14 (21) | 53 (71), 49 (62), 45 (67) |
| resident MiB: empty, holding 195 MiB, after its drop | 214 to 221, 480 to 484, 290 to 291 | 217 to 226, 475 to 488, 286 to 290 |
| seconds that the machine's cores waited for their host | 2, 3, 19 | 1, 11, 1 |

So a load costs 0.35 ms more for each MiB, and memory is held once and given back as before. The first table had led us to expect no cost. The likely reason is that there the reading dominated, whereas a real checksum is quick beside clearing and filling new pages. A load from the store also waits for the network, and was not timed, nor were searches.

The page is the real price. Each one loads its whole version, and now copies it. Keeping a replaced version loaded between pages is the cure, as it was before.

`FloodTest`'s pinned readers timed out once, on a machine with five times more work than cores. In a second such run, which passed, the node spent 9.4 s of the flood in its own code and 0.6 s in the kernel, where the copies are made. So we take that failure for a lack of cores.

## What went

`FileVerifier`, `LoadedFiles`, the keeper's `Reloads` with the state of a damaged resident and the reopening of snapshots, the verification of a delete's searches, and `Engine.open` of a path with `reopen`. A node no longer checksums up to 128 MiB/s at rest. In return it notices a bad file only when it next needs it.

The flag of a verified search stays on the wire as `listsIds`, since it also asks for [long pages](bugs/DISK-8.md). A node of 0.6.0 still verifies for it.

Memory can go bad too, and swap is a disk. Neither is covered. Workers still map files, and check them after a job has read them.
