# Publishing a copy that 0.3.0 made undid a later analyzer

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** 0.3.0 made a following copy. After the upgrade the collection got another analyzer. The publish got 200, and the old analyzer was back.

**Cause.** Such a draft has no trail, so it inherits nothing, and its publish checked only for fields that it lacks. One of a collection that was never written did not check even those.

**Fix.** Its publish gets 409 unless it has the collection's index settings and later fields. It cannot tell a setting that it chose from one that it missed, so both are refused.

**Test.** `SinceForkEditTest.aCopyOf030IsRefusedOnceItsIndexesAreNotItsCollections` printed `Expecting Optional to contain a value but it was empty`.

**Cost.** A draft that 0.3.0 made to change an analyzer must be made again, or published with `discard_changes`.
