# IMPORT-9: a row just under 1 MiB stopped a file that was half saved

**Found by** a model that tested the fixes of `import` on real processes, before their release.

**How it showed.** The dry run passed. The import saved the rows before that one, and stopped.

**Cause.** A row is [sent as an upsert](CLI-35.md), which is a little longer. That length was checked only when it was sent.

**Fix.** It is checked with the rest of the file, and in a dry run.

**Cost.** A file with a line so near the limit is read up to twice more. The row is still refused unless `--clear '*'` or `--replace` is given.

**Test.** `ImportErasureTest.aRowThatIsTooLongAsAnUpsertIsRefusedBeforeAnyIsSaved`.
