# SHOW-1: a hanging or flaky store looked healthy

**Found by** a model that checked 0.4.0 independently, by looking at status and the console under faults.

**How it showed.** With `hang=1` and one bulk writer, all looked healthy for 112 s while writes got 503. With `error=0.8`, 56 of 60 looks showed nothing. Once the store was mended, its warning stayed until the next write.

**Cause.** `Hedger` warned only after two whole requests had failed in a row, and only a success cleared that. A request that hangs takes over a minute to fail.

**Fix.** Nodes [count the writes that fail or wait](../counting-failed-writes.md). The store's own warning, now in `Trouble`, stands while a request is past its time to hang, and for 10 s after one fails. A failed listing or delete is still shown until the next succeeds, since sweeps come by themselves and seldom.

**Test.** "writes that a hanging store holds up are shown" in the console's `unknown.test.js`. Against 0.4.0 it timed out after 30 s, waiting for the problem. `TroubleTest` and `WriteOutcomesTest` hold the rules. With `Trouble` put back to the old rules, two of `TroubleTest`'s three cases failed, as with `Expecting Optional to contain: "it does not answer"`.

**Cost.** One failed request, or one small request that takes over 2 s, now makes a passing warning. A store that stays broken while nothing uses it is no longer warned of.
