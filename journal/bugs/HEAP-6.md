# HEAP-6: Checkpoints of one unchanged tail ended the coordinators

**Found by** a model that tested the fix of [HEAP-3](HEAP-3.md). Rank 2.

**How it showed.** With the worker down, a collection had 30 MiB of small writes in its tail. At the 45th named checkpoint, a majority of coordinators with 2 GiB ran out of heap.

**Cause.** A piece that equals the previous checkpoint's was charged only a reference. But each checkpoint packs the tail into bytes of its own.

**Fix.** A cut of the tail is always charged in full. Past the room, a checkpoint gets `backlog` until a worker has stored the tail.

**Test.** `HeapSharesTest.everyCheckpointOfOneTailPaysForItsCopy`, which failed before.
