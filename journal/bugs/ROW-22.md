# Deletes by a long list, beside a copy, ended workers at its publish

**Found by** a model that tested the fix of [ROW-7](ROW-7.md). 0.4.0 has it too.

**How it showed.** A draft copied a collection to change its shards. The collection got 50 deletes by filter, each an `in` of 800 values. At the publish the 1 GiB worker ran out of heap, again after every restart. With 30 it lived, and nodes went from 1% to 88% full.

**Cause.** A delete's segment stores its filter once. A copy took the delete's lines as they were, and rewriting several together gave each row its own 31 KB copy.

**Fix.** A copy with no writes of its own always takes a delete by filter by its outcome, which is deletes with no filter. The tester's script then ended with the nodes 1.6% full.

**Test.** `SinceForkEditTest.aCopyNeverTakesTheLinesOfADeleteByFilter` found a seal of kind `FOLLOWED`, or the collection's own segment, where it expects `CARRIED`.

**Cost.** Each such delete needs a job that reads the collection's rows in the shards that it touches.
