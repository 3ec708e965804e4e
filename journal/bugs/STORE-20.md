# An automatic checkpoint ended before its day

**Found by** the model that listed the promises, by reading.

**How it showed.** After 300 publishes or rollbacks in a day, or fewer with a small heap, each further one dropped the oldest automatic checkpoint. Its listing had promised the rest of the day, and its rows were gone.

**Cause.** A publish was never to be refused for its checkpoint, so the old ones gave way.

**Fix.** None gives way. The call that would pass a limit gets 409, which names one to delete, and the number is 1,500. A collection's first automatic checkpoint is still never refused.

To drop the number altogether was weighed. The heap would bound them, but the planner reads a collection's list at each publish and each epoch. To skip the new checkpoint would break the same promise, for the undo that is most wanted.

**Test.** `HistoryTest.pastTheirNumberNoAutomaticCheckpointEndsEarlyAndTheCureWorks` and `pastTheirRoomNewCheckpointsAreRefusedAndNoneEndsEarly`. Without the fix the first printed "Expected size: 302 but was: 301".

**Cost.** A job that publishes more than once a minute all day, or whose checkpoints fill their share of the heap, is refused until some are deleted, which takes an `admin` token.
