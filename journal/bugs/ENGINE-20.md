# ENGINE-20: a file that crashed the engine got a sound query refused

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** One collection's seal crashed the engine. Another's query, which takes 0.4 s, was then refused by both nodes for a minute, in five runs of five.

**Cause.** The mirror image of [ENGINE-17](ENGINE-17.md). A suspect query was kept apart from searches, but not from loads, opens or merges, and their crash was taken for its own.

**Fix.** A suspect is blamed only if no other search, merge or new file could be beside it (`EngineTurns`). A load may take minutes, so a suspect query that finds one under way runs beside it, and cannot be blamed. If the engine ends then too, it waits for loads from then on.

| also weighed | why not |
| --- | --- |
| Blame a call only if it was the one that the process had unanswered. | A busy node sends a dying process more merges and loads, so a query that does crash it would never be refused. |
| Have every suspect query wait for the loads. | After any crash, the popular queries would be refused on all copies for as long as a load lasts. |

**Tests.** `ProcessEngineTest`. Without the fix, `aSoundQueryIsNotRefusedForTheCrashOfAFile` got "this query has ended the engine e twice in a row", and `norForThatOfAMerge` had its query ended by the merge. `steadyLoadsDoNotLetAQueryGoOnCrashingIt` bounds the ends. The tester's script then had none of 180 sound queries refused.

**Cost.** While files are being loaded, a query that does crash the engine may end it once more on each node. Merges and new files wait while a suspect has its turn.
