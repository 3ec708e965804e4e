# ROOM-1: Small writes of short codes are never served

**Found by** a model that tested small writes.

**How it showed.** Thirty writes of 60 KB, with text such as "a4 m8 b2", reached an empty node of 32 MiB together. More were acknowledged than it could ever hold.

**Cause.** An unbuilt entry was charged twenty times its lines. Each such code gives several terms, and they took thirty times.

**Fix.** The node that checks a write runs its texts through their analyzers, and adds up what each term could take. What passes the usual charge travels with the lines as their `excess`, and is charged too. The log has that field from feature level 2 on. Until then a worker builds such a write, and its exact size decides.

**Cost.** Each text of a small write is analysed once more, which was not timed. Until the upgrade is finalized, such dense writes need a worker and the store. Writes that an earlier release acknowledged past a budget need that much memory.

**Tests.** `TailChargesTest` compares the planner's charge with what the real engine builds, for fourteen kinds of value under six analyzers. It allows each built object a fixed 3 KiB.

**What is still open.** Entries that cannot be served become a seal, which is not weighed again: its writes are acknowledged, so a refusal would serve them no sooner. If it outgrows their charge, it waits for memory. The only known way there is dense text that a release before 0.6.0 acknowledged. `UnweighedTest.evenOnANodeThatHadRoomOnlyForTheirCharge` is expected to fail, and `moreMemoryServesThem` shows the way out. The rows themselves are larger than the node, so no order of loading them helps. [Rewriting them in the store](../turning-without-room.md) was built, and took the collection off line.

**In 0.7.0.** What is left is damage that an earlier release did, so it is [a step of the upgrade](../../docs/upgrading.md#damage-that-earlier-releases-did).
