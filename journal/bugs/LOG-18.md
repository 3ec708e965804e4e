# LOG-18: a restore that a power cut interrupted could not be run again

**Found by** a model that reran the case of [LOG-14](LOG-14.md), on real processes.

**How it showed.** A lone coordinator was killed while it wrote a restore's entry, and the entry's last sector was filled in, as a power cut can leave it. `restore` exited with 1 and "the cluster has had collections, and a restore needs a new one", and so did a second run. The cluster had no collection. The backup was untouched.

**Cause.** Such an end causes a break, which raises the last collection id. That id was how a restore knew a new cluster.

**Fix.** A break records whether the catalog was new, and it stays new until it makes a collection.

It was left open at first, because the catalog cannot tell this break from one that lost real collections. It need not. Those are gone either way, and their numbers are below the break. What a restore must keep is their files, which [LOG-16](LOG-16.md) spares, so it now keeps the record of earlier breaks.

**Test.** `BreaksTest.aNewClusterTakesARestoreAfterABreak` got that refusal before. `theSweepSparesWhatABreakLostTrackOfAfterARestoreToo` holds the second half.

**Cost.** A new field in format 4. Files that a backup brings into such a cluster are older than its break, so the sweep never takes one whose delete a failover cuts off.
