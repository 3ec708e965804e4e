# MEM-9: floods of large pages took a node past its allowance

**Found by** a model that tested requests of unusual shapes.

**How it showed.** 200 readers of large pages or facets took a node to between 680 and 800 MiB beside its budget, against 650, in most runs on a quiet machine.

**It had two causes,** and the first hid the second.

**Garbage is not charged.** At the peak of a flood of facets the heap had 486 MB, of which 438 were large arrays, but histograms found only 25 to 110 MB alive. A dead array that a dead old object points to stays until the next marking, and meanwhile G1 grows the heap.

| option | verdict |
| --- | --- |
| A hard `-Xmx` | Not built. The limits of a node's queues add up to more than would fit, so it would trade garbage for exits. |
| A soft limit | G1 has none in this JDK, and ZGC [cost a third more CPU](../collectors.md). |
| Clear each future that outlives a collection | Not built. There are many, and the next one brings the bug back. |
| **Large work waits for a concurrent collection once the heap has grown by 96 MB** | Built, as `Garbage`. Unlike the old `HeapLimit` it stops nobody else. |

On a busy machine the peak fell from 687 to 470 and 550, and the bug was taken for fixed. On a quiet one large pages still reached 472, 654 and 720.

**An ask that had lost kept the winner's answer.** The collector's log showed the heap rising through every marking for four seconds, and then falling from 548 MB to 100 at once. That is not how garbage behaves. Two heap dumps then had 123 and 192 MB on one path: from an ask that still waited in the queue of large searches, through its test for "is this still wanted?", to the finished search's 8 MB of JSON. The other copy had answered the hedge, the client had its reply, and nothing charged those bytes any more. An ask that waits for a frozen node did the same, and so did a forwarded search's losing attempt.

**Fix.** Whatever may outlive a call reaches its result through `Outcome`, which lets go of the future once it is done.

**Wrong guesses.** That searches which had timed out kept their parts: they drop them. That a page's rows were small objects which passed for live in the old generation. The second stood in this file unchecked, and one heap dump would have refuted it.

**Tests.** `RaceTest.anAttemptThatHangsDoesNotKeepTheWinnersAnswer` found the answer still on the heap without the fix. `GarbageTest` covers the first rule. `FloodTest` bounds a real node's memory. It had only one node, which never hedges, and now runs with two as well. Without the fix it is a race: it passed its one run, at 580 MiB on a busy machine.

**Cost.** None that shows. The commits before and after the second fix took turns on a quiet virtual machine of 32 cores:

| | before | after |
| --- | --- | --- |
| most anonymous MiB under large pages | 621, **729**, **756** | 463, 439, 451 |
| and under the facets that follow | no higher | 534, 538, 560 |
| large pages answered in 8 s | 156 (a busy host), 255, 292 | 244, 241, 285 |
