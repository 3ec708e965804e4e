# Two late writes that the catalog takes for new ones

This bug is open.

**Found by** the models that built [write tokens](../write-tokens.md) and [final replies](../final-replies.md), which recorded both cases as limits.

**How it shows.** A write without a token is held up behind a proxy that keeps its connection open, and overwrites a newer one. And a write that was saved, but whose reply was lost across a drop and a create, is saved again in the new collection.

**Cause.** The first request is, byte for byte, what a new write would be, and its connection is as open. No node can refuse it without refusing new writes too. In the second case the receipt went with the old collection, and `stale_token` tells the client to send the write again.

**What was weighed.** Nothing was built. For the first, a node could refuse any plain write that lay unread in its socket, but that covers only a paused node, and refuses writes after every long collection of garbage. A caller can prevent it with a token, and since [CALL-5](CALL-5.md) by fencing its key once a node has read the write. For the second, the catalog could keep the predecessor's id and look for the receipt there. It could not tell that retry from someone who loads the new collection with the same keys and a token from before the drop, and would lose those rows. To answer `expired_token` would need every layer that repeats an attempt to say that it has.

**Tests.** The two of `LateWritesTest` are expected to fail.
