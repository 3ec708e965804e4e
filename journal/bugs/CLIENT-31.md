# CLIENT-31: a Java write went on after a stage that waited for it had timed out

It is fixed for stages that begin at a client's future, and open for the rest.

**Found by** a model that tested the fix of [CLIENT-24](CLIENT-24.md).

**How it showed.** A gateway gave one write 503. `other.thenCombine(write, …)`, `x.thenCompose(_ -> write)` or `allOf(write)` timed out, and the next write was acknowledged. The first went on retrying, and overwrote it.

**Cause.** A stage knew only the call of the future whose method had made it.

**Fix.** `CallStage` also keeps the calls that were combined or composed with it, and stops them all.

**What is open.** `allOf`, `anyOf` and the methods of other futures tell a future nothing of the stage that they make. The write's own future then stays pending. To have each write wait for the client's earlier ones would cure that, but a single stuck write would then hold all others up.

**Cost.** Timing out a joined stage cancels each of its calls.

**Test.** `GivingUpTest`, where `andBeforeAStageThatAnotherClassMakesOfIt` is expected to fail.
