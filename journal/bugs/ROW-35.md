# ROW-35: a publish and a write to its draft undid each other for ever

**Found by** the model of every call, in the simulator, at seed 2083 without `OPAQUE`.

**How it showed.** The collection had gained a field since the draft began. A publish and a write to the draft came together, and neither ended. The draft went through 31,000 changes in three simulated minutes.

**Cause.** A publish lays the collection's definitions on the draft. A write that meets them has them lifted off, and is built again. The waiting publish laid them on again before the write came back.

**Fix.** While a publish is waiting, such a write gets 429 and lifts nothing. The publish then ends one way or the other. If its caller has been gone for a second, the write lifts them as before.

Having the publish wait for the write was rejected: nothing says how long a write takes to build, or that it will come back.

**Test.** `SwitchesTest.aPublishThatRedefinesADraftIsNotUndoneByEachTryOfAWrite`, which fails without the fix.

**Cost.** Such a write may now find that its draft has been published.
