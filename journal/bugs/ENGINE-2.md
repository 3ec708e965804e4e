# ENGINE-2: crashes under writes ended an engine's supervision

**Found by** a model that tested clients, the command line and engines.

**How it showed.** Engines were killed every second or two under a pipeline's writes. After some kills, one was never started again.

**Cause.** A call to a process that had just ended failed *all* its open calls, on the caller's thread. What followed from those ran inside the caller's `computeIfAbsent`, and changed the same map. The exception left a view behind whose objects were then freed. The next restart threw on that view, and an executor cancels a periodic task at its first exception, without a word.

**Fix.** A call only ever ends itself. If supervision throws all the same, it logs that and replaces the process. The 19 other periodic tasks of coordinators, workers and nodes had the same weakness, heartbeats and redials among them. They now run through `Periodic`, which logs and goes on, and `ArchitectureTest` allows no other way. A worker's claim on the store, which schedules itself, also outlives any exception.

**Tests.** `SupervisedEngineTest.aCallWhileACrashIsHandledDisturbsNoOther` forces the order, and without the fix threw `ConcurrentModificationException` at `SupervisedEngine.opened`. In `supervisionOutlivesAnException` the engine did not come back. `PeriodicTest` covers the rest.

**Cost.** None.
