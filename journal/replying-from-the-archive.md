# Replying once the archive has a change

## The problem

A lone coordinator that started on an older copy of its directory lost the writes that the store had not heard of ([LOG-21](bugs/LOG-21.md)). Three witnesses had been added over two releases: a count in the store, the nodes' versions and the archive. They could only show a loss, and none showed one of the last second. `accept-loss` then threw away even what the archive had.

## The rule

A lone coordinator replies once the archive has the change, and then checks [its lease](a-lease-from-the-store.md). After a restart it compares its catalog with the archive and catches up, exactly as a group does. A group waits too with `--acknowledge store`. `verify/spec/lease.pml` finds no loss then, on old disks or across a restore, and finds one if the lease is checked before the wait.

A repeat waits, and so does any final refusal. `duplicate` tells a feed to move on, and the write that it speaks of may be in no archive yet. Stamps, status, fences and jobs' results never wait. A worker asks for its stamp before it writes to the archive, so that would be a deadlock.

## Choices

| question | chosen | not chosen |
| --- | --- | --- |
| When to write | As soon as a reply waits. Replies that gather meanwhile share the next file. Changes that nobody waits for keep the period of a second. | Writing every change at once would put each promotion's file in front of the next write's. |
| An old copy | It catches up by itself. | It used to stop, in case the right disk was only unmounted. That disk now has nothing acknowledged that the archive lacks. |
| A node that knows more than the copy and the archive | The coordinator still stops, until `accept-loss`. | A group goes on. But here the store may have gone back too, and the right disk may still exist. |
| No worker has marked the store yet | Changes are refused before they are made. | Acknowledging them would leave the loss open for a cluster's first writes. |
| How long a reply waits | 8 s, or 2 s while the store fails. The node then asks again, and has a cause to give its client. | A short limit alone starves: each repeat waits for a later position than the last. |
| Groups | Off by default | It would take a save on a cloud store from 4 ms to over 50, and stop writes with the store. [LOG-33](bugs/LOG-33.md) is the price. |

## What it deleted

`DirectoryGeneration`, `GenerationLadder` and `GenerationFile`. The state in which a restarted lone coordinator planned but withheld most answers and all messages. The second condition for deleting a file or a stamp, which now waits for the archive alone. The lone coordinator's own order of break and comparison.

A restarted lone coordinator now answers nothing until a node or worker has read the archive for it, not even a status. Its log says what it waits for.

## What went wrong

A new test replaced the archive's folder by a link to itself, and the old copy started without a word. A directory store listed any folder that it could not examine as empty, so an I/O error passed for an archive with nothing in it. Groups had that hole too. Now only a folder that is known not to exist is empty.

## What it costs

One node, one worker and the coordinators ran on an otherwise idle machine with 32 cores. Python clients each sent writes of one row, one at a time, for 3 to 8 s after a warm-up of 5 s. The two commits ran in turn, three times each. Each cell has the median run and, in brackets, the worst. `slow` adds 20 ms at the median and 120 ms at p99 to each request to a directory store.

| | 0.6.0 | now |
| --- | --- | --- |
| lone, directory, 1 client: p50, ms | 2.3 (3.0) | 8.9 (16.1) |
| the same: p99, ms | 11 (11) | 33 (42) |
| lone, directory, 16 clients: p50, ms | 10.1 (11.5) | 16.5 (23.7) |
| the same: writes a second | 1,532 (1,284) | 933 (638) |
| lone, `slow`, 1 client: p50, ms | 1.7 (2.4) | 56 (82) |
| the same: p99, ms | 5.7 (7.8) | 128 (149) |
| lone, `slow`, 16 clients: p50, ms | 7.9 (10.3) | 107 (169) |
| the same: writes a second | 1,799 (1,293) | 150 (99) |
| three, directory, 1 client: p50, ms | 3.4 (5.7) | 4.3 (4.6) |
| three, directory, 16 clients: writes a second | 1,381 (1,128) | 1,309 (1,276) |
| three, leader killed: the slowest save, ms | 344 (373) | 364 (389) |

The host was not steady. Its virtual CPUs waited for 67, 7 and 1 s in the runs of 0.6.0, and for 30, 1 and 95 s in the others, and the worst runs of a lone coordinator are those that waited most. In the two quiet runs a group's p50 was 3.0 ms before and 3.1 after, and the slowest save of a failover 295 and 312 ms. So the lease's cost is within the noise. A group with `--acknowledge store` was not timed.

A file of the archive is written after a question to the planner and two reads, which find the stamp and the file before it, and a directory has its mark read before and after. They run one after another, and each guards against a wrong store. One request would be the floor. With many clients a write waits for the file that is on its way and then for its own, which is why its time doubles.

A busy lone coordinator also writes up to a hundred small files a second, where it wrote one. A snapshot every ten seconds lets them be pruned, unless `--history` keeps them.
