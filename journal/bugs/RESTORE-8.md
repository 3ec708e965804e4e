# RESTORE-8: the archive of a busy cluster was called damaged

**Found by** a model that tried other systems' public reports.

**How it showed.** While a collection took writes, half of all runs of `restore --archive --collection` said that files were missing.

**Cause.** The command read the state before it held that state's files, and a compaction could delete some in between. It also asked the target cluster for the hold, though the archive might be another's.

**Fix.** The hold goes to the cluster that wrote the archive, which the command finds by the addresses in its store. If the latest state has lost a file all the same, a newer one takes its place. That comes from the cluster itself, as a backup's does, or from the archive if the cluster is out of reach. Only a file that the newer state still uses counts as damage.

**Cost.** A restore may check its files several times. If the source's coordinators are out of reach and its writes go on, it can fail after ten states, and says so.

**Test.** `StoreSourceTest`.
