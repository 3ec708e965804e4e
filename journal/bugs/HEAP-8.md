# HEAP-8: Drafts whose workers are behind had no shared bound

**Found by** the model that fixed [HEAP-7](HEAP-7.md), as what that fix left. Rank 2.

**How it showed.** In a test of the planner, flushes went on while no draft's lines were converted. Ten following drafts then held 10 MB of a heap of 16 MiB.

**Cause.** A draft that was not blocked had only a bound of its own, and the first tail that it took had none.

**Fix.** All following drafts share a quarter of the heap, and none may hold more than stays free. Blocked ones stop at half of that room.

**Cost.** When many drafts are far behind, one may stop following before it has a sixteenth of the heap. It must then be made again.

**Test.** `HeapSharesTest.copiesWhoseWorkersAreMerelyBehindShareABoundToo`, which failed before.
