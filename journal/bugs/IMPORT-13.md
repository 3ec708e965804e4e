# IMPORT-13: a first `import --replace` erased a waiting feed's writes

**Found by** a model that tested `import` beside a live feed. Rank 1.

**How it showed.** A stock feed retried on 404, and `import --replace` created its collection. The feed's first 14 to 17 acknowledged upserts were gone after the publish, in 5 of 5 runs, and the import exited 0.

**Cause.** A publish carries over what was written since its draft began, and the import looks for earlier values only in a collection that existed at its start. Writes between the creation and the draft had neither protection.

**Fix.** Once its draft has begun, an import that created the collection checks that it has no rows. Otherwise it stops, replaces nothing, and recommends `--upsert`. Looking up the file's ids, as for an existing collection, would still have dropped the feed's other rows.

**Cost.** One more status call. Beside a feed that is already waiting, a first import needs `--upsert`.

**Test.** `ImportErasureTest.soIsOneThatComesBeforeTheDraftOfAFirstReplacement`, which failed without the fix.
