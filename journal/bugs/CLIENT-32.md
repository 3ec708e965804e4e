# CLIENT-32: A Java write can outlast the client's timeout

**Open,** with no test. **Found by** a model that tested the fix of [CLIENT-31](CLIENT-31.md), which caused it. Rank 3.

**How it showed.** With a timeout of 2 s, five asynchronous writes of one row kept getting 503 while another row's were saved. A blocking write of the first row took 9.2 s, in one run.

**Cause.** A write waits for its turn for as long as the client saves anything, so it sat out one timeout for each write ahead of it. No fix has been tried.
