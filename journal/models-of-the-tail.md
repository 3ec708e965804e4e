# Spin models of the tail

The tail changes what a version is, and its dangers lie in orders of events that tests seldom meet. So it was modelled twice: from the design while the Java was being written, and again from the Java. Each rule has a mutant that must fail.

## The design

Commit 58f4b913 has these four models, with 35 mutants. In that design, entries reach the copies beside their commit, writes spend credit, and tails lie in files on the coordinators' disks.

| the design said | the counterexample | the rule that is needed |
| --- | --- | --- |
| A copy discards all past current in a new session. | A new leader saves other rows at the same position, and promotes them through another copy. The first copy is told that current, and keeps its own rows. | It discards past the last current that it had heard of itself. |
| Bulk seals keep their order with the tail. | An entry puts a row, and a bulk seal deletes it. A compaction finds the id in no other segment, and drops the delete. The row is back. | A compaction reads the entries before its seals, or settles nothing after them. |
| A flush is a compaction. | It takes an entry that waits behind a seal. Or a job that was given up for dead ends after its successor. | It replaces only served entries, from the start of the tail. |
| Copies merge what they build. | A next is abandoned for a shorter one, which the merged entries cannot give. | They merge only what is current. |
| A write spends credit, and causes no pass. | The credit lay in an optional claim's room. Nothing evicts that claim, and the write never loads. | Credit takes no room that another must give up. |
| A member syncs the files before it purges its log. | It takes a snapshot, and loses power. A restart replays nothing before the snapshot. | It syncs before the snapshot, and keeps a file while its snapshot names it. |

Two rules were not needed. No copy has to look at an entry's term, since version numbers are never given twice. And credit need not cover the flush if each flush fits the slot, which halves an entry's charge.

## What was built

The code is simpler in three ways. Entries go to the copies only once they are committed. There is no credit: a write causes no pass if its nodes have ample room at that moment, and is otherwise weighed as a seal is. Tails stay in the catalog, and so in its snapshots. It also does one thing more: entries that cannot be served become a seal.

A model of something that is not there proves nothing, so the models of credit and of the files were removed. Start from that commit if either is built.

| model | states | mutants |
| --- | --- | --- |
| `tail.pml`, before [lengths lost their record](promotion-by-position.md) | 177,235 | 9 |
| `flush.pml` | 3,449,541 | 8 |
| `tail_memory.pml` | 2,401,064 | 8 |

Sending only committed entries does not remove the need to discard, because an entry can still become a seal. It also brings a new rule. No node may load that seal before the log has it. Otherwise a copy is sent the tail without the entry, a failover puts the entry back, and the copy answers without its row.

At first a new session cut a copy back to the length that it had heard of, so after a failover every copy could lack the length in service. It now keeps that length if the base is the one that it knew. The model is safe with that condition, and gives a wrong answer without it.

## What they leave out

Charges are exact in the model. In the code an entry's is an estimate, and a very small tail takes more as a segment than as entries. Rollbacks, drafts, restores, and views that several bases share are left to the simulator.

The one counterexample to the second `flush.pml` was the model's own fault. It served half of a seal that had been made of two entries.
