# A node that owed room to a saved batch refused deletes

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** A node came back with a smaller budget than a saved batch needed. It was 71% full, status advised deleting rows, and deletes got `no_room`.

**Cause.** A delete was weighed against all that is saved, loaded or not, so it was past its line too.

**Fix.** The ledger knows how much of what is saved cannot load: seals behind one that lacks room, and copies that do. Deletes are weighed against the rest. Until the debt is paid, those seals and copies stop at 97%, or they would load into the deletes' own room. Status now names only remedies that work for what waits. See [A full node can be emptied](../emptying-a-full-node.md).

**Tests.** `MemoryTest.exceptTheDeletesThatWouldMakeThatRoom` failed with `LOCKED_OUT: other refused`. The cases after it have many small seals, an only copy without room, deletes behind the seal that waits, and that seal's own rows deleted, which had been [taken out](../changed-fault-tests.md).

**Cost.** A node in debt needs 1% more room before it serves what it owes.

**Past the last line.** A smaller budget can leave a node's only copies at over 98%, where every delete was refused. Deletes now get half of what the rows leave free, as they do at 96%, and compactions the other half. `MemoryTest.aNodeThatItsCopiesFillPastTheLastLineCanBeEmptied` failed with `LOCKED_OUT` at 99%.

**Still open.** That helps only if what the deletes leave of some segment fits the other half. With segments of 2% and scattered deletes it did not, at 98.2% or at 99%, and `MemoryTest.alsoByScatteredDeletes` is expected to fail. No rule of the ledger can cure that. A segment is freed whole, once its replacement is served, so either both are resident or its shards go unserved meanwhile. The second [was built](../turning-without-room.md): it emptied the node, but forces a promotion, which promise 5 rules out. The refusal advises more room or a drop. What is left to try is a format that keeps a delete as one bit of its row's segment, so that deletes could go on until some segment is small enough.

[Exact charges](../exact-charges.md) change nothing here, since no estimate is at fault. A buffered delete is about that one bit, but takes some 200 bytes, and a node past its last line has no room for enough of them.
