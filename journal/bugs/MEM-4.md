# A node that owed room to a saved batch refused deletes

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** A node came back with a smaller budget than a saved batch needed. It was 71% full, status advised deleting rows, and deletes got `no_room`.

**Cause.** A delete was weighed against all that is saved, loaded or not, so it was past its line too.

**Fix.** The ledger knows how much of what is saved cannot load: seals behind one that lacks room, and copies that do. Deletes are weighed against the rest. Until the debt is paid, those seals and copies stop at 97%, or they would load into the deletes' own room. Status now names only remedies that work for what waits. See [A full node can be emptied](../emptying-a-full-node.md).

**Tests.** `MemoryTest.exceptTheDeletesThatWouldMakeThatRoom` failed with `LOCKED_OUT: other refused`. The cases after it have many small seals, an only copy without room, deletes behind the seal that waits, and that seal's own rows deleted, which had been [taken out](../changed-fault-tests.md).

**Cost.** A node in debt needs 1% more room before it serves what it owes.

**Still open.** A smaller budget can leave a node's only copies at over 98%. They are served, but no compaction is sure to fit, so every delete is refused, and status advises more room or a drop. `MemoryTest.aNodeThatItsCopiesFillPastTheLastLineCanBeEmptied` is expected to fail: at 99%, deletes of a tenth of the rows were refused for a minute. No fix was built. One would have to stop serving a shard while it is compacted.
