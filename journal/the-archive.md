# The archive

## The problem

With every coordinator's disk gone, 617 acknowledged writes were lost 30 s after a backup, though the store and the nodes were intact. Tails made that worse, since a small write may now be only in the log for ten minutes. The aim was to lose five seconds at most, with no write waiting for the store.

## The design

The leader writes committed entries to the store once a second. A *generation* is a snapshot and the unbroken log after it, as in Litestream. `Archiver` lists the rules, and `archive.pml` is safe in 125,439 states and fails without each of its eight. The options below were weighed by reasoning, and only the chosen ones were built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How is a fork prevented? | Only committed entries are written, in files named by their positions and checksum. Two leaders' files may overlap, and agree where they do. | One numbered file after another, by conditional create. A deposed leader's late write would fence its successor, and a directory store has no such write. |
| What does a new leader do? | Every member keeps the unarchived entries, and hears how far the archive has come. The new leader goes on from there. | A snapshot at each failover. With large tails the lag would pass five seconds just when a second failure is likeliest. |
| What about old disks? | That news is only in memory. A group that has restarted has none, and so claims a new generation. | Comparing positions, which old disks use again. Recording progress in the log, which old disks have too. |
| Who reaches the store? | A worker, or else a node. A slow one is raced by the next. | Giving coordinators the store's keys, which every deployment would have had to change. |
| When is a file deleted? | Once the archive has the record that released it, and no older kept state can use it. | A queue of releases. It would hold a day of names, and be lost at each failover. |
| What can older states use? | The files of the oldest kept snapshot, and any file of an upload epoch that was still open then. | Replaying the kept log on the leader, which would hold a second catalog on its heap. |
| How do running nodes join? | The new coordinators are a new cluster, whose catalog says whom it succeeds. Nodes and workers pass to it in memory. | Giving the new group the old id. An old coordinator that came back would be one of its members. |

The log is not compressed. At 16 MB a second we reckoned that gzip alone would take the 3% of CPU that the archive was allowed.

## What went wrong on the way

- **Whether a generation continues the last one** was first judged by where the present leader's term began. After a start on old disks and a second election, the new log had passed the lost one's end. The lost history was then taken for an ancestor, and pruned at once. `ArchiveFaultsTest` failed for 5 seeds of 200. Remembering restarts in memory still failed for 7 of 600. The catalog now records its last 16 restarts.
- **"Ten open epochs" is not the whole rule.** A long job, or the restore of one collection, can commit older files. A snapshot now asks the planner for the oldest, and names the folders of running restores.
- **`--at` a time that had been pruned** gave the last state of the history before. It is now refused.
- **A generation with no snapshot was deleted at once**, while its first head was still on its way. It now waits its day.
- The first restore lost the list of nodes, because staging the receipts cut the image as a backup does. No planner could start.
- The model first promised that a stopped group's late write has its files too. It cannot, since the next leader may have judged before that write arrives. Only what was in the store at the break is promised.

## Figures

`prices` ran at box size, on 24 nodes and a quiet machine of 32 cores, at `a5c7b3cd`. Every coordinator was then killed and wiped. Four more writers kept their own record of writes and versions. These are single runs, with no warm-up, and the cluster saved under half of the writes that were offered.

| | a directory | SeaweedFS |
| --- | --- | --- |
| each node's memory; writes offered a second; for | 512 MiB; 15,000; 90 s | 256 MiB; 5,000; 45 s |
| the archive's lag, median and most | 0.7 and 1.3 s | 0.6 and 1.2 s |
| its two threads, of all servers' CPU | 0.33% | 0.15% |
| its files, and megabytes, a second | 1.09 and 4.6 | not counted |
| the oldest lost write, before the kill | 1.14 s | 0.46 s |
| the command took | 12.0 s | 9.4 s |
| the first write was saved, after it began | 15.3 s | 13.0 s |
| every tenth collection had answered from the restored state | 30.6 s | 32.5 s |
| version or change numbers used twice | none | none |

The CPU leaves out the worker that relays the bytes. The judge of `prices` takes every saved write for kept, and counted thousands of wrong answers by the end of each run. We put those down to the lost second, from two runs on three nodes. One had no wrong answer before the kill and 383 after it. In the other, the load paused until the archive had it all, and none of 28,127 was wrong.

`ArchiveFaultsTest` fails for 1 to 36 of its 40 seeds with each of four rules removed from the code. An idle cluster wrote nothing in 70 s.

## The drill

Those runs proved too little, so the drill is now `bench prices --fault wipe:coordinators@SECOND`. From five seconds before the kill, the judge forgets no write. After the restore, `RestoreCheck` finds each collection's last kept change by searching with `min_change`, which is refused for a lost one. Every write that was acknowledged before those five seconds must be at or below it. Answers from before the restore must have the lost writes, and later ones must lack exactly those.

[Three runs at box size](../docs/performance.md#failures) had 1,135,494 answers checked, and none was wrong. They lost 592, 4,218 and 3,803 writes, which fits our guess about the earlier wrong answers. The drill's only failure was its own: an index's new settings can be lost as a write can, so it now asks for them again.

Searches went unanswered from two seconds after the kill until the restore had settled. In the one run where we looked, the generator shed 30,460 itself, 6,361 timed out, and 419 were refused. We then ran eight nodes beside a separate client. While there was no catalog, the generator sat at its limit of 8,000 connections and its searches timed out, but that client was answered, mostly within 20 ms. Around the restore itself, that client's searches also took over a second, on an overloaded machine. Some refusals said that no copy was ready, probably because the nodes pass to the new cluster one by one. The writes that had piled up then met `backlog` refusals, as after any change of leader.

The judge could still raise one false alarm, which we have not seen. A write that was served, never acknowledged, lost and then saved again has an old number that nobody learns.

## A full store

No delete goes ahead while the store takes no write. The archive cannot tell a full store from one that refuses writes for a while, and deleting then would leave the last archived state without its files, just when it is furthest behind. So it [keeps room in reserve](bugs/STORE-33.md) to record a drop. We first passed that over, since the backlog can be larger than any reserve, but that left every full store to be mended by hand.

## Why the history's number replaces nothing

We hoped that one number, claimed in the store, could replace four mechanisms. Each answers a question that it does not.

| mechanism | its question | why the number cannot answer |
| --- | --- | --- |
| stamps | Is this the store, or a copy of it? | A copy has the number too, which is how [recorded absences](recorded-absences.md) broke. The archive itself asks for the stamp, to stay out of a copy. |
| claims | Does another cluster still use this store? | An idle or empty cluster writes no archive, and one of 0.5.0 never does. |
| `EarlierRestores` | Has this backup been restored before, by a later clock? | Those restores went into other stores. A restore from the archive does do without it. |
| `DirectoryGeneration` | Is this lone coordinator's directory an old copy? | This one it could answer, since `Provenance.hasLost` is the same test. But the answer gates the start, and the archive's end takes a listing, which can take minutes on a versioned bucket. The tally finds its notes by name. |

It did replace the rule that files from before a forced start are never swept. They now go after a day.
