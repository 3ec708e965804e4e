# CALL-21: a write overtook a hang-up that another event loop had yet to see

**Found by** a model that measured what failures cost a client, on 0.5.0.

**How it showed.** A caller hung up on a slow write, and at once sent a newer one to the same node on another connection. The old write undid the new one 24 times of 60.

**Cause.** [CALL-19](CALL-19.md) made a call wait for the fences that are owed. But a fence was owed only once the old connection's event loop had seen it close, and another loop could admit the new call first. Chaos and the node's own tests ran with one loop, and no process test hung up and wrote again at once. Reading the code for the rest of this kind found four more gaps:

- Fences were owed by name, so a publish did not wait for the fence of a write to its draft, nor a draft's write for its collection's.
- A delete by filter searched for its rows before it waited. A write that had been hung up on could be saved after that search, and outlive the delete.
- A hang-up was fenced only by way of failing its attempt. If the attempt had just ended on another thread, nothing was owed yet.
- If the fence of a final refusal got no answer, the node gave the request up without owing one.

**Fix.** Before a call is admitted, each loop that has an unanswered call of that collection or its drafts polls its sockets (`UnansweredCalls`). A hang-up owes its fence at once, on its own loop, at any time from the first attempt to the reply (`ForwardedWrite`). A delete by filter waits before it searches. The same script then lost 0 writes of 36.

| also weighed | why not |
| --- | --- |
| Ask each unanswered call's socket. | The cost of a write would grow with the writes under way. |
| Poll every loop for every call. | It wakes idle loops, and one busy loop would hold up all collections. |
| Move a collection's connections to one loop. | A connection serves many collections, and a busy collection would get one core. |

**Test.** `HangUpTest` keeps the first call's loop busy while the second arrives, for seven pairs of calls. All seven fail without the poll, two with fences kept by name, and one without the delete's wait. `ForwardedWriteTest` has the last two gaps. The nodes of all tests and of chaos now have at least two loops on any machine, and the HTTP tests' server has four.

## A hang-up that comes late

A node can wait only for a hang-up that has reached it. The rest was recorded as impossible to fix, like [a write that a proxy holds up](CALL-9.md). A second model checked that argument, and **part of it fell**. In CALL-9 the older write arrives last. Here the node has it first, and lacks only the news that it was given up. Saving the two in their order of arrival is right whether it was or not. That also covers a proxy that passes a write on at once, and keeps its connection open after its caller has gone.

**Fix.** `PlainWriteOrder` makes a write without a token wait for the node's unanswered ones that share an id with it. A delete by filter or a rollback waits for all of its collection's. A repeat with the same key does not wait, and nor does a caller with tokens, which fences.

| also weighed | why not |
| --- | --- |
| Fence the older write when a newer one overtakes it. | Beside a feed of prices, no large write would ever be saved. |
| Have writes wait for an unanswered delete by filter, publish, rollback or drop too. | Those can be slow and name no rows, so each would stop the collection's plain writes for as long. |

**Cost.** Through one node, a row gets one plain write for each commit. A small plain write waits for a large one that has its row, and gets 429 after 10 s. A node reads the ids of plain writes that overlap in time, and keeps eight bytes for each.

**Test.** `PlainWriteOrderTest`.

**Limit.** The newer write may go to another node. If the first node is paused with the older write unread, the second has the inputs of a run in which there is none, and must save its own. When the first wakes, it has those of a write that was sent later. `andSoDoesOneThroughAnotherNode` is expected to fail. A late call other than a write of rows is not put in order either.

## A write that was already passed on

The manual had claimed more than that: that a prompt hang-up is enough on any node. It is not, once the write has left its node. With the leader paused for 0.4 s, a caller hung up after 0.2 s and wrote the row again. The older write won 2 times of 30 through another node, and never through the same one. The leader read the two nodes' connections in the other order, and the fence lay behind the write that it was to stop. Only the same node was ever promised, and the manual now says so.

The leader could send a plain write back for another look at its caller whenever a write of the same row had been saved since the first look. That was not built. The leader knows no ids of large writes, so beside a steady feed those would never be saved, and the hang-up itself can still be on its way.

A script that pauses the *node* lost a row once on a very busy machine. That fits a pause between the node's look and its sending, but 80 more runs and 600 pauses aimed at that moment did not repeat it.
