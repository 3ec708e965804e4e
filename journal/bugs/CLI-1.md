# `segment build` kept only the last line of an id

**Found by** a model that tested the clients, the command line and engines.

**How it showed.** A row and its patch became a patch of nothing, a delete was lost behind a patch, and revision 3 beat revision 9.

**Cause.** The command put its rows in a map by id, which is right only for lines that replace the whole row. The builder behind it already joins an id's lines in order.

**Fix.** It passes on every line.

**Test.** `CommandOutcomesTest.segmentBuildKeepsEveryLineOfAnId`, which failed on the rows that it found.

**Cost.** Repeated ids are all held in memory until the build.
