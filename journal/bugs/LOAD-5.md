# LOAD-5: in an overload, workers built every small write that was then refused

**Found by** the model that fixed [LOAD-1](LOAD-1.md), while it checked that on real processes.

**How it showed.** Two nodes of 32 MiB were 94% full, and saved 20 updates a second of 1 to 4 KB. Offered 800, they saved 1 to 6.

**Cause.** A small write is refused by its estimate only if that is under an 800th of the node. Any other went to a worker, which built and uploaded it so that its exact size could decide. Workers spent nearly all their time on those uploads and on deleting them, and a twentieth on the jobs that make room. On nodes of over 2 GiB, nearly every small write is under that limit.

**Fix.** For 2.5 s after a refusal, `BuildThrottle` lets a collection's small write be built only if its nodes have an 800th of their budget left for it and for each that is being built. After that any write is built again, so none that fits is refused for longer.

With it the same run saved 38 a second at first, and 150 after 20 s. Each side is one run on shared cores.

**Cost.** In those 2.5 s, a write can get a retryable `no_room` that would just have fitted.

**Test.** `OverloadTest.fewOfTheWritesThatAreRefusedAreBuilt` counts 2,186 uploads for 2,000 writes without the fix, and 591 with it.
