# IMPORT-20: attributes lost their names

**Found by** a model that tried other systems' public reports. Rank 1.

**How it showed.** A price comparison feed lists attributes as pairs, such as Top and black, Legs and white. They became one list of names and one of values, so no filter could select the black tops. The import exited 0 with no remark.

**Cause.** Such objects are alike, and were flattened like any others.

**Fix.** The import stops at several objects that have a key such as `name` beside one such as `value`, or beside an XML element's own text. That is a guess, but it only stops the import. Pairs under other words get the remark that every array of like objects gets.

**Test.** `ObjectArraysTest.soDoNamesWithValues`.
