# IMPORT-6: a line that its revision made void let another erase a value

**Found by** a model that read `ErasureCheck`. Another then showed it on real processes.

**How it showed.** A file had an old revision of a row with its stock, and a new one without. The old line was ignored, and the new one erased a later stock from another feed.

**Cause.** Any line of an id could name a field for the others, or delete the row, whether or not it took effect.

**Fix.** Only a line without a revision counts in that way. No search returns a row's revision, so the import cannot tell which lines are void.

**Cost.** An input with revisions that ends a stored value by leaving its key out needs `--clear`, or a null.

**Test.** In `ImportErasureTest`, `aLineThatItsRevisionMakesVoidLetsNoOtherErase`.
