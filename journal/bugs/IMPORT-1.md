# IMPORT-1: `--replace --upsert` erased every stock value

**Found by** a model that tested `import` on real processes.

**How it showed.** `--replace` refused a catalogue without stock, and recommended `--upsert`. With both flags, the import erased all 50 values and exited 0.

**Cause.** Upserts were never checked. But in a draft that lacks its row, an upsert is the whole row, and the publish puts that in place of the collection's.

**Fix.** `ErasureCheck` judges such an upsert as a whole row, with `--replace` and in any draft. Its empty cells name nothing, since they mean "leave it alone". Each refusal recommends what is safe for its own case, and `--clear` may go with `--upsert` there.

**Cost.** Upserts into a draft are looked up, as whole rows are.

**Test.** In `ImportErasureTest`, `anUpsertThatAPublishWouldMakeAWholeRowIsRefused` and `anUpsertOfARowThatTheDraftHasKeepsItsValues`.
