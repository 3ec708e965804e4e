# LEASE-1: failovers kept keys alive past 21 minutes

**Found by** a model that tested final replies and cells.

**How it showed.** After five failovers, a job that used its fixed key again after 23 minutes got 200, and its write was ignored.

**Cause.** Keys and tokens expire by upload epochs, and each new planner began the present epoch anew.

**Fix.** Each member notes on its steady clock when it applied the epoch's start. A new planner goes on from there, and makes up for at most two epochs.

**Cost.** None.

**Test.** `EpochsTest.failoversMakeThemNeitherLongerNorShorter` and `PlannerLoopTest.aNewLeaderEndsAnEpochThatIsOverdue`.

**Still open.** Keys last longer by the time that a cell has had no leader beyond a minute, or its leader was paused and stayed in office. A leader that has just restarted also begins its epoch anew. `EpochsTest.aLongOutageCountsInFull` is expected to fail. Across a restart only the time of day could count, and a clock that jumped ahead would have a prompt retry saved twice. Members that ran throughout could count all the time since the last entry. That was not built: nodes take a jump of three epochs for their own absence, and uploads under way would expire.
