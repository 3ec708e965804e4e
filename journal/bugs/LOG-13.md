# LOG-13: a break let a replaced cell throw out the live one

**Found by** a model that tested the fix of [LOG-3](LOG-3.md), on real processes.

**How it showed.** A cell was killed, and replaced from its backup. When its old machines came back they were admitted, and none of the 500 rows that the new cell had acknowledged was served. A forgotten cell came back in the same way.

**Cause.** The first fix of LOG-3 recorded a break for a torn entry. A break restores the catalog from itself, which gave the cell the time of day as its generation, and so made it the latest restore. By the code, `replace-member --force` did the same in 0.4.0.

**Fix.** A torn entry causes no break. Any other break adds one to the cell's generation. The first cell still takes it as new and asks for its names, but it is below every later restore, and forgetting a cell holds for its breaks too.

**Tests.** `RegistrarTest.aBreakDoesNotLetAReplacedCellDisplaceItsSuccessor` and `aBreakDoesNotLetAForgottenCellBackIn`. Without the fix: `Expecting code to raise a throwable`.

**Cost.** None. Restores are at least 100 generations apart, so a forgotten cell's hundredth break would pass for one.
