# ROOM-11: staged outputs took the room that next needed for its tail

**Found by** `PatchRoomTest`, which hung once in CI.

**How it showed.** A node of 32 MiB had 1,000 patched rows in its tail. Next was loaded, and never opened. Nine more outputs of compactions waited behind it for good, and the status said only that the node was loading. A loop of that workload on real processes hung once in 15 rounds.

**Cause.** A node builds its tail's patched rows again on each new version. The ledger keeps room for that, but lets outputs be staged in it, since some of them settle patches. Those can enter a version only after next. The node retries such an open without reporting it, so nothing gave way. We first suspected [LOAD-8](LOAD-8.md)'s fix, but nothing was ordered here. Whether 367849ef hangs too was not tried.

**Fix.** If a loaded next has not opened for 5 s, on a node that has too little free to build its tail again, the staged outputs give their room back. So do all but the oldest of those in next. They load again 3 s later.

In 28 rounds of the same loop this happened twice, and every round settled.

**Cost.** Such a version is late by 5 s, and those outputs are loaded twice.

**Why it is a timer.** Two rules were reasoned about, and neither was built. Staging nothing in the room for patches would also stop the outputs that settle them. Giving the room back at once would do so whenever the ledger's estimate is short, also when the open would succeed, and would load those outputs twice each time. An exact rule needs the node to report an open that lacks room.

**Test.** `PatchesBehindRewritesTest`.
