# UPGRADE-2: `restart` skipped running workers

**Found by** a model that tested upgrades and restarts, and one that checked its record against the promises.

**How it showed.** `tidemark restart` said that ready workers were not running, and exited 0.

**Cause.** A process dials its coordinators before it listens, so its first hello has no address. `restart` took one without an address for absent.

**Fix.** A connection says hello again before its next frame once the address has changed, as it does for the cluster and the level. That covers every kind of process, whatever the order of its start. `restart` counts every connected process as running, waits for its address, and fails if none comes.

**Cost.** None.

**Test.** `PeerServerTest.aProcessThatDialsBeforeItListensIsListedWithItsAddress`, which fails without the fix.

## A worker that was paused

A later tester paused a worker for 7 s as `restart` began. It was neither restarted nor named, and the command exited 0, since the processes were listed once and a silent worker is not listed. `restart` now lists them again until none is left. One that is silent throughout cannot be told from one that is gone, and is refused after `upgrade finalize` if its release is too old. The test is `RestartCommandTest.aWorkerThatIsHeardOnlyMeanwhileIsRestartedToo`.
