# TEST-2: tests were loosened with no recorded check

**Found by** a model that read the tests' history.

| test | state |
| --- | --- |
| `TraceTest` | It wants nine tenths again. |
| `unknown.test.js` | Its 1.5 s now count from the new planner's start, so a slow election no longer turns the check off. A slow first answer still does. `HealthTest.aNewLeaderCallsNothingDownThatItHasYetToHearFrom` checks the rule on a virtual clock. |
| `CopyHistoryTest` | See [the list of changes](../changed-fault-tests.md). |
| Chaos's audit | Searches of built-in collections go on at their full rate. Those of an own engine go on too, at most four at a time, since more can rightly be refused. No refusal is excused. |
| `GrowthWatch` | Only the coordinators' disks and the archive keep the 16 MiB, since a log swings by that much between snapshots. Heaps, memory, other disks and the store have none. Threads keep their 16. No run of ten minutes has been made since. |
| `PatchRoomTest` | It patches every row again. |
| `RollingUpgradeTest` | Its next release writes the new record as soon as the planner has the level, as it first did. The product now ends a log entry at a level that a call raises, so an old member reads the level first and names it. That costs one entry. `UpgradeEntryTest` fails without it. |
