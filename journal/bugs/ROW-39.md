# ROW-39: publishes could use up a worker's mappings

**Found by** a model that read the fix of [ROW-30](ROW-30.md), as a lead. That fix caused it, and no release has it.

**How it showed.** By reading. A worker keeps each object that a publish has read for 30 s, mapped, however small it is. Linux allows a process 65,530 mappings, which a few dozen publishes of 64 shards could take. It was not shown on processes.

**Cause.** The kept objects were bounded in bytes alone.

**Fix.** At most 16,384 are kept that no running job names, and the oldest goes first. Making room no longer copies the list of them for each fetch.

**Test.** `KeptInputsTest.manySmallOnesDoNotUseUpTheMappings`. Without the fix all 16,387 stayed, and it took 15 s where it now takes 0.2.

**Cost.** Past that number, a publish's next job fetches some rows again.
