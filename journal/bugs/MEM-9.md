# MEM-9: floods of large pages take a node past its allowance

**Open, after one attempt.** **Found by** a model that tested requests of unusual shapes.

**How it shows.** 200 readers of large pages or facets took a node to 681 MiB beside its budget, against 650, in about one run of three.

**Cause.** Garbage is not charged. At the peak of a flood of facets the heap had 486 MB, of which 438 were large arrays, but histograms found only 25 to 110 MB alive. A dead array that a dead old object points to stays until the next marking, and meanwhile G1 grows the heap.

**Wrong guess.** That searches which had timed out kept their parts. They drop them.

| option | verdict |
| --- | --- |
| A hard `-Xmx` | Not built. The limits of a node's queues add up to more than would fit, so it would trade garbage for exits. |
| A soft limit | G1 has none in this JDK, and ZGC [cost a third more CPU](../collectors.md). |
| Clear each future that outlives a collection | Not built. There are many, and the next one brings the bug back. |
| **Large work waits for a concurrent collection once the heap has grown by 96 MB** | Built, as `Garbage`. Unlike the old `HeapLimit` it stops nobody else. |

**What it did.** On a busy machine the peak fell from 687 to 470 and 550, and the bug was taken for fixed. On a quiet one it was not: [large pages](../../docs/performance.md#what-the-fixes-of-050-cost) still passed the limit in two runs of three. Facets took no node past 512 there. The likely reason, which was not checked, is that a page's rows are small objects. They reach the old generation, which only mixed collections clear, so what is left after a marking passes for live.

**Test.** `FloodTest.largePagesAndFacetsKeepANodeWithinItsAllowance` is expected to fail in some runs. `GarbageTest` covers the rule.

**Cost.** No fewer large answers, within the spread of the runs.
