# IMPORT-22: `Rp 15.000` was saved as 15

**Found by** a model that tried other files on [the rule for guesses](../import-guesses.md). Rank 1.

**How it showed.** A table with commas had prices of `Rp 15.000` or `1.299 €`, and the import saved 15 and 1.299, with a remark and exit code 0. Beside a column of ratings such as `4.5`, it did so in any format, and without the remark.

**Cause.** Commas between cells, and the numbers of other columns, counted as proof of the decimal mark. They show how a program writes bare numbers. An amount with a currency is written for the shop's readers.

**Fix.** Such an amount has three decimals only if its own column shows that mark. Other columns can still show that the mark groups thousands, as for `$1,299`.

**Cost.** A column whose prices all look like `$1.299`, with none below 1, needs `--decimal point`.

**Test.** `GuessesTest.butOnlyItsOwnColumnGivesMoneyThreeDecimals`.
