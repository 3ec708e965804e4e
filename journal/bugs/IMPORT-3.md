# IMPORT-3: `--clear Stock` was ignored, and `<stock/>` was refused

**Found by** a model that tested `import` on real processes.

**How it showed.** `--clear Stock` did not clear `stock`. An empty XML element counted as leaving its field out. `--upsert` also saved a line of totals, which is [CLI-38](CLI-38.md).

**Cause.** `--clear` compared names exactly, and the XML reader dropped elements without text.

**Fix.** `--clear` matches fields as columns do, and a name that fits none gets a remark. An empty element is an empty cell.

**Cost.** None.

**Test.** In `ImportErasureTest`, `clearMatchesAFieldAsAColumnDoes` and `anEmptyElementErasesItsField`.
