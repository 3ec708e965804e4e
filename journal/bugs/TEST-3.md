# TEST-3: some tests could hardly fail

**Found by** a model that read the tests.

| test | cause | now | seen to fail |
| --- | --- | --- | --- |
| `RecreatedCollectionTest.aSpareCopyInAPausedWorker`, and its twin in `FinalRepliesTest` | The node called its spare copy off, and the worker read that before it built anything. | Once the copy lies in the worker, all that the node sends to it is lost. The twin's test also requires that a copy arrived and was dealt with. | Without the checks of a token's revision and fence in `CallRules`, none of six copies was refused, and the refused write was saved. |
| `ShopAnswer` | A loosened query could have any hits, and any total above the exact matches. | Both are bounded by the rows that have every word, or some word, within one typo. | `AnswerJudgeTest` doctors the total, and how far the query loosened. |
| `Convergence` | A tail had 660 s unless the planner's own status called it due. | A tail that is full, is awaited, or has a twentieth of its collection's rows must be flushed within promise 5's minute. | A mutant in `LoadMutantsTest` leaves large tails until they are old. |

The bound on a loosened total is not exact, since the judge does not decide which words get typos. If a worker's pause lasts over 8 s, its connection closes, and the first two tests then pass without their guards as before.
