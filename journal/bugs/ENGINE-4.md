# ENGINE-4: one query could kill the engines of all copies, for as long as it was sent

**Partly open.** **Found by** models that built the engine protocol and tried the manual as new users.

**How it showed.** A query that crashed an engine got a retryable error there. The entry tried the next copy, whose engine it crashed too, and a client's retries went on doing so. Two lesser gaps stood beside it: a compaction or swap that the engine refused could not be withdrawn, and copies are placed on nodes that lack the engine.

**Cause.** A node cannot tell which of the calls that were open ended the process.

**Fix.** Each of them is a suspect, and runs alone until it is answered. One that ends the engine alone is refused by that node, for a minute and then for twice as long each time. And a replacement that an engine refuses gives way to another with its inputs, as one with a lost file did.

| also weighed | why not |
| --- | --- |
| Try no other copy once an engine has ended. | Every innocent search would fail at each crash, and its client's retry would go to another copy anyway. |
| Ban a query that was open at two ends. | A popular query is open at every end. |
| Tell all nodes the suspects, and try them only where they were open. | A plain `kill -9` of one engine would then stop the popular queries everywhere, until it had loaded again. |
| Make the refusal final. | An unlucky query would be lost to its caller, where another copy can answer it. |

A node also tells the collection's other nodes which calls its engine had when it ended by itself (`CrashNews`). They run those alone at once, and one that then crashes a second node's engine is refused by all. An end by a signal is not passed on, and neither is a verdict that rests on one node.

A kill for hanging or for memory was not passed on at first, so such a query ended each copy's engine twice. Now it is, for queries. A stall of one machine then only makes its open queries run alone once elsewhere. `ProcessEngineTest.aQueryThatHangsTwoNodesEnginesIsRefusedByAThird` failed without that.

Each node says which engines it runs, and placement passes over those that lack a collection's.

**Still open.** The query ends two engines before it is refused. One that hangs them can reach every copy once before the first is killed, since its caller times out sooner, and then ends one more. After one end it looks exactly like a search that was open at another call's crash, and the manual promises that one another copy. So the second end cannot be prevented while that promise stands. To refuse at once a query that was the only open call was weighed: a crash of the engine's own background work would then ban a popular query, and with one copy nothing else could answer it.

A second model built that last option, and ran it on real nodes: a query that was the only open call at a crash went to no other copy. The poisoned query then ended one engine. But a sound query, whose engine was made to crash once for another reason, was refused while a healthy copy stood by. The node sees the same events in both cases, so it was taken out again. To repeat the query on the same node only, after its engine has restarted, would spare the other copy. A sound query would then wait for the whole reload, and usually time out. That was not built.

**Tests.** `OwnEngineTest.aQueryThatKillsEnginesStopsBeingRunHoweverOftenItIsSent` counted 12 ends without the fix, and allows 4, since the news is not awaited. With the news it counted 2 in each of three runs. `aCompactionThatItRefusesGivesWayToAnotherOfTheSameInputs` got "is being replaced" for three minutes. `aQueryThatKillsOneEngineLeavesTheOtherCopyAlone` is expected to fail. `SuspectsTest` has the news, and `EnginePlacementTest` the placement, which failed without the fix.

**Cost.** After an end, each query that was open runs once with no other beside it.

A later tester retried a hanging query on real nodes with three copies. It still hung each copy's engine twice, in two runs of two. `SuspectsTest.aQueryThatHangsAndIsRetriedEndsEachCopyOnceAndOneMore` gets the same six ends from the nodes' rules alone, and is expected to fail. A hang outlasts the caller's timeout, so the retries reach every copy before the first is killed. That happens once while the query is unknown, and once more while each node tries it alone, before any has a verdict to pass on.

No fix was built. To refuse a query that was open at two nodes' hangs would ban a popular one after one stall of both. To let only one node try a suspect at a time needs an agreement between nodes, during which a sound query would have one copy.
