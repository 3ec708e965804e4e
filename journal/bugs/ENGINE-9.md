# ENGINE-9: two objects that start at one byte were served as one

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** A seal named the first five bytes of a file as one segment, and the whole file as another. Every answer was 12, where the sum was 1,012.

**Cause.** An engine knew an object by its file and offset, so the second load was taken for done. It is [STORE-4](STORE-4.md)'s mistake in another place.

**Fix.** The name has the length too. Refusing the seal was weighed, but would not cover two seals, nor one that 0.4.0 saved. The node's cache already had the length.

**Test.** `OwnEngineTest.twoObjectsThatStartAtOneByteAreBothServed` printed `expected: 1012L but was: 2012L`.

**Cost.** Longer names. An engine that took them apart must change.
