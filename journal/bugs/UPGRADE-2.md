# UPGRADE-2: `restart` skipped running workers

**Found by** a model that tested upgrades and restarts, and one that checked its record against the promises.

**How it showed.** `tidemark restart` said that ready workers were not running, and exited 0.

**Cause.** A process dials its coordinators before it listens, so its first hello has no address. `restart` took one without an address for absent.

**Fix.** A connection says hello again before its next frame once the address has changed, as it does for the cluster and the level. That covers every kind of process, whatever the order of its start. `restart` counts every connected process as running, waits for its address, and fails if none comes.

**Cost.** None.

**Test.** `PeerServerTest.aProcessThatDialsBeforeItListensIsListedWithItsAddress`, which fails without the fix.
