# CLI-50: an interrupted drill left a process running

**Found by** sending SIGTERM to `bench failures` while it had the leader paused.

**Cause.** The JVM's shutdown hook stopped the cluster while the drill's thread went on. That thread then started its victim again, and nothing stopped it.

**Fix.** A local cluster that stops refuses every later start of its processes. `StoppedClusterTest` checks that.
