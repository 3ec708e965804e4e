# LOG-18: a restore that a power cut interrupts cannot be run again

**Found by** a model that reran the case of [LOG-14](LOG-14.md), on real processes.

**How it showed.** A lone coordinator was killed while it wrote a restore's entry, and the entry's last sector was filled in, as a power cut can leave it. `restore` exited with 1 and "the cluster has had collections, and a restore needs a new one", and so did a second run. The cluster had no collection. The backup was untouched.

**Cause.** Such an end causes a break, which raises the last collection id. That id is how a restore knows a new cluster.

**Open.** No fix has been tried. The catalog cannot tell this break from one that lost real collections. A restore forgets earlier breaks, so the sweep would then take the files that [LOG-16](LOG-16.md) spares. Restore into another new cluster instead.

**Test.** `BreaksTest.aNewClusterTakesARestoreAfterABreak`, expected to fail.
