# IMPORT-19: a value lost its variant

**Found by** a model that set up a marketplace from the manual. Rank 1.

**How it showed.** A shirt with S on sale and one with L on sale were saved as the same row, with exit 0.

**Cause.** Each key of an array's objects became a list, and an object without that key left no gap in it.

**Fix.** The import stops if the objects of one array fill different columns, or give one different numbers of values. `--flatten` accepts the loss. Like objects still pass, since their places in the lists tell them apart, with a remark that filters do not see those places.

**Test.** `ObjectArraysTest.objectsThatDifferInTheirKeysStopTheImport`, with nine shapes in JSON and XML.
