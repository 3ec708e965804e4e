# LOAD-3: a copy was in sync without a route

**Found by** a model that tested wakes. Another found the cause by reading.

**How it showed.** A wake's copies were in sync, and its entries got no route until something else gave the collection a pass.

**Cause.** A copy is in sync once its node reports the slice open, and has applied the command that asked for it. A node can have it open earlier, as when a sleeper wakes before the node has let go. Its next report then differs only in the command. The planner noted that command before it compared the two reports, and so saw no change.

**Fix.** A report that confirms the command for a slice that was already open gives its collection a pass.

**Cost.** One more pass in that case.

**Test.** `EarlyReportTest` fails without the fix. It stages the two reports for a new copy. The wake itself was not repeated on real processes.
