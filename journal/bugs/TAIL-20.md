# TAIL-20: A small write that reached full nodes was not served

**Found by** `bench tenants` at full size, and then by reading the code.

**How it showed.** During the sweep, 637 answers lacked a write that had been saved over 15 s before. Each was right for the version that it named. The nodes' logs had opens that failed, which a smaller run showed to be for lack of room.

**Cause.** Wakes can fill a node's budget for a moment, while others' frees are under way. A tail entry that came then waited for room, and each tick tried again. The tick that found the room charged the entry, and concluded that nothing was left to do. So the copy never built or reported it. If that happened on every copy, the collection served no later write until something else sent its nodes an assignment.

**Fix.** A tick only asks whether entries wait. They are charged in one place, which also takes the steps that follow (`LocalTail`, `LocalTailTest`). The stale answers were never reproduced at a smaller size, so that this was their cause is an inference. The next full run had such opens again, and no stale answer.
