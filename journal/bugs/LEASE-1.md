# LEASE-1: failovers kept keys alive past 21 minutes

**Found by** a model that tested final replies and cells.

**How it showed.** After five failovers, a job that used its fixed key again after 23 minutes got 200, and its write was ignored.

**Cause.** Keys and tokens expire by upload epochs, and each new planner began the present epoch anew.

**Fix.** Each member notes on its steady clock when it applied the epoch's start. A new planner goes on from there, and makes up for at most two epochs.

**Cost.** None.

**Test.** `EpochsTest.failoversMakeThemNeitherLongerNorShorter` and `PlannerLoopTest.aNewLeaderEndsAnEpochThatIsOverdue`.

## Outages

Epochs still stood while no coordinator led, or the leader was paused, so the same job was ignored after one long outage.

| option | why not |
| --- | --- |
| Count the outage on the members' steady clocks. | A restart loses them, and that is the usual outage. |
| Count it by the time of day. | A restart after 30 minutes has the same inputs as one after a second with a clock that is ahead. The second would save a prompt retry twice. Automatic checkpoints and deleted rows' revisions would also expire during the outage. |
| **Keep the receipt, and refuse the call.** | Built. Neither reading loses anything. |

**Fix.** From feature level 2, the leader records each epoch's time of day (`EpochDates`). A call that finds a receipt whose epoch began 21 minutes ago gets 410 `forgotten`, which says that the earlier call took effect and that a new one needs another key. Calls that are known to be repeats still get their answer: numbered keys, a node's repeat of one request, and a caller's token from before the receipt. An epoch that has lasted ten minutes by the clock is ended, so no receipt is refused within its own ten. A leader reads the time of day once in its term.

**Cost.** One small record a minute. After an outage a key is refused, where it would have been new, for at most 21 minutes more. If a new leader's clock is over ten minutes ahead of the last one's, a plain retry across that election can get the 410 too.

**The limit.** A clock that shows none of the outage, because it was set back or stood still, leaves the cluster with the inputs of a prompt retry.

**Test.** `EpochsTest.aKeyThatAnOutageHasKeptAliveIsNotTakenForARepeat` and `shortOutagesAddUp` replace the test that asked for the epochs to jump. On real processes, with a lone coordinator killed for 23 epochs, the job got 200 before the fix and 410 after it.

## After a move

**Found by** a model that tested the fix above.

**How it showed.** If the collection was moved after the outage, the write was ignored again. And in a cell that had just had an outage, a moved key's retry got 410 after seven minutes. Without a move, the old key with another body got 409, where the manual says that it is new or gets 410.

**Cause.** A receipt took only its age in epochs along, and its new catalog dated it by its own epochs. The body was compared before the date.

**Fix.** Every receipt that leaves a catalog takes its date along (`AgedReceipt`). A restored collection's keys have dates of their own for each former id, and the few receipts that go with a name have one each. A token shows that a call is a repeat only of a receipt of its own catalog, since another's epochs say nothing. The date is looked at before the body.

The first fix left behind those receipts that were already too old. That missed shorter outages, and trusted a clock to make a key new, so it was taken out.

**Cost.** Up to nine bytes more for each receipt in the log of a restore. The dates are compared across cells, so a cell whose clock is over ten minutes ahead can answer a moved key's retry with 410.

**Test.** In `MovedNameTest`, `outagesOnTheWayDoNotMakeAKeyLastLonger` and the two after it, and `EpochsTest.norIsItTakenForAMistakeIfItHasAnotherBody`. All failed without the fix. They replace `aRestoredCollectionLeavesSuchAKeyBehind`, which tested the mechanism that is gone.
