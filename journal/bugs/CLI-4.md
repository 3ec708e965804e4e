# `--id 'Item #'` dropped the column `Item`

**Found by** a model that tested the clients, the command line and engines.

**How it showed.** Columns that differ only by a symbol, such as `Discount` and `Discount %`, were both taken for the id, or both ignored, with exit code 0.

**Cause.** Every comparison of names went through a key without punctuation, one column at a time.

**Fix.** `Closeness` ranks how well a name fits a column: exactly, but for case, but for punctuation, or but for the column's symbols. A name stands for the closest of a row's columns alone, and a tie is refused. That serves `--id`, `--ignore`, `--rename`, `--split` and the match with fields. It is judged for each row, since JSON's rows differ in their keys.

**Test.** `MisreadsTest.aNameStandsForTheClosestColumnAlone`, of whose 11 cases 10 failed, and `aNameThatFitsTwoColumnsAlikeIsRefused`.

**Cost.** A flag that has a symbol no longer matches a column without it.
