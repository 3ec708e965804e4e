# TEST-2: tests were loosened with no recorded check

**Found by** a model that read the tests' history.

| test | state |
| --- | --- |
| `TraceTest` | It wants nine tenths again. |
| `unknown.test.js` | Its 1.5 s now count from the new planner's start, so a slow election no longer turns the check off. A slow first answer still does. `HealthTest.aNewLeaderCallsNothingDownThatItHasYetToHearFrom` checks the rule on a virtual clock. |
| `CopyHistoryTest` | See [the list of changes](../changed-fault-tests.md). |
| Chaos's audit | **Open.** It still pauses other searches beside an own engine. |
| `GrowthWatch` | **Open.** It still allows 16 MiB more. |
| `PatchRoomTest`, `RollingUpgradeTest` | **Not checked.** |
