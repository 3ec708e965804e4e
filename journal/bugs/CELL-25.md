# CELL-25: a write token of another cell passed a fence

**Found** by the independent check of 0.6.0. A node looked up the token for a write's reply after the write. If any name had moved between cells meanwhile, it had forgotten the collection's home, and gave its own cell's token. In the collection's cell that token was from the future. It was refused at first, but it became good once that cell's revision had caught up, and it was then above the fence. So an attempt that a proxy had held up overwrote a newer write.

**Fixed** in `HomeFinder.tokenOf`: a home that is not known gives no token, and the client keeps the one that it used (`HomeFinderTest`).

**A wrong guess:** that a client which runs on while its own collection moves would meet the same. The tester could not make it happen. A freed name takes its old cell's revision along (`CellReport.floorOfFreedNames`), so that client's token is merely stale.
