# Five more silent misreads

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** Each input gave wrong rows, with exit code 0.

**Causes and fixes.**

| input | cause | now |
| --- | --- | --- |
| Two tables were joined, and the second had its columns in another order. | A later header was known only if it was equal. | A line with the names of the id and another column is refused. |
| Two equal ones each had a byte order mark. | The same. | The second header is passed over. |
| `--replace` dropped a row that its file only patched. | The patch met an empty draft. | It is refused, unless the input also has the row. |
| `19<sup>99</sup>` in XML was 1999. | The texts of formatting tags were joined. | It reads `19^99`, which is no number. |
| `99¢` was 99. | `¢` passed for a currency. | After an amount it is none.

**Test.** `MisreadsTest`: `whatWouldNotBeSavedAsItWasWrittenIsRefused`, `aJoinedFileWithTheSameHeaderGoesOn`, `aReplacementPatchesOnlyItsOwnRows` and `raisedDigitsInXmlJoinNoNumber`. Each failed without the fix.

**Cost.** A column of nothing but cents is no longer read as numbers. A row that looks like a header needs `--format csv`.
