# IMPORT-11: a file of over 16.7 million lines could stop half saved

**Found by** the model that fixed `import`'s memory of repeated ids, as what its fix left.

**How it showed.** A row gave a value, and a line a million ids later left that value out. In a file of 17 million lines, the import stopped at the second line and asked for `--clear`, with the lines before it saved. A file is promised to be checked whole first.

**Cause.** The check kept the hashes of only 2^24 ids. Past that it took every id for a repeated one, could not remember them all, and so had to look rows up while it saved.

**Fix.** `Repeats` sorts the hashes in runs, keeps all but the last in temporary files, and merges them. A file of any length has its list of repeated ids, and the look-ups while saving are gone.

**Cost.** Past 2^24 lines, 8 bytes of temporary disk for each. Without that room, the import stops before it saves anything.

**Test.** `RepeatsTest`, with short runs. On real processes, a file of 17,200,002 lines stopped after 1,200,001 before the fix, and was saved whole after it.
