# ENGINE-23: compactions that the engine refused to load could not be replaced together

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** An engine refused to load three compactions. A sound one with all their inputs got 409 in each of 58 tries. With one bad compaction it took 10 s.

**Cause.** A change gave way only if all its copies reported the refusal at that very moment. A node reported it after 5 s without progress, and took each new fetch of the file for progress.

**Fix.** A node reports a refusal at once, and until the file is taken or fails in another way. The planner remembers that all copies of a shard have refused a change, since nodes say nothing of one that has given its room back.

**Tests.** `ResidentLedgerTest.anEnginesRefusalIsReportedAtOnceAndAlsoWhileItIsTriedAgain` and `RefusedOpensTest.oneThatWasRefusedAtItsLoadGivesWayWhateverIsReportedByThen`. Without the fix the first found no trouble reported, and the second got "is being replaced".

**Cost.** A compaction that an engine has refused once may be replaced for as long as it waits, even if the engine would take it by then.
