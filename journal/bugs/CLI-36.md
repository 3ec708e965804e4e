# CLI-36: an import refused to erase its own values

**Found by** a model that ran the same imports on 0.5.0 and after [CLI-35](CLI-35.md), on real processes.

**How it showed.** A JSON file gave an id twice, first without `discount` and then with it. Importing it a second time was refused, so an import that had stopped could not be repeated either. A stream that gave them in the other order stopped at the second line if that came 15,000 rows later, and passed if it came 500 later. A file that deleted a row and then gave it with fewer fields was refused too.

**Cause.** Each line was compared with the stored row by itself, so the input's own values looked like another feed's.

**Fix.** `NamedById` remembers what any line of an id names, and whether one deletes it. A file is read once more for that if it repeats ids. A stream's last million ids are kept, or fewer on a small heap. Past that the import stops as before, and erases nothing.

We did not let every repeated id erase any field that the input names somewhere. One new product with stock would then have erased the stock of every product that is listed twice.

**Tests.** In `ImportErasureTest`: `aFileThatRepeatsAnIdCanBeImportedAgain`, `aRowThatTheFileDeletesCanComeBackWithFewerFields` and `aStreamReplacesItsOwnRowLongAfterThatWasSaved`.
