# An upgrade that pauses small writes

## The problem

0.7.0 replaces how a small write is fed, promoted and charged. A release must roll beside the one before, and gating each change by the feature level would keep both paths in the ledger, the catalog, the node and every test.

## The design

No planner and no node of this release ever sees a tail below level 3.

| case | what happens |
| --- | --- |
| The operator follows the manual | `TailFlush` asks 0.6.0 for each collection's saved pieces, a listing that waits for the tail's flush. Only bases are then between the releases. |
| A small write reaches a new node or a new leader | 429 `backlog`, which names `upgrade finalize`. The node first asks the leader, whose answer brings the level, so the first write after finalizing is not refused, and a retry of a saved write gets its answer. |
| An old node and an old leader still save one | New coordinators replay it and then stop (`OldTails`). They have logged nothing that 0.6.0 cannot read. |
| That old leader feeds a new node | The news lies in a part of the command that is now `Unread`. To the leader that copy lags, so it uses the others, and a node that is starting stays unready until the flush. |
| A full stop, or a restore, leaves tails at level 2 | The leader logs level 3 before it plans (`Upgrader.takingTails`), and today's path serves the tails as they are. |

A coordinator cannot tell a full stop from its disk. It goes by who is connected: any process that lacks level 3 makes it stop, and a leader raises the level once every registered process is back, or after five seconds. A wrong guess locks out an old process that was silent, as finalizing would. It loses nothing.

It judges only once it has applied what was committed at its start. Otherwise a member that had stopped for a tail would meet that tail again in its own log at every start, long after the flush.

## What was not chosen

| option | why not |
| --- | --- |
| Send small writes to workers below level 3 | Full nodes then take only some hundreds a second. |
| After a full stop, serve old tails at level 2 until `finalize` | That logs records which 0.6.0 cannot read, so it is level 3 without the name, and without the refusal at the hello. |
| After a full stop, have workers flush old tails before anything is served | Searches would wait for the store and for room, and a tail that fits only as lines could never open. |
| Finalize after every full stop | A power cut between the last restart and the operator's decision would close the way back. |
| Let a new follower stay up beside a tail, and only refuse to lead | Once every member was upgraded, nobody could lead or flush, and the operator would learn that last. |
| Refuse with 503 `unavailable` | That code leaves it in doubt whether the write took effect, so nodes would fence every refused call. |
| Check `tail_rows` alone | It counts lines, and the listing is what starts the flush. It is used only to tell a running feed from large writes. |

## What it costs

Feeds pause for the length of the roll. A missed feed can stop a majority of the coordinators until the operator starts 0.6.0 on them again. Stored forms are not freed: `Appended`, `Tail` and a cut must still be read, and replayed to the same digest, since a rolled member replays 0.6.0's log.

## How it is tested

`PreviousReleaseTest` runs a real 0.6.0, which `TIDEMARK_TEST_PREVIOUS` names, so CI skips it. It rolls forth, back and forth under the chaos runner's searches, faults and judge, misses a feed, upgrades a whole group beside old nodes, has `tidemark restart` upgrade two cells, and kills a cluster with full tails. CI has `UpgradeTest`, which starts the stored samples of each release, and `UpgradeFlushTest`, `OldTailsTest`, `UnreadTest` and `PausedSmallWritesTest`.
