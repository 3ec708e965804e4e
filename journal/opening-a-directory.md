# Opening a directory

## The problem

0.4.0 handed its directory to Ratis and checked one kind of gap afterwards. Six bugs came of that: [LOG-2](bugs/LOG-2.md), [3](bugs/LOG-3.md), [4](bugs/LOG-4.md), [5](bugs/LOG-5.md), [8](bugs/LOG-8.md) and [11](bugs/LOG-11.md). Ratis has two policies for damage. The strict one refuses a torn end, and even a sound file with a long tail of zeros. The lenient one cuts at the first bad byte, in place, and tells nobody what went. Both take a damaged length for a torn end.

## What we do

A model that reviewed the log proposed the rule: before Ratis starts, reduce the directory to one verified snapshot and the unbroken entries after it. `Survey` reads, and `Opening` decides and acts. Ratis then runs with its strict policy in every group.

Entries that the snapshot covers are always dropped. That is what removes the stale entries of [LOG-1](bugs/LOG-1.md) from a directory of 0.4.0. The price is that a leader which has just restarted sends a snapshot to a follower that is only a little behind.

## Torn, or lost?

A lone member must start after a torn write, and must not after losing an entry that it acknowledged. These options were weighed on paper, and only the last was built.

| option | what it gets wrong |
| --- | --- |
| A bad end is torn unless a sound entry follows (the review's rule). | It serves without a damaged last entry, or a file that lost its end. It refuses after a power cut that kept a later page and lost an earlier one. |
| A torn entry has a sector of zeros, and a damaged one does not. | A sector that a disk zeroed looks the same. |
| Sync a second file with each commit. | Twice the syncs. |
| **Keep the applied index in a mapped word, and never sync it.** | After a power cut it can be behind. Damage to the last entries in that same power cut then passes for a tear. |

The mark is written after the entry is synced and before anyone is told, so it is never ahead, and it is exact after any kill. It also shows that a log existed, for which the review had wanted a flag in the roster. A directory of 0.4.0 has no mark, and gets the review's rule once.

Because of that last doubt, a lone member that cuts an end which might have been whole records the same break as `replace-member --force`, and keeps the file. So even then no version or change number is used twice. An entry whose bytes simply stop before its checksum, and which is not whole under any other length, is in no doubt and causes no break.

At first every cut caused a break, as the review had it, on the guess that a break is harmless. A model that tested the fix showed [what that did](bugs/LOG-3.md#the-first-fix-made-two-new-bugs) after a plain kill.

## Can an honest disk fool the mark?

The worry is one power cut that leaves `applied` behind and also zeroes the last acknowledged entries. That would pass for a tear or a clean end, with no break. This answer comes from reading Ratis 3.3.0, and no real power cut was tried.

An honest disk cannot do it, if honest means that it keeps what it has flushed and writes each sector whole or not at all. An entry is acknowledged only after `FileChannel.force`, which also saves the file's length, and we sync the file's name. Ratis writes its zeros only past the file's end. The one later write that touches an acknowledged entry is the next append, which writes their shared block again, and both the old and the new block have the entry.

Two kinds of disk can. One reports a flush that it has not done, and then a synced mark could be lost with the entries. The other spoils a whole block that it was writing as the power went. If that block cannot be read the member does not start, and if it reads as garbage there is a break. Only zeros go unnoticed, and only in entries newer than the kernel's last write-back of the mark, about half a minute by Linux's defaults. Syncing the mark would catch that last case, for a second sync in every commit. We left it: a group of three covers it.

## What reading Ratis added

- With no `raft-meta` and no log file, it formats the folder, which deletes the snapshot. With a term below its last entry's, a lone member never took a write again. `RatisFolder` writes that file if need be.
- `raft-meta.conf` has no checksum and says who the members are. Seats never change, so it is deleted at each start.
- Three members that had all lost their logs looked like a new group, and went on empty. A new group now also has term 0.

## The operator's word

A lone member that has lost an entry starts if the file `accept-loss` exists, and deletes it. A flag would stay in a unit file, and accept the next loss too.
