# GUARD-4: one row of stacked accents held up other collections' writes

**Found by** a model that tested tokens, TLS and bad input.

**How it showed.** A row of 1 MiB was one letter with accents of two classes in turn. Its worker spent minutes on it while it held the memory for large writes, and another collection's write of 300 KB was not saved in 40 s.

**Cause.** ICU puts a run of marks in order by insertion, which is quadratic. The stemmers' step that keeps accents did the same again.

**Fix.** `FoldedText` gives ICU a text in parts of 512 characters, each ending before a character that never combines with the one before. A run of over 512 marks is cut where it is. No other text folds differently, so no analyzer has a new revision. Unicode's own remedy, a joiner after every 30 marks, does not serve: case folding removes it first.

**Test.** `FoldedTextTest.aRowOfStackedMarksDoesNotHang` timed out after 60 s for each of its three texts without the fix. `aLongTextFoldsAsItsWordsDo` checks the text and its offsets across the cuts.

**Cost.** None measured.
