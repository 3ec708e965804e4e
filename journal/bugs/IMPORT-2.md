# IMPORT-2: a stream kept a value that an id's last line ended

**Found by** a model that tested `import` on real processes.

**How it showed.** Twenty piped rows brought a new key, `discount`, and came again without it. All kept their discount.

**Cause.** A row gets a null for each field that it may erase. The list of fields was refreshed only between batches, so it lacked one that the stream had just added.

**Fix.** `UnnamedFields` also learns each field from the lines that name it.

**Cost.** None.

**Test.** In `ImportErasureTest`, `aStreamEndsAValueWhoseFieldItAddedInTheSameBatch`.
