# A restore into a mistyped store exited 0, and served nothing

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** The manual's relative `--store`, run from another folder, made a new directory. The cluster then had collections, so the right command was refused.

**Cause.** `Recovery` looked for other clusters' claims, and never for a sign of its own.

**Fix.** It needs the mark that the new cluster's catalog records, and it creates no directory. See [the design](../recorded-identity.md). 

**Test.** `BackupTest.aRestoreIntoAnyStoreButTheClustersWritesNothingAndCanBeRunAgain`, which without the check printed "Expecting code to raise a throwable". 

**Cost.** A restore needs a worker to have started once.
