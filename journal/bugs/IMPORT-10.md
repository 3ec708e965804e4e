# IMPORT-10: a file that repeated very many ids stopped half saved

**Found by** a model that tested the fixes of `import` on real processes, before their release.

**How it showed.** With a heap of 96 MB, a file had 60,000 ids twice, the second time without their stock. The dry run passed, and the import stopped after the first half.

**Cause.** `NamedById` had forgotten the first lines, so their values looked like another feed's.

**Fix.** It keeps bits by slot. If a file repeats more ids than fit, an id's slot is its place among the hashes that the file's check has already sorted, and none is forgotten.

**Cost.** Such a file takes up to three bits for each field of each repeated id, and tells ids apart by a hash of 64 bits. Past 16,777,216 lines there are no such hashes, and a file is checked as it is saved, as a stream is.

**Test.** `ImportErasureTest.aFileMayRepeatMoreIdsThanAStreamRemembers`.
