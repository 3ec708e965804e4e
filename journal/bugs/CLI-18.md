# Two false reports of `import`

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made, from two unconfirmed leads.

**How it showed.** Ctrl-C just after a publish printed "Nothing was replaced". `--dry-run` of a pipe said that 10,000 rows suit, and missed a bad one after them.

**Cause.** `Replacement` had one state for "not begun" and "done". A dry run stopped where an import's own check does.

**Fix.** The outcome is worked out once, and no publish starts after it. A dry run reads a stream to its end.

**Test.** `ReplacementTest` and `MisreadsTest.aDryRunChecksAllOfAStream`. With the fix taken out, the first printed `expected: "All rows were replaced, by change 5." but was: "Nothing was replaced."`, and the second `Expecting code to raise a throwable`.

**Cost.** A dry run of an endless stream does not end.
